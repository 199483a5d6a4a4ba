package io.snaproll.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MeteredStoreTest {
  @Test
  void countsOperationsAndRethrowsTheirFailures(@TempDir Path directory) throws IOException {
    IOException failure = new IOException("unreachable");
    PrometheusRegistry registry = new PrometheusRegistry();
    ObjectStore store =
        MeteredStore.wrap(
            new InterceptedStore(
                DirectoryStore.create(directory),
                (_, key) -> {
                  if (key.equals("data/bad")) {
                    throw failure;
                  }
                }),
            registry);

    assertThat(store.putIfAbsent("log/a", new byte[1])).isTrue();
    assertThat(store.putIfAbsent("log/a", new byte[1])).isFalse();
    assertThatThrownBy(() -> store.get("data/bad")).isSameAs(failure);
    assertThat(store.locate("log/a")).startsWith(directory.toString());

    assertThat(PrometheusTextFormatWriter.create().toDebugString(registry.scrape()))
        .contains(
            "snaproll_store_request_duration_seconds_count{operation=\"put_if_absent\"} 2\n",
            "snaproll_store_request_duration_seconds_count{operation=\"get\"} 1\n",
            "snaproll_store_errors_total{operation=\"put_if_absent\"} 0.0\n",
            "snaproll_store_errors_total{operation=\"get\"} 1.0\n")
        .doesNotContain("locate");
  }
}
