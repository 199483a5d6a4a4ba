package io.snaproll.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.snaproll.common.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latency of answered queries and commits, and the count of refusals. Thread-safe. */
public final class RequestMetrics {
  private static final double[] UPPER_BOUND_SECONDS = {
    25e-6, 100e-6, 250e-6, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10
  };

  private final Histogram queryDuration;
  private final Histogram commitDuration;
  private final Counter refusals;

  RequestMetrics(PrometheusRegistry registry) {
    queryDuration =
        registerHistogram(registry, "snaproll_query_duration_seconds", "Time to answer a query");
    commitDuration =
        registerHistogram(
            registry, "snaproll_commit_duration_seconds", "Time to acknowledge events");
    refusals =
        Counter.builder()
            .name("snaproll_refusals_total")
            .help("Requests that got an error response")
            .labelNames("request", "code")
            .withoutExemplars()
            .register(registry);
    // increase() misses the first increment of a series that did not start at 0.
    for (String request : List.of("query", "events", "other")) {
      for (ErrorCode code : ErrorCode.values()) {
        refusals.initLabelValues(request, code.wireName());
      }
    }
  }

  /** Records the response to a request whose last byte arrived at {@code startNanos}. */
  void recordResponse(HttpRequest request, HttpResponseStatus status, long startNanos) {
    if (status.code() >= HttpResponseStatus.BAD_REQUEST.code()) {
      recordRefusal(request, status.code());
    } else if (ApiRouter.isQuery(request)) {
      recordQuery(System.nanoTime() - startNanos);
    } else if (isCommit(request)) {
      commitDuration.observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
    }
  }

  public void recordQuery(long durationNanos) {
    queryDuration.observe(Unit.nanosToSeconds(durationNanos));
  }

  public void recordQueryRefusal(ErrorCode code) {
    refusals.labelValues("query", code.wireName()).inc();
  }

  /** {@code request} is null if its head could not be parsed. */
  void recordRefusal(@Nullable HttpRequest request, int httpStatus) {
    for (ErrorCode code : ErrorCode.values()) {
      if (code.httpStatus() == httpStatus) {
        refusals.labelValues(classifyRequest(request), code.wireName()).inc();
        return;
      }
    }
  }

  private static Histogram registerHistogram(
      PrometheusRegistry registry, String name, String help) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .classicOnly()
        .classicUpperBounds(UPPER_BOUND_SECONDS)
        .withoutExemplars()
        .register(registry);
  }

  private static String classifyRequest(@Nullable HttpRequest request) {
    if (request == null) {
      return "other";
    }
    return ApiRouter.isQuery(request) ? "query" : isCommit(request) ? "events" : "other";
  }

  private static boolean isCommit(HttpRequest request) {
    return request.method().equals(HttpMethod.POST) && ApiRouter.hasEvents(request);
  }
}
