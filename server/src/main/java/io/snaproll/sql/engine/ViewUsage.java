package io.snaproll.sql.engine;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import io.snaproll.schema.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What one statement reads of a view, over all its references to it. Columns are numbered through
 * the dimensions and then the measures. Immutable once {@link #analyze} has returned.
 */
public final class ViewUsage {
  /** PostgreSQL never changes the OID of a built-in function. */
  private static final int SUM_OF_NUMERIC_OID = 2_114;

  private static final int FIRST_EXTREMUM_OID = 2_115;
  private static final int LAST_EXTREMUM_OID = 2_146;
  private static final Set<Integer> NUMERIC_ADDITION_OIDS = Set.of(1_724, 1_725);

  private final View view;
  private final ListMultimap<Integer, List<ColumnCondition>> alternativesByDimension =
      ArrayListMultimap.create();

  /** The VARs that read each column. */
  private final SetMultimap<Integer, QueryTree> readsByColumn = HashMultimap.create();

  private boolean acceptsSums;

  private ViewUsage(View view, boolean isDeterministic) {
    this.view = view;
    acceptsSums = isDeterministic;
  }

  public static List<ViewUsage> analyze(
      QueryTree statement, EngineCatalog catalog, ScanConditions conditions) {
    boolean isDeterministic = !catalog.isVolatile(statement);
    Map<View, ViewUsage> usages = new HashMap<>();
    for (QueryTree query : statement.findAll("QUERY")) {
      List<QueryTree> relations = query.getList("rtable");
      for (int i = 0; i < relations.size(); i++) {
        View view = catalog.findView(relations.get(i));
        if (view != null) {
          ViewUsage usage = usages.computeIfAbsent(view, _ -> new ViewUsage(view, isDeterministic));
          for (int dimension = 0; dimension < view.dimensions().size(); dimension++) {
            var column = new QueryScopes.Source(new QueryScopes.Relation(query, i + 1), dimension);
            usage.alternativesByDimension.putAll(
                dimension, conditions.getRestriction(column).alternatives());
          }
          usage.addReference(query, i + 1);
        }
      }
    }
    return List.copyOf(usages.values());
  }

  public View view() {
    return view;
  }

  /** Each row on which the result depends satisfies all conditions of one of these lists. */
  public List<List<ColumnCondition>> listAlternatives(int dimension) {
    return alternativesByDimension.get(dimension);
  }

  public boolean readsColumn(int column) {
    return readsByColumn.containsKey(column);
  }

  /** Returns whether nothing but {@code conditions} reads a column. */
  public boolean isReadOnlyBy(int column, List<ColumnCondition> conditions) {
    return conditions.stream()
        .map(ColumnCondition::column)
        .toList()
        .containsAll(readsByColumn.get(column));
  }

  /** Returns whether the result is the same after the shards have summed over unread dimensions. */
  public boolean acceptsSums() {
    return acceptsSums;
  }

  private void addReference(QueryTree query, int relationNumber) {
    QueryTree from = query.get("jointree");
    List<QueryTree> sources = from.getList("fromlist");
    acceptsSums &=
        sources.size() == 1
            && sources.getFirst().is("RANGETBLREF")
            && !query.get("hasSubLinks").is("true")
            && (query.get("hasAggs").is("true")
                || query.has("groupClause")
                || (query.has("distinctClause") && !query.get("hasWindowFuncs").is("true")));
    query.children().forEach(clause -> addColumns(clause, relationNumber, 0, false));
  }

  private void addColumns(QueryTree node, int relationNumber, int level, boolean isSummed) {
    if (node.is("VAR")
        && node.getInt("varno") == relationNumber
        && node.getInt("varlevelsup") == level) {
      int column = node.getInt("varattno") - 1;
      if (column < 0) {
        IntStream.range(0, view.dimensions().size() + view.measures().size())
            .forEach(index -> readsByColumn.put(index, node));
      } else {
        readsByColumn.put(column, node);
      }
      acceptsSums &= column >= 0 && (isSummed || column < view.dimensions().size());
    }
    boolean isSum = node.is("AGGREF") && isAdditive(node);
    acceptsSums &= !node.is("AGGREF") || isSum || ignoresDuplicates(node);
    for (QueryTree child : node.children()) {
      // A join lists every column of its inputs, but only its merged columns are read from there.
      List<QueryTree> parts =
          node.has("joinaliasvars") && child.equals(node.get("joinaliasvars")) && !node.has("alias")
              ? child.children().subList(0, node.getInt("joinmergedcols"))
              : List.of(child);
      for (QueryTree part : parts) {
        addColumns(
            part,
            relationNumber,
            node.is("QUERY") ? level + 1 : level,
            isSummed || (isSum && child.equals(node.get("args"))));
      }
    }
  }

  private static boolean ignoresDuplicates(QueryTree aggregate) {
    int oid = aggregate.getInt("aggfnoid");
    return aggregate.has("aggdistinct") || (oid >= FIRST_EXTREMUM_OID && oid <= LAST_EXTREMUM_OID);
  }

  private boolean isAdditive(QueryTree aggregate) {
    return aggregate.getInt("aggfnoid") == SUM_OF_NUMERIC_OID
        && !aggregate.has("aggdistinct")
        && isLinear(aggregate.getList("args").getFirst().get("expr"), true);
  }

  /** In a sum of measures, a NULL would drop the other measures of its row. */
  private boolean isLinear(QueryTree node, boolean allowsNull) {
    if (node.is("OPEXPR")) {
      return NUMERIC_ADDITION_OIDS.contains(node.getInt("opfuncid"))
          && node.getList("args").stream().allMatch(operand -> isLinear(operand, false));
    }
    int measure = node.getInt("varattno") - 1 - view.dimensions().size();
    return node.is("VAR")
        && node.getInt("varlevelsup") == 0
        && measure >= 0
        && measure < view.measures().size()
        && (allowsNull || view.measures().get(measure).nonNullCountIndex() < 0);
  }
}
