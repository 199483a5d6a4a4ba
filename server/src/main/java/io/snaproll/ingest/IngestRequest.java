package io.snaproll.ingest;

import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.SourceCommit;
import io.snaproll.schema.RowBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A validated request that waits for its snapshot id.
 *
 * @param compared replaces {@code batches} whenever its comparison is updated
 * @param sizeBytes the estimated heap that the request occupies
 * @param submitMillis monotonic time
 */
record IngestRequest(
    List<RowBatch> batches,
    @Nullable String idempotencyKey,
    long bodyDigest,
    List<CursorUpdate> cursorUpdates,
    @Nullable SourceCommit source,
    @Nullable ComparedRows compared,
    long rowCount,
    long sizeBytes,
    long submitMillis,
    CompletableFuture<Long> result) {
  IngestRequest withBatches(List<RowBatch> newBatches) {
    return new IngestRequest(
        newBatches,
        idempotencyKey,
        bodyDigest,
        cursorUpdates,
        source,
        compared,
        rowCount,
        sizeBytes,
        submitMillis,
        result);
  }

  /** Returns whether the log compares a position, and so may refuse the request's whole group. */
  boolean hasPosition() {
    return source != null || !cursorUpdates.isEmpty();
  }
}
