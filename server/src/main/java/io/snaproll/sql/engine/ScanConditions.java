package io.snaproll.sql.engine;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.snaproll.schema.syntax.Operator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Finds, for each range table entry of a statement, conditions such that removing the rows that
 * fail them leaves the result the same. Immutable.
 *
 * <p>A join's rows that contain one row of a relation do not depend on that relation's other rows.
 * So removing a row removes only rows that the condition rejects, and adds only rows that an outer
 * join fills with NULL, which every condition but IS NULL rejects too.
 */
final class ScanConditions {
  private final Map<QueryTree, ColumnCondition> conditionsByNode;
  private final ListMultimap<QueryTree, ColumnCondition> conditionsByRelation =
      ArrayListMultimap.create();

  ScanConditions(QueryTree statement, Map<QueryTree, ColumnCondition> conditionsByNode) {
    this.conditionsByNode = conditionsByNode;
    for (QueryTree query : statement.findAll("QUERY")) {
      addClause(query, query.get("jointree"), _ -> true);
      query.get("jointree").listJoins().forEach(join -> addClause(query, join, join::filtersInput));
    }
  }

  List<ColumnCondition> getConditions(QueryTree relation) {
    return conditionsByRelation.get(relation);
  }

  private void addClause(QueryTree query, QueryTree join, IntPredicate filtersRelation) {
    for (QueryTree node : join.get("quals").listConjuncts()) {
      ColumnCondition condition = conditionsByNode.get(node);
      if (condition != null && filtersRelation.test(condition.column().getInt("varno"))) {
        addCondition(query, condition);
      }
    }
  }

  private void addCondition(QueryTree query, ColumnCondition condition) {
    if (condition.operator() == Operator.IS_NULL && condition.column().isNulledByQuery()) {
      return;
    }
    QueryTree relation = query.getList("rtable").get(condition.column().getInt("varno") - 1);
    conditionsByRelation.put(relation, condition);
    QueryTree subquery = relation.get("subquery");
    if (relation.has("groupexprs")) {
      addIfColumn(query, relation.getList("groupexprs").get(condition.columnIndex()), condition);
    } else if (relation.has("subquery") && commutesWithFilter(subquery)) {
      QueryTree output = subquery.getList("targetList").get(condition.columnIndex());
      addIfColumn(subquery, output.get("expr"), condition);
    }
  }

  private void addIfColumn(QueryTree query, QueryTree expression, ColumnCondition condition) {
    if (ColumnCondition.isLocalColumn(expression)) {
      addCondition(query, condition.withColumn(expression));
    }
  }

  /** Returns whether a condition on an output that is a plain column could stand in WHERE. */
  private static boolean commutesWithFilter(QueryTree query) {
    return !query.has("setOperations")
        && !query.has("groupingSets")
        && !query.has("limitCount")
        && !query.has("limitOffset")
        && query.get("hasWindowFuncs").is("false")
        && query.get("hasDistinctOn").is("false");
  }
}
