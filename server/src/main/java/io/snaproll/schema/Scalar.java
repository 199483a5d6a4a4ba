package io.snaproll.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.BooleanLiteral;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.List;

/**
 * An expression of a plan, whose columns are resolved. It is stored as a flat list of terms in
 * postfix order, so that reading it depends neither on the grammar nor on a stack's depth:
 *
 * <ul>
 *   <li>{@code column INDEX}, {@code null}, {@code boolean true}, {@code number 1.50}, {@code text
 *       VALUE} and {@code type MODIFIERS NAME};
 *   <li>{@code call OPERATOR OPERAND_COUNT SQL}, whose SQL serves only error messages.
 * </ul>
 */
public record Scalar(Expression expression) {
  private static final int MAX_SQL_CODE_POINT_COUNT = 100;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Scalar decode(List<String> terms) {
    List<Expression> stack = new ArrayList<>();
    for (String term : terms) {
      List<String> fields = splitFields(term, 2);
      String value = fields.getLast();
      stack.add(
          switch (fields.getFirst()) {
            case "column" -> new Slot(Integer.parseInt(value));
            case "null" -> new NullLiteral();
            case "boolean" -> new BooleanLiteral(Boolean.parseBoolean(value));
            case "number" -> new NumberLiteral(value);
            case "text" -> new StringLiteral(value);
            case "type" -> decodeType(splitFields(value, 2));
            case "call" -> decodeCall(splitFields(value, 3), stack);
            default -> throw new IllegalArgumentException("unknown term in a plan: " + term);
          });
    }
    return new Scalar(stack.getFirst());
  }

  @JsonValue
  List<String> encode() {
    List<String> terms = new ArrayList<>();
    appendTerms(expression, terms);
    return terms;
  }

  private static List<String> splitFields(String text, int maxCount) {
    return Splitter.on(' ').limit(maxCount).splitToList(text);
  }

  private static TypeName decodeType(List<String> fields) {
    List<Integer> modifiers =
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToStream(fields.getFirst())
            .map(Integer::valueOf)
            .toList();
    return new TypeName(fields.getLast(), modifiers, false);
  }

  /** Removes the operands from {@code stack}. */
  private static Call decodeCall(List<String> fields, List<Expression> stack) {
    List<Expression> top =
        stack.subList(stack.size() - Integer.parseInt(fields.get(1)), stack.size());
    List<Expression> operands = List.copyOf(top);
    top.clear();
    return new Call(
        Operator.valueOf(Ascii.toUpperCase(fields.getFirst())), operands, fields.getLast());
  }

  private static void appendTerms(Expression node, List<String> terms) {
    if (node instanceof Call call) {
      call.operands().forEach(operand -> appendTerms(operand, terms));
    }
    terms.add(
        switch (node) {
          case Slot(int index) -> "column " + index;
          case NullLiteral _ -> "null";
          case BooleanLiteral(boolean value) -> "boolean " + value;
          case NumberLiteral(String text) -> "number " + text;
          case StringLiteral(String text) -> "text " + text;
          case TypeName type -> "type " + Joiner.on(',').join(type.modifiers()) + " " + type.name();
          case Call call ->
              "call %s %s %s"
                  .formatted(
                      Ascii.toLowerCase(call.operator().name()),
                      call.operands().size(),
                      abbreviateSql(call.getSource()));
          case Expression.Name _, Expression.Parameter _, Expression.Subquery _ ->
              throw new IllegalStateException(node.getSource() + " is not resolved");
        });
  }

  private static String abbreviateSql(CharSequence sql) {
    int[] codePoints = sql.codePoints().limit(MAX_SQL_CODE_POINT_COUNT + 1).toArray();
    return codePoints.length > MAX_SQL_CODE_POINT_COUNT
        ? new String(codePoints, 0, MAX_SQL_CODE_POINT_COUNT) + "..."
        : sql.toString();
  }
}
