package io.snaproll.sql.engine;

import com.google.common.collect.Iterables;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.error.SqlException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that compares a column of its own query level with a constant, or tests it for NULL.
 * Immutable.
 *
 * @param column a VAR
 * @param operator IN for one value, EQUALS_ANY, a comparison, IS_NULL, or NOT for IS NOT NULL
 * @param typeOid the type of the constant, or 0 if there is none
 * @param value the engine's text of the constant
 * @param isWritten false if it was derived from a condition on a subquery's output
 */
public record ColumnCondition(
    QueryTree column, Operator operator, int typeOid, @Nullable String value, boolean isWritten) {
  private static final int MAX_CONSTANT_COUNT = 1_024;
  private static final Set<Integer> COLLATION_OIDS = Set.of(0, 100);
  private static final int IMPLICIT_CAST_FORMAT = 2;

  /** An implicit cast to bigint, integer, numeric or a timestamp loses nothing of a dimension. */
  private static final Set<Integer> EXACT_CAST_TARGET_OIDS = Set.of(20, 23, 1_700, 1_114, 1_184);

  private static final Map<String, List<Operator>> OPERATORS_BY_COLUMN_INDEX =
      Map.of(
          "=", List.of(Operator.IN, Operator.IN),
          "<", List.of(Operator.LESS, Operator.GREATER),
          "<=", List.of(Operator.AT_MOST, Operator.AT_LEAST),
          ">", List.of(Operator.GREATER, Operator.LESS),
          ">=", List.of(Operator.AT_LEAST, Operator.AT_MOST));

  /**
   * Returns the conditions among the conjuncts of each WHERE, ON and FILTER, by their nodes. The
   * engine evaluates their constants, outside the statement.
   */
  public static Map<QueryTree, ColumnCondition> evaluateAll(
      EngineConnection connection,
      EngineConnection.Binding binding,
      QueryTree statement,
      EngineCatalog catalog,
      WorkLimits limits)
      throws IOException {
    ConstantFormatter formatter = new ConstantFormatter(catalog, binding);
    Map<QueryTree, ColumnCondition> conditions = new HashMap<>();
    Map<QueryTree, Integer> resultIndexes = new HashMap<>();
    StringJoiner select = new StringJoiner(",", "SELECT ", "");
    for (QueryTree clause :
        Iterables.concat(
            statement.findAll("FROMEXPR"),
            statement.findAll("JOINEXPR"),
            statement.findAll("AGGREF"),
            statement.findAll("WINDOWFUNC"))) {
      for (QueryTree node :
          clause.get(clause.has("quals") ? "quals" : "aggfilter").listConjuncts()) {
        ColumnCondition condition = match(node, catalog, formatter);
        if (condition != null && condition.value == null) {
          conditions.put(node, condition);
        } else if (condition != null && resultIndexes.size() < MAX_CONSTANT_COUNT) {
          conditions.put(node, condition);
          resultIndexes.put(node, resultIndexes.size());
          select.add(condition.value);
        }
      }
    }
    if (resultIndexes.isEmpty()) {
      return conditions;
    }
    try {
      List<@Nullable String> values =
          connection
              .queryText(
                  new EngineConnection.Binding(select.toString(), binding.oids(), binding.values()),
                  limits)
              .getFirst();
      resultIndexes.forEach(
          (node, index) ->
              conditions.computeIfPresent(
                  node,
                  (_, condition) ->
                      new ColumnCondition(
                          condition.column,
                          condition.operator,
                          condition.typeOid,
                          values.get(index),
                          true)));
      return conditions;
    } catch (SqlException e) {
      // The statement reports a data exception itself, unless it never evaluates that constant.
      if (e.isDataException()) {
        return Map.of();
      }
      throw e;
    }
  }

  /** Returns a condition whose {@code value} is still the SQL of its constant. */
  private static @Nullable ColumnCondition match(
      QueryTree node, EngineCatalog catalog, ConstantFormatter formatter) {
    if (node.is("NULLTEST") && isLocalColumn(node.get("arg"))) {
      return new ColumnCondition(
          node.get("arg"),
          node.getInt("nulltesttype") == 0 ? Operator.IS_NULL : Operator.NOT,
          0,
          null,
          true);
    }
    String name = catalog.getOperatorName(node);
    List<Operator> operators =
        node.is("OPEXPR")
            ? OPERATORS_BY_COLUMN_INDEX.getOrDefault(name, List.of())
            : node.is("SCALARARRAYOPEXPR") && node.get("useOr").is("true") && name.equals("=")
                ? List.of(Operator.EQUALS_ANY)
                : List.of();
    for (int i = 0; i < operators.size(); i++) {
      QueryTree column = removeExactCast(node.getList("args").get(i));
      QueryTree constant = node.getList("args").get(1 - i);
      String sql = isLocalColumn(column) ? formatter.tryFormat(constant) : null;
      if (sql != null && COLLATION_OIDS.contains(node.getInt("inputcollid"))) {
        return new ColumnCondition(column, operators.get(i), constant.getTypeOid(), sql, true);
      }
    }
    return null;
  }

  static QueryTree removeExactCast(QueryTree node) {
    boolean isExact =
        node.getInt("funcformat") == IMPLICIT_CAST_FORMAT
            && node.getList("args").size() == 1
            && EXACT_CAST_TARGET_OIDS.contains(node.getTypeOid());
    return isExact
        ? node.getList("args").getFirst()
        : node.is("RELABELTYPE") ? node.get("arg") : node;
  }

  static boolean isLocalColumn(QueryTree node) {
    return node.is("VAR") && node.getInt("varlevelsup") == 0 && node.getInt("varattno") > 0;
  }

  /** Returns the index of the column in its relation. */
  public int columnIndex() {
    return column.getInt("varattno") - 1;
  }

  ColumnCondition withColumn(QueryTree otherColumn) {
    return new ColumnCondition(otherColumn, operator, typeOid, value, false);
  }
}
