package io.snaproll.lake.datafile;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.hardwood.internal.encoding.BinaryDictionaryEncoder;
import dev.hardwood.internal.encoding.DeltaBinaryPackedEncoder;
import dev.hardwood.internal.encoding.LevelEncoder;
import dev.hardwood.internal.encoding.PlainEncoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridEncoder;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.schema.ColumnSchema;
import io.snaproll.common.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Appends one column of one row group to a Parquet file, as a single data page. Integers are
 * delta-encoded, and strings use a dictionary if few are distinct. One thread owns it.
 */
final class ColumnChunkWriter {
  /** A smaller chunk stays uncompressed: zstd's fixed cost would save less than a disk block. */
  private static final int MIN_COMPRESSED_BYTES = 4 << 10;

  /** A dictionary is abandoned once it has more entries than this plus a quarter of the values. */
  private static final int FREE_DICTIONARY_ENTRY_COUNT = 16;

  private final ByteWriter file;
  private final ColumnSchema column;
  private final boolean[] nulls;
  private final int rowCount;
  private final int valueCount;
  private final long bufferOffset;
  private final long startOffset;
  private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
  private long uncompressedBytes;

  /**
   * {@code file} has the content from {@code bufferOffset} on. {@code nulls} has a flag for each of
   * the {@code rowCount} rows, even if none may be NULL.
   */
  ColumnChunkWriter(
      ByteWriter file, long bufferOffset, ColumnSchema column, boolean[] nulls, int rowCount) {
    this.file = file;
    this.bufferOffset = bufferOffset;
    this.column = column;
    this.nulls = nulls;
    this.rowCount = rowCount;
    int nullCount = 0;
    for (int i = 0; i < rowCount; i++) {
      nullCount += nulls[i] ? 1 : 0;
    }
    valueCount = rowCount - nullCount;
    startOffset = bufferOffset + file.size();
  }

  ColumnChunk writeNumbers(long[] rowValues) {
    long[] values = rowValues;
    if (valueCount < rowCount) {
      values = new long[valueCount];
      for (int i = 0, count = 0; i < rowCount; i++) {
        if (!nulls[i]) {
          values[count++] = rowValues[i];
        }
      }
    }
    if (column.type() == PhysicalType.BOOLEAN) {
      byte[] bits = new byte[Math.ceilDiv(valueCount, Byte.SIZE)];
      for (int i = 0; i < valueCount; i++) {
        bits[i / Byte.SIZE] |= (byte) (values[i] << (i % Byte.SIZE));
      }
      return writeChunk(null, Encoding.PLAIN, bits, createStatistics(null, null));
    }
    byte[] encoded =
        column.type() == PhysicalType.INT64
            ? DeltaBinaryPackedEncoder.encodeLongs(values, 0, valueCount)
            : DeltaBinaryPackedEncoder.encodeInts(toInts(values), 0, valueCount);
    return writeChunk(null, Encoding.DELTA_BINARY_PACKED, encoded, computeRange(values));
  }

  ColumnChunk writeStrings(byte[][] rowValues) {
    byte[][] values = rowValues;
    if (valueCount < rowCount) {
      values = new byte[valueCount][];
      for (int i = 0, count = 0; i < rowCount; i++) {
        if (!nulls[i]) {
          values[count++] = rowValues[i];
        }
      }
    }
    Statistics statistics = createStatistics(null, null);
    BinaryDictionaryEncoder dictionary = new BinaryDictionaryEncoder();
    int[] indexes = findDictionaryIndexes(values, dictionary);
    if (indexes == null) {
      byte[] encoded = PlainEncoder.encodeByteArrays(values, 0, valueCount);
      return writeChunk(null, Encoding.PLAIN, encoded, statistics);
    }
    int bitWidth = LevelEncoder.bitWidth(Math.max(1, dictionary.size() - 1));
    RleBitPackingHybridEncoder runs = new RleBitPackingHybridEncoder(bitWidth);
    runs.writeInts(indexes, 0, valueCount);
    byte[] encoded = Bytes.concat(new byte[] {(byte) bitWidth}, runs.toByteArray());
    return writeChunk(dictionary, Encoding.RLE_DICTIONARY, encoded, statistics);
  }

