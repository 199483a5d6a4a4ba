package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.schema.syntax.TokenReader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The clauses of a CREATE MATERIALIZED VIEW statement that follow the view's name. Immutable. */
record ViewStatement(Header header, QuerySyntax query) {
  static final String SHARD_OPTION = "shard_column";
  static final String UNIT_OPTION = "unit_column";

  /** A dimension is filtered by a query parameter of its own name, so these names are taken. */
  private static final Set<String> QUERY_PARAMETERS =
      TokenReader.splitWords(
          "format group_by limit max_staleness_ms min_snapshot order_by snapshot tag");

  /** The options, and the query as written, without comments. */
  record Header(Map<String, String> options, String sql) {
    static Header parse(DdlReader reader) {
      Map<String, String> options =
          reader.readOptions(
              SHARD_OPTION, UNIT_OPTION, JoinOptions.BUDGET_OPTION, JoinOptions.REPLICATED_OPTION);
      reader.tokens.expect("as");
      return new Header(options, reader.tokens.getRemainingSql());
    }
  }

  static ViewStatement parse(DdlReader reader) {
    return new ViewStatement(Header.parse(reader), QueryReader.readStatement(reader));
  }

  /** Returns the dimension that an option names, or -1 if it is absent. */
  static int resolveOption(Map<String, String> options, String name, List<String> dimensionNames) {
    String value = options.get(name);
    if (value == null) {
      return -1;
    }
    int index = Iterables.indexOf(dimensionNames, other -> Ascii.equalsIgnoreCase(other, value));
    if (index < 0) {
      throw new SchemaException(
          "%s = %s does not name a dimension of the view".formatted(name, ValueText.quote(value)));
    }
    return index;
  }

  /** Returns whether a query of some kind of view has a parameter of that name. */
  static boolean isQueryParameter(String name) {
    return QUERY_PARAMETERS.contains(name) || name.equals("measures") || name.equals("offset");
  }

  /** Only a view with a plan takes the parameter {@code measures}. */
  static void validateNames(List<String> dimensionNames, List<String> allNames, boolean hasPlan) {
    for (String name : dimensionNames) {
      if (QUERY_PARAMETERS.contains(name) || (hasPlan && name.equals("measures"))) {
        throw new SchemaException(
            "dimension %s has the name of a query parameter; rename it with AS".formatted(name));
      }
    }
    DdlReader.requireDistinct(allNames.stream());
  }

  /**
   * Returns the table of a view that groups it, and only sums and counts. Such a view leaves a
   * planner no choice. Returns null for any other view.
   */
  @Nullable Table findSummedTable(RelationBinder.Catalog catalog) {
    return query instanceof QuerySyntax.Select select
            && select.from() instanceof QuerySyntax.Reference reference
            && reference.alias().columnNames().isEmpty()
            && !select.isDistinct()
            && select.having() == null
            && !select.groups().isEmpty()
            && !SubqueryBinder.hasSubquery(select.filter())
            && select.outputs().stream()
                .noneMatch(out -> SubqueryBinder.hasSubquery(out.expression()))
            && select.outputs().stream()
                .anyMatch(output -> output.expression().contains(Expressions::isAggregate))
            && select.outputs().stream().noneMatch(out -> RankBinder.hasRank(out.expression()))
            && select.outputs().stream().allMatch(output -> isPlain(output.expression()))
        ? catalog.findTable(reference.name())
        : null;
  }

  private static boolean isPlain(Expression output) {
    Expression aggregate =
        output.isCallOf(Operator.FILTER) ? ((Call) output).getOperand(0) : output;
    return aggregate.isCallOf(Operator.SUM)
        || aggregate.isCallOf(Operator.COUNT)
        || !output.contains(
            node -> Expressions.isAggregate(node) || (node instanceof Name n && n.name() == null));
  }
}
