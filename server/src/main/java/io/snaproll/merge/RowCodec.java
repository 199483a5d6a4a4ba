package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.UuidText;
import io.snaproll.lake.Erasure;
import io.snaproll.merge.index.Overlay;
import io.snaproll.schema.ColumnDefault;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The index values of one table in one bucket. A tombstone is the version alone. A row is the
 * version, then the other non-key columns in groups of eight: a byte of flags, then the values of
 * the flagged columns. A column without a flag is NULL, or, if it is NOT NULL, has the code 0. So a
 * nullable column can be appended to a table. A column that has lost its NOT NULL keeps that rule,
 * and has a flagged code 0 for NULL. Likewise, a column that was added with a DEFAULT has no flag
 * for that value, and has that value with a flag for NULL. One thread at a time uses a codec.
 *
 * <p>A value is an LEB128 code. That of a number is its zigzag encoding. That of a timestamp is the
 * same for its count of the largest unit that divides it, above two bits for that unit. That of a
 * text is its code in the {@link TextDictionary}, or announces a UUID or other bytes that follow.
 *
 * <p>A row that is stored during an erasure of its table starts with a <i>stamp</i>: the bytes 0x80
 * and 0, with which no version starts, and then the id of its snapshot. See {@link BucketEraser}.
 */
final class RowCodec {
  static final long NO_STAMP = 0;

  private static final byte[] STAMP_PREFIX = {(byte) 0x80, 0};
  private static final int UUID_CODE = TextDictionary.MAX_SIZE;
  private static final int EMPTY_TEXT_CODE = UUID_CODE + 1;
  private static final int COLUMN_HEAP_BYTES = 128;
  private static final int UNIT_BITS = 2;
  private static final long[] UNIT_MICROS = {1, 1_000, 1_000_000};

  /** Only a VARCHAR has a dictionary. */
  private record Field(
      int columnIndex,
      boolean nullable,
      boolean omitsZero,
      @Nullable ColumnDefault missingValue,
      boolean isTimestamp,
      @Nullable TextDictionary dictionary) {
    Field withDictionary(@Nullable TextDictionary other) {
      return new Field(columnIndex, nullable, omitsZero, missingValue, isTimestamp, other);
    }
  }

  private final Table table;
  private final Field[] fields;
  private final boolean[] varchars;
  private ByteWriter writer = new ByteWriter();
  private final byte[] packedUuid = new byte[UuidText.PACKED_BYTES];

  /** The buffers of a larger value are not reused, because the cache does not count them. */
  private final long maxRetainedBytes;

  private RowBatch decoded;
  private Erasure.@Nullable Mask mask;
  private long stampSnapshotId = NO_STAMP;

  /** Creates a codec that continues the values of {@code source}. */
  RowCodec(Table table, TextDictionary.Source source) throws IOException {
    this(table, source, new Field[0]);
  }

  private RowCodec(Table table, TextDictionary.Source source, Field[] earlierFields)
      throws IOException {
    this.table = table;
    varchars = flagVarchars(table);
    fields =
        IntStream.range(0, table.columns().size())
            .filter(i -> i != table.versionColumnIndex() && !table.keyColumnIndexes().contains(i))
            .mapToObj(
                i ->
                    new Field(
                        i,
                        table.columns().get(i).nullable(),
                        !table.getDetails(i).origin().wasNullable()
                            && table.findMissingValue(i) == null,
                        table.findMissingValue(i),
                        table.columns().get(i).type().equals(ColumnType.TIMESTAMPTZ),
                        varchars[i] ? new TextDictionary(table.id(), i) : null))
            .toArray(Field[]::new);
    for (int i = 0; i < earlierFields.length; i++) {
      fields[i] = fields[i].withDictionary(earlierFields[i].dictionary());
    }
    for (Field field : Arrays.copyOfRange(fields, earlierFields.length, fields.length)) {
      if (field.dictionary() != null) {
        field.dictionary().load(source);
      }
    }
    decoded = createRow(table);
    maxRetainedBytes = estimateMaxSizeBytes() / 2;
  }

