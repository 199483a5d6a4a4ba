package io.snaproll.sql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.View;
import io.snaproll.sql.execute.Batch;
import io.snaproll.sql.execute.BatchRows;
import io.snaproll.sql.execute.Execution;
import io.snaproll.sql.execute.Operator;
import io.snaproll.sql.execute.SplitPlan;
import io.snaproll.sql.value.RowSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link SplitPlan} over exports at one snapshot, one for each shard of a large view.
 * Several <em>parts</em> are read at once, and their rows are taken in order. If the plan only
 * filters and computes, a part is read when the client or the LIMIT needs its rows. Once the client
 * has rows, the engine answers a part that the node cannot. State belongs to the request's
 * executor.
 */
final class ShardedRead implements Result.Continuation {
  private static final int MAX_OPEN_PART_COUNT = 16;

  /** Runs the whole statement in the engine over one part, or fails with {@code failure}. */
  interface PartFallback {
    CompletableFuture<RowSet> runPart(Query part, long snapshotId, Throwable failure);
  }

  private record Part(int viewIndex, Query query) {}

  private final SplitPlan plan;
  private final Operator.@Nullable Range streamedRange;
  private final Frame frame;
  private final SqlRequest request;
  private final ViewReader reader;
  private final RequestContext context;
  private final List<View> views;
  private final List<ViewColumnReader> columnReaders;
  private final List<Part> parts = new ArrayList<>();
  private final Queue<CompletableFuture<IdentityHashMap<Operator, Batch>>> openParts =
      new ArrayDeque<>();
  private final IdentityHashMap<Operator, List<Batch>> rowsByExchange = new IdentityHashMap<>();

  /** Has the rows of the exchanges. */
  private final RequestContext exchangeContext;

  private final PartFallback fallback;
  private final List<RowSet> streamedParts = new ArrayList<>();
  private RowSet streamedRows = RowSet.of(List.of());
  private @Nullable Answer answer;
  private int takenPartCount;
  private boolean isReturned;

  /** The rows of a streamed exchange so far, before its range is applied, and the range's end. */
  private long exchangedRowCount;

  private long endRow = Long.MAX_VALUE;

  ShardedRead(
      NodePlan nodePlan,
      Frame frame,
      SqlRequest request,
      ViewReader reader,
      RequestContext context,
      List<Query> queries,
      List<ViewColumnReader> columnReaders,
      PartFallback fallback) {
    this.fallback = fallback;
    plan = nodePlan.operators.split();
    streamedRange = plan.findStreamedRange();
    this.frame = frame;
    this.request = request;
    this.reader = reader;
    this.context = context;
    this.columnReaders = columnReaders;
    exchangeContext = context.createChild();
    views = Lists.transform(queries, Query::view);
    plan.exchanges().forEach(exchange -> rowsByExchange.put(exchange, new ArrayList<>()));
    for (int i = 0; i < queries.size(); i++) {
      for (Query part : reader.splitByShard(queries.get(i).toExport(request.options()))) {
        parts.add(new Part(i, part));
      }
    }
  }

  CompletableFuture<Result> start() {
    // With a LIMIT, the statement over one part would not give that part's rows.
    boolean isPaged =
        request.isPaged() && Operator.Range.ALL.equals(streamedRange) && views.size() == 1;
    // The first part chooses the snapshot.
    CompletableFuture<?> reading =
        takeNextPart().thenCompose(_ -> readRows(isPaged ? 1 : Long.MAX_VALUE));
    return streamedRange != null
        ? reading.thenApply(_ -> createStreamedResult())
        : reading.thenCompose(_ -> combineParts());
  }

  private Result createStreamedResult() {
    isReturned = true;
    return isComplete()
        ? new Result(streamedRows, requireNonNull(answer), context)
        : new Result(this, requireNonNull(answer), context);
  }

  @Override
  public RowSet getRows() {
    return streamedRows;
  }

  @Override
  public boolean isComplete() {
    return takenPartCount == parts.size() || exchangedRowCount >= endRow;
  }

  @Override
  public CompletableFuture<?> readRows(long minRowCount) {
    return isComplete() || streamedRows.rowCount() >= minRowCount
        ? completedFuture(this)
        : takeNextPart().thenCompose(_ -> readRows(minRowCount));
  }