  /** Returns null if a dictionary does not pay. */
  private int @Nullable [] findDictionaryIndexes(
      byte[][] values, BinaryDictionaryEncoder dictionary) {
    if (valueCount <= FREE_DICTIONARY_ENTRY_COUNT) {
      return null;
    }
    int[] indexes = new int[valueCount];
    for (int i = 0; i < valueCount; i++) {
      indexes[i] = dictionary.intern(values[i]);
      if (indexes[i] > FREE_DICTIONARY_ENTRY_COUNT + i / 4) {
        return null;
      }
    }
    return indexes;
  }

  private int[] toInts(long[] values) {
    int[] ints = new int[valueCount];
    for (int i = 0; i < valueCount; i++) {
      ints[i] = Math.toIntExact(values[i]);
    }
    return ints;
  }

  private Statistics computeRange(long[] values) {
    if (valueCount == 0) {
      return createStatistics(null, null);
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < valueCount; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    int width = column.type() == PhysicalType.INT64 ? Long.BYTES : Integer.BYTES;
    return createStatistics(toLittleEndian(min, width), toLittleEndian(max, width));
  }

  private Statistics createStatistics(byte @Nullable [] min, byte @Nullable [] max) {
    return new Statistics(min, max, (long) rowCount - valueCount, null, false);
  }

  private ColumnChunk writeChunk(
      @Nullable BinaryDictionaryEncoder dictionary,
      Encoding encoding,
      byte[] values,
      Statistics statistics) {
    byte[] page = column.maxDefinitionLevel() == 0 ? values : prependLevels(values);
    if (page.length + (dictionary == null ? 0 : dictionary.contentBytes())
        >= MIN_COMPRESSED_BYTES) {
      codec = CompressionCodec.ZSTD;
    }
    if (dictionary != null) {
      byte[] entries = PlainEncoder.encodeByteArrays(dictionary.values(), 0, dictionary.size());
      writePage(
          PageHeaderWriter::writeDictionaryPageV1, dictionary.size(), Encoding.PLAIN, entries);
    }
    long dataPageOffset = bufferOffset + file.size();
    writePage(PageHeaderWriter::writeDataPageV1, rowCount, encoding, page);
    ColumnMetaData metadata =
        new ColumnMetaData(
            column.type(),
            dictionary == null
                ? List.of(encoding, Encoding.RLE)
                : List.of(encoding, Encoding.RLE, Encoding.PLAIN),
            column.fieldPath(),
            codec,
            rowCount,
            uncompressedBytes,
            bufferOffset + file.size() - startOffset,
            Map.of(),
            dataPageOffset,
            dictionary == null ? null : startOffset,
            statistics,
            /* geospatialStatistics= */ null,
            /* bloomFilterOffset= */ null,
            /* bloomFilterLength= */ null,
            /* encodingStats= */ List.of(),
            /* sizeStatistics= */ null);
    return new ColumnChunk(metadata, null, null, null, null, "");
  }

  /** A definition level is 0 for NULL and 1 for a value. Their length precedes them. */
  private byte[] prependLevels(byte[] values) {
    RleBitPackingHybridEncoder runs = new RleBitPackingHybridEncoder(1);
    for (int i = 0; i < rowCount; i++) {
      runs.writeInt(nulls[i] ? 0 : 1);
    }
    byte[] levels = runs.toByteArray();
    return Bytes.concat(toLittleEndian(levels.length, Integer.BYTES), levels, values);
  }

  private interface HeaderWriter {
    void write(
        ThriftCompactWriter target,
        int valueCount,
        int uncompressedBytes,
        int compressedBytes,
        int checksum,
        Encoding encoding);
  }

  private void writePage(HeaderWriter headerWriter, int count, Encoding encoding, byte[] page) {
    ByteBuffer stored =
        codec == CompressionCodec.ZSTD ? PageCompression.compress(page) : ByteBuffer.wrap(page);
    CRC32 checksum = new CRC32();
    checksum.update(stored.array(), 0, stored.limit());
    ThriftCompactWriter header = new ThriftCompactWriter();
    headerWriter.write(
        header, count, page.length, stored.limit(), (int) checksum.getValue(), encoding);
    file.writeRaw(header.toByteArray(), 0, header.size());
    file.writeRaw(stored.array(), 0, stored.limit());
    uncompressedBytes += header.size() + page.length;
  }

  static byte[] toLittleEndian(long value, int byteCount) {
    return Arrays.copyOf(Longs.toByteArray(Long.reverseBytes(value)), byteCount);
  }
}
