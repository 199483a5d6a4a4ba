package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.DeadLetters.Letter;
import io.snaproll.ingest.kafka.KafkaPosition.RecordDigest;
import io.snaproll.ingest.kafka.KafkaSettings.Format;
import io.snaproll.ingest.kafka.migration.LegacyDebeziumState;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  private final String cursorName;
  private final KafkaSettings.Source source;
  private final @Nullable DeadLetters deadLetters;
  private final VersionRules versionRules;
  private final TombstoneRetention tombstoneRetention;
  private final DebeziumDecoder debezium;
  private final Supplier<Schema> currentSchema;
  private final KafkaPosition position;

  /** The cursor's position once the commit in flight has succeeded. */
  private @Nullable String submittedPosition;

  /** Whether the last record that was read is still to be fetched again. */
  private boolean expectsLastRecord;

  /** {@code currentSchema} returns a schema with every change from before the last poll. */
  PartitionReader(
      String cursorName,
      KafkaSettings.Source source,
      VersionRules versionRules,
      TombstoneRetention tombstoneRetention,
      Supplier<Schema> currentSchema,
      @Nullable DeadLetters deadLetters,
      @Nullable String committedPosition,
      KafkaPosition position) {
    this.cursorName = cursorName;
    this.source = source;
    this.deadLetters = deadLetters;
    this.submittedPosition = committedPosition;
    this.position = position;
    this.versionRules = versionRules;
    this.tombstoneRetention = tombstoneRetention;
    debezium = new DebeziumDecoder(versionRules);
    this.currentSchema = currentSchema;
  }

  KafkaPosition getPosition() {
    return position;
  }

  /** Prepares the cursor for the topic's format, and writes the rows that wait in it. */
  void applyFormat(Consumer<RowBatch> output) {
    versionRules.applyFormat(position);
    if (position.legacyDebezium != null) {
      position.getDebezium().completeMillis = position.legacyDebezium.completeMillis();
      writeWaitingRows(position.legacyDebezium, output);
    }
  }

  /** Their version wins over the earlier release's, and loses to each record after the cursor. */
  private void writeWaitingRows(LegacyDebeziumState legacy, Consumer<RowBatch> output) {
    long version = requireNonNull(position.findVersionBase()) + Math.max(0, position.offset - 1);
    List<String> rows = legacy.waitingRows();
    for (int index = 0; index < rows.size(); index++) {
      position.legacyDebezium = legacy.withWaitingRows(rows.subList(index, rows.size()));
      Schema schema = currentSchema.get();
      byte[] event = LegacyDebeziumState.encodeEvent(rows.get(index), version);
      try {
        parseRows(List.of(event), schema, findTable(schema), source.options()).forEach(output);
      } catch (IllegalArgumentException e) {
        consumeSkip(
            "a row that an earlier release left in the cursor is invalid: %s. A skip drops it"
                .formatted(e.getMessage()),
            position.offset);
      }
    }
    position.legacyDebezium = null;
  }

  /** Returns where to fetch from: before the position, to verify it. */
  OffsetAndMetadata findFetchStart() {
    if (position.lastRecord != null) {
      expectsLastRecord = true;
      return new OffsetAndMetadata(
          position.lastRecord.offset(), Optional.ofNullable(position.leaderEpoch), "");
    }
    if (position.startOffset != null) {
      return new OffsetAndMetadata(position.startOffset);
    }
    return new OffsetAndMetadata(
        Math.max(0, position.offset - 1), Optional.ofNullable(position.leaderEpoch), "");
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
      // Formats 1 and 2 recorded nothing to compare, so only a later restore can be noticed.
      if (records.isEmpty() || records.getFirst().offset() != position.offset - 1) {
        return true;
      }
      Integer leaderEpoch = position.leaderEpoch;
      if (leaderEpoch != null
          && !leaderEpoch.equals(records.getFirst().leaderEpoch().orElse(leaderEpoch))) {
        return false;
      }
      position.lastRecord = RecordDigest.compute(records.getFirst());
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

  /** Throws {@link PartitionStoppedException} for a cause that no record has. */
  void checkState() {
    versionRules.applyFormat(position);
    runOrAccept(() -> versionRules.checkOtherCursors(position));
    if (position.debezium != null) {
      tombstoneRetention.recordProgress(position);
    }
  }

  /** Repeats {@code step} after a skip has accepted what stopped it. */
  private void runOrAccept(Runnable step) {
    try {
      step.run();
    } catch (PartitionStoppedException e) {
      Consumer<KafkaPosition> acceptance = e.findAcceptance();
      if (acceptance == null) {
        throw e;
      }
      consumeSkip(e.getReason(), position.offset);
      acceptance.accept(position);
      step.run();
    }
  }

  boolean hasProgress() {
    return !position.encode().equals(submittedPosition);
  }

  /**
   * Returns whether the lake's cursor is no longer this reader's, as after DROP TABLE. A reader
   * with progress learns that from the refusal of its commit, which also drops its rows.
   */
  boolean isOutdated(Function<String, @Nullable String> cursorPositions) {
    return !Objects.equals(cursorPositions.apply(cursorName), submittedPosition) && !hasProgress();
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
      checkGap();
      position.advance(nextOffset, leaderEpoch);
    }
  }

  private void checkGap() {
    if (position.debezium != null) {
      runOrAccept(() -> tombstoneRetention.checkGap(position));
    }
  }

  /** Continues at another position if an operator has asked for that, and otherwise throws. */
  void skipOrStop(String reason, String topicId, long nextOffset) {
    consumeSkip(reason, nextOffset);
    boolean recreated = !topicId.equals(position.topicId);
    if (recreated || nextOffset < position.offset) {
      versionRules.raiseBase(position);
    }
    if (position.debezium != null) {
      position.debezium.deletedKeyHash = null;
      if (recreated) {
        tombstoneRetention.restart(position.debezium);
        position.acceptedTopicIds.add(position.topicId);
        position.debezium.forgetPartitioning();
      } else if (nextOffset < position.offset) {
        position.debezium.seenColumnIndexes.clear();
      }
    }
    position.topicId = topicId;
    position.advance(nextOffset, null);
    position.lastRecord = null;
    position.startOffset = nextOffset;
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
    List<ConsumerRecord<byte[], byte[]>> unread =
        records.stream().filter(record -> record.offset() >= position.offset).toList();
    // Only the current schema shows that a field is no column, or that a record is invalid.
    ParseOptions strictOptions = new ParseOptions(source.options().valueFormat(), false);
    if (unread.isEmpty() || tryParseRecords(unread, schema, strictOptions, output)) {
      return;
    }
    Schema current = currentSchema.get();
    if (!tryParseRecords(unread, current, source.options(), output)) {
      for (int i = 0; i < unread.size(); i++) {
        ConsumerRecord<byte[], byte[]> record = unread.get(i);
        List<ConsumerRecord<byte[], byte[]>> laterRecords = unread.subList(i + 1, unread.size());
        passGap(record.offset(), record.leaderEpoch().orElse(null));
        Table table = findTable(current);
        runOrSkip(record, () -> readRecord(record, laterRecords, current, table, output));
      }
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

  private void runOrSkip(ConsumerRecord<byte[], byte[]> record, Runnable read) {
    try {
      runOrAccept(read);
    } catch (PartitionStoppedException e) {
      if (!e.isSkippable() || !position.skipRequested || e.findAcceptance() != null) {
        throw e;
      }
      consumeSkip(e.getReason(), record.offset() + 1);
      passRecord(record);
    }
  }

  private void readRecord(
      ConsumerRecord<byte[], byte[]> record,
      List<ConsumerRecord<byte[], byte[]>> laterRecords,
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
      deadLetters.send(
          new Letter(record, reason), () -> listLaterLetters(record, laterRecords, schema, table));
      passRecord(record);
    }
  }

  /** Reads ahead with a copy of the position, up to a record that would stop the partition. */
  private List<Letter> listLaterLetters(
      ConsumerRecord<byte[], byte[]> invalid,
      List<ConsumerRecord<byte[], byte[]>> laterRecords,
      Schema schema,
      Table table) {
    PartitionReader lookahead =
        new PartitionReader(
            cursorName,
            source,
            versionRules,
            tombstoneRetention.createDetached(),
            currentSchema,
            null,
            null,
            KafkaPosition.decode(position.encode()));
    lookahead.passRecord(invalid);
    List<Letter> letters = new ArrayList<>();
    for (ConsumerRecord<byte[], byte[]> record : laterRecords) {
      try {
        lookahead.passGap(record.offset(), null);
        lookahead.parseRecords(List.of(record), schema, table, source.options(), _ -> {});
      } catch (IllegalArgumentException e) {
        letters.add(new Letter(record, String.valueOf(e.getMessage())));
        lookahead.passRecord(record);
      } catch (PartitionStoppedException _) {
        break;
      }
    }
    return letters;
  }

  private void passRecord(ConsumerRecord<byte[], byte[]> record) {
    if (position.debezium != null) {
      debezium.passRecord(record, position.debezium);
    }
    position.advancePast(List.of(record));
  }

  /** Has no effect unless every record is valid. */
  private void parseRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      Schema schema,
      Table table,
      ParseOptions options,
      Consumer<RowBatch> output) {
    if (position.debezium != null) {
      records.forEach(record -> BinaryFormats.checkNotBinary(record.value()));
      if (records.getLast().offset() - position.offset >= records.size()) {
        tombstoneRetention.checkGap(position);
      }
      DebeziumState state = position.debezium.copy();
      List<byte[]> rows =
          records.stream()
              .flatMap(
                  record ->
                      Stream.ofNullable(
                          runDecoder(() -> debezium.decodeRecord(table, record, state))))
              .toList();
      parseRows(rows, schema, table, source.options()).forEach(output);
      if (!position.hasRows) {
        tombstoneRetention.restart(state);
      }
      position.debezium = state;
    } else if (records.stream().anyMatch(record -> record.value() == null)) {
      throw new IllegalArgumentException(
          "a tombstone has no version; a delete is a row with \"_deleted\": true");
    } else {
      List<byte[]> rows =
          records.stream()
              .map(
                  record ->
                      runDecoder(
                          () -> source.decoder().decodeRow(record.topic(), record.value(), table)))
              .toList();
      parseRows(rows, schema, table, options).forEach(output);
    }
    position.advancePast(records);
  }

  /** A record that breaks a decoder must not end the node, and then each one that takes it over. */
  private static <T extends @Nullable Object> T runDecoder(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException | PartitionStoppedException | RequestException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new PartitionStoppedException("the record cannot be decoded: " + e);
    }
  }

  private Table findTable(Schema schema) {
    return schema
        .findTable(source.table())
        .orElseThrow(
            () ->
                new PartitionStoppedException(
                    "table " + source.table() + " is not one of " + schema.namedTables()));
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
    } catch (RuntimeException e) {
      throw new PartitionStoppedException("the record cannot be parsed: " + e);
    }
    if (batches.stream().mapToInt(RowBatch::rowCount).sum() != rows.size()) {
      throw new IllegalArgumentException("expected one JSON object in the record");
    }
    return batches;
  }

  private String describeRowError(RequestException failure) {
    String reason = failure.detail().replaceFirst("^line \\d+: ", "");
    if (source.format() == Format.JSON && reason.contains("is unknown in table")) {
      return reason
          + (source.options().skipsUnknownFields()
              ? "; it differs from a column only in case, so map it with --kafka-field"
              : "; add the column, map it with --kafka-field, or start the node with"
                  + " --kafka-skip-unknown");
    }
    if (reason.contains("is a former name of column")) {
      return reason + "; map it with --kafka-optional-field";
    }
    return source.format() == Format.JSON && reason.endsWith("needs a unit")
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
