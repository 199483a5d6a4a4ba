package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import io.snaproll.query.plan.ShapeSpec;
import io.snaproll.sql.Expression.Call;
import io.snaproll.sql.Expression.Literal;
import io.snaproll.sql.Expression.Name;
import io.snaproll.sql.Expression.Slot;
import io.snaproll.sql.Statement.OrderItem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a SELECT between the query path and a {@link Residual}. The query path sums over every
 * dimension that the rest of the statement does not need. If its rows are then the statement's
 * groups, it also orders and limits them.
 */
final class Planner {
  private final Relation relation;
  private final ResolvedSelect select;
  private final List<ParameterType> parameterTypes;
  private final ExpressionCompiler sourceCompiler;
  private final List<DimensionCondition> pushedConditions = new ArrayList<>();
  private final List<Expression> residualConditions = new ArrayList<>();
  private final List<Call> aggregates = new ArrayList<>();

  private Planner(Statement.Select statement, Catalog catalog, List<ParameterType> parameterTypes) {
    this.parameterTypes = parameterTypes;
    relation =
        statement.from() == null
            ? Relation.Constant.ONE_ROW
            : catalog.getRelation(statement.from());
    select = ResolvedSelect.resolve(statement, relation);
    sourceCompiler =
        new ExpressionCompiler(
            Lists.transform(relation.columns(), ResultColumn::type), parameterTypes);
  }

  /** Adds the types that it infers to {@code parameterTypes}. */
  static Plan createPlan(
      Statement.Select statement, Catalog catalog, List<ParameterType> parameterTypes) {
    return new Planner(statement, catalog, parameterTypes)
        .createPlan(statement.offset(), statement.limit());
  }

  private Plan createPlan(@Nullable Expression offset, @Nullable Expression limit) {
    select.conditions().forEach(this::addCondition);
    if (select.isGrouped()) {
      // It checks the use of columns, and collects the aggregates.
      select.streamResultExpressions().forEach(this::replaceWithGroupSlots);
    }
    Pushdown pushdown = null;
    boolean regroups = select.isGrouped();
    boolean sorts = !select.orderBy().isEmpty();
    if (relation instanceof ViewRelation view) {
      boolean needsOneUnit = needsOneUnit(view);
      Set<Expression> dimensions = chooseDimensions(view, needsOneUnit);
      regroups &=
          dimensions.isEmpty()
              || !dimensions.equals(Set.copyOf(select.groupKeys()))
              || !aggregates.stream().allMatch(aggregate -> isAdditive(aggregate, view));
      List<ShapeSpec.Order> order = regroups ? null : tryPushOrder(view);
      sorts &= order == null;
      ShapeSpec.Columns shape =
          new ShapeSpec.Columns(
              dimensions.stream().map(slot -> ((Slot) slot).index()).toList(),
              requireNonNullElse(order, List.of()));
      boolean takesLimit = order != null && residualConditions.isEmpty() && select.having() == null;
      pushdown = new Pushdown(view, shape, pushedConditions, needsOneUnit, takesLimit);
    }
    Residual residual = compileResidual(regroups, sorts);
    List<ResultColumn> columns =
        IntStream.range(0, select.names().size())
            .mapToObj(
                i -> new ResultColumn(select.names().get(i), residual.outputs().get(i).type()))
            .toList();
    return new Plan(
        columns, relation, pushdown, residual, compileCount(offset), compileCount(limit));
  }

  private void addCondition(Expression condition) {
    var _ = sourceCompiler.compileAs(condition, SqlType.BOOLEAN);
    DimensionCondition pushed =
        relation instanceof ViewRelation view
            ? DimensionCondition.match(condition, view, sourceCompiler)
            : null;
    if (pushed == null || (pushed.listsValues() && hasValueList(pushed.dimensionIndex()))) {
      residualConditions.add(condition);
    } else {
      pushedConditions.add(pushed);
    }
  }

  private boolean hasValueList(int dimensionIndex) {
    return pushedConditions.stream()
        .anyMatch(other -> other.listsValues() && other.dimensionIndex() == dimensionIndex);
  }

  private boolean needsOneUnit(ViewRelation view) {
    int unitIndex = view.view().unitDimensionIndex();
    return unitIndex >= 0
        && !select.groupKeys().contains(new Slot(unitIndex))
        && aggregates.stream().anyMatch(aggregate -> aggregate.contains(view::isMeasure));
  }

  /** Returns {@code group_by}. GROUP BY comes first, so that it gives the default order. */
  private Set<Expression> chooseDimensions(ViewRelation view, boolean needsOneUnit) {
    List<Expression> rowExpressions = new ArrayList<>(select.groupKeys());
    rowExpressions.addAll(residualConditions);
    aggregates.stream()
        .filter(aggregate -> !isAdditive(aggregate, view))
        .forEach(rowExpressions::add);
    boolean needsAll =
        !select.isGrouped()
            || rowExpressions.stream()
                .anyMatch(
                    expression ->
                        expression.contains(
                            node -> view.isMeasure(node) || countsDuplicates(node)));
    Set<Expression> dimensions = new LinkedHashSet<>();
    select.groupKeys().stream().filter(view::isDimension).forEach(dimensions::add);
    for (int i = 0; i < view.view().dimensions().size(); i++) {
      Slot slot = new Slot(i);
      if (needsAll
          || (i == view.view().unitDimensionIndex() && !needsOneUnit)
          || rowExpressions.stream().anyMatch(expression -> expression.contains(slot::equals))) {
        dimensions.add(slot);
      }
    }
    return dimensions;
  }

