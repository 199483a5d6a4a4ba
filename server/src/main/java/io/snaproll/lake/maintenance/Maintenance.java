package io.snaproll.lake.maintenance;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.runtime.Environment;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the lake compact. One node does the work, and it is the leader only if no other can,
 * because the work would take processors and bandwidth from every commit. Nothing depends on that
 * choice: each deletion follows from a fact in the log that stays true, so two nodes may run at
 * once and either may pause anywhere. Each job has its own thread, so a slow one delays no other.
 */
public final class Maintenance {
  public static final long DEFAULT_INTERVAL_MILLIS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
  private static final long MAX_RESTORED_LAG_MILLIS = 10_000;
  private static final int PACK_CHECKS_PER_INTERVAL = 10;
  private static final int INTERVALS_PER_DISCARD = 60;

  /** Iceberg readers see only packs, so a lake with few events is packed too. */
  private static final int MAX_UNPACKED_INTERVAL_COUNT = 30;

  /** Keeps the log entries of packs and merges from filling the next pack. */
  private static final double MIN_PACK_SCALE = 0.005;

  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;
  private final Member self;
  private final OwnMembership ownMembership;
  private final Environment environment;
  private final long intervalMillis;
  private final List<GarbageSource> garbageSources;
  private final Eraser.BucketCounter bucketCounter;
  private final Eraser.RollupSearch rollupSearch;
  private final Eraser.CursorSearch cursorSearch;

  /**
   * An {@code intervalMillis} below the default lowers the thresholds of work in proportion, and
   * that of a pack by the square, so that a short test reaches every level of packs.
   */
  public Maintenance(
      Cluster cluster,
      long intervalMillis,
      List<GarbageSource> garbageSources,
      Eraser.BucketCounter bucketCounter,
      Eraser.RollupSearch rollupSearch,
      Eraser.CursorSearch cursorSearch) {
    this.cursorSearch = cursorSearch;
    this.rollupSearch = rollupSearch;
    this.bucketCounter = bucketCounter;
    lake = cluster.lake();
    log = cluster.log();
    proposer = cluster.proposer();
    peers = cluster.peers();
    self = cluster.self();
    ownMembership = cluster.ownMembership();
    this.intervalMillis = intervalMillis;
    this.garbageSources = List.copyOf(garbageSources);
    environment = cluster.environment();
  }

  public void start() {
    ObjectStore store = lake.store();
    StorePool deletePool = new StorePool(environment, "maintenance-delete");
    double scale = Math.min(1, (double) intervalMillis / DEFAULT_INTERVAL_MILLIS);

    Executor packExecutor = createExecutor("pack");
    Packer packer =
        new Packer(
            environment,
            lake,
            log,
            proposer,
            packExecutor,
            Math.max(scale * scale, MIN_PACK_SCALE),
            intervalMillis * MAX_UNPACKED_INTERVAL_COUNT);
    long packCheckMillis = Math.ceilDiv(intervalMillis, PACK_CHECKS_PER_INTERVAL);
    repeat("pack", packExecutor, packCheckMillis, restrictToMaintainer(packer));
    PackMerger merger = new PackMerger(environment, lake, log, proposer, peers, self, scale);
    repeat("pack-merge", packCheckMillis, merger);

    Eraser eraser =
        new Eraser(
            environment,
            lake,
            log,
            proposer,
            bucketCounter,
            rollupSearch,
            cursorSearch,
            deletePool);
    repeat("erase", packCheckMillis, eraser);
    TablePurger purger = new TablePurger(environment, lake, log, proposer);
    repeat("purge", packCheckMillis, purger);
    repeat("log", intervalMillis, new LogTrimmer(lake, log, deletePool, scale));
    LongSupplier activeBase =
        () ->
            Longs.min(
                packer.getActiveBaseSnapshotId(),
                merger.getActiveBaseSnapshotId(),
                eraser.getActiveBaseSnapshotId(),
                purger.getActiveBaseSnapshotId());
    repeat(
        "boundary",
        intervalMillis,
        new BoundaryRaiser(environment, lake, log, proposer, activeBase));
    repeat("data", intervalMillis, new DataCleaner(environment, lake, log, deletePool));
    for (GarbageSource source : garbageSources) {
      Job job =
          () ->
              source
                  .confirmGarbage(source.listGarbage())
                  .thenCompose(keys -> deletePool.forEach(keys, store::delete));
      repeat("garbage", intervalMillis, job);
    }
    repeat(
        "discard", intervalMillis * INTERVALS_PER_DISCARD, toJob(store::discardIncompleteWrites));
  }

