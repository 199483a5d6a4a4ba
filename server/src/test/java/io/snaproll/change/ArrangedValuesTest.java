package io.snaproll.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrangedValuesTest {
  @Test
  void ordersTheBytesOfNumbersByValueBelowErrorsAndNull() {
    SortedSet<Long> numbers = new TreeSet<>();
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long distance = -2; distance <= 2; distance++) {
        numbers.add((1L << shift) + distance);
        numbers.add(-(1L << shift) + distance);
      }
    }
    byte[] previous = {};
    for (long number : numbers) {
      byte[] encoded = encodeNumber(number);
      ByteReader reader = new ByteReader(encoded);

      assertThat(ArrangedValues.readNumber(reader.readByte(), reader)).isEqualTo(number);
      assertThat(reader.hasRemaining()).isFalse();
      assertThat(Arrays.compareUnsigned(previous, encoded)).as("%d", number).isNegative();
      previous = encoded;
    }
    assertThat(previous[0] & 0xFF).isLessThan(ArrangedValues.ERROR_TAG);
  }

  /** The bytes decide a key's bucket, and are stored. */
  @ParameterizedTest
  @CsvSource({
    "-9223372036854775808, 008000000000000000",
    "-257, 06feff",
    "-1, 07ff",
    "0, 08",
    "64, 4840",
    "32768, c88000",
    "2097152, e8200000",
    "268435456, f810000000",
    "9223372036854775807, fc7fffffffffffffff"
  })
  void keepsTheFormatOfNumbers(long number, String expectedHex) {
    assertThat(HexFormat.of().formatHex(encodeNumber(number))).isEqualTo(expectedHex);
  }

  private static byte[] encodeNumber(long number) {
    ByteWriter writer = new ByteWriter();
    ArrangedValues.writeNumber(number, writer);
    return writer.toByteArray();
  }
}
