package io.snaproll.merge;

import io.snaproll.lake.Backfill;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Command;
import io.snaproll.lake.FeatureLevel;
import io.snaproll.lake.Lake;
import io.snaproll.lake.OperatorReport;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.schema.BoundOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Creates one bucket's reports of the {@link Backfill}s. A view becomes ready, and a replacement
 * switches, only after every bucket that has a part in it has merged its last step without a
 * failure. Below feature level 5 the log counts only the key buckets. Thread-safe.
 */
record BackfillReports(Lake lake, IntSupplier featureLevel, int bucketId) {
  /**
   * Returns the confirmations that the log lacks of a bucket that has merged {@code snapshotId}.
   */
  List<Command.ReportBackfill> listConfirmations(long snapshotId) {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    List<Command.ReportBackfill> reports = new ArrayList<>();
    for (Backfill backfill : versions.listActiveBackfills()) {
      if (backfill.hasAllSteps(snapshotId)
          && !backfill.confirmedBucketIds().contains(bucketId)
          && !versions.history().hasFailedJoin(backfill.viewId())) {
        int stageCount = countConfirmingStages(versions, backfill.viewId());
        if (lake.getBucketLayout().getStage(bucketId) <= stageCount) {
          reports.add(
              new Command.ReportBackfill(
                  backfill.viewId(), bucketId, null, stageCount == 0 ? null : stageCount));
        }
      }
    }
    return reports;
  }

  /**
   * Returns the failures and the confirmations of an operator bucket; see {@link BucketLayout}. It
   * confirms no view that is still restating.
   */
  List<Command> listOperatorReports(OperatorReport report) {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    List<Command> reports = new ArrayList<>();
    for (int viewId : report.failedViewIds()) {
      if (versions.getLatest().isReplacement(viewId)
          || versions.listActiveBackfills().stream().anyMatch(view -> view.viewId() == viewId)) {
        reports.add(new Command.ReportBackfill(viewId, bucketId, OperatorReport.JOIN_FAILURE));
      }
    }
    for (Command.ReportBackfill confirmation : listConfirmations(report.snapshotId())) {
      if (!report.failedViewIds().contains(confirmation.viewId())
          && !report.restatingViewIds().contains(confirmation.viewId())) {
        reports.add(confirmation);
      }
    }
    return reports;
  }

  private int countConfirmingStages(SchemaCatalog.Versions versions, int viewId) {
    return featureLevel.getAsInt() < FeatureLevel.RELEASE_5
        ? 0
        : versions.getLatest().findView(viewId).orElseThrow().operators().stream()
            .mapToInt(BoundOperator::stage)
            .max()
            .orElse(0);
  }
}
