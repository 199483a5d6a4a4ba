package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.snaproll.ingest.kafka.KafkaSettings.Format;
import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.ValueText;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionReaderTest {
  private static final Schema SCHEMA =
      SchemaDefinition.capture(
              """
              CREATE TABLE t (v BIGINT NOT NULL, id INTEGER NOT NULL PRIMARY KEY, price DECIMAL(12,2) NOT NULL CHECK (price <> 0),
                free DECIMAL(9,3), due DATE, placed TIMESTAMPTZ, "local" TIMESTAMPTZ, paid BOOLEAN, note VARCHAR)
              WITH (version_column = 'v');
              CREATE MATERIALIZED VIEW c AS SELECT due, COUNT(*) AS n FROM t GROUP BY 1;
              """)
          .compile();

  private final List<String> rows = new ArrayList<>();

  /** The keys and values are the output of Debezium 3.7.1 on PostgreSQL 15. */
  @ParameterizedTest
  @ValueSource(strings = {"postgres-with-schemas.tsv", "postgres-without-schemas.tsv"})
  void readsRecordedChangesUpToATruncate(String resource) throws IOException {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (String line :
        Resources.readLines(Resources.getResource(PartitionReaderTest.class, resource), UTF_8)) {
      List<String> fields = Splitter.on('\t').splitToList(line);
      records.add(
          new ConsumerRecord<>(
              "topic", 0, records.size(), encode(fields.get(0)), encode(fields.get(1))));
    }
    PartitionReader reader = createReader(true);
    if (resource.contains("without")) {
      assertThatThrownBy(() -> reader.readRecords(records, SCHEMA, this::addRows))
          .hasMessageContaining("replace.null.with.default");
      reader.getPosition().requestSkip();
    }

    assertThatThrownBy(() -> reader.readRecords(records, SCHEMA, this::addRows))
        .hasMessageContaining("truncated");
    assertThat(reader.getPosition().getOffset()).isEqualTo(8);
    String rest = " 1.500 2027-01-05 2027-01-05T09:15:00.000001Z 2027-01-05T10:15:00.500Z true é";
    assertThat(rows)
        .containsExactly(
            "1 -19.99" + rest, "1 1000.00" + rest, "2 0.05 ", "deleted 2", "3 0.05 ", "deleted 1");
  }

  @Test
  void readsALongBatchInOrderUpToItsInvalidRecord() {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int id = 1; id <= 1_000; id++) {
      String value = "{'op':'d','before':{'id':%d},'source':{'lsn':%1$d}}".formatted(id);
      records.add(
          new ConsumerRecord<>(
              "topic",
              0,
              id - 1,
              encode("{\"id\":" + id + "}"),
              encode(id == 901 ? "{" : value.replace('\'', '"'))));
      expected.add("deleted " + id);
    }
    PartitionReader reader = createReader(true);
    reader.readRecords(records.subList(0, 600), SCHEMA, this::addRows);

    assertThatThrownBy(() -> reader.readRecords(records.subList(600, 1_000), SCHEMA, this::addRows))
        .hasMessageContaining("invalid Debezium JSON");
    assertThat(rows).isEqualTo(expected.subList(0, 900));
  }

  @Test
  void cursorWithoutAHashTakesThatOfTheRecordBeforeIt() {
    PartitionReader reader = createReader(false);
    reader.getPosition().offset = 5;
    reader.getPosition().startOffset = null;
    assertThat(reader.findFetchStart().offset()).isEqualTo(4);

    for (String value : List.of("original", "restored")) {
      ConsumerRecord<byte[], byte[]> record =
          new ConsumerRecord<>("topic", 0, 4, null, encode(value));
      assertThat(reader.verifyFetch(List.of(record), 5, () -> 0))
          .isEqualTo(value.equals("original"));
    }
  }

  /** The first fetch above is the same input, from a broker that was not restored. */
  @Test
  @ExpectedFailure("the first fetch from a restored broker")
  void cursorWithoutAHashNoticesARestoreBeforeItsFirstFetch() {
    PartitionReader reader = createReader(false);
    reader.getPosition().offset = 5;
    reader.getPosition().startOffset = null;
    var record = new ConsumerRecord<byte[], byte[]>("topic", 0, 4, null, encode("restored"));

    assertThat(reader.verifyFetch(List.of(record), 5, () -> 0))
        .as("the first fetch from a restored broker")
        .isFalse();
  }

  @Test
  void validatesEachRecordByItself() {
    String row = "{\"v\":1,\"id\":1,\"price\":1}";
    for (List<String> values :
        List.of(
            List.of(row + "\n" + row, ""),
            List.of("{\"v\":1,", "\"id\":1,\"price\":1}"),
            List.of(row.replace("}", ",\"note\":\"\n\"}"), row),
            List.of("null", row))) {
      PartitionReader reader = createReader(false);
      List<ConsumerRecord<byte[], byte[]>> records =
          List.of(
              new ConsumerRecord<>("topic", 0, 5, null, encode(values.get(0))),
              new ConsumerRecord<>("topic", 0, 6, null, encode(values.get(1))));

      assertThatThrownBy(() -> reader.readRecords(records, SCHEMA, this::addRows))
          .isInstanceOf(PartitionStoppedException.class);
      assertThat(reader.getPosition().getOffset()).isEqualTo(5);
      assertThat(rows).isEmpty();
    }
  }

  @Test
  void skipsOnlyTheFieldsThatTheCurrentSchemaLacks() {
    Schema current =
        SchemaDefinition.capture(SCHEMA, "ALTER TABLE t ADD COLUMN fee BIGINT;")
            .compileChange(SCHEMA);
    ParseOptions options = new ParseOptions(ParseOptions.DEFAULT.valueFormat(), true);
    byte[] row = encode("{\"v\":1,\"id\":1,\"price\":1,\"fee\":250,\"other\":7}");

    createReader(new KafkaSettings.Source("t", Format.JSON, options), current)
        .readRecords(
            List.of(new ConsumerRecord<>("topic", 0, 0, null, row)), SCHEMA, this::addRows);

    assertThat(rows).containsExactly("1 1.00 250");
  }

  /** Offset 1 was read last, and offset 2 is a transaction marker. */
  @ParameterizedTest
  @CsvSource({
    "1=2 3=4, 0, true",
    "3=4, 2, true",
    "3=4, 3, true",
    "1=9 3=4, 0, false",
    "1=2 2=9, 0, false",
    "2=9, 2, false",
    "3=2, 0, false",
    "3=2, 1, false"
  })
  void continuesOnlyBehindItsLastRecordOrAtTheFirstOffset(
      String idsByOffset, long firstOffset, boolean expected) {
    PartitionReader reader = createReader(false);
    reader.readRecords(List.of(createRecord(0, 1), createRecord(1, 2)), SCHEMA, this::addRows);
    reader.passGap(3, null);
    List<ConsumerRecord<byte[], byte[]>> fetched = new ArrayList<>();
    Splitter.on(' ')
        .withKeyValueSeparator('=')
        .split(idsByOffset)
        .forEach(
            (offset, id) ->
                fetched.add(createRecord(Long.parseLong(offset), Integer.parseInt(id))));

    assertThat(reader.findFetchStart().offset()).isEqualTo(1);
    assertThat(reader.verifyFetch(fetched, 4, () -> firstOffset)).isEqualTo(expected);
  }

  @Test
  void noticesARecordAtAnOffsetThatHadNoneBeforeTheFirstRecord() {
    PartitionReader reader = createReader(false);
    reader.passGap(2, null);

    assertThat(reader.findFetchStart().offset()).isZero();
    assertThat(reader.verifyFetch(List.of(createRecord(2, 1)), 3, () -> 0)).isTrue();
    assertThat(reader.verifyFetch(List.of(createRecord(1, 1)), 2, () -> 0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesAvro(boolean debezium) {
    for (byte[] value :
        List.of(
            new byte[] {0, 0, 0, 0, 7, 2, (byte) 0xfe},
            new byte[] {'O', 'b', 'j', 1, 4},
            new byte[] {(byte) 0xc3, 1, 5, 5, 5})) {
      List<ConsumerRecord<byte[], byte[]>> records =
          List.of(new ConsumerRecord<>("topic", 0, 0, null, value));
      assertThatThrownBy(() -> createReader(debezium).readRecords(records, SCHEMA, this::addRows))
          .hasMessageContaining("Avro");
    }
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(long offset, int id) {
    return new ConsumerRecord<>(
        "topic",
        0,
        offset,
        0,
        TimestampType.CREATE_TIME,
        0,
        0,
        encode(Integer.toString(id)),
        encode("{\"v\":1,\"id\":%d,\"price\":1}".formatted(id)),
        new RecordHeaders(),
        Optional.empty());
  }

  private static PartitionReader createReader(boolean debezium) {
    Format format = debezium ? Format.DEBEZIUM_WITH_OFFSET_VERSIONS : Format.JSON;
    return createReader(new KafkaSettings.Source("t", format, ParseOptions.DEFAULT), SCHEMA);
  }

  private static PartitionReader createReader(KafkaSettings.Source source, Schema currentSchema) {
    PartitionReader reader =
        new PartitionReader(
            "cursor",
            source,
            new VersionRules("topic", new Topics.Topic("id", 1), source, Map::of),
            new TombstoneRetention(Optional::empty, CompletableFuture::new, () -> 0),
            () -> currentSchema,
            null,
            null,
            KafkaPosition.createInitial("id", 0));
    reader.applyFormat(_ -> {});
    return reader;
  }

  /** Formats the values after the version that are not NULL. */
  private void addRows(RowBatch batch) {
    for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
      StringJoiner row = new StringJoiner(" ", batch.isDeleted(rowIndex) ? "deleted " : "", "");
      for (int i = 1; i < batch.table().columns().size(); i++) {
        ColumnType type = batch.table().columns().get(i).type();
        if (!batch.isNull(i, rowIndex)) {
          row.add(
              type.isVarchar()
                  ? new String(batch.getBytes(i, rowIndex), UTF_8)
                  : ValueText.format(type, batch.getLong(i, rowIndex)));
        }
      }
      rows.add(row.toString());
    }
  }

  private static byte @Nullable [] encode(String text) {
    return text.equals("null") ? null : text.getBytes(UTF_8);
  }
}
