package io.snaproll.node.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Secrets;
import io.snaproll.access.Tokens;
import io.snaproll.api.http.ApiRouter;
import io.snaproll.api.http.HttpServer;
import io.snaproll.lake.Member.Role;
import io.snaproll.node.Node;
import io.snaproll.node.QuerySample.SampledQueries;
import io.snaproll.runtime.Environment;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the readiness of a node that joins a busy cluster until the JIT has compiled the read
 * path. Interpreted, that path cannot take a share of the traffic, and the backlog then starves the
 * compiler. The node replays a {@link QuerySample} against a listener of its own on loopback, which
 * has the same authentication as the public one, but its own metrics and no TLS.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_DURATION = Duration.ofSeconds(10);
  private static final String LENGTH_PREFIX = "content-length: ";

  private final Node node;
  private final Supplier<ApiRouter> routerFactory;
  private final @Nullable Secrets secrets;
  private final Environment environment;

  private WarmUp(Node node, Supplier<ApiRouter> routerFactory, @Nullable Secrets secrets) {
    this.node = node;
    this.routerFactory = routerFactory;
    this.secrets = secrets;
    environment = node.getCluster().environment();
  }

  /** Keeps {@code node} from being ready until a thread of its own has warmed it up. */
  static void start(Node node, Supplier<ApiRouter> routerFactory, @Nullable Secrets secrets) {
    if (node.getCluster().self().hasRole(Role.SERVE)) {
      node.setWarmingUp(true);
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .start(new WarmUp(node, routerFactory, secrets)::run);
    }
  }

  private void run() {
    try {
      while (!node.isCurrent()) {
        Thread.sleep(POLL_INTERVAL);
      }
      SampledQueries sample = node.getQuerySample().fetchFromPeers();
      if (sample.queriesPerSecond() > 0) {
        replayQueries(sample);
      }
    } catch (IOException | InterruptedException e) {
      LOG.atWarn().addKeyValue("error", e.toString()).log("Skipping the warm-up");
    } finally {
      node.setWarmingUp(false);
    }
  }

  /**
   * Replays a second of the other node's traffic. One connection leaves the other processors to the
   * compiler.
   */
  private void replayQueries(SampledQueries sample) throws IOException {
    String headers = " HTTP/1.1\r\nHost: localhost\r\n" + formatAuthorization() + "\r\n";
    List<byte[]> requests =
        sample.queryTexts().stream()
            .map(text -> ("GET " + ApiRouter.ROLLUPS_PREFIX + text + headers).getBytes(ISO_8859_1))
            .toList();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    long startMillis = environment.monotonicMillis();
    int answeredCount = 0;
    try (HttpServer server = new HttpServer(routerFactory.get(), address, null, environment);
        Socket socket = new Socket(address.getAddress(), server.getPort())) {
      socket.setSoTimeout((int) MAX_DURATION.toMillis());
      BufferedReader responses =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      for (int i = 0;
          i < sample.queriesPerSecond()
              && environment.monotonicMillis() - startMillis < MAX_DURATION.toMillis();
          i++) {
        socket.getOutputStream().write(requests.get(i % requests.size()));
        answeredCount += skipResponse(responses) ? 1 : 0;
      }
    }
    LOG.atInfo()
        .addKeyValue("answered_count", answeredCount)
        .addKeyValue("duration_ms", environment.monotonicMillis() - startMillis)
        .log("Warmed up with the queries of another node");
  }

  private String formatAuthorization() {
    if (secrets == null) {
      return "";
    }
    Caller caller = new Caller(AccessRole.ANALYST, "warm-up", null);
    Instant expiryTime = Instant.now().plus(MAX_DURATION.multipliedBy(2));
    return "Authorization: Bearer " + new Tokens(secrets).issue(caller, null, expiryTime) + "\r\n";
  }

  /**
   * Returns whether the status is 200. Compiling an HTTP client would take longer than the rest.
   */
  private static boolean skipResponse(BufferedReader responses) throws IOException {
    boolean isAnswer = readLine(responses).startsWith("HTTP/1.1 200");
    long bodyLength = 0;
    for (String line = readLine(responses); !line.isEmpty(); line = readLine(responses)) {
      if (line.startsWith(LENGTH_PREFIX)) {
        bodyLength = Long.parseLong(line.substring(LENGTH_PREFIX.length()));
      }
    }
    if (responses.skip(bodyLength) < bodyLength) {
      throw new EOFException("the listener closed the connection");
    }
    return isAnswer;
  }

  private static String readLine(BufferedReader responses) throws IOException {
    String line = responses.readLine();
    if (line == null) {
      throw new EOFException("the listener closed the connection");
    }
    return line;
  }
}
