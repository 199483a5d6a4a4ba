package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.SchemaDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DebeziumStopTest extends DebeziumFixture {
  @ParameterizedTest
  @ValueSource(strings = {"lsn", "sequence", "binlog", "gtid"})
  void stopsAtAnUnmarkedSnapshotFromAnEarlierPosition(String shape) {
    readChange("u", 3, 333, formatPosition(shape, 3));
    String source = formatPosition(shape, 1).replace("'ts_ms':1", "'ts_ms':9");
    assertStopAndSkip("a new snapshot", () -> readChange("r", 4, 4, source));
    readChange("r", 5, 5, source);
    assertRows("3=333 4=4 5=5");
  }

  @Test
  void appliesACorrectionOfAnUnreadableRecordAfterThePartitionEnd() {
    readChange("c", 1, 10, "'lsn':100");
    assertStopAndSkip("invalid Debezium JSON", () -> readRecord(2, "{"));
    readChange("c", 3, 30, "'lsn':300");
    recordPartitionEnd();
    readChange("c", 2, 20, "'lsn':200");
    assertRows("1=10 2=20 3=30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mysql with reused GTIDs"})
  void stopsWhenTheSourceLogStartsAgain(String source) {
    List<String> positions =
        switch (source) {
          case "postgres" -> List.of(formatWal(1, 800, 900), formatWal(2, 100, 200));
          case "mysql" -> List.of(formatBinlog("", 6, 900, 1), formatBinlog("", 1, 200, 2));
          default -> List.of(formatBinlog("a:9", 6, 900, 1), formatBinlog("a:1", 1, 200, 2));
        };
    readChange("c", 1, 10, positions.get(0));
    assertStopAndSkip("log went back", () -> readChange("u", 1, 11, positions.get(1)));
    assertRows("1=11");
  }

  @Test
  void stopsAtTheSnapshotOfANewRunOnly() {
    headers.put("__debezium.context.runId", "first");
    readChange("c", 1, 10, formatWal(1, 800, 900));
    readChange("r", 1, 10, formatWal(2, 0, 950) + ",'snapshot':'first'");
    headers.put("__debezium.context.runId", "second");
    assertStopAndSkip(
        "a new snapshot",
        () -> readChange("r", 1, 11, formatWal(3, 0, 100) + ",'snapshot':'true'"));
    assertRows("1=11");
    readChange("u", 1, 12, formatWal(4, 0, 110));
    assertRows("1=12");
  }

  @Test
  void stopsAtAChangeFromBeforeABlockingSnapshotOfMovableRows() {
    keyFormat = "{'seller':1,'id':%d}";
    partitionCount = 2;
    readChange("c", 1, 10, formatWal(1, 50, 100));
    readChange("r", 1, 10, formatWal(2, 0, 140));
    readChange("u", 1, 11, formatWal(3, 150, 200));
    readChange("r", 1, 13, formatWal(6, 0, 900));

    assertStopAndSkip("precedes a snapshot", () -> readChange("u", 1, 12, formatWal(4, 250, 300)));
    readChange("u", 1, 13, formatWal(5, 350, 400));
    assertRows("1=13");
  }

  @Test
  void stopsAtNewPartitionsIfVersionsAreAheadOfPositions() {
    readChange("c", 1, 10, formatBinlog("a:101", 6, 100, 1));
    partitionCount = 2;
    readChange("u", 1, 11, formatBinlog("a:102", 6, 200, 2));
    readChange("u", 1, 12, formatBinlog("b:1", 1, 100, 3));
    partitionCount = 3;
    assertStopAndSkip(
        "grew from 2 to 3", () -> readChange("u", 1, 13, formatBinlog("b:2", 1, 200, 4)));
    assertRows("1=13");
  }

  @Test
  void stopsAtADeleteWhoseKeyIsOutsideTheReplicaIdentity() {
    readChange("c", 0, 5, "'lsn':100");
    assertStopAndSkip("REPLICA IDENTITY", () -> readChange("d", 0, 10, "'lsn':200"));
    readRecord(0, null);
    assertRows("0=5");
    readChange("d", 0, 0, "'lsn':300");
    assertRows("");
  }

  @Test
  void stopsAtAnAbsentColumnUnlessItWasAddedAndNeverSent() {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t ADD COLUMN fee BIGINT;")
            .compileChange(schema);
    readChange("c", 1, 10, "'lsn':100");
    assertStopAndSkip(
        "column cents is absent",
        () -> readRecord(1, "{'op':'u','after':{'id':1,'fee':1},'source':{'lsn':200}}"));
    assertRows("1=null");
    assertStopAndSkip("column fee is absent", () -> readChange("u", 1, 11, "'lsn':300"));
  }

  @Test
  void acceptsAColumnDefaultOnlyIfTheConverterIsKnownToKeepNulls() {
    readWithDefault(1, "7", "'false'");
    assertStop("replace.null.with.default", () -> readWithDefault(2, "250", "'false'"));
    readWithDefault(2, "250", "null");
    assertStop("replace.null.with.default", () -> readWithDefault(3, "250", "'false'"));
    headers.put("replace.null.with.default", "false");
    readWithDefault(3, "250", "'false'");
    headers.clear();
    assertStopAndSkip("default '250'", () -> readWithDefault(4, "250", "'false'"));
    readWithDefault(5, "250", "'false'");
    assertRows("1=7 2=250 3=250 4=250 5=250");
  }

  @Test
  void appliesACorrectedRecordUnlessItsKeyHasALaterChange() {
    for (int id : List.of(1, 2)) {
      assertStopAndSkip("fraction", () -> readChange("c", id, 1.5, "'lsn':" + 100 * id));
    }
    readChange("u", 2, 22, "'lsn':300");
    readChange("c", 1, 15, "'lsn':100");
    readChange("c", 2, 15, "'lsn':200");
    assertRows("1=15 2=22");
  }

  @Test
  void refusesOtherRecordsAndLaterCursorFormats() {
    for (String value :
        List.of(
            "",
            "[]",
            "{",
            "{'id':1}",
            "{'op':'c'}",
            "{'op':'c','source':{'lsn':'x'}}",
            "{'op':'t'}")) {
      assertStopAndSkip("", () -> readRecord(1, value));
    }
    assertRows("");
    assertThatThrownBy(() -> KafkaPosition.decode("{\"format\":4}"))
        .hasMessageContaining("format=4");
  }
}
