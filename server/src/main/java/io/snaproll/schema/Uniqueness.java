package io.snaproll.schema;

import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Proves from primary keys, GROUP BY and equalities that no two rows of a relation, among those
 * that pass some {@code conditions}, have the same {@code values}. Two NULLs are the same.
 */
final class Uniqueness {
  private static final Uniqueness WITH_CONSTANTS = new Uniqueness(true);
  private static final Uniqueness WITHOUT_CONSTANTS = new Uniqueness(false);

  /** Whether an equality with a constant can fix a column of a key. */
  private final boolean usesConstants;

  private Uniqueness(boolean usesConstants) {
    this.usesConstants = usesConstants;
  }

  static boolean isUnique(
      Relation relation, Collection<Expression> values, List<Expression> conditions) {
    return WITH_CONSTANTS.proveUnique(relation, values, conditions);
  }

  /**
   * For the inner join of the inputs of {@code mask}, under those conditions that read no other.
   */
  static boolean isUnique(
      JoinGraph graph,
      List<Field> fields,
      long mask,
      Collection<Expression> values,
      List<Expression> allConditions) {
    return WITH_CONSTANTS.proveUnique(graph, fields, mask, values, allConditions);
  }

  /** Returns whether {@code values} are a whole key, so that no constant needs to complete it. */
  static boolean isWholeKey(
      Relation relation, Collection<Expression> values, List<Expression> conditions) {
    return WITHOUT_CONSTANTS.proveUnique(relation, values, conditions);
  }

  private boolean proveUnique(
      Relation relation, Collection<Expression> values, List<Expression> conditions) {
    Set<Expression> fixed =
        new Equalities(relation.fields(), conditions)
            .findDeterminedValues(values, value -> usesConstants && Expressions.isConstant(value));
    return switch (relation) {
      case Relation.TableRows(Table table, _) ->
          table.keyColumnIndexes().stream().map(Slot::new).allMatch(fixed::contains);
      case Relation.Select select -> {
        List<Expression> columns = Term.listExpressions(select.values());
        yield proveUnique(
            select.input(),
            Expressions.substituteSlots(fixed, columns),
            FlatSelect.combineFilters(select, conditions));
      }
      case Relation.Group group -> {
        FlatSelect keys =
            FlatSelect.flatten(group.input(), List.of(), Term.listExpressions(group.keys()));
        List<Expression> fixedKeys =
            IntStream.range(0, group.keys().size())
                .filter(i -> fixed.contains(new Slot(i)))
                .mapToObj(keys.values()::get)
                .toList();
        yield keys.values().stream()
            .allMatch(
                key ->
                    fixedKeys.contains(key)
                        || Expressions.isConstant(key)
                        || isDeterminedByPrimaryKey(keys.base(), key, fixedKeys));
      }
      case Relation.Rank rank -> isUniqueRank(rank, fixed, conditions);
      case Relation.Union union -> isUniqueUnion(union, fixed);
      case Relation.Join join -> {
        JoinGraph graph = new JoinGraph(join);
        yield switch (join.type()) {
          case INNER ->
              proveUnique(
                  graph,
                  join.fields(),
                  graph.getFullMask(),
                  fixed,
                  Expressions.concat(conditions, graph.conditions));
          case LEFT -> isUniqueLeftJoin(join, graph, fixed, conditions);
          case FULL -> isUniqueFullJoin(graph, fixed);
        };
      }
    };
  }

  private boolean proveUnique(
      JoinGraph graph,
      List<Field> fields,
      long mask,
      Collection<Expression> values,
      List<Expression> allConditions) {
    List<Expression> conditions =
        allConditions.stream().filter(condition -> graph.readsOnly(condition, mask)).toList();
    Equalities equalities = new Equalities(fields, conditions);
    Map<Integer, List<Expression>> triedValues = new HashMap<>();
    long fixedMask = 0;
    for (long previousMask = -1; fixedMask != previousMask; ) {
      long knownMask = fixedMask;
      previousMask = knownMask;
      Set<Expression> fixed =
          equalities.findDeterminedValues(
              values,
              value ->
                  (graph.findMask(value) & ~knownMask) == 0
                      && (usesConstants || !Expressions.isConstant(value)));
      for (int i = 0; i < graph.inputs.size(); i++) {
        List<Expression> inputValues = graph.localize(fixed, i);
        if ((mask & ~fixedMask & (1L << i)) != 0
            && !inputValues.equals(triedValues.put(i, inputValues))
            && proveUnique(graph.inputs.get(i), inputValues, graph.localize(conditions, i))) {
          fixedMask |= 1L << i;
        }
      }
    }
    return fixedMask == mask;
  }

