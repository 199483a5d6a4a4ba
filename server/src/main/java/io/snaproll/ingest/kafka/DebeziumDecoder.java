package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.snaproll.common.Json;
import io.snaproll.ingest.kafka.ChangeOrder.Relation;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.ingest.kafka.DebeziumState.DefaultValues;
import io.snaproll.ingest.kafka.DebeziumState.VersionScale;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rewrites one partition's Debezium records as JSON rows, which the event parser then validates.
 *
 * <p>{@link ChangeOrder} drops repeated changes, and every other event wins over all earlier ones
 * of its partition. Its version is also at least that of its source position, which orders the
 * events of a row that moves between partitions. Where that order is in doubt, the partition stops.
 * The consumer's thread owns it.
 */
final class DebeziumDecoder {
  private static final String RUN_ID_HEADER = "__debezium.context.runId";

  /** The example connectors set it, because a snapshot's records do not show that setting. */
  private static final String REPLACE_NULL_HEADER = "replace.null.with.default";

  /** Deletes at one position put the versions this little ahead; a new log puts them far ahead. */
  private static final long MAX_VERSION_LEAD = 1 << 10;

  private final ConnectJsonReader keyReader = new ConnectJsonReader();
  private final ConnectJsonReader valueReader = new ConnectJsonReader();
  private final int partitionCount;

