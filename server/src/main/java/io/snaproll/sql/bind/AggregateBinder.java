package io.snaproll.sql.bind;

import static io.snaproll.sql.bind.Datums.createRefusal;
import static io.snaproll.sql.bind.Datums.requireSupport;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.execute.Aggregate;
import io.snaproll.sql.execute.Aggregate.Kind;
import io.snaproll.sql.execute.Operator;
import io.snaproll.sql.execute.Scalar;
import io.snaproll.sql.execute.SortKey;
import io.snaproll.sql.value.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Binds the GROUP BY and the aggregates of one query level. One thread uses it. */
final class AggregateBinder {
  private final QueryTree query;
  private final ScalarBinder rows;

  /** The keys, and then the arguments. */
  private final List<Scalar> inputs;

  private final int keyCount;
  private final List<Aggregate.Call> calls = new ArrayList<>();
  private final Map<HashCode, Scalar> resultsByCall = new HashMap<>();

  /** {@code rows} binds expressions over the rows that are grouped. */
  AggregateBinder(QueryTree query, ScalarBinder rows) {
    requireSupport(!query.has("groupingSets"), "a grouping set");
    this.query = query;
    this.rows = rows;
    inputs = new ArrayList<>();
    query
        .getList("rtable")
        .forEach(entry -> inputs.addAll(rows.bindAll(entry.getList("groupexprs"))));
    inputs.forEach(QueryBinder::requireOrder);
    keyCount = inputs.size();
    for (String clause : List.of("targetList", "havingQual")) {
      for (QueryTree call : query.get(clause).findAtLevel("AGGREF")) {
        resultsByCall.computeIfAbsent(call.hashStructure(), _ -> bindCall(call));
      }
    }
  }

  /**
   * Expresses an aggregate or a window function of {@code argument} by the basic ones, each of
   * which {@code adder} adds and returns the result of.
   */
  static Scalar bindBasicCalls(
      String name, SqlType type, Scalar argument, BiFunction<Kind, SqlType, Scalar> adder) {
    QueryBinder.requireOrder(argument);
    requireSupport(
        argument.type().isNumeric() || !(name.equals("sum") || name.equals("avg")),
        "a sum of this type");
    return switch (name) {
      case "count" -> adder.apply(Kind.COUNT, type);
      case "sum" -> adder.apply(Kind.SUM, type);
      case "min", "bool_and", "every" -> adder.apply(Kind.MIN, type);
      case "max", "bool_or" -> adder.apply(Kind.MAX, type);
      case "avg" ->
          Functions.bindOperator(
              "/",
              type,
              List.of(adder.apply(Kind.SUM, type), adder.apply(Kind.COUNT, SqlType.BIGINT)));
      default -> throw createRefusal("aggregate " + name);
    };
  }

  /** Returns the argument of a call, which is NULL in the rows that its FILTER rejects. */
  static Scalar bindArgument(QueryTree call, ScalarBinder binder) {
    List<QueryTree> arguments = call.getList("args");
    requireSupport(arguments.size() <= 1, "an aggregate of several values");
    Scalar argument =
        arguments.isEmpty()
            ? Scalar.ofValue(SqlType.BOOLEAN, true)
            : binder.bind(arguments.getFirst());
    return call.has("aggfilter")
        ? ScalarBinder.keepIf(binder.bind(call.get("aggfilter")), argument)
        : argument;
  }

  Operator createPlan(Operator input) {
    return new Aggregate(new Operator.Project(input, inputs, false), keyCount, calls);
  }

  int getColumnCount() {
    return keyCount + calls.size();
  }

  /** Returns the scalar of a key or an aggregate, over the rows of {@link #createPlan}. */
  Scalar bindColumn(QueryTree node) {
    if (node.is("AGGREF")) {
      return requireNonNull(resultsByCall.get(node.hashStructure()));
    }
    requireSupport(
        node.is("VAR")
            && node.getInt("varlevelsup") == 0
            && query.getList("rtable").get(node.getInt("varno") - 1).has("groupexprs"),
        "this column of a group");
    int index = node.getInt("varattno") - 1;
    return new Scalar.Column(inputs.get(index).type(), index);
  }

  private Scalar bindCall(QueryTree call) {
    requireSupport(call.getInt("agglevelsup") == 0, "a correlated subquery");
    String name = rows.catalog().getAggregateName(call);
    SqlType type = Datums.resolveType(call.getTypeOid());
    Scalar argument = bindArgument(call, rows);
    int column = inputs.size();
    inputs.add(argument);
    if (!name.startsWith("percentile_")) {
      return bindBasicCalls(
          name,
          type,
          argument,
          (kind, resultType) ->
              addCall(new Aggregate.Call(kind, resultType, column, call.has("aggdistinct"))));
    }
    QueryBinder.requireOrder(argument);
    Scalar fraction = rows.bind(call.getList("aggdirectargs").getFirst());
    requireSupport(fraction.isConstant(), "a fraction that varies");
    boolean isDescending = call.getList("aggorder").getFirst().get("reverse_sort").is("true");
    return addCall(
        new Aggregate.Call(
            name.equals("percentile_disc") ? Kind.PERCENTILE_DISC : Kind.PERCENTILE_CONT,
            type,
            new SortKey(column, isDescending, false),
            false,
            fraction));
  }

  private Scalar addCall(Aggregate.Call call) {
    calls.add(call);
    return new Scalar.Column(call.type(), getColumnCount() - 1);
  }
}
