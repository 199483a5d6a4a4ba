package io.snaproll.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Measure;
import io.snaproll.schema.View;
import java.util.List;

/**
 * A dimension or measure that a result can show or be ordered by.
 *
 * @param index the dimension's index, or the measure's accumulator index
 * @param nonNullCountIndex as in {@link Measure}
 */
public record ResultColumn(
    String name, byte[] nameBytes, ColumnType type, Kind kind, int index, int nonNullCountIndex) {
  /** Where {@code Rows} keeps the column. */
  public enum Kind {
    KEY,
    TIME,
    MEASURE
  }

  /** Returns whether this is a measure that is never NULL and has no fraction. */
  boolean isPlainInteger() {
    return kind == Kind.MEASURE && nonNullCountIndex < 0 && type.scale() == 0;
  }

  static String joinNames(List<ResultColumn> columns) {
    return String.join(",", columns.stream().map(ResultColumn::name).toList());
  }

  static ResultColumn ofDimension(View view, int index) {
    Column column = view.dimensions().get(index);
    Kind kind = index == view.timeDimensionIndex() ? Kind.TIME : Kind.KEY;
    return new ResultColumn(
        column.name(), column.name().getBytes(UTF_8), column.type(), kind, index, -1);
  }

  static ResultColumn ofMeasure(Measure measure) {
    return new ResultColumn(
        measure.name(),
        measure.name().getBytes(UTF_8),
        measure.type(),
        Kind.MEASURE,
        measure.accumulatorIndex(),
        measure.nonNullCountIndex());
  }
}
