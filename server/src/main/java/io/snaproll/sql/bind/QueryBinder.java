package io.snaproll.sql.bind;

import static io.snaproll.sql.bind.Datums.createRefusal;
import static io.snaproll.sql.bind.Datums.requireSupport;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.snaproll.schema.View;
import io.snaproll.sql.engine.EngineCatalog;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.execute.Execution;
import io.snaproll.sql.execute.Operator;
import io.snaproll.sql.execute.Scalar;
import io.snaproll.sql.execute.SortKey;
import io.snaproll.sql.execute.SplitPlan;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a statement that PostgreSQL has analyzed into operators. PostgreSQL has chosen every name,
 * type, cast and function, so nothing is inferred here: a node is either known, or its refusal
 * leaves the statement to the engine. One thread uses it.
 */
public final class QueryBinder {
  // The kinds of range table entries.
  private static final int RELATION = 0;
  private static final int SUBQUERY = 1;
  private static final int FUNCTION = 3;
  private static final int VALUES = 5;
  private static final int COMMON_TABLE = 6;

  private static final int UNION = 1;
  private static final int LIMIT_WITH_TIES = 1;
  private static final int MAX_QUERY_COUNT = 48;

  /** Of all subqueries and CTEs together: a column is computed on the stack of its reader. */
  private static final int MAX_TOTAL_DEPTH = 1_500;

  private static final int MAX_SERIES_LENGTH = 100_000;

  private static final List<String> GROUPING_CLAUSES =
      List.of("groupClause", "groupingSets", "havingQual");

  /** {@code scans} has one element for each view that the binder was given. */
  public record BoundPlan(Operator root, SplitPlan split, List<Operator.Scan> scans) {}

  private final EngineCatalog catalog;
  private final List<View> views;
  private final List<Operator.Scan> scans = new ArrayList<>();
  private final List<Operator.Shared> sharedPlans = new ArrayList<>();
  private final Map<QueryTree, Operator> plansByCommonTable = new HashMap<>();
  private final Map<QueryTree, SqlType[]> typesByQuery = new HashMap<>();

  private QueryBinder(EngineCatalog catalog, List<View> views) {
    this.catalog = catalog;
    this.views = views;
    for (View view : views) {
      int shardColumn = view.dimensions().isEmpty() ? -1 : view.shardDimensionIndex();
      scans.add(
          new Operator.Scan(
              scans.size(), view.dimensions().size() + view.measures().size(), shardColumn));
    }
  }

  /** Throws a {@code SqlException} if only the engine can run {@code statement}. */
  public static BoundPlan bindStatement(
      QueryTree statement, EngineCatalog catalog, List<View> views) {
    List<QueryTree> queries = statement.findAll("QUERY");
    requireSupport(
        queries.size() <= MAX_QUERY_COUNT
            && queries.stream().mapToInt(QueryTree::measureDepth).sum() <= MAX_TOTAL_DEPTH,
        "so many subqueries");
    QueryBinder binder = new QueryBinder(catalog, views);
    Operator root = binder.bindQuery(statement, List.of());
    for (SqlType type : binder.getTypes(statement)) {
      requireSupport(type != SqlType.INTERVAL, "an interval as a result");
    }
    return new BoundPlan(root, new SplitPlan(root, binder.sharedPlans), binder.scans);
  }

  /** Throws for a type whose values are not compared here. */
  static void requireOrder(Scalar value) {
    requireSupport(value.type() != SqlType.INTERVAL, "the order of intervals");
  }

  static SortKey createSortKey(QueryTree clause, int column) {
    return new SortKey(
        column, clause.get("reverse_sort").is("true"), clause.get("nulls_first").is("true"));
  }

  /** Returns the index of the output that a key of an order, a partition or DISTINCT names. */
  static int findOutput(QueryTree query, QueryTree clause) {
    return Iterables.indexOf(
        query.getList("targetList"),
        output -> output.getInt("ressortgroupref") == clause.getInt("tleSortGroupRef"));
  }

  private SqlType[] getTypes(QueryTree query) {
    return requireNonNull(typesByQuery.get(query));
  }

