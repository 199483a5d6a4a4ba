package io.snaproll.query.plan;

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
}
