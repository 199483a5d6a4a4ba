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
 * instance, whose buffer therefore stays in the CPU caches.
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

  /** The JSON of a result while it is in the buffer of {@code writer}; only that thread uses it. */
  record BufferedJson(JsonWriter writer, long startCount) {
    void writeTo(ByteBuf target) {
      getUnchangedWriter().writeBufferedBytes(target);
    }

    byte[] copyBytes() {
      return getUnchangedWriter().copyBufferedBytes();
    }

    @SuppressWarnings("ReferenceEquality")
    private JsonWriter getUnchangedWriter() {
      if (writer != WRITERS.get() || writer.startCount != startCount) {
        throw new IllegalStateException("a transient result was kept without retainJson");
      }
      return writer;
    }
  }

  private long startCount;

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
    JsonWriter writer = resumeJson(shape, keyValues);
    writer.appendBytes(shape.jsonHeader());
    return writer;
  }

  private static JsonWriter resumeJson(ResultShape shape, DimensionValue[] keyValues) {
    JsonWriter writer = WRITERS.get();
    writer.startCount++;
    writer.reset();
    writer.startRows(shape.layout(), keyValues);
    return writer;
  }

  /** Implements {@link QueryResult#writeJson(ByteBuf, int, int)}. */
  static int write(
      ResultShape shape, Rows rows, int[] order, int startIndex, ByteBuf target, int byteCount) {
    JsonWriter writer =
        startIndex == 0 ? startJson(shape, rows.keyValues()) : resumeJson(shape, rows.keyValues());
    int index = startIndex;
    for (; index < order.length; index++) {
      if (index > startIndex && writer.bufferedByteCount() >= FLUSH_BYTE_COUNT) {
        writer.flush(target);
        if (target.readableBytes() >= byteCount) {
          break;
        }
      }
      rows.formatRow(order[index], writer);
    }
    if (index == order.length) {
      writer.endRows();
      writer.flush(target);
    }
    writer.reset();
    return index;
  }

  /** Ends the JSON, which stays in this writer until its thread starts the next. */
  BufferedJson finishJson() {
    endRows();
    return new BufferedJson(this, startCount);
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
