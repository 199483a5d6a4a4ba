package io.snaproll.sql.engine;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.engine.QueryScopes.Relation;
import io.snaproll.sql.engine.QueryScopes.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for a column of a relation, a restriction such that removing the rows that fail it leaves
 * the statement's result the same, whatever the other relations contain. One thread uses it.
 *
 * <p>A join's rows that contain one row of a relation do not depend on that relation's other rows.
 * So removing a row removes only rows that the condition rejects, and adds only rows that an outer
 * join fills with NULL, which every condition but IS NULL rejects too.
 *
 * <p>Once a column is restricted to one value, it has that value or NULL wherever it is read. So an
 * equality with it restricts another column as an equality with that value would.
 */
public final class ScanConditions {
  /** A chain of CTEs is not bounded by the limit of nesting. */
  private static final int MAX_DEPTH = 50;

  /** No condition names this column, so only a constant false, as in WHERE 1 = 0, restricts it. */
  private static final int NO_COLUMN_INDEX = -1;

  static final int ANY_SUBLINK_TYPE = 2;
  private static final int EXCEPT_OPERATION = 3;
  private static final Set<Integer> UNPADDED_TEXT_OIDS =
      Set.of(ColumnCondition.TEXT_OID, ColumnCondition.VARCHAR_OID);

  final StatementConditions conditions;
  private final QueryScopes scopes;
  private final EngineCatalog catalog;
  private final WorkLimits limits;
  private final Map<Source, Restriction> directRestrictionsByColumn = new HashMap<>();
  private final boolean followsEqualities;
  private boolean hasFollowedEquality;

  public ScanConditions(
      StatementConditions conditions,
      EngineCatalog catalog,
      boolean followsEqualities,
      WorkLimits limits) {
    this.followsEqualities = followsEqualities;
    this.conditions = conditions;
    this.catalog = catalog;
    this.limits = limits;
    scopes = conditions.scopes;
  }

  /** Returns whether a restriction so far has passed from one column to an equal one. */
  public boolean hasFollowedEquality() {
    return hasFollowedEquality;
  }

  Restriction getRestriction(Source column) {
    return getRestriction(column, 0);
  }

  private Restriction getRestriction(Source column, int depth) {
    Restriction direct = getDirectRestriction(column, depth);
    ColumnCondition equality =
        followsEqualities && direct.findEquality() == null
            ? findJoinedEquality(column, depth)
            : null;
    hasFollowedEquality |= equality != null;
    return equality == null ? direct : Restriction.of(equality).intersect(direct);
  }

  /** Returns what the clauses of the column's own query and the readers of that query imply. */
  private Restriction getDirectRestriction(Source column, int depth) {
    limits.checkActivePeriodically();
    Restriction restriction = directRestrictionsByColumn.get(column);
    if (restriction != null || depth > MAX_DEPTH) {
      return restriction == null ? Restriction.ALL_VALUES : restriction;
    }
    QueryTree query = column.relation().query();
    restriction = Restriction.ALL_VALUES;
    for (QueryTree clause : listFilteringClauses(column.relation())) {
      restriction = restriction.intersect(restrictByClause(column, clause));
    }
    if (!query.has("groupingSets")) {
      restriction = restriction.intersect(restrictByClause(column, query.get("havingQual")));
    }
    restriction = restriction.intersect(restrictByReaders(column, depth));
    directRestrictionsByColumn.put(column, restriction);
    return restriction;
  }

  private static List<QueryTree> listFilteringClauses(Relation relation) {
    QueryTree from = relation.query().get("jointree");
    List<QueryTree> clauses = new ArrayList<>(List.of(from.get("quals")));
    for (QueryTree join : from.listJoins()) {
      if (join.containsRelation(relation.number()) && join.filtersInput(relation.number())) {
        clauses.add(join.get("quals"));
      }
    }
    return clauses;
  }

  private Restriction restrictByClause(Source column, QueryTree clause) {
    // PostgreSQL may not see that a column is constant, and would aggregate an emptied input.
    if (column.index() == NO_COLUMN_INDEX && !clause.findFreeColumns().isEmpty()) {
      return Restriction.ALL_VALUES;
    }
    return conditions.deriveRestriction(
        clause,
        condition ->
            column.equals(scopes.findUngroupedSource(condition.column()))
                ? applyToColumn(Restriction.of(condition), condition.column())
                : Restriction.ALL_VALUES);
  }

  private Restriction applyToColumn(Restriction restriction, QueryTree column) {
    return scopes.isNulled(column) ? restriction.removeNullTests() : restriction;
  }

  private Restriction restrictByReaders(Source column, int depth) {
    QueryTree query = column.relation().query();
    if (restrictOutput(query, NO_COLUMN_INDEX, depth).equals(Restriction.NO_VALUES)) {
      return Restriction.NO_VALUES;
    }
    if (column.index() == NO_COLUMN_INDEX || query.has("limitCount") || query.has("limitOffset")) {
      return Restriction.ALL_VALUES;
    }
    if (query.has("setOperations")) {
      return commutesWithSetOperations(column)
          ? restrictOutput(query, column.index(), depth)
          : Restriction.ALL_VALUES;
    }
    Restriction restriction = Restriction.ALL_VALUES;
    List<QueryTree> outputs = query.getList("targetList");
    for (int i = 0; i < outputs.size(); i++) {
      QueryTree output = outputs.get(i);
      if (column.equals(scopes.findUngroupedSource(output.get("expr")))
          && output.get("resjunk").is("false")
          && commutesWithFilter(query, output)) {
        restriction =
            restriction.intersect(
                applyToColumn(restrictOutput(query, i, depth), output.get("expr")));
      }
    }
    return restriction;
  }

