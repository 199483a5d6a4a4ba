package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Lists;
import io.snaproll.query.plan.ShapeSpec;
import io.snaproll.schema.Measure;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.Parameter;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.Statement.OrderItem;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.value.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a tile: a SELECT whose filter, grouping, order and limit all translate into one query of
 * the query path. It throws for any other SELECT, which the engine then gets.
 */
final class Planner {
  private final ResolvedSelect select;
  private final ExpressionCompiler compiler;

  private Planner(ResolvedSelect select, ExpressionCompiler compiler) {
    this.select = select;
    this.compiler = compiler;
  }

  /**
   * Adds the types that it infers to {@code parameterTypes}. If {@code typesByWhere}, a parameter
   * has the type of its first use in WHERE, which is only for a statement that PostgreSQL refuses.
   */
  static Plan createPlan(
      Statement.Select statement,
      Catalog catalog,
      List<ParameterType> parameterTypes,
      boolean typesByWhere) {
    ViewRelation view =
        statement.from() == null ? null : catalog.getRelation(statement.from().name());
    List<ResultColumn> sourceColumns = view == null ? List.of() : view.columns();
    ResolvedSelect select = ResolvedSelect.resolve(statement, view);
    ExpressionCompiler compiler =
        new ExpressionCompiler(
            Lists.transform(sourceColumns, ResultColumn::type), parameterTypes, typesByWhere);
    Planner planner = new Planner(select, compiler);
    requireTile(view != null || (!select.isGrouped() && select.conditions().isEmpty()));
    if (typesByWhere && view != null) {
      var _ = planner.createPushdown(view);
    }
    Projection projection =
        Projection.compile(Lists.transform(select.outputs(), Planner::removeAggregates), compiler);
    // In WHERE, the dimension's type rules out PostgreSQL's reading of such an operand.
    requireTile(typesByWhere || !compiler.hasUntypedTimeOperand());
    Pushdown pushdown = view == null ? null : planner.createPushdown(view);
    List<ResultColumn> columns = new ArrayList<>();
    for (int i = 0; i < select.outputs().size(); i++) {
      SqlType type = projection.outputs().get(i).type();
      // A parameter may be a varchar or a name, which would be the result's type too.
      Expression output = select.outputs().get(i);
      requireTile(type != SqlType.TEXT || !output.contains(Parameter.class::isInstance));
      // COALESCE and NULLIF would convert their other operands to CHAR.
      requireTile(view == null || !output.contains(node -> comparesChar(node, view)));
      requireTile(view == null || !view.mayCombineUnits(output));
      String name = select.names().get(i);
      columns.add(
          output instanceof Slot(int index)
              ? new ResultColumn(type, sourceColumns.get(index).field().withName(name))
              : planner.isVarchar(output, sourceColumns)
                  ? ResultColumn.ofVarchar(name)
                  : new ResultColumn(name, type));
    }
    return new Plan(
        columns,
        pushdown,
        projection,
        planner.compileCount(statement.offset()),
        planner.compileCount(statement.limit()));
  }

  /** Among text types, the first operand of COALESCE that has a type decides. */
  private boolean isVarchar(Expression expression, List<ResultColumn> columns) {
    if (expression instanceof Call call && call.operator() == Operator.COALESCE) {
      return call.operands().stream()
          .filter(operand -> !compiler.isUntyped(operand))
          .limit(1)
          .anyMatch(operand -> isVarchar(operand, columns));
    }
    return expression instanceof Slot(int index) && columns.get(index).isVarchar();
  }

  private static boolean comparesChar(Expression node, ViewRelation view) {
    return node instanceof Call call
        && call.operator() != Operator.CAST
        && call.operands().stream()
            .anyMatch(operand -> operand instanceof Slot(int index) && view.isChar(index));
  }

  static void requireTile(boolean isTile) {
    if (!isTile) {
      throw createNoTileError();
    }
  }

  static SqlException createNoTileError() {
    return SqlException.unsupported("this SQL in a tile");
  }

