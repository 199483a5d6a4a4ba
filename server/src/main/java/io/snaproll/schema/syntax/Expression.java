package io.snaproll.schema.syntax;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The syntax tree of an expression in a view, a CHECK or a query. Immutable. */
public sealed interface Expression {
  /** The keyword NULL. */
  record NullLiteral() implements Expression {}

  /** TRUE or FALSE. */
  record BooleanLiteral(boolean value) implements Expression {}

  /** A token that starts like a number. It has no sign, and is not yet validated. */
  record NumberLiteral(String text) implements Expression {}

  /** A quoted literal, whose type follows from its context. */
  record StringLiteral(String text) implements Expression {}

  /** {@code $1} has index 0. */
  record Parameter(int index) implements Expression {}

  /** A column as it was written, or all columns if {@code name} is null. */
  record Name(@Nullable String qualifier, @Nullable String name) implements Expression {}

  /** A resolved column of the rows over which the expression is evaluated. */
  record Slot(int index) implements Expression {}

  /** A query in parentheses, which is a value unless it is the operand of EXISTS or IN. */
  record Subquery(Query query, String source) implements Expression {
    /** The syntax tree of whatever reads queries for an {@link ExpressionParser}. */
    public interface Query {}
  }

  /** The words of a type in lower case, and the numbers in its parentheses. */
  record TypeName(String name, List<Integer> modifiers, boolean isArray) implements Expression {}

  /** An operator and its operands. Two calls are equal however they were written. */
  final class Call implements Expression {
    private final Operator operator;
    private final List<Expression> operands;
    private final CharSequence source;
    private final int depth;
    private final long nodeCount;

    public Call(Operator operator, List<Expression> operands, CharSequence source) {
      this.operator = operator;
      this.operands = operands;
      this.source = source;
      int operandDepth = 0;
      long count = 1;
      for (Expression operand : operands) {
        operandDepth = Math.max(operandDepth, operand.depth());
        count = LongMath.saturatedAdd(count, operand.nodeCount());
      }
      depth = operandDepth + 1;
      nodeCount = count;
    }

    public Operator operator() {
      return operator;
    }

    public List<Expression> operands() {
      return operands;
    }

    public Expression getOperand(int index) {
      return operands.get(index);
    }

    @Override
    public int depth() {
      return depth;
    }

    @Override
    public long nodeCount() {
      return nodeCount;
    }

    @Override
    public boolean equals(Object object) {
      return object instanceof Call other
          && operator == other.operator
          && operands.equals(other.operands);
    }

    @Override
    public int hashCode() {
      return Objects.hash(operator, operands);
    }
  }

  default int depth() {
    return 0;
  }

  /** Counts a shared operand, such as that of BETWEEN, once for each use. */
  default long nodeCount() {
    return 1;
  }

  /** Returns the SQL of this node, for a message. */
  default CharSequence getSource() {
    return switch (this) {
      case NullLiteral _ -> "NULL";
      case BooleanLiteral(boolean value) -> value ? "TRUE" : "FALSE";
      case NumberLiteral(String text) -> text;
      case StringLiteral(String text) -> "'" + text.replace("'", "''") + "'";
      case Parameter(int index) -> "$" + (index + 1);
      case Name(String qualifier, String name) ->
          (qualifier == null ? "" : qualifier + ".") + requireNonNullElse(name, "*");
      case Slot(int index) -> "column " + (index + 1);
      case TypeName(String name, List<Integer> modifiers, boolean isArray) ->
          Ascii.toUpperCase(name)
              + (modifiers.isEmpty() ? "" : "(" + Joiner.on(',').join(modifiers) + ")")
              + (isArray ? "[]" : "");
      case Subquery subquery -> subquery.source();
      case Call call -> call.source;
    };
  }

  /**
   * Returns the name that PostgreSQL gives an output without an alias, if it is that of a column or
   * a function. {@code columnNamer} names a {@link Name} or a {@link Slot}.
   */
  default @Nullable String findDefaultName(Function<Expression, String> columnNamer) {
    if (!(this instanceof Call call)) {
      return this instanceof Name || this instanceof Slot ? columnNamer.apply(this) : null;
    }
    return switch (call.operator) {
      case CAST, FILTER -> call.getOperand(0).findDefaultName(columnNamer);
      case CASE -> call.operands.getLast().findDefaultName(columnNamer);
      case COUNT_DISTINCT -> "count";
      case AT_TIME_ZONE -> "timezone";
      case EXTRACT, EXISTS, ROW_NUMBER, RANK, DENSE_RANK -> call.operator.getFunctionName();
      case STRPOS -> Ascii.toLowerCase(call.source.charAt(0)) == 'p' ? "position" : "strpos";
      default -> call.operator.isFunction() ? call.operator.getFunctionName() : null;
    };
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
    return new Call(call.operator, operands, call.source);
  }
}
