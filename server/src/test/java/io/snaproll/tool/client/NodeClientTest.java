package io.snaproll.tool.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.access.ClientCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export whose response begins after three idle timeouts. */
class NodeClientTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

  @TempDir private Path directory;

  @Test
  void waitsForTheExportOfALiveNode() throws Exception {
    assertThat(downloadSlowExport(200, Duration.ofHours(1))).hasContent("n\n1\n");
  }

  /** One idle timeout ends between the head and the body. */
  @Test
  void countsTheHeadOfAResponseAsProgress() throws Exception {
    assertThat(
            downloadExport(200, Duration.ofHours(1), Duration.ofSeconds(2), Duration.ofSeconds(2)))
        .hasContent("n\n1\n");
  }

  @Test
  void abandonsTheExportOfANodeThatIsNotLive() {
    assertThatIOException()
        .isThrownBy(() -> downloadSlowExport(503, Duration.ofHours(1)))
        .withMessageContaining("no data for 3 s");
  }

  @Test
  void abandonsTheExportOfALiveNodeAfterTheExportTimeout() {
    assertThatIOException()
        .isThrownBy(() -> downloadSlowExport(200, Duration.ofSeconds(1)))
        .withMessageContaining("timed out");
  }

  private Path downloadSlowExport(int healthStatus, Duration exportTimeout)
      throws IOException, InterruptedException {
    return downloadExport(healthStatus, exportTimeout, IDLE_TIMEOUT.multipliedBy(3), Duration.ZERO);
  }

  private Path downloadExport(
      int healthStatus, Duration exportTimeout, Duration headDelay, Duration bodyDelay)
      throws IOException, InterruptedException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/health/live", exchange -> exchange.sendResponseHeaders(healthStatus, -1));
    server.createContext(
        "/v1/rollups",
        exchange -> {
          try (exchange) {
            Uninterruptibles.sleepUninterruptibly(headDelay);
            exchange.getResponseHeaders().set("Snapshot-Id", "1");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
            Uninterruptibles.sleepUninterruptibly(bodyDelay);
            exchange.getResponseBody().write("n\n1\n".getBytes(UTF_8));
          }
        });
    server.start();
    try {
      Path target = directory.resolve("export.csv");
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      new NodeClient(url, new ClientCredentials(null, null), IDLE_TIMEOUT, exportTimeout)
          .downloadRollup("totals", List.of(), 1, "", target);
      return target;
    } finally {
      server.stop(0);
    }
  }
}
