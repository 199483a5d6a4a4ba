package io.snaproll.sql;

import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.query.plan.ShapeSpec;
import java.util.List;

/**
 * The part of a SELECT that the query path answers. Immutable.
 *
 * @param needsOneUnit whether measures are aggregated without grouping by the unit dimension
 * @param takesLimit whether the first rows of the query are the first rows of the result
 */
record Pushdown(
    ViewRelation relation,
    ShapeSpec.Columns shape,
    List<DimensionCondition> conditions,
    boolean needsOneUnit,
    boolean takesLimit) {

  private static final int MAX_VALUE_BYTES = 1 << 20;

  /** Completes a query of the relation's view. {@code endRow} is OFFSET plus LIMIT. */
  Query buildQuery(QueryBuilder builder, Frame frame, long endRow) {
    int unitIndex = relation.view().unitDimensionIndex();
    boolean hasOneUnit = false;
    long valueBytes = 0;
    for (DimensionCondition condition : conditions) {
      boolean isUnit = condition.dimensionIndex() == unitIndex;
      for (DimensionCondition.Comparison comparison : condition.evaluate(frame, isUnit)) {
        valueBytes += Integer.BYTES + comparison.operand().countTextBytes();
        if (valueBytes > MAX_VALUE_BYTES) {
          throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
              "the values in WHERE take more than " + MAX_VALUE_BYTES + " bytes");
        }
        builder.addCondition(
            condition.dimensionIndex(), comparison.operator(), comparison.operand());
      }
      hasOneUnit |= isUnit && condition.listsValues() && condition.hasAtMostOneValue(frame);
    }
    if (needsOneUnit && !hasOneUnit) {
      String unit = relation.view().dimensions().get(unitIndex).name();
      throw SqlState.GROUPING_ERROR.createError(
          "the query would aggregate values of different units; group by %s or filter %s to one value"
              .formatted(unit, unit));
    }
    return builder.build(shape, takesLimit ? endRow : Long.MAX_VALUE);
  }
}
