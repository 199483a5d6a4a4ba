package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Prints a plan, with a line for each arrangement and below it one for each of its flows. Column i
 * of an operator's row is {@code #i}.
 */
final class PlanFormatter {
  private static final Map<Operator, String> SYMBOLS =
      Map.ofEntries(
          Map.entry(Operator.AND, "AND"),
          Map.entry(Operator.OR, "OR"),
          Map.entry(Operator.EQUAL, "="),
          Map.entry(Operator.NOT_EQUAL, "<>"),
          Map.entry(Operator.LESS, "<"),
          Map.entry(Operator.AT_MOST, "<="),
          Map.entry(Operator.GREATER, ">"),
          Map.entry(Operator.AT_LEAST, ">="),
          Map.entry(Operator.ADD, "+"),
          Map.entry(Operator.SUBTRACT, "-"),
          Map.entry(Operator.MULTIPLY, "*"),
          Map.entry(Operator.DIVIDE, "/"),
          Map.entry(Operator.MODULO, "%"),
          Map.entry(Operator.AT_TIME_ZONE, "AT TIME ZONE"));

  private final List<Table> tables;
  private final List<String> lines = new ArrayList<>();

  private PlanFormatter(List<Table> tables) {
    this.tables = tables;
  }

  /** {@code tables} includes those that the plan scans. */
  static List<String> formatPlan(ViewPlan plan, List<Table> tables, PlanNotes notes) {
    PlanFormatter formatter = new PlanFormatter(tables);
    for (ViewPlan.Arrangement arrangement : plan.arrangements()) {
      formatter.lines.add(
          "%s %d, stage %d%s"
                  .formatted(
                      arrangement.isGrouped() ? "Groups" : "Rows",
                      arrangement.id(),
                      arrangement.stage(),
                      arrangement.distribution() == ViewPlan.Distribution.BY_KEY
                          ? ""
                          : ", " + Ascii.toLowerCase(arrangement.distribution().name()))
              + notes.describeArrangement(arrangement.id(), arrangement.stage()));
      arrangement
          .flows()
          .forEach(
              flow ->
                  formatter.addFlow(flow, arrangement.keyColumnCount(), arrangement.sortOrders()));
    }
    formatter.lines.add("Cells" + notes.describeCells());
    plan.output()
        .flows()
        .forEach(flow -> formatter.addFlow(flow, flow.columns().size(), List.of()));
    return formatter.lines;
  }

  /** For a view that has no stored plan. */
  static List<String> formatSummedTable(Table table, PlanNotes notes) {
    return List.of("Cells" + notes.describeCells(), "  scan " + table.name());
  }

  private void addFlow(ViewPlan.Flow flow, int keyColumnCount, List<ViewPlan.SortOrder> orders) {
    Table table =
        flow.source() instanceof ViewPlan.Scan(int tableId)
            ? Iterables.find(tables, candidate -> candidate.id() == tableId)
            : null;
    List<Scalar> columns = flow.columns();
    lines.add(
        "  "
            + formatSource(flow.source(), table)
            + formatCondition(" where ", flow.filter(), table));
    addList("key", columns.subList(0, keyColumnCount), table);
    for (int i = 0; i < orders.size(); i++) {
      lines.add(
          "    order: %s%s NULLS %s"
              .formatted(
                  formatExpression(columns.get(keyColumnCount + i).expression(), table),
                  orders.get(i).descends() ? " DESC" : "",
                  orders.get(i).nullsFirst() ? "FIRST" : "LAST"));
    }
    addList("columns", columns.subList(keyColumnCount + orders.size(), columns.size()), table);
    addList("sums", flow.addends(), table);
  }

  private void addList(String label, List<Scalar> values, @Nullable Table table) {
    if (!values.isEmpty()) {
      lines.add(
          "    " + label + ": " + formatList(Lists.transform(values, Scalar::expression), table));
    }
  }

  private static String formatSource(ViewPlan.Source source, @Nullable Table table) {
    return switch (source) {
      case ViewPlan.Scan _ -> "scan " + requireNonNull(table).name();
      case ViewPlan.Read(int id) -> "read " + id;
      case ViewPlan.Extreme(int id, boolean isGreatest) ->
          (isGreatest ? "max of " : "min of ") + id;
      case ViewPlan.Lag(int id) -> "lag of " + id;
      case ViewPlan.Rank rank ->
          "%s of %d%s"
              .formatted(
                  Ascii.toLowerCase(rank.function().name()),
                  rank.arrangementId(),
                  rank.maxRank() == Long.MAX_VALUE ? "" : " up to " + rank.maxRank());
      case ViewPlan.Join join ->
          "%s join of %d and %d%s%s"
              .formatted(
                  Ascii.toLowerCase(join.type().name()),
                  join.leftId(),
                  join.rightId(),
                  formatCondition(" on ", join.condition(), null),
                  join.budgets().maxPairCount() > 0
                      ? " (many to many)"
                      : join.budgets().sumsGroups() ? " (many to an aggregate)" : "");
    };
  }

  private static String formatCondition(String prefix, Scalar condition, @Nullable Table table) {
    return condition.expression().equals(Expressions.TRUE)
        ? ""
        : prefix + formatExpression(condition.expression(), table);
  }

  private static String formatList(List<Expression> values, @Nullable Table table) {
    return String.join(", ", Lists.transform(values, value -> formatExpression(value, table)));
  }

  private static String formatExpression(Expression expression, @Nullable Table table) {
    if (expression instanceof Slot(int index)) {
      return table == null ? "#" + index : table.columns().get(index).name();
    }
    if (!(expression instanceof Call call)) {
      return expression.getSource().toString();
    }
    String symbol = SYMBOLS.get(call.operator());
    return symbol == null
        ? call.operator().getFunctionName() + "(" + formatList(call.operands(), table) + ")"
        : call.operands().stream()
            .map(operand -> formatExpression(operand, table))
            .collect(Collectors.joining(" " + symbol + " ", "(", ")"));
  }
}
