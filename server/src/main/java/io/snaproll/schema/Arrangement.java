package io.snaproll.schema;

import java.util.List;

/**
 * The state of one input of operators, as {@link ViewPlan.Arrangement} describes it. The operator
 * buckets of {@code stage} divide it by the hash of the first {@code keyColumnCount} fields.
 *
 * @param accumulatorCount 1 for a plain arrangement, which has only the weight
 */
public record Arrangement(
    int id,
    int stage,
    int keyColumnCount,
    List<ViewPlan.SortOrder> sortOrders,
    List<Column> fields,
    boolean isGrouped,
    List<Measure> measures,
    int accumulatorCount,
    ViewPlan.Distribution distribution) {
  /** Returns the index of the first field that is neither a key nor a sort field. */
  public int getValueIndex() {
    return keyColumnCount + sortOrders.size();
  }

  /** Returns the number of columns that operators see. */
  public int countColumns() {
    return fields.size() + measures.size();
  }
}
