package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.DebeziumDecoder.Output;
import io.snaproll.ingest.kafka.KafkaPosition.RecordDigest;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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

  /**
   * How many offsets before a cursor of format 1 or 2 are read again for the state that it lacks.
   */
  private static final int RECOVERY_OFFSET_COUNT = 1_000;

  private final String cursorName;
  private final KafkaSettings.Source source;
  private final @Nullable DeadLetters deadLetters;
  private final DebeziumDecoder debezium;
  private final Supplier<Schema> currentSchema;
  private final KafkaPosition position;

  /** The cursor's position once the commit in flight has succeeded. */
  private @Nullable String submittedPosition;

  private int checkedSchemaVersion = -1;

  /** Whether the last record that was read is still to be fetched again. */
  private boolean expectsLastRecord;

  private boolean keyRecoveryStarted;

  /** {@code currentSchema} returns a schema with every change from before the last poll. */
  PartitionReader(
      String cursorName,
      KafkaSettings.Source source,
      DebeziumDecoder debezium,
      Supplier<Schema> currentSchema,
      @Nullable DeadLetters deadLetters,
      @Nullable String committedPosition,
      KafkaPosition position) {
    this.cursorName = cursorName;
    this.source = source;
    this.deadLetters = deadLetters;
    this.submittedPosition = committedPosition;
    this.position = position;
    this.debezium = debezium;
    this.currentSchema = currentSchema;
  }

  KafkaPosition getPosition() {
    return position;
  }

  /** Returns where to fetch from: before the position, to check it or to recover the order. */
  OffsetAndMetadata findFetchStart(LongSupplier firstOffset) {
    if (position.lastRecord != null) {
      expectsLastRecord = true;
      return new OffsetAndMetadata(
          position.lastRecord.offset(), Optional.ofNullable(position.leaderEpoch), "");
    }
    if (position.startOffset != null) {
      return new OffsetAndMetadata(position.startOffset);
    }
    if (position.lacksChangeOrder()) {
      return new OffsetAndMetadata(findRecoveryStart(firstOffset));
    }
    return new OffsetAndMetadata(position.offset, Optional.ofNullable(position.leaderEpoch), "");
  }

  private long findRecoveryStart(LongSupplier firstOffset) {
    return Math.clamp(
        firstOffset.getAsLong(), position.offset - RECOVERY_OFFSET_COUNT, position.offset);
  }

  /**
   * Returns once from where to fetch the keys before a cursor of format 2, and otherwise null. A
   * fetch from the cursor itself must have validated its leader epoch.
   */
  @Nullable Long startKeyRecovery(LongSupplier firstOffset) {
    if (!position.lacksZeroKeyColumns || keyRecoveryStarted) {
      return null;
    }
    keyRecoveryStarted = true;
    return findRecoveryStart(firstOffset);
  }

  /**
   * Returns whether the partition may still be the one that was read: before the position, a fetch
   * up to {@code nextOffset} has the last record that was read, and no other. That record may be
   * absent only if it precedes the partition's first offset.
   */
  boolean verifyFetch(
      List<ConsumerRecord<byte[], byte[]>> records, long nextOffset, LongSupplier firstOffset) {
    RecordDigest last = position.lastRecord;
    if (last == null && position.startOffset == null) {
      // Formats 1 and 2 recorded nothing to compare.
      return true;
    }
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() >= position.offset) {
        break;
      }
      if (!RecordDigest.compute(record).equals(last)) {
        return false;
      }
      expectsLastRecord = false;
    }
    if (last == null || !expectsLastRecord || nextOffset <= last.offset()) {
      return true;
    }
    expectsLastRecord = false;
    return last.offset() < firstOffset.getAsLong();
  }

  /** Records a key update without its create, at which {@link #checkState} then stops. */
  void updateLostCreates(Supplier<Map<String, Long>> endOffsetsByCursorName) {
    if (position.debezium != null && position.debezium.splitUpdates.hasIncompleteUpdates()) {
      updateState(state -> debezium.updateLostCreates(state, endOffsetsByCursorName));
    }
  }

  /** See {@link InitialSnapshots#updateMissedSnapshot}. */
  void updateMissedSnapshot(
      Supplier<Set<InitialSnapshots.Snapshot>> snapshots, BooleanSupplier isAtEnd) {
    if (position.debezium != null) {
      position.debezium.initialSnapshots.updateMissedSnapshot(snapshots, isAtEnd);
    }
  }

  /** Throws {@link PartitionStoppedException} for a cause that no record has. */
  void checkState(Schema schema) {
    if (position.debezium == null) {
      return;
    }
    Runnable check =
        () -> {
          updateState(debezium::checkSource);
          checkDeferredRows(schema);
          requireNonNull(position.debezium).splitUpdates.checkLostCreate();
          requireNonNull(position.debezium).initialSnapshots.checkMissedSnapshot();
        };
    try {
      check.run();
    } catch (PartitionStoppedException e) {
      Consumer<DebeziumState> acceptance = e.findAcceptance();
      if (acceptance == null) {
        throw e;
      }
      consumeSkip(String.valueOf(e.getMessage()), position.offset);
      updateState(acceptance);
      check.run();
    }
  }

  /** A view that was created after a row was deferred may overflow for it. */
  private void checkDeferredRows(Schema schema) {
    if (position.debezium == null || schema.version() == checkedSchemaVersion) {
      return;
    }
    for (SourceRow row : position.debezium.sequencer.listDeferredRows()) {
      try {
        parseRows(List.of(row.encodeEvent(1)), schema, findTable(schema), source.options());
      } catch (IllegalArgumentException e) {
        throw new PartitionStoppedException(
            "a row that waits for its order is invalid in the new schema: %s. A skip drops it"
                .formatted(e.getMessage()),
            accepted -> accepted.sequencer.removeDeferredRow(row));
      }
    }
    checkedSchemaVersion = schema.version();
  }

  /**
   * Stops if compaction may have removed a tombstone from the offsets that a fetch has passed.
   * Kafka keeps one for delete.retention.ms after it has removed the key's earlier records. That
   * was after the preceding record's time, and after the first read if a row of the key was read.
   */
  void checkDeleteRetention(
      List<ConsumerRecord<byte[], byte[]>> records,
      long nextOffset,
      long lakeCreateTimeMillis,
      long nowMillis) {
    if (!source.debezium()) {
      return;
    }
    if (position.readStartMillis == null) {
      // Formats 1 and 2 lack both times. The lake's creation and the source's times precede them.
      position.readStartMillis =
          position.debezium == null
              ? nowMillis
              : Math.max(
                  lakeCreateTimeMillis,
                  position.debezium.sequencer.findSourceTimeMillis(nowMillis));
    }
    long startMillis =
        Math.max(
            position.readStartMillis,
            position.debezium == null ? 0 : position.debezium.getMaxTimestampMillis());
    long gapOffset = position.offset;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() <= gapOffset) {
        gapOffset = Math.max(gapOffset, record.offset() + 1);
        startMillis = Math.max(startMillis, record.timestamp());
      }
    }
    if (gapOffset >= nextOffset || startMillis >= nowMillis) {
      return;
    }
    Optional<Duration> retention = debezium.findDeleteRetention();
    if (retention.isPresent() && nowMillis - startMillis > retention.get().toMillis()) {
      consumeSkip(
          ("offset %d is missing, and may be older than the topic's delete.retention.ms=%d, so"
                  + " compaction may have removed deletes. A skip continues; delete the rows that"
                  + " the source lacks")
              .formatted(gapOffset, retention.get().toMillis()),
          position.offset);
      position.readStartMillis = nowMillis;
    }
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
    position.recordPartitionEnd();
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
    position.lastRecord = null;
    position.startOffset = nextOffset;
    updateState(
        state -> {
          state.sequencer.recordLoss();
          state.recordPassedRecord();
          state.recordGap();
        });
  }

  private void consumeSkip(String reason, long nextOffset) {
    if (!position.tryConsumeSkip(reason)) {
      throw new PartitionStoppedException(reason);
    }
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
    List<ConsumerRecord<byte[], byte[]>> unread = new ArrayList<>(records.size());
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() >= position.offset) {
        unread.add(record);
        position.lacksZeroKeyColumns = false;
      } else if (position.lastRecord == null) {
        recoverState(record, schema, output);
      }
    }
    // Only the current schema shows that a field is no column, or that a record is invalid.
    ParseOptions strictOptions = new ParseOptions(source.options().valueFormat(), false);
    if (unread.isEmpty() || tryParseRecords(unread, schema, strictOptions, output)) {
      return;
    }
    Schema current = currentSchema.get();
    if (!tryParseRecords(unread, current, source.options(), output)) {
      for (ConsumerRecord<byte[], byte[]> record : unread) {
        passGap(record.offset(), record.leaderEpoch().orElse(null));
        readOrSkipRecord(record, current, findTable(current), output);
      }
    }
  }

  private void recoverState(
      ConsumerRecord<byte[], byte[]> record, Schema schema, Consumer<RowBatch> output) {
    if (position.debezium != null) {
      debezium.recoverZeroKeyColumns(findTable(schema), record, position.debezium);
    }
    if (!position.lacksZeroKeyColumns) {
      decodeRows(schema, output, (state, rows) -> debezium.observeRecord(record, state, rows));
    }
  }

  private boolean tryParseRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      Schema schema,
      ParseOptions options,
      Consumer<RowBatch> output) {
    try {
      parseRecords(records, schema, findTable(schema), options, output);
      return true;
    } catch (IllegalArgumentException | PartitionStoppedException _) {
      return false;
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
      parseRecords(List.of(record), schema, table, source.options(), output);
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
    position.advancePast(List.of(record));
  }

  /** Has no effect on plain JSON, or if {@code update} throws. */
  private void updateState(Consumer<DebeziumState> update) {
    if (source.debezium()) {
      DebeziumState state = debezium.copyState(position.debezium);
      update.accept(state);
      position.debezium = state;
    }
  }

  /** Has no effect unless every record is valid. */
  private void parseRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      Schema schema,
      Table table,
      ParseOptions options,
      Consumer<RowBatch> output) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      BinaryFormats.checkNotBinary(record.value());
    }
    if (source.debezium()) {
      decodeRows(schema, output, (state, rows) -> decodeRecords(records, table, state, rows));
    } else if (records.stream().anyMatch(record -> record.value() == null)) {
      throw new IllegalArgumentException(
          "a tombstone has no version; a delete is a row with \"_deleted\": true");
    } else {
      parseRows(Lists.transform(records, ConsumerRecord::value), schema, table, options)
          .forEach(output);
    }
    position.advancePast(records);
  }

  private void decodeRecords(
      List<ConsumerRecord<byte[], byte[]>> records, Table table, DebeziumState state, Output rows) {
    long expectedOffset = position.offset;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() > expectedOffset) {
        state.recordGap();
      }
      expectedOffset = record.offset() + 1;
      if (position.readStartMillis != null) {
        debezium.checkKeyEncoding(table, record, position.readStartMillis, state);
      }
      debezium.decodeRecord(table, record, state, rows);
    }
  }

  /** Like {@link #updateState}, for a step that may release rows. */
  private void decodeRows(
      Schema schema, Consumer<RowBatch> output, BiConsumer<DebeziumState, Output> step) {
    checkDeferredRows(schema);
    updateState(
        state -> {
          Output rows = new Output();
          step.accept(state, rows);
          Table table = findTable(schema);
          parseRows(
              rows.deferredRows.stream().map(row -> row.encodeEvent(1)).toList(),
              schema,
              table,
              source.options());
          parseRows(rows.events, schema, table, source.options()).forEach(output);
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

  private List<RowBatch> parseRows(
      List<byte[]> rows, Schema schema, Table table, ParseOptions options) {
    if (rows.isEmpty()) {
      return List.of();
    }
    List<RowBatch> batches;
    try {
      batches =
          new EventParser(schema, WorkLimits.NONE, options)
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
