package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What a plan computes, without its ids and without the columns and rows that its arrangements keep
 * for other views. It is a set of conditions, keys and outputs, in which each column is traced back
 * to a table. A <em>path</em> names one use of a source in the plan. One thread uses it.
 */
final class PlanSignature {
  /** Marks the filter that admits the rows of all views that share an arrangement. */
  static final String SHARED_FILTER_SQL = "the views' conditions";

  private final Map<Integer, ViewPlan.Arrangement> arrangementsById;

  /** Numbers each traced column. The signatures that are compared share it. */
  private final Map<List<?>, Integer> columnIds;

  private final Set<Object> elements = new HashSet<>();

  private PlanSignature(ViewPlan plan, Map<List<?>, Integer> columnIds) {
    this.columnIds = columnIds;
    arrangementsById = Maps.uniqueIndex(plan.arrangements(), ViewPlan.Arrangement::id);
    ViewPlan.Output output = plan.output();
    elements.add(
        List.of(
            output.dimensions(),
            Lists.transform(output.measures(), measure -> List.of(measure.name(), measure.rule())),
            output.shardDimensionIndex()));
    for (int i = 0; i < output.flows().size(); i++) {
      ViewPlan.Flow flow = output.flows().get(i);
      IntFunction<Expression> row = addFlow(flow, "output" + i);
      elements.add(List.of(i, traceAll(flow.columns(), row), traceAll(flow.addends(), row)));
    }
  }

  /** Returns whether the view has a plan of its own text. Needs a {@link CompilerThread}. */
  static boolean hasOwnPlan(DeclaredView view) {
    ViewSource source = view.source();
    ViewPlan stored = view.findPlan();
    if (stored == null || !source.needsPlan()) {
      return source.currentRows() != null || (stored == null && !source.needsPlan());
    }
    ArrangementPool pool = new ArrangementPool(1, stored.version());
    ViewPlan expected;
    try {
      expected =
          pool.createPlan(
              ViewPlanner.planView(
                  view.bindDeclaration(),
                  source.inputs().tables(),
                  pool,
                  source.createTermCompiler()));
    } catch (SchemaException _) {
      // The text has no plan over these inputs.
      return false;
    }
    Map<List<?>, Integer> columnIds = new HashMap<>();
    return new PlanSignature(stored, columnIds)
        .elements.equals(new PlanSignature(expected, columnIds).elements);
  }

  /** Returns the traced columns of the flow's source, by index. */
  private IntFunction<Expression> addFlow(ViewPlan.Flow flow, String path) {
    IntFunction<Expression> row =
        switch (flow.source()) {
          case ViewPlan.Scan scan -> index -> numberColumn(List.of(path, scan, index));
          case ViewPlan.Read(int id) -> addArrangement(id, path + "/read");
          case ViewPlan.Lag(int id) -> addArrangement(id, path + "/lag");
          case ViewPlan.Extreme(int id, boolean isGreatest) ->
              addArrangement(id, path + (isGreatest ? "/max" : "/min"));
          case ViewPlan.Rank rank ->
              addArrangement(rank.arrangementId(), path + "/" + rank.function() + rank.maxRank());
          case ViewPlan.Join join -> addJoin(join, path + "/" + join.type());
        };
    addConditions(flow.filter(), row);
    return row;
  }

  private IntFunction<Expression> addJoin(ViewPlan.Join join, String path) {
    IntFunction<Expression> left = addArrangement(join.leftId(), path + "/left");
    IntFunction<Expression> right = addArrangement(join.rightId(), path + "/right");
    ViewPlan.Arrangement leftInput = requireNonNull(arrangementsById.get(join.leftId()));
    int leftCount = leftInput.fields().size() + leftInput.measures().size();
    IntFunction<Expression> row =
        index -> index < leftCount ? left.apply(index) : right.apply(index - leftCount);
    addConditions(join.condition(), row);
    return row;
  }

  private IntFunction<Expression> addArrangement(int id, String path) {
    ViewPlan.Arrangement arrangement = requireNonNull(arrangementsById.get(id));
    List<List<Expression>> columnsByFlow = new ArrayList<>();
    for (ViewPlan.Flow flow : arrangement.flows()) {
      String flowPath = path + "/" + columnsByFlow.size();
      IntFunction<Expression> row = addFlow(flow, flowPath);
      columnsByFlow.add(traceAll(flow.columns(), row));
      elements.add(List.of(flowPath, traceAll(flow.addends(), row)));
    }
    int fieldCount = arrangement.fields().size();
    // A guard stays an expression, since it is a filter of the scan in a plan that shares nothing.
    boolean isOneScan =
        columnsByFlow.size() == 1
            && arrangement.flows().getFirst().source() instanceof ViewPlan.Scan;
    IntFunction<Expression> row =
        index ->
            index >= fieldCount
                ? numberColumn(List.of(path, index - fieldCount, arrangement.measures()))
                : isOneScan
                    ? columnsByFlow.getFirst().get(index)
                    : numberColumn(Lists.transform(columnsByFlow, columns -> columns.get(index)));
    int keyCount =
        arrangement.isGrouped()
            ? fieldCount
            : arrangement.keyColumnCount() + arrangement.sortOrders().size();
    elements.add(
        List.of(
            path, IntStream.range(0, keyCount).mapToObj(row).toList(), arrangement.sortOrders()));
    return row;
  }

  private void addConditions(Scalar filter, IntFunction<Expression> row) {
    Expressions.splitConditions(trace(filter, row)).stream()
        .filter(
            condition ->
                !(condition.isCallOf(Operator.OR)
                    && SHARED_FILTER_SQL.contentEquals(condition.getSource())))
        .forEach(elements::add);
  }

  private Expression numberColumn(List<?> description) {
    return new Slot(columnIds.computeIfAbsent(List.copyOf(description), _ -> columnIds.size()));
  }

  private static List<Expression> traceAll(List<Scalar> values, IntFunction<Expression> row) {
    return values.stream().map(value -> trace(value, row)).toList();
  }

  private static Expression trace(Scalar value, IntFunction<Expression> row) {
    return value.expression().replace(node -> node instanceof Slot(int i) ? row.apply(i) : null);
  }
}
