package io.snaproll.ingest.load;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Transport;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.ComparedRows;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Outcome;
import io.snaproll.merge.DistinctKeys;
import io.snaproll.merge.VersionLookups;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Commits those rows of a {@link LoadChunk} that change the table.
 *
 * <p>The rows are compared at a snapshot that includes every commit before the request, because the
 * node first reads the end of the log, and every earlier chunk of the load, because it then waits
 * for the load's position. The commit moves that position, so a chunk commits at most once.
 *
 * <p>A lookup waits for the merge of its snapshot. So that a load keeps all stages busy, a chunk is
 * looked up <em>early</em> if this node is committing the chunks before it, and they have none of
 * its keys. That result is used only if all of those commits succeed.
 *
 * <p>The rows commit on the condition that neither the table nor the schema has changed since the
 * comparison. Otherwise the {@link ChunkComparison} advances, and the commit is tried again.
 *
 * <p>A new comparison does not stop a late chunk of an abandoned load that replaces rows. So each
 * table has a <em>fence</em>: a cursor that the first chunk of any load moves, and that every
 * commit expects where it was before the comparison. A chunk that finds the fence moved is compared
 * again, unless its sender has named the fence, as a sender that replaces rows must.
 *
 * <p>Any thread may call. The work is done on one thread, which never blocks.
 */
public final class LoadService {
  private static final long POSITION_TIMEOUT_MILLIS = 3_000;
  private static final long POLL_INTERVAL_MILLIS = 2;
  private static final int MAX_PREDECESSOR_COUNT = 4;
  private static final int READ_THREAD_COUNT = 8;

  /** Commits rows and moves cursors in one step, or fails with CONFLICT. */
  public interface Committer {
    CompletableFuture<Long> commitRows(ComparedRows rows, List<CursorUpdate> cursorUpdates);
  }

  public record Commit(long snapshotId, LoadCounts counts) {}

  private static final class Request {
    final LoadChunk chunk;
    final DistinctKeys keys;
    final Committer committer;
    final long deadlineMillis;
    final CompletableFuture<Commit> result = new CompletableFuture<>();
    boolean hasTriedEarlyLookup;

    Request(LoadChunk chunk, Committer committer, long deadlineMillis) {
      this.chunk = chunk;
      this.committer = committer;
      this.deadlineMillis = deadlineMillis;
      keys = new DistinctKeys(chunk.rows());
    }
  }

  private record Position(String cursorName, @Nullable String value) {}

  /** One comparison of a chunk, and its commit. */
  private record Attempt(DistinctKeys keys, CompletableFuture<Commit> commit) {
    boolean isCommittedAt(long snapshotId) {
      return commit.state() == Future.State.SUCCESS
          && commit.resultNow().snapshotId() <= snapshotId;
    }
  }

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Executor executor;
  private final Executor readExecutor;
  private final VersionLookups lookups;

  /**
   * By the position to which it moves its load: each running attempt, after the attempts that must
   * succeed before it. The first of a list started at its expected position, or follows a commit.
   */
  private final Map<Position, List<Attempt>> attemptsByPosition = new HashMap<>();

