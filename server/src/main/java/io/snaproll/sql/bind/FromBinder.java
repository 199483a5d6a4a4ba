package io.snaproll.sql.bind;

import static io.snaproll.sql.bind.Datums.requireSupport;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.snaproll.schema.View;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.execute.Join;
import io.snaproll.sql.execute.Operator;
import io.snaproll.sql.execute.Scalar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Binds the FROM and WHERE of one query level. A condition is applied as early as its inner joins
 * allow. These run in the written order, except that a relation with an equality comes before one
 * without. Immutable.
 *
 * @param scalars binds everything but the columns
 * @param relations returns the plan of a range table entry other than a join
 */
record FromBinder(QueryTree query, ScalarBinder scalars, Function<QueryTree, Operator> relations) {
  private static final int MAX_RELATION_COUNT = 48;
  private static final int INNER_JOIN = 0;
  private static final int LEFT_JOIN = 1;
  private static final int RIGHT_JOIN = 3;

  /** A plan, and where the columns of each range table entry start in its rows. */
  record Input(Operator plan, Map<Integer, Integer> offsetsByNumber, int columnCount) {}

  Input bindFrom() {
    requireSupport(query.getList("rtable").size() <= MAX_RELATION_COUNT, "so many relations");
    return bindInnerJoins(query.get("jointree"));
  }

  /** Returns the binder of expressions over the rows of {@code input}. */
  ScalarBinder createBinder(Input input) {
    return scalars.withColumns(
        column -> {
          requireSupport(column.is("VAR"), "an aggregate here");
          QueryTree definition = findAliasDefinition(column);
          return definition.equals(column)
              ? new Scalar.Column(
                  Datums.resolveType(column.getTypeOid()),
                  requireNonNull(input.offsetsByNumber.get(column.getInt("varno")))
                      + getColumnIndex(column))
              : createBinder(input).bind(definition);
        });
  }

  /** The scan of a view has the dimensions first, whatever the order of its SELECT list. */
  private int getColumnIndex(QueryTree column) {
    int position = column.getInt("varattno") - 1;
    View view = scalars.catalog().findView(query.getList("rtable").get(column.getInt("varno") - 1));
    return view == null ? position : view.getDeclaredColumns().getColumn(position);
  }

  /** Returns {@code column} itself unless it is a column of a join. */
  private QueryTree findAliasDefinition(QueryTree column) {
    requireSupport(column.getInt("varlevelsup") == 0, "a correlated subquery");
    requireSupport(column.getInt("varattno") > 0, "a whole row");
    QueryTree entry = query.getList("rtable").get(column.getInt("varno") - 1);
    return entry.has("joinaliasvars")
        ? entry.getList("joinaliasvars").get(column.getInt("varattno") - 1)
        : column;
  }

  private Input bindInnerJoins(QueryTree tree) {
    List<Input> inputs = new ArrayList<>();
    List<QueryTree> conditions = new ArrayList<>();
    collectInputs(tree, inputs, conditions);
    if (inputs.isEmpty()) {
      inputs.add(new Input(new Operator.Rows(List.of(List.of())), Map.of(), 0));
    }
    inputs.replaceAll(
        input -> {
          List<QueryTree> own = takeConditions(conditions, input.offsetsByNumber.keySet());
          return own.isEmpty()
              ? input
              : new Input(
                  new Operator.Filter(input.plan, createBinder(input).bindAll(own)),
                  input.offsetsByNumber,
                  input.columnCount);
        });
    Input result = inputs.removeFirst();
    while (!inputs.isEmpty()) {
      Input left = result;
      int index =
          Iterables.indexOf(
              inputs,
              other ->
                  conditions.stream().anyMatch(test -> !findKeys(test, left, other).isEmpty()));
      Input right = inputs.remove(Math.max(0, index));
      Set<Integer> numbers = new HashSet<>(left.offsetsByNumber.keySet());
      numbers.addAll(right.offsetsByNumber.keySet());
      result = join(left, right, takeConditions(conditions, numbers), INNER_JOIN);
    }
    return result;
  }

