package io.snaproll.ingest.kafka;

import com.google.common.hash.Hashing;
import io.snaproll.common.Json;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/**
 * Rewrites one partition's Debezium records as JSON rows, which the event parser then validates.
 * Each record is one row, whose version is a column or follows from the offset; the source's
 * positions are not read. The consumer's thread owns it.
 */
final class DebeziumDecoder {
  private final ConnectJsonReader keyReader = new ConnectJsonReader();
  private final ConnectJsonReader valueReader = new ConnectJsonReader();
  private final VersionRules versionRules;

  DebeziumDecoder(VersionRules versionRules) {
    this.versionRules = versionRules;
  }

  /**
   * Returns null for the tombstone of the preceding delete. Updates {@code state}, which is
   * undefined after an exception. Throws IllegalArgumentException for an invalid record.
   */
  byte @Nullable [] decodeRecord(
      Table table, ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    try {
      Message message = record.value() == null ? null : valueReader.readMessage(record.value());
      ObjectNode row =
          message == null || message.payload().isNull()
              ? decodeTombstone(table, record, state)
              : decodeEnvelope(table, record, message, state);
      if (row == null) {
        return null;
      }
      assignVersion(table, record, row, state);
      return Json.MAPPER.writeValueAsBytes(row);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("invalid Debezium JSON: " + e.getOriginalMessage(), e);
    }
  }

  /** The tombstone of a delete that was skipped or invalid must have no effect either. */
  void passRecord(ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    try {
      recordOperation(
          record,
          record.value() == null ? "" : readOperation(valueReader.readMessage(record.value())),
          state);
    } catch (RuntimeException _) {
      // Whatever has made the record invalid recurs here.
      state.deletedKeyHash = null;
    }
  }

  private @Nullable ObjectNode decodeTombstone(
      Table table, ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    if (record.key() != null && Objects.equals(state.deletedKeyHash, hashKey(record.key()))) {
      return null;
    }
    Message key = readKey(table, record, state);
    if (state.versionBase == null) {
      throw new PartitionStoppedException(
          "the tombstone does not follow its delete, which compaction may have removed, so it has"
              + " no version. A skip drops it; delete the row yourself");
    }
    state.deletedKeyHash = null;
    return DebeziumRows.convertKey(table, key.payload(), key);
  }

  private ObjectNode decodeEnvelope(
      Table table, ConsumerRecord<byte[], byte[]> record, Message message, DebeziumState state) {
    String operation = readOperation(message);
    switch (operation) {
      case "c", "u", "r", "d" -> readKey(table, record, state);
      case "t" ->
          throw new PartitionStoppedException(
              "the source table was truncated, and table " + table + " still has its rows");
      default ->
          throw new IllegalArgumentException(
              "op %s is not c, u, d or r; expected a Debezium envelope"
                  .formatted(ValueText.quote(operation)));
    }
    recordOperation(record, operation, state);
    if (operation.equals("d")) {
      return DebeziumRows.convertBeforeImage(table, message, state.versionBase == null);
    }
    ObjectNode row = DebeziumRows.convertAfterImage(table, message);
    DoubtfulValues.checkRow(table, message, record.headers(), state);
    return row;
  }

  private static void assignVersion(
      Table table, ConsumerRecord<byte[], byte[]> record, ObjectNode row, DebeziumState state) {
    Column column = table.columns().get(table.versionColumnIndex());
    if (state.versionBase == null) {
      if (!row.has(column.name())) {
        throw new PartitionStoppedException(
            ("the row lacks version column %s; if the connector has exactly-once support, start the"
                    + " node with --kafka-offset-versions %s")
                .formatted(column.name(), record.topic()));
      }
    } else if (column.type().equals(ColumnType.BIGINT)) {
      row.put(column.name(), Math.addExact(state.versionBase, record.offset()));
    } else {
      throw PartitionStoppedException.createUnskippable(
          "version column %s of table %s must be a BIGINT to hold offsets"
              .formatted(column.name(), table));
    }
  }

  /**
   * With another record key, a change of the primary key is no delete, and compaction loses rows.
   */
  private Message readKey(Table table, ConsumerRecord<byte[], byte[]> record, DebeziumState state) {
    BinaryFormats.checkNotBinary(record.key());
    Message key = record.key() == null ? null : keyReader.readMessage(record.key());
    if (key == null
        || key.payload().size() != table.keyColumnIndexes().size()
        || !key.payload().propertyNames().stream()
            .map(table::findColumnIndex)
            .toList()
            .containsAll(table.keyColumnIndexes())) {
      throw new PartitionStoppedException(
          "the record key has the fields %s, and must be the primary key %s of table %s"
              .formatted(
                  ValueText.quote(
                      key == null ? "" : String.join(",", key.payload().propertyNames())),
                  RowText.listKeyNames(table),
                  table));
    }
    if (state.versionBase != null && state.partitionCount > 1) {
      checkPartition(record, key, state);
    }
    return key;
  }

  /** Equal keys with one schema have equal bytes, and those select one partition. */
  private void checkPartition(
      ConsumerRecord<byte[], byte[]> record, Message key, DebeziumState state) {
    int expected = Utils.toPositive(Utils.murmur2(record.key())) % state.partitionCount;
    if (record.partition() != expected) {
      throw new IllegalArgumentException(
          ("Kafka's default partitioner puts the record's key in partition %d of %d, so offsets do"
                  + " not order its records; it precedes a change of the partition count, or the"
                  + " producer has another partitioner. A skip drops only this record, and"
                  + " --kafka-dead-letter-topic takes all such; then take a snapshot")
              .formatted(expected, state.partitionCount));
    }
    int schemaHash = key.hashSchema();
    if (state.keySchemaHash != null && state.keySchemaHash != schemaHash) {
      throw versionRules.createKeySchemaStop(schemaHash);
    }
    state.keySchemaHash = schemaHash;
  }

  private static String readOperation(Message message) {
    return message.payload().path("op").stringValue("");
  }

  private static void recordOperation(
      ConsumerRecord<byte[], byte[]> record, String operation, DebeziumState state) {
    state.deletedKeyHash =
        operation.equals("d") && record.key() != null ? hashKey(record.key()) : null;
  }

  private static Long hashKey(byte[] key) {
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
  }
}
