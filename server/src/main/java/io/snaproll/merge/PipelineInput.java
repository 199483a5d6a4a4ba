package io.snaproll.merge;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the replicas of a {@link MergePipeline} read together. The coordinator thread owns it. */
sealed interface PipelineInput permits EventInput, ExchangeInput {
  /** {@code rowCount} estimates the work, in events of a key bucket. */
  record Step(long rowCount) {}

  /** Returns the last snapshot that was handed out whole. */
  long getTakenSnapshotId();

  /**
   * Hands the next input to those of {@code replicas} that lack it, or returns null if none has
   * arrived. They have consumed their previous input.
   */
  @Nullable Step beginStep(List<BucketReplica> replicas, MergeContext.Workers workers);

  /** Reads ahead, within a memory bound. */
  void startReads(MergeContext.Workers workers);

  void close();
}
