package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import io.snaproll.common.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Answers by path and query, or else by path, as a schema registry would. */
final class FakeRegistry implements AutoCloseable {
  record Reference(String name, String subject, int version) {}

  private record Answer(int status, String body) {}

  private static final Answer NOT_FOUND = new Answer(404, "{\"error_code\":40403}");

  private final Map<String, Answer> answersByTarget = new ConcurrentHashMap<>();
  private final HttpServer server;

  FakeRegistry() throws IOException {
    this(HttpServer.create());
  }

  FakeRegistry(HttpServer server) throws IOException {
    this.server = server;
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            URI uri = exchange.getRequestURI();
            Answer answer =
                answersByTarget.getOrDefault(
                    uri.getPath() + "?" + uri.getQuery(),
                    answersByTarget.getOrDefault(uri.getPath(), NOT_FOUND));
            exchange.sendResponseHeaders(answer.status, 0);
            exchange.getResponseBody().write(answer.body.getBytes(UTF_8));
          }
        });
    server.start();
  }

  String getUrl() {
    return "%s://127.0.0.1:%d/"
        .formatted(server instanceof HttpsServer ? "https" : "http", server.getAddress().getPort());
  }

  SchemaRegistry createClient() {
    return new SchemaRegistry(Map.of(SchemaRegistry.URL_PROPERTY, getUrl()));
  }

  void putAnswer(String target, int status, String body) {
    answersByTarget.put(target, new Answer(status, body));
  }

  /** {@code schema} has single quotes in place of double ones. */
  void putSchema(String target, String subject, String schema, Reference... references) {
    Map<String, Object> answer =
        Map.of(
            "subject", subject,
            "schema", schema.replace('\'', '"'),
            "references", List.of(references));
    putAnswer(target, 200, Json.MAPPER.writeValueAsString(answer));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
