package io.snaproll.lake.maintenance;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member;
import io.snaproll.lake.Pack;
import io.snaproll.lake.datafile.MergedPackWriter;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Merges the oldest packs of a level into one of the next level as soon as there are enough, like
 * the carry of a counter. A state therefore has a number of packs that is logarithmic in its
 * history, and an event is copied {@link Pack#MAX_FILE_LEVEL} times. One merge runs at a time.
 *
 * <p>A merge can slow the store until the maintainer changes. So it outlasts that role, and the
 * next maintainer, which sees it in the heartbeats, starts no other. Of two merges the later one
 * stops.
 */
final class PackMerger implements Job {
  /** Two levels turn packs of 10 to 30 MB into files of 1.4 to 4.3 GB. */
  private static final int SOURCE_COUNT = 12;

  /** On a nearly full disk each attempt takes the space that commits need, so retries are rare. */
  private static final int RETRY_DELAY_FACTOR = 30;

  private final Cluster cluster;
  private final int sourceCount;
  private long nextAttemptMillis = Long.MIN_VALUE;

  PackMerger(Cluster cluster, double scale) {
    this.cluster = cluster;
    sourceCount = Math.max(2, (int) Math.ceil(SOURCE_COUNT * scale));
  }

  /** Returns the base snapshot of the oldest merge on any node, or {@code Long.MAX_VALUE}. */
  long getActiveBaseSnapshotId() {
    return cluster.peers().getPackMergeBaseId(findOldestMerger());
  }

  /** Returns any process if none merges. */
  private Member findOldestMerger() {
    return Stream.concat(
            Stream.of(cluster.self()), cluster.state().getMembership().members().stream())
        .min(
            Comparator.comparingLong(cluster.peers()::getPackMergeBaseId)
                .thenComparingLong(Member::incarnation))
        .orElseThrow();
  }

  @Override
  public CompletableFuture<?> run() {
    // The base comes first, so that the state refuses a merge of packs that an erasure has
    // rewritten.
    long baseSnapshotId = cluster.state().getLatest().id();
    List<Pack> sources = selectSources(cluster.state().listPacks());
    return sources.isEmpty()
            || getActiveBaseSnapshotId() < Long.MAX_VALUE
            || cluster.environment().monotonicMillis() < nextAttemptMillis
        ? Job.done()
        : mergePacks(sources, baseSnapshotId)
            .whenComplete((_, _) -> cluster.peers().setPackMergeBaseId(Long.MAX_VALUE));
  }

  /** Levels never rise along the list, so the first match starts at the oldest of its level. */
  private List<Pack> selectSources(List<Pack> packs) {
    for (int start = 0; start + sourceCount <= packs.size(); start++) {
      if (packs.get(start).level() == packs.get(start + sourceCount - 1).level()) {
        return packs.subList(start, start + sourceCount);
      }
    }
    return List.of();
  }

  private CompletableFuture<?> mergePacks(List<Pack> sources, long baseSnapshotId) {
    cluster.peers().setPackMergeBaseId(baseSnapshotId);
    long startMillis = cluster.environment().monotonicMillis();
    try {
      Pack merged =
          MergedPackWriter.write(
              cluster.lake(),
              sources,
              baseSnapshotId,
              cluster.environment().nextRandomLong(),
              () -> !findOldestMerger().equals(cluster.self()));
      return Job.propose(cluster, baseSnapshotId, new Command.MergePacks(merged));
    } catch (IOException e) {
      long nowMillis = cluster.environment().monotonicMillis();
      nextAttemptMillis = nowMillis + RETRY_DELAY_FACTOR * (nowMillis - startMillis);
      return CompletableFuture.failedFuture(e);
    }
  }
}
