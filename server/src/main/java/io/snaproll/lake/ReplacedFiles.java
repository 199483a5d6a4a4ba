package io.snaproll.lake;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The small files of one directory that a log entry replaced, or a replaced pack's file, which a
 * reader of an earlier state may still need. They are described by the range of their base snapshot
 * ids, so thousands of small files take one record. Cleanup spares the range for as long as the
 * state has the record.
 *
 * @param directory a key prefix that ends with a slash
 * @param isSmall whether each file holds only snapshots after its base
 * @param firstSnapshotId the first snapshot whose events the files may hold
 * @param replaceSnapshotId the entry that replaced the files
 * @param expiryLogTimeMillis the end of the grace period
 * @param packKeys the exact files, since another pack of the same base may have erased values; null
 *     for small files, and in a manifest below feature level 3
 */
public record ReplacedFiles(
    String directory,
    long minBaseSnapshotId,
    long maxBaseSnapshotId,
    boolean isSmall,
    long firstSnapshotId,
    long replaceSnapshotId,
    long expiryLogTimeMillis,
    @Nullable List<String> packKeys) {

  /** Returns one record for each directory of {@code keys}. */
  static List<ReplacedFiles> groupKeys(
      Collection<String> keys,
      boolean isSmall,
      long firstSnapshotId,
      long replaceSnapshotId,
      long expiryLogTimeMillis) {
    List<ReplacedFiles> records = new ArrayList<>();
    Map<String, List<String>> keysByDirectory =
        keys.stream()
            .collect(
                Collectors.groupingBy(
                    key -> key.substring(0, key.lastIndexOf('/') + 1),
                    TreeMap::new,
                    Collectors.toUnmodifiableList()));
    keysByDirectory.forEach(
        (directory, group) -> {
          LongSummaryStatistics bases =
              group.stream().mapToLong(SnapshotKeys::parse).summaryStatistics();
          records.add(
              new ReplacedFiles(
                  directory,
                  bases.getMin(),
                  bases.getMax(),
                  isSmall,
                  firstSnapshotId,
                  replaceSnapshotId,
                  expiryLogTimeMillis,
                  isSmall ? null : group));
        });
    return records;
  }

  public List<Range<String>> listKeyRanges() {
    return packKeys != null
        ? packKeys.stream().map(Range::singleton).toList()
        : List.of(
            Range.closedOpen(
                directory + SnapshotKeys.format(minBaseSnapshotId),
                directory + SnapshotKeys.format(maxBaseSnapshotId + 1)));
  }

  /**
   * Returns the part that must stay after the grace period, or null. The holder of a pin loads a
   * state after the pin was created, and reads only the files up to the pinned snapshot; so a long
   * pin keeps a bounded number of files.
   */
  @Nullable ReplacedFiles selectPinned(List<Hold> pins) {
    OptionalLong pinnedId =
        pins.stream()
            .filter(pin -> pin.createSnapshotId() < replaceSnapshotId)
            .mapToLong(Hold::snapshotId)
            .filter(snapshotId -> snapshotId >= firstSnapshotId)
            .max();
    if (pinnedId.isEmpty()) {
      return null;
    }
    long maxBase =
        isSmall ? Math.min(maxBaseSnapshotId, pinnedId.getAsLong() - 1) : maxBaseSnapshotId;
    return maxBase < minBaseSnapshotId
        ? null
        : new ReplacedFiles(
            directory,
            minBaseSnapshotId,
            maxBase,
            isSmall,
            firstSnapshotId,
            replaceSnapshotId,
            expiryLogTimeMillis,
            packKeys);
  }
}
