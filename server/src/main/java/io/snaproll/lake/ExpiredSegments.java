package io.snaproll.lake;

import java.util.List;

/**
 * The rollup segments that a node may still delete. All that expired earlier are gone.
 *
 * @param snapshotId the entry that recorded them
 */
public record ExpiredSegments(long snapshotId, List<String> keys) {
  static final ExpiredSegments NONE = new ExpiredSegments(0, List.of());
}
