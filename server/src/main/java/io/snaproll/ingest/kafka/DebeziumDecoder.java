package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import io.snaproll.ingest.kafka.ChangeOrder.Relation;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.ingest.kafka.DebeziumState.DefaultValues;
import io.snaproll.ingest.kafka.RowSequencer.TimeBound;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rewrites one partition's Debezium records as JSON rows, which the event parser then validates.
 *
 * <p>{@link RowSequencer} orders the rows of the partition. Only their source positions order those
 * of a row that moves between partitions; where that order is in doubt, the partition stops. The
 * consumer's thread owns it.
 */
final class DebeziumDecoder {
  private static final String RUN_ID_HEADER = "__debezium.context.runId";

  /** The example connectors set it, because a snapshot's records do not show that setting. */
  private static final String REPLACE_NULL_HEADER = "replace.null.with.default";

  /** Marks the create with which a change of the record key ends. */
  private static final String OLD_KEY_HEADER = "__debezium.oldkey";

  /** Marks the delete with which it begins. */
  private static final String NEW_KEY_HEADER = "__debezium.newkey";

  /** The events to commit, and the rows that were deferred instead, which need validation too. */
  static final class Output implements ObjLongConsumer<SourceRow> {
    final List<byte[]> events = new ArrayList<>();
    final Set<SourceRow> deferredRows = Sets.newIdentityHashSet();

    private SourceRow createRow(Table table, ObjectNode json) {
      SourceRow row = SourceRow.create(table, json);
      deferredRows.add(row);
      return row;
    }

    @Override
    public void accept(SourceRow row, long version) {
      deferredRows.remove(row);
      events.add(row.encodeEvent(version));
    }
  }

  private final ConnectJsonReader keyReader = new ConnectJsonReader();
  private final ConnectJsonReader valueReader = new ConnectJsonReader();
  private final int partitionCount;
  private final CrossPartitionOrder crossPartitionOrder;
  private final SplitUpdateCheck splitUpdateCheck;
  private final DeferredRows.Limits limits;
  private final Supplier<Optional<Duration>> deleteRetention;
  private final LongPredicate mayBeCompactedSince;

  /**
   * @param topicCount the Debezium topics that share the memory for deferred rows
   * @param deleteRetention the topic's delete.retention.ms, if it is compacted
   * @param mayBeCompactedSince whether records of a timestamp or later may have been compacted
   */
  DebeziumDecoder(
      int partitionCount,
      int topicCount,
      CrossPartitionOrder crossPartitionOrder,
      Supplier<Optional<Duration>> deleteRetention,
      LongPredicate mayBeCompactedSince) {
    this.mayBeCompactedSince = mayBeCompactedSince;
    this.deleteRetention = deleteRetention;
    limits = DeferredRows.Limits.computeShare(partitionCount * Math.max(1, topicCount));
    this.partitionCount = partitionCount;
    this.crossPartitionOrder = crossPartitionOrder;
    splitUpdateCheck =
        new SplitUpdateCheck(crossPartitionOrder::loadTopicPositions, this::isCompacted);
  }

  /** Returns a state to update, so that {@code state} is intact if the update throws. */
  DebeziumState copyState(@Nullable DebeziumState state) {
    DebeziumState copy = state == null ? new DebeziumState() : state.copy();
    copy.sequencer.limits = limits;
    return copy;
  }

  Optional<Duration> findDeleteRetention() {
    return deleteRetention.get();
  }

  private boolean isCompacted() {
    return deleteRetention.get().isPresent();
  }

  void checkSource(DebeziumState state) {
    crossPartitionOrder.checkSource(state);
  }

  void updateLostCreates(DebeziumState state, Supplier<Map<String, Long>> endOffsetsByCursorName) {
    splitUpdateCheck.updateLostCreates(state.splitUpdates, endOffsetsByCursorName);
  }

  /** Records the zero key columns of a record that an earlier release has read. */
  void recoverZeroKeyColumns(
      Table table, ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    try {
      if (record.value() != null) {
        DebeziumRows.recordZeroKeyColumns(table, valueReader.readMessage(record.value()), state);
      }
    } catch (JacksonException _) {
      // That release has skipped the record, so it has no row in the table.
    }
  }

