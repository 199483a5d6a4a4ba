package io.snaproll.rollup.replica;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.Rebuilds;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.merge.SnapshotSums;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardLoader;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.runtime.Trigger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the checkpoints of a held snapshot that has none with all its views. It works in steps:
 * each maps the newest usable checkpoints, replays the changes after them under the held snapshot's
 * schema for a bounded time and heap, and writes checkpoints again. So the lake has all the
 * progress, and any node continues after a crash. If the changes of a past tag have expired, one
 * step builds its shards from {@link SnapshotSums} instead, where that is possible. Served shards
 * are not involved. State belongs to its executor, which blocks on the store.
 */
final class RebuildWorker {
  private static final long TICK_INTERVAL_MILLIS = 500;
  private static final long STEP_DURATION_MILLIS = 10_000;

  /** Each takes a pass over all events, whereas one replay reaches any number of tags. */
  private static final int MAX_BULK_TAG_COUNT = 3;

  /** {@code onCovered} runs once all the shards have their checkpoint. */
  record Task(long snapshotId, BitSet shardIds, Runnable onCovered) {}

  private final ShardReplay.Context sharedContext;
  private final Environment environment;
  private final LogFollower log;
  private final Proposer proposer;
  private final CheckpointCatalog catalog;
  private final Supplier<Optional<Task>> tasks;
  private final Executor executor;
  private final ParallelApplier applier;
  private final Trigger trigger;
  private final FailureLog failureLog;
  private @Nullable Step step;

  RebuildWorker(ShardReplay.Context context, String name, Supplier<Optional<Task>> tasks) {
    sharedContext = context;
    this.tasks = tasks;
    environment = context.environment();
    log = context.log();
    proposer = context.proposer();
    catalog = context.catalog();
    executor = environment.createBackgroundExecutor(name, 1);
    applier =
        new ParallelApplier(
            name + "-apply", environment.processorCount(), environment::createBackgroundExecutor);
    trigger = new Trigger(executor, this::advance);
    failureLog = new FailureLog(environment);
  }

  void start() {
    environment.repeat(TICK_INTERVAL_MILLIS, executor, this::advance);
  }

  /** Looks for a task now. Any thread may call. */
  void wake() {
    trigger.fire();
  }

  private void advance() {
    if (step == null) {
      step = tasks.get().map(Step::new).orElse(null);
      if (step != null) {
        step.loadShards();
      }
    } else if (step.replay != null) {
      step.replay.wake();
    }
  }

  private final class Step implements ShardReplay.Listener {
    private final Task task;
    private final ShardReplay.Context context;
    private final SegmentCache.FileRetention fileRetention = catalog.getSegments().retainFiles();
    private final long endMillis = environment.monotonicMillis() + STEP_DURATION_MILLIS;
    private long startId;
    private @Nullable ShardReplay replay;

    Step(Task task) {
      this.task = task;
      context = sharedContext.withTarget(task.snapshotId());
    }

    void loadShards() {
      List<Integer> coveredIds = new ArrayList<>();
      try {
        catalog.getCheckpoints().listAllShards();
        for (int shardId : task.shardIds().stream().toArray()) {
          if (catalog.getCheckpoints().isCovered(shardId, task.snapshotId())) {
            coveredIds.add(shardId);
          }
        }
      } catch (IOException e) {
        failureLog.report("read the checkpoints of snapshot " + task.snapshotId(), e);
        finishStep(List.of(), 0);
        return;
      }
      BitSet missingIds = (BitSet) task.shardIds().clone();
      coveredIds.forEach(missingIds::clear);
      if (missingIds.isEmpty()) {
        task.onCovered().run();
        finishStep(coveredIds, task.snapshotId());
      } else {
        catalog.loadAll(
            missingIds,
            task.snapshotId(),
            this::mapShard,
            shards -> executor.execute(() -> startReplay(shards)));
      }
    }

    @Override
    public void onProgress(ShardReplay current) {
      boolean isDue =
          current.getSnapshotId() >= task.snapshotId()
              || (current.getSnapshotId() > startId
                  && (environment.monotonicMillis() >= endMillis
                      || current.getHeapBytes() > context.memory().getRebuildBytes()));
      if (isDue) {
        onReplaced(current, current.getShards());
      } else if (log.getState().findQueryableCommitTime(task.snapshotId()).isEmpty()) {
        onSuperseded(current);
      }
    }

