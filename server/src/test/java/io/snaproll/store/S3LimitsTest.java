package io.snaproll.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The names and sizes that S3 accepts; needs no server. */
class S3LimitsTest {
  @ParameterizedTest
  @CsvSource({
    "s3://bucket, s3://bucket/log/1",
    "s3://bucket/, s3://bucket/log/1",
    "s3://my.bucket-1/env=prod/Lake_2.0, s3://my.bucket-1/env=prod/Lake_2.0/log/1",
    "s3://bucket/a/, s3://bucket/a/log/1"
  })
  void prefixEndsWithOneSlash(String uri, String expectedUri) {
    assertThat(S3Location.parse(uri).toUri("log/1")).isEqualTo(expectedUri);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://",
        "s3://ab",
        "s3://Bucket",
        "s3://host:9000/bucket",
        "s3://bucket//a",
        "s3://bucket/a/../b",
        "s3://bucket/a b",
        "s3://bucket/a*",
        "s3://bucket/a?b"
      })
  void refusesAMalformedUri(String uri) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> S3Location.parse(uri))
        .withMessageStartingWith("--lake " + uri + " must be s3://bucket/prefix");
  }

  @Test
  void tenThousandPartsHoldTheLargestObject() {
    var sizes =
        IntStream.rangeClosed(1, 10_000).mapToLong(S3Transfers::getPartBytes).summaryStatistics();

    assertThat(sizes.getMin()).isGreaterThanOrEqualTo(5 << 20);
    assertThat(sizes.getSum()).isGreaterThan(800L << 30);
  }
}
