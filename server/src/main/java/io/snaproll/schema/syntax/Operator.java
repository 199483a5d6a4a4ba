package io.snaproll.schema.syntax;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What an {@link Expression.Call} computes. A function is called by its name in lower case. */
public enum Operator {
  AND,
  OR,
  NOT,
  EQUAL,
  NOT_EQUAL,
  LESS,
  AT_MOST,
  GREATER,
  AT_LEAST,
  IS_NULL,
  IS_TRUE,
  /** The value, and then the alternatives. */
  IN,
  /** The value and an array. */
  EQUALS_ANY,
  DISTINCT_FROM,
  LIKE,
  ILIKE,
  NEGATE,
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  /** Pairs of a condition and a result, and then the result of ELSE. */
  CASE,
  /** The value and an {@link Expression.TypeName}. */
  CAST,
  /** The time and the zone. */
  AT_TIME_ZONE,
  /** An aggregate and its condition. */
  FILTER,
  /** An {@link Expression.Subquery}. */
  EXISTS,
  /** The value and an {@link Expression.Subquery}. */
  IN_SUBQUERY,
  /**
   * Like {@link #IN_SUBQUERY}, in further parentheses. Before DDL version 4 it is an {@link #IN}.
   */
  IN_ENCLOSED_SUBQUERY,
  COUNT_DISTINCT,
  CONCATENATE,
  /** The field as a string literal, and the time. */
  EXTRACT,
  /** Text without its trailing spaces. Only a plan has it. */
  TRIM_PADDING,
  /** A value of a window's ORDER BY, whether it descends, and whether NULL comes first. */
  SORT_KEY,
  /** The values of PARTITION BY, and then a {@link #SORT_KEY} for each of ORDER BY. */
  ROW_NUMBER,
  RANK,
  DENSE_RANK,
  COUNT(0, 1),
  SUM(1, 1),
  AVG(1, 1),
  MIN(1, 1),
  MAX(1, 1),
  CONVERT_UNIT(3, 3),
  SCALE_AMOUNT(2, 2),
  ABS(1, 1),
  ROUND(1, 2),
  TRUNC(1, 2),
  FLOOR(1, 1),
  CEIL(1, 1),
  CEILING(1, 1),
  COALESCE(1, Integer.MAX_VALUE),
  NULLIF(2, 2),
  UPPER(1, 1),
  LOWER(1, 1),
  DATE(1, 1),
  DATE_TRUNC(2, 2),
  DATE_BIN(3, 3),
  GREATEST(1, Integer.MAX_VALUE),
  LEAST(1, Integer.MAX_VALUE),
  CONCAT(1, 100),
  LENGTH(1, 1),
  CHAR_LENGTH(1, 1),
  STRPOS(2, 2),
  SUBSTRING(2, 3),
  SUBSTR(2, 3),
  LEFT(2, 2),
  RIGHT(2, 2),
  LTRIM(1, 2),
  RTRIM(1, 2),
  BTRIM(1, 2),
  REPLACE(3, 3),
  SPLIT_PART(3, 3),
  SNAPSHOT_ID(0, 0),
  NOW(0, 0),
  CURRENT_TIMESTAMP(0, -1),
  CURRENT_DATE(0, -1);

  private static final Map<String, Operator> FUNCTIONS_BY_NAME =
      Arrays.stream(values())
          .filter(Operator::isFunction)
          .collect(Collectors.toMap(Operator::getFunctionName, operator -> operator));

  private final int minArgumentCount;

  /** Is -1 for a function that is written without parentheses. */
  private final int maxArgumentCount;

  Operator() {
    this(-1, -1);
  }

  Operator(int minArgumentCount, int maxArgumentCount) {
    this.minArgumentCount = minArgumentCount;
    this.maxArgumentCount = maxArgumentCount;
  }

  static @Nullable Operator findFunction(String name) {
    return FUNCTIONS_BY_NAME.get(name);
  }

  /** Returns whether the result is a BOOLEAN, whatever the operands. */
  public boolean isCondition() {
    return compareTo(ILIKE) <= 0;
  }

  public boolean isRank() {
    return this == ROW_NUMBER || this == RANK || this == DENSE_RANK;
  }

  public boolean isFunction() {
    return minArgumentCount >= 0;
  }

  public String getFunctionName() {
    return Ascii.toLowerCase(name());
  }

  boolean acceptsArgumentCount(int count) {
    return count >= minArgumentCount && count <= maxArgumentCount;
  }
}