  /**
   * Returns whether {@code value} is a column of a joined table whose primary key is in {@code
   * keys}.
   */
  static boolean isDeterminedByPrimaryKey(
      Relation relation, Expression value, List<Expression> keys) {
    if (!(value instanceof Slot(int columnIndex))) {
      return false;
    }
    if (relation instanceof Relation.Join join) {
      int offset = join.left().fields().size();
      return columnIndex < offset
          ? isDeterminedByPrimaryKey(join.left(), value, keys)
          : isDeterminedByPrimaryKey(
              join.right(),
              new Slot(columnIndex - offset),
              keys.stream().map(key -> Expressions.shiftSlots(key, -offset)).toList());
    }
    return relation instanceof Relation.TableRows && isUnique(relation, keys, List.of());
  }

  private boolean isUniqueRank(
      Relation.Rank rank, Set<Expression> fixed, List<Expression> conditions) {
    Slot rankSlot = new Slot(rank.input().fields().size());
    if (rank.function() == ViewPlan.RankFunction.ROW_NUMBER
        && new Equalities(rank.fields(), conditions)
            .findDeterminedValues(fixed, Expressions::isConstant)
            .contains(rankSlot)
        && rank.partition().stream()
            .map(key -> key.expression().replace(v -> fixed.contains(v) ? Expressions.ZERO : null))
            .allMatch(Expressions::isConstant)) {
      return true;
    }
    Predicate<Expression> readsOnlyInput = value -> !value.contains(rankSlot::equals);
    return proveUnique(
        rank.input(),
        fixed.stream().filter(readsOnlyInput).toList(),
        conditions.stream().filter(readsOnlyInput).toList());
  }

  private boolean isUniqueLeftJoin(
      Relation.Join join, JoinGraph graph, Set<Expression> fixed, List<Expression> conditions) {
    Set<Expression> matchedValues =
        new Equalities(join.fields(), graph.conditions)
            .findDeterminedValues(fixed, value -> graph.findMask(value) <= 1);
    return proveUnique(join.left(), graph.localize(fixed, 0), graph.localize(conditions, 0))
        && isUnique(join.right(), graph.localize(matchedValues, 1), List.of());
  }

  /** The two sides must be unique on keys that are never NULL, and their COALESCE be fixed. */
  private boolean isUniqueFullJoin(JoinGraph graph, Set<Expression> fixed) {
    List<Field> fields =
        Expressions.concat(graph.inputs.getFirst().fields(), graph.inputs.getLast().fields());
    List<Expression> keys = new ArrayList<>();
    for (Expression condition : graph.conditions) {
      List<List<Expression>> pairs = new Equalities(fields, List.of(condition)).listPairs();
      if (graph.findMask(condition) != graph.getFullMask()
          || pairs.stream().noneMatch(pair -> fixed.contains(new Call(Operator.COALESCE, pair, "")))
          || !pairs.getFirst().stream()
              .allMatch(key -> key instanceof Slot(int i) && !fields.get(i).nullable())) {
        return false;
      }
      keys.addAll(pairs.getFirst());
    }
    return IntStream.range(0, 2)
        .allMatch(i -> proveUnique(graph.inputs.get(i), graph.localize(keys, i), List.of()));
  }

  /** A fixed column must have another text literal in each input. */
  private boolean isUniqueUnion(Relation.Union union, Set<Expression> fixed) {
    List<FlatSelect> branches = FlatSelect.listBranches(union);
    return fixed.stream()
            .filter(Slot.class::isInstance)
            .anyMatch(
                slot ->
                    branches.stream()
                            .map(branch -> Expressions.findText(branch.expand(slot)))
                            .filter(Objects::nonNull)
                            .distinct()
                            .count()
                        == branches.size())
        && branches.stream()
            .allMatch(
                branch ->
                    proveUnique(
                        branch.base(),
                        Expressions.substituteSlots(fixed, branch.values()),
                        branch.filters()));
  }
}
