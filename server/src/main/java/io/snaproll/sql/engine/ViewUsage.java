package io.snaproll.sql.engine;

import io.snaproll.schema.View;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one statement reads of a view, over all its references to it. Columns are numbered through
 * the dimensions and then the measures. Immutable once {@link #analyze} has returned.
 */
public final class ViewUsage {
  /** PostgreSQL never changes the OID of a built-in function. */
  private static final int SUM_OF_NUMERIC_OID = 2_114;

  private static final int FIRST_EXTREMUM_OID = 2_115;
  private static final int LAST_EXTREMUM_OID = 2_146;
  static final Set<Integer> NUMERIC_ADDITION_OIDS = Set.of(1_724, 1_725);

  private final View view;
  private final BitSet filteredColumns = new BitSet();
  private final BitSet outputColumns = new BitSet();
  private boolean acceptsSums = true;

  private ViewUsage(View view) {
    this.view = view;
  }

  public static Map<View, ViewUsage> analyze(QueryTree statement, Map<Integer, View> viewsByOid) {
    Map<View, ViewUsage> usages = new HashMap<>();
    for (QueryTree query : statement.findAll("QUERY")) {
      List<QueryTree> relations = query.getList("rtable");
      for (int i = 0; i < relations.size(); i++) {
        View view = relations.get(i).findView(viewsByOid);
        if (view != null) {
          usages.computeIfAbsent(view, ViewUsage::new).addReference(query, i + 1);
        }
      }
    }
    return usages;
  }

  public boolean readsColumn(int column) {
    return filteredColumns.get(column) || outputColumns.get(column);
  }

  public boolean readsColumnOutsideWhere(int column) {
    return outputColumns.get(column);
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
    for (QueryTree clause : query.children()) {
      addColumns(
          clause, relationNumber, 0, clause.equals(from) ? filteredColumns : outputColumns, false);
    }
  }

  private void addColumns(
      QueryTree node, int relationNumber, int level, BitSet columns, boolean isSummed) {
    if (node.is("VAR")
        && node.getInt("varno") == relationNumber
        && node.getInt("varlevelsup") == level) {
      int column = node.getInt("varattno") - 1;
      if (column < 0) {
        columns.set(0, view.dimensions().size() + view.measures().size());
      } else {
        columns.set(column);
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
            columns,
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
