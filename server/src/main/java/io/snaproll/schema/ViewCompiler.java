package io.snaproll.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.BooleanLiteral;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses and compiles one CREATE MATERIALIZED VIEW statement. */
final class ViewCompiler {
  /** A dimension is filtered by a query parameter of its own name, so these names are taken. */
  private static final Set<String> QUERY_PARAMETERS =
      TokenReader.splitWords(
          "format group_by limit max_staleness_ms min_snapshot order_by snapshot tag");

  private static final String SHARD_OPTION = "shard_column";
  private static final String UNIT_OPTION = "unit_column";
  private static final Expression TRUE = new BooleanLiteral(true);

  private record Output(Expression expression, @Nullable String alias) {}

  private final List<Output> outputs;
  private final Table table;
  private final ExpressionCompiler compiler;
  private final List<Column> dimensions = new ArrayList<>();
  private final List<Expression> dimensionNodes = new ArrayList<>();
  private final List<TypedExpression> dimensionExpressions = new ArrayList<>();
  private final List<Measure> measures = new ArrayList<>();
  private final List<ViewFormula.Aggregate> aggregates = new ArrayList<>();
  private final List<Evaluator> accumulators = new ArrayList<>();

  private ViewCompiler(List<Output> outputs, Table table, ExpressionCompiler compiler) {
    this.outputs = outputs;
    this.table = table;
    this.compiler = compiler;
  }

  /** Compiles what follows the view's name. */
  static View compile(
      int id,
      String name,
      DdlReader reader,
      List<Table> tables,
      ZoneResolver zones,
      int ddlVersion) {
    TokenReader tokens = reader.tokens;
    Supplier<Expression> parser = reader.expressions::parseExpression;
    Map<String, String> options = reader.readOptions(SHARD_OPTION, UNIT_OPTION);
    tokens.expect("as");
    String sql = tokens.getRemainingSql();
    tokens.expect("select");
    List<Output> outputs =
        tokens.readList(() -> new Output(parser.get(), reader.readAlias(",", "from")));
    tokens.expect("from");
    if (tokens.peek().is("(") || tokens.peek(1).is("(")) {
      throw new SchemaException("FROM must name a table; a subquery or function is not supported");
    }
    Table table = resolveTable(tables, reader.readName());
    String qualifier = requireNonNullElse(reader.readAlias("where", "group"), table.name());
    Expression filter = tokens.accept("where") ? parser.get() : TRUE;
    List<Expression> groups = tokens.acceptAll("group", "by") ? tokens.readList(parser) : List.of();
    tokens.expectEnd();
    ExpressionCompiler compiler =
        new ExpressionCompiler(
            qualifier, table.columns(), table.constraints().textTypes(), zones, ddlVersion);
    View.Query query = new ViewCompiler(outputs, table, compiler).compileQuery(sql, filter, groups);
    return new View(
        id,
        name,
        query,
        Math.max(0, resolveOption(options, SHARD_OPTION, query.dimensions())),
        resolveOption(options, UNIT_OPTION, query.dimensions()),
        ddlVersion >= SchemaDefinition.GROUP_LIMIT_DDL_VERSION);
  }

  private static Table resolveTable(List<Table> tables, String name) {
    return tables.stream()
        .filter(table -> table.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () -> new SchemaException("table " + name + " is not defined before the view"));
  }

  /** Returns the dimension that an option names, or -1 if it is absent. */
  private static int resolveOption(
      Map<String, String> options, String name, List<Column> dimensions) {
    String value = options.get(name);
    int index = value == null ? -1 : Column.findIndexInAnyCase(dimensions, value);
    if (value != null && index < 0) {
      throw new SchemaException(
          "%s = %s does not name a dimension of the view".formatted(name, ValueText.quote(value)));
    }
    return index;
  }

