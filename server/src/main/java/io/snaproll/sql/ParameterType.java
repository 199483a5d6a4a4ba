package io.snaproll.sql;

/** The type of a parameter. The value of an array is a List of values of {@code type}. */
public record ParameterType(SqlType type, boolean isArray) {
  public static final ParameterType UNKNOWN = new ParameterType(SqlType.UNKNOWN, false);
}
