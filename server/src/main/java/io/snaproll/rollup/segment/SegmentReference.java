package io.snaproll.rollup.segment;

import java.util.List;

/**
 * What a checkpoint stores about a {@link Segment}.
 *
 * @param key the object's key in the lake, which is never used for other content
 * @param footerBytes the size of the footer, with which the file ends
 * @param historyBytes the part of {@code sizeBytes} that a merge drops
 */
public record SegmentReference(
    String key,
    long lastSnapshotId,
    long sizeBytes,
    int footerBytes,
    long historyBytes,
    List<Integer> tableIds) {}