  /**
   * Adds the rows that the record releases to {@code output}, and updates {@code state}, which is
   * undefined after an exception. Throws IllegalArgumentException for an invalid record.
   */
  void decodeRecord(
      Table table, ConsumerRecord<byte[], byte[]> record, DebeziumState state, Output output) {
    state.sequencer.runs.checkRecord(
        readHeader(record, RUN_ID_HEADER),
        record.timestamp(),
        this::isCompacted,
        mayBeCompactedSince);
    checkCompactedKey(table, record, state);
    state.ambiguousValues.hasExampleHeader =
        readHeader(record, REPLACE_NULL_HEADER).equals("false");
    try {
      Message message = record.value() == null ? null : valueReader.readMessage(record.value());
      if (message == null || message.payload().isNull()) {
        decodeTombstone(table, record, state, output);
      } else {
        decodeEnvelope(table, record, message, state, output);
      }
      state.sequencer.runs.recordTimestamp(readHeader(record, RUN_ID_HEADER), record.timestamp());
    } catch (JacksonException e) {
      throw new IllegalArgumentException("invalid Debezium JSON: " + e.getOriginalMessage(), e);
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("the source position is out of range for BIGINT", e);
    }
  }

  void checkKeyEncoding(
      Table table,
      ConsumerRecord<byte[], byte[]> record,
      long readStartMillis,
      DebeziumState state) {
    // A truncate has no key.
    if (record.key() != null) {
      state.keyEncodingGaps.checkRecord(
          () -> hashKeyTypes(table, record.key()), readStartMillis, deleteRetention);
    }
  }

  /** Without a schema, NULL in a column outside the primary key would look like another type. */
  private int hashKeyTypes(Table table, byte[] key) {
    Message message = readKey(key);
    return message == null || message.fields().isEmpty()
        ? computeKeyEncoding(table, key)
        : ConnectJsonReader.hashEncoding(message) | 1;
  }

  /** Compaction keeps one record for all the rows that share a record key. */
  private void checkCompactedKey(
      Table table, ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    if (state.sequencer.runs.hasUnacceptedGap() && isCompacted() && lacksKeyColumn(table, record)) {
      throw new PartitionStoppedException(
          ("offsets are missing, and the record key lacks a key column of table %s, so compaction"
                  + " may have removed the last records of other rows; add the primary key to"
                  + " message.key.columns. A skip continues; take a snapshot afterwards, and delete"
                  + " the rows that it lacks")
              .formatted(table),
          accepted -> accepted.sequencer.runs.acceptGap());
    }
  }

  /** Updates {@code state} for a skipped or invalid record, whose tombstone must have no effect. */
  void passRecord(ConsumerRecord<byte[], byte[]> record, DebeziumState state, Output output) {
    state.recordPassedRecord();
    SourcePosition position = observeRecord(record, state, output);
    if (position != null) {
      state.sequencer.recordPassed(position);
    }
  }

  /** Updates {@code state} without decoding a row, and returns the position of a new change. */
  @Nullable SourcePosition observeRecord(
      ConsumerRecord<byte[], byte[]> record, DebeziumState state, Output output) {
    state.deletedKeyHash = null;
    if (record.value() == null) {
      return null;
    }
    RowSequencer sequencer = state.sequencer;
    try {
      JsonNode envelope = valueReader.readMessage(record.value()).payload();
      recordDelete(record, envelope, state);
      Change change = findChange(record, envelope);
      if (change != null && change.operation().matches("[cud]")) {
        recordLastChange(record, envelope, change, state);
      }
      if (change != null && change.operation().equals("t")) {
        state.recordTruncate(change.position());
        sequencer.discardDeferredRows(isNewChange(change, state));
      }
      if (state.isFenced(readHeader(record, RUN_ID_HEADER), 0) && !isNewChange(change, state)) {
        return null;
      }
      recordEnvelope(record, envelope, state);
      if (change == null) {
        return null;
      }
      if (change.operation().equals("r")) {
        if (sequencer.order.classifySnapshot(change.position()) == Relation.DIVERGED) {
          sequencer.order = new ChangeOrder();
        }
      } else if (sequencer.order.classifyChange(change) == Relation.NEW) {
        sequencer.addNewChange(change, false, List.of(), output);
        return change.position();
      }
    } catch (JacksonException | IllegalArgumentException | ArithmeticException _) {
      sequencer.recordUnreadable();
    }
    return null;
  }

  private static void recordLastChange(
      ConsumerRecord<byte[], byte[]> record,
      JsonNode envelope,
      Change change,
      DebeziumState state) {
    long connectorTimeMicros = envelope.path("ts_us").longValue(0);
    if (!change.runId().isEmpty() && connectorTimeMicros > 0) {
      state.splitUpdates.recordChange(
          change,
          connectorTimeMicros,
          record.headers().lastHeader(NEW_KEY_HEADER) != null,
          () ->
              isNewChange(change, state)
                  || state.sequencer.order.classifyChange(change) == Relation.UNKNOWN);
    }
  }

