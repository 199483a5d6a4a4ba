package io.snaproll.server;

import io.snaproll.access.Caller;
import io.snaproll.access.Permission;
import io.snaproll.common.RequestException;
import io.snaproll.schema.RowBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The one way from any protocol to a commit of events. It checks the caller's role and gives each
 * principal idempotency keys of its own, so that none can block or probe those of another.
 */
final class IngestPath {
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 1_024;

  private IngestPath() {}

  /** Commits {@code batches} atomically and returns the id of their snapshot. */
  static CompletableFuture<Long> submit(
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
    String scopedKey = idempotencyKey == null ? null : caller.getPrincipal() + "/" + idempotencyKey;
    return node.getIngest().submit(batches, scopedKey, bodyDigest);
  }
}
