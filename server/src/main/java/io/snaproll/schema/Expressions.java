package io.snaproll.schema;

import com.google.common.base.Ascii;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.BooleanLiteral;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds and rewrites expressions whose columns are {@link Slot}s. */
final class Expressions {
  static final Expression TRUE = new BooleanLiteral(true);
  static final Expression ZERO = new NumberLiteral("0");

  /** That of the deepest expression that {@link DdlLimits} admits. */
  private static final int MAX_DEPTH = 1_000;

  private static final Set<Operator> AGGREGATES =
      Set.of(
          Operator.FILTER,
          Operator.COUNT,
          Operator.COUNT_DISTINCT,
          Operator.SUM,
          Operator.AVG,
          Operator.MIN,
          Operator.MAX);

  private Expressions() {}

  static boolean isAggregate(Expression node) {
    return node instanceof Call call && AGGREGATES.contains(call.operator());
  }

  static boolean isConstant(Expression expression) {
    return !expression.contains(Slot.class::isInstance);
  }

  /** Returns the text of a string literal, which may have been substituted for a column. */
  static @Nullable String findText(Expression expression) {
    if (expression instanceof Call call
        && call.operator() == Operator.COALESCE
        && call.operands().size() == 1) {
      return findText(call.getOperand(0));
    }
    return expression instanceof StringLiteral(String text) ? text : null;
  }

  static BitSet findSlots(Expression expression) {
    BitSet slots = new BitSet();
    var _ =
        expression.contains(
            node -> {
              if (node instanceof Slot(int index)) {
                slots.set(index);
              }
              return false;
            });
    return slots;
  }

  static List<Expression> listSlots(int count) {
    return IntStream.range(0, count).<Expression>mapToObj(Slot::new).toList();
  }

  /** A message names the call by its first operand. */
  static Call createCall(Operator operator, Expression... operands) {
    return new Call(operator, List.of(operands), operands[0].getSource());
  }

  static Expression createNotNull(Expression value) {
    return createCall(Operator.NOT, createCall(Operator.IS_NULL, value));
  }

  /** {@code value} is a number, a date or a literal. */
  static Expression createCast(Expression value, ColumnType type) {
    List<Integer> modifiers =
        type.kind() == ColumnType.Kind.DECIMAL
            ? List.of(type.precision(), type.scale())
            : List.of();
    String name = Ascii.toLowerCase(type.kind().name());
    return createCall(Operator.CAST, value, new TypeName(name, modifiers, false));
  }

  /** Returns whether {@link #createCast} has added a cast, which the text does not have. */
  static boolean isImplicitCast(Call cast) {
    return CharSequence.compare(cast.getSource(), cast.getOperand(0).getSource()) == 0;
  }

  /** Returns a constant of that type. */
  static Expression createAnyValue(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> TRUE;
      case SMALLINT, INTEGER, BIGINT, DECIMAL -> createCast(ZERO, type);
      case VARCHAR -> new StringLiteral("");
      case DATE -> createCast(new StringLiteral("2000-01-01"), type);
      case TIMESTAMPTZ -> createCast(new StringLiteral("2000-01-01T00:00:00Z"), type);
      case TIMESTAMP ->
          createCall(
              Operator.DATE_TRUNC, new StringLiteral("day"), createAnyValue(ColumnType.DATE));
    };
  }

  static List<Expression> splitConditions(Expression condition) {
    if (condition instanceof Call call && call.operator() == Operator.AND) {
      return call.operands().stream()
          .flatMap(operand -> splitConditions(operand).stream())
          .toList();
    }
    if (condition instanceof Call call && call.operator() == Operator.OR) {
      return factorAlternatives(call);
    }
    return condition.equals(TRUE) ? List.of() : List.of(condition);
  }

  /** Moves the conditions that all alternatives have out of an OR, where a join can find them. */
  private static List<Expression> factorAlternatives(Call or) {
    List<List<Expression>> alternatives =
        or.operands().stream().map(Expressions::splitConditions).toList();
    List<Expression> common = new ArrayList<>(alternatives.getFirst());
    alternatives.forEach(common::retainAll);
    if (common.isEmpty()) {
      return List.of(or);
    }
    List<Expression> remainders =
        alternatives.stream()
            .map(conditions -> conditions.stream().filter(c -> !common.contains(c)).toList())
            .map(Expressions::combineConditions)
            .toList();
    common.add(new Call(Operator.OR, remainders, or.getSource()));
    return common;
  }

  static Expression combineConditions(List<Expression> conditions) {
    return switch (conditions.size()) {
      case 0 -> TRUE;
      case 1 -> conditions.getFirst();
      default -> new Call(Operator.AND, List.copyOf(conditions), "the view's conditions");
    };
  }

  static Expression shiftSlots(Expression expression, int distance) {
    return expression.replace(
        node -> node instanceof Slot(int index) ? new Slot(index + distance) : null);
  }

  /** Replaces column i with {@code columns[i]}, and keeps the type of every operation. */
  static Expression substituteSlots(Expression expression, List<Expression> columns) {
    Expression result =
        expression.replace(node -> node instanceof Slot(int i) ? fixType(columns.get(i)) : null);
    if (result.nodeCount() > DdlLimits.MAX_OPERATION_COUNT || result.depth() > MAX_DEPTH) {
      throw new SchemaException(
          "an expression exceeds the limit of %d operations or %d levels once the columns of its subqueries are expanded"
              .formatted(DdlLimits.MAX_OPERATION_COUNT, MAX_DEPTH));
    }
    return result;
  }

  static List<Expression> substituteSlots(
      Collection<Expression> expressions, List<Expression> columns) {
    return expressions.stream().map(expression -> substituteSlots(expression, columns)).toList();
  }

  static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  /** Returns the index of {@code element}, which it appends if it is absent. */
  static <T> int addIfAbsent(List<T> elements, T element) {
    int index = elements.indexOf(element);
    if (index >= 0) {
      return index;
    }
    elements.add(element);
    return elements.size() - 1;
  }

  /** A literal adapts to the other operand, which a column does not. */
  private static Expression fixType(Expression value) {
    return isConstant(value) && !value.isCallOf(Operator.COALESCE)
        ? createCall(Operator.COALESCE, value)
        : value;
  }
}