  private Restriction restrictOutput(QueryTree query, int index, int depth) {
    List<Restriction> restrictions = new ArrayList<>();
    for (Relation reader : scopes.listReaders(query)) {
      restrictions.add(getRestriction(new Source(reader, index), depth + 1));
    }
    if (!restrictions.isEmpty()) {
      return Restriction.unite(restrictions);
    }
    Source tested = followsEqualities && index == 0 ? findTestedColumn(query) : null;
    ColumnCondition equality =
        tested == null ? null : getRestriction(tested, depth + 1).findEquality();
    hasFollowedEquality |= equality != null;
    return equality == null ? Restriction.ALL_VALUES : Restriction.of(equality);
  }

  /** Returns the column of a conjunct {@code column IN (subquery)} in WHERE, or null. */
  private @Nullable Source findTestedColumn(QueryTree subquery) {
    QueryTree parent = scopes.findParent(subquery);
    if (parent == null) {
      return null;
    }
    for (QueryTree link : parent.get("jointree").get("quals").listConjuncts()) {
      List<QueryTree> sides = ColumnCondition.listEqualSides(link.get("testexpr"), catalog);
      if (link.get("subselect").equals(subquery)
          && link.getInt("subLinkType") == ANY_SUBLINK_TYPE
          && !sides.isEmpty()
          && sides.getLast().is("PARAM")) {
        return scopes.findUngroupedSource(sides.getFirst());
      }
    }
    return null;
  }

  /** Returns whether the rows of each value of {@code output} do not depend on the other rows. */
  private static boolean commutesWithFilter(QueryTree query, QueryTree output) {
    return !query.has("groupingSets")
        && (query.get("hasDistinctOn").is("false")
            || containsKey(query.getList("distinctClause"), output))
        && query.getList("windowClause").stream()
            .allMatch(window -> containsKey(window.getList("partitionClause"), output));
  }

  private static boolean containsKey(List<QueryTree> keys, QueryTree output) {
    return keys.stream()
        .anyMatch(key -> key.getInt("tleSortGroupRef") == output.getInt("ressortgroupref"));
  }

  /** A conversion to another type could change the values of a branch. */
  private static boolean commutesWithSetOperations(Source column) {
    QueryTree branch = column.relation().getEntry().get("subquery");
    int typeOid = branch.getList("targetList").get(column.index()).get("expr").getTypeOid();
    Set<Integer> typeOids =
        UNPADDED_TEXT_OIDS.contains(typeOid) ? UNPADDED_TEXT_OIDS : Set.of(typeOid);
    // The first element names the kind of the list.
    return column.relation().query().get("setOperations").findAll("SETOPERATIONSTMT").stream()
        .allMatch(
            operation ->
                operation.getInt("op") != EXCEPT_OPERATION
                    && typeOids.contains(
                        Integer.valueOf(
                            operation.getList("colTypes").get(column.index() + 1).tag())));
  }

  /** Follows the equalities that filter {@code start}, until a column has one value. */
  private @Nullable ColumnCondition findJoinedEquality(Source start, int depth) {
    List<Source> columns = new ArrayList<>(List.of(start));
    Set<Source> visited = new HashSet<>(columns);
    for (int i = 0; i < columns.size(); i++) {
      for (Source other : listEqualColumns(columns.get(i))) {
        if (visited.add(other)) {
          columns.add(other);
          ColumnCondition equality = getDirectRestriction(other, depth + 1).findEquality();
          equality = equality == null ? findInnerEquality(other) : equality;
          if (equality != null) {
            return equality;
          }
        }
      }
    }
    return null;
  }

  private List<Source> listEqualColumns(Source column) {
    List<Source> columns = new ArrayList<>();
    for (QueryTree clause : listFilteringClauses(column.relation())) {
      for (QueryTree conjunct : clause.listConjuncts()) {
        limits.checkActivePeriodically();
        List<QueryTree> sides = ColumnCondition.listEqualSides(conjunct, catalog);
        for (int i = 0; i < sides.size(); i++) {
          Source other = scopes.findUngroupedSource(sides.get(1 - i));
          if (other != null && column.equals(scopes.findUngroupedSource(sides.get(i)))) {
            columns.add(other);
          }
        }
      }
    }
    return columns;
  }

  /** Returns an equality that the WHERE of a subquery puts on its output {@code column}. */
  private @Nullable ColumnCondition findInnerEquality(Source column) {
    Source inner = column;
    for (int depth = 0; depth < MAX_DEPTH; depth++) {
      QueryTree definition = scopes.findDefinition(inner);
      inner =
          definition != null && ColumnCondition.isLocalColumn(definition)
              ? scopes.findUngroupedSource(definition)
              : null;
      if (inner == null) {
        break;
      }
      QueryTree where = inner.relation().query().get("jointree").get("quals");
      ColumnCondition equality = restrictByClause(inner, where).findEquality();
      if (equality != null) {
        return equality;
      }
    }
    return null;
  }
}
