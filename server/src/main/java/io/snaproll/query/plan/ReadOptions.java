package io.snaproll.query.plan;

import io.snaproll.lake.Hold;
import io.snaproll.lake.LakeState;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The parameters that choose the snapshot and the format of an answer.
 *
 * @param minSnapshot 0 if absent
 */
public record ReadOptions(
    long minSnapshot,
    OptionalLong snapshot,
    Optional<String> tag,
    OptionalLong maxStalenessMillis,
    boolean csv) {
  public boolean fixesSnapshot() {
    return snapshot.isPresent() || tag.isPresent();
  }

  /**
   * Returns the snapshot that these name, or {@code Long.MAX_VALUE} for the newest or an unknown
   * tag.
   */
  public long findFixedSnapshotId(LakeState state) {
    Hold hold = tag.isPresent() ? state.findTag(tag.get()) : null;
    return hold == null ? snapshot.orElse(Long.MAX_VALUE) : hold.snapshotId();
  }
}
