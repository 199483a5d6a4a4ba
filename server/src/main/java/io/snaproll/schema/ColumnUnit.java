package io.snaproll.schema;

/** The unit of the amounts in one column of a view. */
public sealed interface ColumnUnit {
  /** Each row has the unit in the dimension {@code dimensionIndex}. */
  record Dimension(int dimensionIndex) implements ColumnUnit {}

  /** All rows have the unit {@code name}. */
  record Constant(String name) implements ColumnUnit {}

  /** The unit varies between rows, and the view's unit column does not have it. */
  record Unknown() implements ColumnUnit {}
}
