package io.snaproll.query.execute;

import org.jspecify.annotations.Nullable;

/** The rows of an export, in batches that follow each other. One thread at a time uses it. */
public interface RowSource {
  /** Returns null after the last batch. A batch is valid until the next call. */
  @Nullable OrderedRows readBatch();
}
