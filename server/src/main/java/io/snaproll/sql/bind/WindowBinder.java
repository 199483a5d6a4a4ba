package io.snaproll.sql.bind;

import static io.snaproll.sql.bind.Datums.requireSupport;
import static java.util.Objects.requireNonNull;

import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.execute.Operator;
import io.snaproll.sql.execute.Scalar;
import io.snaproll.sql.execute.SortKey;
import io.snaproll.sql.execute.Window;
import io.snaproll.sql.execute.Window.Kind;
import io.snaproll.sql.value.Numbers;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds the windows of one query level, each of which appends columns. One thread uses it. */
final class WindowBinder {
  // The bits of frameOptions. That of a frame's end follows that of its start.
  private static final int RANGE = 0x2;
  private static final int ROWS = 0x4;
  private static final int START_CURRENT_ROW = 0x200;
  private static final int START_OFFSET_PRECEDING = 0x800;
  private static final int START_OFFSET_FOLLOWING = 0x2000;
  private static final int EXCLUSIONS = 0x38000;

  private static final int MAX_WINDOW_COUNT = 16;

  private final QueryTree query;
  private final ScalarBinder rows;
  private final Map<QueryTree, Scalar> resultsByCall = new HashMap<>();
  private Operator plan;
  private int columnCount;

  /** {@code rows} binds expressions over the {@code columnCount} columns of {@code input}. */
  WindowBinder(QueryTree query, ScalarBinder rows, Operator input, int columnCount) {
    requireSupport(query.getList("windowClause").size() <= MAX_WINDOW_COUNT, "so many windows");
    this.query = query;
    this.rows = rows;
    this.columnCount = columnCount;
    plan = input;
    List<QueryTree> calls = query.get("targetList").findAtLevel("WINDOWFUNC");
    for (QueryTree clause : query.getList("windowClause")) {
      List<QueryTree> own =
          calls.stream().filter(call -> call.getInt("winref") == clause.getInt("winref")).toList();
      if (!own.isEmpty()) {
        addWindow(clause, own);
      }
    }
  }

  Operator getPlan() {
    return plan;
  }

  /** Returns the binder of expressions over the rows of {@link #getPlan}. */
  ScalarBinder createBinder() {
    return rows.withColumns(
        node -> node.is("WINDOWFUNC") ? requireNonNull(resultsByCall.get(node)) : rows.bind(node));
  }

  private void addWindow(QueryTree clause, List<QueryTree> nodes) {
    List<Scalar> keys = new ArrayList<>();
    List<SortKey> partition = bindKeys(clause.getList("partitionClause"), keys);
    List<SortKey> order = bindKeys(clause.getList("orderClause"), keys);
    int options = clause.getInt("frameOptions");
    requireSupport((options & (RANGE | ROWS)) != 0 && (options & EXCLUSIONS) == 0, "this frame");
    Window.Frame frame =
        new Window.Frame(
            (options & ROWS) != 0,
            bindBound(options, clause.get("startOffset"), 0, order, keys),
            bindBound(options, clause.get("endOffset"), 1, order, keys));
    columnCount += keys.size();
    List<Window.Call> calls = new ArrayList<>();
    nodes.forEach(node -> resultsByCall.put(node, bindCall(node, calls)));
    plan = new Window(new Operator.Project(plan, keys, true), partition, order, frame, calls);
  }

  private List<SortKey> bindKeys(List<QueryTree> clauses, List<Scalar> keys) {
    List<SortKey> result = new ArrayList<>();
    for (QueryTree clause : clauses) {
      result.add(QueryBinder.createSortKey(clause, columnCount + keys.size()));
      keys.add(rows.bind(query.getList("targetList").get(QueryBinder.findOutput(query, clause))));
      QueryBinder.requireOrder(keys.getLast());
    }
    return result;
  }

  /** {@code shift} is 0 for the start of the frame, and 1 for its end. */
  private Window.@Nullable Bound bindBound(
      int options, QueryTree offsetNode, int shift, List<SortKey> order, List<Scalar> keys) {
    boolean isPreceding = (options & (START_OFFSET_PRECEDING << shift)) != 0;
    if (!isPreceding && (options & (START_OFFSET_FOLLOWING << shift)) == 0) {
      return (options & (START_CURRENT_ROW << shift)) != 0 ? new Window.CurrentRow() : null;
    }
    Scalar offset = checkOffset(rows.bind(offsetNode));
    if ((options & ROWS) != 0) {
      return new Window.RowOffset(offset, isPreceding);
    }
    Scalar key = new Scalar.Column(keys.getLast().type(), order.getFirst().column());
    boolean adds = isPreceding == order.getFirst().isDescending();
    requireSupport(key.type().isNumeric() || key.type().isTemporal(), "a range of this type");
    Scalar moved =
        key.type().isTemporal()
            ? Functions.moveTime(key, offset, adds ? 1 : -1)
            : Functions.bindOperator(
                adds ? "+" : "-",
                key.type().isInteger() ? SqlType.BIGINT : SqlType.NUMERIC,
                List.of(key, offset));
    return new Window.ValueOffset(Functions.cast(key, moved.type()), moved);
  }

  /** Leaves an offset that is NULL, or that has a negative part, to the engine. */
  private static Scalar checkOffset(Scalar offset) {
    requireSupport(offset.isConstant() && offset.type() != SqlType.DOUBLE, "this offset");
    return new Scalar.Constant(
        offset.type(),
        execution -> {
          requireSupport(
              switch (execution.evaluateConstant(offset)) {
                case null -> false;
                case Times.SqlInterval interval -> !interval.hasNegativePart();
                case Object number -> Numbers.toDecimal(number).signum() >= 0;
              },
              "this offset");
          return ((Scalar.Constant) offset).value().apply(execution);
        });
  }

  private Scalar bindCall(QueryTree node, List<Window.Call> calls) {
    String name = rows.catalog().getAggregateName(node);
    SqlType type = Datums.resolveType(node.getTypeOid());
    if (node.get("winagg").is("true")) {
      List<Scalar> arguments = List.of(AggregateBinder.bindArgument(node, rows));
      return AggregateBinder.bindBasicCalls(
          name,
          type,
          arguments.getFirst(),
          (kind, resultType) -> addCall(Kind.valueOf(kind.name()), resultType, arguments, calls));
    }
    List<Scalar> arguments = new ArrayList<>(rows.bindAll(node.getList("args")));
    Kind kind =
        switch (name) {
          case "row_number" -> Kind.ROW_NUMBER;
          case "rank" -> Kind.RANK;
          case "dense_rank" -> Kind.DENSE_RANK;
          case "first_value" -> Kind.FIRST_VALUE;
          case "last_value" -> Kind.LAST_VALUE;
          case "lag", "lead" -> Kind.LAG;
          default -> throw Datums.createRefusal("window function " + name);
        };
    if (kind == Kind.LAG) {
      Scalar offset = arguments.size() > 1 ? arguments.get(1) : Scalar.ofValue(SqlType.INTEGER, 1L);
      arguments =
          List.of(
              arguments.getFirst(),
              name.equals("lag")
                  ? offset
                  : Functions.bindOperator("-", SqlType.INTEGER, List.of(offset)),
              arguments.size() > 2 ? arguments.get(2) : Scalar.ofValue(type, null));
    }
    return addCall(kind, type, arguments, calls);
  }

  private Scalar addCall(Kind kind, SqlType type, List<Scalar> arguments, List<Window.Call> calls) {
    calls.add(new Window.Call(kind, type, arguments));
    return new Scalar.Column(type, columnCount++);
  }
}
