package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.ingest.kafka.DebeziumRows.OldRow;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * The rows that have arrived at a primary key in the current PostgreSQL transaction. A DEFERRABLE
 * key lets a row arrive before that key's row leaves it, and the delete of the leaving row must not
 * remove the one that arrived. Both records have that key, so they are in one partition. The
 * consumer's thread owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class KeyMoves {
  private static final int MAX_MOVE_COUNT = 64;

  private static final int MAX_SORT_KEY_LENGTH = 100;

  record Range(String min, String max) {}

  /** The hash of each arrived row's other columns, by the hash of its key. */
  private Map<Long, Long> valueHashes = new LinkedHashMap<>();

  /** Those whose delete had the same values, which shows that deletes have the whole old row. */
  private Set<Long> matchedKeyHashes = new TreeSet<>();

  /** Those that an insert, and no change of the key, has put there. */
  private Set<Long> insertedKeyHashes = new TreeSet<>();

  /** Of each key column in all arrived rows, the forgotten ones included. */
  private List<Range> keyRanges = new ArrayList<>();

  private String transaction = "";
  private int columnsHash;
  private boolean hasMoves;
  private long forgottenMoveCount;
  private long deleteLsn;
  private long deleteValueHash;

  /** Whether offsets are missing, and whether a record was passed, since the first arrival. */
  private boolean hasGap;

  private boolean hasPassedRecord;

  void recordGap() {
    hasGap = !valueHashes.isEmpty();
  }

  /** Records a skipped or invalid record, which may have updated an arrived row. */
  void recordPassedRecord() {
    hasPassedRecord = !valueHashes.isEmpty();
  }

  /**
   * Returns whether {@code change} is of a row whose key another row has taken.
   *
   * @param moved whether a header shows that the change is the create of a change of the primary
   *     key
   * @param repeated whether the change was checked before, so that it must not stop the partition
   */
  boolean recordChange(
      Table table,
      Change change,
      Message message,
      boolean moved,
      boolean repeated,
      BooleanSupplier compacted) {
    SourcePosition position = change.position();
    if (position.database() != SourcePosition.Database.POSTGRESQL) {
      return false;
    }
    JsonNode after = message.payload().path("after");
    JsonNode image = after.isObject() ? after : message.payload().path("before");
    int newColumnsHash = hashColumns(image, message);
    // PostgreSQL refuses ALTER TABLE while two rows share a key. Format 2 has no columnsHash.
    if (!position.transaction().equals(transaction)
        || position.offset() < deleteLsn
        || (columnsHash != 0 && columnsHash != newColumnsHash)) {
      transaction = position.transaction();
      insertedKeyHashes.clear();
      valueHashes.clear();
      matchedKeyHashes.clear();
      keyRanges.clear();
      hasMoves = false;
      hasGap = false;
      hasPassedRecord = false;
      forgottenMoveCount = 0;
      deleteLsn = 0;
    }
    columnsHash = newColumnsHash;
    JsonNode before = message.payload().path("before");
    boolean changesKey =
        change.operation().equals("u") && DebeziumRows.changesPrimaryKey(table, message.payload());
    // Several rows may share a record key.
    long keyHash = hashKey(table, changesKey ? before : image);
    if (change.operation().equals("c")) {
      boolean matched =
          position.offset() == deleteLsn && hashValues(table, after) == deleteValueHash;
      hasMoves |= moved || matched;
      // Without a schema, a default in an old row cannot be told from a logged value.
      if (moved || matched || (!transaction.isEmpty() && !message.fields().isEmpty())) {
        addArrival(table, keyHash, after, matched);
        if (!moved && !matched) {
          insertedKeyHashes.add(keyHash);
        }
      }
      return false;
    }
    boolean leavesKey = changesKey || change.operation().equals("d");
    boolean displaced = isDisplaced(table, leavesKey, keyHash, message, repeated, compacted);
    if (changesKey) {
      removeArrival(keyHash);
      hasMoves = true;
      addArrival(
          table,
          hashKey(table, after),
          after,
          hashValues(table, before) == hashValues(table, after));
    } else if (leavesKey) {
      deleteLsn = position.offset();
      deleteValueHash = hashValues(table, before);
      removeArrival(keyHash);
    } else if (!displaced) {
      valueHashes.computeIfPresent(keyHash, (_, _) -> hashValues(table, after));
      matchedKeyHashes.remove(keyHash);
    }
    return displaced;
  }

  private void addArrival(Table table, long keyHash, JsonNode after, boolean matched) {
    removeArrival(keyHash);
    valueHashes.put(keyHash, hashValues(table, after));
    if (matched) {
      matchedKeyHashes.add(keyHash);
    }
    extendKeyRanges(keyRanges, table, after);
    if (valueHashes.size() > MAX_MOVE_COUNT) {
      removeArrival(valueHashes.keySet().iterator().next());
      forgottenMoveCount++;
    }
  }

  private void removeArrival(long keyHash) {
    valueHashes.remove(keyHash);
    matchedKeyHashes.remove(keyHash);
    insertedKeyHashes.remove(keyHash);
  }

  private boolean isDisplaced(
      Table table,
      boolean deleted,
      long keyHash,
      Message message,
      boolean repeated,
      BooleanSupplier compacted) {
    JsonNode before = message.payload().path("before");
    Long valueHash = valueHashes.get(keyHash);
    if (valueHash == null) {
      if (!repeated
          && deleted
          && hasMoves
          && forgottenMoveCount > 0
          && isInKeyRanges(keyRanges, table, before)
          && (!matchedKeyHashes.isEmpty()
              || DebeziumRows.classifyOldRow(table, message) != OldRow.KEY_ONLY)) {
        throw createOverflowStop(table);
      }
      return false;
    }
    if (!before.isObject() || valueHash == hashValues(table, before)) {
      return false;
    }
    OldRow oldRow =
        matchedKeyHashes.contains(keyHash)
            ? OldRow.WHOLE
            : DebeziumRows.classifyOldRow(table, message);
    if (oldRow == OldRow.KEY_ONLY || (oldRow == OldRow.UNKNOWN && !hasMoves)) {
      return false;
    }
    if (hasPassedRecord || (hasGap && compacted.getAsBoolean())) {
      if (repeated) {
        return false;
      }
      throw new PartitionStoppedException(
          ("the old row differs from the row that transaction %s gave its key. Either an update"
                  + " between them was compacted or skipped, or two rows of table %s share a"
                  + " DEFERRABLE primary key. A skip applies the change; if the key is DEFERRABLE,"
                  + " take a snapshot afterwards")
              .formatted(transaction, table),
          accepted -> {
            accepted.keyMoves.removeArrival(keyHash);
            accepted.keyMoves.forgottenMoveCount = Long.MIN_VALUE;
          });
    }
    if (!repeated && forgottenMoveCount > 0) {
      throw createOverflowStop(table);
    }
    if (!repeated
        && (oldRow == OldRow.UNKNOWN || !deleted || insertedKeyHashes.contains(keyHash))) {
      throw new PartitionStoppedException(
          ("the old row differs from the row that transaction %s gave its key, so table %s may have"
                  + " a DEFERRABLE primary key that two rows share. A skip drops the change, which"
                  + " is right in that case")
              .formatted(transaction, table));
    }
    return true;
  }

  private PartitionStoppedException createOverflowStop(Table table) {
    return new PartitionStoppedException(
        ("transaction %s may exchange over %d values of a DEFERRABLE primary key, so rows of table"
                + " %s may be lost. A skip continues; if the key is DEFERRABLE, take a snapshot"
                + " afterwards")
            .formatted(transaction, MAX_MOVE_COUNT, table),
        accepted -> accepted.keyMoves.forgottenMoveCount = Long.MIN_VALUE);
  }

  static void extendKeyRanges(List<Range> keyRanges, Table table, JsonNode after) {
    for (int i = 0; i < table.keyColumnIndexes().size(); i++) {
      String sortKey = formatSortKey(table, i, after);
      if (i == keyRanges.size()) {
        keyRanges.add(new Range(sortKey, sortKey));
      }
      Range range = keyRanges.get(i);
      keyRanges.set(
          i, new Range(Comparators.min(range.min, sortKey), Comparators.max(range.max, sortKey)));
    }
  }

  static boolean isInKeyRanges(List<Range> keyRanges, Table table, JsonNode image) {
    return IntStream.range(0, keyRanges.size())
        .allMatch(
            i -> {
              String sortKey = formatSortKey(table, i, image);
              return sortKey.compareTo(keyRanges.get(i).min) >= 0
                  && sortKey.compareTo(keyRanges.get(i).max) <= 0;
            });
  }

  private static String formatSortKey(Table table, int keyIndex, JsonNode image) {
    JsonNode value = image.path(table.columns().get(table.keyColumnIndexes().get(keyIndex)).name());
    return value.isIntegralNumber() && value.canConvertToLong()
        ? HexFormat.of().toHexDigits(value.longValue() ^ Long.MIN_VALUE)
        : Ascii.truncate(value.toString(), MAX_SORT_KEY_LENGTH, "").replaceAll("\\p{Cs}", "");
  }

  private static int hashColumns(JsonNode image, Message message) {
    int hash = 1;
    for (String name : image.propertyNames()) {
      JsonNode field = message.getField(name);
      hash =
          Objects.hash(
              hash,
              name,
              field.path("type").asString(""),
              field.path("name").asString(""),
              field.path("parameters").path("scale").asString(""));
    }
    return hash;
  }

  private static long hashKey(Table table, JsonNode image) {
    return DebeziumRows.hashImage(0, image, name -> DebeziumRows.isKeyColumn(table, name));
  }

  private static long hashValues(Table table, JsonNode image) {
    return DebeziumRows.hashImage(0, image, name -> !DebeziumRows.isKeyColumn(table, name));
  }
}
