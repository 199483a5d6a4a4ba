package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Runs {@code deploy/haproxy.cfg} in front of three servers that refuse each request once. */
class LoadBalancerTest {
  private static final int FLOOD_CONNECTION_COUNT = 120;
  private static final Duration SLOW_RESPONSE_DURATION = Duration.ofMillis(100);

  private final Map<String, List<Integer>> portsByTarget = new ConcurrentHashMap<>();
  private final List<HttpsServer> servers = new ArrayList<>();
  private final AtomicInteger failedCheckCount = new AtomicInteger();
  private final AtomicInteger hangingCount = new AtomicInteger();
  private final CompletableFuture<?> testEnd = new CompletableFuture<>();
  private volatile int readinessStatus = 200;
  private volatile String livenessBody = "{\"status\":\"live\"}";

  @SuppressWarnings("NullAway.Init") // Set by startBalancer.
  private ClusterEndpoints endpoints;

  @SuppressWarnings("NullAway.Init") // Set by startBalancer.
  private LoadBalancer balancer;

  @Test
  void repeatsReadsButNoWritesWithAndWithoutReadyNodes() throws Exception {
    assumeTrue(ProcessGroup.isOnPath("haproxy"), "haproxy is not on the PATH");
    RunMonitor monitor = new RunMonitor();
    try (ProcessGroup processes = new ProcessGroup(monitor);
        ApiClient client = startBalancer(processes)) {
      assertOnlyReadsAreRepeated(client, "ready");

      readinessStatus = 503;
      monitor.requireWithin(
          Duration.ofMinutes(1), "the checks fail", () -> failedCheckCount.get() >= 20);
      assertOnlyReadsAreRepeated(client, "unready");

      livenessBody = "{\"status\":\"live\",\"phase\":\"restoring\"}";
      monitor.requireWithin(
          Duration.ofMinutes(1),
          "restoring nodes get no requests",
          () -> !client.isAnswered(0, "/health/live"));
    } finally {
      servers.forEach(server -> server.stop(0));
    }
  }

  @Test
  void abortsAKeyedUploadWhenItsNodeFailsTheChecks() throws Exception {
    assumeTrue(ProcessGroup.isOnPath("haproxy"), "haproxy is not on the PATH");
    try (ProcessGroup processes = new ProcessGroup(new RunMonitor());
        ApiClient client = startBalancer(processes)) {
      long startNanos = System.nanoTime();
      assertThat(client.postEvents(0, "key", new byte[46_000_000]).retryCount()).isPositive();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(ApiClient.ATTEMPT_TIMEOUT);
    } finally {
      testEnd.complete(null);
      servers.forEach(server -> server.stop(0));
    }
  }

  @Test
  void repeatsATileThatTimesOut() throws Exception {
    assumeTrue(ProcessGroup.isOnPath("haproxy"), "haproxy is not on the PATH");
    try (ProcessGroup processes = new ProcessGroup(new RunMonitor());
        ApiClient client = startBalancer(processes)) {
      String tile = "/v1/rollups/v?min_snapshot=1&hangs-once";
      assertThat(client.sendOnce("GET", tile, "")).isEqualTo(200);
      assertThat(portsByTarget.get(tile).subList(0, 2)).doesNotHaveDuplicates();
    } finally {
      testEnd.complete(null);
      servers.forEach(server -> server.stop(0));
    }
  }

