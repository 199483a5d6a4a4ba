package io.snaproll.schema;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import io.snaproll.schema.ViewStatement.Output;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.TokenReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Validates a view's statement and compiles it as declared, over the columns of all its tables. For
 * one table that is the view itself. For several it is the meaning that a recompute checks, and the
 * input of the planner. One thread uses it.
 */
final class ViewCompiler {
  /** A dimension is filtered by a query parameter of its own name, so these names are taken. */
  private static final Set<String> QUERY_PARAMETERS =
      TokenReader.splitWords(
          "format group_by limit max_staleness_ms min_snapshot order_by snapshot tag");

  private final ViewStatement statement;
  private final int ddlVersion;
  private final ExpressionCompiler compiler;
  private final AggregationCompiler outputs;
  private final Aggregation aggregation;
  private final List<Column> dimensions;
  private final int shardDimensionIndex;
  private final int unitDimensionIndex;

  ViewCompiler(ViewStatement statement, ZoneResolver zones, int ddlVersion) {
    this.statement = statement;
    this.ddlVersion = ddlVersion;
    compiler = new ExpressionCompiler(statement.scope(), zones, ddlVersion);
    outputs = new AggregationCompiler(compiler);
    Table input =
        hasJoin() ? Table.describeRows(statement.scope()) : statement.tables().getFirst().table();
    aggregation = outputs.compileAggregation(input, statement.filter(), statement.outputs());
    dimensions = aggregation.projection().columns();
    validateOutputs();
    validateGroups();
    shardDimensionIndex = Math.max(0, resolveOption(ViewStatement.SHARD_OPTION));
    unitDimensionIndex = resolveOption(ViewStatement.UNIT_OPTION);
  }

  boolean hasJoin() {
    return statement.tables().size() > 1;
  }

  /** Only for a view of one table. */
  View createView(int id, String name) {
    View.Query query =
        new View.Query(
            statement.header().sql(),
            Suppliers.ofInstance(createFormula()),
            compiler.getZoneUsage(),
            List.of(aggregation.projection()),
            List.of(),
            aggregation,
            dimensions.stream().map(Column::name).toList(),
            1);
    return new View(
        id,
        name,
        query,
        new View.Layout(dimensions.size(), shardDimensionIndex, unitDimensionIndex, -1, -1),
        ddlVersion >= SchemaDefinition.GROUP_LIMIT_DDL_VERSION);
  }

  /** Only for a view that {@link #hasJoin}. */
  ViewPlan createPlan(IntSupplier arrangementIds) {
    return JoinPlanner.planView(
        statement,
        outputs.outputNames,
        aggregation.measures(),
        shardDimensionIndex,
        unitDimensionIndex,
        compiler,
        arrangementIds);
  }

  ViewFormula createFormula() {
    boolean isPortable =
        !compiler.padding.hasTrimmedText()
            && ExpressionCompiler.isPortable(statement.filter())
            && statement.outputs().stream()
                .map(Output::expression)
                .allMatch(ExpressionCompiler::isPortable);
    return outputs.createFormula(statement.tables(), isPortable);
  }

  /** Returns the dimension that an option names, or -1 if it is absent. */
  private int resolveOption(String name) {
    String value = statement.header().options().get(name);
    int index = value == null ? -1 : Column.findIndexInAnyCase(dimensions, value);
    if (value != null && index < 0) {
      throw new SchemaException(
          "%s = %s does not name a dimension of the view".formatted(name, ValueText.quote(value)));
    }
    return index;
  }

  private void validateOutputs() {
    for (Column dimension : dimensions) {
      if (QUERY_PARAMETERS.contains(dimension.name())) {
        throw new SchemaException(
            "dimension %s has the name of a query parameter; rename it with AS"
                .formatted(dimension.name()));
      }
    }
    if (dimensions.isEmpty() || aggregation.measures().isEmpty()) {
      throw new SchemaException("a view needs at least one GROUP BY column and one SUM or COUNT");
    }
    DdlReader.requireDistinct(outputs.outputNames.stream());
  }

  /** Requires that GROUP BY lists exactly the dimensions. */
  private void validateGroups() {
    List<Expression> dimensionKeys =
        outputs.dimensionNodes.stream().map(statement::resolveColumns).toList();
    Set<Expression> groupKeys = new HashSet<>();
    for (Expression group : statement.groups()) {
      Expression key = statement.resolveColumns(resolveGroup(group));
      if (!dimensionKeys.contains(key)) {
        throw new SchemaException(
            "GROUP BY " + group.getSource() + " is not a dimension in the SELECT list");
      }
      groupKeys.add(key);
    }
    for (int i = 0; i < dimensions.size(); i++) {
      if (!groupKeys.contains(dimensionKeys.get(i))) {
        throw new SchemaException(
            "dimension " + dimensions.get(i).name() + " is missing from GROUP BY");
      }
    }
  }

  /** Resolves an ordinal or an alias. As in SQL, a table column hides an alias of the same name. */
  private Expression resolveGroup(Expression group) {
    if (group instanceof NumberLiteral(String text) && !text.contains(".")) {
      Integer ordinal = Ints.tryParse(text);
      if (ordinal == null || ordinal < 1 || ordinal > statement.outputs().size()) {
        throw new SchemaException("GROUP BY " + text + " is outside the SELECT list");
      }
      return statement.outputs().get(ordinal - 1).expression();
    }
    if (group instanceof Name(String qualifier, String name) && qualifier == null && name != null) {
      int dimensionIndex = Column.findIndexInAnyCase(dimensions, name);
      if (dimensionIndex >= 0 && !statement.scope().hasColumn(name)) {
        return outputs.dimensionNodes.get(dimensionIndex);
      }
    }
    return group;
  }
}
