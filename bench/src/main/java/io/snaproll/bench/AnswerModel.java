package io.snaproll.bench;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the views of a workload must hold after the events applied so far. The result depends on the
 * set of events and not on their order. Not thread-safe.
 */
interface AnswerModel {
  void applyEvents(long[] events);

  /** The current groups of every view. */
  List<ViewModel> getViews();

  List<List<@Nullable Object>> computeRows(Tile tile);

  default List<String> getColumnNames(Tile tile) {
    return ViewModel.listColumnNames(tile.type().getGroupBy(), tile.type().view.measureNames);
  }
}
