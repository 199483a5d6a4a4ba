package io.snaproll.api.http;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A histogram of request latencies in which no two event loops write the same cache line, unlike
 * the client's own (journal/monitoring.md). In return, a scrape may find a request in the buckets
 * that is not in the sum yet. Thread-safe.
 */
final class LatencyHistogram implements Collector {
  private static final long[] UPPER_BOUND_NANOS =
      LongStream.of(
              25,
              100,
              250,
              1_000,
              2_500,
              5_000,
              10_000,
              25_000,
              50_000,
              100_000,
              250_000,
              500_000,
              1_000_000,
              2_500_000,
              10_000_000)
          .map(micros -> micros * 1_000)
          .toArray();

  private final String name;
  private final String help;
  private final LongAdder totalNanos = new LongAdder();
  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(UPPER_BOUND_NANOS.length + 1).toArray(LongAdder[]::new);

  LatencyHistogram(String name, String help) {
    this.name = name;
    this.help = help;
  }

  void recordNanos(long nanos) {
    int index = 0;
    while (index < UPPER_BOUND_NANOS.length && nanos > UPPER_BOUND_NANOS[index]) {
      index++;
    }
    counts[index].increment();
    totalNanos.add(nanos);
  }

  @Override
  public HistogramSnapshot collect() {
    double[] upperBounds = new double[counts.length];
    Arrays.setAll(
        upperBounds,
        i -> i < UPPER_BOUND_NANOS.length ? UPPER_BOUND_NANOS[i] / 1e9 : Double.POSITIVE_INFINITY);
    long[] bucketCounts = Arrays.stream(counts).mapToLong(LongAdder::sum).toArray();
    return HistogramSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, bucketCounts))
                .sum(totalNanos.sum() / 1e9)
                .build())
        .build();
  }
}
