package io.snaproll.ingest.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads the integers and strings of MySQL's protocol, and advances the buffer's position. */
final class Buffers {
  private Buffers() {}

  static int readByte(ByteBuffer buffer) {
    return buffer.get() & 0xFF;
  }

  static long readLittleEndian(ByteBuffer buffer, int byteCount) {
    long value = 0;
    for (int i = 0; i < byteCount; i++) {
      value |= (long) readByte(buffer) << (i * Byte.SIZE);
    }
    return value;
  }

  static long readBigEndian(ByteBuffer buffer, int byteCount) {
    long value = 0;
    for (int i = 0; i < byteCount; i++) {
      value = value << Byte.SIZE | readByte(buffer);
    }
    return value;
  }

  /** Reads a length-encoded integer. The marker of NULL gives -1. */
  static int readLength(ByteBuffer buffer) {
    int firstByte = readByte(buffer);
    return switch (firstByte) {
      case 0xFB -> -1;
      case 0xFC -> (int) readLittleEndian(buffer, 2);
      case 0xFD -> (int) readLittleEndian(buffer, 3);
      case 0xFE -> Math.toIntExact(readLittleEndian(buffer, 8));
      default -> firstByte;
    };
  }

  /** Returns the index of the first skipped byte. */
  static int skipBytes(ByteBuffer buffer, int byteCount) {
    int start = buffer.position();
    buffer.position(start + byteCount);
    return start;
  }

  static ByteBuffer readView(ByteBuffer buffer, int byteCount) {
    return buffer.slice(skipBytes(buffer, byteCount), byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  static byte[] readBytes(ByteBuffer buffer, int byteCount) {
    byte[] bytes = new byte[byteCount];
    buffer.get(bytes);
    return bytes;
  }

  static String readString(ByteBuffer buffer, int byteCount) {
    int offset = buffer.arrayOffset() + skipBytes(buffer, byteCount);
    return new String(buffer.array(), offset, byteCount, UTF_8);
  }
}
