package io.snaproll.schema;

import io.snaproll.schema.JoinOrder.Step;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Plans a valid view over several tables as a chain of joins. Each condition and each largest
 * subexpression is evaluated as early as its tables allow, so an arrangement has only the rows and
 * the values that the rest of the plan needs. One thread uses it.
 */
final class JoinPlanner {
  /** Rows of {@code source} that pass {@code filter}, and expressions over them. */
  private record Relation(ViewPlan.Source source, Expression filter, List<Expression> values) {}

  private final ViewStatement statement;
  private final JoinExpressions expressions;
  private final IntSupplier arrangementIds;
  private final ExpressionCompiler compiler;
  private final List<ViewPlan.Arrangement> arrangements = new ArrayList<>();
  private final List<Expression> conditions = new ArrayList<>();

  private JoinPlanner(
      ViewStatement statement, ExpressionCompiler compiler, IntSupplier arrangementIds) {
    this.statement = statement;
    this.compiler = compiler;
    this.arrangementIds = arrangementIds;
    expressions = new JoinExpressions(statement.scope(), compiler);
    addConditions(statement.resolveColumns(statement.filter()));
  }

  /** {@code names} are those of the statement's outputs, and {@code compiler} has its scope. */
  static ViewPlan planView(
      ViewStatement statement,
      List<String> names,
      List<Measure> measures,
      int shardDimensionIndex,
      int unitDimensionIndex,
      ExpressionCompiler compiler,
      IntSupplier arrangementIds) {
    JoinPlanner planner = new JoinPlanner(statement, compiler, arrangementIds);
    List<Expression> outputs =
        statement.outputs().stream()
            .map(output -> statement.resolveColumns(output.expression()))
            .toList();
    planner.conditions.forEach(planner.expressions::requireInfallible);
    outputs.forEach(planner.expressions::requireInfallible);
    List<Step> steps =
        new JoinOrder(statement, planner.expressions, planner.conditions).chooseSteps();
    List<Expression> values = new ArrayList<>();
    List<ViewPlan.Field> dimensions = new ArrayList<>();
    for (int i = 0; i < outputs.size(); i++) {
      if (!JoinExpressions.isAggregate(outputs.get(i))) {
        values.add(outputs.get(i));
        dimensions.add(planner.describeField(names.get(i), outputs.get(i)));
      }
    }
    List<Expression> aggregates = outputs.stream().filter(JoinExpressions::isAggregate).toList();
    for (int i = 0; i < aggregates.size(); i++) {
      values.addAll(listAddends(aggregates.get(i), measures.get(i)));
    }
    Relation relation = planner.planRelation(steps, values);
    List<Scalar> scalars = relation.values().stream().map(Scalar::new).toList();
    SellerIsolation isolation =
        new SellerIsolation(statement, planner.expressions, planner.conditions);
    return new ViewPlan(
        ViewPlan.CURRENT_VERSION,
        planner.arrangements,
        new ViewPlan.Output(
            dimensions,
            dimensions.size(),
            measures,
            List.of(
                new ViewPlan.Flow(
                    relation.source(),
                    new Scalar(relation.filter()),
                    scalars.subList(0, dimensions.size()),
                    scalars.subList(dimensions.size(), scalars.size()))),
            shardDimensionIndex,
            unitDimensionIndex,
            -1,
            IntStream.range(0, names.size())
                .filter(i -> !JoinExpressions.isAggregate(outputs.get(i)))
                .filter(i -> isolation.isIsolating(names.get(i), outputs.get(i)))
                .mapToObj(names::get)
                .toList()));
  }

  private static List<Expression> listAddends(Expression node, Measure measure) {
    boolean isFiltered = node.isCallOf(Operator.FILTER);
    Call call = (Call) (isFiltered ? ((Call) node).getOperand(0) : node);
    Expression argument = call.operands().isEmpty() ? ViewStatement.TRUE : call.getOperand(0);
    if (isFiltered) {
      List<Expression> operands =
          List.of(((Call) node).getOperand(1), argument, new Expression.NullLiteral());
      argument = new Call(Operator.CASE, operands, node.getSource());
    }
    Expression isNull = new Call(Operator.IS_NULL, List.of(argument), node.getSource());
    Expression isNotNull = new Call(Operator.NOT, List.of(isNull), node.getSource());
    if (call.operator() == Operator.COUNT) {
      return measure.accumulatorIndex() == 0 ? List.of() : List.of(isNotNull);
    }
    return measure.nonNullCountIndex() < 0 ? List.of(argument) : List.of(argument, isNotNull);
  }

