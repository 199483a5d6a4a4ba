package io.snaproll.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ByteWriterTest {
  @Test
  void encodesEachLengthAsLeb128AtEachDistanceFromTheEnd() {
    Random random = new Random(1);
    for (int bitCount = 0; bitCount < Long.SIZE; bitCount++) {
      long bit = 1L << bitCount;
      for (long value :
          new long[] {bit - 1, bit, 2 * bit - 1, bit | (random.nextLong() & (bit - 1))}) {
        byte[] expected = encodeBytewise(value);
        ByteWriter writer = new ByteWriter(0);
        writer.writeUnsigned(value);
        assertThat(writer.toByteArray()).isEqualTo(expected);
        for (int paddingBytes = 0; paddingBytes <= Long.BYTES; paddingBytes++) {
          byte[] padded = new byte[1 + expected.length + paddingBytes];
          random.nextBytes(padded);
          System.arraycopy(expected, 0, padded, 1, expected.length);
          ByteReader reader = new ByteReader(padded, 1);
          assertThat(reader.readUnsigned()).isEqualTo(value);
          assertThat(reader.position()).isEqualTo(1 + expected.length);
        }
        ByteReader truncated = new ByteReader(Arrays.copyOf(expected, expected.length - 1));
        assertThatThrownBy(truncated::readUnsigned).isInstanceOf(IndexOutOfBoundsException.class);
      }
    }
  }

  private static byte[] encodeBytewise(long value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (; value >>> 7 != 0; value >>>= 7) {
      bytes.write((int) (value & 0x7F) | 0x80);
    }
    bytes.write((int) value);
    return bytes.toByteArray();
  }

  @Test
  void copiesEveryRangeNearTheEndsOfBothArrays() {
    byte[] source = new byte[40];
    new Random(1).nextBytes(source);
    for (int capacity = 0; capacity < source.length; capacity++) {
      for (int start = 0; start <= source.length; start++) {
        for (int end = start; end <= source.length; end++) {
          ByteWriter writer = new ByteWriter(capacity);
          writer.writeRaw(source, 0, start);
          writer.writeRaw(source, start, end - start);
          assertThat(writer.toByteArray()).isEqualTo(Arrays.copyOf(source, end));
        }
      }
    }
  }
}
