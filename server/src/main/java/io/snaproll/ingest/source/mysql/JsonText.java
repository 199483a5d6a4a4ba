package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.SourceStoppedException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HexFormat;

/**
 * Prints MySQL's binary JSON exactly as {@code SELECT} does, so that a value has the same text in
 * the stream and in a copy. The library's printer differs in spacing, numbers and times.
 */
final class JsonText {
  private static final int SMALL_OBJECT = 0;
  private static final int LARGE_OBJECT = 1;
  private static final int SMALL_ARRAY = 2;
  private static final int LARGE_ARRAY = 3;
  private static final int LITERAL = 4;
  private static final int INT16 = 5;
  private static final int UINT16 = 6;
  private static final int INT32 = 7;
  private static final int UINT32 = 8;
  private static final int INT64 = 9;
  private static final int UINT64 = 10;
  private static final int DOUBLE = 11;
  private static final int STRING = 12;
  private static final int OPAQUE = 15;
  private static final String[] LITERALS = {"null", "true", "false"};
  private static final Base64.Encoder BASE64 = Base64.getMimeEncoder(76, new byte[] {'\n'});

  private final ByteBuffer document;
  private final StringBuilder text = new StringBuilder();

  private JsonText(ByteBuffer document) {
    this.document = document.order(ByteOrder.LITTLE_ENDIAN);
  }

  static String formatDocument(ByteBuffer document) {
    if (!document.hasRemaining()) {
      // The implicit default of a NOT NULL column.
      return "null";
    }
    JsonText printer = new JsonText(document);
    printer.appendValue(Buffers.readByte(document));
    return printer.text.toString();
  }

  private void appendValue(int type) {
    switch (type) {
      case SMALL_OBJECT -> appendContainer(true, Short.BYTES);
      case LARGE_OBJECT -> appendContainer(true, Integer.BYTES);
      case SMALL_ARRAY -> appendContainer(false, Short.BYTES);
      case LARGE_ARRAY -> appendContainer(false, Integer.BYTES);
      case LITERAL -> text.append(LITERALS[document.get()]);
      case INT16 -> text.append(document.getShort());
      case UINT16 -> text.append(Short.toUnsignedInt(document.getShort()));
      case INT32 -> text.append(document.getInt());
      case UINT32 -> text.append(Integer.toUnsignedLong(document.getInt()));
      case INT64 -> text.append(document.getLong());
      case UINT64 -> text.append(Long.toUnsignedString(document.getLong()));
      case DOUBLE -> text.append(NumberText.formatJsonDouble(document.getDouble()));
      case STRING -> appendString(Buffers.readString(document, readVariableLength()));
      case OPAQUE -> appendOpaque(Buffers.readByte(document));
      default -> throw new SourceStoppedException("the binlog has a JSON value of type " + type);
    }
  }

  /** A container has its count and size, the entries of the keys, and those of the values. */
  private void appendContainer(boolean isObject, int offsetBytes) {
    int start = document.position();
    int count = readInteger(offsetBytes);
    int keyEntries = start + 2 * offsetBytes;
    int keyEntryBytes = isObject ? offsetBytes + Short.BYTES : 0;
    text.append(isObject ? '{' : '[');
    for (int i = 0; i < count; i++) {
      text.append(i > 0 ? ", " : "");
      if (isObject) {
        document.position(keyEntries + i * keyEntryBytes);
        int keyOffset = readInteger(offsetBytes);
        int keyLength = readInteger(Short.BYTES);
        appendString(Buffers.readString(document.position(start + keyOffset), keyLength));
        text.append(": ");
      }
      document.position(keyEntries + count * keyEntryBytes + i * (1 + offsetBytes));
      int type = Buffers.readByte(document);
      boolean isInline = type >= LITERAL && type <= (offsetBytes == Short.BYTES ? UINT16 : UINT32);
      if (!isInline) {
        document.position(start + readInteger(offsetBytes));
      }
      appendValue(type);
    }
    text.append(isObject ? '}' : ']');
  }

  private void appendOpaque(int columnType) {
    ByteBuffer value = Buffers.readView(document, readVariableLength());
    int digits = DateTime.MAX_FRACTION_DIGITS;
    switch (columnType) {
      case BinlogColumn.DECIMAL ->
          text.append(
              NumberText.readDecimal(value, Buffers.readByte(value), Buffers.readByte(value)));
      case BinlogColumn.DATE -> appendString(DateTime.unpackDateTime(value.getLong()).formatDate());
      case BinlogColumn.OLD_TIME -> appendString(DateTime.formatTime(value.getLong(), digits));
      case BinlogColumn.OLD_DATETIME, BinlogColumn.OLD_TIMESTAMP ->
          appendString(DateTime.unpackDateTime(value.getLong()).formatDateTime(digits));
      case BinlogColumn.VAR_STRING -> appendString(Buffers.readString(value, value.remaining()));
      default -> {
        String encoded = BASE64.encodeToString(Buffers.readBytes(value, value.remaining()));
        appendString("base64:type" + columnType + ":" + encoded);
      }
    }
  }

  private void appendString(String value) {
    text.append('"');
    for (int i = 0; i < value.length(); i++) {
      char character = value.charAt(i);
      int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
      if (escapeIndex >= 0) {
        text.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
      } else if (character < ' ') {
        text.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        text.append(character);
      }
    }
    text.append('"');
  }

  private int readInteger(int byteCount) {
    return (int) Buffers.readLittleEndian(document, byteCount);
  }

  private int readVariableLength() {
    int length = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = document.get();
      length |= (part & 0x7F) << shift;
      if (part >= 0) {
        return length;
      }
    }
  }
}