  /** Also true for a change in another log, which stops the partition. */
  private static boolean isNewChange(@Nullable Change change, DebeziumState state) {
    return change != null
        && !change.operation().equals("r")
        && EnumSet.of(Relation.NEW, Relation.DIVERGED)
            .contains(state.sequencer.order.classifyChange(change));
  }

  /** Returns null if the envelope has no position. */
  private static @Nullable Change findChange(
      ConsumerRecord<byte[], byte[]> record, JsonNode envelope) {
    String operation = envelope.path("op").stringValue("");
    SourcePosition position = SourcePosition.find(envelope.path("source"), operation.equals("d"));
    if (position == null) {
      return null;
    }
    long keyHash = hashKey(record.key());
    long serverId = envelope.path("source").path("server_id").longValue(0);
    long hash =
        DebeziumRows.hashImage(keyHash + position.step() % 2, envelope.path("before"), _ -> true);
    return new Change(
        position,
        operation,
        keyHash,
        DebeziumRows.hashImage(hash, envelope.path("after"), _ -> true),
        readHeader(record, RUN_ID_HEADER),
        serverId > 0 ? serverId : null);
  }

  /** Compaction may have removed the delete, and left only its tombstone. */
  private void decodeTombstone(
      Table table, ConsumerRecord<byte[], byte[]> record, DebeziumState state, Output output) {
    byte[] key = record.key();
    String runId = readHeader(record, RUN_ID_HEADER);
    int keyEncoding = findKeyEncoding(table, key);
    // After a gap, an earlier encoding may have returned with the delete that compaction removed.
    int fencingEncoding = state.sequencer.isGapless() ? keyEncoding : 0;
    boolean fenced = state.isFenced(runId, fencingEncoding);
    boolean mayBeResent = state.mayBeResent(record);
    state.recordTimestamp(record, false);
    boolean current = !fenced && !mayBeResent && state.sequencer.order.isCaughtUp(runId);
    // Without a gap, the delete was read, although other records may separate the two.
    if (Objects.equals(state.deletedKeyHash, hashKey(key))
        || (!runId.isEmpty() && !current && state.sequencer.isGapless())) {
      return;
    }
    if (key == null) {
      throw new IllegalArgumentException("the tombstone has no key");
    }
    if (mayChangePartition(keyEncoding) || (!fenced && state.isOtherEncoding(keyEncoding))) {
      throw createUnorderedStop(table, "compaction has removed the tombstone's delete");
    }
    Message message = keyReader.readMessage(key);
    SourceRow row =
        output.createRow(table, DebeziumRows.convertKey(table, message.payload(), message));
    if (fenced) {
      state.sequencer.runs.checkOrder(runId, false);
      output.accept(row, state.getFencedVersion(runId, keyEncoding));
      return;
    }
    state.deletedKeyHash = null;
    state.sequencer.addRowWithoutPosition(
        row, hashKey(key), readTimeBound(record), mayBeResent, output);
  }

  private void decodeEnvelope(
      Table table,
      ConsumerRecord<byte[], byte[]> record,
      Message message,
      DebeziumState state,
      Output output) {
    String operation = message.payload().path("op").stringValue("");
    JsonNode source = message.payload().path("source");
    if (state.source == null && source.isObject()) {
      state.source = formatSourceTable(source);
      crossPartitionOrder.checkSource(state);
    }
    int keyEncoding = findKeyEncoding(table, record.key());
    String runId = readHeader(record, RUN_ID_HEADER);
    SourcePosition position = SourcePosition.find(source, false);
    if (position != null && !isIncremental(message)) {
      state.initialSnapshots.recordEnvelope(runId, source, position, operation.equals("r"));
    }
    if (operation.equals("r")) {
      state.recordReadEncoding(record, runId, keyEncoding);
    }
    if (state.isFenced(runId, keyEncoding)) {
      Relation readRelation =
          operation.equals("r") ? classifyRead(message, runId, state.sequencer) : null;
      if (readRelation == Relation.UNKNOWN) {
        state.checkUnorderedRead(runId, keyEncoding);
      }
      if (readRelation != Relation.NEW
          && decodeFencedEnvelope(table, record, message, keyEncoding, state, output)) {
        return;
      }
    }
    state.recordKeyEncoding(keyEncoding);
    if (operation.equals("r")) {
      checkSnapshotStart(table, record, source, state);
      if (state.runId == null
          && position != null
          && mayChangePartition(keyEncoding)
          && !isIncremental(message)
          && !continuesStream(source, position)) {
        crossPartitionOrder.recordSnapshotStart(position, runId, state);
      }
    }
    recordEnvelope(record, message.payload(), state);
    switch (operation) {
      case "c", "u", "d" -> decodeChange(table, record, message, keyEncoding, state, output);
      case "r" -> decodeRead(table, record, message, keyEncoding, state, output);
      case "t" -> decodeTruncate(table, findChange(record, message.payload()), state);
      default ->
          throw new IllegalArgumentException(
              "op "
                  + ValueText.quote(operation)
                  + " is not c, u, d or r; expected a Debezium envelope");
    }
  }