    @Override
    public boolean onGap(ShardReplay current) {
      Rebuilds rebuilds = log.getState().getRebuilds();
      SnapshotSums sums = new SnapshotSums(context.lake(), task.snapshotId());
      if (rebuilds.findRebuild(task.snapshotId()) == null
          || rebuilds.listRebuilds().size() > MAX_BULK_TAG_COUNT
          || !sums.isPossible()) {
        return false;
      }
      current.close();
      replay = null;
      awaitSums(sums, current.getShards().stream().map(Shard::shardId).toList());
      return true;
    }

    private void awaitSums(SnapshotSums sums, List<Integer> shardIds) {
      if (log.getState().getRebuilds().findRebuild(task.snapshotId()) == null) {
        finishStep(List.of(), 0);
        return;
      }
      try {
        if (sums.isComplete()) {
          applySums(sums, shardIds);
          return;
        }
      } catch (IOException e) {
        failureLog.report("list the sums of snapshot " + task.snapshotId(), e);
      }
      sums.requestBuild(context.transport(), log.getState().getMembership());
      environment.schedule(TICK_INTERVAL_MILLIS, executor, () -> awaitSums(sums, shardIds));
    }

    private void applySums(SnapshotSums sums, List<Integer> shardIds) {
      List<List<Shard>> groups =
          applier.partitionShards(
              shardIds.stream()
                  .map(
                      id ->
                          mapShard(
                              Checkpoint.createInitial(context.lake().config(), id), List.of()))
                  .toList());
      Set<Integer> writtenIds = new ConcurrentSkipListSet<>();
      long groupBytes = context.memory().getRebuildBytes() / groups.size();
      applier.runTasks(
          groups,
          group ->
              spillSums(
                  sums,
                  new SnapshotSpill(context, group, 0, task.snapshotId(), groupBytes),
                  writtenIds),
          () -> executor.execute(() -> finishStep(List.copyOf(writtenIds), task.snapshotId() - 1)));
    }

    private void spillSums(SnapshotSums sums, SnapshotSpill spill, Set<Integer> writtenIds) {
      try {
        sums.readChanges(
            changes -> spill.addChunks(new ChangeFeed.Chunks(List.of(changes), false)));
        spill.addChunks(new ChangeFeed.Chunks(List.of(), true));
        if (spill.getFailure() != null) {
          throw new IOException(spill.getFailure());
        }
      } catch (IOException e) {
        failureLog.report("apply the sums of snapshot " + task.snapshotId(), e);
      }
      spill.getNewShards().forEach(shard -> writtenIds.add(shard.shardId()));
    }

    @Override
    public void onSuperseded(ShardReplay current) {
      current.close();
      finishStep(List.of(), 0);
    }

    @Override
    public void onReplaced(ShardReplay current, List<Shard> shards) {
      current.close();
      Set<Integer> writtenIds = new ConcurrentSkipListSet<>();
      // Only the next step, which finds the checkpoints in the lake, reports the completion.
      long reachedId = Math.min(current.getSnapshotId(), task.snapshotId() - 1);
      applier.runTasks(
          shards,
          shard -> writeCheckpoint(shard, writtenIds),
          () -> executor.execute(() -> finishStep(List.copyOf(writtenIds), reachedId)));
    }

    private Shard mapShard(Checkpoint checkpoint, List<Segment> segments) {
      long id = checkpoint.snapshotId();
      return ShardLoader.mapShard(context.getSchema(), checkpoint.shardId(), id, id, segments);
    }

    private void startReplay(List<Shard> shards) {
      if (shards.isEmpty()) {
        finishStep(List.of(), 0);
        return;
      }
      replay = new ShardReplay(context, shards, executor, applier, this);
      startId = replay.getSnapshotId();
      replay.wake();
    }

    private void writeCheckpoint(Shard shard, Set<Integer> writtenIds) {
      try {
        context
            .createWriter(() -> false)
            .writeChanges(shard, shard.snapshotId(), log.getState().getRetention());
        writtenIds.add(shard.shardId());
      } catch (IOException e) {
        failureLog.report("write a checkpoint for snapshot " + task.snapshotId(), e);
      }
    }

    /** After a step without progress, the next waits for a tick. */
    private void finishStep(List<Integer> shardIds, long reachedId) {
      fileRetention.close();
      if (shardIds.isEmpty()) {
        step = null;
      } else if (log.getState().getRebuilds().findRebuild(task.snapshotId()) == null) {
        startNextStep();
      } else {
        proposer.propose(
            new Command.ReportRebuild(task.snapshotId(), shardIds, reachedId),
            _ -> executor.execute(this::startNextStep));
      }
    }

    private void startNextStep() {
      step = null;
      wake();
    }
  }
}
