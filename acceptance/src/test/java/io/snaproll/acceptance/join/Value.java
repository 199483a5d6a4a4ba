package io.snaproll.acceptance.join;

/**
 * A column or an expression. Values with equal {@code domain} are drawn from the same keys, so a
 * join on them has matches. A computed value has an empty one.
 */
record Value(String sql, ColumnType type, String domain) {
  Value(String sql, ColumnType type) {
    this(sql, type, "");
  }

  Value rename(String name) {
    return new Value(name, type, domain);
  }

  boolean isJoinableWith(Value other) {
    return type == other.type
        || (type.isIntegral() && other.type.isIntegral())
        || type.isDateBeside(other.type);
  }
}