  DebeziumDecoder(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /**
   * Returns the record's rows and updates {@code state}, which is undefined after an exception.
   * Throws IllegalArgumentException for an invalid record.
   */
  List<byte[]> decodeRecord(
      Table table, ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    try {
      Message message = record.value() == null ? null : valueReader.readMessage(record.value());
      return message == null || message.payload().isNull()
          ? decodeTombstone(table, record.key(), state)
          : decodeEnvelope(table, record, message, state);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("invalid Debezium JSON: " + e.getOriginalMessage(), e);
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("the source position is out of range for BIGINT", e);
    }
  }

  /** Updates {@code state} for a skipped or invalid record, whose tombstone must have no effect. */
  void passRecord(ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    SourcePosition position = observeRecord(record, state);
    if (position != null) {
      state.recordPassed(position);
    }
  }

  /** Updates {@code state} without decoding a row, and returns the position of a new change. */
  @Nullable SourcePosition observeRecord(
      ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    state.deletedKeyHash = null;
    if (record.value() == null) {
      return null;
    }
    try {
      JsonNode envelope = valueReader.readMessage(record.value()).payload();
      String operation = envelope.path("op").stringValue("");
      recordEnvelope(record, envelope, state);
      SourcePosition position = SourcePosition.find(envelope.path("source"), operation.equals("d"));
      if (position == null) {
        return null;
      }
      if (operation.equals("r")) {
        if (state.order.classifySnapshot(position) == Relation.DIVERGED) {
          state.order = new ChangeOrder();
        }
      } else if (state.order.classifyChange(position, hashKey(record.key())) == Relation.NEW) {
        state.order.recordApplied(position, hashKey(record.key()));
        return position;
      }
    } catch (JacksonException | IllegalArgumentException | ArithmeticException _) {
      state.order.recordLoss();
      state.recordGap();
    }
    return null;
  }

  /** Compaction may have removed the delete, and left only its tombstone. */
  private List<byte[]> decodeTombstone(Table table, byte @Nullable [] key, DebeziumState state) {
    if (Objects.equals(state.deletedKeyHash, hashKey(key))) {
      return List.of();
    }
    if (key == null) {
      throw new IllegalArgumentException("the tombstone has no key");
    }
    if (mayChangePartition(table, key)) {
      throw createUnorderedStop(table, "compaction has removed the tombstone's delete");
    }
    Message message = keyReader.readMessage(key);
    ObjectNode row = DebeziumRows.convertKey(table, message.payload(), message);
    state.deletedKeyHash = null;
    if (hasOnlyKeyColumns(table, message)) {
      state.order.expectReplayOfKey(hashKey(key));
    } else {
      state.order.expectReplay();
    }
    return List.of(encodeRow(table, row, state.assignVersion(0, true)));
  }

  private List<byte[]> decodeEnvelope(
      Table table, ConsumerRecord<byte[], byte[]> record, Message message, DebeziumState state) {
    String operation = message.payload().path("op").stringValue("");
    if (operation.equals("r")) {
      checkSnapshotStart(table, record, message.payload().path("source"), state);
    }
    recordEnvelope(record, message.payload(), state);
    return switch (operation) {
      case "c", "u", "d" -> decodeChange(table, record.key(), message, operation, state);
      case "r" -> List.of(decodeRead(table, record.key(), message, state));
      case "t" ->
          throw new PartitionStoppedException(
              "the source table was truncated, and table " + table + " still has its rows");
      default ->
          throw new IllegalArgumentException(
              "op "
                  + ValueText.quote(operation)
                  + " is not c, u, d or r; expected a Debezium envelope");
    };
  }

  private static void recordEnvelope(
      ConsumerRecord<byte[], byte[]> record, JsonNode envelope, DebeziumState state) {
    state.runId = readHeader(record, RUN_ID_HEADER);
    state.deletedKeyHash =
        envelope.path("op").stringValue("").equals("d") ? hashKey(record.key()) : null;
    // In a change, source.snapshot is itself a NULL with the default "false".
    JsonNode snapshot = envelope.path("source").path("snapshot");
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
        position != null && state.order.classifySnapshot(position) == Relation.DIVERGED;
    if (state.runId != null
        && !marker.equals("incremental")
        && (runId.isEmpty()
            ? marker.startsWith("first") || diverged
            : !runId.equals(state.runId))) {
      throw new PartitionStoppedException(
          ("a new snapshot begins, and table %s may have rows that the source deleted while the"
                  + " connector was not streaming. A skip applies the snapshot; delete such rows"
                  + " afterwards")
              .formatted(table),
          accepted -> accepted.runId = null);
    }
  }

  private byte[] decodeRead(
      Table table, byte @Nullable [] key, Message message, DebeziumState state) {
    ObjectNode row = DebeziumRows.convertAfterImage(table, message, state);
    JsonNode source = message.payload().path("source");
    SourcePosition position = SourcePosition.find(source, false);
    if (position == null || source.path("snapshot").stringValue("").equals("incremental")) {
      return encodeRow(table, row, state.assignVersion(0, false));
    }
    Relation relation = state.order.classifySnapshot(position);
    if (relation == Relation.REPEATED) {
      return encodeRow(table, row, position.computeVersion() - 1);
    }
    if (relation == Relation.DIVERGED) {
      state.order = new ChangeOrder();
    }
    // Changes from before the snapshot's position may follow, and must keep their own versions.
    long positionVersion = mayChangePartition(table, key) ? 0 : position.computeVersion();
    return encodeRow(table, row, state.assignVersion(positionVersion, false));
  }

  private List<byte[]> decodeChange(
      Table table, byte @Nullable [] key, Message message, String operation, DebeziumState state) {
    JsonNode envelope = message.payload();
    boolean deleted = operation.equals("d");
    SourcePosition position = SourcePosition.find(envelope.path("source"), deleted);
    if (position == null) {
      throw new IllegalArgumentException(
          "source has neither PostgreSQL's lsn nor MySQL's file and pos: "
              + ValueText.quote(envelope.path("source").toString()));
    }
    long keyHash = hashKey(key);
    Relation relation = state.order.classifyChange(position, keyHash);
    if (relation == Relation.REPEATED) {
      state.order.recordRepeated(position);
      // A corrected dead letter wins over earlier changes only.
      return state.mayHavePassed(position)
          ? convertChange(table, message, state, _ -> state.computePositionVersion(position) - 1)
          : List.of();
    }
    if (relation == Relation.DIVERGED) {
      throw new PartitionStoppedException(
          ("the source's log went back from %s to %s, as after a restore or a failover without"
                  + " GTIDs, so changes may be lost or undone. A skip continues with this record;"
                  + " take a snapshot afterwards")
              .formatted(state.order.findLastPosition(), position),
          accepted -> accepted.order = new ChangeOrder());
    }
    // A replay's last change is at the last position, and a delete must not get a higher version.
    boolean repeatsLastDelete =
        deleted
            && Objects.equals(state.appliedDeleteKeyHash, state.deletedKeyHash)
            && state.order.isAtLastPosition(position);
    state.order.recordApplied(position, keyHash);
    state.appliedDeleteKeyHash = state.deletedKeyHash;
    if (repeatsLastDelete) {
      return List.of();
    }

    boolean movable = mayChangePartition(table, key);
    if (movable) {
      state.versionScale = VersionScale.FINE;
    }
    long positionVersion = state.computePositionVersion(position);
    checkPartitionCount(positionVersion, state);
    // Without the old row, Debezium sends no delete to the partition that the row leaves.
    boolean mayHaveMoved = operation.equals("u") && !envelope.path("before").isObject();
    if (movable
        && (((deleted || mayHaveMoved) && state.nextVersion > positionVersion)
            || (mayHaveMoved && !position.hasDistinctFineVersion()))) {
      throw createUnorderedStop(table, position + " does not order the change");
    }
    return convertChange(
        table, message, state, isDelete -> state.assignVersion(positionVersion, isDelete));
  }

  /** {@code versionAssigner} takes whether the row is a delete. */
  private static List<byte[]> convertChange(
      Table table, Message message, DebeziumState state, ToLongFunction<Boolean> versionAssigner) {
    JsonNode envelope = message.payload();
    boolean deleted = envelope.path("op").stringValue("").equals("d");
    List<byte[]> rows = new ArrayList<>(2);
    if (deleted || DebeziumRows.changesPrimaryKey(table, envelope)) {
      ObjectNode row = DebeziumRows.convertBeforeImage(table, message);
      rows.add(encodeRow(table, row, versionAssigner.applyAsLong(true)));
    }
    if (!deleted) {
      ObjectNode row = DebeziumRows.convertAfterImage(table, message, state);
      rows.add(encodeRow(table, row, versionAssigner.applyAsLong(false)));
    }
    return rows;
  }

  private void checkPartitionCount(long positionVersion, DebeziumState state) {
    if (state.partitionCount != 0
        && state.partitionCount < partitionCount
        && state.nextVersion - positionVersion > MAX_VERSION_LEAD) {
      throw new PartitionStoppedException(
          ("the topic grew from %d to %d partitions while versions are ahead of source positions,"
                  + " so changes of moved keys may be ignored; consume a new snapshot into a new"
                  + " table. A skip continues with this record")
              .formatted(state.partitionCount, partitionCount),
          accepted -> accepted.partitionCount = partitionCount);
    }
    state.partitionCount = partitionCount;
  }

  /** Returns whether the row's partition depends on more than its primary key. */
  private boolean mayChangePartition(Table table, byte @Nullable [] key) {
    if (partitionCount == 1) {
      return false;
    }
    try {
      return key == null || !hasOnlyKeyColumns(table, keyReader.readMessage(key));
    } catch (JacksonException _) {
      return true;
    }
  }

  private static boolean hasOnlyKeyColumns(Table table, Message key) {
    return key.payload().propertyNames().stream()
        .allMatch(name -> DebeziumRows.isKeyColumn(table, name));
  }

  private static PartitionStoppedException createUnorderedStop(Table table, String cause) {
    return new PartitionStoppedException(
        ("%s, and the row may also have changed in another partition, because the record key is"
                + " not the primary key of table %s; use that key, or one partition")
            .formatted(cause, table));
  }

  private static byte[] encodeRow(Table table, ObjectNode row, long version) {
    Column column = table.columns().get(table.versionColumnIndex());
    if (!column.type().equals(ColumnType.BIGINT)) {
      throw new PartitionStoppedException(
          "version column %s of table %s must be a BIGINT to hold source positions"
              .formatted(column.name(), table));
    }
    return Json.MAPPER.writeValueAsBytes(row.put(column.name(), version));
  }

  private static Long hashKey(byte @Nullable [] key) {
    return key == null ? 0 : Hashing.farmHashFingerprint64().hashBytes(key).asLong();
  }

  private static String readHeader(ConsumerRecord<byte[], byte[]> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
  }
}
