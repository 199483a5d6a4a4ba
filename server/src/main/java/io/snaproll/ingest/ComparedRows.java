package io.snaproll.ingest;

import io.snaproll.lake.CommitCondition;
import io.snaproll.schema.RowBatch;
import java.util.concurrent.CompletableFuture;

/** Rows that a comparison with their table has selected, and that commit only while it holds. */
public interface ComparedRows {
  /** Returns the same instance for as long as the selection is the same. */
  RowBatch getRows();

  CommitCondition getCondition();

  /** Advances the comparison to this node's newest snapshot. No other call may overlap it. */
  CompletableFuture<Void> updateComparison();
}
