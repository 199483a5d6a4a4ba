package io.snaproll.query.coordinate;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.execute.RowSource;
import io.snaproll.query.execute.SpillFile;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.KeyPartition;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.RequestContext;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads a query with format=csv, of any size. If its rows do not fit in memory, it is divided by
 * the hash of their keys and times until each partition does. The partitions are read in turn at
 * the snapshot of the first, each on whichever nodes have the shards, and are sorted through a
 * {@link SpillFile}. Rows that the shards can stream are also copied to that file first, so a slow
 * client retains no rollups. State belongs to the caller's single-threaded executor.
 */
final class Export {
  /** The rows of a stream that one task copies, after which other scans get a turn. */
  private static final long STREAMED_RUN_ROW_COUNT = 1_000_000;

  private static final long MAX_KEPT_BYTES = 256 * 1024;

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
  private final Deque<KeyPartition> remainingPartitions = new ArrayDeque<>();
  private final CompletableFuture<Answer> result = new CompletableFuture<>();
  private ReadOptions options;
  private SpillFile spillFile;

  Export(
      Query query,
      Reader reader,
      ScanPool scanPool,
      Path spillDirectory,
      Executor executor,
      RequestContext context) {
    this.query = query;
    this.reader = reader;
    this.scanPool = scanPool;
    this.executor = executor;
    this.context = context;
    this.spillDirectory = spillDirectory;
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
    readPartition(KeyPartition.WHOLE);
    return result;
  }

  private void readPartition(KeyPartition partition) {
    RequestContext partitionContext = context.createChild();
    var _ =
        reader
            .read(query.restrictTo(partition), options, partitionContext)
            .whenCompleteAsync(
                (answer, failure) -> {
                  if (failure != null) {
                    partitionContext.close();
                    splitOrFail(partition, RequestException.from(failure));
                  } else if (partition.isWhole()) {
                    RowSource source = answer.results().getFirst().getSource();
                    if (source == null) {
                      result.complete(answer);
                    } else {
                      selectSnapshot(answer);
                      spillStream(answer, source, query.limit(), partitionContext);
                    }
                  } else {
                    selectSnapshot(answer);
                    spillPartition(answer, partitionContext);
                  }
                },
                executor);
  }

  private void splitOrFail(KeyPartition partition, RequestException refusal) {
    if (refusal.code() == ErrorCode.UNPROCESSABLE && partition.canSplit()) {
      splitPartition(partition);
    } else {
      result.completeExceptionally(refusal);
    }
  }

  private void splitPartition(KeyPartition partition) {
    partition.split(query).forEach(remainingPartitions::push);
    readPartition(remainingPartitions.pop());
  }

  private void selectSnapshot(Answer answer) {
    options =
        new ReadOptions(
            0, OptionalLong.of(answer.snapshotId()), Optional.empty(), OptionalLong.empty(), true);
  }

  /**
   * Partitions replace a stream that has an oversized part, or that has lost a shard, because each
   * of them finds its shards anew.
   */
  private void spillStream(
      Answer answer, RowSource source, long maxRowCount, RequestContext streamContext) {
    long runRowCount = Math.min(maxRowCount, STREAMED_RUN_ROW_COUNT);
    var _ =
        scanPool
            .runLongScan(context, _ -> spillFile.appendRun(source, runRowCount))
            .whenCompleteAsync(
                (rowCount, failure) -> {
                  if (failure == null && rowCount >= runRowCount && rowCount < maxRowCount) {
                    spillStream(answer, source, maxRowCount - rowCount, streamContext);
                    return;
                  }
                  streamContext.close();
                  if (failure == null) {
                    completeFromSpillFile(answer);
                  } else if (EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.UNPROCESSABLE)
                      .contains(RequestException.from(failure).code())) {
                    // The partitions have the rows that were streamed, too.
                    spillFile.close();
                    spillFile = createSpillFile(query, spillDirectory, context);
                    splitPartition(KeyPartition.WHOLE);
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                executor);
  }

  private void completeFromSpillFile(Answer answer) {
    result.complete(
        new Answer(
            answer.snapshotId(),
            answer.commitTimeMillis(),
            answer.stalenessMillis(),
            List.of(QueryResult.ofSource(query, spillFile))));
  }

  private void spillPartition(Answer answer, RequestContext partitionContext) {
    var _ =
        scanPool
            .runLongScan(
                partitionContext,
                _ -> {
                  spillFile.appendRun(answer.results().getFirst().getOrderedRows());
                  return spillFile;
                })
            .whenCompleteAsync(
                (_, failure) -> {
                  partitionContext.close();
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (remainingPartitions.isEmpty()) {
                    completeFromSpillFile(answer);
                  } else {
                    readPartition(remainingPartitions.pop());
                  }
                },
                executor);
  }
}
