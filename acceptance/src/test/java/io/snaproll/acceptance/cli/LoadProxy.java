package io.snaproll.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Distributes the requests of one load over some nodes. It refuses those beyond {@code
 * lastPosition}, and drops the reply to the commit of {@code lostReplyPosition}.
 */
final class LoadProxy implements AutoCloseable {
  private final HttpServer server;
  private final List<ApiClient> nodes;
  private volatile int lastPosition;
  private final int lostReplyPosition;
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile String headerNamePattern = "Load-.*|Content-type";
  private volatile boolean hasCommittedLastPosition;
  private volatile @Nullable Supplier<Response> lastRefusedRequest;

  LoadProxy(List<ApiClient> nodes, int lastPosition, int lostReplyPosition) throws IOException {
    this.nodes = nodes;
    this.lastPosition = lastPosition;
    this.lostReplyPosition = lostReplyPosition;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::forwardRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  boolean hasCommittedLastPosition() {
    return hasCommittedLastPosition;
  }

  boolean hasRefusedRequest() {
    return lastRefusedRequest != null;
  }

  /** Forwards it late, as a paused node would read it. */
  Response sendLastRefusedRequest() {
    return requireNonNull(lastRefusedRequest).get();
  }

  /** The nodes then act like those of release 3, which do not know that header. */
  void dropConflictHeader() {
    headerNamePattern = "Load-(?!on-conflict).*|Content-type";
  }

  void acceptAllPositions() {
    lastPosition = Integer.MAX_VALUE;
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] requestBody = exchange.getRequestBody().readAllBytes();
      String header = exchange.getRequestHeaders().getFirst("Load-Position");
      int position = header == null ? -1 : Integer.parseInt(header);
      Supplier<Response> request =
          () ->
              nodes
                  .get(requestCount.getAndIncrement() % nodes.size())
                  .sendRequest(
                      exchange.getRequestMethod(),
                      exchange.getRequestURI().toString(),
                      BodyPublishers.ofByteArray(requestBody),
                      Maps.transformValues(
                          Maps.filterKeys(
                              exchange.getRequestHeaders(),
                              name -> name.matches(headerNamePattern)),
                          List::getFirst),
                      Waiting.DEFAULT_TIMEOUT);
      if (position > lastPosition) {
        lastRefusedRequest = request;
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      Response response = request.get();
      if (response.status() == 200 && position == lastPosition) {
        hasCommittedLastPosition = true;
      }
      if (response.status() != 200 || position != lostReplyPosition) {
        byte[] body = response.body().getBytes(UTF_8);
        exchange.sendResponseHeaders(response.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
