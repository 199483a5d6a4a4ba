package io.snaproll.schema;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a view's declaration says about its columns, and no plan stores. A column's index counts the
 * dimensions, and then the measures. Immutable.
 *
 * @param selectOrder the columns in the order of the SELECT list
 * @param unitDimensionIndex as {@link View#unitDimensionIndex}, which is -1 in a plan of release 4
 *     or earlier whose unit comes from a parent without measures
 * @param unitsByColumn has the columns that are amounts
 */
public record DeclaredColumns(
    List<Integer> selectOrder, int unitDimensionIndex, Map<Integer, ColumnUnit> unitsByColumn) {
  /** Returns the column at a position of the SELECT list, which starts at 0. */
  public int getColumn(int position) {
    return selectOrder.get(position);
  }

  public int getPosition(int column) {
    return selectOrder.indexOf(column);
  }

  static DeclaredColumns describe(View view) {
    List<String> names = view.listColumnNames();
    if (view.findRowKey() != null || !view.isListed()) {
      return new DeclaredColumns(IntStream.range(0, names.size()).boxed().toList(), -1, Map.of());
    }
    ViewDeclaration declaration = view.declaration();
    List<String> declaredNames = Lists.transform(declaration.relation().columns(), Column::name);
    UnitLineage lineage = CompilerThread.runCompiler(() -> new UnitLineage(declaration));
    int declaredUnitIndex = lineage.getUnitColumnIndex();
    int unitIndex =
        declaredUnitIndex < 0 ? -1 : view.findDimensionIndex(declaredNames.get(declaredUnitIndex));
    Map<Integer, ColumnUnit> unitsByColumn = new HashMap<>();
    for (int i = 0; i < names.size(); i++) {
      ColumnUnit unit = lineage.findColumnUnit(declaredNames.indexOf(names.get(i)), unitIndex);
      if (unit != null) {
        unitsByColumn.put(i, unit);
      }
    }
    return new DeclaredColumns(
        IntStream.range(0, names.size())
            .boxed()
            .sorted(Comparator.comparingInt(i -> declaredNames.indexOf(names.get(i))))
            .toList(),
        unitIndex,
        Map.copyOf(unitsByColumn));
  }
}
