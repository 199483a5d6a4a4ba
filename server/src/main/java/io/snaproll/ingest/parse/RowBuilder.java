package io.snaproll.ingest.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowValidator;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds the rows of one table from field text, whatever the format. The fields are the table's
 * columns, then {@code _deleted}. Invalid input raises IllegalArgumentException, to which the
 * caller adds the line. The parsing thread owns it.
 */
final class RowBuilder {
  /** The index of an unknown field that the options allow. */
  static final int SKIPPED = -1;

  private static final int MAX_ASCII_VALUE_LENGTH = 48;
  private static final int MAX_SHARED_STRING_BYTES = 24;
  private static final int RECENT_STRING_COUNT = 64;
  private static final int RESERVATION_STEP_BYTES = 32 * 1024;

  private final RowBatch batch;
  private final WorkLimits limits;
  private final ParseOptions options;
  private final RowValidator validator;
  private final Column[] fields;
  private final Object2IntOpenHashMap<String> fieldIndexes = new Object2IntOpenHashMap<>();
  private final boolean[] claimed;
  private final int[] defaultedIndexes;
  private final FormerNames formerNames;
  private final byte[][] fieldNames;
  private final char[] asciiText = new char[MAX_ASCII_VALUE_LENGTH];
  private final byte[][] recentStrings = new byte[RECENT_STRING_COUNT][];

  /** At {@code i + 1}, the field that last followed field {@code i}; at 0, the last first field. */
  private final int[] successors;

  /** The fields that have had another spelling, and skip the exception of a first attempt. */
  private final boolean[] normalized;

  private final NumberNotations[] notations;

  private int previousFieldIndex = -1;
  private int rowIndex;
  private long rowTextBytes;
  private long sizeBytes;
  private long reservedSizeBytes;

  RowBuilder(Schema schema, Table table, WorkLimits limits, ParseOptions options) {
    this.options = options;
    this.limits = limits;
    batch = new RowBatch(table);
    // This builder keeps about as much for each column.
    limits.reserve(2 * batch.estimateOverheadBytes());
    validator = new RowValidator(schema, table);
    List<Column> columns = new ArrayList<>(table.columns());
    columns.add(new Column("_deleted", ColumnType.BOOLEAN, true));
    fields = columns.toArray(Column[]::new);
    claimed = new boolean[fields.length];
    defaultedIndexes =
        IntStream.range(0, table.columns().size())
            .filter(i -> table.getDetails(i).defaultValue() != null)
            .toArray();
    formerNames = new FormerNames(table);
    normalized = new boolean[fields.length];
    notations = new NumberNotations[fields.length];
    Arrays.setAll(notations, _ -> new NumberNotations());
    fieldNames = new byte[fields.length][];
    successors = new int[fields.length + 1];
    for (int i = 0; i < fields.length; i++) {
      fieldNames[i] = fields[i].name().getBytes(UTF_8);
      boolean isDropped = i < fields.length - 1 && table.isColumnDropped(i);
      successors[i] = isDropped ? fields.length - 1 : i;
      if (!isDropped) {
        fieldIndexes.put(fields[i].name(), i);
      }
    }
    successors[fields.length] = fields.length - 1;
  }

  RowBatch batch() {
    return batch;
  }

  ColumnType getType(int fieldIndex) {
    return fields[fieldIndex].type();
  }

  void beginRow() {
    Arrays.fill(claimed, false);
    formerNames.clearSkippedNames();
    beginRowOfClaimedFields();
  }

  /** Begins a row that has the fields which a header has claimed. */
  void beginRowOfClaimedFields() {
    rowIndex = batch.addRow();
    previousFieldIndex = -1;
    rowTextBytes = 0;
  }

  /** Returns the index of a field, which may be named once in a row. */
  int claimField(String name) {
    int fieldIndex = findField(name);
    return fieldIndex == SKIPPED ? SKIPPED : claim(fieldIndex);
  }