  /** {@code ancestors} are the enclosing queries, from the outermost on. */
  private Operator bindQuery(QueryTree query, List<QueryTree> ancestors) {
    requireSupport(
        query.get("hasRecursive").is("false") && query.getInt("limitOption") != LIMIT_WITH_TIES,
        "RECURSIVE or WITH TIES");
    List<QueryTree> levels = new ArrayList<>(ancestors);
    levels.add(query);
    Operator plan;
    List<Scalar> outputs;
    if (query.has("setOperations")) {
      outputs = listColumns(query.get("setOperations"));
      plan = bindUnion(query.get("setOperations"), levels);
    } else {
      ScalarBinder subqueries =
          new ScalarBinder(
              catalog,
              ScalarBinder.createForConstants(catalog).columns(),
              subquery -> bindSubquery(subquery, levels),
              null);
      FromBinder from = new FromBinder(query, subqueries, entry -> bindRelation(entry, levels));
      FromBinder.Input input = from.bindFrom();
      ScalarBinder rows = from.createBinder(input);
      plan = input.plan();
      int columnCount = input.columnCount();
      if (query.get("hasAggs").is("true") || Iterables.any(GROUPING_CLAUSES, query::has)) {
        AggregateBinder groups = new AggregateBinder(query, rows);
        rows = rows.withColumns(groups::bindColumn);
        columnCount = groups.getColumnCount();
        plan =
            new Operator.Filter(
                groups.createPlan(plan), rows.bindAll(query.get("havingQual").listConjuncts()));
      }
      WindowBinder windows = new WindowBinder(query, rows, plan, columnCount);
      outputs = windows.createBinder().bindAll(query.getList("targetList"));
      plan = new Operator.Project(windows.getPlan(), outputs, false);
    }
    return bindOrder(query, plan, outputs);
  }

  /** Adds DISTINCT, ORDER BY and LIMIT, and drops the outputs that only these read. */
  private Operator bindOrder(QueryTree query, Operator input, List<Scalar> outputs) {
    List<Integer> distinctColumns =
        query.getList("distinctClause").stream().map(key -> findOutput(query, key)).toList();
    List<SortKey> keys =
        query.getList("sortClause").stream()
            .map(key -> createSortKey(key, findOutput(query, key)))
            .toList();
    distinctColumns.forEach(column -> requireOrder(outputs.get(column)));
    keys.forEach(key -> requireOrder(outputs.get(key.column())));
    boolean hasLimit = query.has("limitOffset") || query.has("limitCount");
    Operator.Range range =
        hasLimit
            ? new Operator.Range(bindCount(query, "limitOffset"), bindCount(query, "limitCount"))
            : Operator.Range.ALL;
    boolean isDistinctOn = query.get("hasDistinctOn").is("true");
    Operator plan = input;
    if (!isDistinctOn && !distinctColumns.isEmpty()) {
      plan = new Operator.Distinct(plan, distinctColumns);
    }
    if (!keys.isEmpty()) {
      plan = new Operator.Sort(plan, keys, isDistinctOn ? Operator.Range.ALL : range);
    }
    plan = isDistinctOn ? new Operator.Distinct(plan, distinctColumns) : plan;
    plan = hasLimit ? new Operator.Limit(plan, range) : plan;
    List<Scalar> results = new ArrayList<>();
    for (QueryTree output : query.getList("targetList")) {
      if (output.get("resjunk").is("false")) {
        results.add(new Scalar.Column(outputs.get(results.size()).type(), results.size()));
      }
    }
    typesByQuery.put(query, results.stream().map(Scalar::type).toArray(SqlType[]::new));
    return results.size() == outputs.size() ? plan : new Operator.Project(plan, results, false);
  }

  private Scalar bindCount(QueryTree query, String field) {
    return query.has(field)
        ? ScalarBinder.createForConstants(catalog).bind(query.get(field))
        : Scalar.ofValue(SqlType.BIGINT, null);
  }

  /** The first element of a list of OIDs names the kind of the list. */
  private static List<Scalar> listColumns(QueryTree operation) {
    List<QueryTree> oids = operation.getList("colTypes");
    List<Scalar> columns = new ArrayList<>();
    for (int i = 1; i < oids.size(); i++) {
      int oid = Integer.parseInt(oids.get(i).tag());
      requireSupport(oid != Datums.CHAR_OID, "a UNION of CHARs");
      columns.add(new Scalar.Column(Datums.resolveType(oid), i - 1));
    }
    return columns;
  }