  private void collectInputs(QueryTree tree, List<Input> inputs, List<QueryTree> conditions) {
    if (tree.is("RANGETBLREF")) {
      QueryTree entry = query.getList("rtable").get(tree.getInt("rtindex") - 1);
      inputs.add(
          new Input(
              relations.apply(entry),
              Map.of(tree.getInt("rtindex"), 0),
              entry.get("eref").getList("colnames").size()));
    } else if (tree.isOuterJoin()) {
      inputs.add(
          join(
              bindInnerJoins(tree.get("larg")),
              bindInnerJoins(tree.get("rarg")),
              tree.get("quals").listConjuncts(),
              tree.getInt("jointype")));
    } else {
      List<QueryTree> children =
          tree.is("JOINEXPR")
              ? List.of(tree.get("larg"), tree.get("rarg"))
              : tree.getList("fromlist");
      children.forEach(child -> collectInputs(child, inputs, conditions));
      conditions.addAll(tree.get("quals").listConjuncts());
    }
  }

  /** Removes and returns the conditions that read only the relations with {@code numbers}. */
  private List<QueryTree> takeConditions(List<QueryTree> conditions, Set<Integer> numbers) {
    List<QueryTree> taken =
        conditions.stream().filter(test -> numbers.containsAll(findRelations(test))).toList();
    conditions.removeAll(Set.copyOf(taken));
    return taken;
  }

  private Set<Integer> findRelations(QueryTree expression) {
    Set<Integer> numbers = new HashSet<>();
    for (QueryTree column : expression.findFreeColumns().keySet()) {
      QueryTree definition = findAliasDefinition(column);
      numbers.addAll(
          definition.equals(column) ? Set.of(column.getInt("varno")) : findRelations(definition));
    }
    return numbers;
  }

  /** Returns the operands of an equality that read {@code left} and {@code right}, or else none. */
  private List<QueryTree> findKeys(QueryTree condition, Input left, Input right) {
    if (condition.is("OPEXPR") && scalars.catalog().getOperatorName(condition).equals("=")) {
      List<QueryTree> operands = condition.getList("args");
      for (List<QueryTree> keys : List.of(operands, operands.reversed())) {
        if (readsOnly(keys.getFirst(), left) && readsOnly(keys.getLast(), right)) {
          return keys;
        }
      }
    }
    return List.of();
  }

  private boolean readsOnly(QueryTree expression, Input input) {
    Set<Integer> numbers = findRelations(expression);
    return !numbers.isEmpty() && input.offsetsByNumber.keySet().containsAll(numbers);
  }

  private Input join(Input left, Input right, List<QueryTree> conditions, int joinType) {
    Map<Integer, Integer> offsets = new HashMap<>(left.offsetsByNumber);
    right.offsetsByNumber.forEach(
        (number, offset) -> offsets.put(number, left.columnCount + offset));
    int columnCount = left.columnCount + right.columnCount;
    List<Scalar> leftKeys = new ArrayList<>();
    List<Scalar> rightKeys = new ArrayList<>();
    List<Scalar> others = new ArrayList<>();
    for (QueryTree condition : conditions) {
      List<QueryTree> keys = findKeys(condition, left, right);
      if (keys.isEmpty()) {
        others.add(createBinder(new Input(left.plan, offsets, columnCount)).bind(condition));
      } else {
        List<Scalar> aligned =
            Functions.alignOperands(
                createBinder(left).bindOperand(keys.getFirst()),
                createBinder(right).bindOperand(keys.getLast()));
        leftKeys.add(aligned.getFirst());
        rightKeys.add(aligned.getLast());
      }
    }
    boolean keepsLeft = joinType != INNER_JOIN && joinType != RIGHT_JOIN;
    boolean keepsRight = joinType != INNER_JOIN && joinType != LEFT_JOIN;
    return new Input(
        new Join(left.plan, right.plan, leftKeys, rightKeys, others, keepsLeft, keepsRight),
        offsets,
        columnCount);
  }
}
