package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.merge.index.IndexCheckpoints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the operator buckets of one stage the row changes that all earlier stages address to them,
 * through one subscription. If those changes have expired, a replica continues from a later
 * checkpoint; without one, their producers regenerate them. The coordinator thread owns it.
 */
final class ExchangeInput implements PipelineInput {
  private static final Logger LOG = LoggerFactory.getLogger(ExchangeInput.class);
  private static final int MAX_STEP_SNAPSHOT_COUNT = 256;
  private static final long MAX_STEP_BYTES = 2L << 20;

  /** A row change has about 24 bytes, and takes four times as long as an event of a key bucket. */
  private static final int BYTES_PER_EVENT_OF_EQUAL_COST = 6;

  private static final long GAP_CHECK_INTERVAL_MILLIS = 1_000;

  private final MergeContext context;
  private final Lake lake;
  private final LogFollower log;
  private final int stage;
  private final LongSupplier lastSnapshotId;
  private List<BucketReplica> subscribers = List.of();
  private @Nullable ChangeSubscription subscription;
  private long takenSnapshotId;

  /**
   * Waits for the next step, so that this one ends with a snapshot and its state can be flushed.
   */
  private OperatorMerger.@Nullable Input deferredInput;

  private long nextGapCheckMillis = Long.MIN_VALUE;

  /** {@code lastSnapshotId} is that of {@link ChangeFeed.Subscription#requestRegeneration}. */
  ExchangeInput(
      MergeContext context, int stage, long firstSnapshotId, LongSupplier lastSnapshotId) {
    this.context = context;
    this.stage = stage;
    this.lastSnapshotId = lastSnapshotId;
    lake = context.lake();
    log = context.log();
    takenSnapshotId = firstSnapshotId - 1;
  }

  @Override
  public long getTakenSnapshotId() {
    return takenSnapshotId;
  }

  @Override
  public @Nullable Step beginStep(List<BucketReplica> replicas, MergeContext.Workers workers) {
    if (!replicas.equals(subscribers)
        && replicas.stream().noneMatch(BucketReplica::hasUnfinishedMerge)) {
      subscribeReplicas(replicas);
    }
    List<OperatorMerger.Input> inputs = pollInputs(requireNonNull(subscription));
    if (inputs.isEmpty()) {
      checkGap(requireNonNull(subscription));
      return null;
    }
    long sizeBytes = 0;
    for (OperatorMerger.Input input : inputs) {
      sizeBytes += countBytes(input);
      for (BucketReplica replica : subscribers) {
        if (!replica.isStopped() && replica.getSnapshotId() < input.snapshotId()) {
          replica.addInput(input);
        }
      }
    }
    return new Step(sizeBytes / BYTES_PER_EVENT_OF_EQUAL_COST);
  }

  /** The subscription reads ahead by itself. */
  @Override
  public void startReads(MergeContext.Workers workers) {}

  @Override
  public void close() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  private void subscribeReplicas(List<BucketReplica> replicas) {
    close();
    subscribers = List.copyOf(replicas);
    takenSnapshotId = replicas.stream().mapToLong(BucketReplica::getSnapshotId).min().orElseThrow();
    deferredInput = null;
    BitSet destinationIds = new BitSet();
    for (BucketReplica replica : replicas) {
      destinationIds.set(
          BucketLayout.toDestinationId(replica.getBucketId(), lake.config().shardCount()));
    }
    // The coordinator calls beginStep after each of its tasks, so the listener has nothing to do.
    subscription =
        context
            .feed()
            .subscribe(
                destinationIds,
                stage - 1,
                takenSnapshotId + 1,
                () -> null,
                context.coordinator(),
                () -> {});
  }

  /** Returns whole snapshots, the rest of one, or a further part of one. */
  private List<OperatorMerger.Input> pollInputs(ChangeSubscription source) {
    List<OperatorMerger.Input> inputs = new ArrayList<>();
    long sizeBytes = 0;
    // The local log has the schema of a snapshot.
    while (takenSnapshotId < context.getLatestSnapshotId()
        && inputs.size() < MAX_STEP_SNAPSHOT_COUNT
        && sizeBytes < MAX_STEP_BYTES) {
      OperatorMerger.Input input = deferredInput != null ? deferredInput : source.pollInOrder();
      deferredInput = input != null && !input.endsSnapshot() && !inputs.isEmpty() ? input : null;
      if (input == null || deferredInput != null) {
        break;
      }
      inputs.add(input);
      if (!input.endsSnapshot()) {
        break;
      }
      sizeBytes += countBytes(input);
      takenSnapshotId = lake.config().findSuccessorId(input.snapshotId()) - 1;
    }
    return inputs;
  }

  private static long countBytes(OperatorMerger.Input input) {
    return input.changes().stream().mapToLong(changes -> changes.length).sum();
  }

  /** A stale log would hide the later checkpoints, and a live bucket would rewind in vain. */
  private void checkGap(ChangeSubscription source) {
    if (!source.hasGap() || context.getNowMillis() < nextGapCheckMillis) {
      return;
    }
    nextGapCheckMillis = Long.MAX_VALUE;
    log.sync(
        isCurrent ->
            context
                .coordinator()
                .execute(isCurrent ? () -> findLaterCheckpoints(source) : this::delayGapCheck));
  }

  private void findLaterCheckpoints(ChangeSubscription source) {
    long gapSnapshotId = takenSnapshotId;
    List<BucketReplica> waiting =
        subscribers.stream().filter(replica -> replica.getSnapshotId() <= gapSnapshotId).toList();
    List<Long> maxSnapshotIds = waiting.stream().map(BucketReplica::getMaxSkipSnapshotId).toList();
    IoTask.submit(
        context.restoreExecutor(),
        context.coordinator(),
        () -> {
          List<BucketReplica> superseded = new ArrayList<>();
          for (int i = 0; i < waiting.size(); i++) {
            IndexCheckpoints checkpoints = new IndexCheckpoints(lake, waiting.get(i).getBucketId());
            if (checkpoints.findRestorePoint(maxSnapshotIds.get(i)) > gapSnapshotId) {
              superseded.add(waiting.get(i));
            }
          }
          return () -> {
            delayGapCheck();
            if (source.equals(subscription) && takenSnapshotId == gapSnapshotId) {
              resolveGap(source, source.hasPermanentGap() ? waiting : superseded);
            }
          };
        },
        failure -> {
          delayGapCheck();
          context.failureLog().report("list the checkpoints of stage " + stage, failure);
        });
  }

  /** A replica that stops is opened again, from its newest checkpoint. */
  private void resolveGap(ChangeSubscription source, List<BucketReplica> superseded) {
    if (superseded.isEmpty()) {
      source.requestRegeneration(lastSnapshotId.getAsLong());
      return;
    }
    LOG.atInfo()
        .addKeyValue("stage", stage)
        .addKeyValue("snapshot_id", takenSnapshotId)
        .log("The next row changes have expired; restoring checkpoints");
    superseded.forEach(BucketReplica::stop);
  }

  private void delayGapCheck() {
    nextGapCheckMillis = context.getNowMillis() + GAP_CHECK_INTERVAL_MILLIS;
  }
}
