package io.snaproll.schema;

import java.util.List;

/**
 * A compiled source of a plan, other than a scan, with the flows of one view that read it.
 * Immutable and thread-safe.
 *
 * @param inputs the left and the right side of a join, or else one arrangement
 * @param rows the shape of the rows that {@code condition} and {@code flows} read
 * @param condition has the rest of a join's ON as its filter; otherwise it accepts every row
 * @param shardKeyIndex for a rank, the key column of {@link RankLineage#findShardKeyIndex}; else -1
 * @param planVersion see {@link ViewPlan#version}
 */
public record BoundOperator(
    ViewPlan.Source source,
    List<Arrangement> inputs,
    Table rows,
    Projection condition,
    List<Projection> flows,
    int shardKeyIndex,
    int planVersion) {
  /** Returns whether {@link ViewPlan.Budgets} has the rules of plan version 2. */
  public boolean limitsOnlyDelay() {
    return planVersion > ViewPlan.RELEASE_4_VERSION;
  }

  public int stage() {
    return inputs.getFirst().stage();
  }
}
