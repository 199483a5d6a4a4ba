package io.snaproll.rollup;

import com.google.common.primitives.Ints;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.util.function.IntFunction;

/**
 * Operations on the series keys of segments. A key is 4 bytes of the hash of the <em>leading</em>
 * dimension's value, that value, and then the other values, so the series of one seller are
 * adjacent. No key of a table is a prefix of another.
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
    for (int dimension : layout.seriesDimensions()) {
      if (dimension != leading) {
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
    for (int dimension : layout.seriesDimensions()) {
      values[dimension] = dimension == leading ? leadingValue : DimensionValue.read(reader);
    }
    return values;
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
