package io.snaproll.dataflow;

import io.snaproll.schema.View;
import java.io.IOException;

/**
 * What the log says about the backfills and restatements of one snapshot. The views that share a
 * join get equal answers.
 */
public interface RestatementSchedule {
  /** Returns whether a backfill has yet to send some rows of the view's tables. */
  boolean isScanning(View view);

  /** Returns whether the snapshot has a step of the view's backfill. */
  boolean hasBackfillStep(View view);

  /** Returns the pairs by which a restatement that an earlier snapshot began may advance. */
  long readStepPairCount(View view) throws IOException;
}
