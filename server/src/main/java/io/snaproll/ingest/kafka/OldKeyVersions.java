package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.google.common.hash.Hashing;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import io.snaproll.ingest.kafka.KeyMoves.Range;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import tools.jackson.databind.JsonNode;

/**
 * Assigns the version with which a PostgreSQL row leaves its primary key, if the record key is
 * another. With a DEFERRABLE key, the same transaction may have moved a row of another partition to
 * that key before. So the delete gets the lowest version that wins over all earlier transactions
 * and over its own row's upserts, which have its record key. The consumer's thread owns it. The
 * field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class OldKeyVersions {
  private static final int MIN_UPSERT_COUNT = 64;
  private static final int MAX_UPSERT_COUNT = 1_000;
  private static final int UPSERT_SIZE_CHARS = 40;

  /** Of the transaction's last upserts, by the hash of their record key and primary key. */
  private Map<Long, Long> upsertVersions = new LinkedHashMap<>();

  /** At least the version of every other upsert of the partition, apart from the evicted ones. */
  private long minVersion;

  /** The highest version that was evicted from {@link #upsertVersions}, or 0. */
  private long evictedVersion;

  /** Of the primary keys of all the transaction's upserts. */
  private List<Range> keyRanges = new ArrayList<>();

  /** The transaction in which an operator has accepted deletes above the evicted versions. */
  private String acceptedTransaction = "";

  private String transaction = "";
  private int keyLayout;

  /** The transaction in which the layout changed, whose upserts may be in another partition. */
  private String layoutTransaction = "";

  /** Records that rows may get versions elsewhere than in {@link #wrapOutput}. */
  void invalidateVersions() {
    transaction = "";
  }

  void recordRead(int layout) {
    invalidateVersions();
    keyLayout = layout;
  }

  /**
   * Returns the output for the rows of a new change.
   *
   * @param leavesKey whether its delete is of a changed primary key, and has the row's record key
   */
  ObjLongConsumer<SourceRow> wrapOutput(
      Table table,
      Change change,
      JsonNode envelope,
      int layout,
      boolean leavesKey,
      List<SourceRow> rows,
      RowSequencer sequencer,
      ObjLongConsumer<SourceRow> output) {
    SourcePosition position = change.position();
    if (!position.transaction().equals(transaction)) {
      transaction = position.transaction();
      upsertVersions.clear();
      keyRanges.clear();
      evictedVersion = 0;
      minVersion =
          Math.max(sequencer.versions.getHighestVersion(), position.computeFirstFineVersion());
    }
    if (layout != keyLayout) {
      keyLayout = layout;
      layoutTransaction = transaction;
    }
    boolean lowersDelete =
        leavesKey && !transaction.isEmpty() && !transaction.equals(layoutTransaction);
    boolean mayBeEvicted =
        lowersDelete
            && evictedVersion > 0
            && KeyMoves.isInKeyRanges(keyRanges, table, envelope.path("before"));
    if (envelope.path("after").isObject()) {
      KeyMoves.extendKeyRanges(keyRanges, table, envelope.path("after"));
    }
    int maxUpsertCount =
        Math.clamp(
            sequencer.limits.maxReadSizeChars() / UPSERT_SIZE_CHARS,
            MIN_UPSERT_COUNT,
            MAX_UPSERT_COUNT);
    return (row, version) -> {
      long hash =
          Hashing.farmHashFingerprint64()
              .newHasher()
              .putLong(change.keyHash())
              .putUnencodedChars(row.key())
              .hash()
              .asLong();
      if (!rows.contains(row)) {
        minVersion = Math.max(minVersion, version);
      } else if (!row.deleted()) {
        recordUpsert(hash, version, maxUpsertCount);
      } else if (lowersDelete) {
        if (mayBeEvicted && !upsertVersions.containsKey(hash)) {
          checkAccepted(table, maxUpsertCount);
        }
        long upsertVersion = upsertVersions.getOrDefault(hash, mayBeEvicted ? evictedVersion : 0);
        version = Math.min(version, Math.max(minVersion, upsertVersion));
      }
      output.accept(row, version);
    };
  }

  private void checkAccepted(Table table, int maxUpsertCount) {
    if (!transaction.equals(acceptedTransaction)) {
      throw new PartitionStoppedException(
          ("transaction %s changes a primary key after over %d rows of this partition, and the"
                  + " record key is another, so a row of table %s may be lost if the primary key is"
                  + " DEFERRABLE. A skip continues; in that case, take a snapshot afterwards")
              .formatted(transaction, maxUpsertCount, table),
          accepted -> accepted.oldKeyVersions.acceptedTransaction = transaction);
    }
  }

  private void recordUpsert(long hash, long version, int maxUpsertCount) {
    upsertVersions.merge(hash, version, Math::max);
    if (upsertVersions.size() > maxUpsertCount) {
      Map.Entry<Long, Long> oldest = upsertVersions.entrySet().iterator().next();
      evictedVersion = Math.max(evictedVersion, oldest.getValue());
      upsertVersions.remove(oldest.getKey());
    }
  }
}