  private View.Query compileQuery(String sql, Expression filterNode, List<Expression> groups) {
    TypedExpression filter = compiler.compileCondition(filterNode);
    for (Output output : outputs) {
      Expression node = output.expression();
      boolean isFiltered = node.isCallOf(Operator.FILTER);
      Expression aggregate = isFiltered ? ((Call) node).getOperand(0) : node;
      if (aggregate.isCallOf(Operator.SUM) || aggregate.isCallOf(Operator.COUNT)) {
        addMeasure(output, (Call) aggregate, isFiltered ? ((Call) node).getOperand(1) : null);
      } else {
        addDimension(output);
      }
    }
    if (dimensions.isEmpty() || measures.isEmpty()) {
      throw new SchemaException("a view needs at least one GROUP BY column and one SUM or COUNT");
    }
    DdlReader.requireDistinct(
        Stream.concat(dimensions.stream().map(Column::name), measures.stream().map(Measure::name)));
    validateGroups(groups);
    boolean isPortable =
        !compiler.padding.hasTrimmedText()
            && ExpressionCompiler.isPortable(filterNode)
            && outputs.stream().map(Output::expression).allMatch(ExpressionCompiler::isPortable);
    return new View.Query(
        sql,
        new ViewFormula(
            filter.formula(),
            TypedExpression.listFormulas(dimensionExpressions),
            List.copyOf(aggregates),
            isPortable),
        table,
        compiler.listReadColumns(),
        compiler.getZoneUsage(),
        filter.evaluator(),
        List.copyOf(dimensions),
        List.copyOf(dimensionExpressions),
        dimensionExpressions.stream()
            .map(dimension -> compiler.padding.findType(dimension.formula()))
            .toList(),
        List.copyOf(measures),
        List.copyOf(accumulators));
  }

  private void addDimension(Output output) {
    TypedExpression expression = compiler.compileValue(output.expression());
    String name = resolveOutputName(output);
    if (QUERY_PARAMETERS.contains(name)) {
      throw new SchemaException(
          "dimension " + name + " has the name of a query parameter; rename it with AS");
    }
    dimensions.add(new Column(name, expression.type(), expression.nullable()));
    dimensionNodes.add(output.expression());
    dimensionExpressions.add(expression);
  }

  private void addMeasure(Output output, Call call, @Nullable Expression condition) {
    String name = resolveOutputName(output);
    boolean isCount = call.operator() == Operator.COUNT;
    Expression node = call.operands().isEmpty() ? TRUE : call.getOperand(0);
    TypedExpression argument = isCount ? compiler.compileValue(node) : compiler.compileNumber(node);
    if (condition != null) {
      List<Expression> operands = List.of(condition, node, new Expression.NullLiteral());
      argument =
          compiler.compileValue(new Call(Operator.CASE, operands, output.expression().getSource()));
    }
    aggregates.add(new ViewFormula.Aggregate(isCount, argument.formula()));
    if (isCount) {
      boolean countsAll = call.operands().isEmpty() && condition == null;
      int countIndex = countsAll ? 0 : addAccumulator(Logic.isNotNull(argument));
      measures.add(new Measure(name, ColumnType.BIGINT, countIndex, -1));
      return;
    }
    ColumnType type =
        argument.type().isInteger()
            ? ColumnType.BIGINT
            : ColumnType.decimal(TypeRules.MAX_PRECISION, argument.type().scale());
    int sumIndex = addAccumulator(argument);
    int nonNullCountIndex = argument.nullable() ? addAccumulator(Logic.isNotNull(argument)) : -1;
    measures.add(new Measure(name, type, sumIndex, nonNullCountIndex));
  }

  /** Returns the new accumulator's index; index 0 is the implicit row count. */
  private int addAccumulator(TypedExpression addend) {
    accumulators.add(addend.evaluator());
    return accumulators.size();
  }

  private String resolveOutputName(Output output) {
    if (output.alias() != null) {
      return output.alias();
    }
    if (output.expression() instanceof Name column) {
      return table.columns().get(compiler.resolveColumn(column)).name();
    }
    throw new SchemaException(output.expression().getSource() + " needs a name; add AS name");
  }

  /** Requires that GROUP BY lists exactly the dimensions. */
  private void validateGroups(List<Expression> groups) {
    List<Expression> dimensionKeys = dimensionNodes.stream().map(this::toGroupKey).toList();
    Set<Expression> groupKeys = new HashSet<>();
    for (Expression group : groups) {
      Expression key = toGroupKey(resolveGroup(group));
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
      if (ordinal == null || ordinal < 1 || ordinal > outputs.size()) {
        throw new SchemaException("GROUP BY " + text + " is outside the SELECT list");
      }
      return outputs.get(ordinal - 1).expression();
    }
    if (group instanceof Name(String qualifier, String name) && qualifier == null && name != null) {
      int dimensionIndex = Column.findIndexInAnyCase(dimensions, name);
      if (dimensionIndex >= 0 && Column.findIndexInAnyCase(table.columns(), name) < 0) {
        return dimensionNodes.get(dimensionIndex);
      }
    }
    return group;
  }

  private Expression toGroupKey(Expression expression) {
    return expression.replace(
        node -> node instanceof Name column ? new Slot(compiler.resolveColumn(column)) : null);
  }
}