  static String formatSourceTable(JsonNode source) {
    return Stream.of("name", "db", "schema", "table")
        .map(name -> source.path(name).asString(""))
        .collect(Collectors.joining("."));
  }

  /** Like {@link ChangeOrder#classifyRead}, but returns null if the read has no position. */
  private @Nullable Relation classifyRead(Message message, String runId, RowSequencer sequencer) {
    JsonNode source = message.payload().path("source");
    SourcePosition position = SourcePosition.findForRead(source);
    if (position == null) {
      return null;
    }
    // The partition has shown this run's replacement, and a truncate in another may follow the
    // read.
    if (sequencer.runs.isReplaced(runId) && sequencer.runs.isKnown(runId)) {
      return Relation.EARLIER;
    }
    ChangeOrder order = sequencer.order;
    boolean initial = !isIncremental(message) && !continuesStream(source, position);
    if (initial) {
      position = computeSnapshotStart(runId, message, position, sequencer);
    }
    Relation relation = order.classifyRead(position, runId);
    // Compaction may have removed a later change, and an initial snapshot may be of another log.
    boolean unordered =
        relation == Relation.NEW
            ? order.hasGapAfterLatest() && isCompacted()
            : initial && order.classifySnapshot(position) == Relation.DIVERGED;
    return unordered ? Relation.UNKNOWN : relation;
  }

  /**
   * A MySQL read has the time at which its table began, which may follow a pause of the worker. For
   * a replaced run, returns {@code read} with the source's time of that run's start instead.
   */
  private static SourcePosition computeSnapshotStart(
      String runId, Message message, SourcePosition read, RowSequencer sequencer) {
    if (read.database() != SourcePosition.Database.MYSQL || !sequencer.runs.isReplaced(runId)) {
      return read;
    }
    long timeMicros =
        read.timeMicros()
            - 1000 * ConnectorRuns.computeAgeMillis(runId, readConnectorTimeMicros(message) / 1000);
    return new SourcePosition(
        read.database(),
        read.segment(),
        read.offset(),
        read.step(),
        read.transaction(),
        Math.max(0, timeMicros));
  }

  /**
   * A fenced run's rows must lose to those of the later runs. Returns false for a record that needs
   * no such care, such as a change that no other run has sent yet.
   */
  private static boolean decodeFencedEnvelope(
      Table table,
      ConsumerRecord<byte[], byte[]> record,
      Message message,
      int keyEncoding,
      DebeziumState state,
      Output output) {
    String operation = message.payload().path("op").stringValue("");
    Change change = findChange(record, message.payload());
    boolean replaced = state.sequencer.runs.isReplaced(readHeader(record, RUN_ID_HEADER));
    state.oldKeyVersions.invalidateVersions();
    if (operation.equals("r")) {
      state.sequencer.runs.checkOrder(readHeader(record, RUN_ID_HEADER), false);
      long version = state.getFencedVersion(readHeader(record, RUN_ID_HEADER), keyEncoding);
      if (change != null && !isIncremental(message)) {
        boolean blocking = continuesStream(message.payload().path("source"), change.position());
        // A later run repeats an unfinished initial snapshot, without the rows deleted meanwhile.
        if (replaced
            && !blocking
            && state.sequencer.order.precedesLastPosition(
                computeSnapshotStart(
                    readHeader(record, RUN_ID_HEADER), message, change.position(), state.sequencer),
                0)) {
          return true;
        }
        if (state.hasChangedEncoding(keyEncoding) && blocking) {
          version = Math.max(version, state.sequencer.findLateReadVersion(change.position()));
        }
        state.sequencer.recordSnapshotTime(
            change.position(), readConnectorTimeMicros(message), blocking);
      }
      output.accept(
          output.createRow(table, DebeziumRows.convertAfterImage(table, message, state)), version);
      return true;
    }
    if (change == null || !operation.matches("[cud]")) {
      return false;
    }
    recordLastChange(record, message.payload(), change, state);
    if (isNewChange(change, state)) {
      // No run sends the row's delete if that also precedes the later run's initial snapshot.
      return replaced && state.sequencer.precedesInitialReads(change.position());
    }
    state.sequencer.addFencedChange(
        change.position(), () -> convertChange(table, message, state, output), output);
    return true;
  }

