package io.snaproll.flink;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.apache.flink.table.data.RowData;

/**
 * The job's HTTP interface. Flink has no snapshots: the time at which the sources had emitted a
 * request stands in for the id, and is visible once every sink's watermark is beyond it.
 */
final class Gateway {
  private interface Handler {
    String computeReply(HttpExchange exchange) throws Exception;
  }

  private final JsonFactory jsonFactory = new JsonFactory();
  private final Callable<Long> checkpointSize;
  private long lastSnapshotId;

  Gateway(Callable<Long> checkpointSize) {
    this.checkpointSize = checkpointSize;
  }

  void listen(int port) throws IOException {
    // Otherwise each reply waits 40 ms for the delayed acknowledgement of its headers.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    addRoute(server, "/health/ready", _ -> "{}");
    addRoute(server, "/v1/events", exchange -> formatSnapshot(emitEvents(exchange)));
    addRoute(server, "/visible", _ -> formatSnapshot(Math.max(0, ChangeFileSink.findLowestWatermark()) - 1));
    addRoute(server, "/checkpoint", _ -> "{\"bytes\":" + checkpointSize.call() + "}");
    server.setExecutor(Executors.newCachedThreadPool(Thread.ofPlatform().name("gateway").factory()));
    server.start();
  }

  private static void addRoute(HttpServer server, String path, Handler handler) {
    server.createContext(
        path,
        exchange -> {
          int status = 200;
          String reply;
          try {
            reply = handler.computeReply(exchange);
          } catch (Exception e) {
            status = 400;
            reply = e.toString();
          }
          try (exchange) {
            byte[] bytes = reply.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
          }
        });
  }

  private static String formatSnapshot(long snapshotId) {
    return "{\"snapshot_id\":" + snapshotId + "}";
  }

  /** One request at a time, so a retry repeats the same upserts and changes nothing. */
  private synchronized long emitEvents(HttpExchange exchange) throws Exception {
    Map<String, List<RowData>> rowsByTable = new HashMap<>();
    try (JsonParser json = jsonFactory.createParser(exchange.getRequestBody().readAllBytes())) {
      while (json.nextToken() != null) {
        json.nextFieldName();
        String tableName = json.nextTextValue();
        QueueSource.Input input = QueueSource.INPUTS_BY_TABLE.get(tableName);
        if (input == null) {
          while (json.nextFieldName() != null) {
            json.nextToken();
          }
        } else {
          rowsByTable
              .computeIfAbsent(tableName, _ -> new ArrayList<>())
              .add(input.parser().parseRow(json));
        }
      }
    }
    CountDownLatch completion = new CountDownLatch(rowsByTable.size());
    rowsByTable.forEach(
        (tableName, rows) ->
            QueueSource.INPUTS_BY_TABLE
                .get(tableName)
                .batches()
                .add(new QueueSource.Batch(rows, completion)));
    completion.await();
    lastSnapshotId = Math.max(lastSnapshotId + 1, System.currentTimeMillis());
    return lastSnapshotId;
  }
}
