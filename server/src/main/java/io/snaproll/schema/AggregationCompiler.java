package io.snaproll.schema;

import io.snaproll.schema.QuerySyntax.Output;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles one filter and SELECT list into dimensions and measures. One thread uses it. */
final class AggregationCompiler {
  /** The name of each output so far, in SELECT order. */
  final List<String> outputNames = new ArrayList<>();

  final List<Expression> dimensionNodes = new ArrayList<>();
  private final ExpressionCompiler compiler;
  private final List<Column> dimensions = new ArrayList<>();
  private final List<TypedExpression> dimensionExpressions = new ArrayList<>();
  private final List<Measure> measures = new ArrayList<>();
  private final List<Evaluator> accumulators = new ArrayList<>();

  AggregationCompiler(ExpressionCompiler compiler) {
    this.compiler = compiler;
  }

  /** {@code input} has the columns of the compiler's scope. */
  Aggregation compileAggregation(Table input, Expression filterNode, List<Output> outputs) {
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
    return new Aggregation(
        new Projection(
            input,
            compiler.listReadColumns(),
            filter.evaluator(),
            dimensions,
            dimensionExpressions,
            accumulators,
            null),
        dimensionExpressions.stream()
            .map(dimension -> compiler.padding.findType(dimension.formula()))
            .toList(),
        dimensionExpressions.stream().map(TypedExpression::bucketWidth).toList(),
        List.copyOf(measures));
  }

  private void addDimension(Output output) {
    TypedExpression expression = compiler.compileValue(output.expression());
    dimensions.add(new Column(addOutputName(output), expression.type(), expression.nullable()));
    dimensionNodes.add(output.expression());
    dimensionExpressions.add(expression);
  }

  private void addMeasure(Output output, Call call, @Nullable Expression condition) {
    String name = addOutputName(output);
    boolean isCount = call.operator() == Operator.COUNT;
    Expression node = call.operands().isEmpty() ? Expressions.TRUE : call.getOperand(0);
    TypedExpression argument = isCount ? compiler.compileValue(node) : compiler.compileNumber(node);
    if (condition != null) {
      List<Expression> operands = List.of(condition, node, new Expression.NullLiteral());
      argument =
          compiler.compileValue(new Call(Operator.CASE, operands, output.expression().getSource()));
    }
    if (isCount) {
      boolean countsAll = call.operands().isEmpty() && condition == null;
      int countIndex = countsAll ? 0 : addAccumulator(Logic.isNotNull(argument));
      measures.add(new Measure(name, ColumnType.BIGINT, Measure.Rule.SUM, countIndex, -1, true));
      return;
    }
    ColumnType type =
        argument.type().isInteger()
            ? ColumnType.BIGINT
            : ColumnType.decimal(TypeRules.MAX_PRECISION, argument.type().scale());
    int sumIndex = addAccumulator(argument);
    int nonNullCountIndex = argument.nullable() ? addAccumulator(Logic.isNotNull(argument)) : -1;
    boolean countsRows = Formula.isZeroOrOne(argument.formula());
    measures.add(
        new Measure(name, type, Measure.Rule.SUM, sumIndex, nonNullCountIndex, countsRows));
  }

  /** Returns the new accumulator's index; index 0 is the implicit row count. */
  private int addAccumulator(TypedExpression addend) {
    accumulators.add(addend.evaluator());
    return accumulators.size();
  }

  private String addOutputName(Output output) {
    String name =
        output.alias() != null
            ? output.alias()
            : output.expression().findDefaultName(this::getColumnName);
    if (name == null) {
      throw new SchemaException(output.expression().getSource() + " needs a name; add AS name");
    }
    outputNames.add(name);
    return name;
  }

  private String getColumnName(Expression column) {
    return compiler.scope.getDeclaredName(compiler.scope.resolveColumn((Name) column));
  }
}