  /** A second stop at one truncate would have the operator delete the rows that followed it. */
  private void decodeTruncate(Table table, @Nullable Change change, DebeziumState state) {
    if (change == null || !crossPartitionOrder.hasSkippedTruncate(change.position(), state)) {
      throw new PartitionStoppedException(
          "the source table was truncated, and table " + table + " still has its rows");
    }
    state.sequencer.discardDeferredRows(false);
  }

  private static void recordDelete(
      ConsumerRecord<byte[], byte[]> record, JsonNode envelope, DebeziumState state) {
    state.deletedKeyHash =
        envelope.path("op").stringValue("").equals("d") ? hashKey(record.key()) : null;
  }

  private static void recordEnvelope(
      ConsumerRecord<byte[], byte[]> record, JsonNode envelope, DebeziumState state) {
    state.recordRun(readHeader(record, RUN_ID_HEADER));
    state.recordTimestamp(record, !envelope.path("op").stringValue("").equals("r"));
    recordDelete(record, envelope, state);
    JsonNode source = envelope.path("source");
    long sourceMillis = source.path("ts_ms").longValue(0);
    if (sourceMillis > 0 && !source.path("snapshot").stringValue("").equals("incremental")) {
      state.sequencer.runs.recordDelay(
          readHeader(record, RUN_ID_HEADER), record.timestamp() - sourceMillis);
    }
    // In a change, source.snapshot is itself a NULL with the default "false".
    JsonNode snapshot = source.path("snapshot");
    if (snapshot.isNull() || readHeader(record, REPLACE_NULL_HEADER).equals("false")) {
      state.defaultValues = DefaultValues.PROVEN;
    } else if (state.defaultValues == DefaultValues.PROVEN
        && snapshot.stringValue("").equals("false")) {
      state.defaultValues = DefaultValues.AMBIGUOUS;
    }
  }

  /** A run that begins with a snapshot does not send the deletes since the previous run. */
  private static void checkSnapshotStart(
      Table table, ConsumerRecord<byte[], byte[]> record, JsonNode source, DebeziumState state) {
    String marker = source.path("snapshot").stringValue("");
    String runId = readHeader(record, RUN_ID_HEADER);
    SourcePosition position = SourcePosition.find(source, false);
    boolean diverged =
        position != null && state.sequencer.order.classifySnapshot(position) == Relation.DIVERGED;
    if (state.runId != null
        && !marker.equals("incremental")
        && (runId.isEmpty()
            ? marker.startsWith("first") || diverged
            : state.isNewRun(runId) && !continuesStream(source, position))) {
      throw new PartitionStoppedException(
          ("a new snapshot begins, and table %s may have rows that the source deleted while the"
                  + " connector was not streaming. A skip applies the snapshot; delete such rows"
                  + " afterwards")
              .formatted(table),
          accepted -> {
            accepted.recordRun(runId);
            accepted.runId = null;
            Change latest = accepted.sequencer.order.findLatest();
            // GTIDs continue on a server with lower positions.
            if (diverged && (runId.isEmpty() || !requireNonNull(latest).position().hasGtid())) {
              accepted.sequencer.order = new ChangeOrder();
            }
          });
    }
  }

  /** A blocking snapshot keeps fields of the paused stream, which an initial one does not have. */
  static boolean continuesStream(JsonNode source, @Nullable SourcePosition position) {
    return position != null
        && (position.database() == SourcePosition.Database.POSTGRESQL
            ? position.segment() > 0
            : position.hasGtid() || source.path("server_id").longValue(0) > 0);
  }