  /** Like {@link #claimField(String)}; the names of a table differ in more than their case. */
  int claimFieldIgnoringCase(String name) {
    return claimField(
        Arrays.stream(fields)
            .map(Column::name)
            .filter(field -> Ascii.equalsIgnoreCase(field, name))
            .findFirst()
            .orElse(name));
  }

  /** Like {@link #claimField(String)}; it allocates nothing while rows keep their field order. */
  int claimField(byte[] utf8, int start, int end) {
    int fieldIndex = successors[previousFieldIndex + 1];
    byte[] expected = fieldNames[fieldIndex];
    if (!Arrays.equals(utf8, start, end, expected, 0, expected.length)) {
      fieldIndex = findField(new String(utf8, start, end - start, UTF_8));
      if (fieldIndex == SKIPPED) {
        return SKIPPED;
      }
      successors[previousFieldIndex + 1] = fieldIndex;
    }
    previousFieldIndex = fieldIndex;
    return claim(fieldIndex);
  }

  private int findField(String name) {
    int fieldIndex = fieldIndexes.getOrDefault(name, SKIPPED);
    if (fieldIndex == SKIPPED) {
      if (!options.skipsUnknownFields() || differsOnlyInCase(name)) {
        throw new IllegalArgumentException(
            "column " + ValueText.quote(name) + " is unknown in table " + batch.table());
      }
      formerNames.addSkippedName(name);
    }
    return fieldIndex;
  }

  private boolean differsOnlyInCase(String name) {
    for (Column field : fields) {
      if (Ascii.equalsIgnoreCase(field.name(), name)) {
        return true;
      }
    }
    return false;
  }

  private int claim(int fieldIndex) {
    if (claimed[fieldIndex]) {
      throw new IllegalArgumentException("column " + fields[fieldIndex].name() + " is repeated");
    }
    claimed[fieldIndex] = true;
    return fieldIndex;
  }

  /** Returns false, and sets nothing, unless the field is of an integer type that holds it. */
  boolean trySetInteger(int fieldIndex, long value) {
    ColumnType type = getType(fieldIndex);
    if (!type.isInteger() || !type.canHold(value)) {
      return false;
    }
    batch.setLong(fieldIndex, rowIndex, value);
    return true;
  }

  /** Sets a field from valid UTF-8 of at most {@link EventParser#MAX_STRING_BYTES}. */
  void setField(int fieldIndex, byte[] utf8, int start, int end) {
    int length = end - start;
    if (getType(fieldIndex).isVarchar()) {
      setText(fieldIndex, copyOrShare(utf8, start, end));
    } else if (tryCopyAscii(utf8, start, length)) {
      setField(fieldIndex, asciiText, 0, length);
    } else {
      char[] text = new String(utf8, start, length, UTF_8).toCharArray();
      setField(fieldIndex, text, 0, text.length);
    }
  }

  /** Rows share repeated short strings, which leaves the collector fewer objects to trace. */
  private byte[] copyOrShare(byte[] utf8, int start, int end) {
    if (start == end || end - start > MAX_SHARED_STRING_BYTES) {
      return Arrays.copyOfRange(utf8, start, end);
    }
    int slot = (utf8[start] * 31 + utf8[end - 1] * 7 + end - start) & (recentStrings.length - 1);
    byte[] recent = recentStrings[slot];
    if (recent == null || !Arrays.equals(utf8, start, end, recent, 0, recent.length)) {
      recent = Arrays.copyOfRange(utf8, start, end);
      recentStrings[slot] = recent;
    }
    return recent;
  }

