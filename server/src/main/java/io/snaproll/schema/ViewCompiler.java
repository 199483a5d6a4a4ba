package io.snaproll.schema;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Validates and compiles a view that {@link ViewStatement#findSummedTable only sums one table}. The
 * lake stores no plan for it, so its accumulators must stay as they are. One thread uses it.
 */
final class ViewCompiler {
  private final QuerySyntax.Select select;
  private final ViewStatement statement;
  private final int ddlVersion;
  private final ExpressionCompiler compiler;
  private final AggregationCompiler outputs;
  private final Aggregation aggregation;
  private final List<Column> dimensions;
  private final int shardDimensionIndex;
  private final int unitDimensionIndex;

  ViewCompiler(ViewStatement statement, Table table, ZoneResolver zones, int ddlVersion) {
    this.statement = statement;
    this.ddlVersion = ddlVersion;
    select = (QuerySyntax.Select) statement.query();
    String qualifier = ((QuerySyntax.Reference) select.from()).alias().name();
    compiler = new ExpressionCompiler(Scope.ofTable(qualifier, table), zones, ddlVersion);
    outputs = new AggregationCompiler(compiler);
    aggregation = outputs.compileAggregation(table, select.filter(), select.outputs());
    dimensions = aggregation.projection().columns();
    List<String> names = Lists.transform(dimensions, Column::name);
    ViewStatement.validateNames(names, outputs.outputNames, false);
    validateGroups();
    Map<String, String> options = statement.header().options();
    for (String name : List.of(JoinOptions.BUDGET_OPTION, JoinOptions.REPLICATED_OPTION)) {
      if (options.containsKey(name)) {
        throw new SchemaException("option " + name + " needs a view with a join");
      }
    }
    shardDimensionIndex =
        Math.max(0, ViewStatement.resolveOption(options, ViewStatement.SHARD_OPTION, names));
    unitDimensionIndex = ViewStatement.resolveOption(options, ViewStatement.UNIT_OPTION, names);
  }

  View createView(
      int id, String name, Supplier<ViewDeclaration> declaration, @Nullable Check validatedCheck) {
    Projection scan =
        validatedCheck == null
            ? aggregation.projection()
            : aggregation.projection().withValidation(validatedCheck);
    View.Query query =
        new View.Query(
            statement.header().sql(),
            declaration,
            compiler.getZoneUsage(),
            List.of(scan),
            List.of(),
            aggregation,
            dimensions.stream().map(Column::name).toList(),
            1);
    return new View(
        id,
        name,
        query,
        new View.Layout(
            dimensions.size(), shardDimensionIndex, unitDimensionIndex, -1, -1, false, null),
        ddlVersion >= SchemaDefinition.GROUP_LIMIT_DDL_VERSION);
  }

  /** Requires that GROUP BY lists exactly the dimensions; it may omit a constant. */
  private void validateGroups() {
    List<Expression> dimensionKeys =
        outputs.dimensionNodes.stream().map(compiler.scope::resolveColumns).toList();
    Set<Expression> groupKeys = new HashSet<>();
    for (Expression group : select.groups()) {
      Expression key = compiler.scope.resolveColumns(resolveGroup(group));
      if (!dimensionKeys.contains(key)) {
        throw new SchemaException(
            "GROUP BY " + group.getSource() + " is not a dimension in the SELECT list");
      }
      groupKeys.add(key);
    }
    for (int i = 0; i < dimensions.size(); i++) {
      if (!groupKeys.contains(dimensionKeys.get(i))
          && !Expressions.isConstant(dimensionKeys.get(i))) {
        throw new SchemaException(
            "dimension " + dimensions.get(i).name() + " is missing from GROUP BY");
      }
    }
  }

  /** Resolves an ordinal or an alias. As in SQL, a table column hides an alias of the same name. */
  private Expression resolveGroup(Expression group) {
    if (group instanceof NumberLiteral(String text) && !text.contains(".")) {
      Integer ordinal = Ints.tryParse(text);
      if (ordinal == null || ordinal < 1 || ordinal > select.outputs().size()) {
        throw new SchemaException("GROUP BY " + text + " is outside the SELECT list");
      }
      return select.outputs().get(ordinal - 1).expression();
    }
    if (group instanceof Name(String qualifier, String name) && qualifier == null && name != null) {
      int dimensionIndex = Column.findIndexInAnyCase(dimensions, name);
      if (dimensionIndex >= 0 && !compiler.scope.hasColumn(name)) {
        return outputs.dimensionNodes.get(dimensionIndex);
      }
    }
    return group;
  }
}
