package io.snaproll.api.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;

/** Reads the fields of a frontend message, and refuses one that is too short. */
record MessageReader(ByteBuf bytes) {
  static SqlException createError(String detail) {
    return SqlState.PROTOCOL_VIOLATION.createError(detail);
  }

  int readByte() {
    return require(1).readUnsignedByte();
  }

  int readUnsignedShort() {
    return require(Short.BYTES).readUnsignedShort();
  }

  int readInt() {
    return require(Integer.BYTES).readInt();
  }

  long readLong() {
    return require(Long.BYTES).readLong();
  }

  byte[] readBytes(int byteCount) {
    return ByteBufUtil.getBytes(require(byteCount).readSlice(byteCount));
  }

  MessageReader readSlice(int byteCount) {
    return new MessageReader(require(byteCount).readSlice(byteCount));
  }

  /** Reads a zero-terminated string. */
  String readString() {
    String text = readText(bytes.bytesBefore((byte) 0));
    bytes.skipBytes(1);
    return text;
  }

  String readText(int byteCount) {
    if (!ByteBufUtil.isText(require(byteCount), bytes.readerIndex(), byteCount, UTF_8)) {
      throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError("text is not valid UTF-8");
    }
    return bytes.readString(byteCount, UTF_8);
  }

  /** Reads a list of format codes, and returns whether each is binary. */
  boolean[] readFormats() {
    boolean[] isBinary = new boolean[readUnsignedShort()];
    for (int i = 0; i < isBinary.length; i++) {
      int code = readUnsignedShort();
      if (code > 1) {
        throw createError("format code " + code + " is neither 0 nor 1");
      }
      isBinary[i] = code == 1;
    }
    return isBinary;
  }

  int getRemainingByteCount() {
    return bytes.readableBytes();
  }

  void expectEnd() {
    if (bytes.isReadable()) {
      throw createError("a message has " + bytes.readableBytes() + " bytes after its last field");
    }
  }

  private ByteBuf require(int byteCount) {
    if (byteCount < 0 || byteCount > bytes.readableBytes()) {
      throw createError("a message ends inside a field");
    }
    return bytes;
  }
}
