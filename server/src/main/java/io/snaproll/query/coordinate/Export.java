package io.snaproll.query.coordinate;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.execute.RowSource;
import io.snaproll.query.execute.Rows;
import io.snaproll.query.execute.SpillFile;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.RequestContext;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads a query with format=csv, of any size. If its rows do not fit in memory, it is {@link
 * Query#splitExport divided} until each part does. The parts are read at the snapshot of the first,
 * several at a time, each on whichever nodes have the shards, and are sorted through a {@link
 * SpillFile}. Rows that the shards can stream are also copied to that file first, so a slow client
 * retains no rollups. State belongs to the caller's single-threaded executor.
 */
final class Export {
  /** The rows of a stream that one task copies, after which other scans get a turn. */
  private static final long STREAMED_RUN_ROW_COUNT = 1_000_000;

  private static final long MAX_KEPT_BYTES = 256 * 1024;

  /** The caller's memory for each concurrent part, which leaves room for its other exports. */
  private static final long CONCURRENT_PART_BYTES = 3 * Rows.MAX_EXPORT_PARTITION_BYTES;

  /** Reads one query, and fails with UNPROCESSABLE if it has too many rows. */
  interface Reader {
    CompletableFuture<Answer> read(Query query, ReadOptions options, RequestContext context);
  }

  private final Query query;
  private final Reader reader;
  private final ScanPool scanPool;
  private final Executor executor;
  private final RequestContext context;
  private final Path spillDirectory;
  private final int shardCount;
  private final Deque<Query> remainingParts = new ArrayDeque<>();
  private final CompletableFuture<Answer> result = new CompletableFuture<>();
  private ReadOptions options;
  private SpillFile spillFile;
  private int maxRunningCount;
  private int runningCount;

  /** Until there is one, the snapshot may not be selected, and only one part runs. */
  private @Nullable Answer lastAnswer;

  Export(
      Query query,
      Reader reader,
      ScanPool scanPool,
      Environment environment,
      int shardCount,
      Executor executor,
      RequestContext context) {
    this.query = query;
    this.reader = reader;
    this.scanPool = scanPool;
    this.executor = executor;
    this.context = context;
    this.shardCount = shardCount;
    spillDirectory = environment.temporaryDirectory();
    maxRunningCount =
        Math.clamp(context.getMaxBytes() / CONCURRENT_PART_BYTES, 1, environment.processorCount());
    options = query.options();
    spillFile = createSpillFile(query, spillDirectory, context);
  }

  private static SpillFile createSpillFile(Query query, Path directory, RequestContext context) {
    SpillFile file = new SpillFile(query, directory, context);
    context.addCancelListener(_ -> file.close());
    return file;
  }

  /**
   * Returns the rows of a finished export in a form that takes little memory until {@code context}
   * ends. If it copies them to a file, it closes {@code resultContext}, which reserved them.
   */
  static CompletableFuture<QueryResult> spillResult(
      Query query,
      QueryResult result,
      ScanPool scanPool,
      Path directory,
      RequestContext resultContext,
      RequestContext context) {
    if (result.getSource() != null
        || result.getOrderedRows().rows().sizeBytes() <= MAX_KEPT_BYTES) {
      return CompletableFuture.completedFuture(result);
    }
    SpillFile file = createSpillFile(query, directory, context);
    return scanPool.runLongScan(
        context,
        _ -> {
          file.appendRun(result.getOrderedRows());
          resultContext.close();
          return QueryResult.ofSource(query, file);
        });
  }

  CompletableFuture<Answer> start() {
    RequestContext wholeContext = context.createChild();
    var _ =
        reader
            .read(query, options, wholeContext)
            .whenCompleteAsync(
                (answer, failure) -> {
                  if (failure != null) {
                    wholeContext.close();
                    splitOrFail(query, RequestException.from(failure));
                    return;
                  }
                  RowSource source = answer.results().getFirst().getSource();
                  if (source == null) {
                    result.complete(answer);
                  } else {
                    selectSnapshot(answer);
                    spillStream(source, query.limit(), wholeContext);
                  }
                },
                executor);
    return result;
  }

  private void selectSnapshot(Answer answer) {
    // The rows must not stay reachable.
    lastAnswer =
        new Answer(
            answer.snapshotId(), answer.commitTimeMillis(), answer.stalenessMillis(), List.of());
    options =
        new ReadOptions(
            0, OptionalLong.of(answer.snapshotId()), Optional.empty(), OptionalLong.empty(), true);
  }

  private void spillStream(RowSource source, long maxRowCount, RequestContext streamContext) {
    long runRowCount = Math.min(maxRowCount, STREAMED_RUN_ROW_COUNT);
    var _ =
        scanPool
            .runLongScan(context, _ -> spillFile.appendRun(source, runRowCount))
            .whenCompleteAsync(
                (rowCount, failure) -> {
                  if (failure == null && rowCount >= runRowCount && rowCount < maxRowCount) {
                    spillStream(source, maxRowCount - rowCount, streamContext);
                    return;
                  }
                  streamContext.close();
                  if (failure == null) {
                    startParts();
                    return;
                  }
                  // The parts have the rows that were streamed, too.
                  spillFile.close();
                  spillFile = createSpillFile(query, spillDirectory, context);
                  splitOrFail(query, convertStreamFailure(failure));
                },
                executor);
  }

  /** Parts replace a stream that has lost a shard, because each of them finds its shards anew. */
  private static RequestException convertStreamFailure(Throwable failure) {
    RequestException refusal = RequestException.from(failure);
    return refusal.code() == ErrorCode.UNAVAILABLE
        ? new RequestException(ErrorCode.UNPROCESSABLE, refusal.detail())
        : refusal;
  }

  private void splitOrFail(Query part, RequestException refusal) {
    List<Query> parts =
        refusal.code() == ErrorCode.UNPROCESSABLE ? part.splitExport(shardCount) : List.of();
    if (parts.isEmpty()) {
      result.completeExceptionally(refusal);
    } else {
      parts.forEach(remainingParts::push);
      startParts();
    }
  }

  /** Completes the result once no part is left. */
  private void startParts() {
    while (!result.isDone()
        && !remainingParts.isEmpty()
        && runningCount < (lastAnswer == null ? 1 : maxRunningCount)) {
      readPart(remainingParts.pop());
    }
    if (runningCount == 0 && remainingParts.isEmpty()) {
      Answer answer = requireNonNull(lastAnswer);
      result.complete(
          new Answer(
              answer.snapshotId(),
              answer.commitTimeMillis(),
              answer.stalenessMillis(),
              List.of(QueryResult.ofSource(query, spillFile))));
    }
  }

  private void readPart(Query part) {
    runningCount++;
    int concurrency = lastAnswer == null ? 1 : maxRunningCount;
    RequestContext partContext = context.createChild();
    var _ =
        reader
            .read(part, options, partContext)
            .thenComposeAsync(
                answer -> {
                  selectSnapshot(answer);
                  return scanPool.runLongScan(
                      partContext, _ -> spillPart(answer.results().getFirst()));
                },
                executor)
            .whenCompleteAsync(
                (_, failure) -> {
                  partContext.close();
                  runningCount--;
                  RequestException refusal =
                      failure == null ? null : RequestException.from(failure);
                  if (refusal == null) {
                    startParts();
                  } else if (refusal.code() == ErrorCode.OVERLOADED && concurrency > 1) {
                    // This export's other parts may have had the memory.
                    maxRunningCount = Math.min(maxRunningCount, concurrency / 2);
                    remainingParts.push(part);
                    startParts();
                  } else {
                    splitOrFail(part, refusal);
                  }
                },
                executor);
  }

  /** A part that fails adds no row to the file. */
  private SpillFile spillPart(QueryResult rows) {
    RowSource source = rows.getSource();
    if (source == null) {
      spillFile.appendRun(rows.getOrderedRows());
      return spillFile;
    }
    try {
      var _ = spillFile.appendRun(source, query.limit());
      return spillFile;
    } catch (RequestException e) {
      throw convertStreamFailure(e);
    }
  }
}
