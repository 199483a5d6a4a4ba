package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaggingSchemaTest {
  private static final String DDL =
      "CREATE MATERIALIZED VIEW added AS SELECT seller_id, COUNT(*) AS n FROM orders GROUP BY 1";

  /** The requests wait in the paused node's sockets, and so overtake the entries that it missed. */
  @Test
  void resumedNodeDoesNotDenyAViewThatWasAddedDuringItsPause() throws IOException {
    try (Cluster cluster =
        Cluster.builder("lagging-schema").addNodes(1).addNode("serve").startCluster()) {
      ApiClient client = cluster.getClient(0);
      Node lagging = cluster.getNode(1);
      assertThat(readResponses(sendQueries(lagging, "added")))
          .allSatisfy(response -> assertThat(response).startsWith("HTTP/1.1 404"));

      lagging.pauseProcess();
      client
          .sendWithRetries("POST", "/v1/schema", formatJson("{'base_version':0,'ddl':'%s'}", DDL))
          .requireStatus(200);
      client.queryRollup("added").requireStatus(200);
      List<Socket> sockets = sendQueries(lagging, "added");
      lagging.resumeProcess();

      assertThat(readResponses(sockets))
          .allSatisfy(response -> assertThat(response).containsPattern("^HTTP/1.1 (200|503)"));
    }
  }

  @Test
  void resumedNodeDoesNotDenyTheViewOnPostgresConnections() throws IOException {
    try (Cluster cluster =
        Cluster.builder("lagging-sql-schema").addNodes(1).addNode("serve").startCluster()) {
      ApiClient client = cluster.getClient(0);
      Node lagging = cluster.getNode(1);
      assertThat(readResponses(sendSelects(openSessions(lagging))))
          .allSatisfy(response -> assertThat(response).contains("C42P01"));
      List<Socket> sessions = openSessions(lagging);

      lagging.pauseProcess();
      client
          .sendWithRetries("POST", "/v1/schema", formatJson("{'base_version':0,'ddl':'%s'}", DDL))
          .requireStatus(200);
      client.queryRollup("added").requireStatus(200);
      sendSelects(sessions);
      lagging.resumeProcess();

      assertThat(readResponses(sessions))
          .allSatisfy(response -> assertThat(response).containsPattern("SELECT 0|C55000"));
    }
  }

  /** Returns PostgreSQL connections that have received ReadyForQuery. */
  private static List<Socket> openSessions(Node node) throws IOException {
    URI url = URI.create(node.getClient().getUrl());
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      Socket socket = new Socket(url.getHost(), url.getPort() + 2);
      socket.setSoTimeout((int) Waiting.DEFAULT_TIMEOUT.toMillis());
      sendMessage(socket, "", "\0\3\0\0user\0u\0database\0snaproll\0\0");
      DataInputStream input = new DataInputStream(socket.getInputStream());
      for (int type = 0; type != 'Z'; input.skipNBytes(input.readInt() - Integer.BYTES)) {
        type = input.readByte();
      }
      sockets.add(socket);
    }
    return sockets;
  }

  /** Sends Query and Terminate. */
  private static List<Socket> sendSelects(List<Socket> sockets) throws IOException {
    for (Socket socket : sockets) {
      sendMessage(socket, "Q", "SELECT * FROM added\0");
      sendMessage(socket, "X", "");
    }
    return sockets;
  }

  private static void sendMessage(Socket socket, String type, String body) throws IOException {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    output.writeBytes(type);
    output.writeInt(Integer.BYTES + body.length());
    output.writeBytes(body);
    output.flush();
  }

  private static List<Socket> sendQueries(Node node, String viewName) throws IOException {
    return List.of(
        sendRequest(node, "GET /v1/rollups/" + viewName, ""),
        sendRequest(node, "POST /v1/queries", formatJson("{'queries':['%s']}", viewName)),
        sendRequest(node, "POST /v1/sql", formatJson("{'query':'SELECT * FROM %s'}", viewName)));
  }

  private static Socket sendRequest(Node node, String methodAndPath, String body)
      throws IOException {
    URI url = URI.create(node.getClient().getUrl());
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout((int) Waiting.DEFAULT_TIMEOUT.toMillis());
    String request =
        String.join(
            "\r\n",
            methodAndPath + " HTTP/1.1",
            "Host: " + url.getAuthority(),
            "Connection: close",
            "Content-Type: application/json",
            "Content-Length: " + body.length(),
            "",
            body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static List<String> readResponses(List<Socket> sockets) throws IOException {
    List<String> responses = new ArrayList<>();
    for (Socket socket : sockets) {
      try (socket) {
        responses.add(new String(socket.getInputStream().readAllBytes(), UTF_8));
      }
    }
    return responses;
  }
}
