package io.snaproll.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.rollup.DimensionFilter.Bound;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines the parameters that name one dimension. Equalities and {@code is_null=true} form a list
 * of alternatives; every other condition narrows the selection.
 */
final class FilterBuilder {
  /** A kind of condition, and the suffix that it adds to the dimension's name. */
  enum Operator {
    EQUAL(""),
    AT_LEAST(".gte"),
    ABOVE(".gt"),
    AT_MOST(".lte"),
    BELOW(".lt"),
    IS_NULL(".is_null");

    final String suffix;

    Operator(String suffix) {
      this.suffix = suffix;
    }
  }

  private final ColumnType type;
  private DimensionValue[] values = new DimensionValue[1];
  private int valueCount;
  private boolean hasRange;
  private @Nullable Bound lower;
  private @Nullable Bound upper;

  FilterBuilder(ColumnType type) {
    this.type = type;
  }

  /**
   * Adds a condition.
   *
   * @throws IllegalArgumentException with the reason
   */
  void addCondition(Operator operator, String text) {
    switch (operator) {
      case EQUAL -> addValues(text);
      case AT_LEAST, ABOVE -> lower = narrow(lower, text, operator == Operator.AT_LEAST, 1);
      case AT_MOST, BELOW -> upper = narrow(upper, text, operator == Operator.AT_MOST, -1);
      case IS_NULL -> {
        if (ValueText.parse(ColumnType.BOOLEAN, text) != 0) {
          addValue(DimensionValue.NULL);
        } else {
          hasRange = true;
        }
      }
    }
  }

  /** Returns the alternatives so far, whatever the other conditions. */
  List<DimensionValue> listValues() {
    return Arrays.asList(values).subList(0, valueCount);
  }

  DimensionFilter build() {
    DimensionFilter range = new DimensionFilter.Range(lower, upper);
    if (valueCount == 0) {
      return range;
    }
    Arrays.sort(values, 0, valueCount);
    int count = 0;
    for (int i = 0; i < valueCount; i++) {
      boolean repeated = count > 0 && values[i].equals(values[count - 1]);
      if (!repeated && (!hasRange || range.matches(values[i]))) {
        values[count++] = values[i];
      }
    }
    return new DimensionFilter.ValueList(
        count == values.length ? values : Arrays.copyOf(values, count));
  }

  private void addValues(String text) {
    if (!type.isInteger() && type.kind() != ColumnType.Kind.DATE) {
      addValue(parseValue(text));
      return;
    }
    char[] characters = text.toCharArray();
    for (int start = 0, end = 0; end <= characters.length; end++) {
      if (end == characters.length || characters[end] == ',') {
        addValue(DimensionValue.ofNumber(ValueText.parse(type, characters, start, end - start)));
        start = end + 1;
      }
    }
  }

  private void addValue(DimensionValue value) {
    if (valueCount == values.length) {
      values = Arrays.copyOf(values, 4 * valueCount);
    }
    values[valueCount++] = value;
  }

  /** Returns the stricter bound; {@code direction} is 1 for lower bounds and -1 for upper. */
  private Bound narrow(@Nullable Bound current, String text, boolean inclusive, int direction) {
    hasRange = true;
    Bound added = new Bound(parseValue(text), inclusive);
    if (current == null) {
      return added;
    }
    int order = direction * Integer.signum(added.value().compareTo(current.value()));
    return order > 0 || (order == 0 && !inclusive) ? added : current;
  }

  private DimensionValue parseValue(String text) {
    return type.isVarchar()
        ? DimensionValue.ofText(text.getBytes(UTF_8))
        : DimensionValue.ofNumber(ValueText.parse(type, text));
  }
}
