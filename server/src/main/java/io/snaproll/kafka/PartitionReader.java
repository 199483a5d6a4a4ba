package io.snaproll.kafka;

import io.snaproll.common.RequestException;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns one partition's records into rows. Its position passes a record only after the record's row
 * was handed on, its copy is in the dead-letter topic, or an operator has asked to skip it. The
 * consumer's thread owns it.
 */
final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);

  private final String cursorName;
  private final KafkaSettings.Source source;
  private final @Nullable DeadLetters deadLetters;
  private final DebeziumDecoder debezium = new DebeziumDecoder();

  /** The cursor's position once the commit in flight has succeeded. */
  private @Nullable KafkaPosition submittedPosition;

  private KafkaPosition position;

  PartitionReader(
      String cursorName,
      KafkaSettings.Source source,
      @Nullable DeadLetters deadLetters,
      @Nullable KafkaPosition committedPosition,
      KafkaPosition position) {
    this.cursorName = cursorName;
    this.source = source;
    this.deadLetters = deadLetters;
    this.submittedPosition = committedPosition;
    this.position = position;
  }

  KafkaPosition getPosition() {
    return position;
  }

  boolean hasProgress() {
    return !position.equals(submittedPosition);
  }

  /** Returns the update that belongs to the rows since the last one. */
  CursorUpdate takeUpdate() {
    String expected = submittedPosition == null ? null : submittedPosition.encode();
    submittedPosition = position;
    return new CursorUpdate(cursorName, expected, position.encode());
  }

  /** Passes offsets without a record: compacted ones, transaction markers and aborted records. */
  void passGap(long nextOffset) {
    if (nextOffset > position.offset()) {
      position = position.advance(nextOffset, position.versions());
    }
  }

  /** Continues at another position if an operator has asked for that, and otherwise throws. */
  void skipOrStop(String reason, String topicId, long nextOffset) {
    if (!position.skipRequested()) {
      throw new PartitionStoppedException(reason);
    }
    LOG.atWarn()
        .addKeyValue("cursor", cursorName)
        .addKeyValue("offset", position.offset())
        .addKeyValue("next_offset", nextOffset)
        .addKeyValue("error", reason)
        .log("Skipping Kafka records on request");
    position = new KafkaPosition(topicId, nextOffset, position.versions(), false);
  }

  /** Throws {@link PartitionStoppedException} with the position at the record that stops it. */
  void readRecords(
      List<ConsumerRecord<byte[], byte[]>> records, Schema schema, Consumer<RowBatch> output) {
    Table table =
        schema
            .findTable(source.table())
            .orElseThrow(
                () ->
                    new PartitionStoppedException(
                        "table " + source.table() + " is not one of " + schema.tables()));
    try {
      parseRecords(records, schema, table, output);
    } catch (IllegalArgumentException | PartitionStoppedException _) {
      for (ConsumerRecord<byte[], byte[]> record : records) {
        passGap(record.offset());
        try {
          readRecord(record, schema, table, output);
        } catch (PartitionStoppedException e) {
          skipOrStop(String.valueOf(e.getMessage()), position.topicId(), record.offset() + 1);
        }
      }
    }
  }

  private void readRecord(
      ConsumerRecord<byte[], byte[]> record,
      Schema schema,
      Table table,
      Consumer<RowBatch> output) {
    try {
      parseRecords(List.of(record), schema, table, output);
    } catch (IllegalArgumentException e) {
      String reason = String.valueOf(e.getMessage());
      if (deadLetters == null) {
        throw new PartitionStoppedException(reason);
      }
      deadLetters.send(record, reason);
      position = position.advance(record.offset() + 1, position.versions());
    }
  }

  /** Has no effect unless every record is valid. */
  private void parseRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      Schema schema,
      Table table,
      Consumer<RowBatch> output) {
    List<byte[]> rows = new ArrayList<>(records.size());
    SourceVersions versions = position.versions();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      byte[] row = record.value();
      if (source.debezium()) {
        DebeziumDecoder.Event event = debezium.decode(table, record.key(), row, versions);
        versions = event.versions();
        row = event.row();
      } else if (row == null) {
        throw new IllegalArgumentException(
            "a tombstone has no version; a delete is a row with \"_deleted\": true");
      }
      if (row != null) {
        rows.add(row);
      }
    }
    parseRows(rows, schema, table).forEach(output);
    position = position.advance(records.getLast().offset() + 1, versions);
  }

  private static List<RowBatch> parseRows(List<byte[]> rows, Schema schema, Table table) {
    List<RowBatch> batches;
    try {
      batches =
          new EventParser(schema)
              .parse(new ByteArrayInputStream(joinLines(rows)), EventFormat.JSON_LINES, table);
    } catch (RequestException e) {
      throw new IllegalArgumentException(e.detail().replaceFirst("^line \\d+: ", ""), e);
    } catch (IOException e) {
      throw new IllegalArgumentException("the record is not valid UTF-8", e);
    }
    if (batches.stream().mapToInt(RowBatch::rowCount).sum() != rows.size()) {
      throw new IllegalArgumentException("expected one JSON object in the record");
    }
    return batches;
  }

  /** A line break in a row becomes a tab, which JSON allows and forbids in the same positions. */
  private static byte[] joinLines(List<byte[]> rows) {
    byte[] lines = new byte[rows.stream().mapToInt(row -> row.length + 1).sum()];
    int end = 0;
    for (byte[] row : rows) {
      System.arraycopy(row, 0, lines, end, row.length);
      end += row.length + 1;
    }
    for (int i = 0; i < lines.length; i++) {
      if (lines[i] == '\n' || lines[i] == '\r') {
        lines[i] = '\t';
      }
    }
    end = 0;
    for (byte[] row : rows) {
      end += row.length + 1;
      lines[end - 1] = '\n';
    }
    return lines;
  }
}
