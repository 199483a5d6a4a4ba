package io.snaproll.sql;

import io.snaproll.query.execute.ResultRows;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.query.plan.ShapeSpec;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.RowSet;
import java.util.List;
import java.util.Set;

/**
 * The part of a SELECT that the query path answers. Immutable.
 *
 * @param unusedDimensionIndexes those that no expression of the result reads
 */
record Pushdown(
    ViewRelation relation,
    ShapeSpec.Columns shape,
    List<DimensionCondition> conditions,
    Set<Integer> unusedDimensionIndexes) {

  private static final int MAX_VALUE_BYTES = 1 << 20;

  /** Completes a query of the relation's view. {@code endRow} is OFFSET plus LIMIT. */
  Query buildQuery(QueryBuilder builder, Frame frame, long endRow) {
    int unitIndex = relation.view().unitDimensionIndex();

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
    }
    builder.setUnusedDimensions(unusedDimensionIndexes);
    return builder.build(shape, endRow);
  }

  /** Returns whether the query path can answer it with the parameters of {@code frame}. */
  boolean canRun(Frame frame) {
    for (DimensionCondition condition : conditions) {
      if (relation.isChar(condition.dimensionIndex()) && condition.hasPaddedOperand(frame)) {
        return false;
      }
    }
    return separatesUnits(frame);
  }

  /** Returns whether each row has one unit; the query path refuses any other query. */
  private boolean separatesUnits(Frame frame) {
    int unitIndex = relation.view().unitDimensionIndex();
    return unitIndex < 0
        || shape.groupBy().contains(unitIndex)
        || conditions.stream()
            .anyMatch(
                condition ->
                    condition.dimensionIndex() == unitIndex
                        && condition.listsValues()
                        && condition.hasAtMostOneValue(frame));
  }

  /** Returns the tile's groups. Without GROUP BY there is one, even of no rows. */
  RowSet wrapRows(ResultRows rows) {
    return rows.rowCount() == 0 && shape.groupBy().isEmpty()
        ? RowSet.createNullRow(relation.columns().size())
        : relation.wrap(rows);
  }
}
