package io.snaproll.query.plan;

/** A kind of condition, and the suffix that it adds to the dimension's name. */
public enum FilterOperator {
  EQUAL(""),
  AT_LEAST(".gte"),
  ABOVE(".gt"),
  AT_MOST(".lte"),
  BELOW(".lt"),
  /** Its operand is a boolean. */
  IS_NULL(".is_null");

  final String suffix;

  FilterOperator(String suffix) {
    this.suffix = suffix;
  }
}
