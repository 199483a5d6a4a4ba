package io.snaproll.query.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class IntegerTextTest {
  @Test
  void textEqualsLongToString() {
    Random random = new Random(1);
    LongStream values =
        LongStream.concat(
            LongStream.range(0, 20_000).flatMap(i -> LongStream.of(i, i * 10_000 - 1, i * 10_001)),
            LongStream.generate(() -> random.nextLong() >> random.nextInt(64)).limit(100_000));
    LongStream powers = LongStream.range(0, 19).map(exponent -> Math.powExact(10L, (int) exponent));
    LongStream limits = powers.flatMap(power -> LongStream.of(power - 1, power, -power));
    assertThat(LongStream.concat(values, limits).filter(v -> !format(v).equals(Long.toString(v))))
        .isEmpty();
  }

  private static String format(long value) {
    byte[] text = new byte[21];
    return new String(text, 1, IntegerText.format(value, text, 1) - 1, US_ASCII);
  }
}
