package io.snaproll.schema;

import io.snaproll.schema.JoinOrder.Step;
import io.snaproll.schema.plan.Scalar;
import io.snaproll.schema.plan.ViewPlan;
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
  private final List<Expression> conditions = new ArrayList<>();

  private JoinPlanner(
      ViewStatement statement, ExpressionCompiler compiler, IntSupplier arrangementIds) {
    this.statement = statement;
    this.arrangementIds = arrangementIds;
    expressions = new JoinExpressions(statement.scope(), compiler);
    addConditions(statement.resolveColumns(statement.filter()));
  }

  /** {@code names} are those of the statement's outputs, and {@code compiler} has its scope. */
  static ViewPlan planView(
      ViewStatement statement,
      List<String> names,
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
    Relation relation = planner.planRelation(steps, outputs);
    SellerIsolation isolation =
        new SellerIsolation(statement, planner.expressions, planner.conditions);
    return new ViewPlan(
        ViewPlan.CURRENT_VERSION,
        (ViewPlan.Join) relation.source(),
        new Scalar(relation.filter()),
        IntStream.range(0, names.size())
            .mapToObj(i -> new ViewPlan.Output(names.get(i), new Scalar(relation.values().get(i))))
            .toList(),
        shardDimensionIndex,
        unitDimensionIndex,
        IntStream.range(0, names.size())
            .filter(i -> !JoinExpressions.isAggregate(outputs.get(i)))
            .filter(i -> isolation.isIsolating(names.get(i), outputs.get(i)))
            .mapToObj(names::get)
            .toList());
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
    ViewPlan.Input left = createInput(planRelation(leftSteps, columns.left));
    ViewPlan.Input right = createInput(planScan(step.inputIndex(), columns.right));
    return new Relation(
        new ViewPlan.Join(step.leftKeys().size(), left, right),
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

  private ViewPlan.Input createInput(Relation relation) {
    return new ViewPlan.Input(
        arrangementIds.getAsInt(),
        relation.source(),
        new Scalar(relation.filter()),
        relation.values().stream().map(Scalar::new).toList());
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
