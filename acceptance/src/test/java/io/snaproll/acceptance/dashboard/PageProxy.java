package io.snaproll.acceptance.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * An HTTP proxy between the browser and one node that can delay, replace or drop the answers of
 * {@code POST /v1/queries} and of exports. It authenticates with the token of {@code upstream}.
 */
final class PageProxy implements AutoCloseable {
  /** Maps a request body and the node's answer to the response; null closes the connection. */
  interface Interceptor extends BiFunction<String, Response, Response> {}

  static final Interceptor PASS_THROUGH = (_, answer) -> answer;

  private final HttpServer server;
  private volatile ApiClient upstream;
  private volatile Interceptor interceptor = PASS_THROUGH;
  private volatile Interceptor exportInterceptor = PASS_THROUGH;
  private volatile boolean isRetrying = true;
  private volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

  PageProxy(ApiClient upstream) throws IOException {
    this.upstream = upstream;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  void setExportInterceptor(Interceptor exportInterceptor) {
    this.exportInterceptor = exportInterceptor;
  }

  /** From then on, the browser also gets the node's retryable refusals. */
  void setUpstream(ApiClient upstream) {
    isRetrying = false;
    this.upstream = upstream;
  }

  /** Delays every response of the API until {@link #resumeResponses}. */
  void pauseResponses() {
    resumption = new CompletableFuture<>();
  }

  void resumeResponses() {
    resumption.complete(null);
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().toString();
      String requestBody = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String method = exchange.getRequestMethod();
      Response response =
          isRetrying
              ? upstream.sendWithRetries(method, path, requestBody)
              : upstream.sendJson(method, path, requestBody, Waiting.DEFAULT_TIMEOUT);
      if (path.startsWith("/v1/")) {
        resumption.join();
      }
      if (path.equals("/v1/queries")) {
        response = interceptor.apply(requestBody, response);
      } else if (path.contains("format=csv")) {
        response = exportInterceptor.apply(requestBody, response);
      }
      if (response != null) {
        byte[] body = response.body().getBytes(UTF_8);
        exchange.getResponseHeaders().set("Content-Type", response.getHeader("Content-Type"));
        exchange.sendResponseHeaders(response.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  @Override
  public void close() {
    resumeResponses();
    server.stop(0);
  }
}
