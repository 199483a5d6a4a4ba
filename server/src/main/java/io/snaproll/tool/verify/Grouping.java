package io.snaproll.tool.verify;

import io.snaproll.schema.Column;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Relation;
import io.snaproll.schema.Relation.Aggregate.Function;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one answer that is compared.
 *
 * @param relation has one row for each of the answer's, or is null if the view's groups combine to
 *     those
 */
record Grouping(List<Column> dimensions, List<Measure> measures, @Nullable Relation relation) {
  private static final Set<Function> COMBINABLE_FUNCTIONS =
      EnumSet.of(Function.COUNT, Function.SUM, Function.MIN, Function.MAX);

  /**
   * Besides the groups, a cluster stores their totals over the shard column, and for a distinct
   * count the corrections that make it exact over time. So those are read too.
   */
  static List<Grouping> listGroupings(View view) {
    List<Grouping> groupings = new ArrayList<>();
    groupings.add(new Grouping(view.dimensions(), view.measures(), null));
    if (!view.dimensions().isEmpty()) {
      Set<Function> functions = EnumSet.copyOf(COMBINABLE_FUNCTIONS);
      if (new DeclaredShape(view).hasKeyDimensions()) {
        functions.add(Function.AVG);
      }
      addTotals(groupings, view, view.shardDimensionIndex(), functions);
    }
    if (view.rangeDimensionIndex() >= 0 && new DeclaredShape(view).canRegroup()) {
      addTotals(groupings, view, view.rangeDimensionIndex(), EnumSet.of(Function.COUNT_DISTINCT));
    }
    return groupings;
  }

  private static void addTotals(
      List<Grouping> groupings, View view, int droppedIndex, Set<Function> functions) {
    DeclaredShape shape = new DeclaredShape(view);
    List<Measure> measures = shape.listMeasures(functions);
    if (droppedIndex != view.unitDimensionIndex() && !measures.isEmpty()) {
      List<Column> dimensions = new ArrayList<>(view.dimensions());
      dimensions.remove(droppedIndex);
      boolean isCombinable = shape.listMeasures(COMBINABLE_FUNCTIONS).containsAll(measures);
      groupings.add(
          new Grouping(
              dimensions, measures, isCombinable ? null : shape.regroupWithout(droppedIndex)));
    }
  }
}
