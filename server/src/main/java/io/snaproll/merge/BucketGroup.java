package io.snaproll.merge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Buckets whose replicas may share pipelines: the key buckets of one {@link Generation}, or the
 * operator buckets. The coordinator thread owns it.
 */
final class BucketGroup<B extends Bucket> {
  interface BucketFactory<B> {
    B createBucket(int bucketId, Consumer<BucketReplica> openListener);
  }

  private final MergeContext context;
  private final DownloadWaits downloadWaits;
  private final Generation generation;
  private final BucketFactory<B> factory;
  private final Map<Integer, B> bucketsById = new LinkedHashMap<>();
  private final List<MergePipeline> pipelines = new ArrayList<>();

  BucketGroup(MergeContext context, Generation generation, BucketFactory<B> factory) {
    this.context = context;
    downloadWaits = new DownloadWaits(context);
    this.generation = generation;
    this.factory = factory;
  }

  /** Buckets are added in the order of their ids. */
  void addBucket(int bucketId) {
    bucketsById.put(bucketId, factory.createBucket(bucketId, this::addPipeline));
  }

  @Nullable B findBucket(int bucketId) {
    return bucketsById.get(bucketId);
  }

  Collection<B> listBuckets() {
    return bucketsById.values();
  }

  long[] listSnapshotIds() {
    return listBuckets().stream().mapToLong(Bucket::getSnapshotId).toArray();
  }

  void advanceBuckets() {
    listBuckets().forEach(Bucket::advance);
  }

  void advancePipelines(boolean isNodeStarting) {
    MergePipeline.removeDissolved(pipelines);
    boolean isBucketOpening = listBuckets().stream().anyMatch(Bucket::isOpening);
    pipelines.forEach(pipeline -> pipeline.advance(isNodeStarting, isBucketOpening));
  }

  /** Returns whether it holds no index and no memory. */
  boolean isDeleted() {
    return pipelines.isEmpty() && listBuckets().stream().allMatch(Bucket::isDeleted);
  }

  private void addPipeline(BucketReplica replica) {
    pipelines.add(
        new MergePipeline(context, downloadWaits, replica, generation::findLastSnapshotId));
  }
}
