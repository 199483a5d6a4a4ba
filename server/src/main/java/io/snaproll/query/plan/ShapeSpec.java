package io.snaproll.query.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The grouping, the measures and the order that a caller asks for. Immutable. */
public sealed interface ShapeSpec {
  /** The values of the four parameters; null means every dimension, or every measure. */
  record Text(@Nullable String groupBy, @Nullable String measures, String orderBy, long offset)
      implements ShapeSpec {}

  /**
   * Each list has distinct columns, which are numbered through the dimensions and then the
   * measures. Unless {@code isGrouped}, {@code groupBy} has every dimension, and a view's equal
   * rows stay apart.
   */
  record Columns(
      List<Integer> groupBy, List<Integer> measures, List<Order> orderBy, boolean isGrouped)
      implements ShapeSpec {}

  /** One of the measures or a column of the grouping; NULL is last in either direction. */
  record Order(int columnIndex, boolean descending) {}
}
