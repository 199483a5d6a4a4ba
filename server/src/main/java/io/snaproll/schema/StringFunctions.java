package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.snaproll.schema.Formula.Function.Kind;
import java.util.List;

/** The functions that build text, or measure it. Positions count code points, from 1. */
final class StringFunctions {
  /** That of a group's text, so that no nesting of calls can exhaust the heap. */
  private static final int MAX_RESULT_BYTES = 1 << 18;

  /** The values of a call's operands, none of which is NULL. */
  private record Arguments(Object[] values) {
    String getText(int index) {
      return (String) values[index];
    }

    long getNumber(int index) {
      return (Long) values[index];
    }
  }

  private StringFunctions() {}

  /** The result is NULL if an operand is. */
  static TypedExpression call(Kind kind, List<TypedExpression> operands, SqlFragment source) {
    ColumnType type =
        kind == Kind.LENGTH || kind == Kind.POSITION ? ColumnType.INTEGER : ColumnType.VARCHAR;
    return new TypedExpression(
        new Formula.Function(type, kind, TypedExpression.listFormulas(operands)),
        operands.stream().anyMatch(TypedExpression::nullable),
        (rows, rowIndex, result) -> {
          Object[] values = new Object[operands.size()];
          boolean allPresent = true;
          for (int i = 0; i < values.length; i++) {
            TypedExpression operand = operands.get(i);
            allPresent &= operand.evaluator().evaluate(rows, rowIndex, result);
            values[i] =
                operand.type().isVarchar()
                    ? new String(result.bytes, UTF_8)
                    : (Object) result.number;
          }
          if (!allPresent) {
            return false;
          }
          try {
            return store(compute(kind, new Arguments(values)), result);
          } catch (ArithmeticException e) {
            throw new ArithmeticException(
                source.sql() + " " + e.getMessage() + " " + source.describeValues(rows, rowIndex));
          }
        });
  }

  private static boolean store(Object value, Register result) {
    if (value instanceof Integer number) {
      return result.set(number);
    }
    result.bytes = ((String) value).getBytes(UTF_8);
    checkSize(result.bytes.length);
    return true;
  }

  private static Object compute(Kind kind, Arguments arguments) {
    if (kind == Kind.FORMAT_INTEGER) {
      return Long.toString(arguments.getNumber(0));
    }
    String text = arguments.getText(0);
    int length = countCodePoints(text);
    return switch (kind) {
      case LENGTH -> length;
      case POSITION -> {
        int index = text.indexOf(arguments.getText(1));
        yield index < 0 ? 0 : text.codePointCount(0, index) + 1;
      }
      case CONCATENATE -> text + arguments.getText(1);
      case SUBSTRING -> {
        long count = arguments.getNumber(2);
        if (count < 0) {
          throw new ArithmeticException("has a negative length");
        }
        yield slice(text, arguments.getNumber(1) - 1, arguments.getNumber(1) - 1 + count);
      }
      case LEFT -> {
        long count = arguments.getNumber(1);
        yield slice(text, 0, count < 0 ? length + count : count);
      }
      case RIGHT -> {
        long count = arguments.getNumber(1);
        yield slice(text, count < 0 ? -count : length - count, length);
      }
      case TRIM_LEFT -> slice(text, countLeading(text, arguments.getText(1)), length);
      case TRIM_RIGHT -> {
        String reversed = new StringBuilder(text).reverse().toString();
        yield slice(text, 0, length - countLeading(reversed, arguments.getText(1)));
      }
      case REPLACE -> {
        List<String> parts = split(text, arguments.getText(1));
        checkSize((parts.size() - 1L) * arguments.getText(2).length());
        yield String.join(arguments.getText(2), parts);
      }
      case SPLIT_PART -> {
        List<String> parts = split(text, arguments.getText(1));
        long number = arguments.getNumber(2);
        if (number == 0) {
          throw new ArithmeticException("has the position 0");
        }
        long index = number > 0 ? number - 1 : parts.size() + number;
        yield index >= 0 && index < parts.size() ? parts.get((int) index) : "";
      }
      default -> throw new IllegalArgumentException("kind=" + kind + " is no function of text");
    };
  }

  private static List<String> split(String text, String separator) {
    return separator.isEmpty() ? List.of(text) : Splitter.on(separator).splitToList(text);
  }

  private static int countLeading(String text, String characters) {
    return (int) text.codePoints().takeWhile(point -> characters.indexOf(point) >= 0).count();
  }

  /** The indexes count code points from 0, and may be outside the text. */
  private static String slice(String text, long startIndex, long endIndex) {
    int length = countCodePoints(text);
    int start = Math.clamp(startIndex, 0, length);
    int end = Math.clamp(endIndex, start, length);
    return text.substring(text.offsetByCodePoints(0, start), text.offsetByCodePoints(0, end));
  }

  private static int countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }

  private static void checkSize(long sizeBytes) {
    if (sizeBytes > MAX_RESULT_BYTES) {
      throw new ArithmeticException("overflows " + MAX_RESULT_BYTES + " bytes");
    }
  }
}