  @Test
  void nodesThatCatchUpGetABoundedNumberOfReadsAndTheRestIsRefusedAtOnce() throws Exception {
    assumeTrue(ProcessGroup.isOnPath("haproxy"), "haproxy is not on the PATH");
    RunMonitor monitor = new RunMonitor();
    try (ProcessGroup processes = new ProcessGroup(monitor);
        ApiClient client = startBalancer(processes);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      livenessBody = "{\"status\":\"live\",\"phase\":\"catching_up\"}";
      readinessStatus = 503;
      monitor.requireWithin(
          Duration.ofMinutes(1), "the checks fail", () -> failedCheckCount.get() >= 20);
      monitor.requireWithin(
          Duration.ofMinutes(1),
          "HAProxy has no ready node",
          () ->
              balancer.readStatistic("tiles", "status").values().stream()
                  .allMatch(status -> status.startsWith("DOWN")));
      try {
        for (int index = 0; index < 600; index++) {
          String target = "/v1/rollups/v?hangs=" + index;
          var _ = executor.submit(() -> repeatUntilTestEnd(client, target));
        }
        monitor.requireWithin(
            Duration.ofMinutes(1),
            "HAProxy refuses a read without queueing it",
            () -> isRefusedAsOverload(client));
        monitor.requireWithin(
            Duration.ofMinutes(1), "the nodes get reads", () -> hangingCount.get() > 0);
        assertThat(hangingCount.get()).isLessThanOrEqualTo(64 * LoadBalancer.NODE_COUNT);
      } finally {
        testEnd.complete(null);
      }
    } finally {
      servers.forEach(server -> server.stop(0));
    }
  }

  @Test
  void queuesOnlyTheConnectionsOfASellerThatFloods() throws Exception {
    assumeTrue(ProcessGroup.isOnPath("haproxy"), "haproxy is not on the PATH");
    try (ProcessGroup processes = new ProcessGroup(new RunMonitor());
        ApiClient _ = startBalancer(processes)) {
      SellerTokens tokens = requireNonNull(endpoints.sellerTokens());
      RunMonitor monitor = processes.monitor;
      IntFunction<String> popularSellerTokens =
          index -> tokens.getToken(index % 3 == 0 ? 1 : index);
      for (IntFunction<String> tokensByIndex :
          List.of(popularSellerTokens, _ -> tokens.getAnalystToken(1))) {
        long endCount = countAnswers("tiles") + 15 * FLOOD_CONNECTION_COUNT;
        floodUntil(monitor, tokensByIndex, () -> countAnswers("tiles") > endCount);
        assertThat(countAnswers("flooding_reads")).isZero();
      }

      floodUntil(monitor, _ -> tokens.getToken(1), () -> countAnswers("flooding_reads") > 20);
    } finally {
      servers.forEach(server -> server.stop(0));
    }
  }

  private long countAnswers(String backendName) {
    return balancer.readAnswerCounts(backendName).values().stream().mapToLong(Long::valueOf).sum();
  }