  /** The parts that are read ahead grow with those that were taken, so a first page costs few. */
  private CompletableFuture<?> takeNextPart() {
    int maxCount =
        Math.clamp(
            takenPartCount, 1, Math.min(MAX_OPEN_PART_COUNT, reader.getProcessorCount() + 2));
    while (openParts.size() < maxCount && takenPartCount + openParts.size() < parts.size()) {
      openParts.add(readPart(parts.get(takenPartCount + openParts.size())));
    }
    Query query = parts.get(takenPartCount).query;
    CompletableFuture<Void> taking =
        openParts.remove().thenAcceptAsync(this::addRows, request.executor());
    return !isReturned
        ? taking
        : taking.exceptionallyComposeAsync(
            failure ->
                fallback
                    .runPart(query, frame.snapshotId, failure)
                    .thenAcceptAsync(
                        rows -> {
                          takenPartCount++;
                          addStreamedRows(rows);
                        },
                        request.executor()),
            request.executor());
  }

  private void addStreamedRows(RowSet rows) {
    streamedParts.add(rows);
    streamedRows = new ConcatenatedRows(streamedParts);
  }

  private CompletableFuture<IdentityHashMap<Operator, Batch>> readPart(Part part) {
    RequestContext partContext = context.createChild();
    ReadOptions options =
        answer == null ? part.query.options() : ViewReader.createOptions(answer.snapshotId(), true);
    return reader
        .read(List.of(part.query), answer == null ? views : List.of(), options, partContext)
        .thenComposeAsync(
            partAnswer -> {
              if (answer == null) {
                answer = partAnswer.withoutResults();
                frame.snapshotId = partAnswer.snapshotId();
                reader.handleSnapshot(partAnswer.snapshotId());
              }
              Supplier<@Nullable ResultRows> source = partAnswer.results().getFirst().openBatches();
              return reader
                  .getScanPool()
                  .runLongScan(
                      partContext,
                      limits ->
                          runFragments(part.viewIndex, source, frame.createExecution(limits)));
            },
            request.executor())
        .whenComplete((_, _) -> partContext.close());
  }

  /** Runs on a thread of the scan pool. */
  private IdentityHashMap<Operator, Batch> runFragments(
      int viewIndex, Supplier<@Nullable ResultRows> source, Execution execution) {
    ViewColumnReader columns = columnReaders.get(viewIndex);
    ResultRows rows = source.get();
    List<Batch> batches = Lists.newArrayList(columns.readBatch(rows, execution));
    while (rows != null && (rows = source.get()) != null) {
      batches.add(columns.readBatch(rows, execution));
    }
    Batch input = Batch.concatenate(batches, execution);
    IdentityHashMap<Operator, Batch> results = new IdentityHashMap<>();
    for (Operator.Exchange exchange : plan.exchanges()) {
      if (exchange.scan().viewIndex() == viewIndex) {
        execution.addInput(exchange.scan(), input);
        Batch result = exchange.fragment().execute(execution).materialize();
        if (streamedRange != null) {
          BatchRows.checkPrintable(result, frame.zone);
        }
        exchangeContext.reserve(result.estimateSizeBytes());
        results.put(exchange, result);
      }
    }
    return results;
  }

  private void addRows(IdentityHashMap<Operator, Batch> results) {
    takenPartCount++;
    if (streamedRange == null) {
      results.forEach((exchange, rows) -> requireNonNull(rowsByExchange.get(exchange)).add(rows));
      return;
    }
    Batch rows = results.get(plan.exchanges().getFirst());
    if (rows != null) {
      Execution execution = frame.createExecution(context);
      endRow = streamedRange.evaluateEnd(execution);
      addStreamedRows(
          new BatchRows(
              streamedRange.selectRows(rows, exchangedRowCount, execution).materialize()));
      exchangedRowCount += rows.rowCount();
    }
  }

  private CompletableFuture<Result> combineParts() {
    return reader
        .getScanPool()
        .runLongScan(
            exchangeContext,
            limits ->
                NodeExecution.runToCompletion(
                    execution -> {
                      rowsByExchange.forEach(
                          (exchange, batches) ->
                              execution.addInput(exchange, Batch.concatenate(batches, execution)));
                      return plan.execute(execution);
                    },
                    frame,
                    limits,
                    context))
        .whenComplete((_, _) -> exchangeContext.close())
        .thenApply(rows -> new Result(new BatchRows(rows), requireNonNull(answer), context));
  }
}