  private void decodeRead(
      Table table,
      ConsumerRecord<byte[], byte[]> record,
      Message message,
      int keyEncoding,
      DebeziumState state,
      Output output) {
    RowSequencer sequencer = state.sequencer;
    Change read = findChange(record, message.payload());
    if (isIncremental(message)) {
      state.ambiguousValues.checkIncrementalRead(table, () -> lacksKeyColumn(table, record));
    }
    if (record.offset() == 0
        && read != null
        && read.position().database() == SourcePosition.Database.POSTGRESQL
        && !isIncremental(message)
        && !continuesStream(message.payload().path("source"), read.position())
        && !mayChangePartition(keyEncoding)) {
      state.knownKeys.recordInitialSnapshot(read.position(), message.payload());
    }
    SourceRow row = output.createRow(table, DebeziumRows.convertAfterImage(table, message, state));
    boolean mayBeResent = state.mayBeResent(record);
    if (mayChangePartition(keyEncoding)) {
      state.oldKeyVersions.recordRead(hashLayout(readKey(record.key())));
    }
    SourcePosition position = SourcePosition.findForRead(message.payload().path("source"));
    String runId = readHeader(record, RUN_ID_HEADER);
    if (position != null) {
      if (isIncremental(message) && mayLackOldRecordKeys(table, record, position, state)) {
        crossPartitionOrder.checkOldRecordKeys(state);
      }
      Relation relation = sequencer.order.classifyRead(position, runId);
      if (relation == Relation.NEW) {
        sequencer.order.recordRead(position, runId);
      }
      if (relation != Relation.EARLIER) {
        advanceToRead(message, position, keyEncoding, state);
      } else if (isIncremental(message)
          && sequencer.tryAddOvertakenRead(row, position, runId, output)) {
        return;
      }
    }
    if (read == null || isIncremental(message)) {
      sequencer.addRowWithoutPosition(
          row, hashKey(record.key()), readTimeBound(record), mayBeResent, output);
    } else if (sequencer.order.classifySnapshot(read.position()) == Relation.EARLIER) {
      sequencer.addRepeatedRead(row, read, output);
    } else if (mayChangePartition(keyEncoding)) {
      // Another partition may have a later change from before the snapshot's position.
      sequencer.addMovableSnapshotRow(row, read, output);
    } else {
      crossPartitionOrder.checkLayout(read.position(), keyEncoding, partitionCount, state);
      sequencer.recordSnapshotTime(
          read.position(),
          readConnectorTimeMicros(message),
          continuesStream(message.payload().path("source"), read.position()));
      if (mayBeResent
          || sequencer.precedesOtherRun(read)
          || sequencer.precedesSnapshotTime(read.position())) {
        sequencer.addRowWithoutPosition(row, read.keyHash(), readTimeBound(record), true, output);
      } else {
        sequencer.addSnapshotRow(row, read, output);
      }
    }
  }

  /** PostgreSQL's default REPLICA IDENTITY logs only the old primary key. */
  private boolean mayLackOldRecordKeys(
      Table table,
      ConsumerRecord<byte[], byte[]> record,
      SourcePosition position,
      DebeziumState state) {
    return !state.hasOldRecordKeys
        && position.database() == SourcePosition.Database.POSTGRESQL
        && hasOtherRecordKey(table, record);
  }

  private boolean lacksKeyColumn(Table table, ConsumerRecord<byte[], byte[]> record) {
    Message key = readKey(record.key());
    return key != null
        && !key.payload().propertyNames().stream()
            .map(table::findColumnIndex)
            .toList()
            .containsAll(table.keyColumnIndexes());
  }

  private boolean hasOtherRecordKey(Table table, ConsumerRecord<byte[], byte[]> record) {
    Message key = readKey(record.key());
    return key != null && !hasOnlyKeyColumns(table, key);
  }

  /** A read that gets its partition's highest version may be its key's first in a new layout. */
  private void advanceToRead(
      Message message, SourcePosition position, int keyEncoding, DebeziumState state) {
    boolean movable = mayChangePartition(keyEncoding);
    if (isIncremental(message)
        || (movable && continuesStream(message.payload().path("source"), position))) {
      if (movable) {
        state.sequencer.versions.selectFineScale();
      }
      crossPartitionOrder.checkLayout(position, keyEncoding, partitionCount, state);
      state.sequencer.versions.advanceToRead(position);
    }
  }

  private static long readConnectorTimeMicros(Message message) {
    return message.payload().path("ts_ms").longValue(0) * 1000;
  }

  private static boolean isIncremental(Message message) {
    return message.payload().path("source").path("snapshot").stringValue("").equals("incremental");
  }

  private static TimeBound readTimeBound(ConsumerRecord<byte[], byte[]> record) {
    return new TimeBound(readHeader(record, RUN_ID_HEADER), record.timestamp() * 1000);
  }

