package io.snaproll.sql;

import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Values;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A compiled expression. Immutable. */
record Term(SqlType type, Evaluator evaluator) {
  interface Evaluator {
    @Nullable Object evaluate(Frame frame);
  }

  @Nullable Object evaluate(Frame frame) {
    return evaluator.evaluate(frame);
  }

  boolean isTrue(Frame frame) {
    return evaluate(frame) instanceof Boolean value && value;
  }

  /** Applies {@code function} unless the value is NULL. */
  Term map(SqlType resultType, UnaryOperator<Object> function) {
    return mapInZone(resultType, (value, _) -> function.apply(value));
  }

  /** Applies {@code function}, with the session's zone, unless the value is NULL. */
  Term mapInZone(SqlType resultType, BiFunction<Object, SessionZone, Object> function) {
    return new Term(
        resultType,
        frame -> {
          Object value = evaluate(frame);
          return value == null ? null : function.apply(value, frame.zone);
        });
  }

  /** Applies {@code function} unless one of the values is NULL. */
  Term combine(Term other, SqlType resultType, BinaryOperator<Object> function) {
    return new Term(
        resultType,
        frame -> {
          Object left = evaluate(frame);
          Object right = other.evaluate(frame);
          return left == null || right == null ? null : function.apply(left, right);
        });
  }

  Term castTo(SqlType target) {
    return target == type ? this : mapInZone(target, Values.getCast(type, target));
  }
}
