package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import io.snaproll.schema.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The rows whose primary key the current PostgreSQL transaction has changed. A DEFERRABLE key lets
 * a row move to a key before that key's row leaves it, and the delete of the leaving row must not
 * remove the one that arrived. The consumer's thread owns it. The field names are part of the lake
 * format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class KeyMoves {
  private static final int MAX_MOVE_COUNT = 64;

  /** The hash of each moved row's other columns, by the hash of its new key. */
  private Map<Long, Long> valueHashes = new LinkedHashMap<>();

  private String transaction = "";
  private long forgottenMoveCount;
  private long deleteLsn;
  private long deleteValueHash;

  /** Returns whether {@code change} deletes a row whose key another row has taken. */
  boolean recordChange(Table table, Change change, JsonNode envelope) {
    SourcePosition position = change.position();
    if (position.database() != SourcePosition.Database.POSTGRESQL) {
      return false;
    }
    if (!position.transaction().equals(transaction) || position.offset() < deleteLsn) {
      transaction = position.transaction();
      valueHashes.clear();
      forgottenMoveCount = 0;
      deleteLsn = 0;
    }
    Long movedValueHash = valueHashes.remove(change.keyHash());
    if (change.operation().equals("d")) {
      deleteLsn = position.offset();
      deleteValueHash = hashValues(table, envelope.path("before"));
      boolean displaced = movedValueHash != null && movedValueHash != deleteValueHash;
      if (displaced && forgottenMoveCount > 0) {
        throw new PartitionStoppedException(
            ("transaction %s exchanges over %d values of a DEFERRABLE primary key, so rows of table"
                    + " %s may be lost. A skip continues; take a snapshot afterwards")
                .formatted(transaction, MAX_MOVE_COUNT, table),
            accepted -> accepted.keyMoves.forgottenMoveCount = Long.MIN_VALUE);
      }
      return displaced;
    }
    // Equal values show that a delete has the whole old row, as under REPLICA IDENTITY FULL.
    if (position.offset() == deleteLsn
        && hashValues(table, envelope.path("after")) == deleteValueHash) {
      valueHashes.put(change.keyHash(), deleteValueHash);
      if (valueHashes.size() > MAX_MOVE_COUNT) {
        valueHashes.remove(valueHashes.keySet().iterator().next());
        forgottenMoveCount++;
      }
    }
    return false;
  }

  private static long hashValues(Table table, JsonNode image) {
    return DebeziumRows.hashImage(0, image, name -> !DebeziumRows.isKeyColumn(table, name));
  }
}