  private void decodeChange(
      Table table,
      ConsumerRecord<byte[], byte[]> record,
      Message message,
      int keyEncoding,
      DebeziumState state,
      Output output) {
    JsonNode envelope = message.payload();
    Change change = findChange(record, envelope);
    if (change == null) {
      throw new IllegalArgumentException(
          "source has neither PostgreSQL's lsn nor MySQL's file and pos: "
              + ValueText.quote(envelope.path("source").toString()));
    }
    recordLastChange(record, envelope, change, state);
    RowSequencer sequencer = state.sequencer;
    Relation relation = sequencer.order.classifyChange(change);
    if (relation == Relation.DIVERGED) {
      throw new PartitionStoppedException(
          ("the source's log went back from %s to %s, as after a restore or a failover without"
                  + " GTIDs, so changes may be lost or undone. A skip continues with this record;"
                  + " take a snapshot afterwards")
              .formatted(
                  requireNonNull(sequencer.order.findLatest()).position(), change.position()),
          accepted -> accepted.sequencer.order = new ChangeOrder());
    }
    if (mayChangePartition(keyEncoding)) {
      sequencer.versions.selectFineScale();
      checkMove(table, record, message, change, relation, state);
    }
    boolean repeated = relation != Relation.NEW;
    boolean moved =
        record.headers().lastHeader(OLD_KEY_HEADER) != null
            && (computeKeyEncoding(table, record.key()) != 0
                || hasOtherPrimaryKey(table, record, OLD_KEY_HEADER));
    boolean displaced =
        (repeated ? state.repeatedKeyMoves : state.keyMoves)
            .recordChange(table, change, message, moved, repeated, this::isCompacted);
    Supplier<List<SourceRow>> rows =
        () -> {
          if (!displaced) {
            return convertChange(table, message, state, output);
          }
          return change.operation().equals("u") && DebeziumRows.changesPrimaryKey(table, envelope)
              ? List.of(
                  output.createRow(table, DebeziumRows.convertAfterImage(table, message, state)))
              : List.of();
        };
    if (relation == Relation.NEW) {
      sequencer.checkFollowsSnapshot(change.position());
      crossPartitionOrder.checkLayout(change.position(), keyEncoding, partitionCount, state);
      state.ambiguousValues.checkOldRow(table, change.operation(), message);
      state.decimalScales.checkTypes(message);
      if (change.operation().equals("d")) {
        state.ambiguousValues.checkDelete(
            table,
            message,
            () -> hasOtherRecordKey(table, record),
            () -> hasLoggedKey(table, record, message));
      }
      if (change.operation().equals("u") && envelope.path("after").isObject()) {
        state.knownKeys.checkUpdate(table, change.position(), message, this::isCompacted);
      }
      boolean updatesRow =
          change.operation().equals("u")
              && envelope.has("before")
              && !DebeziumRows.changesPrimaryKey(table, envelope);
      if (envelope.path("before").isObject()
          && mayLackOldRecordKeys(table, record, change.position(), state)) {
        state.hasOldRecordKeys = updatesRow || hasLoggedKey(table, record, message);
      }
      List<SourceRow> newRows = rows.get();
      ObjLongConsumer<SourceRow> rowOutput =
          mayChangePartition(keyEncoding)
              ? wrapMovableOutput(table, record, message, change, newRows, state, output)
              : output;
      sequencer.addNewChange(change, updatesRow, newRows, rowOutput);
    } else {
      sequencer.addRepeatedChange(change, relation, rows, output);
    }
    if (repeated || sequencer.hasDeferredRows()) {
      state.oldKeyVersions.invalidateVersions();
    }
  }

  /** A delete must lose to a row of another partition that its transaction gives the same key. */
  private ObjLongConsumer<SourceRow> wrapMovableOutput(
      Table table,
      ConsumerRecord<byte[], byte[]> record,
      Message message,
      Change change,
      List<SourceRow> rows,
      DebeziumState state,
      Output output) {
    VersionSequence versions = state.sequencer.versions;
    boolean changesKey =
        change.operation().equals("u")
            ? DebeziumRows.changesPrimaryKey(table, message.payload())
            : hasOtherPrimaryKey(table, record, NEW_KEY_HEADER);
    if (change.position().database() == SourcePosition.Database.MYSQL) {
      if (state.binlogDeleteVersions.recordChange(change.position(), rows, versions)) {
        return state.binlogDeleteVersions.wrapOutput(rows, output);
      }
      // The create of a new record key has its delete's row index, and wins over it.
      if (changesKey || record.headers().lastHeader(NEW_KEY_HEADER) == null) {
        throw createUnorderedStop(table, change.position() + " does not order the change");
      }
      return output;
    }
    return state.oldKeyVersions.wrapOutput(
        table,
        change,
        message.payload(),
        hashLayout(readKey(record.key())),
        changesKey && hasLoggedKey(table, record, message),
        rows,
        state.sequencer,
        output);
  }

  /** Otherwise the record may be in another partition than the earlier ones of its row. */
  private boolean hasLoggedKey(
      Table table, ConsumerRecord<byte[], byte[]> record, Message message) {
    Message key = readKey(record.key());
    return key != null && DebeziumRows.hasLoggedKey(table, message, key.payload());
  }