  private boolean tryCopyAscii(byte[] utf8, int start, int length) {
    if (length > asciiText.length) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (utf8[start + i] < 0) {
        return false;
      }
      asciiText[i] = (char) utf8[start + i];
    }
    return true;
  }

  void setField(int fieldIndex, char[] text, int offset, int length) {
    ColumnType type = getType(fieldIndex);
    try {
      if (type.isVarchar()) {
        setText(fieldIndex, encodeUtf8(text, offset, length));
      } else if (normalized[fieldIndex] || !trySetValue(fieldIndex, text, offset, length)) {
        setNormalizedValue(fieldIndex, new String(text, offset, length));
      } else {
        notations[fieldIndex].addPlainNumber(text, offset, length);
      }
    } catch (IllegalArgumentException e) {
      throw createValueError(
          fieldIndex, new String(text, offset, length), String.valueOf(e.getMessage()));
    }
  }

  private boolean trySetValue(int fieldIndex, char[] text, int offset, int length) {
    try {
      setLong(fieldIndex, ValueText.parse(getType(fieldIndex), text, offset, length));
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private void setNormalizedValue(int fieldIndex, String text) {
    normalized[fieldIndex] = true;
    ColumnType type = getType(fieldIndex);
    String value = options.valueFormat().normalizeValue(type.kind(), text);
    if (value != null) {
      setLong(fieldIndex, ValueText.parse(type, value));
      if (type.isNumeric()) {
        notations[fieldIndex].checkNumber(text, value);
      }
    }
  }

  private void setLong(int fieldIndex, long value) {
    if (fieldIndex == fields.length - 1) {
      batch.setDeleted(rowIndex, value != 0);
    } else {
      batch.setLong(fieldIndex, rowIndex, value);
    }
  }

  private void setText(int fieldIndex, byte[] utf8) {
    if (options.keepsRows()) {
      rowTextBytes += utf8.length;
      checkRowSize(rowTextBytes);
      batch.setBytes(fieldIndex, rowIndex, utf8);
    }
  }

  private void checkRowSize(long rowBytes) {
    if (rowBytes > RowBatch.MAX_ROW_BYTES) {
      throw new RequestException(
          ErrorCode.TOO_LARGE,
          "an event has at most %d bytes, but event %d of table %s has %d or more"
              .formatted(RowBatch.MAX_ROW_BYTES, rowIndex + 1, batch.table(), rowBytes));
    }
  }

  void endRow() {
    if (!options.keepsRows()) {
      batch.clear();
      return;
    }
    formerNames.checkSkippedNames(claimed);
    writeDefaults();
    validator.validate(batch, rowIndex);
    long rowBytes = batch.estimateSizeBytes(rowIndex, rowIndex + 1);
    checkRowSize(rowBytes);
    sizeBytes += rowBytes;
    if (sizeBytes - reservedSizeBytes >= RESERVATION_STEP_BYTES) {
      // The next row may double the batch's arrays.
      limits.reserve(2 * (sizeBytes - reservedSizeBytes));
      reservedSizeBytes = sizeBytes;
    }
  }

  /** A delete must name its key and its version. */
  private void writeDefaults() {
    for (int columnIndex : defaultedIndexes) {
      if (!claimed[columnIndex] && !batch.isDeleted(rowIndex)) {
        requireNonNull(batch.table().getDetails(columnIndex).defaultValue())
            .writeValue(batch, columnIndex, rowIndex);
      }
    }
  }

  /** Returns the batch, and releases what was reserved for its growth. */
  RowBatch finishBatch() {
    limits.release(reservedSizeBytes);
    return batch;
  }

  IllegalArgumentException createValueError(int fieldIndex, String value, String reason) {
    return new IllegalArgumentException(
        "column "
            + fields[fieldIndex].name()
            + ", value "
            + ValueText.quote(value)
            + ": "
            + reason);
  }

  private static byte[] encodeUtf8(char[] text, int offset, int length) {
    byte[] bytes = new byte[length];
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      allBits |= text[offset + i];
      bytes[i] = (byte) text[offset + i];
    }
    // encodedLength throws for an unpaired surrogate, which getBytes would replace.
    int byteCount =
        allBits < 0x80 ? length : Utf8.encodedLength(CharBuffer.wrap(text, offset, length));
    if (byteCount > EventParser.MAX_STRING_BYTES) {
      throw new IllegalArgumentException(
          "a string has at most " + EventParser.MAX_STRING_BYTES + " bytes");
    }
    return byteCount == length ? bytes : new String(text, offset, length).getBytes(UTF_8);
  }
}
