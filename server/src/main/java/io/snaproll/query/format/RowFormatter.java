package io.snaproll.query.format;

import static io.snaproll.change.Changes.NULL_TIME;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.execute.Rows;
import io.snaproll.query.execute.Sums;
import io.snaproll.query.plan.RowLayout;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Measure;
import io.snaproll.schema.ValueText;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/**
 * Formats comma-separated rows; a subclass supplies its format's text and NULL syntax. The text of
 * keys and times, which many rows share, is cached. Output collects in an array, because a ByteBuf
 * checks its state and bounds on each write. One thread at a time uses it.
 */
abstract sealed class RowFormatter permits JsonWriter, CsvWriter {
  /** A value with its quotes and its separator. */
  private static final int MAX_CELL_LENGTH = ValueText.MAX_LENGTH + 3;

  private static final int BUFFER_LENGTH = 64 * 1024;
  private static final int CACHED_TIME_COUNT = 1_024;
  private static final int CACHED_KEY_COUNT = 64;
  private static final DimensionValue[] NO_VALUES = {};

  private final boolean isJson;
  private final TextCache keyTexts = new TextCache(2 * CACHED_KEY_COUNT);
  private final Map<ColumnType.Kind, TextCache> timeTextsByKind =
      new EnumMap<>(ColumnType.Kind.class);
  private final byte[] initialBuffer = new byte[BUFFER_LENGTH];
  private byte[] buffer = initialBuffer;
  private int length;
  private TextCache timeTexts = keyTexts;
  private DimensionValue[] keyValues = NO_VALUES;

  /** Distinguishes the cached keys of this result from those of earlier ones. */
  private long firstKeyTag;

  RowFormatter(boolean isJson) {
    this.isJson = isJson;
  }

  abstract void appendNull();

  abstract void appendText(byte[] text);

  /** Prepares for rows whose keys are consecutive tuples in {@code newKeyValues}. */
  private void startRows(RowLayout layout, DimensionValue[] newKeyValues) {
    keyValues = newKeyValues;
    firstKeyTag += 1L << Integer.SIZE;
    if (firstKeyTag == 0) {
      // After 2^32 results the tags repeat.
      keyTexts.clear();
    }
    ColumnType timeType = layout.timeType();
    if (timeType != null) {
      timeTexts =
          timeTextsByKind.computeIfAbsent(timeType.kind(), _ -> new TextCache(CACHED_TIME_COUNT));
    }
  }

  /**
   * Empties the buffer, and drops what a large result would leave in a formatter that is reused.
   */
  final void reset() {
    length = 0;
    buffer = initialBuffer;
  }

  /**
   * Appends a line, or a JSON array and a comma, for each row from {@code startIndex} on, until the
   * buffer has {@code byteCount}. Returns the index to go on from.
   *
   * @param endOffsets null, or receives the end of each row in the buffer
   */
  final int appendRows(
      RowLayout layout,
      OrderedRows ordered,
      int startIndex,
      int byteCount,
      int @Nullable [] endOffsets) {
    Rows rows = ordered.rows();
    int[] order = ordered.order();
    startRows(layout, rows.keyValues());
    int maxRowLength = layout.columns().length * MAX_CELL_LENGTH + TextCache.ACCESSED_LENGTH;
    boolean hasLeadingKeys = layout.leadingKeyCount() > 0;
    boolean hasTrailingKeys = layout.leadingKeyCount() < layout.keyTypes().length;
    ColumnType timeType = layout.timeType();
    Sums sums = rows.sums();
    int[] integerIndexes = sums.hasCarries() ? IntArrays.EMPTY_ARRAY : layout.integerIndexes();
    int bracketLength = isJson ? 1 : 0;
    int index = startIndex;
    while (index < order.length && (length < byteCount || index == startIndex)) {
      int row = order[index];
      reserve(maxRowLength);
      buffer[length] = '[';
      int end = length + bracketLength;
      if (hasLeadingKeys) {
        end = writeKeys(layout, rows.getKeyIndex(row), false, end, maxRowLength);
      }
      if (timeType != null) {
        end = writeTime(timeType, rows.getTime(row), layout.timeShift(), end);
      }
      if (hasTrailingKeys) {
        end = writeKeys(layout, rows.getKeyIndex(row), true, end, maxRowLength);
      }
      end =
          integerIndexes.length > 0
              ? writeIntegers(sums, rows.getSumIndex(row, 0), integerIndexes, buffer, end)
              : formatMeasures(layout, sums, rows.getSumIndex(row, 0), end);
      buffer[end - 1] = (byte) (isJson ? ']' : '\n');
      buffer[end] = ',';
      length = end + bracketLength;
      if (endOffsets != null) {
        endOffsets[index] = length;
      }
      index++;
    }
    keyValues = NO_VALUES;
    return index;
  }

