package io.snaproll.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.engine.ViewUsage;
import io.snaproll.sql.execute.Batch;
import io.snaproll.sql.execute.BatchRows;
import io.snaproll.sql.execute.Execution;
import io.snaproll.sql.execute.Operator;
import io.snaproll.sql.value.RowSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Answers one query by its {@link NodePlan}. If it names the values of each view's shard column, as
 * a seller's does, it reads them as tiles, and a small one never leaves the caller's thread. Any
 * other is a {@link ShardedRead}. State belongs to the request's executor.
 */
final class NodeExecution {
  /** A run on an event loop may allocate this much, which takes under a millisecond. */
  private static final long MAX_INLINE_BYTES = 192 * 1024;

  /** Ends a run that is too long for an event loop. */
  private static final class InlineLimits extends RuntimeException implements WorkLimits {
    private long reservedBytes;

    InlineLimits() {
      super(null, null, false, false);
    }

    @Override
    public void checkActive() {}

    @Override
    public void checkActivePeriodically() {}

    @Override
    public void reserve(long byteCount) {
      reservedBytes += byteCount;
      if (reservedBytes > MAX_INLINE_BYTES) {
        throw this;
      }
    }

    @Override
    public void release(long byteCount) {}

    @Override
    public long getMaxBytes() {
      return MAX_INLINE_BYTES;
    }
  }

  private final NodePlan plan;
  private final Frame frame;
  private final SqlRequest request;
  private final ViewReader reader;
  private final RequestContext context;
  private final List<ViewColumnReader> columnReaders = new ArrayList<>();

  NodeExecution(
      NodePlan plan, Frame frame, SqlRequest request, ViewReader reader, RequestContext context) {
    this.plan = plan;
    this.frame = frame;
    this.request = request;
    this.reader = reader;
    this.context = context;
  }

  /** Returns the rows of {@code body}, which alone stay reserved in {@code context}. */
  static Batch runToCompletion(
      Function<Execution, Batch> body, Frame frame, WorkLimits limits, RequestContext context) {
    Batch rows = body.apply(frame.createExecution(limits)).materialize();
    BatchRows.checkPrintable(rows, frame.zone);
    context.reserve(rows.estimateSizeBytes());
    return rows;
  }

  CompletableFuture<Result> start(boolean isTile, ShardedRead.PartFallback fallback) {
    context.setTimeout(0, request.timer()::checkLimit);
    Execution constants = frame.createExecution(context);
    List<Query> queries = new ArrayList<>();
    boolean namesShards = true;
    for (ViewUsage usage : plan.usages) {
      ViewScan scan =
          new ViewScan(
              plan.catalog.getRelation(usage.view().name()),
              usage,
              condition -> plan.assignValue(condition, constants),
              frame,
              context);
      Query query = scan.buildQuery(() -> reader.startQuery(usage.view()), frame);
      namesShards &=
          query.filters()[usage.view().shardDimensionIndex()] instanceof DimensionFilter.ValueList;
      queries.add(query.keepRows());
      columnReaders.add(scan.createColumnReader(isTile));
    }
    if (!namesShards) {
      return new ShardedRead(
              plan, frame, request, reader, context, queries, columnReaders, fallback)
          .start();
    }
    RequestContext reading = context.createChild();
    return SqlService.resumeOn(
            request.executor(),
            reader.read(queries, Lists.transform(queries, Query::view), request.options(), reading))
        .thenCompose(this::evaluate)
        .whenComplete((_, _) -> reading.close());
  }

  private CompletableFuture<Result> evaluate(Answer answer) {
    frame.snapshotId = answer.snapshotId();
    try {
      return completedFuture(createResult(answer, new InlineLimits()));
    } catch (InlineLimits _) {
      reader.handleSnapshot(answer.snapshotId());
      RequestContext running = context.createChild();
      return reader
          .getScanPool()
          .run(true, running, limits -> createResult(answer, limits))
          .whenComplete((_, _) -> running.close());
    }
  }

  private Result createResult(Answer answer, WorkLimits limits) {
    Function<Execution, Batch> body =
        execution -> {
          for (Operator.Scan scan : plan.operators.scans()) {
            execution.addInput(
                scan,
                columnReaders
                    .get(scan.viewIndex())
                    .readBatch(answer.results().get(scan.viewIndex()).getRows(), execution));
          }
          return plan.operators.root().execute(execution);
        };
    RowSet rows = new BatchRows(runToCompletion(body, frame, limits, context));
    return new Result(rows, answer.withoutResults(), context);
  }
}
