package io.snaproll.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A latency distribution in which a failure counts as infinitely slow. Not thread-safe. */
final class Latencies {
  private static final long INFINITE_MICROS = 1L << 32;

  private final Histogram histogram = new Histogram(3);

  @JsonCreator
  static Latencies decodeHistogram(byte[] bytes) throws DataFormatException {
    Latencies latencies = new Latencies();
    latencies.histogram.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
    return latencies;
  }

  @JsonValue
  byte[] encodeHistogram() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  void recordNanos(long nanos) {
    histogram.recordValue(Math.max(0, nanos / 1000));
  }

  void recordFailure() {
    histogram.recordValue(INFINITE_MICROS);
  }

  void add(Latencies other) {
    histogram.add(other.histogram);
  }

  long getCount() {
    return histogram.getTotalCount();
  }

  /** Counts the values above {@code limit}, at a resolution of 0.1%. */
  long countSlowerThan(Duration limit) {
    return getCount() - histogram.getCountBetweenValues(0, limit.toNanos() / 1000);
  }

  /** Formats p50, p99 and p99.9 in milliseconds as aligned columns. */
  String formatPercentiles() {
    return "%8s %8s %8s"
        .formatted(formatPercentile(50), formatPercentile(99), formatPercentile(99.9));
  }

  long getPercentileMicros(double percentile) {
    return histogram.getValueAtPercentile(percentile);
  }

  String formatPercentile(double percentile) {
    return formatMillis(percentile, "%.2f");
  }

  String formatWholeMillis(double percentile) {
    return formatMillis(percentile, "%.0f");
  }

  private String formatMillis(double percentile, String format) {
    if (getCount() == 0) {
      return "-";
    }
    long micros = getPercentileMicros(percentile);
    return micros >= INFINITE_MICROS ? "inf" : String.format(Locale.ROOT, format, micros / 1000.0);
  }
}
