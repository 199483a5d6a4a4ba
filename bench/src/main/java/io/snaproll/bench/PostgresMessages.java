package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.stream.Stream;

/** Writes frontend messages of the PostgreSQL protocol, and frames the backend's. Stateless. */
final class PostgresMessages {
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int HEADER_LENGTH = 1 + Integer.BYTES;

  /** {@code content} is positioned after the message's length. */
  interface Handler {
    void handleMessage(byte type, ByteBuf content, int length);
  }

  private PostgresMessages() {}

  /** {@code parameters} are names and values in turn. */
  static void writeStartup(ByteBuf output, String... parameters) {
    int lengthIndex = output.writerIndex();
    output.writeInt(0).writeInt(PROTOCOL_VERSION);
    Stream.of(parameters).forEach(text -> writeString(text, output));
    endMessage(lengthIndex, output.writeByte(0));
  }

  static void writeParse(
      String name, String query, int parameterCount, int typeOid, ByteBuf output) {
    int lengthIndex = startMessage('P', output);
    writeString(name, output);
    writeString(query, output);
    output.writeShort(parameterCount);
    for (int index = 0; index < parameterCount; index++) {
      output.writeInt(typeOid);
    }
    endMessage(lengthIndex, output);
  }

  /** Starts a Bind message for the unnamed portal, in which all parameters have one format. */
  static int startBind(String statementName, int format, int parameterCount, ByteBuf output) {
    int lengthIndex = startMessage('B', output);
    writeString(statementName, output.writeByte(0));
    output.writeShort(1).writeShort(format).writeShort(parameterCount);
    return lengthIndex;
  }

  /** Ends a Bind message, and executes its portal without a row limit. */
  static void endBindAndExecute(int lengthIndex, int resultFormat, ByteBuf output) {
    endMessage(lengthIndex, output.writeShort(1).writeShort(resultFormat));
    endMessage(startMessage('E', output), output.writeByte(0).writeInt(0));
  }

  static void writeSync(ByteBuf output) {
    endMessage(startMessage('S', output), output);
  }

  static void writeQuery(String sql, ByteBuf output) {
    int lengthIndex = startMessage('Q', output);
    writeString(sql, output);
    endMessage(lengthIndex, output);
  }

  /** Consumes the complete messages of {@code response}. */
  static void readMessages(ByteBuf response, Handler handler) {
    while (response.readableBytes() >= HEADER_LENGTH) {
      int start = response.readerIndex();
      int end = start + 1 + response.getInt(start + 1);
      if (end > response.writerIndex()) {
        return;
      }
      handler.handleMessage(
          response.getByte(start), response.skipBytes(HEADER_LENGTH), end - start - HEADER_LENGTH);
      response.readerIndex(end);
    }
  }

  /** Returns the index of the message's length field. */
  private static int startMessage(char type, ByteBuf output) {
    return output.writeByte(type).writeInt(0).writerIndex() - Integer.BYTES;
  }

  private static void endMessage(int lengthIndex, ByteBuf output) {
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
  }

  private static void writeString(String text, ByteBuf output) {
    output.writeCharSequence(text, UTF_8);
    output.writeByte(0);
  }
}
