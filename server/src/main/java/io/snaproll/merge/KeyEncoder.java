package io.snaproll.merge;

import io.snaproll.common.ByteWriter;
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
  private static final int UUID_TEXT_LENGTH = 36;
  private static final int[] UUID_BYTE_OFFSETS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };
  private static final byte[] HEX_VALUES = createHexValues();

  private final Table table;
  private final int[] columnIndexes;
  private final boolean[] varchars;
  private final ByteWriter writer = new ByteWriter();
  private final byte[] packedUuid = new byte[1 + UUID_BYTE_OFFSETS.length];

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

  private void writeText(byte[] text) {
    if (packUuid(text)) {
      writer.writeRaw(packedUuid, 0, packedUuid.length);
    } else {
      writer.writeUnsigned(text.length + 1L);
      writer.writeRaw(text, 0, text.length);
    }
  }

  private boolean packUuid(byte[] text) {
    if (text.length != UUID_TEXT_LENGTH
        || text[8] != '-'
        || text[13] != '-'
        || text[18] != '-'
        || text[23] != '-') {
      return false;
    }
    int signs = 0;
    for (int i = 0; i < UUID_BYTE_OFFSETS.length; i++) {
      int offset = UUID_BYTE_OFFSETS[i];
      int value = (HEX_VALUES[text[offset] & 0xFF] << 4) | HEX_VALUES[text[offset + 1] & 0xFF];
      packedUuid[i + 1] = (byte) value;
      signs |= value;
    }
    return signs >= 0;
  }

  private static byte[] createHexValues() {
    byte[] values = new byte[256];
    Arrays.fill(values, (byte) -1);
    for (byte digit = 0; digit < 16; digit++) {
      values[Character.forDigit(digit, 16)] = digit;
    }
    return values;
  }
}
