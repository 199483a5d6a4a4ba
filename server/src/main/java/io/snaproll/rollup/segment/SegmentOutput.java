package io.snaproll.rollup.segment;

import io.snaproll.rollup.segment.Scratch.LongArray;
import io.snaproll.runtime.Interrupts;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.BooleanSupplier;

/** Writes little-endian values as {@link Lines}. One thread owns it. */
final class SegmentOutput {
  private static final int BUFFER_LINE_COUNT = 1024;

  private final OutputStream stream;
  private final BooleanSupplier isCancelled;
  private final long keyHash;
  private final ByteBuffer buffer =
      ByteBuffer.allocate(BUFFER_LINE_COUNT * Lines.STORED_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private long lineIndex;
  private int wordIndex;
  private long checksum;

  // The bytes of an incomplete word.
  private long pendingBits;
  private int pendingBitCount;

  SegmentOutput(String key, OutputStream stream, BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    this.stream = stream;
    keyHash = Lines.hashKey(key);
  }

  long offset() {
    return lineIndex * Lines.CONTENT_BYTES
        + (long) wordIndex * Long.BYTES
        + pendingBitCount / Byte.SIZE;
  }

  /** The offset is a multiple of 4. */
  void writeInt(int value) throws IOException {
    writeBits(Integer.toUnsignedLong(value), Integer.SIZE);
  }

  /** The offset is a multiple of 8. */
  void writeLong(long word) throws IOException {
    buffer.putLong(word);
    checksum += Lines.mixWord(word, wordIndex++);
    if (wordIndex == Lines.WORD_COUNT) {
      buffer.putLong(checksum + Lines.computeSeed(keyHash, lineIndex++));
      wordIndex = 0;
      checksum = 0;
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
    }
  }

  void writeLongs(LongArray values) throws IOException {
    for (long i = 0; i < values.length(); i++) {
      writeLong(values.get(i));
    }
  }

  void writeBytes(byte[] bytes, int length) throws IOException {
    for (int i = 0; i < length; i++) {
      writeBits(Byte.toUnsignedLong(bytes[i]), Byte.SIZE);
    }
  }

  /** Pads the content to a multiple of 8 bytes. */
  void finishWord() throws IOException {
    if (pendingBitCount > 0) {
      writeBits(0, Long.SIZE - pendingBitCount);
    }
  }

  void finishLines() throws IOException {
    while (wordIndex > 0) {
      writeLong(0);
    }
    flushBuffer();
  }

  private void writeBits(long bits, int bitCount) throws IOException {
    pendingBits |= bits << pendingBitCount;
    pendingBitCount += bitCount;
    if (pendingBitCount == Long.SIZE) {
      writeLong(pendingBits);
      pendingBits = 0;
      pendingBitCount = 0;
    }
  }

  private void flushBuffer() throws IOException {
    Interrupts.checkNotInterrupted();
    if (isCancelled.getAsBoolean()) {
      throw new WriteCancelledException();
    }
    stream.write(buffer.array(), 0, buffer.position());
    buffer.clear();
  }
}