  /** Blocking work on the store, which an IOException only postpones. */
  public interface StoreTask {
    void run() throws IOException;
  }

  /**
   * Runs {@code task} in each interval in which this node leads. It has normal priority, because a
   * library's code has no interrupt checks, and a starved thread would outlast a shutdown.
   */
  public void startTask(String jobName, StoreTask task) {
    startTask(jobName, ownMembership::isLeader, task);
  }

  /** Like {@link #startTask(String, StoreTask)}, in each interval in which {@code isAssigned}. */
  public void startTask(String jobName, BooleanSupplier isAssigned, StoreTask task) {
    Executor executor = environment.createExecutor("maintenance-" + jobName, 1);
    repeat(
        jobName,
        executor,
        intervalMillis,
        () -> isAssigned.getAsBoolean() ? toJob(task).run() : Job.done());
  }

  private static Job toJob(StoreTask task) {
    return () -> {
      task.run();
      return Job.done();
    };
  }

  private Executor createExecutor(String jobName) {
    return environment.createMaintenanceExecutor("maintenance-" + jobName, 1);
  }

  private void repeat(String jobName, long delayMillis, Job job) {
    repeat(jobName, createExecutor(jobName), delayMillis, restrictToMaintainer(job));
  }

  private Job restrictToMaintainer(Job job) {
    return () -> isMaintainer() ? job.run() : Job.done();
  }

  /** Prefers the first healthy follower that merges, since it has the small files in its cache. */
  private boolean isMaintainer() {
    LakeState state = log.getState();
    Membership membership = state.getMembership();
    return membership.listMembers(Member.Role.MERGE).stream()
        .filter(member -> !member.equals(state.getLeader()) && !membership.isDrained(member))
        .filter(peers::canLead)
        .min(Comparator.comparing(this::isRestoring))
        .map(self::equals)
        .orElseGet(ownMembership::isLeader);
  }

  private boolean isRestoring(Member member) {
    Peers.MergeProgress progress = peers.getMergeProgress(member);
    return !log.getState().getMembership().getBucketIds(member.nodeId()).stream()
        .allMatch(
            id ->
                log.wasNewestWithin(
                    progress.findMinRestoredSnapshotId(lake.getBucketLayout(), id),
                    MAX_RESTORED_LAG_MILLIS));
  }

  private void repeat(String jobName, Executor executor, long delayMillis, Job job) {
    Runnable task =
        () -> {
          var _ =
              startRun(job)
                  .whenComplete(
                      (_, failure) -> {
                        if (failure != null) {
                          executor.execute(() -> reportFailure(jobName, failure));
                        }
                        repeat(jobName, executor, delayMillis, job);
                      });
        };
    environment.schedule(delayMillis, executor, task);
  }

  private CompletableFuture<?> startRun(Job job) {
    try {
      return job.run();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Runs as a task, so that any failure but the store's stops the node. */
  private void reportFailure(String jobName, Throwable failure) {
    Throwable cause =
        Throwables.getCausalChain(failure).stream()
            .filter(IOException.class::isInstance)
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("job " + jobName + " failed", failure));
    environment.recordJobFailure();
    LOG.atWarn()
        .addKeyValue("job", jobName)
        .addKeyValue("error", cause)
        .log("A maintenance job failed and will run again");
  }
}
