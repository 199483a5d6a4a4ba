package io.snaproll.spark;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.StringType;

import io.snaproll.schema.Formula.Function.Kind;
import java.util.regex.Pattern;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.api.java.UDF2;
import org.apache.spark.sql.api.java.UDF3;
import org.jspecify.annotations.Nullable;

/**
 * The functions for parts of a text, whose negative arguments Spark reads otherwise than
 * PostgreSQL. None throws, because Spark may evaluate one for a row that a condition excludes.
 */
final class TextParts {
  private TextParts() {}

  static Column translate(Kind kind, Column[] operands) {
    UDF3<@Nullable String, @Nullable Long, @Nullable Long, @Nullable String> substring =
        (text, start, count) ->
            text == null || start == null || count == null
                ? null
                : selectRange(text, start - 1, start - 1 + count);
    UDF2<@Nullable String, @Nullable Long, @Nullable String> selectEnd =
        (text, count) -> {
          if (text == null || count == null) {
            return null;
          }
          long length = text.codePoints().count();
          long keptCount = count < 0 ? length + count : count;
          return kind == Kind.LEFT
              ? selectRange(text, 0, keptCount)
              : selectRange(text, length - keptCount, length);
        };
    UDF3<@Nullable String, @Nullable String, @Nullable Long, @Nullable String> splitPart =
        (text, separator, number) -> {
          if (text == null || separator == null || number == null) {
            return null;
          }
          String[] parts =
              separator.isEmpty() ? new String[] {text} : text.split(Pattern.quote(separator), -1);
          long index = number < 0 ? parts.length + number : number - 1;
          return index < 0 || index >= parts.length ? "" : parts[(int) index];
        };
    return switch (kind) {
      case SUBSTRING -> udf(substring, StringType).apply(operands);
      case SPLIT_PART -> udf(splitPart, StringType).apply(operands);
      default -> udf(selectEnd, StringType).apply(operands);
    };
  }

  private static String selectRange(String text, long startIndex, long endIndex) {
    int[] points =
        text.codePoints().limit(Math.max(0, endIndex)).skip(Math.max(0, startIndex)).toArray();
    return new String(points, 0, points.length);
  }
}
