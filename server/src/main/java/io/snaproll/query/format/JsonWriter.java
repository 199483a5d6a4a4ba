package io.snaproll.query.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.plan.ResultShape;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes the {@code columns} and {@code rows} members of JSON answers. */
final class JsonWriter extends RowFormatter {
  private static final int FLUSH_BYTE_COUNT = 7 * 1024;
  private static final byte[] NULL = "null".getBytes(US_ASCII);

  private static final FastThreadLocal<JsonWriter> WRITERS =
      new FastThreadLocal<>() {
        @Override
        protected JsonWriter initialValue() {
          return new JsonWriter();
        }
      };

  JsonWriter() {
    super(true);
  }

  /** Implements {@link QueryResult#writeJson(ByteBuf, int, int)}. */
  static int write(
      ResultShape shape, OrderedRows rows, int startIndex, ByteBuf target, int byteCount) {
    JsonWriter writer = WRITERS.get();
    writer.reset();
    if (startIndex == 0) {
      writer.appendBytes(shape.jsonHeader());
    }
    int index = startIndex;
    do {
      index = writer.appendRows(shape.layout(), rows, index, FLUSH_BYTE_COUNT, null);
      if (index == rows.order().length) {
        writer.endRows();
      }
      writer.flush(target);
    } while (index < rows.order().length && target.readableBytes() < byteCount);
    writer.reset();
    return index;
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

  void endRows() {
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
