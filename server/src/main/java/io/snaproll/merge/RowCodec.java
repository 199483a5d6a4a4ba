package io.snaproll.merge;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.util.stream.IntStream;

/**
 * The index values of one table. A tombstone is the version alone. A row is the version, the number
 * of other non-key columns, and those columns in groups of eight: a byte of NULL flags, then the
 * values. A column that a stored row lacks reads as NULL. One thread at a time uses a codec.
 */
final class RowCodec {
  private final Table table;
  private final int[] valueColumnIndexes;
  private final boolean[] varchars;
  private final ByteWriter writer = new ByteWriter();
  private final RowBatch decoded;

  RowCodec(Table table) {
    this.table = table;
    valueColumnIndexes =
        IntStream.range(0, table.columns().size())
            .filter(i -> i != table.versionColumnIndex() && !table.keyColumnIndexes().contains(i))
            .toArray();
    varchars = flagVarchars(table);
    decoded = new RowBatch(table, 1);
    decoded.addRow();
  }

  static long getVersion(byte[] value) {
    return new ByteReader(value).readSigned();
  }

  static boolean isTombstone(byte[] value) {
    ByteReader reader = new ByteReader(value);
    reader.readSigned();
    return !reader.hasRemaining();
  }

  /** Returns a buffer with the value, which the next call overwrites. */
  ByteWriter encode(RowBatch rows, int rowIndex) {
    writer.clear();
    writer.writeSigned(rows.getLong(table.versionColumnIndex(), rowIndex));
    if (!rows.isDeleted(rowIndex)) {
      writer.writeUnsigned(valueColumnIndexes.length);
      int flagsOffset = 0;
      for (int i = 0; i < valueColumnIndexes.length; i++) {
        if (i % Byte.SIZE == 0) {
          flagsOffset = writer.size();
          writer.writeByte(0);
        }
        int columnIndex = valueColumnIndexes[i];
        if (rows.isNull(columnIndex, rowIndex)) {
          writer.array()[flagsOffset] |= (byte) (1 << (i % Byte.SIZE));
        } else if (varchars[columnIndex]) {
          writer.writeBytes(rows.getBytes(columnIndex, rowIndex));
        } else {
          writer.writeSigned(rows.getLong(columnIndex, rowIndex));
        }
      }
    }
    return writer;
  }

  /**
   * Decodes a value that is not a tombstone, taking the key columns from a row with the same key.
   * Returns a batch of one row, which the next call overwrites.
   */
  RowBatch decode(byte[] value, RowBatch keyRows, int keyRowIndex) {
    for (int columnIndex : table.keyColumnIndexes()) {
      if (varchars[columnIndex]) {
        decoded.setBytes(columnIndex, 0, keyRows.getBytes(columnIndex, keyRowIndex));
      } else {
        decoded.setLong(columnIndex, 0, keyRows.getLong(columnIndex, keyRowIndex));
      }
    }
    ByteReader reader = new ByteReader(value);
    decoded.setLong(table.versionColumnIndex(), 0, reader.readSigned());
    int storedCount = reader.readUnsignedInt();
    int nullFlags = 0;
    for (int i = 0; i < valueColumnIndexes.length; i++) {
      if (i % Byte.SIZE == 0 && i < storedCount) {
        nullFlags = reader.readByte();
      }
      int columnIndex = valueColumnIndexes[i];
      if (i >= storedCount || (nullFlags & (1 << (i % Byte.SIZE))) != 0) {
        decoded.setNull(columnIndex, 0);
      } else if (varchars[columnIndex]) {
        decoded.setBytes(columnIndex, 0, reader.readBytes());
      } else {
        decoded.setLong(columnIndex, 0, reader.readSigned());
      }
    }
    return decoded;
  }

  /** Returns whether each column of {@code table} is a VARCHAR. */
  static boolean[] flagVarchars(Table table) {
    boolean[] varchars = new boolean[table.columns().size()];
    for (int i = 0; i < varchars.length; i++) {
      varchars[i] = table.columns().get(i).type().isVarchar();
    }
    return varchars;
  }
}
