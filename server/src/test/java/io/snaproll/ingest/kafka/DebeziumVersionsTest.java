package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.snaproll.common.Json;
import io.snaproll.ingest.kafka.KafkaSettings.Format;
import io.snaproll.ingest.kafka.Topics.DeleteRetention;
import io.snaproll.ingest.kafka.Topics.Topic;
import io.snaproll.lake.Erasure;
import io.snaproll.schema.Table;
import io.snaproll.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A stored version never beats a newer record without a stop. */
final class DebeziumVersionsTest extends DebeziumFixture {
  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  /** Each event restarts or moves a key's offsets, and an operator skips every stop. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void tableHasTheLastRecordOfEachKeyAfterEverySkip(int seed) {
    Random random = new Random(seed);
    Map<Integer, Integer> centsById = new TreeMap<>();
    for (int step = 0; step < 150; step++) {
      int id = random.nextInt(8);
      int cents = step;
      switch (random.nextInt(40)) {
        case 0 -> topic = new Topic(topic.id(), topic.partitionCount() + 1);
        case 1 -> topic = new Topic("id" + step, 1 + random.nextInt(3));
        case 2 -> {
          topicName = "topic" + step;
          topic = new Topic("id" + step, 1 + random.nextInt(3));
        }
        case 3 ->
            runWithSkips(
                () ->
                    runStep(findPartition(id), reader -> reader.skipOrStop("lost", topic.id(), 0)));
        case 4, 5, 6, 7, 8 -> {
          runWithSkips(() -> readChange("d", id, 0));
          centsById.remove(id);
        }
        case 9, 10, 11 -> {
          runWithSkips(() -> readRecord(id, null));
          centsById.remove(id);
        }
        default -> {
          runWithSkips(() -> readChange("u", id, cents));
          centsById.put(id, cents);
        }
      }
      assertThat(formatRows())
          .as("seed=%d step=%d", seed, step)
          .isEqualTo(
              centsById.entrySet().stream().map(String::valueOf).collect(Collectors.joining(" ")));
    }
  }

  private void runWithSkips(Runnable step) {
    for (int skipCount = 0; skipCount < 30; skipCount++) {
      try {
        step.run();
        return;
      } catch (PartitionStoppedException _) {
        requestSkip();
      }
    }
    step.run();
  }

  @Test
  void versionIsTheOffset() {
    readChange("r", 1, 10);
    gapOffsetCount = 4;
    readChange("u", 1, 11);
    assertThat(rowsById).containsEntry(1L, new Row(5, false, "11"));
  }

  @Test
  void highestVersionOfAColumnWinsAndATombstoneNeedsItsDelete() {
    format = Format.DEBEZIUM;
    readRecord(1, "{'op':'u','after':{'id':1,'v':7,'cents':70,'due':null}}");
    readRecord(1, "{'op':'c','after':{'id':1,'v':3,'cents':30,'due':null}}");
    readRecord(2, "{'op':'c','after':{'id':2,'v':4,'cents':40,'due':null}}");
    readRecord(2, "{'op':'d','before':{'id':2,'v':4,'cents':40}}");
    readRecord(2, null);
    assertRows("1=70");
    assertStopAndSkip("has no version", () -> readRecord(1, null));
    assertStop("--kafka-offset-versions topic", () -> readChange("u", 1, 5));

    format = Format.DEBEZIUM_WITH_OFFSET_VERSIONS;
    readChange("u", 1, 5);
    assertRows("1=5");

    format = Format.DEBEZIUM;
    assertStop("has versions from the offsets", () -> openReader(0));
    assertThat(decodeCursor().acceptsSkip()).isFalse();
  }

  @Test
  void changedPartitionCountStopsOldAndNewPartitions() {
    readChange("c", 1, 10);
    topic = new Topic("id", 2);
    assertStop("partition count", () -> openReader(1));
    assertStopAndSkip("partition count", () -> openReader(0));
    openReader(1);
  }

  @Test
  void recordFromBeforeAChangeOfThePartitionCountIsInvalid() {
    topic = new Topic("id", 2);
    assertStop(
        "default partitioner",
        () -> readRecord(1 - findPartition(1), 1, "{'op':'d','before':{'id':1}}"));
  }

  @Test
  void changedKeySchemaStops() {
    topic = new Topic("id", 2);
    IntStream.range(0, 8).forEach(id -> readChange("c", id, 1));
    keyFormat = "{'schema':{'fields':[{'field':'id','type':'int64'}]},'payload':{'id':%d}}";
    assertStopAndSkip("two schemas", () -> readChange("u", 7, 2));
    assertThat(formatRows()).endsWith("7=2");
  }

  @Test
  void partitionsWithDifferentKeySchemasStop() {
    topic = new Topic("id", 2);
    readChange("c", 1, 1);
    int firstPartition = partition;
    keyFormat = "{'id':'%d'}";
    int id =
        IntStream.range(0, 99).filter(i -> findPartition(i) != firstPartition).min().orElseThrow();
    readChange("c", id, 2);
    assertStop("two schemas", () -> openReader(firstPartition));
  }

  @Test
  void secondTopicOfATableStops() {
    readChange("c", 1, 10);
    topicName = "other";
    topic = new Topic("other-id", 1);
    assertStop("also has rows from topic topic", () -> openReader(0));
    format = Format.JSON;
    assertStop("continues below them", () -> openReader(0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          9000 | {'topic_id':'id','offset':3,'versions':{'highest':9000}}
          9000 | {'topic_id':'id','offset':3,'format':2,'debezium':{'sequencer':{'versions':{'next_version':9000}}}}
          5000000000000000000 | {'topic_id':'id','offset':3,'format':3,'debezium':{'sequencer':{'versions':{'next_version':1,'snapshot':{'version':5000000000000000000}}}}}
          """)
  void earlierReleaseStopsEveryPartitionUntilOffsetsContinueAboveItsVersions(
      long storedVersion, String cursor) {
    topic = new Topic("id", 2);
    int otherPartition = 1 - findPartition(1);
    cursorsByName.put("kafka/t/topic/" + otherPartition, cursor.replace('\'', '"'));
    rowsById.put(1L, new Row(storedVersion + 1, true, "null"));
    format = Format.DEBEZIUM;
    for (int stoppedPartition : new int[] {0, 1}) {
      assertStop("--kafka-offset-versions topic", () -> openReader(stoppedPartition));
      requestSkip();
      assertStop("--kafka-offset-versions topic", () -> openReader(stoppedPartition));
    }

    format = Format.DEBEZIUM_WITH_OFFSET_VERSIONS;
    openReader(otherPartition);
    readChange("c", 1, 10);
    assertRows("1=10");
  }

  @Test
  void rowsThatWaitInAnEarlierCursorAreErasedValidatedAndWritten() {
    ObjectNode cursor =
        Json.MAPPER.createObjectNode().put("topic_id", "id").put("offset", 9).put("format", 3);
    List<String> values = List.of("11", "22", "\"invalid\"", "44", "55");
    for (int id = 1; id <= values.size(); id++) {
      cursor
          .withObject("/debezium/sequencer/deferred/entries/key" + id)
          .put("kind", id == 5 ? "WRITTEN" : "REPEATED")
          .putObject("row")
          .put("prefix", "{\"id\":%d,\"cents\":%s,\"v\":".formatted(id, values.get(id - 1)));
    }
    cursorsByName.put("kafka/t/topic/0", cursor.toString());
    Table table = SCHEMA.tables().getFirst();
    Erasure erasure = new Erasure(table.id(), List.of(2), List.of(List.of("1")));
    CursorEraser.listUpdates(erasure, table, _ -> cursorsByName)
        .forEach(update -> cursorsByName.put(update.name(), update.position()));
    assertThat(CursorEraser.listUpdates(erasure, table, _ -> cursorsByName)).isEmpty();

    assertStopAndSkip("left in the cursor is invalid", () -> openReader(0));
    assertRows("1=null 2=22 4=44");
    readChange("u", 2, 23);
    assertRows("1=null 2=23 4=44");
  }

  @Test
  void gapStopsOnlyIfATombstoneMayHaveExpiredSinceThePartitionsEnd() {
    deleteRetention = new DeleteRetention(1_000, false);
    readChange("c", 1, 10);
    nowMillis += 5_000;
    openReader(0);
    nowMillis += 900;
    gapOffsetCount = 1;
    readChange("c", 2, 20);

    nowMillis += 5_000;
    unreadOffsetCount = 1;
    readChange("c", 3, 30);
    gapOffsetCount = 1;
    assertStop("delete.retention.ms", () -> readChange("c", 4, 40));
    deleteRetention = null;
    assertStopAndSkip("delete.retention.ms", () -> readChange("c", 4, 40));
    assertRows("1=10 2=20 3=30 4=40");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void gapStopsIfRetentionWasRaisedOrCompactionEndedWhileItWasUnread(boolean isCompacted) {
    deleteRetention = new DeleteRetention(1_000, false);
    readChange("c", 1, 10);
    nowMillis += 5_000;
    deleteRetention = isCompacted ? new DeleteRetention(60_000, false) : null;
    gapOffsetCount = 1;

    assertStopAndSkip("delete.retention.ms", () -> readChange("c", 2, 20));
  }

  @Test
  @ExpectedFailure("the stop at the gap")
  void gapStopsIfRetentionWasLoweredAndRaisedWhileItWasUnread() {
    deleteRetention = new DeleteRetention(60_000, false);
    readChange("c", 1, 10);
    deleteRetention = new DeleteRetention(1_000, false);
    nowMillis += 5_000;
    deleteRetention = new DeleteRetention(60_000, false);
    gapOffsetCount = 1;

    assertThat(catchThrowable(() -> readChange("c", 2, 20)))
        .as("the stop at the gap")
        .isInstanceOf(PartitionStoppedException.class);
  }

  @Test
  void raisedRetentionCountsOnceThePartitionsEndIsReached() {
    deleteRetention = new DeleteRetention(1_000, false);
    readChange("c", 1, 10);
    deleteRetention = new DeleteRetention(60_000, false);
    openReader(0);
    nowMillis += 5_000;
    gapOffsetCount = 1;

    readChange("c", 2, 20);
    assertRows("1=10 2=20");
  }

  @Test
  void skipsARecordWhoseNumberExceedsEveryDecimal() {
    assertStopAndSkip(
        "1e99999999999", () -> readRecord(1, "{'op':'c','after':{'id':1,'cents':1e99999999999}}"));
    readChange("c", 2, 20);
    assertRows("2=20");
  }

  @Test
  void addedColumnMayBeAbsentOnlyUntilARecordHasHadIt() {
    schema = RowFixture.alterTable(SCHEMA, "ADD refund BIGINT");
    readChange("c", 1, 10);
    readRecord(1, "{'op':'u','after':{'id':1,'cents':20,'due':null,'refund':5}}");

    assertStopAndSkip("column refund is absent", () -> readChange("u", 1, 30));
    assertRows("1=30");
  }

  @Test
  void partitionOfARestoredTopicStaysStoppedAfterTheSkipOfAnother() {
    Topic original = new Topic("original", 2);
    topic = original;
    int id =
        IntStream.range(0, 100).filter(key -> findPartition(key) == 1).findFirst().orElseThrow();
    readChange("c", id, 100);
    openReader(0);
    topic = new Topic("recreated", 1);
    skipStops(0);
    readChange("u", id, 200);

    topic = original;
    skipStops(0);
    assertStop("also has rows from topic", () -> openReader(1));
    skipStops(1);
    readChange("u", id, 300);
    assertRows(id + "=300");
  }

  private void skipStops(int stoppedPartition) {
    while (catchThrowable(() -> openReader(stoppedPartition))
        instanceof PartitionStoppedException) {
      requestSkip();
    }
  }

  @Test
  void endOffsetThatIsPendingOrFailedNeitherBlocksNorCoversAGap() {
    deleteRetention = new DeleteRetention(1_000, false);
    readChange("c", 1, 10);
    nowMillis += 5_000;
    pendingEndOffset = new CompletableFuture<>();
    readChange("c", 2, 20);
    pendingEndOffset.completeExceptionally(new IllegalStateException("no leader"));
    readChange("c", 3, 30);
    assertRows("1=10 2=20 3=30");

    gapOffsetCount = 1;
    assertStop("delete.retention.ms", () -> readChange("c", 4, 40));
  }

  @Test
  void assumedCompactionStopsUntilTheSettingsCanBeRead() {
    deleteRetention = new DeleteRetention(1_000, true);
    readChange("c", 1, 10);
    nowMillis += 5_000;
    gapOffsetCount = 1;
    assertStop("lacks DescribeConfigs", () -> readChange("c", 2, 20));
    deleteRetention = null;
    readChange("c", 2, 20);
    assertRows("1=10 2=20");
  }
}
