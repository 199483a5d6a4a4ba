package io.snaproll.lake.datafile;

import io.snaproll.schema.RowBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;

/**
 * A digest of a sequence of rows and their snapshot ids. It depends neither on how the rows are
 * split into batches nor on added columns that are NULL. Not thread-safe.
 */
final class RowDigest {
  private long value;

  void addRows(RowBatch rows, IntToLongFunction snapshotIdsByRowIndex) {
    long[] rowHashes = new long[rows.rowCount()];
    Arrays.setAll(
        rowHashes, i -> 2 * snapshotIdsByRowIndex.applyAsLong(i) + (rows.isDeleted(i) ? 1 : 0));
    CRC32C checksum = new CRC32C();
    for (int columnIndex = 0; columnIndex < rows.table().columns().size(); columnIndex++) {
      boolean isVarchar = rows.table().columns().get(columnIndex).type().isVarchar();
      int rowCount = rows.isPresent(columnIndex) ? rowHashes.length : 0;
      for (int i = 0; i < rowCount; i++) {
        if (!rows.isNull(columnIndex, i)) {
          long cell =
              isVarchar
                  ? hashBytes(checksum, rows.getBytes(columnIndex, i))
                  : rows.getLong(columnIndex, i);
          rowHashes[i] = combineHashes(combineHashes(rowHashes[i], columnIndex), cell);
        }
      }
    }
    for (long rowHash : rowHashes) {
      value = combineHashes(value, rowHash);
    }
  }

  long getValue() {
    return value;
  }

  private static long hashBytes(CRC32C checksum, byte[] bytes) {
    checksum.reset();
    checksum.update(bytes);
    return ((long) bytes.length << Integer.SIZE) | checksum.getValue();
  }

  private static long combineHashes(long hash, long next) {
    return HashCommon.mix(hash + 1) ^ next;
  }
}
