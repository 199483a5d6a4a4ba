package io.snaproll.merge;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.UuidText;
import io.snaproll.merge.index.IndexScan;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.util.Arrays;

/**
 * Encodes the primary keys of one table, injectively: the table id plus one, then each key column.
 * A number takes its zigzag encoding. A lowercase UUID takes a zero and 16 bytes; other text takes
 * its length plus one and its bytes. The encoding decides a key's bucket, so it is part of the lake
 * format. One thread owns an encoder.
 */
final class KeyEncoder {
  private final Table table;
  private final int[] columnIndexes;
  private final boolean[] varchars;
  private final ByteWriter writer = new ByteWriter();
  private final byte[] packedUuid = new byte[UuidText.PACKED_BYTES];

  KeyEncoder(Table table) {
    this.table = table;
    columnIndexes = table.keyColumnIndexes().stream().mapToInt(Integer::intValue).toArray();
    varchars = RowCodec.flagVarchars(table);
  }

  /** Returns a buffer with the key, which the next call overwrites. */
  ByteWriter encode(RowBatch rows, int rowIndex) {
    writer.clear();
    writer.writeUnsigned(table.id() + 1L);
    for (int columnIndex : columnIndexes) {
      if (varchars[columnIndex]) {
        writeText(rows.getBytes(columnIndex, rowIndex));
      } else {
        writer.writeSigned(rows.getLong(columnIndex, rowIndex));
      }
    }
    return writer;
  }

  /**
   * Sets the key columns of a row to {@code key}; returns false if that is not a key of the table.
   */
  boolean tryDecode(byte[] key, RowBatch rows, int rowIndex) {
    ByteReader reader = new ByteReader(key);
    if (readTableId(reader) != table.id()) {
      return false;
    }
    readColumns(reader, rows, rowIndex);
    return true;
  }

  /** Reads the start of any key of an index. Returns -1 unless it is that of a row. */
  static int readTableId(ByteReader reader) {
    return reader.readUnsignedInt() - 1;
  }

  /** Returns the tag of a table's keys; see {@link IndexScan}. */
  static long computeKeyTag(int tableId) {
    ByteWriter prefix = new ByteWriter();
    prefix.writeUnsigned(tableId + 1L);
    return IndexScan.computeKeyTag(prefix.array()[0]);
  }

  /** Sets the key columns of a row to what follows the table id of a key. */
  void readColumns(ByteReader reader, RowBatch rows, int rowIndex) {
    for (int columnIndex : columnIndexes) {
      if (varchars[columnIndex]) {
        rows.setBytes(columnIndex, rowIndex, readText(reader));
      } else {
        rows.setLong(columnIndex, rowIndex, reader.readSigned());
      }
    }
  }

  private static byte[] readText(ByteReader reader) {
    int code = reader.readUnsignedInt();
    int start = reader.position();
    reader.skip(code == 0 ? UuidText.PACKED_BYTES : code - 1);
    return code == 0
        ? UuidText.unpack(reader.array(), start)
        : Arrays.copyOfRange(reader.array(), start, reader.position());
  }

  private void writeText(byte[] text) {
    if (UuidText.pack(text, packedUuid)) {
      writer.writeByte(0);
      writer.writeRaw(packedUuid, 0, packedUuid.length);
    } else {
      writer.writeUnsigned(text.length + 1L);
      writer.writeRaw(text, 0, text.length);
    }
  }
}
