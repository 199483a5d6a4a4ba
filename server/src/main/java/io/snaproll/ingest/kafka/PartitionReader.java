package io.snaproll.ingest.kafka;

import com.google.common.collect.Lists;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.DebeziumDecoder.Output;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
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

  /** How many offsets before a cursor of format 1 are read again for their source positions. */
  private static final int RECOVERY_OFFSET_COUNT = 1_000;

  private final String cursorName;
  private final KafkaSettings.Source source;
  private final @Nullable DeadLetters deadLetters;
  private final DebeziumDecoder debezium;
  private final KafkaPosition position;

  /** The cursor's position once the commit in flight has succeeded. */
  private @Nullable String submittedPosition;

  PartitionReader(
      String cursorName,
      KafkaSettings.Source source,
      int partitionCount,
      @Nullable DeadLetters deadLetters,
      @Nullable String committedPosition,
      KafkaPosition position) {
    this.cursorName = cursorName;
    this.source = source;
    this.deadLetters = deadLetters;
    this.submittedPosition = committedPosition;
    this.position = position;
    debezium = new DebeziumDecoder(partitionCount);
  }

  KafkaPosition getPosition() {
    return position;
  }

  /** Returns where to fetch from, which is before the position if that lacks the change order. */
  OffsetAndMetadata findFetchStart(LongSupplier firstOffset) {
    DebeziumState state = position.debezium;
    if (state != null && state.runId == null && position.leaderEpoch == null) {
      long start = Math.max(firstOffset.getAsLong(), position.offset - RECOVERY_OFFSET_COUNT);
      return new OffsetAndMetadata(Math.min(start, position.offset));
    }
    return new OffsetAndMetadata(position.offset, Optional.ofNullable(position.leaderEpoch), "");
  }

  boolean hasProgress() {
    return !position.encode().equals(submittedPosition);
  }

  /** Returns the update that belongs to the rows since the last one. */
  CursorUpdate takeUpdate() {
    String expected = submittedPosition;
    submittedPosition = position.encode();
    return new CursorUpdate(cursorName, expected, submittedPosition);
  }

  /** Passes offsets without a record: compacted ones, transaction markers and aborted records. */
  void passGap(long nextOffset, @Nullable Integer leaderEpoch) {
    if (nextOffset > position.offset) {
      position.advance(nextOffset, leaderEpoch);
      updateState(state -> state.recordGap());
    }
  }

  /** Requires that the position is the end offset that the broker sent with the last fetch. */
  void recordPartitionEnd(Schema schema, Consumer<RowBatch> output) {
    if (position.debezium != null) {
      decodeRows(schema, output, (state, rows) -> state.sequencer.recordPartitionEnd(rows));
    }
  }

  /** Like {@link #recordPartitionEnd}, if the partition has not grown for some seconds. */
  void recordIdle(Schema schema, Consumer<RowBatch> output) {
    if (position.debezium != null && position.debezium.sequencer.hasDeferredRows()) {
      decodeRows(schema, output, (state, rows) -> state.sequencer.recordIdle(rows));
    }
  }

  /** Continues at another position if an operator has asked for that, and otherwise throws. */
  void skipOrStop(String reason, String topicId, long nextOffset) {
    consumeSkip(reason, nextOffset);
    position.topicId = topicId;
    position.advance(nextOffset, null);
    updateState(
        state -> {
          state.sequencer.recordLoss();
          state.recordGap();
        });
  }

  private void consumeSkip(String reason, long nextOffset) {
    if (!position.skipRequested) {
      throw new PartitionStoppedException(reason);
    }
    position.skipRequested = false;
    LOG.atWarn()
        .addKeyValue("cursor", cursorName)
        .addKeyValue("offset", position.offset)
        .addKeyValue("next_offset", nextOffset)
        .addKeyValue("error", reason)
        .log("Skipping Kafka records on request");
  }

  /** Throws {@link PartitionStoppedException} with the position at the record that stops it. */
  void readRecords(
      List<ConsumerRecord<byte[], byte[]>> records, Schema schema, Consumer<RowBatch> output) {
    Table table = findTable(schema);
    List<ConsumerRecord<byte[], byte[]>> unread = new ArrayList<>(records.size());
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() < position.offset) {
        decodeRows(schema, output, (state, rows) -> debezium.observeRecord(record, state, rows));
      } else {
        unread.add(record);
      }
    }
    if (unread.isEmpty()) {
      return;
    }
    try {
      parseRecords(unread, schema, table, output);
    } catch (IllegalArgumentException | PartitionStoppedException _) {
      for (ConsumerRecord<byte[], byte[]> record : unread) {
        passGap(record.offset(), record.leaderEpoch().orElse(null));
        readOrSkipRecord(record, schema, table, output);
      }
    }
  }

  private void readOrSkipRecord(
      ConsumerRecord<byte[], byte[]> record,
      Schema schema,
      Table table,
      Consumer<RowBatch> output) {
    try {
      readRecord(record, schema, table, output);
    } catch (PartitionStoppedException e) {
      Consumer<DebeziumState> acceptance = e.findAcceptance();
      consumeSkip(String.valueOf(e.getMessage()), record.offset() + (acceptance == null ? 1 : 0));
      if (acceptance == null) {
        passRecord(record, schema, output);
      } else {
        updateState(acceptance);
        readRecord(record, schema, table, output);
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
      passRecord(record, schema, output);
    }
  }

  private void passRecord(
      ConsumerRecord<byte[], byte[]> record, Schema schema, Consumer<RowBatch> output) {
    decodeRows(schema, output, (state, rows) -> debezium.passRecord(record, state, rows));
    position.advance(record.offset() + 1, record.leaderEpoch().orElse(null));
  }

  /** Has no effect on plain JSON, or if {@code update} throws. */
  private void updateState(Consumer<DebeziumState> update) {
    if (source.debezium()) {
      DebeziumState state =
          position.debezium == null ? new DebeziumState() : position.debezium.copy();
      update.accept(state);
      position.debezium = state;
    }
  }

  /** Has no effect unless every record is valid. */
  private void parseRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      Schema schema,
      Table table,
      Consumer<RowBatch> output) {
    if (source.debezium()) {
      decodeRows(schema, output, (state, rows) -> decodeRecords(records, table, state, rows));
    } else if (records.stream().anyMatch(record -> record.value() == null)) {
      throw new IllegalArgumentException(
          "a tombstone has no version; a delete is a row with \"_deleted\": true");
    } else {
      parseRows(Lists.transform(records, ConsumerRecord::value), schema, table).forEach(output);
    }
    position.advance(records.getLast().offset() + 1, records.getLast().leaderEpoch().orElse(null));
  }

  private void decodeRecords(
      List<ConsumerRecord<byte[], byte[]>> records, Table table, DebeziumState state, Output rows) {
    long expectedOffset = position.offset;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() > expectedOffset) {
        state.recordGap();
      }
      expectedOffset = record.offset() + 1;
      debezium.decodeRecord(table, record, state, rows);
    }
  }

  /** Like {@link #updateState}, for a step that may release rows. */
  private void decodeRows(
      Schema schema, Consumer<RowBatch> output, BiConsumer<DebeziumState, Output> step) {
    updateState(
        state -> {
          Output rows = new Output();
          step.accept(state, rows);
          Table table = findTable(schema);
          parseRows(
              rows.deferredRows.stream().map(row -> row.encodeEvent(1)).toList(), schema, table);
          parseRows(rows.events, schema, table).forEach(output);
        });
  }

  private Table findTable(Schema schema) {
    return schema
        .findTable(source.table())
        .orElseThrow(
            () ->
                new PartitionStoppedException(
                    "table " + source.table() + " is not one of " + schema.tables()));
  }

  private List<RowBatch> parseRows(List<byte[]> rows, Schema schema, Table table) {
    if (rows.isEmpty()) {
      return List.of();
    }
    List<RowBatch> batches;
    try {
      batches =
          new EventParser(schema, WorkLimits.NONE, source.options())
              .parse(new ByteArrayInputStream(joinLines(rows)), EventFormat.JSON_LINES, table);
    } catch (RequestException e) {
      throw new IllegalArgumentException(describeRowError(e), e);
    } catch (IOException e) {
      throw new IllegalArgumentException("the record is not valid UTF-8", e);
    }
    if (batches.stream().mapToInt(RowBatch::rowCount).sum() != rows.size()) {
      throw new IllegalArgumentException("expected one JSON object in the record");
    }
    return batches;
  }

  private String describeRowError(RequestException failure) {
    String reason = failure.detail().replaceFirst("^line \\d+: ", "");
    if (!source.debezium() && reason.contains("is unknown in table")) {
      return reason + "; add the column, or start the node with --kafka-skip-unknown";
    }
    return !source.debezium() && reason.endsWith("needs a unit")
        ? reason + "; start the node with --kafka-epoch-unit"
        : reason;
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
