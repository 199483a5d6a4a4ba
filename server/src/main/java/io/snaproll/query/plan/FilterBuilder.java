package io.snaproll.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.rollup.DimensionFilter.Bound;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines the parameters that name one dimension. Equalities and {@code is_null=true} form a list
 * of alternatives; every other condition narrows the selection.
 */
final class FilterBuilder {
  private final View view;
  private final int dimensionIndex;
  private final ColumnType type;
  private DimensionValue[] values = new DimensionValue[1];
  private int valueCount;
  private boolean hasRange;
  private @Nullable Bound lower;
  private @Nullable Bound upper;

  FilterBuilder(View view, ResultColumn dimension) {
    this.view = view;
    dimensionIndex = dimension.index();
    type = dimension.type();
  }

  /**
   * Adds a condition whose value is a part of {@code text}.
   *
   * @throws IllegalArgumentException with the reason
   */
  void addCondition(FilterOperator operator, char[] text, int start, int end) {
    switch (operator) {
      case EQUAL -> addValues(text, start, end);
      case IS_NULL ->
          addCondition(
              operator,
              DimensionValue.ofNumber(
                  ValueText.parse(ColumnType.BOOLEAN, text, start, end - start)));
      default -> addCondition(operator, parseValue(text, start, end));
    }
  }

  void addCondition(FilterOperator operator, DimensionValue operand) {
    switch (operator) {
      case EQUAL -> addValue(operand);
      case AT_LEAST, ABOVE ->
          lower = narrow(lower, operand, operator == FilterOperator.AT_LEAST, 1);
      case AT_MOST, BELOW -> upper = narrow(upper, operand, operator == FilterOperator.AT_MOST, -1);
      case IS_NULL -> {
        if (operand.number() != 0) {
          addValue(DimensionValue.NULL);
        } else {
          hasRange = true;
        }
      }
    }
  }

  /**
   * Takes the alternatives of {@code admitted} if it has none itself. Returns false if it has
   * another one, whatever the other conditions.
   */
  boolean tryRestrictTo(FilterBuilder admitted) {
    if (valueCount == 0) {
      values = admitted.values;
      valueCount = admitted.valueCount;
      return true;
    }
    List<DimensionValue> admittedValues = Arrays.asList(admitted.values);
    for (int i = 0; i < valueCount; i++) {
      if (!admittedValues.contains(values[i])) {
        return false;
      }
    }
    return true;
  }

  DimensionFilter build() {
    DimensionFilter range = new DimensionFilter.Range(lower, upper);
    if (valueCount == 0) {
      return range;
    }
    if (valueCount > 1) {
      Arrays.sort(values, 0, valueCount);
    }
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

  static boolean splitsAtCommas(ColumnType type) {
    return type.isInteger() || type.kind() == ColumnType.Kind.DATE;
  }

  private void addValues(char[] text, int start, int end) {
    boolean splits = splitsAtCommas(type);
    int valueStart = start;
    for (int index = start; splits && index < end; index++) {
      if (text[index] == ',') {
        addValue(parseValue(text, valueStart, index));
        valueStart = index + 1;
      }
    }
    addValue(parseValue(text, valueStart, end));
  }

  private void addValue(DimensionValue value) {
    if (valueCount == values.length) {
      values = Arrays.copyOf(values, 4 * valueCount);
    }
    values[valueCount++] = value;
  }

  /** Returns the stricter bound; {@code direction} is 1 for lower bounds and -1 for upper. */
  private Bound narrow(
      @Nullable Bound current, DimensionValue value, boolean inclusive, int direction) {
    hasRange = true;
    Bound added = new Bound(value, inclusive);
    if (current == null) {
      return added;
    }
    int order = direction * Integer.signum(added.value().compareTo(current.value()));
    return order > 0 || (order == 0 && !inclusive) ? added : current;
  }

  private DimensionValue parseValue(char[] text, int start, int end) {
    if (type.kind() == ColumnType.Kind.TIMESTAMP
        && end > start
        && Ascii.toUpperCase(text[end - 1]) == 'Z') {
      throw new IllegalArgumentException(
          "the dimension is a local time of the view's zone; write that time, without Z");
    }
    return type.isVarchar()
        ? DimensionValue.ofText(
            view.toStoredText(dimensionIndex, new String(text, start, end - start)).getBytes(UTF_8))
        : DimensionValue.ofNumber(ValueText.parse(type, text, start, end - start));
  }
}
