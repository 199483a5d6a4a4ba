package io.snaproll.rollup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;

/** Groups series indexes into arrays of at most {@link TableReader#SERIES_BATCH_SIZE}. */
final class SeriesBatcher {
  private final IntArrayList batch = new IntArrayList();
  private final Consumer<int[]> action;

  SeriesBatcher(Consumer<int[]> action) {
    this.action = action;
  }

  void addSeries(int seriesIndex) {
    batch.add(seriesIndex);
    if (batch.size() == TableReader.SERIES_BATCH_SIZE) {
      flushBatch();
    }
  }

  void flushBatch() {
    if (!batch.isEmpty()) {
      action.accept(batch.toIntArray());
      batch.clear();
    }
  }
}
