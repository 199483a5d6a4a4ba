package io.snaproll.query;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import io.snaproll.change.DimensionValue;
import java.util.List;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writes the {@code columns} and {@code rows} members of a JSON answer. Each thread reuses one
 * instance, and does not block between the start and the end of a result.
 */
final class JsonWriter extends RowFormatter {
  static final int FLUSH_BYTE_COUNT = 7 * 1024;
  private static final byte[] NULL = "null".getBytes(US_ASCII);

  private static final FastThreadLocal<JsonWriter> WRITERS =
      new FastThreadLocal<>() {
        @Override
        protected JsonWriter initialValue() {
          return new JsonWriter();
        }
      };

  private JsonWriter() {
    super(true);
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

  /** Returns this thread's writer, positioned at the first row. */
  static JsonWriter startJson(ResultShape shape, DimensionValue[] keyValues) {
    JsonWriter writer = WRITERS.get();
    writer.reset();
    writer.startRows(shape.layout(), keyValues);
    writer.appendBytes(shape.jsonHeader());
    return writer;
  }

  static void write(ResultShape shape, Rows rows, int[] order, ByteBuf target) {
    JsonWriter writer = startJson(shape, rows.keyValues());
    for (int row : order) {
      if (writer.bufferedByteCount() >= FLUSH_BYTE_COUNT) {
        writer.flush(target);
      }
      rows.formatRow(row, writer);
    }
    writer.endRows();
    writer.flush(target);
    writer.reset();
  }

  /** Returns all that was written since {@link #startJson}. */
  byte[] finishJson() {
    endRows();
    byte[] json = copyBufferedBytes();
    reset();
    return json;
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

  private void endRows() {
    removeTrailingComma();
    appendByte(']');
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
