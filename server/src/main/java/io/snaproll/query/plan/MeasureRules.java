package io.snaproll.query.plan;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.RequestException;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.schema.Measure;
import io.snaproll.schema.View;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a query's measures are exact under its grouping, and which cells they need. A
 * dimension is <em>merged</em> if one result row can cover several of its values.
 *
 * @param filters one for each stored dimension
 */
record MeasureRules(View view, ResultShape shape, @Nullable DimensionFilter[] filters) {
  private static final DimensionFilter IS_NULL =
      new DimensionFilter.ValueList(new DimensionValue[] {DimensionValue.NULL});
  private static final DimensionFilter IS_ZERO =
      new DimensionFilter.ValueList(new DimensionValue[] {DimensionValue.ofNumber(0)});

  /**
   * Returns if every measure of the result is exact, and has one unit in each row.
   *
   * @throws RequestException with the reason and the remedy
   */
  void checkMeasures() {
    int unitIndex = view.unitDimensionIndex();
    boolean mergesUnits = unitIndex >= 0 && !shape.isConstantInRow(view, filters, unitIndex);
    for (Measure measure : shape.layout().measures()) {
      if (mergesUnits && measure.hasUnit()) {
        String unit = view.dimensions().get(unitIndex).name();
        throw createError(
            "it would add values of different units; group by %s or filter %s to one value"
                .formatted(unit, unit));
      }
      if (needsDimensions(measure) && !listMissingDimensions(measure).isEmpty()) {
        throw createError(describeInexactMeasure(measure));
      }
    }
  }

  /** Sets the filter of the hidden dimension, if the view has one. */
  void addHiddenFilter() {
    int rangeIndex = view.rangeDimensionIndex();
    if (view.dimensions().isEmpty()) {
      filters[0] = IS_ZERO;
    } else if (rangeIndex >= 0 && !countsOverRange()) {
      filters[filters.length - 1] = IS_NULL;
    } else if (rangeIndex >= 0 && filters[rangeIndex] instanceof DimensionFilter.Range range) {
      filters[filters.length - 1] = new DimensionFilter.NullOr(range);
    }
  }

  private boolean countsOverRange() {
    for (Measure measure : shape.layout().measures()) {
      if (measure.rule() == Measure.Rule.DISTINCT_COUNT) {
        return isMerged(view.rangeDimensionIndex());
      }
    }
    return false;
  }

  private static boolean needsDimensions(Measure measure) {
    return measure.rule() == Measure.Rule.DISTINCT_COUNT || measure.rule() == Measure.Rule.NONE;
  }

  /** Returns the merged dimensions over which {@code measure} cannot be combined. */
  private List<String> listMissingDimensions(Measure measure) {
    return IntStream.range(0, view.dimensions().size())
        .filter(i -> needsDimensions(measure) && isMerged(i))
        .filter(i -> !allowsRange(measure, i) || filters[i] instanceof DimensionFilter.ValueList)
        .mapToObj(i -> view.dimensions().get(i).name())
        .toList();
  }

  private boolean allowsRange(Measure measure, int dimensionIndex) {
    return measure.rule() == Measure.Rule.DISTINCT_COUNT
        && dimensionIndex == view.rangeDimensionIndex();
  }

  private boolean isMerged(int dimensionIndex) {
    return !shape.isConstantInRow(view, filters, dimensionIndex)
        && !(filters[dimensionIndex] instanceof DimensionFilter.Range(var lower, var upper)
            && lower != null
            && lower.equals(upper));
  }

  private String describeInexactMeasure(Measure measure) {
    List<String> missingNames = listMissingDimensions(measure);
    String missing = String.join(" and ", missingNames);
    StringBuilder reason =
        new StringBuilder(
            measure.rule() == Measure.Rule.DISTINCT_COUNT
                ? "%s is a distinct count, and a value may occur under several values of %s"
                    .formatted(measure.name(), missing)
                : "%s is computed for each group of the view, and has no value over several values of %s"
                    .formatted(measure.name(), missing));
    reason.append("; group by %s, or filter to one value".formatted(missing));
    int rangeIndex = view.rangeDimensionIndex();
    if (allowsRange(measure, rangeIndex) && rangeIndex >= 0) {
      String name = view.dimensions().get(rangeIndex).name();
      if (missingNames.contains(name)) {
        reason.append(", or to one range with %s.gte and %s.lte".formatted(name, name));
      }
    }
    List<String> exactNames =
        Arrays.stream(shape.layout().measures())
            .filter(other -> listMissingDimensions(other).isEmpty())
            .map(Measure::name)
            .toList();
    if (!exactNames.isEmpty()) {
      reason
          .append(", or read the other measures with measures=")
          .append(String.join(",", exactNames));
    }
    return reason.toString();
  }

  private RequestException createError(String reason) {
    return QueryBuilder.createError("group_by", ResultColumn.joinNames(shape.groupBy()), reason);
  }
}
