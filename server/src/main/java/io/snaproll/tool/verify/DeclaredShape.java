package io.snaproll.tool.verify;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Formula;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Relation;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a view's groups combine, as its declaration implies. The rules of {@link View#measures} are
 * the planner's, so a recompute must not use them. Immutable.
 */
final class DeclaredShape {
  private static final Formula TRUE = new Formula.Constant(ColumnType.BOOLEAN, 1L);

  private final View view;

  /** The selections above {@link #source}, from the root down. */
  private final List<Relation.Select> selects = new ArrayList<>();

  private final Relation source;

  DeclaredShape(View view) {
    this.view = view;
    Relation relation = view.relation();
    while (relation instanceof Relation.Select select) {
      selects.add(select);
      relation = select.input();
    }
    source = relation;
  }

  /** Returns each table once, with the most columns that any of its uses has. */
  static Collection<Table> listTables(Relation relation) {
    return relation
        .streamTables()
        .collect(
            Collectors.toMap(
                Table::id,
                table -> table,
                (first, second) ->
                    first.columns().size() < second.columns().size() ? second : first,
                TreeMap::new))
        .values();
  }

  /** Returns whether the view's results for parts of one table add up to its result. */
  boolean isAdditive() {
    List<Measure> sums = listMeasures(EnumSet.of(Aggregate.Function.COUNT, Aggregate.Function.SUM));
    if (!canRegroup() || sums.isEmpty() || !sums.equals(view.measures())) {
      return false;
    }
    Relation input = source.inputs().getFirst();
    while (input instanceof Relation.Select select) {
      input = select.input();
    }
    return input instanceof Relation.TableRows && view.declaration().parents().isEmpty();
  }

  /** Returns the measures that are a plain aggregate with one of {@code functions}. */
  List<Measure> listMeasures(Set<Aggregate.Function> functions) {
    return view.measures().stream()
        .filter(measure -> functions.contains(findFunction(measure)))
        .toList();
  }

  /** Returns null if the measure is an expression. */
  Aggregate.@Nullable Function findFunction(Measure measure) {
    int index = findSourceIndex(view.dimensions().size() + view.measures().indexOf(measure));
    return source instanceof Relation.Group group && index >= group.keys().size()
        ? group.aggregates().get(index - group.keys().size()).function()
        : null;
  }

  /** Returns whether there are dimensions, they are the keys of GROUP BY, and HAVING is absent. */
  boolean canRegroup() {
    List<Integer> indexes =
        IntStream.range(0, view.dimensions().size())
            .map(this::findSourceIndex)
            .sorted()
            .boxed()
            .toList();
    return source instanceof Relation.Group group
        && !indexes.isEmpty()
        && indexes.equals(IntStream.range(0, group.keys().size()).boxed().toList())
        && selects.stream().allMatch(select -> select.filter().formula().equals(TRUE));
  }

  /** Returns the relation in which a dimension is always NULL. It requires {@link #canRegroup}. */
  Relation regroupWithout(int dimensionIndex) {
    Relation.Group group = (Relation.Group) source;
    List<Term> keys = new ArrayList<>(group.keys());
    int keyIndex = findSourceIndex(dimensionIndex);
    Term key = keys.get(keyIndex);
    keys.set(
        keyIndex,
        new Term(key.expression(), new Formula.Constant(key.field().type(), null), key.field()));
    Relation relation = new Relation.Group(group.input(), keys, group.aggregates());
    for (Relation.Select select : selects.reversed()) {
      relation = new Relation.Select(relation, select.filter(), select.values());
    }
    return relation;
  }

  /** Returns the column of {@link #source} that a column of the view repeats, or -1. */
  private int findSourceIndex(int columnIndex) {
    int index = columnIndex;
    for (Relation.Select select : selects) {
      if (!(select.values().get(index).formula() instanceof Formula.ColumnValue column)) {
        return -1;
      }
      index = column.parseIndex();
    }
    return index;
  }
}
