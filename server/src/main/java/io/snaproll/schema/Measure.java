package io.snaproll.schema;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * An aggregate of a view. Shards add the accumulators of a cell whatever the {@code rule}, which
 * says how the measure follows from them, and how the cells of a coarser group combine. Unless
 * {@code nonNullCountIndex} is -1, the value is NULL when that accumulator is 0. {@code type} gives
 * the scale; a sum can exceed 64 bits.
 *
 * @param isCount whether it counts rows or values, and so has no unit
 */
public record Measure(
    String name,
    ColumnType type,
    Rule rule,
    int accumulatorIndex,
    int nonNullCountIndex,
    boolean isCount) {
  /** The number of digits that an average has beyond the scale of its argument. */
  public static final int AVERAGE_EXTRA_SCALE = 6;

  /** How the cells of a group combine. */
  public enum Rule {
    /** A SUM or a COUNT: the sum of the accumulator. */
    SUM,

    /**
     * The sum of the accumulator over the sum of the non-NULL count, rounded half away from zero.
     * The accumulator has {@link Measure#AVERAGE_EXTRA_SCALE} digits fewer than the type.
     */
    AVERAGE,

    /** A cell's accumulator is its value, of 64 bits, and its non-NULL count is 0 or 1. */
    MINIMUM,

    /** Stored like {@link #MINIMUM}. */
    MAXIMUM,

    /** Exact for one cell, and over a range of {@link View#rangeDimensionIndex}. */
    DISTINCT_COUNT,

    /** Stored like {@link #MINIMUM}, and exact only for one cell. */
    NONE
  }

  @JsonIgnore
  public boolean isExtreme() {
    return rule == Rule.MINIMUM || rule == Rule.MAXIMUM;
  }

  /** Returns whether the value is in the view's unit, if the view has a unit dimension. */
  public boolean hasUnit() {
    return !isCount && type.isNumeric();
  }
}
