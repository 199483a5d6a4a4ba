package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A syntax tree. Its depth and size are bounded, and so is the cost of any recursion over it. */
sealed interface Expression {
  int MAX_DEPTH = 100;
  int MAX_NODE_COUNT = 50_000;

  /** The value of a quoted literal, whose type is UNKNOWN, is a String. */
  record Literal(SqlType type, @Nullable Object value) implements Expression {
    static final Literal NULL = new Literal(SqlType.UNKNOWN, null);
  }

  /** {@code $1} has index 0. */
  record Parameter(int index) implements Expression {}

  /** A column as it was written, or all columns if {@code name} is null. */
  record Name(@Nullable String qualifier, @Nullable String name) implements Expression {}

  /** A column of the rows over which the expression is evaluated. */
  record Slot(int index) implements Expression {}

  /** {@code nodeCount} counts a shared operand once for each use. */
  record Call(int nodeCount, int depth, Operator operator, List<Expression> operands)
      implements Expression {
    Expression getOperand(int index) {
      return operands.get(index);
    }
  }

  static Call createCall(Operator operator, Expression... operands) {
    return createCall(operator, List.of(operands));
  }

  static Call createCall(Operator operator, List<Expression> operands) {
    int depth = 1;
    long nodeCount = 1;
    for (Expression operand : operands) {
      depth = Math.max(depth, operand instanceof Call call ? call.depth + 1 : 1);
      nodeCount += operand.nodeCount();
    }
    checkComplexity(depth, nodeCount);
    return new Call((int) nodeCount, depth, operator, operands);
  }

  static void checkComplexity(int depth, long nodeCount) {
    if (depth > MAX_DEPTH || nodeCount > MAX_NODE_COUNT) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the statement has more than %d levels of nesting or %d terms"
              .formatted(MAX_DEPTH, MAX_NODE_COUNT));
    }
  }

  default int nodeCount() {
    return 1;
  }

  default boolean isCallOf(Operator operator) {
    return this instanceof Call call && call.operator == operator;
  }

  /** Returns whether this node or one below it matches. */
  default boolean contains(Predicate<Expression> predicate) {
    if (this instanceof Call call) {
      for (Expression operand : call.operands) {
        if (operand.contains(predicate)) {
          return true;
        }
      }
    }
    return predicate.test(this);
  }

  /** Replaces the outermost nodes for which {@code replacer} does not return null. */
  default Expression replace(Function<Expression, @Nullable Expression> replacer) {
    Expression replacement = replacer.apply(this);
    if (replacement != null || !(this instanceof Call call)) {
      return requireNonNullElse(replacement, this);
    }
    List<Expression> operands = new ArrayList<>(call.operands.size());
    for (Expression operand : call.operands) {
      operands.add(operand.replace(replacer));
    }
    return createCall(call.operator, operands);
  }
}
