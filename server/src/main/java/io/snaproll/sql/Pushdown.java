package io.snaproll.sql;

import java.util.List;

/**
 * The part of a SELECT that the query path answers. Immutable.
 *
 * @param prefix the view's name, {@code group_by} and {@code order_by}
 * @param needsOneUnit whether measures are aggregated without grouping by the unit dimension
 * @param takesLimit whether the first rows of the query are the first rows of the result
 */
record Pushdown(
    ViewRelation relation,
    String prefix,
    List<DimensionCondition> conditions,
    boolean needsOneUnit,
    boolean takesLimit) {

  /** Returns the text for {@link ServeService#parse}. {@code endRow} is OFFSET plus LIMIT. */
  String formatQuery(Frame frame, long endRow) {
    int unitIndex = relation.view().unitDimensionIndex();
    StringBuilder query = new StringBuilder(2 * prefix.length() + 128).append(prefix);
    boolean hasOneUnit = false;
    for (DimensionCondition condition : conditions) {
      boolean isUnit = condition.dimensionIndex() == unitIndex;
      condition.appendParameters(frame, isUnit, query);
      hasOneUnit |= isUnit && condition.listsValues() && condition.hasAtMostOneValue(frame);
    }
    if (needsOneUnit && !hasOneUnit) {
      String unit = relation.view().dimensions().get(unitIndex).name();
      throw SqlState.GROUPING_ERROR.createError(
          "the query would aggregate values of different units; group by %s or filter %s to one value"
              .formatted(unit, unit));
    }
    if (takesLimit && endRow < Long.MAX_VALUE) {
      query.append("&limit=").append(endRow);
    }
    return query.toString();
  }
}
