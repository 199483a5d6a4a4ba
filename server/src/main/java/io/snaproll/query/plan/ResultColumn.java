package io.snaproll.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Measure;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A dimension or measure that a result can show or be ordered by.
 *
 * @param index the dimension's index, or the measure's accumulator index
 * @param source null for a dimension
 */
public record ResultColumn(
    String name,
    byte[] nameBytes,
    ColumnType type,
    Kind kind,
    int index,
    @Nullable Measure source) {
  /** Where {@code Rows} keeps the column. */
  public enum Kind {
    KEY,
    TIME,
    MEASURE
  }

  /** Only for a column of kind MEASURE. */
  public Measure measure() {
    return Objects.requireNonNull(source);
  }

  static String joinNames(List<ResultColumn> columns) {
    return String.join(",", columns.stream().map(ResultColumn::name).toList());
  }

  static ResultColumn ofDimension(View view, int index) {
    Column column = view.dimensions().get(index);
    Kind kind = index == view.timeDimensionIndex() ? Kind.TIME : Kind.KEY;
    return new ResultColumn(
        column.name(), column.name().getBytes(UTF_8), column.type(), kind, index, null);
  }

  static ResultColumn ofMeasure(Measure measure) {
    return new ResultColumn(
        measure.name(),
        measure.name().getBytes(UTF_8),
        measure.type(),
        Kind.MEASURE,
        measure.accumulatorIndex(),
        measure);
  }
}