  private void floodUntil(
      RunMonitor monitor, IntFunction<String> tokensByIndex, BooleanSupplier condition)
      throws InterruptedException {
    URI url = balancer.url().resolve("/v1/rollups/v?min_snapshot=1&slow");
    AtomicInteger requestCount = new AtomicInteger();
    try (HttpClient client =
            HttpClient.newBuilder().sslContext(endpoints.credentials().jdkContext()).build();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < FLOOD_CONNECTION_COUNT; index++) {
        var _ =
            executor.submit(
                () -> {
                  while (!executor.isShutdown()) {
                    String token = tokensByIndex.apply(requestCount.incrementAndGet());
                    var request =
                        HttpRequest.newBuilder(url).header("Authorization", "Bearer " + token);
                    client.send(request.build(), HttpResponse.BodyHandlers.discarding());
                  }
                  return null;
                });
      }
      try {
        monitor.requireWithin(Duration.ofMinutes(2), "the flood is answered", condition);
      } finally {
        executor.shutdownNow();
        client.shutdownNow();
      }
    }
  }

  private int repeatUntilTestEnd(ApiClient client, String target) throws InterruptedException {
    int status = 0;
    while (!testEnd.isDone()) {
      status = client.sendOnce("GET", target, "");
      Thread.sleep(100);
    }
    return status;
  }

  /** A read that waits in the queue gets its 503 only after 2 s. */
  private static boolean isRefusedAsOverload(ApiClient client) {
    long startNanos = System.nanoTime();
    return !client.isAnswered(0, "/health/live")
        && Duration.ofNanos(System.nanoTime() - startNanos).toMillis() < 1_000;
  }

  private void assertOnlyReadsAreRepeated(ApiClient client, String phase)
      throws InterruptedException {
    Map<String, String> methodsByRead =
        Map.of(
            "/v1/rollups/v?min_snapshot=1&",
            "GET",
            "/v1/rollups/v?format=csv&",
            "GET",
            "/v1/queries?",
            "POST",
            "/v1/sql?",
            "POST");
    for (var read : methodsByRead.entrySet()) {
      String target = read.getKey() + phase;
      String body = read.getValue().equals("POST") ? "{}" : "";
      assertThat(client.sendOnce(read.getValue(), target, body)).as(target).isEqualTo(200);
      assertThat(portsByTarget.get(target)).as(target).hasSize(2).doesNotHaveDuplicates();
    }
    String write = "/v1/events?" + phase;
    assertThat(client.sendOnce("POST", write, "{}")).isEqualTo(503);
    assertThat(portsByTarget.get(write)).hasSize(1);
  }

  private ApiClient startBalancer(ProcessGroup processes) throws Exception {
    LocalSecrets secrets = LocalSecrets.createFiles(processes);
    var tls =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    secrets.certificateFile().toFile(), secrets.keyFile().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    List<URI> urls = new ArrayList<>();
    while (urls.size() < LoadBalancer.NODE_COUNT) {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      HttpsServer server = HttpsServer.create(address, 0, "/", this::handleRequest);
      server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
      server.setExecutor(Thread::startVirtualThread);
      server.start();
      servers.add(server);
      urls.add(URI.create("https://127.0.0.1:" + server.getAddress().getPort()));
    }
    endpoints = secrets.createEndpoints(urls);
    // The JDK's first handshake can outlast a health check.
    try (ApiClient directClient = new ApiClient(urls, endpoints.credentials())) {
      processes.monitor.requireWithin(
          Duration.ofMinutes(1), "the servers are ready", directClient::areAllNodesReady);
    }
    var options = new BenchCluster.Options();
    options.firstPort = ReferenceServerTest.findFreePort();
    var cluster = new BenchCluster(endpoints, null, List.of(), secrets, null);
    // No machine has this many cores, so the test's process is not pinned.
    balancer =
        LoadBalancer.start(cluster, options, 9999, processes, new PrintWriter(new StringWriter()));
    return new ApiClient(List.of(balancer.url()), endpoints.credentials());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestHeaders().containsKey("Idempotency-Key")) {
        handleKeyedWrite(exchange);
        return;
      }
      exchange.getRequestBody().readAllBytes();
      if (exchange.getRequestURI().getPath().equals("/health/live")) {
        byte[] body = livenessBody.getBytes(UTF_8);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        return;
      }
      exchange.sendResponseHeaders(
          chooseStatus(exchange.getRequestURI().toString(), exchange.getLocalAddress().getPort()),
          -1);
    }
  }

  /** The first attempt is never read, and makes the checks fail. */
  private void handleKeyedWrite(HttpExchange exchange) throws IOException {
    if (readinessStatus == 200) {
      readinessStatus = 503;
      testEnd.join();
      return;
    }
    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
    exchange.getResponseHeaders().add("Snapshot-Id", "1");
    exchange.sendResponseHeaders(200, -1);
  }

  private int chooseStatus(String target, int port) {
    if (target.startsWith("/health/ready") && readinessStatus != 200) {
      failedCheckCount.incrementAndGet();
      return readinessStatus;
    }
    if (target.startsWith("/health/")) {
      return 200;
    }
    if (target.endsWith("slow")) {
      LockSupport.parkNanos(SLOW_RESPONSE_DURATION.toNanos());
      return 200;
    }
    if (target.contains("hangs=")) {
      hangingCount.incrementAndGet();
      testEnd.join();
      return 200;
    }
    List<Integer> ports = portsByTarget.computeIfAbsent(target, _ -> new CopyOnWriteArrayList<>());
    ports.add(port);
    if (target.endsWith("hangs-once") && ports.size() == 1) {
      testEnd.join();
    }
    return ports.size() == 1 ? 503 : 200;
  }
}
