package io.snaproll.api.http;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.ingest.source.SourceStatus;
import io.snaproll.node.NodeSourceLake;
import java.util.function.ToDoubleFunction;

/** The gauges of each source. They come from the log, so every node has them. */
record SourceMetrics(NodeSourceLake lake, PrometheusRegistry registry) {
  static void register(NodeSourceLake lake, PrometheusRegistry registry) {
    SourceMetrics metrics = new SourceMetrics(lake, registry);
    metrics.addGauge(
        "stopped", "1 while a source is stopped", s -> s.state().equals("stopped") ? 1 : 0);
    metrics.addGauge(
        "copying", "1 while a source is copying", s -> s.state().equals("copying") ? 1 : 0);
    metrics.addGauge(
        "lag_seconds", "How far a source is behind its database", s -> s.lagMs() / 1e3);
    metrics.addGauge(
        "retained_log_bytes",
        "Log that the database retains for a source",
        s -> (double) s.retainedLogBytes());
  }

  private void addGauge(String name, String help, ToDoubleFunction<SourceStatus> value) {
    GaugeWithCallback.builder()
        .name("snaproll_source_" + name)
        .help(help)
        .labelNames("source")
        .callback(
            callback ->
                lake.listStatuses().forEach(s -> callback.call(value.applyAsDouble(s), s.name())))
        .register(registry);
  }
}
