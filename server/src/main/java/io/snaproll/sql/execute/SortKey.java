package io.snaproll.sql.execute;

import static java.util.Objects.requireNonNull;

import io.snaproll.sql.value.Values;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** A column of an order. Immutable. */
public record SortKey(int column, boolean isDescending, boolean hasNullsFirst) {
  /** Returns longs that ascend as the rows do. NULL is the lowest or the highest long. */
  long[] computeRanks(Vector values, Execution execution) {
    long[] longs = values.isBoxed ? rankObjects(values, execution) : values.longs;
    long[] ranks = execution.allocateLongs(longs.length);
    for (int row = 0; row < ranks.length; row++) {
      if (longs[row] == Vector.NULL) {
        ranks[row] = hasNullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
      } else {
        ranks[row] = isDescending ? -longs[row] : longs[row];
        var _ = Vector.checkNotNull(~ranks[row]);
      }
    }
    return ranks;
  }

  private static long[] rankObjects(Vector values, Execution execution) {
    Grouping groups = Grouping.of(values, execution);
    Vector distinct = values.select(groups.listFirstRows(execution), execution);
    int[] ids = Selections.findNulls(distinct, false, execution);
    IntArrays.mergeSort(
        ids,
        (left, right) -> {
          execution.checkActivePeriodically();
          return Values.compare(
              requireNonNull(distinct.objects[left]), requireNonNull(distinct.objects[right]));
        });
    long[] ranksById = execution.allocateLongs(groups.groupCount());
    Arrays.fill(ranksById, Vector.NULL);
    for (int rank = 0; rank < ids.length; rank++) {
      ranksById[ids[rank]] = rank;
    }
    return Vector.ofLongs(values.type, ranksById).select(groups.ids(), execution).longs;
  }
}