  public LoadService(
      Environment environment,
      Lake lake,
      LogFollower log,
      Transport transport,
      Peers peers,
      BucketOwners bucketOwners) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    readExecutor = environment.createExecutor("load-read", READ_THREAD_COUNT);
    executor = environment.createExecutor("load", 1);
    lookups = new VersionLookups(environment, lake, log, transport, peers, bucketOwners, executor);
  }

  /**
   * Fails with CONFLICT if the chunk's cursors were not at their expected positions in time, with
   * UNAVAILABLE if its table has changed since it was parsed, and as {@link
   * RowComparison#compareRows} does.
   */
  public CompletableFuture<Commit> loadChunk(LoadChunk chunk, Committer committer) {
    long deadlineMillis = environment.monotonicMillis() + POSITION_TIMEOUT_MILLIS;
    return log.syncOrFail()
        .thenComposeAsync(
            _ -> {
              ChunkComparison.checkTable(lake, chunk, log.getState().getLatest().id());
              Request request = new Request(chunk, committer, deadlineMillis);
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
    if (conflict == null) {
      startAttempt(request, state, fence, List.of());
      return;
    }
    List<Attempt> predecessors = findDisjointPredecessors(request, state);
    if (predecessors.isEmpty()) {
      retryOrFail(request, new RequestException(conflict.code(), conflict.detail()));
    } else {
      startAttempt(request, state, fence, predecessors);
    }
  }

  /** Returns the attempts that {@code state} lacks before the request, or none if it must wait. */
  private List<Attempt> findDisjointPredecessors(Request request, LakeState state) {
    CursorUpdate update = request.chunk.cursorUpdate();
    List<Attempt> attempts =
        attemptsByPosition.get(new Position(update.name(), update.expectedPosition()));
    if (attempts == null || request.hasTriedEarlyLookup) {
      return List.of();
    }
    List<Attempt> missing =
        attempts.stream().filter(other -> !other.isCommittedAt(state.getLatest().id())).toList();
    if (missing.size() > MAX_PREDECESSOR_COUNT) {
      return List.of();
    }
    request.hasTriedEarlyLookup = true;
    return missing.stream().anyMatch(other -> request.keys.mayOverlap(other.keys))
        ? List.of()
        : missing;
  }

  private void startAttempt(
      Request request, LakeState state, CursorUpdate fence, List<Attempt> predecessors) {
    CursorUpdate update = request.chunk.cursorUpdate();
    // The snapshot is read after the cursors, so it includes the commits that moved them.
    long snapshotId = state.getLatest().id();
    CompletableFuture<Commit> commit =
        lookups
            .lookUpVersions(request.keys, snapshotId)
            .thenCombine(
                awaitSuccess(predecessors),
                (stored, _) ->
                    new ChunkComparison(
                        lake,
                        log,
                        readExecutor,
                        request.chunk,
                        request.keys,
                        stored,
                        snapshotId,
                        listWrittenSnapshotIds(predecessors)))
            .thenCompose(comparison -> commitRows(request, comparison, List.of(fence, update)));
    Position position = new Position(update.name(), update.position());
    List<Attempt> attempts = new ArrayList<>(predecessors);
    attempts.add(new Attempt(request.keys, commit));
    // A moved fence would refuse the commit of an early successor.
    if (fence.position().equals(fence.expectedPosition())) {
      attemptsByPosition.put(position, attempts);
    }
    var _ =
        commit.whenCompleteAsync(
            (result, failure) -> {
              attemptsByPosition.remove(position, attempts);
              finish(request, result, failure);
            },
            executor);
  }

  /** Fails with CONFLICT if one of {@code predecessors} fails. Each awaits those before it. */
  private CompletableFuture<Boolean> awaitSuccess(List<Attempt> predecessors) {
    if (predecessors.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return predecessors
        .getLast()
        .commit
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                throw new RequestException(ErrorCode.CONFLICT, "the previous chunk has failed");
              }
              return true;
            },
            executor);
  }

  private static Set<Long> listWrittenSnapshotIds(List<Attempt> committed) {
    return committed.stream()
        .map(attempt -> attempt.commit.resultNow())
        .filter(commit -> commit.counts().writtenCount() > 0)
        .map(Commit::snapshotId)
        .collect(toUnmodifiableSet());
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
      Request request, ChunkComparison comparison, List<CursorUpdate> updates) {
    return comparison
        .updateComparison()
        .thenCompose(_ -> request.committer.commitRows(comparison, updates))
        .thenApply(snapshotId -> new Commit(snapshotId, comparison.getCounts()));
  }

  private void finish(Request request, Commit commit, @Nullable Throwable failure) {
    if (failure == null) {
      request.result.complete(commit);
      return;
    }
    RequestException refusal = RequestException.from(failure);
    if (refusal.code() != ErrorCode.UNPROCESSABLE) {
      retryOrFail(request, refusal);
      return;
    }
    // A replica that is ahead of this node may have computed its digests under a later schema.
    var _ =
        log.syncOrFail()
            .thenRun(
                () ->
                    ChunkComparison.checkTable(
                        lake, request.chunk, log.getState().getLatest().id()))
            .whenComplete(
                (_, change) ->
                    request.result.completeExceptionally(
                        change == null ? refusal : RequestException.from(change)));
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
