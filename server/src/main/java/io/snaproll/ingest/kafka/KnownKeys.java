package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.common.Json;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.ingest.kafka.KeyMoves.Range;
import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The range of a PostgreSQL partition's keys, while every record since its initial snapshot was
 * read. An update outside it without an old row has changed a primary key that the REPLICA IDENTITY
 * omits. The consumer's thread owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class KnownKeys {
  /** The table of the snapshot; null if the partition may lack a key's earlier records. */
  private @Nullable String sourceTable;

  private List<Range> keyRanges = new ArrayList<>();
  private long snapshotLsn;
  private long snapshotTimeMicros;
  private boolean hasGap;

  void recordInitialSnapshot(SourcePosition position, JsonNode envelope) {
    sourceTable = readSourceTable(envelope);
    snapshotLsn = position.offset();
    snapshotTimeMicros =
        Math.max(position.timeMicros(), envelope.path("ts_ms").longValue(0) * 1000);
  }

  /** {@code row} has the encodings of an event, not Debezium's. */
  void recordRow(Table table, JsonNode row) {
    JsonNode key = sourceTable == null ? null : parseKey(table, row);
    if (key == null) {
      disableCheck();
    } else {
      KeyMoves.extendKeyRanges(keyRanges, table, key);
    }
  }

  void recordGap() {
    hasGap = true;
  }

  void disableCheck() {
    sourceTable = null;
    keyRanges.clear();
  }

  /** Stops at a new update of a key that no row has had. */
  void checkUpdate(
      Table table, SourcePosition position, Message message, BooleanSupplier compacted) {
    JsonNode envelope = message.payload();
    // A change from before the snapshot may be of a row that was deleted before it, too.
    if (readSourceTable(envelope).equals(sourceTable)
        && !envelope.path("before").isObject()
        && position.offset() >= snapshotLsn
        && position.timeMicros() > snapshotTimeMicros
        && isOutsideKeyRanges(table, message)
        && !(hasGap && compacted.getAsBoolean())) {
      throw new PartitionStoppedException(
          ("the update has no old row, and no row since the snapshot has had its key. Either the"
                  + " snapshot omitted the row, or the source table's REPLICA IDENTITY omits the"
                  + " primary key, which has changed, and table %s still has the old row. A skip"
                  + " applies such updates from now on; delete the rows that the source lacks")
              .formatted(table),
          accepted -> accepted.knownKeys.disableCheck());
    }
  }

  private boolean isOutsideKeyRanges(Table table, Message message) {
    JsonNode key =
        parseKey(table, DebeziumRows.convertKey(table, message.payload().path("after"), message));
    return key != null && !KeyMoves.isInKeyRanges(keyRanges, table, key);
  }

  /**
   * Returns the key's stored values, which do not depend on the source's column types. Returns null
   * for an invalid key, which the event parser reports.
   */
  private static @Nullable JsonNode parseKey(Table table, JsonNode row) {
    ObjectNode key = Json.MAPPER.createObjectNode();
    try {
      for (int columnIndex : table.keyColumnIndexes()) {
        Column column = table.columns().get(columnIndex);
        String text = row.path(column.name()).asString("");
        if (column.type().isVarchar()) {
          key.put(column.name(), table.toStoredText(columnIndex, text));
        } else {
          key.put(column.name(), ValueText.parse(column.type(), text));
        }
      }
    } catch (IllegalArgumentException _) {
      return null;
    }
    return key;
  }

  private static String readSourceTable(JsonNode envelope) {
    return envelope.path("source").path("table").asString("");
  }
}
