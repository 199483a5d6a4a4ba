package io.snaproll.merge;

import io.snaproll.lake.Command;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds this node's buckets of the {@link SnapshotSums} of one past tag at a time. It keeps no
 * request, because the serving nodes repeat theirs. The coordinator thread owns it.
 */
final class SumBuilder {
  private static final int REPORT_STEP_PERCENT = 10;

  /** The shards have the rest of the work. */
  private static final int SHARE_PERCENT = 70;

  private final MergeContext context;
  private @Nullable BulkBuild build;
  private List<Integer> bucketIds = List.of();
  private long snapshotId;
  private int reportedPercent;
  private boolean listing;

  SumBuilder(MergeContext context) {
    this.context = context;
  }

  void handleRequest(long requestedId) {
    if (build != null || listing || !isNeeded(requestedId)) {
      return;
    }
    SnapshotSums sums = new SnapshotSums(context.lake(), requestedId);
    int[] ownIds =
        IntStream.range(0, sums.countBuckets())
            .filter(id -> BulkBuild.isBuilder(context, id))
            .toArray();
    listing = true;
    IoTask.submit(
        context.restoreExecutor(),
        context.coordinator(),
        () -> {
          List<Integer> missingIds = new ArrayList<>();
          for (int bucketId : ownIds) {
            if (!sums.hasBucket(bucketId)) {
              missingIds.add(bucketId);
            }
          }
          return () -> startBuild(sums, missingIds);
        },
        failure -> {
          listing = false;
          context.failureLog().report("list the sums of snapshot " + requestedId, failure);
        });
  }

  void advance() {
    BulkBuild running = build;
    if (running == null) {
      return;
    }
    if (!isNeeded(snapshotId)) {
      running.cancel();
      return;
    }
    int percent = bucketIds.stream().mapToInt(running::computePercent).sum() / bucketIds.size();
    if (percent >= reportedPercent + REPORT_STEP_PERCENT) {
      reportedPercent = percent;
      List<Integer> shardIds =
          IntStream.range(0, context.lake().config().shardCount()).boxed().toList();
      long reachedId = snapshotId * percent / 100 * SHARE_PERCENT / 100;
      context
          .proposer()
          .propose(new Command.ReportRebuild(snapshotId, shardIds, reachedId), _ -> {});
    }
  }

  private boolean isNeeded(long id) {
    return context.log().getState().getRebuilds().findRebuild(id) != null;
  }

  private void startBuild(SnapshotSums sums, List<Integer> missingIds) {
    listing = false;
    if (!missingIds.isEmpty()) {
      snapshotId = sums.snapshotId();
      bucketIds = missingIds;
      reportedPercent = 0;
      build =
          new BulkBuild(
              new BulkBuild.Context(context),
              snapshotId,
              _ -> true,
              bucketIds,
              sums::writeBucket,
              this::finishBuild);
      build.start();
    }
  }

  private void finishBuild(@Nullable IOException failure) {
    build = null;
    if (failure != null) {
      context.failureLog().report("build the sums of snapshot " + snapshotId, failure);
    }
  }
}
