package io.snaproll.api.http;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Prints the processor time that recording a query takes, with its two clock reads. */
final class RequestMetricsBenchmark {
  private static final int RECORD_COUNT = 5_000_000;
  private static final int ROUND_COUNT = 4;

  private RequestMetricsBenchmark() {}

  public static void main(String[] args) {
    RequestMetrics metrics = new RequestMetrics(new PrometheusRegistry());
    HttpRequest request =
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/rollups/totals?id=1");
    Runnable recording =
        () -> metrics.recordResponse(request, HttpResponseStatus.OK, System.nanoTime());
    for (int round = 0; round < ROUND_COUNT; round++) {
      System.out.printf(
          "1 thread: %.0f ns; 4 threads: %.0f ns%n",
          measureMeanNanos(recording, 1), measureMeanNanos(recording, 4));
    }
  }

  private static double measureMeanNanos(Runnable operation, int threadCount) {
    List<CompletableFuture<Long>> cpuNanos =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> measureCpuNanos(operation), Thread.ofPlatform()::start))
            .limit(threadCount)
            .toList();
    return cpuNanos.stream().mapToLong(CompletableFuture::join).average().orElseThrow()
        / RECORD_COUNT;
  }

  private static long measureCpuNanos(Runnable operation) {
    for (int i = 0; i < RECORD_COUNT; i++) {
      operation.run();
    }
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