  private Pushdown createPushdown(ViewRelation view) {
    List<DimensionCondition> conditions = new ArrayList<>();
    for (Expression condition : select.conditions()) {
      requireTile(
          DimensionCondition.tryAdd(
              DimensionCondition.match(condition, view, compiler), conditions));
    }
    List<Integer> dimensions = IntStream.range(0, view.view().dimensions().size()).boxed().toList();
    if (select.isGrouped()) {
      requireTile(select.groupKeys().stream().allMatch(view::isDimension));
      select.streamResultExpressions().forEach(expression -> checkGrouped(expression, view));
      dimensions = select.groupKeys().stream().map(key -> ((Slot) key).index()).distinct().toList();
    }
    List<Integer> measures =
        view.selectMeasures(column -> !select.isGrouped() || isInResult(column));
    return new Pushdown(
        view,
        new ShapeSpec.Columns(dimensions, measures, translateOrder(view), select.isGrouped()),
        conditions,
        select.isGrouped()
            ? Set.of()
            : dimensions.stream().filter(index -> !isInResult(index)).collect(toUnmodifiableSet()));
  }

  private boolean isInResult(int column) {
    return select
        .streamResultExpressions()
        .anyMatch(result -> result.contains(new Slot(column)::equals));
  }

  private void checkGrouped(Expression expression, ViewRelation view) {
    if (!(expression instanceof Call call)) {
      requireTile(!(expression instanceof Slot) || select.groupKeys().contains(expression));
    } else if (call.operator() == Operator.SUM) {
      requireTile(
          view.isMeasure(call.getOperand(0), Measure.Rule.SUM)
              || isLinear(call.getOperand(0), view));
    } else if (call.operator() == Operator.MIN) {
      requireTile(view.isMeasure(call.getOperand(0), Measure.Rule.MINIMUM));
    } else if (call.operator() == Operator.MAX) {
      requireTile(view.isMeasure(call.getOperand(0), Measure.Rule.MAXIMUM));
    } else {
      call.operands().forEach(operand -> checkGrouped(operand, view));
    }
  }

  /** A NULL would drop the other measures of its row, so no measure here may be nullable. */
  private static boolean isLinear(Expression expression, ViewRelation view) {
    if (!(expression instanceof Call call)) {
      return view.isMeasure(expression, Measure.Rule.SUM)
          && !view.isNullable(((Slot) expression).index());
    }
    return switch (call.operator()) {
      case ADD, SUBTRACT ->
          isLinear(call.getOperand(0), view) && isLinear(call.getOperand(1), view);
      case MULTIPLY ->
          (DimensionCondition.isConstant(call.getOperand(0)) && isLinear(call.getOperand(1), view))
              || (DimensionCondition.isConstant(call.getOperand(1))
                  && isLinear(call.getOperand(0), view));
      default -> false;
    };
  }

  /** {@code order_by} puts NULL last. */
  private List<ShapeSpec.Order> translateOrder(ViewRelation view) {
    Set<Slot> orderedSlots = new HashSet<>();
    List<ShapeSpec.Order> order = new ArrayList<>();
    for (OrderItem item : select.orderBy()) {
      if (!(removeAggregates(item.expression()) instanceof Slot slot)
          || (item.nullsFirst() && view.isNullable(slot.index()))) {
        throw createNoTileError();
      }
      if (orderedSlots.add(slot)) {
        order.add(new ShapeSpec.Order(slot.index(), item.descending()));
      }
    }
    return order;
  }

  private Term compileCount(@Nullable Expression count) {
    requireTile(count == null || DimensionCondition.isConstant(count));
    return compiler.compileAs(requireNonNullElse(count, new NullLiteral()), SqlType.BIGINT);
  }

  /** Rewrites an expression over groups for rows that the query path has combined. */
  private static Expression removeAggregates(Expression expression) {
    return expression.replace(
        node -> ResolvedSelect.isAggregate(node) ? ((Call) node).getOperand(0) : null);
  }
}
