package io.snaproll.lake.maintenance;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Pack;
import io.snaproll.lake.datafile.MergedPackWriter;
import io.snaproll.runtime.Environment;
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

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;
  private final Member self;
  private final int sourceCount;
  private long nextAttemptMillis = Long.MIN_VALUE;

  PackMerger(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Peers peers,
      Member self,
      double scale) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
    this.self = self;
    sourceCount = Math.max(2, (int) Math.ceil(SOURCE_COUNT * scale));
  }

  /** Returns the base snapshot of the oldest merge on any node, or {@code Long.MAX_VALUE}. */
  long getActiveBaseSnapshotId() {
    return peers.getPackMergeBaseId(findOldestMerger());
  }

  /** Returns any process if none merges. */
  private Member findOldestMerger() {
    return Stream.concat(Stream.of(self), log.getState().getMembership().members().stream())
        .min(
            Comparator.comparingLong(peers::getPackMergeBaseId)
                .thenComparingLong(Member::incarnation))
        .orElseThrow();
  }

  @Override
  public CompletableFuture<?> run() {
    // The base comes first, so that the state refuses a merge of packs that an erasure has
    // rewritten.
    long baseSnapshotId = log.getState().getLatest().id();
    List<Pack> sources = selectSources(log.getState().listPacks());
    return sources.isEmpty()
            || getActiveBaseSnapshotId() < Long.MAX_VALUE
            || environment.monotonicMillis() < nextAttemptMillis
        ? Job.done()
        : mergePacks(sources, baseSnapshotId)
            .whenComplete((_, _) -> peers.setPackMergeBaseId(Long.MAX_VALUE));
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
    peers.setPackMergeBaseId(baseSnapshotId);
    long startMillis = environment.monotonicMillis();
    try {
      Pack merged =
          MergedPackWriter.write(
              lake,
              sources,
              baseSnapshotId,
              environment.nextRandomLong(),
              () -> !findOldestMerger().equals(self));
      return Job.propose(proposer, baseSnapshotId, new Command.MergePacks(merged));
    } catch (IOException e) {
      long nowMillis = environment.monotonicMillis();
      nextAttemptMillis = nowMillis + RETRY_DELAY_FACTOR * (nowMillis - startMillis);
      return CompletableFuture.failedFuture(e);
    }
  }
}
