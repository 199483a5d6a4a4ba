package io.snaproll.query.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The grouping and the order that a caller asks for. Immutable. */
public sealed interface ShapeSpec {
  /** The values of the two parameters; a null {@code groupBy} means every dimension. */
  record Text(@Nullable String groupBy, String orderBy) implements ShapeSpec {}

  /**
   * Each list has distinct columns, which are numbered through the dimensions and then the
   * measures.
   */
  record Columns(List<Integer> groupBy, List<Order> orderBy) implements ShapeSpec {}

  /** A measure or a column of the grouping; NULL is last in either direction. */
  record Order(int columnIndex, boolean descending) {}
}
