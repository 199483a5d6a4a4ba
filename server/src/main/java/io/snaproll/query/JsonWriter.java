package io.snaproll.query;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.List;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes the {@code columns} and {@code rows} members of a JSON answer. */
final class JsonWriter extends RowFormatter {
  static final int FLUSH_BYTE_COUNT = 7 * 1024;
  private static final byte[] NULL = "null".getBytes(US_ASCII);

  /** A writer uses its thread's buffer only during {@link #write}, which does not block. */
  private static final ThreadLocal<byte[]> BUFFERS =
      ThreadLocal.withInitial(() -> new byte[FLUSH_BYTE_COUNT + 1024]);

  private JsonWriter(ResultColumn[] columns, Rows rows) {
    super(columns, rows, true, BUFFERS.get());
  }

  static byte[] formatHeader(List<ResultColumn> columns) {
    StringBuilder header = new StringBuilder("\"columns\":[");
    for (int i = 0; i < columns.size(); i++) {
      header.append(i == 0 ? "\"" : ",\"");
      JsonStringEncoder.getInstance().quoteAsString(columns.get(i).name(), header);
      header.append('"');
    }
    return header.append("],\"rows\":[").toString().getBytes(UTF_8);
  }

  static void write(ResultShape shape, Rows rows, int[] order, ByteBuf target) {
    JsonWriter writer = new JsonWriter(shape.resultColumns(), rows);
    writer.appendBytes(shape.jsonHeader());
    for (int i = 0; i < order.length; i++) {
      if (i > 0) {
        writer.appendByte(',');
      }
      writer.appendByte('[');
      writer.appendRow(order[i], ']');
      if (writer.bufferedByteCount() >= FLUSH_BYTE_COUNT) {
        writer.flush(target);
      }
    }
    writer.appendByte(']');
    writer.flush(target);
  }

  @Override
  void appendNull() {
    appendBytes(NULL);
  }

  @Override
  void appendText(byte[] text) {
    appendByte('"');
    appendBytes(
        needsEscaping(text)
            ? JsonStringEncoder.getInstance().quoteAsUTF8(new String(text, UTF_8))
            : text);
    appendByte('"');
  }

  private static boolean needsEscaping(byte[] text) {
    for (byte character : text) {
      if ((character >= 0 && character < ' ') || character == '"' || character == '\\') {
        return true;
      }
    }
    return false;
  }
}