  /** Returns whether the record key in a header has another primary key than the record's. */
  private boolean hasOtherPrimaryKey(
      Table table, ConsumerRecord<byte[], byte[]> record, String headerName) {
    Header header = record.headers().lastHeader(headerName);
    Message other = header == null ? null : readKey(header.value());
    if (other == null) {
      return false;
    }
    Message key = readKey(record.key());
    return key != null
        && key.payload().propertyNames().stream()
            .anyMatch(
                name ->
                    DebeziumRows.isKeyColumn(table, name)
                        && !key.payload().path(name).equals(other.payload().path(name)));
  }

  /** Returns null unless {@code key} is a JSON object. */
  private @Nullable Message readKey(byte @Nullable [] key) {
    try {
      Message message = key == null ? null : keyReader.readMessage(key);
      return message != null && message.payload().isObject() ? message : null;
    } catch (JacksonException _) {
      return null;
    }
  }

  private int hashLayout(@Nullable Message key) {
    return Objects.hash(partitionCount, key == null ? 0 : ConnectJsonReader.hashEncoding(key));
  }

  /** A change that takes a row out of a partition needs the version of its position. */
  private void checkMove(
      Table table,
      ConsumerRecord<byte[], byte[]> record,
      Message message,
      Change change,
      Relation relation,
      DebeziumState state) {
    RowSequencer sequencer = state.sequencer;
    SourcePosition position = change.position();
    // Without the old row, Debezium sends no delete to the partition that the row leaves.
    boolean mayHaveMoved =
        change.operation().equals("u") && !message.payload().path("before").isObject();
    boolean deleted = change.operation().equals("d");
    boolean unordered =
        switch (relation) {
          case NEW ->
              sequencer.versions.computeLead(position) > 0
                  || (!position.hasDistinctFineVersion()
                      && (mayHaveMoved || (deleted && !hasLoggedKey(table, record, message))));
          case LATEST -> sequencer.mayHaveReplacedLatest();
          case EARLIER -> sequencer.mayBeUnread(position);
          default -> true;
        };
    if (unordered && (mayHaveMoved || deleted)) {
      throw createUnorderedStop(table, position + " does not order the change");
    }
    if (relation == Relation.NEW && position.hasGtid()) {
      crossPartitionOrder.checkFailover(change, state);
    }
  }

  private static List<SourceRow> convertChange(
      Table table, Message message, DebeziumState state, Output output) {
    JsonNode envelope = message.payload();
    boolean deleted = envelope.path("op").stringValue("").equals("d");
    List<SourceRow> rows = new ArrayList<>(2);
    if (deleted || DebeziumRows.changesPrimaryKey(table, envelope)) {
      rows.add(output.createRow(table, DebeziumRows.convertBeforeImage(table, message, state)));
    }
    if (!deleted) {
      rows.add(output.createRow(table, DebeziumRows.convertAfterImage(table, message, state)));
    }
    return rows;
  }

  /** Returns whether the row's partition depends on more than its primary key. */
  private boolean mayChangePartition(int keyEncoding) {
    return partitionCount > 1 && keyEncoding == 0;
  }

  /**
   * Returns 0 unless the record key has only key columns, and selects one of several partitions.
   */
  private int findKeyEncoding(Table table, byte @Nullable [] key) {
    return partitionCount == 1 ? 0 : computeKeyEncoding(table, key);
  }

  private int computeKeyEncoding(Table table, byte @Nullable [] key) {
    if (key == null) {
      return 0;
    }
    try {
      Message message = keyReader.readMessage(key);
      return hasOnlyKeyColumns(table, message) ? ConnectJsonReader.hashEncoding(message) | 1 : 0;
    } catch (JacksonException _) {
      return 0;
    }
  }

  private static boolean hasOnlyKeyColumns(Table table, Message key) {
    return key.payload().propertyNames().stream()
        .allMatch(name -> DebeziumRows.isKeyColumn(table, name));
  }

  private static PartitionStoppedException createUnorderedStop(Table table, String cause) {
    return new PartitionStoppedException(
        ("%s, and the row may also have changed in another partition, because the record key has"
                + " changed or is not the primary key of table %s; use that key, or one partition")
            .formatted(cause, table));
  }

  static Long hashKey(byte @Nullable [] key) {
    return key == null ? 0 : Hashing.farmHashFingerprint64().hashBytes(key).asLong();
  }

  private static String readHeader(ConsumerRecord<byte[], byte[]> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
  }
}
