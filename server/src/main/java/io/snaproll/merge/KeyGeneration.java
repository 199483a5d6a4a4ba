package io.snaproll.merge;

import io.snaproll.lake.Command;
import io.snaproll.merge.index.KeyIndexFactory;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The key buckets of one {@link Generation} on this node, and the {@link BulkBuild} of those that
 * it must build. The coordinator thread owns it.
 */
final class KeyGeneration {
  private static final Logger LOG = LoggerFactory.getLogger(KeyGeneration.class);
  private static final int BUILT_PERCENT = 90;
  private static final long FAILURE_DELAY_MILLIS = 10_000;

  private final MergeContext context;
  private final KeyIndexFactory factory;
  private final Generation generation;
  private final BucketGroup<KeyBucket> buckets;
  private @Nullable BulkBuild build;
  private long nextBuildMillis = Long.MIN_VALUE;

  KeyGeneration(MergeContext context, KeyIndexFactory rootFactory, long generationId) {
    this.context = context;
    factory = generationId == 0 ? rootFactory : rootFactory.createGenerationFactory(generationId);
    generation = new Generation(context.lake(), generationId);
    buckets =
        new BucketGroup<>(
            context,
            generation,
            (id, listener) -> new KeyBucket(context, factory, generation, id, listener));
  }

  BucketGroup<KeyBucket> getBuckets() {
    return buckets;
  }

  boolean isDeleted() {
    return build == null && buckets.isDeleted();
  }

  /** Call it with {@code canStart} once this node knows which other owners are live. */
  void advanceBuild(boolean canStart) {
    if (build != null) {
      if (!generation.isPending()
          || buckets.listBuckets().stream()
              .filter(KeyBucket::isBuilding)
              .noneMatch(KeyBucket::isOwned)) {
        build.cancel();
      }
    } else if (canStart
        && generation.isPending()
        && context.getNowMillis() >= nextBuildMillis
        && buckets.listBuckets().stream().noneMatch(KeyBucket::isFirstOpenPending)) {
      List<KeyBucket> due = buckets.listBuckets().stream().filter(KeyBucket::isBuildDue).toList();
      if (!due.isEmpty()) {
        startBuild(due);
      }
    }
  }

  /** Returns for each bucket how far this node is; 100 once its replica could take over. */
  int[] listPercents() {
    return buckets.listBuckets().stream().mapToInt(this::computePercent).toArray();
  }

  private int computePercent(KeyBucket bucket) {
    if (bucket.findReplica() != null) {
      return bucket.getMissingBytes() == 0 && context.isCaughtUp(bucket.getSnapshotId())
          ? 100
          : BUILT_PERCENT;
    }
    return build != null && bucket.isBuilding()
        ? BUILT_PERCENT * build.computePercent(bucket.getId()) / 100
        : 0;
  }

  private void startBuild(List<KeyBucket> due) {
    List<Integer> bucketIds = due.stream().map(Bucket::getId).toList();
    LOG.atInfo()
        .addKeyValue("bucket_ids", bucketIds)
        .addKeyValue("snapshot_id", generation.id())
        .log("Building key indexes from the events");
    due.forEach(bucket -> bucket.setBuilding(true));
    build =
        new BulkBuild(
            new BulkBuild.Context(context),
            generation.id(),
            _ -> true,
            bucketIds,
            (bucketId, entries, _) -> factory.createInBulk(bucketId, generation.id(), entries),
            failure -> finishBuild(due, failure));
    build.start();
  }

  /** A full disk would fail the serving indexes too, so the rebuild ends and frees its space. */
  private void finishBuild(List<KeyBucket> built, @Nullable IOException failure) {
    build = null;
    built.forEach(bucket -> bucket.setBuilding(false));
    if (failure == null) {
      LOG.atInfo().addKeyValue("snapshot_id", generation.id()).log("Ended a build of key indexes");
    } else if (generation.isPending()) {
      context.failureLog().report("build key indexes from the events", failure);
      nextBuildMillis = context.getNowMillis() + FAILURE_DELAY_MILLIS;
      String reason =
          "the disk of node %s failed: %s".formatted(context.self().nodeId(), failure.getMessage());
      context.proposer().propose(new Command.FinishRebuild(generation.id(), reason), _ -> {});
    }
  }
}