  private ViewPlan.Field describeField(String name, Expression node) {
    TypedExpression value = compiler.compileValue(node);
    return new ViewPlan.Field(
        name,
        value.type(),
        value.nullable(),
        compiler.padding.findType(value.formula()),
        value.bucketWidth());
  }

  private void addConditions(Expression condition) {
    if (condition.isCallOf(Operator.AND)) {
      ((Call) condition).operands().forEach(this::addConditions);
    } else {
      conditions.add(condition);
    }
  }

  /** {@code values} are over the statement's scope, and read only the tables of {@code steps}. */
  private Relation planRelation(List<Step> steps, List<Expression> values) {
    Step step = steps.getLast();
    if (steps.size() == 1) {
      return planScan(step.inputIndex(), values);
    }
    List<Step> leftSteps = steps.subList(0, steps.size() - 1);
    int leftMask = leftSteps.stream().mapToInt(left -> 1 << left.inputIndex()).sum();
    int rightMask = 1 << step.inputIndex();
    List<Expression> residualConditions =
        conditions.stream()
            .filter(condition -> !step.keyConditions().contains(condition))
            .filter(
                condition -> {
                  int mask = expressions.findInputMask(condition);
                  return (mask & ~leftMask) == rightMask && mask != rightMask;
                })
            .toList();
    Expression filter = ViewStatement.combineConditions(residualConditions);
    JoinColumns columns = new JoinColumns(step, leftMask);
    // The first pass collects the columns, whose count decides the indexes of the right side's.
    values.forEach(columns::replaceInputs);
    var _ = columns.replaceInputs(filter);
    int leftId = addInput(planRelation(leftSteps, columns.left), columns.left, steps);
    int rightId = addInput(planScan(step.inputIndex(), columns.right), columns.right, steps);
    return new Relation(
        new ViewPlan.Join(
            ViewPlan.JoinType.INNER, leftId, rightId, new Scalar(ViewStatement.TRUE), false),
        columns.replaceInputs(filter),
        values.stream().map(columns::replaceInputs).toList());
  }

  /** A condition without a column applies to every table. */
  private Relation planScan(int inputIndex, List<Expression> values) {
    List<Expression> ownConditions =
        conditions.stream()
            .filter(condition -> (expressions.findInputMask(condition) & ~(1 << inputIndex)) == 0)
            .toList();
    int shift = -statement.scope().getOffset(inputIndex);
    return new Relation(
        new ViewPlan.Scan(statement.tables().get(inputIndex).table().id()),
        JoinExpressions.shiftColumns(ViewStatement.combineConditions(ownConditions), shift),
        values.stream().map(value -> JoinExpressions.shiftColumns(value, shift)).toList());
  }

  private int addInput(Relation relation, List<Expression> columns, List<Step> steps) {
    arrangements.add(
        new ViewPlan.Arrangement(
            arrangementIds.getAsInt(),
            steps.size() - 1,
            steps.getLast().leftKeys().size(),
            columns.stream().map(column -> describeField("", column)).toList(),
            false,
            List.of(),
            List.of(
                new ViewPlan.Flow(
                    relation.source(),
                    new Scalar(relation.filter()),
                    relation.values().stream().map(Scalar::new).toList(),
                    List.of()))));
    return arrangements.getLast().id();
  }

  /** The columns of a join's two inputs, as expressions over the statement's scope. */
  private final class JoinColumns {
    final List<Expression> left;
    final List<Expression> right;
    private final int leftMask;

    JoinColumns(Step step, int leftMask) {
      this.leftMask = leftMask;
      left = new ArrayList<>(step.leftKeys());
      right = new ArrayList<>(step.rightKeys());
    }

    /** Replaces each largest subexpression of one side with a column, which it adds if needed. */
    Expression replaceInputs(Expression expression) {
      return expression.replace(
          node -> {
            int mask = expressions.findInputMask(node);
            if (mask == 0 || JoinExpressions.isAggregate(node)) {
              return null;
            }
            if ((mask & ~leftMask) == 0) {
              return new Slot(addColumn(left, node));
            }
            return (mask & leftMask) == 0 ? new Slot(left.size() + addColumn(right, node)) : null;
          });
    }

    private static int addColumn(List<Expression> columns, Expression value) {
      if (!columns.contains(value)) {
        columns.add(value);
      }
      return columns.indexOf(value);
    }
  }
}
