package io.snaproll.query.plan;

import io.snaproll.change.DimensionValue;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Measure;
import io.snaproll.schema.View;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a result, as {@link RowFormatter} needs them. Immutable.
 *
 * @param keyTypes the types of the {@code group_by} columns other than the time
 * @param timeType null unless the time is a {@code group_by} column
 * @param leadingKeyCount the number of keys that precede the time, or of all keys
 * @param timeShift the number of low bits that consecutive times have in common
 * @param integerIndexes the accumulator of each measure if all are plain integers; else empty
 * @param extremes the measures that are a minimum or a maximum
 * @param summedIndexes the accumulators that are not the value of one of {@code extremes}
 */
public record RowLayout(
    ResultColumn[] columns,
    ColumnType[] keyTypes,
    @Nullable ColumnType timeType,
    int leadingKeyCount,
    int timeShift,
    Measure[] measures,
    int[] integerIndexes,
    Measure[] extremes,
    int[] summedIndexes) {

  private static final int ESTIMATED_CELL_BYTES = 10;

  /** Estimates the text of a row with the longest of the keys in {@code keyValues}. */
  public long estimateMaxRowBytes(DimensionValue[] keyValues, int keyCount) {
    long byteCount = (long) columns.length * ESTIMATED_CELL_BYTES;
    for (int position = 0; position < keyTypes.length; position++) {
      int maxLength = 0;
      for (int key = 0; keyTypes[position].isVarchar() && key < keyCount; key++) {
        DimensionValue value = keyValues[key * keyTypes.length + position];
        maxLength = Math.max(maxLength, value.isNull() ? 0 : value.text().length);
      }
      byteCount += maxLength;
    }
    return byteCount;
  }

  static RowLayout of(View view, List<ResultColumn> groupBy, List<ResultColumn> measureColumns) {
    List<Measure> measures = measureColumns.stream().map(ResultColumn::measure).toList();
    List<Measure> extremes = measures.stream().filter(Measure::isExtreme).toList();
    int timePosition =
        (int) groupBy.stream().takeWhile(column -> column.kind() == ResultColumn.Kind.KEY).count();
    return new RowLayout(
        Stream.concat(groupBy.stream(), measureColumns.stream()).toArray(ResultColumn[]::new),
        groupBy.stream()
            .filter(column -> column.kind() == ResultColumn.Kind.KEY)
            .map(ResultColumn::type)
            .toArray(ColumnType[]::new),
        timePosition < groupBy.size() ? groupBy.get(timePosition).type() : null,
        timePosition,
        Long.numberOfTrailingZeros(view.timeBucketWidth()),
        measures.toArray(Measure[]::new),
        measures.stream().allMatch(RowLayout::isPlainInteger)
            ? measures.stream().mapToInt(Measure::accumulatorIndex).toArray()
            : new int[0],
        extremes.toArray(Measure[]::new),
        IntStream.range(0, view.accumulatorCount())
            .filter(i -> extremes.stream().noneMatch(extreme -> extreme.accumulatorIndex() == i))
            .toArray());
  }

  /** Returns whether the measure is an accumulator that is never NULL and has no fraction. */
  private static boolean isPlainInteger(Measure measure) {
    return measure.nonNullCountIndex() < 0
        && measure.type().isNumeric()
        && measure.type().scale() == 0;
  }
}
