package io.snaproll.sql;

import io.snaproll.change.DimensionValue;
import io.snaproll.query.plan.FilterOperator;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.engine.ColumnCondition;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.value.Numbers;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import io.snaproll.sql.value.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A condition of WHERE that the query path evaluates. Immutable.
 *
 * @param operator IN, EQUALS_ANY, a comparison, IS_NULL, or NOT for IS NOT NULL
 * @param operands constants, whose types are comparable with the dimension's
 */
record DimensionCondition(
    int dimensionIndex, Column dimension, Operator operator, List<Term> operands) {
  /** A condition with a value of the dimension's own type. */
  record Comparison(FilterOperator operator, DimensionValue operand) {}

  private static final Comparison IS_NULL =
      new Comparison(FilterOperator.IS_NULL, DimensionValue.ofNumber(1));
  private static final Comparison IS_NOT_NULL =
      new Comparison(FilterOperator.IS_NULL, DimensionValue.ofNumber(0));
  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final Set<Operator> CONSTANT_OPERATORS =
      EnumSet.of(
          Operator.NEGATE,
          Operator.ADD,
          Operator.SUBTRACT,
          Operator.MULTIPLY,
          Operator.DIVIDE,
          Operator.CAST,
          Operator.COALESCE,
          Operator.DATE_TRUNC,
          Operator.NOW,
          Operator.CURRENT_TIMESTAMP,
          Operator.CURRENT_DATE);

  /** Appends {@code added} to {@code conditions} if the query path can evaluate them together. */
  static boolean tryAdd(@Nullable DimensionCondition added, List<DimensionCondition> conditions) {
    return added != null
        && !(added.listsValues()
            && conditions.stream()
                .anyMatch(
                    other -> other.listsValues() && other.dimensionIndex == added.dimensionIndex))
        && conditions.add(added);
  }

  /**
   * Returns null if the query path cannot evaluate a condition on the dimension at {@code index}.
   */
  static @Nullable DimensionCondition tryConvert(
      ColumnCondition condition, View view, int index, Frame frame, WorkLimits limits) {
    Column dimension = view.dimensions().get(index);
    if (condition.typeOid() == 0) {
      return new DimensionCondition(index, dimension, condition.operator(), List.of());
    }
    ParameterType type = ParameterType.ofOid(condition.typeOid());
    if (condition.ignoresPadding() || !type.type().isComparableWith(SqlType.of(dimension.type()))) {
      return null;
    }
    String text = condition.value();
    limits.reserve(text == null ? 0 : SqlMemory.estimateDecodedBytes(text.length()));
    try {
      Object value = text == null ? null : type.parseValue(text, frame.zone);
      if (view.getTextType(index).isChar() && hasPadding(value)) {
        return null;
      }
      DimensionCondition converted =
          new DimensionCondition(
              index, dimension, condition.operator(), List.of(new Term(type.type(), _ -> value)));
      if (type.type().isTemporal()) {
        var _ = converted.evaluate(frame, false);
      }
      return converted;
    } catch (SqlException e) {
      // Such as infinity, an array of two dimensions, or a time that only the engine can convert.
      return null;
    }
  }

  /** Returns null if the query path cannot evaluate a condition of a tile. */
  static @Nullable DimensionCondition match(
      Expression condition, ViewRelation relation, ExpressionCompiler compiler) {
    if (!(condition instanceof Call original)) {
      return null;
    }
    Call call = normalize(original);
    Operator operator = call.operator();
    boolean isSupported =
        switch (operator) {
          case IN, EQUALS_ANY, LESS, AT_MOST, GREATER, AT_LEAST, IS_NULL -> true;
          default ->
              original.isCallOf(Operator.NOT) && original.getOperand(0).isCallOf(Operator.IS_NULL);
        };
    if (!isSupported) {
      return null;
    }
    List<Expression> operands =
        (operator == Operator.NOT ? (Call) call.getOperand(0) : call).operands();
    List<Expression> constants = operands.subList(1, operands.size());
    if (!relation.isDimension(operands.getFirst())
        || !constants.stream().allMatch(DimensionCondition::isConstant)) {
      return null;
    }
    int index = ((Slot) operands.getFirst()).index();
    Column dimension = relation.view().dimensions().get(index);
    SqlType type = dimension.type().isInteger() ? SqlType.BIGINT : SqlType.of(dimension.type());
    List<Term> terms = new ArrayList<>();
    for (Expression constant : constants) {
      if (relation.isChar(index)) {
        terms.add(
            compiler.compileCharOperand(
                constant, operator == Operator.EQUALS_ANY, constants.size() == 1));
        continue;
      }
      terms.add(
          operator == Operator.EQUALS_ANY
              ? compiler.compileArray(constant, type)
              : compiler.compile(constant, type));
    }
    // Beside a wider type in a list, a quoted literal or a parameter has that type instead of the
    // dimension's.
    boolean isAmbiguous =
        constants.stream()
                .anyMatch(
                    constant -> !(constant instanceof NullLiteral) && compiler.isUntyped(constant))
            && terms.stream().anyMatch(term -> term.type().compareTo(type) > 0);
    // PostgreSQL converts the local times in a list with an instant, which can merge two of them.
    boolean mixesTimes =
        type != SqlType.TIMESTAMPTZ
            && terms.stream().map(term -> term.type() == SqlType.TIMESTAMPTZ).distinct().count()
                > 1;
    return isAmbiguous
            || mixesTimes
            || terms.stream().anyMatch(term -> !term.type().isComparableWith(type))
        ? null
        : new DimensionCondition(index, dimension, operator, terms);
  }

  /** Returns whether {@code expression} is cheap and known before the query is read. */
  static boolean isConstant(Expression expression) {
    return !expression.contains(
        node ->
            node instanceof Slot
                || (node instanceof Call call && !CONSTANT_OPERATORS.contains(call.operator())));
  }

  /** Puts a column first, and turns equalities on it, alone or joined by OR, into IN. */
  private static Call normalize(Call call) {
    if (call.operator() == Operator.OR) {
      List<Expression> merged = new ArrayList<>();
      for (Expression operand : call.operands()) {
        Call alternative = operand instanceof Call nested ? normalize(nested) : call;
        if (alternative.operator() != Operator.IN
            || (!merged.isEmpty() && !merged.getFirst().equals(alternative.getOperand(0)))) {
          return call;
        }
        merged.addAll(
            alternative
                .operands()
                .subList(merged.isEmpty() ? 0 : 1, alternative.operands().size()));
      }
      return new Call(Operator.IN, merged, call.getSource());
    }
    boolean swaps = call.operands().size() == 2 && call.getOperand(1) instanceof Slot;
    Operator operator =
        switch (call.operator()) {
          case EQUAL -> Operator.IN;
          case LESS -> swaps ? Operator.GREATER : Operator.LESS;
          case AT_MOST -> swaps ? Operator.AT_LEAST : Operator.AT_MOST;
          case GREATER -> swaps ? Operator.LESS : Operator.GREATER;
          case AT_LEAST -> swaps ? Operator.AT_MOST : Operator.AT_LEAST;
          default -> null;
        };
    return operator == null
        ? call
        : new Call(
            operator, swaps ? call.operands().reversed() : call.operands(), call.getSource());
  }

  /** The query path joins all such conditions on one dimension by OR, so it can take only one. */
  boolean listsValues() {
    return operator == Operator.IN
        || operator == Operator.EQUALS_ANY
        || operator == Operator.IS_NULL;
  }

  /** Returns whether a condition that {@link #listsValues} admits at most one. */
  boolean hasAtMostOneValue(Frame frame) {
    return listValues(frame).stream().filter(Objects::nonNull).distinct().count() <= 1;
  }

  boolean hasPaddedOperand(Frame frame) {
    return listValues(frame).stream().anyMatch(DimensionCondition::hasPadding);
  }

  /**
   * The query path removes the padding from a filter on a CHAR, but an operand of type text keeps
   * it.
   */
  private static boolean hasPadding(@Nullable Object value) {
    return !Objects.equals(value, Values.trimPadding(value));
  }

  /** Returns what {@link QueryBuilder#addCondition} takes. */
  List<Comparison> evaluate(Frame frame, boolean isUnit) {
    List<Comparison> comparisons = new ArrayList<>(1);
    switch (operator) {
      case IS_NULL -> comparisons.add(IS_NULL);
      case NOT -> comparisons.add(IS_NOT_NULL);
      case IN, EQUALS_ANY -> {
        List<?> values = listValues(frame);
        for (int i = 0; i < values.size(); i++) {
          appendComparison(
              values.get(i),
              operands.get(operator == Operator.IN ? i : 0).type(),
              frame.zone,
              comparisons);
        }
      }
      default ->
          appendComparison(
              operands.getFirst().evaluate(frame),
              operands.getFirst().type(),
              frame.zone,
              comparisons);
    }
    if (comparisons.isEmpty()) {
      // No value matches, which an empty range says.
      DimensionValue anyValue =
          dimension.type().isVarchar()
              ? DimensionValue.ofText(new byte[0])
              : DimensionValue.ofNumber(0);
      comparisons.add(new Comparison(FilterOperator.ABOVE, anyValue));
      comparisons.add(new Comparison(FilterOperator.BELOW, anyValue));
      if (isUnit && listsValues()) {
        // The query path accepts a unit's list, here an empty one, but not its range.
        comparisons.add(IS_NULL);
      }
    }
    return comparisons;
  }

  private List<?> listValues(Frame frame) {
    if (operator == Operator.EQUALS_ANY) {
      return operands.getFirst().evaluate(frame) instanceof List<?> elements ? elements : List.of();
    }
    List<@Nullable Object> values = new ArrayList<>(operands.size());
    for (Term operand : operands) {
      values.add(operand.evaluate(frame));
    }
    return values;
  }

  /** Appends nothing if no value of the dimension can match. */
  private void appendComparison(
      @Nullable Object value, SqlType type, SessionZone zone, List<Comparison> comparisons) {
    ColumnType columnType = dimension.type();
    switch (value) {
      case null -> {}
      case DimensionValue text -> comparisons.add(new Comparison(getFilterOperator(true), text));
      case Boolean flag -> appendNumber(flag ? 1 : 0, true, comparisons);
      case Long time when type.isTemporal() -> appendTime(time, type, zone, comparisons);
      case Long integer when columnType.isInteger() && columnType.canHold(integer) ->
          appendNumber(integer, true, comparisons);
      default ->
          appendUnscaled(Numbers.toDecimal(value).movePointRight(columnType.scale()), comparisons);
    }
  }

  private void appendTime(long time, SqlType type, SessionZone zone, List<Comparison> comparisons) {
    SqlType target = SqlType.of(dimension.type());
    if (target == SqlType.TIMESTAMPTZ) {
      appendNumber(Times.convert(time, type, target, zone), true, comparisons);
    } else if (type == SqlType.TIMESTAMPTZ) {
      appendTime(zone.toComparableLocalTime(time), SqlType.TIMESTAMP, zone, comparisons);
    } else {
      long floor = Times.convert(time, type, target, zone);
      appendNumber(floor, Times.convert(floor, target, type, zone) == time, comparisons);
    }
  }

  private void appendUnscaled(BigDecimal unscaled, List<Comparison> comparisons) {
    BigDecimal floor = unscaled.setScale(0, RoundingMode.FLOOR);
    if (floor.compareTo(MIN_LONG) >= 0
        && floor.compareTo(MAX_LONG) <= 0
        && dimension.type().canHold(floor.longValue())) {
      appendNumber(floor.longValue(), floor.compareTo(unscaled) == 0, comparisons);
    } else if (!listsValues() && isLowerBound() == (floor.signum() < 0)) {
      comparisons.add(IS_NOT_NULL);
    }
  }

  /** Unless {@code isExact}, the constant lies between {@code floor} and the next value. */
  private void appendNumber(long floor, boolean isExact, List<Comparison> comparisons) {
    if (isExact || !listsValues()) {
      comparisons.add(new Comparison(getFilterOperator(isExact), DimensionValue.ofNumber(floor)));
    }
  }

  private boolean isLowerBound() {
    return operator == Operator.GREATER || operator == Operator.AT_LEAST;
  }

  private FilterOperator getFilterOperator(boolean isExact) {
    return switch (operator) {
      case GREATER -> FilterOperator.ABOVE;
      case AT_LEAST -> isExact ? FilterOperator.AT_LEAST : FilterOperator.ABOVE;
      case LESS -> isExact ? FilterOperator.BELOW : FilterOperator.AT_MOST;
      case AT_MOST -> FilterOperator.AT_MOST;
      default -> FilterOperator.EQUAL;
    };
  }
}
