package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.google.common.hash.Hashing;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Assigns the version with which a PostgreSQL row leaves its primary key, if the record key is
 * another. With a DEFERRABLE key, the same transaction may have moved a row of another partition to
 * that key before. So the delete gets the lowest version that wins over all earlier transactions
 * and over its own row's upserts, which have its record key. The consumer's thread owns it. The
 * field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class OldKeyVersions {
  private static final int MAX_UPSERT_COUNT = 64;

  /** Of the transaction's last upserts, by the hash of their record key and primary key. */
  private Map<Long, Long> upsertVersions = new LinkedHashMap<>();

  /** At least the version of every other upsert of the partition. */
  private long minVersion;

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
      Change change,
      int layout,
      boolean leavesKey,
      List<SourceRow> rows,
      VersionSequence versions,
      ObjLongConsumer<SourceRow> output) {
    SourcePosition position = change.position();
    if (!position.transaction().equals(transaction)) {
      transaction = position.transaction();
      upsertVersions.clear();
      minVersion = Math.max(versions.getHighestVersion(), position.computeFirstFineVersion());
    }
    if (layout != keyLayout) {
      keyLayout = layout;
      layoutTransaction = transaction;
    }
    boolean lowersDelete =
        leavesKey && !transaction.isEmpty() && !transaction.equals(layoutTransaction);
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
        recordUpsert(hash, version);
      } else if (lowersDelete) {
        version = Math.min(version, Math.max(minVersion, upsertVersions.getOrDefault(hash, 0L)));
      }
      output.accept(row, version);
    };
  }

  private void recordUpsert(long hash, long version) {
    upsertVersions.merge(hash, version, Math::max);
    if (upsertVersions.size() > MAX_UPSERT_COUNT) {
      Map.Entry<Long, Long> oldest = upsertVersions.entrySet().iterator().next();
      minVersion = Math.max(minVersion, oldest.getValue());
      upsertVersions.remove(oldest.getKey());
    }
  }
}
