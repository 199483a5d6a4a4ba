package io.snaproll.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LatencyHistogramTest {
  @Test
  void countsConcurrentLatenciesInTheFirstBucketThatIncludesThem() {
    LatencyHistogram histogram = new LatencyHistogram("example_seconds", "Example");
    long[] latencyNanos = {1_000_000, 1_000_001, 59_997_999_999L};
    IntStream.range(0, 30_000).parallel().forEach(i -> histogram.recordNanos(latencyNanos[i % 3]));

    HistogramDataPointSnapshot point = histogram.collect().getDataPoints().getFirst();
    assertThat(point.getSum()).isEqualTo(600_000);
    assertThat(point.getClassicBuckets())
        .filteredOn(bucket -> bucket.getCount() == 10_000)
        .map(bucket -> bucket.getUpperBound())
        .containsExactly(0.001, 0.0025, Double.POSITIVE_INFINITY);
  }
}
