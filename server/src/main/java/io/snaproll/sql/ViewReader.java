package io.snaproll.sql;

import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.coordinate.ScanPool;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The query path, as one statement of one caller may use it. */
interface ViewReader {
  /** Returns the options of a read that follows the one that has chosen the snapshot. */
  static ReadOptions createOptions(long snapshotId, boolean isExport) {
    return new ReadOptions(
        0, OptionalLong.of(snapshotId), Optional.empty(), OptionalLong.empty(), isExport);
  }

  /** Returns the views that the caller sees now, and their plans. */
  PlanCache getPlanCache();

  Catalog getCatalog();

  QueryBuilder startQuery(View view);

  /** Returns an export for each shard if the view is large, and otherwise {@code export}. */
  List<Query> splitByShard(Query export);

  /** {@code allViews} are those that the statement reads at the same snapshot. */
  CompletableFuture<Answer> read(
      List<Query> queries, List<View> allViews, ReadOptions options, RequestContext context);

  /** Is called on the request's executor, once the first read has chosen the snapshot. */
  void handleSnapshot(long snapshotId);

  ScanPool getScanPool();

  int getProcessorCount();
}
