package io.snaproll.query.coordinate;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.SchemaHistory;
import io.snaproll.lake.SourceGap;
import io.snaproll.lake.Sources;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * While a source writes a large transaction, directs a read of the newest snapshot to the last one
 * that has only whole transactions. The answer has that snapshot's id and staleness, so no promise
 * of a read changes. Thread-safe.
 */
record GapFallback(Lake lake, LogFollower log, ShardLocator locator) {
  /**
   * Returns {@code options} with a snapshot before the gaps of {@code views}. They are unchanged if
   * the shards are past those gaps, or if no such snapshot is retained and satisfies them.
   */
  ReadOptions resolveOptions(List<View> views, ReadOptions options) {
    LakeState state = log.getState();
    Sources sources = state.getSources();
    if (options.fixesSnapshot() || sources.gaps().stream().noneMatch(SourceGap::followsPosition)) {
      return options;
    }
    long newestId = Math.max(options.minSnapshot(), locator.getVisibleSnapshotId());
    List<SourceGap> gaps = sources.listPendingGaps(views, newestId);
    if (gaps.isEmpty() || !gaps.stream().allMatch(SourceGap::followsPosition)) {
      return options;
    }
    long snapshotId = Math.min(newestId, gaps.getFirst().firstSnapshotId() - 1);
    long stalenessMillis = log.getStalenessMillis(snapshotId);
    // The default limit protects other tables, which have newer rows than that snapshot.
    long maxStalenessMillis =
        options
            .maxStalenessMillis()
            .orElse(
                Sources.coversViews(gaps, views)
                    ? LogFollower.UNBOUNDED_STALENESS_MILLIS - 1
                    : SnapshotSelector.VISIBILITY_LIMIT_MILLIS);
    SchemaHistory history = lake.catalog().getVersions().history();
    if (snapshotId < options.minSnapshot()
        || stalenessMillis > maxStalenessMillis
        || state.findQueryableCommitTime(snapshotId).isEmpty()
        || views.stream()
            .anyMatch(
                view ->
                    history.getFirstNamedSnapshotId(view) > snapshotId
                        || sources.findGap(view, snapshotId) != null)) {
      return options;
    }
    return new ReadOptions(
        options.minSnapshot(),
        OptionalLong.of(snapshotId),
        Optional.empty(),
        options.maxStalenessMillis(),
        options.csv());
  }
}
