package io.snaproll.api.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.CopyOptions;
import io.snaproll.sql.EventEncoder;
import io.snaproll.sql.ParameterType;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SessionZone;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the whole input of a COPY FROM STDIN by PostgreSQL's rules. One thread uses it. */
final class CopyDecoder {
  private static final ByteBuf SIGNATURE =
      Unpooled.wrappedBuffer("PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1));
  private static final String CONTROL_LETTERS = "bfnrtv";
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\u000B";

  private final ByteBuf input;
  private final CopyOptions options;
  private final EventEncoder encoder;
  private final ByteBuf nullText;
  private final ByteBuf field = Unpooled.buffer();

  /** That of the first line, which every other must have too. */
  private String lineBreak = "";

  CopyDecoder(ByteBuf input, CopyOptions options, EventEncoder encoder) {
    this.input = input;
    this.options = options;
    this.encoder = encoder;
    nullText = Unpooled.wrappedBuffer(options.nullText().getBytes(UTF_8));
  }

  void decodeRows() {
    if (options.format() == CopyOptions.Format.BINARY) {
      decodeBinaryRows();
      return;
    }
    if (options.header() != CopyOptions.Header.NONE && !isAtEnd()) {
      checkHeader(readLine(true));
    }
    while (!isAtEnd()) {
      List<@Nullable String> values = readLine(false);
      checkFieldCount(values.size());
      for (int column = 0; column < values.size(); column++) {
        encoder.addText(column, values.get(column));
      }
      encoder.endRow();
    }
  }

  private void decodeBinaryRows() {
    MessageReader reader = new MessageReader(input);
    if (!reader.readSlice(SIGNATURE.readableBytes()).bytes().equals(SIGNATURE)
        || reader.readInt() >>> Short.SIZE != 0) {
      throw createError("the header is not that of the binary format");
    }
    var _ = reader.readSlice(reader.readInt());
    while (input.isReadable()) {
      int fieldCount = (short) reader.readUnsignedShort();
      if (fieldCount == -1) {
        reader.expectEnd();
        return;
      }
      checkFieldCount(fieldCount);
      for (int column = 0; column < fieldCount; column++) {
        ParameterType type = new ParameterType(encoder.getType(column), false);
        encoder.addValue(
            column,
            type.type(),
            ParameterDecoder.readField(type, true, true, SessionZone.UTC, reader));
      }
      encoder.endRow();
    }
  }

  /** PostgreSQL would drop any rows after the line {@code \.}, which psql sends last. */
  private boolean isAtEnd() {
    int start = input.readerIndex();
    if (peek(0) == '\\' && peek(1) == '.' && (peek(2) < 0 || isLineBreak(peek(2)))) {
      input.skipBytes(2);
      skipLineBreak();
      if (input.isReadable() && options.format() == CopyOptions.Format.TEXT) {
        throw createError("there is data after the end marker");
      }
      if (input.isReadable()) {
        input.readerIndex(start);
      }
    }
    return !input.isReadable();
  }

  private List<@Nullable String> readLine(boolean isHeader) {
    List<@Nullable String> values = new ArrayList<>();
    while (true) {
      int start = input.readerIndex();
      field.clear();
      boolean isCsv = options.format() == CopyOptions.Format.CSV;
      boolean isQuoted = false;
      while (peek(0) >= 0 && peek(0) != options.delimiter() && !isLineBreak(peek(0))) {
        int unit = input.readUnsignedByte();
        if (isCsv && unit == options.quote()) {
          readQuotedPart();
          isQuoted = true;
        } else {
          field.writeByte(!isCsv && unit == '\\' ? readEscape() : unit);
        }
      }
      boolean isNull =
          !isQuoted && input.slice(start, input.readerIndex() - start).equals(nullText);
      if (isCsv && !isHeader && values.size() < encoder.getColumnCount()) {
        String column = encoder.getColumnName(values.size());
        isNull =
            isNull
                ? !options.forcesNotNull(column)
                : options.forcesNull(column) && field.equals(nullText);
      }
      values.add(isNull ? null : decodeField());
      if (peek(0) != options.delimiter()) {
        skipLineBreak();
        return values;
      }
      input.skipBytes(1);
      if (values.size() == Short.MAX_VALUE) {
        checkFieldCount(values.size() + 1);
      }
    }
  }

  private void readQuotedPart() {
    while (true) {
      if (!input.isReadable()) {
        throw createError("a quoted field is not closed");
      }
      int unit = input.readUnsignedByte();
      if (unit == options.escape() && (peek(0) == options.escape() || peek(0) == options.quote())) {
        unit = input.readUnsignedByte();
      } else if (unit == options.quote()) {
        return;
      }
      field.writeByte(unit);
    }
  }

  /** Returns the byte for which the characters after a backslash stand. */
  private int readEscape() {
    if (!input.isReadable() || peek(0) == '.') {
      throw createError("a backslash is last, or an end marker is not alone on its line");
    }
    if (Character.digit(peek(0), 8) >= 0) {
      return readDigits(8, 3);
    }
    int unit = input.readUnsignedByte();
    if (unit == 'x' && Character.digit(peek(0), 16) >= 0) {
      return readDigits(16, 2);
    }
    int index = CONTROL_LETTERS.indexOf(unit);
    return index < 0 ? unit : CONTROL_CHARACTERS.charAt(index);
  }

  private int readDigits(int radix, int maxCount) {
    int value = 0;
    for (int i = 0; i < maxCount && Character.digit(peek(0), radix) >= 0; i++) {
      value = value * radix + Character.digit(input.readUnsignedByte(), radix);
    }
    return value;
  }

  private String decodeField() {
    if (!ByteBufUtil.isText(field, UTF_8)) {
      throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError(
          "row %d: text is not valid UTF-8".formatted(encoder.getRowCount() + 1));
    }
    return field.toString(UTF_8);
  }

  private void skipLineBreak() {
    if (input.isReadable()) {
      String actual = input.readString(peek(0) == '\r' && peek(1) == '\n' ? 2 : 1, UTF_8);
      lineBreak = lineBreak.isEmpty() ? actual : lineBreak;
      if (!actual.equals(lineBreak)) {
        throw createError("a line break differs from the first; quote or escape it");
      }
    }
  }

  private void checkHeader(List<@Nullable String> names) {
    if (options.header() == CopyOptions.Header.MATCH) {
      checkFieldCount(names.size());
      for (int column = 0; column < names.size(); column++) {
        String name = String.valueOf(names.get(column));
        if (!Ascii.equalsIgnoreCase(name, encoder.getColumnName(column))) {
          throw createError(
              "the header has %s in place of %s"
                  .formatted(ValueText.quote(name), encoder.getColumnName(column)));
        }
      }
    }
  }

  private void checkFieldCount(int fieldCount) {
    if (fieldCount != encoder.getColumnCount()) {
      throw createError(
          "there are %d fields for %d columns".formatted(fieldCount, encoder.getColumnCount()));
    }
  }

  private int peek(int offset) {
    return offset < input.readableBytes()
        ? input.getUnsignedByte(input.readerIndex() + offset)
        : -1;
  }

  private static boolean isLineBreak(int unit) {
    return unit == '\n' || unit == '\r';
  }

  private SqlException createError(String reason) {
    return SqlState.BAD_COPY_FORMAT.createError(
        "row %d: %s".formatted(encoder.getRowCount() + 1, reason));
  }
}
