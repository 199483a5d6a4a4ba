package io.snaproll.sql;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a {@link Expression.Call} computes. A function is called by its name in lower case. */
enum Operator {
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
  /** The value, and then the alternatives. */
  IN,
  /** The value and an array. */
  EQUALS_ANY,
  LIKE,
  ILIKE,
  REGEX,
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  /** Pairs of a condition and a result, and then the result of ELSE. */
  CASE,
  /** The value, and a literal of the target type that holds its internal name. */
  CAST,
  COUNT_DISTINCT,
  COUNT(0, 1),
  SUM(1, 1),
  AVG(1, 1),
  MIN(1, 1),
  MAX(1, 1),
  ABS(1, 1),
  ROUND(1, 2),
  COALESCE(1, Integer.MAX_VALUE),
  NULLIF(2, 2),
  DATE_TRUNC(2, 2),
  SNAPSHOT_ID(0, 0),
  NOW(0, 0),
  CURRENT_TIMESTAMP(0, 0),
  CURRENT_DATE(0, 0),
  CURRENT_CATALOG(0, 0),
  CURRENT_DATABASE(0, 0),
  CURRENT_SCHEMA(0, 0),
  CURRENT_USER(0, 0),
  SESSION_USER(0, 0),
  VERSION(0, 0);

  private static final Map<String, Operator> FUNCTIONS_BY_NAME =
      Arrays.stream(values())
          .filter(Operator::isFunction)
          .collect(Collectors.toMap(Operator::getFunctionName, operator -> operator));

  private final int minArgumentCount;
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

  boolean isFunction() {
    return minArgumentCount >= 0;
  }

  String getFunctionName() {
    return Ascii.toLowerCase(name());
  }

  boolean acceptsArgumentCount(int count) {
    return count >= minArgumentCount && count <= maxArgumentCount;
  }

  boolean isAggregate() {
    return compareTo(COUNT_DISTINCT) >= 0 && compareTo(MAX) <= 0;
  }
}
