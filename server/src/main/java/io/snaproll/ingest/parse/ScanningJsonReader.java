package io.snaproll.ingest.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.snaproll.ingest.parse.JsonLineScanner.Field;
import io.snaproll.schema.Table;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * Reads JSON Lines with {@link JsonLineScanner}. From the first line that is declined, is too long
 * or lacks its table, {@link JsonLinesReader} reads the rest, so that class alone defines the
 * syntax and its errors. The parsing thread owns it.
 */
final class ScanningJsonReader {
  private static final int MIN_BUFFER_BYTES = 4 << 10;

  /** No string in the buffer can exceed {@link EventParser#MAX_STRING_BYTES}. */
  private static final int MAX_BUFFER_BYTES = EventParser.MAX_STRING_BYTES;

  private static final int SPARE_BYTES = 1 + JsonLineScanner.PADDING_BYTES;
  private static final byte[] TABLE_FIELD = JsonLinesReader.TABLE_FIELD.getBytes(UTF_8);

  private static final int RECENT_TABLE_COUNT = 16;

  @SuppressWarnings("ArrayRecordComponent")
  private record NamedBuilder(byte[] name, RowBuilder builder) {}

  private final InputStream body;
  private final RequestRows rows;
  private final @Nullable Table table;
  private final JsonLineScanner scanner;
  private final @Nullable RowBuilder builder;

  /** By the length of the name, because the rows of several tables may alternate. */
  private final @Nullable NamedBuilder[] recentBuilders = new NamedBuilder[RECENT_TABLE_COUNT];

  private byte[] buffer = new byte[0];
  private int offset;
  private int size;
  private int lineCount;

  private ScanningJsonReader(InputStream body, RequestRows rows, @Nullable Table table) {
    this.body = body;
    this.rows = rows;
    this.table = table;
    scanner = new JsonLineScanner(rows.findMaxFieldCount() + 1);
    builder = table == null ? null : rows.getBuilder(table.name());
  }

  static void read(InputStream body, RequestRows rows, @Nullable Table table) throws IOException {
    new ScanningJsonReader(body, rows, table).readBody();
  }

  private void readBody() throws IOException {
    while (!fillBuffer()) {
      if (!tryReadLines(findLinesEnd()) || size - offset == MAX_BUFFER_BYTES - SPARE_BYTES) {
        readRestWithJackson();
        return;
      }
    }
    // The last line needs no line feed of its own.
    buffer[size] = '\n';
    if (!tryReadLines(size + 1)) {
      readRestWithJackson();
    }
  }

  /** Keeps the incomplete line, appends more bytes, and returns whether the body has ended. */
  private boolean fillBuffer() throws IOException {
    byte[] previous = buffer;
    size -= offset;
    if (buffer.length < MAX_BUFFER_BYTES && size >= buffer.length / 2) {
      buffer = new byte[Math.clamp(4L * buffer.length, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES)];
    }
    System.arraycopy(previous, offset, buffer, 0, size);
    offset = 0;
    int capacity = buffer.length - SPARE_BYTES;
    size += body.readNBytes(buffer, size, capacity - size);
    return size < capacity;
  }

  private int findLinesEnd() {
    int end = size;
    while (end > 0 && buffer[end - 1] != '\n') {
      end--;
    }
    return end;
  }

  private void readRestWithJackson() throws IOException {
    InputStream unread = new ByteArrayInputStream(buffer, offset, size - offset);
    JsonLinesReader.read(
        new StrictUtf8Reader(new SequenceInputStream(unread, body)), rows, table, lineCount);
  }

  private boolean tryReadLines(int end) {
    try {
      while (offset < end) {
        int nextOffset = scanner.scanLine(buffer, offset);
        if (nextOffset == JsonLineScanner.DECLINED
            || (scanner.getFieldCount() > 0 && !tryAddRow())) {
          return false;
        }
        offset = nextOffset;
        lineCount++;
      }
      return true;
    } catch (IllegalArgumentException e) {
      throw EventParser.createRowError(lineCount + 1L, e.getMessage());
    }
  }

  private boolean tryAddRow() {
    Field tableField = table == null ? findTableField() : null;
    if (table == null && tableField == null) {
      return false;
    }
    rows.countRow();
    RowBuilder target = tableField == null ? requireNonNull(builder) : selectBuilder(tableField);
    target.beginRow();
    for (int i = 0; i < scanner.getFieldCount(); i++) {
      Field field = scanner.getField(i);
      if (field != tableField) {
        setField(target, field);
      }
    }
    rows.endRow(target, lineCount + 1L);
    return true;
  }

  /**
   * Returns null unless exactly one field is {@code _table}, and it is a string without escapes.
   */
  private @Nullable Field findTableField() {
    Field found = null;
    for (int i = 0; i < scanner.getFieldCount(); i++) {
      Field field = scanner.getField(i);
      if (buffer[field.nameStart] == '_' && matches(field.nameStart, field.nameEnd, TABLE_FIELD)) {
        if (found != null || field.token != JsonToken.VALUE_STRING || field.unescaped != null) {
          return null;
        }
        found = field;
      }
    }
    return found;
  }

  private RowBuilder selectBuilder(Field tableField) {
    int slot = (tableField.valueEnd - tableField.valueStart) % recentBuilders.length;
    NamedBuilder recent = recentBuilders[slot];
    if (recent == null || !matches(tableField.valueStart, tableField.valueEnd, recent.name())) {
      byte[] name = Arrays.copyOfRange(buffer, tableField.valueStart, tableField.valueEnd);
      recent = new NamedBuilder(name, rows.getBuilder(new String(name, UTF_8)));
      recentBuilders[slot] = recent;
    }
    return recent.builder();
  }

  private boolean matches(int start, int end, byte[] expected) {
    return Arrays.equals(buffer, start, end, expected, 0, expected.length);
  }

  private void setField(RowBuilder target, Field field) {
    int fieldIndex = target.claimField(buffer, field.nameStart, field.nameEnd);
    if (fieldIndex == RowBuilder.SKIPPED
        || field.token == JsonToken.VALUE_NULL
        || (field.token == JsonToken.VALUE_NUMBER_INT
            && !field.hasTooManyDigits
            && target.trySetInteger(fieldIndex, field.integer))) {
      return;
    }
    char[] text = field.unescaped;
    if (text == null) {
      if (JsonLinesReader.findExpectedJsonType(target.getType(fieldIndex), field.token) == null) {
        target.setField(fieldIndex, buffer, field.valueStart, field.valueEnd);
        return;
      }
      int length = field.valueEnd - field.valueStart;
      text = new String(buffer, field.valueStart, length, UTF_8).toCharArray();
    }
    JsonLinesReader.setValue(target, fieldIndex, field.token, text, 0, text.length);
  }
}
