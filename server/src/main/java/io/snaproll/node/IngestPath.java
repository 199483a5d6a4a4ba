package io.snaproll.node;

import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.IngestService;
import io.snaproll.ingest.load.LoadChunk;
import io.snaproll.ingest.load.LoadService;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SourceCommit;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.ValueText;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The one way from any protocol to a commit of events. It checks the caller's role and gives each
 * principal idempotency keys and loads of its own, so that none can block or probe those of
 * another.
 */
public final class IngestPath {
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 1_024;
  private static final Pattern LOAD_VALUE = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  /**
   * Rows times views. Nothing later is visible until they are merged: about 11 processor seconds.
   */
  private static final long MAX_EVALUATION_COUNT = 40_000_000;

  private IngestPath() {}

  /** Commits {@code batches} atomically and returns the id of their snapshot. */
  public static CompletableFuture<Long> submit(
      Node node,
      Caller caller,
      List<RowBatch> batches,
      @Nullable String idempotencyKey,
      long bodyDigest) {
    caller.checkPermission(Permission.WRITE_EVENTS);
    if (idempotencyKey != null
        && (idempotencyKey.isEmpty() || idempotencyKey.length() > MAX_IDEMPOTENCY_KEY_LENGTH)) {
      throw RequestException.invalid(
          "Idempotency-Key has %d characters; expected 1 to %d"
              .formatted(idempotencyKey.length(), MAX_IDEMPOTENCY_KEY_LENGTH));
    }
    String scopedKey = idempotencyKey == null ? null : RequestKeys.scopeKey(caller, idempotencyKey);
    IngestService ingest = node.getIngest();
    Cluster cluster = node.getCluster();
    RequestException refusal = findCostRefusal(cluster.lake().schema(), batches);
    if (refusal == null) {
      return ingest.submit(batches, scopedKey, bodyDigest);
    }
    // An earlier attempt may have committed while its tables had fewer views.
    return cluster
        .log()
        .syncOrFail()
        .thenCompose(
            _ ->
                RequestKeys.isKeyCommitted(node, caller, idempotencyKey)
                    ? ingest.submit(batches, scopedKey, bodyDigest)
                    : CompletableFuture.failedFuture(refusal));
  }

  private static @Nullable RequestException findCostRefusal(Schema schema, List<RowBatch> batches) {
    long rowCount = 0;
    long evaluationCount = 0;
    for (RowBatch batch : batches) {
      rowCount += batch.rowCount();
      evaluationCount += (long) batch.rowCount() * schema.viewsOf(batch.table()).size();
    }
    return evaluationCount > MAX_EVALUATION_COUNT
            && rowCount > IngestService.MAX_SMALL_CHUNK_ROW_COUNT
        ? new RequestException(
            ErrorCode.TOO_LARGE,
            "the request's rows times their tables' views are %d, and the limit is %d; split it"
                .formatted(evaluationCount, MAX_EVALUATION_COUNT))
        : null;
  }

  /** Returns the update that moves one of the caller's loads. */
  public static CursorUpdate createLoadUpdate(
      Caller caller, String loadId, @Nullable String previousPosition, String position) {
    return new CursorUpdate(
        formatCursorName(caller, loadId),
        previousPosition == null
            ? null
            : checkLoadValue("Load-Previous-Position", previousPosition),
        checkLoadValue("Load-Position", position));
  }

  /** Commits all of {@code batches}, if the load is at the position that {@code update} expects. */
  public static CompletableFuture<Long> submitOrdered(
      Node node, Caller caller, List<RowBatch> batches, CursorUpdate update) {
    caller.checkPermission(Permission.WRITE_EVENTS);
    Cluster cluster = node.getCluster();
    RequestException costRefusal = findCostRefusal(cluster.lake().schema(), batches);
    if (costRefusal != null) {
      return confirmConflict(cluster, List.of(update), costRefusal);
    }
    return confirmPositionRefusal(
        cluster, List.of(update), node.getIngest().submit(batches, List.of(update)));
  }

  /** Like {@link #submitOrdered}, for only those rows that change the table. */
  public static CompletableFuture<LoadService.Commit> submitCompared(
      Node node, Caller caller, LoadChunk chunk) {
    caller.checkPermission(Permission.WRITE_EVENTS);
    String refusal = node.getCluster().state().getSources().findWriteRefusal(chunk.rows().table());
    if (refusal != null) {
      throw RequestException.invalid(refusal);
    }
    if (chunk.rows().rowCount() > IngestService.MAX_SMALL_CHUNK_ROW_COUNT) {
      throw new RequestException(
          ErrorCode.TOO_LARGE,
          "a request with Load-On-Conflict has %d rows, and the limit is %d; split it"
              .formatted(chunk.rows().rowCount(), IngestService.MAX_SMALL_CHUNK_ROW_COUNT));
    }
    return confirmPositionRefusal(
        node.getCluster(),
        chunk.listConditions(),
        node.getLoads()
            .loadChunk(chunk, (rows, updates) -> node.getIngest().submit(rows, updates)));
  }

  private static <T> CompletableFuture<T> confirmPositionRefusal(
      Cluster cluster, List<CursorUpdate> conditions, CompletableFuture<T> commit) {
    return commit.exceptionallyCompose(
        failure -> {
          RequestException refusal = RequestException.from(failure);
          if (refusal.code() != ErrorCode.CONFLICT) {
            throw refusal;
          }
          return confirmConflict(
              cluster,
              conditions,
              RequestException.unavailable(
                  "the request could not commit at Load-Previous-Position in time; retry"));
        });
  }

  /** Fails with the conflict at the end of the log, or without one with {@code otherRefusal}. */
  private static <T> CompletableFuture<T> confirmConflict(
      Cluster cluster, List<CursorUpdate> conditions, RequestException otherRefusal) {
    return cluster
        .log()
        .syncOrFail()
        .thenApply(
            _ -> {
              Outcome.Refused conflict = cluster.state().findCursorConflict(conditions);
              throw conflict == null
                  ? otherRefusal
                  : new RequestException(conflict.code(), conflict.detail());
            });
  }

  /** Commits with the authority of the operator who configured the topics. */
  public static CompletableFuture<Long> submitFromKafka(
      Node node, List<RowBatch> batches, List<CursorUpdate> updates) {
    return node.getIngest().submit(batches, updates);
  }

  /** Commits with the authority of the admin who created the source. */
  static CompletableFuture<Long> submitFromSource(
      Node node, List<RowBatch> batches, SourceCommit commit) {
    return node.getIngest().submit(batches, commit);
  }

  public static @Nullable String findLoadPosition(Node node, Caller caller, String loadId) {
    return node.getCluster().state().findCursorPosition(formatCursorName(caller, loadId));
  }

  private static String formatCursorName(Caller caller, String loadId) {
    caller.checkPermission(Permission.WRITE_EVENTS);
    return CursorUpdate.LOAD_PREFIX
        + caller.getPrincipal()
        + "/"
        + checkLoadValue("Load-Id", loadId);
  }

  public static String checkLoadValue(String name, String value) {
    if (!LOAD_VALUE.matcher(value).matches()) {
      throw RequestException.invalid(
          "%s %s does not match %s".formatted(name, ValueText.quote(value), LOAD_VALUE));
    }
    return value;
  }
}
