package io.snaproll.rollup;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.snaproll.change.Changes;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/**
 * Operations on the series keys of segments. A key is 4 bytes of the hash of the <em>leading</em>
 * dimension's value, that value, and then the other values, so the series of one seller are
 * adjacent. In a table of current rows the time comes second, in a form that sorts like it. No key
 * of a table is a prefix of another.
 */
final class StoredKeys {
  private StoredKeys() {}

  /** Returns the shard dimension, or the first of a table of totals, or -1 if it has none. */
  static int findLeadingDimension(TableLayout layout) {
    if (!layout.totals()) {
      return layout.view().shardDimensionIndex();
    }
    return layout.seriesDimensions().length == 0 ? -1 : layout.seriesDimensions()[0];
  }

  /** Returns the start of the keys that have {@code value} in the leading dimension. */
  static byte[] encodePrefix(DimensionValue value) {
    return writePrefix(value).toByteArray();
  }

  /** {@code values} returns the series' value by dimension index. */
  static byte[] encodeKey(TableLayout layout, IntFunction<DimensionValue> values) {
    int leading = findLeadingDimension(layout);
    ByteWriter writer = writePrefix(leading < 0 ? DimensionValue.NULL : values.apply(leading));
    int rowTime = layout.findRowTimeDimension();
    if (rowTime >= 0) {
      writer.writeRaw(encodeRowTime(values.apply(rowTime)), 0, Long.BYTES);
    }
    for (int dimension : layout.seriesDimensions()) {
      if (dimension != leading && dimension != rowTime) {
        values.apply(dimension).write(writer);
      }
    }
    return writer.toByteArray();
  }

  static byte[] encodeKey(HeapReader reader, int seriesIndex) {
    return encodeKey(
        reader.layout(), dimension -> reader.catalog().getValue(dimension, seriesIndex));
  }

  /** Returns the values of the series dimensions, by dimension index. */
  static DimensionValue[] decodeKey(TableLayout layout, byte[] key) {
    DimensionValue[] values = new DimensionValue[layout.view().storedDimensions().size()];
    ByteReader reader = new ByteReader(key);
    reader.skip(Integer.BYTES);
    DimensionValue leadingValue = DimensionValue.read(reader);
    int leading = findLeadingDimension(layout);
    int rowTime = layout.findRowTimeDimension();
    if (rowTime >= 0) {
      values[rowTime] = readRowTime(reader);
    }
    for (int dimension : layout.seriesDimensions()) {
      if (dimension != rowTime) {
        values[dimension] = dimension == leading ? leadingValue : DimensionValue.read(reader);
      }
    }
    return values;
  }

  static DimensionValue decodeLeadingValue(byte[] key) {
    return DimensionValue.read(new ByteReader(key, Integer.BYTES));
  }

  /** Returns a number that sorts like the time of a row. No column holds NULL's. */
  static long toSortableTime(DimensionValue time) {
    return time.isNull() ? Changes.NULL_TIME : time.number();
  }

  static byte[] encodeRowTime(DimensionValue time) {
    return Longs.toByteArray(toSortableTime(time) ^ Long.MIN_VALUE);
  }

  private static DimensionValue readRowTime(ByteReader reader) {
    long time = ByteBuffer.wrap(reader.array()).getLong(reader.position()) ^ Long.MIN_VALUE;
    reader.skip(Long.BYTES);
    return time == Changes.NULL_TIME ? DimensionValue.NULL : DimensionValue.ofNumber(time);
  }

  /** Returns the 16 bits by which a segment tells units apart. Stored data depends on them. */
  static int computeUnitTag(DimensionValue unit) {
    return (char) unit.computeShardHash();
  }

  static int computeUnitTag(TableLayout layout, byte[] key) {
    int dimension = layout.findUnitDimension();
    return dimension < 0 ? 0 : computeUnitTag(decodeKey(layout, key)[dimension]);
  }

  /** Converts a key to the form of change records and of the {@link SeriesDictionary}. */
  static byte[] toDictionaryKey(TableLayout layout, byte[] key) {
    DimensionValue[] values = decodeKey(layout, key);
    ByteWriter writer = new ByteWriter(key.length);
    for (int dimension : layout.seriesDimensions()) {
      values[dimension].write(writer);
    }
    return writer.toByteArray();
  }

  private static ByteWriter writePrefix(DimensionValue value) {
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(Ints.toByteArray((int) value.computeShardHash()), 0, Integer.BYTES);
    value.write(writer);
    return writer;
  }
}
