package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Gives names to other tables, columns and views while a follower is paused. The requests wait in
 * its sockets, and so overtake the entries that it missed. Each table has an amount of its own, so
 * an answer shows which id its name was resolved to.
 */
class ReusedNameTest {
  private static final int REQUEST_COUNT = 4;
  private static final String EVENTS_PATH = "/v1/tables/prices/events";
  private static final String TABLE_DDL =
      "CREATE TABLE prices (id INT PRIMARY KEY, version INT NOT NULL, cents INT, fee INT)"
          + " WITH (version_column = \\u0027version\\u0027);";
  private static final String VIEWS_DDL =
      "CREATE VIEW total AS SELECT id, SUM(cents) AS amount FROM prices GROUP BY 1;"
          + "CREATE VIEW other AS SELECT id, SUM(fee) AS amount FROM prices GROUP BY 1;";
  private static final String LOADED_ROW = formatJson("{'id':2,'version':1}");

  private final SoftAssertions softly = new SoftAssertions();

  @Test
  void resumedFollowerResolvesEachNameAtTheSnapshotOfItsResponse() throws IOException {
    try (Cluster cluster = Cluster.builder("reused-name").addNodes(3).startCluster()) {
      Fixtures.changeSchema(cluster.getClient(0), TABLE_DDL + VIEWS_DDL);
      for (int cents = 100; cents <= 300; cents += 100) {
        String row = formatJson("{'id':1,'version':1,'cents':%d,'fee':7}", cents);
        checkChange(
            cluster,
            "DROP TABLE prices CASCADE;" + TABLE_DDL + VIEWS_DDL,
            row,
            "'cents','fee'],'rows':[[1,1,%d,7]]".formatted(cents),
            cents);
      }
      checkChange(
          cluster,
          "ALTER TABLE prices RENAME cents TO swapped; ALTER TABLE prices RENAME fee TO cents;"
              + "ALTER TABLE prices RENAME swapped TO fee;",
          "",
          "'fee','cents'],'rows':[[1,1,300,7]]",
          300);
      checkChange(
          cluster,
          "ALTER VIEW total RENAME TO swapped; ALTER VIEW other RENAME TO total;"
              + "ALTER VIEW swapped RENAME TO other;",
          "",
          "'fee','cents'],'rows':[[1,1,300,7]]",
          7);
    }
    softly.assertAll();
  }

  private void checkChange(
      Cluster cluster, String ddl, String row, String expectedLookup, int expectedAmount)
      throws IOException {
    cluster.waitUntilReady();
    waitUntil("a leader", () -> cluster.findLeader().isPresent());
    Node leader = cluster.findLeader().orElseThrow();
    Node follower = cluster.getNode(leader.equals(cluster.getNode(0)) ? 1 : 0);
    ApiClient client = leader.getClient();
    long loadedId = client.postEvents(EVENTS_PATH, LOADED_ROW).getSnapshotId();
    follower.getClient().queryRollup("total?min_snapshot=" + loadedId).requireStatus(200);

    follower.pauseProcess();
    Fixtures.changeSchema(client, ddl);
    long snapshotId = client.postEvents(EVENTS_PATH, row).getSnapshotId();
    String selector = "id=1&min_snapshot=" + snapshotId;
    String expectedRows = "'rows':[[1,%d]]".formatted(expectedAmount);
    Map<Socket, String> expectedByRead = new LinkedHashMap<>();
    List<Socket> loads = new ArrayList<>();
    for (int i = 0; i < REQUEST_COUNT; i++) {
      String headers =
          "Load-On-Conflict: fail\r\nLoad-Position: 0\r\nLoad-Id: %s\r\n"
              .formatted(UUID.randomUUID());
      loads.add(sendRequest(follower, "POST " + EVENTS_PATH, headers, LOADED_ROW));
      expectedByRead.put(
          sendRequest(follower, "GET /v1/tables/prices/rows?" + selector, "", ""), expectedLookup);
      expectedByRead.put(
          sendRequest(follower, "GET /v1/rollups/total?" + selector, "", ""), expectedRows);
      expectedByRead.put(
          sendRequest(follower, "GET /v1/rollups/total?format=csv&" + selector, "", ""),
          "id,amount\n1,%d\n".formatted(expectedAmount));
      String page = formatJson("{'min_snapshot':%d,'queries':['total?id=1']}", snapshotId);
      expectedByRead.put(sendRequest(follower, "POST /v1/queries", "", page), expectedRows);
      String select =
          formatJson("{'min_snapshot':%d,'query':'SELECT * FROM total WHERE id = 1'}", snapshotId);
      expectedByRead.put(sendRequest(follower, "POST /v1/sql", "", select), expectedRows);
    }
    follower.resumeProcess();

    for (Map.Entry<Socket, String> read : expectedByRead.entrySet()) {
      String response = readResponse(read.getKey());
      if (!isRetryable(response)) {
        softly.assertThat(response).as(ddl).contains(read.getValue().replace('\'', '"'));
      }
    }
    for (Socket load : loads) {
      String response = readResponse(load);
      if (!isRetryable(response)) {
        softly.assertThat(response).as(ddl).startsWith("HTTP/1.1 200");
        long latestId = client.postEvents(EVENTS_PATH, "").getSnapshotId();
        String path = "/v1/tables/prices/rows?id=2&min_snapshot=" + latestId;
        softly
            .assertThat(ApiClient.retryRequest(() -> client.getPath(path)).getRows())
            .as("the row of %s", response)
            .isEqualTo("[[2,1,null,null]]");
      }
    }
  }

  private static boolean isRetryable(String response) {
    return response.startsWith("HTTP/1.1 503") || response.startsWith("HTTP/1.1 429");
  }

  private static Socket sendRequest(Node node, String methodAndPath, String headers, String body)
      throws IOException {
    URI url = URI.create(node.getClient().getUrl());
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout((int) Waiting.DEFAULT_TIMEOUT.toMillis());
    String request =
        "%s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n%sContent-Length: %d\r\n\r\n%s"
            .formatted(methodAndPath, url.getAuthority(), headers, body.length(), body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static String readResponse(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