  private static boolean countsDuplicates(Expression node) {
    return node.isCallOf(Operator.COUNT)
        || node.isCallOf(Operator.SUM)
        || node.isCallOf(Operator.AVG);
  }

  /** Returns whether an aggregate over rows equals its operand over their sums. */
  private static boolean isAdditive(Call aggregate, ViewRelation view) {
    return aggregate.operator() == Operator.SUM
        && (view.isMeasure(aggregate.getOperand(0)) || isLinear(aggregate.getOperand(0), view));
  }

  /** A NULL would drop the other measures of its row, so no measure here may be nullable. */
  private static boolean isLinear(Expression expression, ViewRelation view) {
    if (!(expression instanceof Call call)) {
      return view.isMeasure(expression) && !view.isNullable(((Slot) expression).index());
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

  /** Returns null unless {@code order_by}, which puts NULL last, can express ORDER BY. */
  private @Nullable List<ShapeSpec.Order> tryPushOrder(ViewRelation view) {
    Set<Slot> orderedSlots = new HashSet<>();
    List<ShapeSpec.Order> order = new ArrayList<>();
    for (OrderItem item : select.orderBy()) {
      if (!(removeSums(item.expression()) instanceof Slot slot)
          || (item.nullsFirst() && view.isNullable(slot.index()))) {
        return null;
      }
      if (orderedSlots.add(slot)) {
        order.add(new ShapeSpec.Order(slot.index(), item.descending()));
      }
    }
    return order;
  }

  private String getColumnName(Expression slot) {
    return relation.columns().get(((Slot) slot).index()).name();
  }

  /** Rewrites an expression over groups for rows that the query path has summed. */
  private static Expression removeSums(Expression expression) {
    return expression.replace(
        node -> node.isCallOf(Operator.SUM) ? ((Call) node).getOperand(0) : null);
  }

  /** Rewrites an expression over groups for rows of their keys and then their aggregates. */
  private Expression replaceWithGroupSlots(Expression expression) {
    return expression.replace(
        node -> {
          if (node instanceof Call call && call.operator().isAggregate()) {
            if (!aggregates.contains(call)) {
              aggregates.add(call);
            }
            return new Slot(select.groupKeys().size() + aggregates.indexOf(call));
          }
          int keyIndex = select.groupKeys().indexOf(node);
          if (keyIndex < 0 && node instanceof Slot) {
            throw SqlState.GROUPING_ERROR.createError(
                "column %s must be in GROUP BY or in an aggregate".formatted(getColumnName(node)));
          }
          return keyIndex >= 0 && node.contains(Slot.class::isInstance) ? new Slot(keyIndex) : null;
        });
  }

  private Residual compileResidual(boolean regroups, boolean sorts) {
    Grouping grouping =
        regroups ? Grouping.compile(select.groupKeys(), aggregates, sourceCompiler) : null;
    ExpressionCompiler compiler =
        grouping == null
            ? sourceCompiler
            : new ExpressionCompiler(grouping.listTypes(), parameterTypes);
    UnaryOperator<Expression> rewriter =
        regroups ? this::replaceWithGroupSlots : Planner::removeSums;
    List<Expression> outputs = select.outputs().stream().map(rewriter).toList();
    List<OrderItem> orderBy = sorts ? select.orderBy() : List.of();
    List<Expression> evaluated = new ArrayList<>(residualConditions);
    outputs.stream().filter(output -> !(output instanceof Slot)).forEach(evaluated::add);
    orderBy.forEach(item -> evaluated.add(item.expression()));
    Stream.ofNullable(select.having()).forEach(evaluated::add);
    if (regroups) {
      evaluated.addAll(select.groupKeys());
      evaluated.addAll(aggregates);
    }
    return new Residual(
        residualConditions.stream()
            .map(condition -> sourceCompiler.compileAs(condition, SqlType.BOOLEAN))
            .toList(),
        grouping,
        Stream.ofNullable(select.having())
            .map(having -> compiler.compileAs(rewriter.apply(having), SqlType.BOOLEAN))
            .toList(),
        orderBy.stream()
            .map(
                item ->
                    new Residual.SortKey(
                        compiler.compileValue(rewriter.apply(item.expression())),
                        item.descending(),
                        item.nullsFirst()))
            .toList(),
        outputs.stream().map(compiler::compileValue).toList(),
        outputs.stream()
            .mapToInt(output -> output instanceof Slot(int index) ? index : -1)
            .toArray(),
        evaluated.stream().mapToLong(Residual::estimateCost).sum());
  }

  private Term compileCount(@Nullable Expression count) {
    if (count != null
        && (count.contains(Name.class::isInstance) || !DimensionCondition.isConstant(count))) {
      throw SqlState.INVALID_COLUMN_REFERENCE.createError("LIMIT and OFFSET must be constants");
    }
    return sourceCompiler.compileAs(requireNonNullElse(count, Literal.NULL), SqlType.BIGINT);
  }
}
