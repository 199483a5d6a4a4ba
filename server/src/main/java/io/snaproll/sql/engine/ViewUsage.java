package io.snaproll.sql.engine;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import io.snaproll.schema.Measure;
import io.snaproll.schema.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one statement reads of a view, over all its references to it. Columns are numbered through
 * the dimensions and then the measures. Immutable once {@link #analyze} has returned.
 */
public final class ViewUsage {
  /** PostgreSQL never changes the OID of a built-in function. */
  private static final int SUM_OF_NUMERIC_OID = 2_114;

  private static final int FIRST_MAXIMUM_OID = 2_115;
  private static final int FIRST_MINIMUM_OID = 2_131;
  private static final int LAST_MINIMUM_OID = 2_146;
  private static final Set<Integer> NUMERIC_ADDITION_OIDS = Set.of(1_724, 1_725);

  private final View view;
  private final ListMultimap<Integer, List<ColumnCondition>> alternativesByDimension =
      ArrayListMultimap.create();

  /** The VARs that read each column. */
  private final SetMultimap<Integer, QueryTree> readsByColumn = HashMultimap.create();

  private boolean acceptsCombinedRows;

  private ViewUsage(View view, boolean isDeterministic) {
    this.view = view;
    acceptsCombinedRows = isDeterministic;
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
            var column =
                new QueryScopes.Source(
                    new QueryScopes.Relation(query, i + 1),
                    view.getDeclaredColumns().getPosition(dimension));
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

  /**
   * Returns whether the result is the same after the shards have combined cells over unread
   * dimensions.
   */
  public boolean acceptsCombinedRows() {
    return acceptsCombinedRows;
  }

  private void addReference(QueryTree query, int relationNumber) {
    QueryTree from = query.get("jointree");
    List<QueryTree> sources = from.getList("fromlist");
    acceptsCombinedRows &=
        sources.size() == 1
            && sources.getFirst().is("RANGETBLREF")
            && !query.get("hasSubLinks").is("true")
            && (query.get("hasAggs").is("true")
                || query.has("groupClause")
                || (query.has("distinctClause") && !query.get("hasWindowFuncs").is("true")));
    query.children().forEach(clause -> addColumns(clause, relationNumber, 0, false));
  }

  private void addColumns(QueryTree node, int relationNumber, int level, boolean isCombined) {
    if (node.is("VAR")
        && node.getInt("varno") == relationNumber
        && node.getInt("varlevelsup") == level) {
      int column = findColumn(node);
      if (column < 0) {
        IntStream.range(0, view.dimensions().size() + view.measures().size())
            .forEach(index -> readsByColumn.put(index, node));
      } else {
        readsByColumn.put(column, node);
      }
      acceptsCombinedRows &= column >= 0 && (isCombined || column < view.dimensions().size());
    }
    boolean followsRule = node.is("AGGREF") && (isAdditive(node) || isExtremeOfExtreme(node));
    acceptsCombinedRows &= !node.is("AGGREF") || followsRule || ignoresDuplicates(node);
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
            isCombined || (followsRule && child.equals(node.get("args"))));
      }
    }
  }

  private static boolean ignoresDuplicates(QueryTree aggregate) {
    int oid = aggregate.getInt("aggfnoid");
    return aggregate.has("aggdistinct") || (oid >= FIRST_MAXIMUM_OID && oid <= LAST_MINIMUM_OID);
  }

  /** Returns whether it is the MAX of a maximum, or the MIN of a minimum. */
  private boolean isExtremeOfExtreme(QueryTree aggregate) {
    int oid = aggregate.getInt("aggfnoid");
    if (oid < FIRST_MAXIMUM_OID
        || oid > LAST_MINIMUM_OID
        || aggregate.getList("args").size() != 1) {
      return false;
    }
    Measure measure = findMeasure(aggregate.getList("args").getFirst().get("expr"));
    return measure != null
        && measure.rule()
            == (oid < FIRST_MINIMUM_OID ? Measure.Rule.MAXIMUM : Measure.Rule.MINIMUM);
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
    Measure measure = findMeasure(node);
    return measure != null
        && measure.rule() == Measure.Rule.SUM
        && (allowsNull || measure.nonNullCountIndex() < 0);
  }

  private @Nullable Measure findMeasure(QueryTree node) {
    int index = findColumn(node) - view.dimensions().size();
    return node.is("VAR") && node.getInt("varlevelsup") == 0 && index >= 0
        ? view.measures().get(index)
        : null;
  }

  /** Returns -1 for a whole row, and for a position that the view lacks. */
  private int findColumn(QueryTree node) {
    List<Integer> columns = view.getDeclaredColumns().selectOrder();
    int position = node.getInt("varattno") - 1;
    return position >= 0 && position < columns.size() ? columns.get(position) : -1;
  }
}
