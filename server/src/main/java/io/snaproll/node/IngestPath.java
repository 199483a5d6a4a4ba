package io.snaproll.node;

import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.IngestService;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.LoadStatus;
import io.snaproll.lake.Outcome;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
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
  private static final int MAX_FILE_CURSOR_COUNT = 7;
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

  /**
   * Commits {@code batches} only if the caller's load is at {@code previousPosition}. The same
   * commit sets the cursors of {@code fileId} to {@code filePosition}, wherever they are. Commas
   * separate the values of both. For {@code onlyWriterId}, see {@link CursorUpdate}.
   */
  public static CompletableFuture<Long> submitLoadChunk(
      Node node,
      Caller caller,
      List<RowBatch> batches,
      String loadId,
      @Nullable String previousPosition,
      String position,
      @Nullable String fileId,
      String filePosition,
      @Nullable String onlyWriterId) {
    CursorUpdate update =
        new CursorUpdate(
            formatCursorName(caller, loadId),
            previousPosition == null
                ? null
                : checkLoadValue("Load-Previous-Position", previousPosition),
            checkLoadValue("Load-Position", position),
            onlyWriterId == null
                ? null
                : formatCursorName(caller, checkLoadValue("Load-Only-Writer", onlyWriterId)));
    List<CursorUpdate> updates = new ArrayList<>(List.of(update));
    if (fileId != null) {
      updates.addAll(parseFileCursors(caller, fileId, filePosition));
    }
    Cluster cluster = node.getCluster();
    RequestException costRefusal = findCostRefusal(cluster.lake().schema(), batches);
    if (costRefusal != null) {
      return confirmConflict(cluster, updates, costRefusal);
    }
    return node.getIngest()
        .submit(batches, updates)
        .exceptionallyCompose(
            failure -> {
              RequestException refusal = RequestException.from(failure);
              if (refusal.code() != ErrorCode.CONFLICT) {
                throw refusal;
              }
              return confirmConflict(
                  cluster,
                  updates,
                  RequestException.unavailable(
                      "the load reached Load-Previous-Position too late; retry"));
            });
  }

  private static List<CursorUpdate> parseFileCursors(
      Caller caller, String idList, String positionList) {
    String[] ids = idList.split(",", -1);
    String[] positions = positionList.split(",", -1);
    if (ids.length != positions.length || ids.length > MAX_FILE_CURSOR_COUNT) {
      throw RequestException.invalid(
          "Load-File-Id has %d values and Load-File-Position has %d; the counts must be equal, and at most %d"
              .formatted(ids.length, positions.length, MAX_FILE_CURSOR_COUNT));
    }
    List<CursorUpdate> updates = new ArrayList<>();
    for (int i = 0; i < ids.length; i++) {
      updates.add(
          new CursorUpdate(
              formatCursorName(caller, checkLoadValue("Load-File-Id", ids[i])),
              null,
              checkLoadValue("Load-File-Position", positions[i])));
    }
    return updates;
  }

  /** Fails with the conflict at the end of the log, or without one with {@code otherRefusal}. */
  private static CompletableFuture<Long> confirmConflict(
      Cluster cluster, List<CursorUpdate> updates, RequestException otherRefusal) {
    return cluster
        .log()
        .syncOrFail()
        .thenApply(
            _ -> {
              Outcome.Refused conflict = cluster.state().findCursorConflict(updates);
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

  public static @Nullable String findLoadPosition(Node node, Caller caller, String loadId) {
    return node.getCluster().state().findCursorPosition(formatCursorName(caller, loadId));
  }

  public static LoadStatus getLoadStatus(Node node, Caller caller, String loadId) {
    return node.getCluster().state().getLoadStatus(formatCursorName(caller, loadId));
  }

  /** Returns the caller's load ids that have the prefix of those of releases 1 and 2. */
  public static List<String> listLegacyLoadIds(Node node, Caller caller) {
    return node
        .getCluster()
        .state()
        .findCursorPositions(formatCursorName(caller, "1-"))
        .keySet()
        .stream()
        .map(name -> name.substring(name.lastIndexOf('/') + 1))
        .toList();
  }

  private static String formatCursorName(Caller caller, String loadId) {
    caller.checkPermission(Permission.WRITE_EVENTS);
    return CursorUpdate.LOAD_PREFIX
        + caller.getPrincipal()
        + "/"
        + checkLoadValue("Load-Id", loadId);
  }

  private static String checkLoadValue(String name, String value) {
    if (!LOAD_VALUE.matcher(value).matches()) {
      throw RequestException.invalid(
          "%s %s does not match %s".formatted(name, ValueText.quote(value), LOAD_VALUE));
    }
    return value;
  }
}
