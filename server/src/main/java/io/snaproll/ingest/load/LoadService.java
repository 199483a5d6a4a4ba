package io.snaproll.ingest.load;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Transport;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Outcome;
import io.snaproll.merge.DistinctKeys;
import io.snaproll.merge.VersionLookups;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Commits those rows of a {@link LoadChunk} that change the table.
 *
 * <p>The rows are compared at a snapshot that includes every commit before the request, because the
 * node first reads the end of the log, and every earlier chunk of the load, because it then waits
 * for the load's position. The commit moves that position, so a chunk commits at most once.
 *
 * <p>A comparison may be delayed for any time before its commit, as on a paused node. So each table
 * has a <em>fence</em>: a cursor that the first chunk of any load moves, and that every commit
 * expects where it was before the comparison. A chunk that finds the fence moved is compared again,
 * unless its sender has named the fence. A sender that replaces rows must do so, because a new
 * comparison would write them too. So a late chunk of an abandoned load cannot revert a correction
 * of what its rerun has loaded.
 *
 * <p>Any thread may call. The work is done on one thread, which never blocks.
 */
public final class LoadService {
  private static final long POSITION_TIMEOUT_MILLIS = 3_000;
  private static final long POLL_INTERVAL_MILLIS = 2;

  /** Commits rows and moves cursors in one step, or fails with CONFLICT. */
  public interface Committer {
    CompletableFuture<Long> commitRows(List<RowBatch> batches, List<CursorUpdate> cursorUpdates);
  }

  public record Commit(long snapshotId, LoadCounts counts) {}

  private record Request(
      LoadChunk chunk,
      DistinctKeys keys,
      Committer committer,
      long deadlineMillis,
      CompletableFuture<Commit> result) {}

  private final Environment environment;
  private final LogFollower log;
  private final Executor executor;
  private final VersionLookups lookups;

  public LoadService(
      Environment environment,
      Lake lake,
      LogFollower log,
      Transport transport,
      Peers peers,
      BucketOwners bucketOwners) {
    this.environment = environment;
    this.log = log;
    executor = environment.createExecutor("load", 1);
    lookups = new VersionLookups(environment, lake, log, transport, peers, bucketOwners, executor);
  }

  /**
   * Fails with CONFLICT if the chunk's cursors were not at their expected positions in time, and as
   * {@link RowComparison#compareRows} does.
   */
  public CompletableFuture<Commit> loadChunk(LoadChunk chunk, Committer committer) {
    long deadlineMillis = environment.monotonicMillis() + POSITION_TIMEOUT_MILLIS;
    return log.syncOrFail()
        .thenComposeAsync(
            _ -> {
              DistinctKeys keys = new DistinctKeys(chunk.rows());
              Request request =
                  new Request(chunk, keys, committer, deadlineMillis, new CompletableFuture<>());
              startAtPosition(request);
              return request.result;
            },
            executor);
  }

  /** Returns the name of the cursor that is the fence of {@code table}. */
  public static String formatFenceName(Table table) {
    return CursorUpdate.LOAD_FENCE_PREFIX + table.id();
  }

  private void startAtPosition(Request request) {
    LakeState state = log.getState();
    CursorUpdate fence = createFenceUpdate(request.chunk, state);
    String expectedFence = request.chunk.expectedFence();
    if (expectedFence != null && !expectedFence.equals(fence.expectedPosition())) {
      // A fence never moves back, so waiting cannot help.
      request.result.completeExceptionally(
          new RequestException(ErrorCode.CONFLICT, "another load has moved " + fence.name()));
      return;
    }
    Outcome.Refused conflict = state.findCursorConflict(List.of(request.chunk.cursorUpdate()));
    if (conflict != null) {
      retryOrFail(request, new RequestException(conflict.code(), conflict.detail()));
      return;
    }
    List<CursorUpdate> updates = List.of(fence, request.chunk.cursorUpdate());
    // The snapshot is read after the cursors, so it includes the commits that moved them.
    var _ =
        lookups
            .lookUpVersions(request.keys, state.getLatest().id())
            .thenApply(stored -> RowComparison.compareRows(request.chunk, request.keys, stored))
            .thenCompose(comparison -> commitRows(request, comparison, updates))
            .whenCompleteAsync((commit, failure) -> finish(request, commit, failure), executor);
  }

  private CursorUpdate createFenceUpdate(LoadChunk chunk, LakeState state) {
    String name = formatFenceName(chunk.rows().table());
    String position = state.findCursorPosition(name);
    return new CursorUpdate(
        name,
        position,
        position == null || chunk.cursorUpdate().expectedPosition() == null
            ? Long.toHexString(environment.nextRandomLong())
            : position);
  }

  private static CompletableFuture<Commit> commitRows(
      Request request, RowComparison comparison, List<CursorUpdate> updates) {
    return request
        .committer
        .commitRows(List.of(comparison.writtenRows()), updates)
        .thenApply(snapshotId -> new Commit(snapshotId, comparison.counts()));
  }

  private void finish(Request request, Commit commit, @Nullable Throwable failure) {
    if (failure == null) {
      request.result.complete(commit);
    } else {
      retryOrFail(request, RequestException.from(failure));
    }
  }

  private void retryOrFail(Request request, RequestException refusal) {
    if (refusal.code() == ErrorCode.CONFLICT
        && environment.monotonicMillis() < request.deadlineMillis) {
      environment.schedule(POLL_INTERVAL_MILLIS, executor, () -> startAtPosition(request));
    } else {
      request.result.completeExceptionally(refusal);
    }
  }
}
