package io.snaproll.merge;

import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Command;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the two steps of a split; see {@link BucketLayout}. No result depends on their times.
 * The second waits for the new bucket's replicas and checkpoint only so that no snapshot waits for
 * a restore. The coordinator thread owns it.
 */
final class BucketSplitter {
  private static final Logger LOG = LoggerFactory.getLogger(BucketSplitter.class);

  private final MergeContext context;
  private final int bucketId;
  private boolean proposing;

  BucketSplitter(MergeContext context, int bucketId) {
    this.context = context;
    this.bucketId = bucketId;
  }

  /** Call it when the lake has a checkpoint of the bucket, whose keys take {@code sizeBytes}. */
  void proposeDueStep(long sizeBytes) {
    if (proposing || context.lake().catalog().getRebuild().hasTwoGenerations()) {
      return;
    }
    BucketLayout layout = context.lake().getBucketLayout();
    if (layout.isPending(bucketId) && context.areOwnersRestored(bucketId)) {
      LOG.atInfo().addKeyValue("new_bucket_id", bucketId).log("Finishing the split of a bucket");
      proposeCommand(new Command.FinishSplit(bucketId));
    } else if (layout.canStartSplit()
        && layout.getParentId(layout.countBuckets()) == bucketId
        && sizeBytes > context.maxBucketBytes()) {
      LOG.atInfo()
          .addKeyValue("bucket_id", bucketId)
          .addKeyValue("new_bucket_id", layout.countBuckets())
          .addKeyValue("size_bytes", sizeBytes)
          .log("Splitting a bucket");
      proposeCommand(new Command.StartSplit(layout.countBuckets()));
    }
  }

  private void proposeCommand(Command command) {
    proposing = true;
    context
        .proposer()
        .propose(command, _ -> context.coordinator().execute(() -> proposing = false));
  }
}
