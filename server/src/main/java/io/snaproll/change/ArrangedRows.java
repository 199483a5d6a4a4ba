package io.snaproll.change;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.UuidText;
import io.snaproll.schema.Column;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import java.util.Arrays;
import java.util.List;

/**
 * The encoding of an arrangement's key, and of its other columns. Equal values have equal bytes.
 * For each column it has, in variable-length integers:
 *
 * <ul>
 *   <li>text: 0 for NULL; 1 and the 16 bytes of a lowercase UUID; or the length plus 2, and UTF-8;
 *   <li>any other type: the signed value. A nullable column outside the key first has a byte, which
 *       is 0 for NULL and then ends it.
 * </ul>
 */
public final class ArrangedRows {
  private static final int NULL_CODE = 0;
  private static final int UUID_CODE = 1;
  private static final int LENGTH_OFFSET = 2;

  private final List<Column> columns;
  private final int keyColumnCount;
  private final byte[] packedUuid = new byte[UuidText.PACKED_BYTES];

  /** One thread uses the instance. */
  public ArrangedRows(List<Column> columns, int keyColumnCount) {
    this.columns = columns;
    this.keyColumnCount = keyColumnCount;
  }

  /** Returns false if the key has a NULL, which equals no key. */
  boolean tryEncode(Contribution row, ByteWriter key, ByteWriter values) {
    for (int i = 0; i < columns.size(); i++) {
      if (i < keyColumnCount && row.isNull(i)) {
        return false;
      }
      ByteWriter target = i < keyColumnCount ? key : values;
      if (row.isNull(i)) {
        target.writeByte(NULL_CODE);
      } else if (row.isVarchar(i)) {
        writeText(row.getBytes(i), target);
      } else {
        if (hasNullFlag(i)) {
          target.writeByte(1);
        }
        target.writeSigned(row.getLong(i));
      }
    }
    return true;
  }

  /** Sets the key's columns in row 0 of {@code target}, from {@code firstIndex} on. */
  public void decodeKey(byte[] key, RowBatch target, int firstIndex) {
    decodeColumns(new ByteReader(key), 0, keyColumnCount, target, firstIndex);
  }

  /** Like {@link #decodeKey}, for the columns that follow the key. */
  public void decodeValues(byte[] values, RowBatch target, int firstIndex) {
    decodeColumns(new ByteReader(values), keyColumnCount, columns.size(), target, firstIndex);
  }

  private void decodeColumns(
      ByteReader reader, int startIndex, int endIndex, RowBatch target, int firstIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      boolean isText = columns.get(i).type().isVarchar();
      int code = isText || hasNullFlag(i) ? reader.readUnsignedInt() : 1;
      if (code == NULL_CODE) {
        target.setNull(firstIndex + i, 0);
      } else if (isText) {
        target.setBytes(firstIndex + i, 0, readText(code, reader));
      } else {
        target.setLong(firstIndex + i, 0, reader.readSigned());
      }
    }
  }

  private boolean hasNullFlag(int columnIndex) {
    return columnIndex >= keyColumnCount && columns.get(columnIndex).nullable();
  }

  private void writeText(byte[] text, ByteWriter target) {
    boolean isUuid = UuidText.pack(text, packedUuid);
    byte[] stored = isUuid ? packedUuid : text;
    target.writeUnsigned(isUuid ? UUID_CODE : (long) text.length + LENGTH_OFFSET);
    target.writeRaw(stored, 0, stored.length);
  }

  private static byte[] readText(int code, ByteReader reader) {
    int offset = reader.position();
    reader.skip(code == UUID_CODE ? UuidText.PACKED_BYTES : code - LENGTH_OFFSET);
    return code == UUID_CODE
        ? UuidText.unpack(reader.array(), offset)
        : Arrays.copyOfRange(reader.array(), offset, reader.position());
  }
}
