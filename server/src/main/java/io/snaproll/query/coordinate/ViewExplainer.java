package io.snaproll.query.coordinate;

import io.snaproll.cluster.LogFollower;
import io.snaproll.dataflow.ArrangementSize;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SchemaHistory;
import io.snaproll.merge.OperatorSizes;
import io.snaproll.merge.OperatorSizes.BucketSizes;
import io.snaproll.schema.PlanNotes;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Prints a view's plan with the current size and lag of each part, on any node. Thread-safe. */
public record ViewExplainer(
    Lake lake, LogFollower log, OperatorSizes operatorSizes, ShardLocator locator) {
  /** The caller checks the permission: no seller may get the lines. */
  public CompletableFuture<List<String>> explainView(Schema schema, View view) {
    // Entries that arrive while the nodes reply are no lag.
    long latestId = log.getState().getLatest().id();
    return operatorSizes
        .fetchSizes()
        .thenApply(buckets -> schema.explainView(view, new Notes(this, view, latestId, buckets)));
  }

  private static final class Notes implements PlanNotes {
    private final ViewExplainer explainer;
    private final View view;
    private final long latestId;
    private final Map<Integer, ArrangementSize> sizesById = new HashMap<>();

    /** -1 if a bucket of the stage has not replied. */
    private final Map<Integer, Long> snapshotIdsByStage = new HashMap<>();

    Notes(ViewExplainer explainer, View view, long latestId, Map<Integer, BucketSizes> buckets) {
      this.explainer = explainer;
      this.view = view;
      this.latestId = latestId;
      BucketLayout layout = explainer.lake.getBucketLayout();
      for (int bucketId : layout.listOperatorIds()) {
        BucketSizes bucket = buckets.get(bucketId);
        snapshotIdsByStage.merge(
            layout.getStage(bucketId), bucket == null ? -1 : bucket.snapshotId(), Math::min);
        if (bucket != null) {
          ArrangementSize.decodeAll(bucket.sizes())
              .forEach((id, size) -> sizesById.merge(id, size, ArrangementSize::add));
        }
      }
    }

    @Override
    public String describeArrangement(int arrangementId, int stage) {
      long snapshotId = snapshotIdsByStage.getOrDefault(stage, -1L);
      if (snapshotId < 0) {
        return " (unavailable)";
      }
      ArrangementSize size = sizesById.getOrDefault(arrangementId, ArrangementSize.ZERO);
      return " (keys=%d rows=%d bytes=%d %s)"
          .formatted(size.keyCount(), size.rowCount(), size.sizeBytes(), describeLag(snapshotId));
    }

    @Override
    public String describeCells() {
      long snapshotId = explainer.locator.getVisibleSnapshotId();
      SchemaHistory history = explainer.lake.catalog().getVersions().history();
      String state =
          history.hasFailedJoin(view.id())
              ? " failed"
              : history.getReadySnapshotId(view) > latestId
                  ? " backfilling"
                  : history.listRestatingViewIds().contains(view.id()) ? " restating" : "";
      return snapshotId < 0 ? " (unavailable)" : " (" + describeLag(snapshotId) + state + ")";
    }

    private String describeLag(long snapshotId) {
      long lagMillis = snapshotId >= latestId ? 0 : explainer.log.getStalenessMillis(snapshotId);
      return "snapshot=%d lag_ms=%s"
          .formatted(
              snapshotId,
              lagMillis == LogFollower.UNBOUNDED_STALENESS_MILLIS ? "unknown" : lagMillis);
    }
  }
}