  private static RowBatch createRow(Table table) {
    RowBatch row = new RowBatch(table, 1);
    row.addRow();
    return row;
  }

  /**
   * Returns the codec of a later version of the table. It takes over the dictionaries, whose last
   * codes may not be flushed.
   */
  RowCodec extend(Table laterTable, TextDictionary.Source source) throws IOException {
    return new RowCodec(laterTable, source, fields);
  }

  /** Returns the heap that it takes once its dictionaries are full. */
  long estimateMaxSizeBytes() {
    long dictionaryCount =
        Arrays.stream(fields).filter(field -> field.dictionary() != null).count();
    return (long) varchars.length * COLUMN_HEAP_BYTES
        + dictionaryCount * TextDictionary.MAX_HEAP_BYTES;
  }

  void disableDictionaries(List<Integer> columnIndexes) {
    for (Field field : fields) {
      if (field.dictionary() != null && columnIndexes.contains(field.columnIndex())) {
        field.dictionary().disable();
      }
    }
  }

  /** Makes {@link #encode} write the texts that have no code yet in full, and no dictionary. */
  void freezeDictionaries() {
    for (Field field : fields) {
      if (field.dictionary() != null) {
        field.dictionary().freeze();
      }
    }
  }

  /** Selects the values that {@link #encode} leaves out. */
  void setMask(Erasure.@Nullable Mask mask) {
    this.mask = mask;
  }

  /** Sets the stamp of the rows that {@link #encode} writes: a snapshot id or {@link #NO_STAMP}. */
  void setStamp(long snapshotId) {
    stampSnapshotId = snapshotId;
  }

  /** Returns the snapshot id in the stamp of {@code value}, or {@link #NO_STAMP}. */
  static long getStamp(byte[] value) {
    return hasStamp(value, 0)
        ? new ByteReader(value, STAMP_PREFIX.length).readUnsigned()
        : NO_STAMP;
  }

  private static boolean hasStamp(byte[] array, int offset) {
    return array[offset] == STAMP_PREFIX[0] && array[offset + 1] == STAMP_PREFIX[1];
  }

  /** Returns the offset of the version of the value at {@code offset}. */
  private static int skipStamp(byte[] array, int offset) {
    if (!hasStamp(array, offset)) {
      return offset;
    }
    ByteReader reader = new ByteReader(array, offset + STAMP_PREFIX.length);
    reader.readUnsigned();
    return reader.position();
  }

  static long getVersion(byte[] value) {
    return new ByteReader(value, skipStamp(value, 0)).readSigned();
  }

  /** Orders two values by version, and between equal ones puts a tombstone last. */
  static int compareVersions(
      byte[] array, int firstOffset, int firstEnd, int secondOffset, int secondEnd) {
    ByteReader first = new ByteReader(array, skipStamp(array, firstOffset));
    ByteReader second = new ByteReader(array, skipStamp(array, secondOffset));
    int order = Long.compare(first.readSigned(), second.readSigned());
    return order != 0
        ? order
        : Boolean.compare(first.position() == firstEnd, second.position() == secondEnd);
  }

  static boolean isTombstone(byte[] value) {
    ByteReader reader = new ByteReader(value, skipStamp(value, 0));
    reader.readSigned();
    return !reader.hasRemaining();
  }

  /**
   * Returns a buffer with the value, which the next call overwrites. A dictionary that grows is
   * saved in {@code overlay}.
   */
  ByteWriter encode(RowBatch rows, int rowIndex, Overlay overlay) {
    if (mask == null || !mask.matches(rows, rowIndex)) {
      return encodeRow(rows, rowIndex, overlay);
    }
    RowBatch masked = new RowBatch(rows.table(), 1);
    mask.eraseRow(masked, masked.appendRow(rows, rowIndex));
    return encodeRow(masked, 0, overlay);
  }