  private static int writeIntegers(
      Sums sums, int sumIndex, int[] indexes, byte[] target, int start) {
    int end = start;
    for (int index : indexes) {
      end = NumberOutput.outputLong(sums.getValue(sumIndex + index), target, end);
      target[end++] = ',';
    }
    return end;
  }

  private int writeTime(ColumnType type, long time, int timeShift, int start) {
    int slot = (int) (time >> timeShift);
    int end = timeTexts.tryWrite(slot, time, buffer, start);
    return end > start ? end : formatTime(type, slot, time, start);
  }

  /** Appends one value and a comma. */
  final void appendCell(ColumnType type, DimensionValue value) {
    reserve(MAX_CELL_LENGTH);
    appendValue(type, value);
    appendByte(',');
  }

  final void appendByte(int value) {
    reserve(1);
    buffer[length++] = (byte) value;
  }

  final void appendBytes(byte[] bytes) {
    appendBytes(bytes, 0, bytes.length);
  }

  final void appendBytes(byte[] bytes, int start, int end) {
    reserve(end - start);
    System.arraycopy(bytes, start, buffer, length, end - start);
    length += end - start;
  }

  /** Removes the last buffered byte if it is a comma. */
  final void removeTrailingComma() {
    length -= buffer[length - 1] == ',' ? 1 : 0;
  }

  final int bufferedByteCount() {
    return length;
  }

  /** The array is valid until the next append. */
  final byte[] buffer() {
    return buffer;
  }

  final void flush(ByteBuf target) {
    target.writeBytes(buffer, 0, length);
    length = 0;
  }

  /** Writes the keys on one side of the time, and returns their end. */
  private int writeKeys(
      RowLayout layout, int keyIndex, boolean trailing, int start, int maxRowLength) {
    int slot = 2 * keyIndex + (trailing ? 1 : 0);
    long tag = firstKeyTag + Integer.toUnsignedLong(slot);
    int end = keyTexts.tryWrite(slot, tag, buffer, start);
    if (end > start) {
      return end;
    }
    length = start;
    formatKeys(layout, keyIndex, trailing, maxRowLength);
    keyTexts.store(slot, tag, buffer, start, length);
    return length;
  }

  /** The buffer keeps room for the rest of the row. */
  private void formatKeys(RowLayout layout, int keyIndex, boolean trailing, int maxRowLength) {
    ColumnType[] types = layout.keyTypes();
    int to = trailing ? types.length : layout.leadingKeyCount();
    for (int i = trailing ? layout.leadingKeyCount() : 0; i < to; i++) {
      appendValue(types[i], keyValues[keyIndex * types.length + i]);
      appendByte(',');
      reserve(maxRowLength);
    }
  }

  private int formatTime(ColumnType type, int slot, long time, int start) {
    length = start;
    appendValue(type, time == NULL_TIME ? DimensionValue.NULL : DimensionValue.ofNumber(time));
    appendByte(',');
    timeTexts.store(slot, time, buffer, start, length);
    return length;
  }

  private int formatMeasures(RowLayout layout, Sums sums, int firstSumIndex, int start) {
    length = start;
    for (Measure measure : layout.measures()) {
      if (sums.isNull(measure, firstSumIndex)) {
        appendNull();
      } else {
        appendMeasure(measure, sums, firstSumIndex);
      }
      appendByte(',');
    }
    return length;
  }

  private void appendMeasure(Measure measure, Sums sums, int firstSumIndex) {
    long value = sums.computeLong(measure, firstSumIndex);
    if (value != Sums.NO_LONG) {
      appendLong(measure.type(), value);
    } else {
      appendBytes(sums.computeDecimal(measure, firstSumIndex).toPlainString().getBytes(US_ASCII));
    }
  }

  private void appendValue(ColumnType type, DimensionValue value) {
    if (value.isNull()) {
      appendNull();
    } else if (type.isVarchar()) {
      appendText(value.text());
    } else {
      appendLong(type, value.number());
    }
  }

  private void appendLong(ColumnType type, long value) {
    if (isJson && type.isTemporal()) {
      buffer[length] = '"';
      length = ValueText.format(type, value, buffer, length + 1);
      buffer[length++] = '"';
    } else {
      length = ValueText.format(type, value, buffer, length);
    }
  }

  private void reserve(int byteCount) {
    if (buffer.length - length < byteCount) {
      buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, length + byteCount));
    }
  }
}
