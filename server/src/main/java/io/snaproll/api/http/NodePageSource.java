package io.snaproll.api.http;

import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.node.Node;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.query.push.PageSource;
import io.snaproll.query.push.PageVersion;
import io.snaproll.runtime.RequestContext;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives subscriptions the reads and the health of a serving node. Thread-safe. */
final class NodePageSource implements PageSource {
  private static final long READINESS_INTERVAL_MILLIS = 250;

  private final Node node;
  private final ServeService serve;
  private final LogFollower log;
  private final String nodeId;
  private final LongSupplier monotonicMillis;

  // Guarded by this.
  private long readinessCheckMillis;
  private long readyMillis;

  NodePageSource(
      Node node, ServeService serve, LogFollower log, String nodeId, LongSupplier monotonicMillis) {
    this.node = node;
    this.serve = serve;
    this.log = log;
    this.nodeId = nodeId;
    this.monotonicMillis = monotonicMillis;
    readyMillis = monotonicMillis.getAsLong();
    readinessCheckMillis = readyMillis - READINESS_INTERVAL_MILLIS;
  }

  @Override
  public CompletableFuture<PageVersion> readPage(
      List<Query> queries,
      long minSnapshotId,
      long preferredSnapshotId,
      OptionalLong maxStalenessMillis,
      Executor executor,
      RequestContext context) {
    long snapshotId =
        preferredSnapshotId > minSnapshotId && serve.canRead(queries, preferredSnapshotId)
            ? preferredSnapshotId
            : minSnapshotId;
    ReadOptions options =
        new ReadOptions(
            snapshotId, OptionalLong.empty(), Optional.empty(), maxStalenessMillis, false);
    return serve.readAndEncode(
        queries,
        options,
        executor,
        () -> context,
        (answer, _) -> EventEncoder.encodeVersion(answer));
  }

  @Override
  public long getServedSnapshotId() {
    return serve.getServedSnapshotId();
  }

  @Override
  public long getStalenessMillis(long snapshotId) {
    return log.getStalenessMillis(snapshotId);
  }

  @Override
  public boolean canRead(Query query, long snapshotId) {
    return serve.canRead(List.of(query), snapshotId);
  }

  @Override
  public @Nullable RequestException findNodeRefusal(long maxUnreadyMillis) {
    String reason = null;
    if (node.isLeaving()) {
      reason = "is drained or shutting down";
    } else if (measureUnreadyMillis() > maxUnreadyMillis) {
      reason = "is catching up, stale or partitioned";
    }
    return reason == null
        ? null
        : new RequestException(
            ErrorCode.UNAVAILABLE,
            "node %s %s; subscribe on another node".formatted(nodeId, reason));
  }

  private synchronized long measureUnreadyMillis() {
    long nowMillis = monotonicMillis.getAsLong();
    if (nowMillis - readinessCheckMillis >= READINESS_INTERVAL_MILLIS) {
      readinessCheckMillis = nowMillis;
      if (node.isWarmingUp() || node.isReadyForRequests()) {
        readyMillis = nowMillis;
      }
    }
    return nowMillis - readyMillis;
  }
}
