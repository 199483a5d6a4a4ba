package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.ingest.kafka.DebeziumRows.OldRow;
import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Stops a partition at a record that has two meanings, depending on a setting of the connector or
 * the source that the record does not show. The consumer's thread owns it. The field names are part
 * of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class AmbiguousValues {
  private static final Set<String> BINLOG_CONNECTORS = Set.of("mysql", "mariadb");

  /** The columns in which an operator has accepted negative integers, or the epoch. */
  private Set<String> acceptedColumns = new TreeSet<>();

  /** The source table of the last change with an old row; a table's partitions may differ. */
  private @Nullable String oldRowTable;

  /** That of the last delete with the old values of other message.key.columns. */
  private @Nullable String oldRecordKeyTable;

  private boolean acceptsUpdatesWithoutOldRow;
  private boolean acceptsDeletesWithoutOldRow;
  private boolean acceptsReadsOfSharedKeys;

  /** The example connectors' header; they have always had bigint.unsigned.handling.mode=precise. */
  transient boolean hasExampleHeader;

  void checkValue(Column column, JsonNode value, Message message) {
    String name = column.name();
    if (value.isNull()
        || !BINLOG_CONNECTORS.contains(
            message.payload().path("source").path("connector").stringValue(""))
        || acceptedColumns.contains(name)) {
      return;
    }
    JsonNode field = message.getField(name);
    String reason;
    if (column.type().isNumeric()
        && !hasExampleHeader
        && DebeziumValues.mayBeWrapped(value, field)
        && DebeziumValues.getSourceType(field).isEmpty()) {
      reason =
          "is negative, as a BIGINT UNSIGNED from 2^63 is without"
              + " bigint.unsigned.handling.mode=precise; column.propagate.source.type=.* shows the"
              + " type";
    } else if (column.type().isTemporal()
        && !DebeziumRows.isOptional(field)
        && DebeziumRows.isZero(value)) {
      reason = "is 1970-01-01, which the connector also sends for a zero date";
    } else {
      return;
    }
    throw new PartitionStoppedException(
        "column %s %s. A skip stores such values of this column from now on"
            .formatted(name, reason),
        accepted -> accepted.ambiguousValues.acceptedColumns.add(name));
  }

  /**
   * Debezium discards an incremental snapshot's read of a deleted row by the delete's record key.
   *
   * @param hasOtherRecordKey whether that key has a column outside the primary key
   * @param hasLoggedKey whether the old row has the logged value of each column of that key
   */
  void checkDelete(
      Table table,
      Message message,
      BooleanSupplier hasOtherRecordKey,
      BooleanSupplier hasLoggedKey) {
    if (acceptsDeletesWithoutOldRow || !message.payload().path("source").has("lsn")) {
      return;
    }
    String sourceTable = message.payload().path("source").path("table").asString("");
    OldRow oldRow = DebeziumRows.classifyOldRow(table, message);
    if (oldRow != OldRow.KEY_ONLY) {
      if (hasOtherRecordKey.getAsBoolean() && hasLoggedKey.getAsBoolean()) {
        oldRecordKeyTable = sourceTable;
        oldRowTable = oldRow == OldRow.WHOLE ? sourceTable : oldRowTable;
      }
    } else if ((sourceTable.equals(oldRowTable) || sourceTable.equals(oldRecordKeyTable))
        && hasOtherRecordKey.getAsBoolean()) {
      throw new PartitionStoppedException(
          "the delete's old row has only the primary key, unlike earlier ones, so the source"
              + " table's REPLICA IDENTITY may no longer cover message.key.columns, and a"
              + " concurrent incremental snapshot may restore the row. A skip applies such deletes"
              + " from now on; set the identity to FULL, and delete the rows that the source lacks",
          accepted -> accepted.ambiguousValues.acceptsDeletesWithoutOldRow = true);
    }
  }

  /** Debezium buffers a chunk's reads by record key, and starts the next chunk above that key. */
  void checkIncrementalRead(Table table, BooleanSupplier lacksKeyColumn) {
    if (!acceptsReadsOfSharedKeys && lacksKeyColumn.getAsBoolean()) {
      throw new PartitionStoppedException(
          ("the record key lacks a key column of table %s, and an incremental snapshot sends one"
                  + " row for each record key, so it may omit rows. A skip applies such snapshots"
                  + " from now on; unless message.key.columns are unique, take a blocking snapshot")
              .formatted(table),
          accepted -> accepted.ambiguousValues.acceptsReadsOfSharedKeys = true);
    }
  }

  /** Under REPLICA IDENTITY USING INDEX, an update without an old row may have changed the key. */
  void checkOldRow(Table table, String operation, Message message) {
    if (!operation.equals("u") || !message.payload().path("source").has("lsn")) {
      return;
    }
    String sourceTable = message.payload().path("source").path("table").asString("");
    if (message.payload().path("before").isObject()) {
      if (DebeziumRows.classifyOldRow(table, message) != OldRow.KEY_ONLY) {
        oldRowTable = sourceTable;
      }
    } else if (sourceTable.equals(oldRowTable) && !acceptsUpdatesWithoutOldRow) {
      throw new PartitionStoppedException(
          "the update has no old row, unlike earlier ones, so the source table's REPLICA IDENTITY"
              + " is no longer FULL, and a change of the primary key may leave the old row. A skip"
              + " applies such updates from now on, which is right if the identity covers that key",
          accepted -> accepted.ambiguousValues.acceptsUpdatesWithoutOldRow = true);
    }
  }
}
