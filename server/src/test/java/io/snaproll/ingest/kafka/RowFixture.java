package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Reads records that are rows of a table {@code t}. */
final class RowFixture {
  private RowFixture() {}

  static Schema createSchema(String columns, String... changes) {
    Schema schema =
        SchemaDefinition.capture("CREATE TABLE t (" + columns + ") WITH (version_column = 'v')")
            .compile();
    for (String change : changes) {
      schema = alterTable(schema, change);
    }
    return schema;
  }

  static Schema alterTable(Schema schema, String change) {
    return SchemaDefinition.capture(schema, "ALTER TABLE t " + change).compileChange(schema);
  }

  static PartitionReader createReader(
      RowDecoder decoder, ValueFormat format, Schema schema, @Nullable DeadLetters deadLetters) {
    KafkaSettings.Source source =
        new KafkaSettings.Source(
            "t",
            KafkaSettings.Format.JSON,
            new ParseOptions(format, decoder.skipsUnknownFields()),
            decoder);
    return new PartitionReader(
        "cursor",
        source,
        new VersionRules("topic", new Topics.Topic("id", 1), source, Map::of),
        new TombstoneRetention(Optional::empty, CompletableFuture::new, () -> 0),
        () -> schema,
        deadLetters,
        null,
        KafkaPosition.createInitial("id", 0));
  }

  /** Repeats the read while a schema is on its way, as a stopped partition does. */
  static List<RowBatch> readRecord(
      RowDecoder decoder, ValueFormat format, Schema schema, byte[] value) {
    PartitionReader reader = createReader(decoder, format, schema, null);
    List<RowBatch> batches = new ArrayList<>();
    while (true) {
      try {
        reader.readRecords(
            List.of(new ConsumerRecord<>("topic", 0, 0, null, value)), schema, batches::add);
        return batches;
      } catch (PartitionStoppedException e) {
        if (!e.getReason().contains("not yet")) {
          throw e;
        }
      }
    }
  }

  /** Formats each row's values that are not NULL, as {@code name=value}. */
  static List<String> formatRows(List<RowBatch> batches) {
    List<String> rows = new ArrayList<>();
    for (RowBatch batch : batches) {
      for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
        StringJoiner row = new StringJoiner(" ", batch.isDeleted(rowIndex) ? "deleted " : "", "");
        for (int i : batch.table().listVisibleColumnIndexes()) {
          ColumnType type = batch.table().columns().get(i).type();
          if (!batch.isNull(i, rowIndex)) {
            String value =
                type.isVarchar()
                    ? new String(batch.getBytes(i, rowIndex), UTF_8)
                    : ValueText.format(type, batch.getLong(i, rowIndex));
            row.add(batch.table().columns().get(i).name() + "=" + value);
          }
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
