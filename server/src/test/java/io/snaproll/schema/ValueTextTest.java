package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.snaproll.schema.syntax.Lexer;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueTextTest {
  private static ColumnType parseType(String name) {
    return name.equals("TIMESTAMP")
        ? ColumnType.TIMESTAMP
        : TypeRules.resolveType(
            new DdlReader(Lexer.split(name).getFirst()).expressions.parseType());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN | TRUE | true
          SMALLINT | -32768 | -32768
          INTEGER | 1.00 | 1
          INTEGER | 12e2 | 1200
          INTEGER | 0e999999999 | 0
          BIGINT | -9223372036854775808 | -9223372036854775808
          DECIMAL(4,2) | -.5 | -0.50
          DECIMAL(4,2) | 99.990 | 99.99
          DECIMAL(18,18) | 1e-18 | 0.000000000000000001
          DATE | 2024-02-29 | 2024-02-29
          TIMESTAMPTZ | 2027-01-05 10:15:00+0530 | 2027-01-05T04:45:00Z
          TIMESTAMPTZ | 1969-12-31T22:59:59.999999000-01 | 1969-12-31T23:59:59.999999Z
          TIMESTAMPTZ | 0001-01-01T00:00:00.01Z | 0001-01-01T00:00:00.010Z
          TIMESTAMP | 2027-01-05T10:00:00Z | 2027-01-05T10:00:00
          """)
  void parsesAndFormats(String typeName, String text, String expected) {
    ColumnType type = parseType(typeName);
    assertThat(ValueText.format(type, ValueText.parse(type, text))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN | 1 | true or false
          SMALLINT | 32768 | out of range
          INTEGER | '' | expected a number
          INTEGER | - | expected a number
          INTEGER | ' 1' | expected a number
          INTEGER | \u0663 | expected a number
          INTEGER | 1e-999999999 | fraction
          INTEGER | 1e2147483647 | out of range
          BIGINT | 18446744073709551617 | out of range
          DECIMAL(4,2) | -100 | out of range
          DECIMAL(4,2) | 1.005 | 2 fraction digits
          DATE | 2027-02-29 | does not exist
          DATE | 0000-01-01 | 0001 to 9999
          DATE | 2027-1-5 | expected a date
          TIMESTAMPTZ | 2027-01-05T10:15:00 | needs an offset
          TIMESTAMPTZ | 2027-01-05T24:00:00Z | hour
          TIMESTAMPTZ | 2027-01-05T23:59:60Z | second
          TIMESTAMPTZ | 2027-01-05T10:15:00.Z | expected a timestamp
          TIMESTAMPTZ | 2027-01-05T10:15:00.0000001Z | microsecond
          TIMESTAMPTZ | 2027-01-05T10:15:00+1 | expected an offset
          TIMESTAMPTZ | 9999-12-31T23:00:00-01:00 | 0001 to 9999
          TIMESTAMP | 2027-01-05T10:00:00+01:00 | local timestamp
          """)
  void refuses(String typeName, String text, String expectedReason) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ValueText.parse(parseType(typeName), text))
        .withMessageContaining(expectedReason);
  }

  @Test
  void randomValuesEqualJdkText() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      ColumnType decimal = ColumnType.decimal(38, random.nextInt(19));
      long unscaled = random.nextLong() >> random.nextInt(64);
      assertText(decimal, unscaled, BigDecimal.valueOf(unscaled, decimal.scale()).toPlainString());
      long day = random.nextLong(-719_162, 2_932_897);
      assertText(ColumnType.DATE, day, LocalDate.ofEpochDay(day).toString());
      long unit = Math.powExact(1000L, random.nextInt(3));
      long micros =
          day * TimeText.MICROS_PER_DAY + random.nextLong(TimeText.MICROS_PER_DAY / unit) * unit;
      assertText(
          ColumnType.TIMESTAMPTZ, micros, Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString());
    }
  }

  private static void assertText(ColumnType type, long value, String expected) {
    assertThat(ValueText.format(type, value)).isEqualTo(expected);
    assertThat(ValueText.parse(type, expected)).isEqualTo(value);
  }
}
