package io.snaproll.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.UnaryOperator;

/** An HTTP proxy in front of one node that rewrites the CSV export of one view. */
public final class TamperingProxy implements AutoCloseable {
  private final HttpServer server;
  private final ApiClient upstream;
  private final String viewName;
  private final UnaryOperator<String> csvRewriter;

  public TamperingProxy(ApiClient upstream, UnaryOperator<String> csvRewriter) throws IOException {
    this(upstream, "seller_daily_revenue", csvRewriter);
  }

  public TamperingProxy(ApiClient upstream, String viewName, UnaryOperator<String> csvRewriter)
      throws IOException {
    this.viewName = viewName;
    this.upstream = upstream;
    this.csvRewriter = csvRewriter;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().toString();
      String requestBody = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      Response response = upstream.sendWithRetries(exchange.getRequestMethod(), path, requestBody);
      boolean isExport = path.contains(viewName) && path.contains("format=csv");
      byte[] body =
          (isExport ? csvRewriter.apply(response.body()) : response.body()).getBytes(UTF_8);
      for (String name : List.of("Content-Type", "Snapshot-Id")) {
        response
            .headers()
            .firstValue(name)
            .ifPresent(value -> exchange.getResponseHeaders().set(name, value));
      }
      exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
