package io.snaproll.ingest.source;

import io.snaproll.schema.Schema;

/**
 * The sizes at which a source spills to disk and splits a commit. Bytes are estimates of heap.
 *
 * @param bufferBytes of the records that one buffer keeps in memory
 * @param commitRowCount of a commit without a gap. It also has at most {@code bufferBytes}.
 */
public record SourceLimits(long bufferBytes, int commitRowCount, int threadCount) {
  private static final long MAX_BUFFER_BYTES = 64 << 20;
  private static final int MAX_COMMIT_ROW_COUNT = 200_000;
  private static final int MAX_THREAD_COUNT = 4;

  /** A source has about four buffers at a time, so the sources share an eighth of the heap. */
  private static final int HEAP_DIVISOR = 32;

  /** Rows times views. No later snapshot is visible until they are merged. */
  private static final int MAX_EVALUATION_COUNT = 40_000_000;

  public static SourceLimits create(long heapBytes, Schema schema) {
    return new SourceLimits(
        Math.min(MAX_BUFFER_BYTES, heapBytes / HEAP_DIVISOR / Math.max(1, schema.sources().size())),
        Math.min(MAX_COMMIT_ROW_COUNT, MAX_EVALUATION_COUNT / Math.max(1, schema.views().size())),
        MAX_THREAD_COUNT);
  }

  boolean fitsCommit(long rowCount, long sizeBytes) {
    return rowCount <= commitRowCount && sizeBytes <= bufferBytes;
  }

  /** Returns whether a group of transactions, or one of the concurrent parts, is large enough. */
  boolean fillsPart(long rowCount, long sizeBytes) {
    return !fitsCommit(rowCount * MAX_THREAD_COUNT, sizeBytes * MAX_THREAD_COUNT);
  }
}