  private ByteWriter encodeRow(RowBatch rows, int rowIndex, Overlay overlay) {
    writer.clear();
    if (stampSnapshotId != NO_STAMP && !rows.isDeleted(rowIndex)) {
      writer.writeRaw(STAMP_PREFIX, 0, STAMP_PREFIX.length);
      writer.writeUnsigned(stampSnapshotId);
    }
    writer.writeSigned(rows.getLong(table.versionColumnIndex(), rowIndex));
    if (!rows.isDeleted(rowIndex)) {
      int flagsOffset = writer.size();
      writer.writeByte(0);
      for (int i = 0; i < fields.length; i++) {
        if (i > 0 && i % Byte.SIZE == 0) {
          flagsOffset = writer.size();
          writer.writeByte(0);
        }
        if (writeValue(fields[i], rows, rowIndex, overlay)) {
          writer.array()[flagsOffset] |= (byte) (1 << (i % Byte.SIZE));
        }
      }
    }
    ByteWriter encoded = writer;
    if (encoded.size() > maxRetainedBytes) {
      writer = new ByteWriter();
    }
    return encoded;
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
    ByteReader reader = new ByteReader(value, skipStamp(value, 0));
    decoded.setLong(table.versionColumnIndex(), 0, reader.readSigned());
    return readFields(reader, value.length, value.length, null);
  }

  /**
   * Like {@link #decode}, for the value from {@code offset} to {@code end}. It sets no key column,
   * and perhaps only {@code readColumns}. Returns null for a tombstone.
   */
  @Nullable RowBatch decodeColumns(byte[] array, int offset, int end, boolean[] readColumns) {
    ByteReader reader = new ByteReader(array, skipStamp(array, offset));
    decoded.setLong(table.versionColumnIndex(), 0, reader.readSigned());
    return reader.position() == end ? null : readFields(reader, end, end - offset, readColumns);
  }

  private RowBatch readFields(
      ByteReader reader, int end, int valueBytes, boolean @Nullable [] readColumns) {
    int flags = 0;
    for (int i = 0; i < fields.length; i++) {
      if (i % Byte.SIZE == 0) {
        flags = reader.position() < end ? reader.readByte() : 0;
      }
      Field field = fields[i];
      boolean isFlagged = (flags & (1 << (i % Byte.SIZE))) != 0;
      long code = isFlagged ? reader.readUnsigned() : 0;
      if (readColumns != null && !readColumns[field.columnIndex()]) {
        reader.skip(field.dictionary() == null ? 0 : countTextBytes(code));
      } else if (field.missingValue() != null) {
        readDefaultedValue(field, field.missingValue(), isFlagged, code, reader);
      } else if (field.omitsZero() ? !isFlagged || code != 0 : isFlagged) {
        readValue(field, code, reader);
      } else {
        decoded.setNull(field.columnIndex(), 0);
      }
    }
    RowBatch row = decoded;
    if (valueBytes > maxRetainedBytes) {
      decoded = createRow(table);
    }
    return row;
  }

  private void readDefaultedValue(
      Field field, ColumnDefault missingValue, boolean isFlagged, long code, ByteReader reader) {
    if (!isFlagged) {
      missingValue.writeValue(decoded, field.columnIndex(), 0);
      return;
    }
    readValue(field, code, reader);
    if (missingValue.equalsValue(decoded, field.columnIndex(), 0)) {
      decoded.setNull(field.columnIndex(), 0);
    }
  }

  /** Returns the number of bytes that follow the code of a text. */
  private static int countTextBytes(long code) {
    return code == UUID_CODE ? UuidText.PACKED_BYTES : (int) Math.max(0, code - EMPTY_TEXT_CODE);
  }

  static boolean hasDictionary(Table table) {
    boolean[] varchars = flagVarchars(table);
    return IntStream.range(0, varchars.length)
        .anyMatch(i -> varchars[i] && !table.keyColumnIndexes().contains(i));
  }

