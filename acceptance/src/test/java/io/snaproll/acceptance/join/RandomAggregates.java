package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;

import java.util.List;
import java.util.Random;

/** Draws aggregates, and expressions and conditions over them. */
final class RandomAggregates {
  /** What a query that drops a dimension must do. */
  enum Regrouping {
    EXACT,
    EXACT_OVER_TIME,
    EXACT_OR_REFUSED
  }

  /** Unless {@code isBounded}, the value may exceed 64 bits, so no expression may read it. */
  record Aggregate(Value value, Regrouping regrouping, boolean isBounded) {}

  private final Random random;
  private final RandomExpressions expressions;

  RandomAggregates(Random random, RandomExpressions expressions) {
    this.random = random;
    this.expressions = expressions;
  }

  Aggregate drawMeasure(boolean mayExceed64Bits) {
    if (mayExceed64Bits && random.nextInt(3) == 0) {
      Value argument = expressions.drawValue(ColumnType::isNumeric);
      return new Aggregate(
          random.nextBoolean() ? drawSum(argument) : drawAverage(argument),
          Regrouping.EXACT,
          false);
    }
    return random.nextInt(10) == 0
        ? new Aggregate(drawDistinctCount(), Regrouping.EXACT_OVER_TIME, true)
        : new Aggregate(drawBoundedAggregate(), Regrouping.EXACT, true);
  }

  /** Returns a condition for HAVING. */
  String drawCondition() {
    Value left = random.nextInt(6) == 0 ? drawDistinctCount() : drawBoundedAggregate();
    return switch (random.nextInt(6)) {
      case 0 -> "COUNT(*) " + drawItem(random, List.of("> 1", "<= 2", "% 2 = 0"));
      case 1 -> left.sql() + " IS NOT NULL";
      case 2 -> "%s >= %s".formatted(drawInteger(), drawInteger());
      case 3 -> "(%s OR NOT %s)".formatted(drawCondition(), drawCondition());
      default ->
          "%s %s %s"
              .formatted(
                  left.sql(),
                  drawItem(random, List.of("<", "<>", ">=")),
                  left.type().drawLiteral(random));
    };
  }

  Value drawDistinctCount() {
    return drawCall("COUNT", "DISTINCT " + expressions.drawValue(_ -> true).sql());
  }

  private Value drawBoundedAggregate() {
    return switch (random.nextInt(8)) {
      case 0 -> drawCall("COUNT", "*");
      case 1 -> drawCall("COUNT", expressions.drawValue(_ -> true).sql());
      case 2, 3 -> drawSum(expressions.drawSmallInteger());
      case 4 -> drawSum(expressions.drawAddend());
      case 5 -> drawAverage(expressions.drawSmallInteger());
      default -> {
        Value argument = expressions.drawValue(type -> type.isNumeric() || type.isTemporal());
        String sql = drawCall(random.nextBoolean() ? "MIN" : "MAX", argument.sql()).sql();
        yield new Value(sql, argument.type(), argument.domain());
      }
    };
  }

  Aggregate drawComputedMeasure(boolean hasGroups) {
    return new Aggregate(drawExpression(hasGroups), Regrouping.EXACT_OR_REFUSED, true);
  }

  /** Without groups, the value over no rows must be NULL or 0. */
  private Value drawExpression(boolean hasGroups) {
    String left = drawInteger();
    String right = drawInteger();
    return switch (random.nextInt(hasGroups ? 4 : 2)) {
      case 0 -> new Value("%s - %s".formatted(left, right), ColumnType.TOTAL);
      case 3 -> new Value("COALESCE(%s, -1) * 2".formatted(left), ColumnType.TOTAL);
      case 2 ->
          new Value(
              "CASE WHEN %s THEN %s ELSE %s END".formatted(drawCondition(), left, right),
              ColumnType.TOTAL);
      default ->
          new Value(
              "ROUND(%s * 1.00 / NULLIF(%s, 0), 2)".formatted(left, right), ColumnType.WIDE_CENTS);
    };
  }

  String drawInteger() {
    return switch (random.nextInt(5)) {
      case 0 -> drawCall("COUNT", "*").sql();
      case 1 -> drawDistinctCount().sql();
      default ->
          drawCall(
                  drawItem(random, List.of("SUM", "SUM", "MIN", "MAX")),
                  expressions.drawSmallInteger().sql())
              .sql();
    };
  }

  private Value drawSum(Value argument) {
    return new Value(
        drawCall("SUM", argument.sql()).sql(),
        argument.type().isIntegral() ? ColumnType.TOTAL : ColumnType.WIDE_CENTS);
  }

  /** PostgreSQL gets enough digits, and the documented rounding: see {@link View}. */
  private Value drawAverage(Value argument) {
    return new Value(
        "/*!ROUND(*/%s/*!, %d)*/"
            .formatted(
                drawCall("AVG", argument.sql() + "/*! + 0e-40*/").sql(),
                argument.type().getScale() + 6),
        ColumnType.MEAN);
  }

  private Value drawCall(String function, String argument) {
    String filter =
        random.nextInt(4) == 0 ? " FILTER (WHERE %s)".formatted(expressions.drawCondition(1)) : "";
    return new Value("%s(%s)%s".formatted(function, argument, filter), ColumnType.TOTAL);
  }
}
