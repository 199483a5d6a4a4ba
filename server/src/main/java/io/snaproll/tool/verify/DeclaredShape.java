package io.snaproll.tool.verify;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Formula;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Relation;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** Returns whether it {@link #hasKeyDimensions}, and HAVING is absent. */
  boolean canRegroup() {
    return hasKeyDimensions()
        && selects.stream().allMatch(select -> select.filter().formula().equals(TRUE));
  }

  /** Returns whether there are dimensions, and they are the keys of GROUP BY. */
  boolean hasKeyDimensions() {
    List<Integer> indexes =
        IntStream.range(0, view.dimensions().size())
            .map(this::findSourceIndex)
            .sorted()
            .boxed()
            .toList();
    return source instanceof Relation.Group group
        && !indexes.isEmpty()
        && indexes.equals(IntStream.range(0, group.keys().size()).boxed().toList());
  }

  /**
   * Returns the relation in which a dimension is always NULL. It requires {@link
   * #hasKeyDimensions}.
   */
  Relation regroupWithout(int dimensionIndex) {
    Relation.Group group = (Relation.Group) source;
    List<Term> keys = new ArrayList<>(group.keys());
    int keyIndex = findSourceIndex(dimensionIndex);
    Term key = keys.get(keyIndex);
    keys.set(
        keyIndex,
        new Term(key.expression(), new Formula.Constant(key.field().type(), null), key.field()));
    Relation relation =
        new Relation.Group(
            canRegroup() ? group.input() : joinPassingGroups(group), keys, group.aggregates());
    for (Relation.Select select : selects.reversed()) {
      relation = new Relation.Select(relation, createCondition(TRUE), select.values());
    }
    return relation;
  }

  /** Returns the rows of the groups that pass HAVING, with the view's columns appended. */
  private Relation joinPassingGroups(Relation.Group group) {
    List<Field> inputFields = group.input().fields();
    List<Formula> equalities = new ArrayList<>();
    for (int i = 0; i < view.dimensions().size(); i++) {
      Term key = group.keys().get(findSourceIndex(i));
      Formula dimension =
          new Formula.ColumnValue(key.field().type(), Term.nameColumn(inputFields.size() + i));
      equalities.add(
          new Formula.Infix(
              ColumnType.BOOLEAN, "IS NOT DISTINCT FROM", List.of(key.formula(), dimension)));
    }
    Relation passingGroups = view.relation();
    return new Relation.Join(
        JoinType.INNER,
        group.input(),
        passingGroups,
        createCondition(new Formula.Infix(ColumnType.BOOLEAN, "AND", equalities)),
        Stream.concat(inputFields.stream(), passingGroups.fields().stream()).toList());
  }

  /** A recompute reads only the formula of a condition, so any term can have it. */
  private Term createCondition(Formula formula) {
    Term filter = selects.getFirst().filter();
    return new Term(filter.expression(), formula, filter.field());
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