  /** Returns whether each column of {@code table} is a VARCHAR. */
  static boolean[] flagVarchars(Table table) {
    boolean[] varchars = new boolean[table.columns().size()];
    for (int i = 0; i < varchars.length; i++) {
      varchars[i] = table.columns().get(i).type().isVarchar();
    }
    return varchars;
  }

  /** Returns whether the column needs its flag. */
  private boolean writeValue(Field field, RowBatch rows, int rowIndex, Overlay overlay) {
    ColumnDefault missingValue = field.missingValue();
    if (missingValue != null && missingValue.equalsValue(rows, field.columnIndex(), rowIndex)) {
      return false;
    }
    if (missingValue != null && rows.isNull(field.columnIndex(), rowIndex)) {
      if (field.dictionary() != null) {
        writeText(missingValue.getText().getBytes(UTF_8));
      } else {
        writer.writeUnsigned(encodeNumber(field, missingValue.getNumber()));
      }
      return true;
    }
    if (field.nullable() && rows.isNull(field.columnIndex(), rowIndex)) {
      if (field.omitsZero()) {
        writer.writeUnsigned(0);
      }
      return field.omitsZero();
    }
    long code;
    if (field.dictionary() == null) {
      code = encodeNumber(field, rows.getLong(field.columnIndex(), rowIndex));
    } else {
      byte[] text = rows.getBytes(field.columnIndex(), rowIndex);
      code = field.dictionary().encode(text, overlay);
      if (code == TextDictionary.NO_CODE) {
        writeText(text);
        return true;
      }
    }
    if (code == 0 && field.omitsZero()) {
      return false;
    }
    writer.writeUnsigned(code);
    return true;
  }

  private static long encodeNumber(Field field, long number) {
    return field.isTimestamp() ? encodeTimestamp(number) : encodeZigzag(number);
  }

  private void writeText(byte[] text) {
    if (UuidText.pack(text, packedUuid)) {
      writer.writeUnsigned(UUID_CODE);
      writer.writeRaw(packedUuid, 0, packedUuid.length);
    } else {
      writer.writeUnsigned((long) EMPTY_TEXT_CODE + text.length);
      writer.writeRaw(text, 0, text.length);
    }
  }

  private void readValue(Field field, long code, ByteReader reader) {
    if (field.dictionary() == null) {
      long number = field.isTimestamp() ? decodeTimestamp(code) : decodeZigzag(code);
      decoded.setLong(field.columnIndex(), 0, number);
    } else if (code < UUID_CODE) {
      decoded.setBytes(field.columnIndex(), 0, field.dictionary().decode((int) code));
    } else {
      int start = reader.position();
      reader.skip(countTextBytes(code));
      decoded.setBytes(
          field.columnIndex(),
          0,
          code == UUID_CODE
              ? UuidText.unpack(reader.array(), start)
              : Arrays.copyOfRange(reader.array(), start, reader.position()));
    }
  }

  /** Years 0001 to 9999 take 59 bits, which leaves room for the unit. */
  private static long encodeTimestamp(long micros) {
    if (micros % 1_000 != 0) {
      return encodeZigzag(micros) << UNIT_BITS;
    }
    return micros % 1_000_000 != 0
        ? encodeZigzag(micros / 1_000) << UNIT_BITS | 1
        : encodeZigzag(micros / 1_000_000) << UNIT_BITS | 2;
  }

  private static long decodeTimestamp(long code) {
    return decodeZigzag(code >>> UNIT_BITS) * UNIT_MICROS[(int) code & ((1 << UNIT_BITS) - 1)];
  }

  private static long encodeZigzag(long number) {
    return (number << 1) ^ (number >> 63);
  }

  private static long decodeZigzag(long code) {
    return (code >>> 1) ^ -(code & 1);
  }
}
