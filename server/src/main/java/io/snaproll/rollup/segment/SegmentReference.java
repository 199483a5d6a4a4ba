package io.snaproll.rollup.segment;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.List;

/**
 * What a checkpoint stores about a {@link Segment}.
 *
 * @param key the object's key in the lake, which is never used for other content
 * @param footerBytes the size of the footer, with which the file ends
 * @param historyBytes the part of {@code sizeBytes} that a merge drops
 * @param tableDigests for each of {@code tableIds}, a weighted sum of its cells modulo 2^64. The
 *     digest of a sum of segments is the sum of their digests.
 */
public record SegmentReference(
    String key,
    long lastSnapshotId,
    long sizeBytes,
    int footerBytes,
    long historyBytes,
    List<Integer> tableIds,
    List<Long> tableDigests) {
  /** A node may know millions of these numbers, so it keeps them unboxed. */
  public SegmentReference {
    tableIds = Ints.asList(Ints.toArray(tableIds));
    tableDigests = Longs.asList(Longs.toArray(tableDigests));
  }

  /** Returns the digest of a table in the sum of {@code segments}; 0 if they lack it. */
  public static long sumDigests(List<SegmentReference> segments, int tableId) {
    long digest = 0;
    for (SegmentReference segment : segments) {
      int index = segment.tableIds.indexOf(tableId);
      digest += index < 0 ? 0 : segment.tableDigests.get(index);
    }
    return digest;
  }
}
