package io.snaproll.ingest.source;

import io.snaproll.lake.Member;
import io.snaproll.lake.SourceState;
import io.snaproll.lake.SourceVerification;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What operators see of a source. Any node derives it from the log.
 *
 * @param state {@code copying}, {@code streaming} or {@code stopped}
 * @param error why it stopped, or why it makes no progress
 * @param snapshotId of its last commit
 * @param resourcePrefix begins the names of its slots and publication
 */
public record SourceStatus(
    String name,
    String state,
    @Nullable String error,
    long lagMs,
    long retainedLogBytes,
    long readRowCount,
    @Nullable String nodeId,
    long snapshotId,
    String resourcePrefix,
    @Nullable SourceVerification verification) {
  /** Longer than the interval between the heartbeats of a healthy source. */
  private static final long MAX_SILENCE_MILLIS = SourceStreamer.HEARTBEAT_INTERVAL_MILLIS + 2_000;

  /** A copy counts as finished once the views show it, at {@code visibleSnapshotId}. */
  public static List<SourceStatus> listSources(
      SourceLake lake, String lakeId, long visibleSnapshotId) {
    return lake.getState().getSources().listDeclared().stream()
        .map(state -> describeSource(lake, lakeId, state, visibleSnapshotId))
        .toList();
  }

  /** Returns the dropped sources whose resources no node could remove, named by their ids. */
  public static List<SourceStatus> listFailedDrops(SourceLake lake, String lakeId) {
    return lake.getState().getSources().states().stream()
        .filter(state -> state.phase() == SourceState.Phase.DROPPING)
        .filter(state -> state.claim().generation() > 0)
        .map(state -> describeSource(lake, lakeId, state, 0))
        .filter(status -> status.error() != null)
        .toList();
  }

  private static SourceStatus describeSource(
      SourceLake lake, String lakeId, SourceState state, long visibleSnapshotId) {
    SourceState.Health health = state.health();
    Member owner = state.claim().owner();
    boolean hasOwner = owner != null && lake.isLive(owner);
    boolean isStreaming =
        state.phase() == SourceState.Phase.STREAMING
            && visibleSnapshotId >= state.progress().copySnapshotId();
    long ageMillis = Math.max(0, lake.getLogTimeMillis() - health.lagLogTimeMillis());
    String error = health.error();
    if (error == null
        && !hasOwner
        && lake.getLogTimeMillis() - health.updateLogTimeMillis() > MAX_SILENCE_MILLIS) {
      error =
          "no running ingest node has --connection %s=FILE"
              .formatted(
                  SourceService.findDeclaration(lake.getSchemas().schemas(), state)
                      .connectionName());
    }
    boolean isVerifying = state.verification() != null && state.verification().result() == null;
    boolean isCurrent =
        isStreaming
            && hasOwner
            && error == null
            && (health.readRowCount() == 0 || isVerifying)
            && ageMillis <= MAX_SILENCE_MILLIS;
    boolean isDropped = state.phase() == SourceState.Phase.DROPPING;
    if (isDropped && error != null) {
      error = "the source was dropped, but its database may still retain log for it: " + error;
    }
    return new SourceStatus(
        isDropped ? state.sourceId() : state.tables().name(),
        state.hasStopped() || isDropped ? "stopped" : isStreaming ? "streaming" : "copying",
        error,
        health.lagMillis() + (isCurrent ? 0 : ageMillis),
        health.retainedLogBytes(),
        health.readRowCount(),
        owner != null && hasOwner ? owner.nodeId() : null,
        state.progress().snapshotId(),
        SourceService.formatResourcePrefix(lakeId, state),
        state.verification());
  }
}
