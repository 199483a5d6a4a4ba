package io.snaproll.dataflow;

import io.snaproll.change.Accumulators;
import io.snaproll.change.ArrangedValues;
import io.snaproll.change.EncodedRow;
import io.snaproll.change.SortValues;
import io.snaproll.common.ByteReader;
import io.snaproll.schema.Arrangement;
import io.snaproll.schema.Column;
import io.snaproll.schema.Measure;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.ViewPlan.SortOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Decodes an arrangement's rows into those of an operator's columns that an expression reads. One
 * thread at a time uses it.
 */
final class RowDecoder {
  private final Arrangement arrangement;
  private final int firstColumnIndex;
  private final boolean[] textFlags;
  private final boolean[] readFlags;
  private final Accumulators sums;
  private final boolean readsKey;
  private final boolean hasNullableKey;

  /** {@code isRead} tests the index of an operator's column. */
  RowDecoder(Arrangement arrangement, int firstColumnIndex, IntPredicate isRead) {
    this.arrangement = arrangement;
    this.firstColumnIndex = firstColumnIndex;
    sums = new Accumulators(arrangement.accumulatorCount());
    textFlags = new boolean[arrangement.fields().size()];
    readFlags = new boolean[arrangement.countColumns()];
    boolean isKeyRead = false;
    for (int i = 0; i < readFlags.length; i++) {
      readFlags[i] = isRead.test(firstColumnIndex + i);
      isKeyRead |= readFlags[i] && i < arrangement.keyColumnCount();
    }
    for (int i = 0; i < textFlags.length; i++) {
      textFlags[i] = arrangement.fields().get(i).type().isVarchar();
    }
    readsKey = isKeyRead;
    hasNullableKey =
        arrangement.fields().stream()
            .limit(arrangement.keyColumnCount())
            .anyMatch(Column::nullable);
  }

  /** Returns the weight with which operators see a stored row, which is 0 if they do not. */
  static long readWeight(Arrangement arrangement, EncodedRow row) {
    return !arrangement.isGrouped() ? row.readWeight() : row.hasZeroCount() ? 0 : 1;
  }

  long readWeight(EncodedRow row) {
    return readWeight(arrangement, row);
  }

  boolean hasNullKey(byte[] rootKey) {
    if (!hasNullableKey) {
      return false;
    }
    ByteReader reader = openKey(rootKey);
    boolean hasNull = false;
    for (int i = 0; i < arrangement.keyColumnCount(); i++) {
      hasNull |= ArrangedValues.skipValue(reader, textFlags[i]);
    }
    return hasNull;
  }

  /** {@code rootKey} may be that of another arrangement with equal key types. */
  void decodeRow(byte[] rootKey, EncodedRow row, RowBatch target, int rowIndex) {
    int keyColumnCount = arrangement.keyColumnCount();
    if (readsKey) {
      decodeFields(rootKey, openKey(rootKey).position(), 0, keyColumnCount, target, rowIndex);
    }
    decodeFields(
        row.array,
        findSortValuesEnd(row),
        arrangement.getValueIndex(),
        textFlags.length,
        target,
        rowIndex);
    if (readFlags.length > textFlags.length) {
      sums.setSums(row);
      for (int i = textFlags.length; i < readFlags.length; i++) {
        if (readFlags[i]) {
          Measure measure = arrangement.measures().get(i - textFlags.length);
          decodeMeasure(measure, target, firstColumnIndex + i, rowIndex);
        }
      }
    }
  }

  /** Returns the offset in the row's array of the first value that is no sort field. */
  int findSortValuesEnd(EncodedRow row) {
    List<SortOrder> orders = arrangement.sortOrders();
    if (orders.isEmpty()) {
      return row.valuesOffset;
    }
    ByteReader values = new ByteReader(row.array, row.valuesOffset);
    for (int i = 0; i < orders.size(); i++) {
      SortValues.skipValue(values, textFlags[arrangement.keyColumnCount() + i], orders.get(i));
    }
    return values.position();
  }

  void setNulls(RowBatch target, int rowIndex) {
    for (int i = 0; i < readFlags.length; i++) {
      if (readFlags[i]) {
        target.setNull(firstColumnIndex + i, rowIndex);
      }
    }
  }

  private static ByteReader openKey(byte[] rootKey) {
    ByteReader reader = new ByteReader(rootKey);
    var _ = reader.readUnsigned();
    return reader;
  }

  private void decodeFields(
      byte[] array, int offset, int startIndex, int endIndex, RowBatch target, int rowIndex) {
    ByteReader reader = new ByteReader(array, offset);
    for (int i = startIndex; i < endIndex; i++) {
      if (readFlags[i]) {
        ArrangedValues.readValue(reader, textFlags[i], target, firstColumnIndex + i, rowIndex);
      } else {
        var _ = ArrangedValues.skipValue(reader, textFlags[i]);
      }
    }
  }

  private void decodeMeasure(Measure measure, RowBatch target, int columnIndex, int rowIndex) {
    int index = measure.accumulatorIndex();
    int countIndex = Math.max(0, measure.nonNullCountIndex());
    if (!sums.isZero(arrangement.accumulatorCount() - 1)) {
      target.setError(columnIndex, rowIndex);
    } else if (sums.isZero(countIndex)) {
      target.setNull(columnIndex, rowIndex);
    } else if (measure.rule() == Measure.Rule.AVERAGE) {
      BigInteger average =
          new BigDecimal(sums.getBigInteger(index))
              .divide(
                  new BigDecimal(sums.getBigInteger(countIndex)),
                  Measure.AVERAGE_EXTRA_SCALE,
                  RoundingMode.HALF_UP)
              .unscaledValue();
      setNumber(
          average.bitLength() < Long.SIZE, average.longValue(), target, columnIndex, rowIndex);
    } else {
      setNumber(sums.fitsLong(index), sums.getLong(index), target, columnIndex, rowIndex);
    }
  }

  private static void setNumber(
      boolean fitsLong, long value, RowBatch target, int columnIndex, int rowIndex) {
    if (fitsLong) {
      target.setLong(columnIndex, rowIndex, value);
    } else {
      target.setError(columnIndex, rowIndex);
    }
  }
}