  private Operator bindUnion(QueryTree operation, List<QueryTree> levels) {
    requireSupport(operation.getInt("op") == UNION, "INTERSECT or EXCEPT");
    List<Scalar> columns = listColumns(operation);
    List<Operator> branches = new ArrayList<>();
    for (QueryTree branch : List.of(operation.get("larg"), operation.get("rarg"))) {
      Operator plan;
      List<SqlType> types;
      if (branch.is("RANGETBLREF")) {
        QueryTree entry = levels.getLast().getList("rtable").get(branch.getInt("rtindex") - 1);
        plan = bindQuery(entry.get("subquery"), levels);
        types = List.of(getTypes(entry.get("subquery")));
      } else {
        plan = bindUnion(branch, levels);
        types = listColumns(branch).stream().map(Scalar::type).toList();
      }
      List<Scalar> casts = new ArrayList<>();
      for (int i = 0; i < columns.size(); i++) {
        casts.add(Functions.cast(new Scalar.Column(types.get(i), i), columns.get(i).type()));
      }
      branches.add(new Operator.Project(plan, casts, false));
    }
    if (operation.get("all").is("true")) {
      return new Operator.Append(branches);
    }
    columns.forEach(QueryBinder::requireOrder);
    return new Operator.Distinct(
        new Operator.Append(branches), IntStream.range(0, columns.size()).boxed().toList());
  }

  private Scalar.Subquery bindSubquery(QueryTree query, List<QueryTree> levels) {
    Operator.Shared plan = sharePlan(bindQuery(query, levels));
    requireSupport(getTypes(query).length == 1, "a subquery of several columns");
    return new Scalar.Subquery(getTypes(query)[0], plan);
  }

  private Operator.Shared sharePlan(Operator plan) {
    sharedPlans.add(new Operator.Shared(plan));
    return sharedPlans.getLast();
  }

  private Operator bindRelation(QueryTree entry, List<QueryTree> levels) {
    ScalarBinder constants = ScalarBinder.createForConstants(catalog);
    return switch (entry.getInt("rtekind")) {
      case RELATION -> {
        int index = views.indexOf(catalog.findView(entry));
        requireSupport(index >= 0 && !entry.has("tablesample"), "a relation of the catalog");
        yield scans.get(index);
      }
      case SUBQUERY -> bindQuery(entry.get("subquery"), levels);
      case VALUES ->
          new Operator.Rows(
              entry.getList("values_lists").stream()
                  .map(row -> constants.bindAll(row.children()))
                  .toList());
      case COMMON_TABLE ->
          bindCommonTable(
              entry.get("ctename").tag(),
              levels.subList(0, levels.size() - entry.getInt("ctelevelsup")));
      case FUNCTION -> {
        QueryTree call = entry.getList("functions").getFirst().get("funcexpr");
        requireSupport(
            entry.get("eref").getList("colnames").size() == 1
                && call.is("FUNCEXPR")
                && catalog.getFunctionName(call).equals("generate_series"),
            "this function in FROM");
        yield bindSeries(constants.bindAll(call.getList("args")));
      }
      default -> throw createRefusal("this relation");
    };
  }

  private Operator bindCommonTable(String name, List<QueryTree> levels) {
    QueryTree table =
        levels.getLast().getList("cteList").stream()
            .filter(other -> other.get("ctename").is(name))
            .findFirst()
            .orElseThrow();
    Operator plan = plansByCommonTable.get(table);
    if (plan == null) {
      plan = bindQuery(table.get("ctequery"), levels);
      plan = table.getInt("cterefcount") > 1 ? sharePlan(plan) : plan;
      plansByCommonTable.put(table, plan);
    }
    return plan;
  }

  private static Operator bindSeries(List<Scalar> arguments) {
    SqlType type = arguments.getFirst().type();
    requireSupport(
        (type.isInteger() || type.isTemporal()) && arguments.size() <= 3, "this generate_series");
    return new Operator.Elements(type, execution -> generateSeries(type, arguments, execution));
  }

  /** Leaves a NULL, a series that may descend and a long one to the engine. */
  private static List<@Nullable Object> generateSeries(
      SqlType type, List<Scalar> arguments, Execution execution) {
    Object step = arguments.size() > 2 ? execution.evaluateConstant(arguments.get(2)) : (Object) 1L;
    if (!(execution.evaluateConstant(arguments.get(0)) instanceof Long first)
        || !(execution.evaluateConstant(arguments.get(1)) instanceof Long last)
        || step == null
        || (step instanceof Times.SqlInterval distance && distance.hasNegativePart())
        || first > last) {
      throw createRefusal("this generate_series");
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (long value = first; value <= last; ) {
      values.add(value);
      execution.reserve(1, 2 * Long.BYTES);
      long next =
          step instanceof Times.SqlInterval interval
              ? Times.addInterval(
                  value, interval, 1, execution.arguments().zone().selectForType(type))
              : value + (Long) step;
      requireSupport(next > value && values.size() < MAX_SERIES_LENGTH, "this generate_series");
      value = next;
    }
    return values;
  }
}
