package io.snaproll.client;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One group of a result. Each getter returns null for NULL. Immutable. */
public final class Row {
  private final List<String> columns;
  private final List<@Nullable Object> values;

  Row(List<String> columns, List<@Nullable Object> values) {
    this.columns = columns;
    this.values = values;
  }

  /** Returns any value as text; a date or a timestamp is in ISO 8601. */
  public @Nullable String getString(String column) {
    Object value = getValue(column);
    return value instanceof BigDecimal number
        ? number.toPlainString()
        : value == null ? null : value.toString();
  }

  /** Returns a number exactly, also a sum beyond 64 bits. */
  public @Nullable BigDecimal getBigDecimal(String column) {
    return switch (getValue(column)) {
      case null -> null;
      case BigDecimal number -> number;
      case BigInteger number -> new BigDecimal(number);
      case Number number -> BigDecimal.valueOf(number.longValue());
      default -> throw new IllegalArgumentException("column " + column + " is not a number");
    };
  }

  /** Returns a number, or throws an ArithmeticException if it has a fraction or exceeds 64 bits. */
  public @Nullable Long getLong(String column) {
    BigDecimal number = getBigDecimal(column);
    return number == null ? null : number.longValueExact();
  }

  public @Nullable LocalDate getDate(String column) {
    String text = getString(column);
    return text == null ? null : LocalDate.parse(text);
  }

  public @Nullable Boolean getBoolean(String column) {
    return switch (getValue(column)) {
      case null -> null;
      case Boolean value -> value;
      default -> throw new IllegalArgumentException("column " + column + " is not a boolean");
    };
  }

  private @Nullable Object getValue(String column) {
    int index = columns.indexOf(column);
    if (index < 0) {
      throw new IllegalArgumentException("column " + column + " is not one of " + columns);
    }
    return values.get(index);
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
