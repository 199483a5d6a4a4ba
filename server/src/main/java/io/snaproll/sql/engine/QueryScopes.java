package io.snaproll.sql.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Resolves the columns and subqueries of a statement across its query levels. Immutable. */
final class QueryScopes {
  private static final int MATERIALIZE_DEFAULT = 0;
  private static final int MATERIALIZE_NEVER = 2;

  /** A range table entry; {@code number} counts from 1. */
  record Relation(QueryTree query, int number) {
    QueryTree getEntry() {
      return query.getList("rtable").get(number - 1);
    }
  }

  /** A column of a relation. */
  record Source(Relation relation, int index) {}

  /** The enclosing query of each QUERY and VAR. */
  private final Map<QueryTree, QueryTree> parentsByNode = new HashMap<>();

  private final Map<QueryTree, QueryTree> subqueriesByEntry = new HashMap<>();
  private final Map<QueryTree, QueryTree> commonTablesByEntry = new HashMap<>();
  private final ListMultimap<QueryTree, Relation> readersBySubquery = ArrayListMultimap.create();

  QueryScopes(QueryTree statement) {
    statement.children().forEach(child -> addParents(child, statement));
    for (QueryTree query : statement.findAll("QUERY")) {
      for (int i = 0; i < query.getList("rtable").size(); i++) {
        addRelation(new Relation(query, i + 1));
      }
    }
  }

  /** Returns the column that a VAR names. */
  Source getSource(QueryTree column) {
    QueryTree query = getAncestor(column, column.getInt("varlevelsup") + 1);
    return new Source(new Relation(query, column.getInt("varno")), column.getInt("varattno") - 1);
  }

  /** Returns null unless {@code expression} is a column, or a grouping key that is one. */
  @Nullable Source findUngroupedSource(QueryTree expression) {
    if (!expression.is("VAR") || expression.getInt("varattno") <= 0) {
      return null;
    }
    Source source = getSource(expression);
    List<QueryTree> keys = source.relation.getEntry().getList("groupexprs");
    if (keys.isEmpty()) {
      return source;
    }
    QueryTree key = keys.get(source.index);
    return ColumnCondition.isLocalColumn(key) && !source.relation.query.has("groupingSets")
        ? getSource(key)
        : null;
  }

  /** Returns whether an outer join can replace the value of a VAR, or of its key, by NULL. */
  boolean isNulled(QueryTree column) {
    Source source = getSource(column);
    List<QueryTree> keys = source.relation.getEntry().getList("groupexprs");
    return column.isNulledByQuery()
        || (!keys.isEmpty() && keys.get(source.index).isNulledByQuery());
  }

  /** Returns the one expression that gives all values of a subquery's or a VALUES list's column. */
  @Nullable QueryTree findDefinition(Source column) {
    List<QueryTree> rows = column.relation.getEntry().getList("values_lists");
    if (rows.size() == 1) {
      return rows.getFirst().children().get(column.index);
    }
    QueryTree subquery = subqueriesByEntry.get(column.relation.getEntry());
    return subquery == null ? null : findOutput(subquery, column.index);
  }

  /** Follows the definitions of columns from {@code expression}, and returns the last one. */
  QueryTree resolveDefinition(QueryTree expression) {
    QueryTree definition =
        expression.getInt("varattno") > 0 ? findDefinition(getSource(expression)) : null;
    return definition == null ? expression : resolveDefinition(definition);
  }

  /** Returns null if the output can have values other than those of its expression. */
  static @Nullable QueryTree findOutput(QueryTree query, int index) {
    return query.has("setOperations") || query.has("groupingSets")
        ? null
        : query.getList("targetList").get(index).get("expr");
  }

  /** Returns the relations that read a subquery in FROM, or a CTE that PostgreSQL inlines. */
  List<Relation> listReaders(QueryTree subquery) {
    return readersBySubquery.get(subquery);
  }

  /** Returns the CTEs that {@code expression} reads and does not define. */
  List<QueryTree> listFreeCommonTables(QueryTree expression) {
    List<QueryTree> definedTables = expression.findAll("COMMONTABLEEXPR");
    return expression.findAll("RANGETBLENTRY").stream()
        .map(commonTablesByEntry::get)
        .filter(table -> table != null && !definedTables.contains(table))
        .toList();
  }

  /**
   * Returns whether {@code expression} reads, also through other CTEs, a CTE whose rows depend on
   * an enclosing query's row or on the iteration of a recursive query.
   */
  boolean readsVaryingTable(QueryTree expression) {
    List<QueryTree> nodes = new ArrayList<>(List.of(expression));
    for (int i = 0; i < nodes.size(); i++) {
      QueryTree node = nodes.get(i);
      if (!node.get("ctequery").findFreeColumns().isEmpty()
          || node.findAll("RANGETBLENTRY").stream()
              .anyMatch(entry -> entry.get("self_reference").is("true"))) {
        return true;
      }
      listFreeCommonTables(node).stream()
          .distinct()
          .filter(table -> !nodes.contains(table))
          .toList()
          .forEach(nodes::add);
    }
    return false;
  }

  @Nullable QueryTree findParent(QueryTree query) {
    return parentsByNode.get(query);
  }

  private QueryTree getAncestor(QueryTree node, int levelCount) {
    return levelCount == 0
        ? node
        : getAncestor(requireNonNull(parentsByNode.get(node)), levelCount - 1);
  }

  private void addParents(QueryTree node, QueryTree query) {
    if (node.has("varno") || node.has("commandType")) {
      parentsByNode.put(node, query);
    }
    node.children().forEach(child -> addParents(child, node.has("commandType") ? node : query));
  }

  private void addRelation(Relation relation) {
    QueryTree entry = relation.getEntry();
    if (entry.has("subquery")) {
      subqueriesByEntry.put(entry, entry.get("subquery"));
      readersBySubquery.put(entry.get("subquery"), relation);
    } else if (entry.has("ctename")) {
      for (QueryTree table :
          getAncestor(relation.query, entry.getInt("ctelevelsup")).getList("cteList")) {
        if (!table.get("ctename").is(entry.get("ctename").tag())) {
          continue;
        }
        commonTablesByEntry.put(entry, table);
        if (table.get("cterecursive").is("false")) {
          subqueriesByEntry.put(entry, table.get("ctequery"));
          if (isInlined(table)) {
            readersBySubquery.put(table.get("ctequery"), relation);
          }
        }
      }
    }
  }

  /** PostgreSQL evaluates any other CTE for all rows, where a partial input could cause errors. */
  private static boolean isInlined(QueryTree table) {
    int mode = table.getInt("ctematerialized");
    return mode == MATERIALIZE_NEVER
        || (mode == MATERIALIZE_DEFAULT && table.getInt("cterefcount") == 1);
  }
}
