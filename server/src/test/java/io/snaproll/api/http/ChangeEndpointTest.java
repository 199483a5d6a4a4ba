package io.snaproll.api.http;

import static io.snaproll.access.TestCredentials.createSeller;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ChangeEndpointTest {
  private ViewServer server;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = new ViewServer(directory);
  }

  @AfterEach
  void stopServer() throws Exception {
    try (ViewServer _ = server) {
      waitUntil(() -> server.node.getReservedBytes() == 0, TIMEOUT);
    }
  }

  @Test
  void changesAreTheDifferenceOfTwoAnswersForEveryKindOfView() throws Exception {
    Map<String, Integer> dimensionCountsByQuery =
        Map.ofEntries(
            Map.entry("totals?", 3),
            Map.entry("totals?seller_id=1&group_by=", 0),
            Map.entry("totals?group_by=seller_id,day&measures=row_count", 2),
            Map.entry("statistics?", 2),
            Map.entry("statistics?group_by=day", 1),
            Map.entry("labels?", 2),
            Map.entry("labels?group_by=seller_id&day.gte=2027-01-02", 1),
            Map.entry("busy_sellers?", 1),
            Map.entry("days?", 1),
            Map.entry("overall?", 0),
            Map.entry("leaders?", 2),
            Map.entry("visits?", 4),
            Map.entry("copies?", 2),
            Map.entry("copies?group_by=label", 1));
    Random random = new Random(1);
    List<Long> snapshotIds = new ArrayList<>(List.of(0L));
    for (int round = 0; round < 12; round++) {
      StringBuilder lines = new StringBuilder();
      for (int id = 0; id < 20; id++) {
        if (round == 11 || random.nextInt(12) == 0) {
          lines.append(server.formatDelete(id));
        } else if (id == round || random.nextInt(4) == 0) {
          lines.append(
              server.formatSale(
                  id,
                  random.nextInt(3),
                  choose(random, "null", "\"2027-01-01\"", "\"2027-01-02\"", "\"2027-03-09\""),
                  choose(random, "null", "\"\"", "\"é\\\"\"", "\"z\""),
                  choose(random, "null", "0", "-3", "7", "" + Long.MAX_VALUE)));
        }
      }
      for (int i = 0; i < 3; i++) {
        server.commitVisit(random.nextInt(12), random.nextInt(3), 1 + random.nextInt(3));
      }
      snapshotIds.add(server.node.commitLines(lines.toString()));
      long fromId = snapshotIds.get(Math.max(0, round - random.nextInt(3)));
      for (Map.Entry<String, Integer> query : dimensionCountsByQuery.entrySet()) {
        assertChanges(query.getKey(), query.getValue(), fromId, snapshotIds.getLast());
      }
    }
  }

  @Test
  void comparesViewsOfManyChunksThroughAFile() throws Exception {
    StringBuilder lines = new StringBuilder();
    for (int id = 0; id < 120_000; id++) {
      lines.append(server.formatSale(id, id / 3, "null", "\"" + id % 3 + "\"", "1"));
    }
    long fromId = server.node.commitLines(lines.toString());
    long toId =
        server.node.commitLines(
            server.formatDelete(0) + server.formatSale(119_999, 39_999, "null", "\"2\"", "5"));

    assertThat(getChanges(Caller.LOCAL, "totals?format=csv", fromId, toId).body())
        .isEqualTo(
            "day,label,seller_id,row_count,cents,_deleted\n,0,0,,,true\n,2,39999,1,5,false\n");
    assertThat(getChanges(Caller.LOCAL, "copies?format=csv", 0, toId).body()).hasLineCount(120_000);
  }

  @Test
  void aSellerGetsItsOwnChangesWithTextAsText() throws Exception {
    long toId =
        server.node.commitLines(
            server.formatSale(1, 1, "null", "\"=1,2\"", "5")
                + server.formatSale(2, 2, "null", "null", "6"));
    Caller seller = createSeller("seller_id=1");

    HttpResponse<String> response = getChanges(seller, "totals?format=csv", 0, toId);

    assertThat(response.body()).endsWith("_deleted\n,\"'=1,2\",1,1,5,false\n");
    assertThat(response.headers().firstValue("Snapshot-Id")).hasValue("" + toId);
    assertThat(getChanges(seller, "totals?seller_id=2", 0, toId).statusCode()).isEqualTo(403);
    assertThat(getChanges(seller, "copies?", 0, toId).statusCode()).isEqualTo(404);
    assertThat(server.readJson(seller, "/v1/views").get("views").values())
        .extracting(view -> view.get("name").asString())
        .containsExactly("totals", "statistics");
  }

  @Test
  void refusesInvalidRequestsByName() throws Exception {
    long id = server.commitSale(1, 1, 1);
    String range = "from_snapshot=0&to_snapshot=" + id;
    Map<String, String> detailsByTarget =
        Map.of(
            "totals/changes",
            "from_snapshot is required",
            "totals/changes?from_snapshot=0",
            "to_snapshot is required",
            "totals/changes?from_snapshot=x&to_snapshot=1",
            "is not a snapshot id",
            "totals/changes?from_snapshot=2&to_snapshot=1",
            "from_snapshot=2 is after",
            "totals/changes?from_snapshot=0&" + range,
            "from_snapshot is repeated",
            "totals/changes?l%69mit=1&" + range,
            "do not take limit",
            "visits/changes?offset=1&" + range,
            "do not take offset",
            "totals/changes?tag=a&" + range,
            "not tag",
            "labels/changes?group_by=day&" + range,
            "distinct count");
    for (Map.Entry<String, String> entry : detailsByTarget.entrySet()) {
      HttpResponse<String> response =
          server.send(Caller.LOCAL, "/v1/rollups/" + entry.getKey(), "");
      assertThat(response.body()).contains(entry.getValue());
      assertThat(response.statusCode()).isEqualTo(400);
    }
    assertThat(getChanges(Caller.LOCAL, "totals?", 0, id + 1_000).body()).contains("is ahead");
  }

  private void assertChanges(String query, int dimensionCount, long fromId, long toId)
      throws Exception {
    JsonNode newAnswer =
        server.readJson(Caller.LOCAL, "/v1/rollups/" + query + "&snapshot=" + toId);
    List<List<String>> newRows = listRows(newAnswer);
    List<List<String>> removedRows =
        listRows(server.readJson(Caller.LOCAL, "/v1/rollups/" + query + "&snapshot=" + fromId));
    List<List<String>> expectedRows = new ArrayList<>();
    for (List<String> row : newRows) {
      if (!removedRows.remove(row)) {
        row.add("false");
        expectedRows.add(row);
      }
    }
    for (List<String> row : removedRows) {
      List<String> key = row.subList(0, dimensionCount);
      if (row.size() == dimensionCount
          || newRows.stream().noneMatch(other -> other.subList(0, dimensionCount).equals(key))) {
        row.subList(dimensionCount, row.size()).replaceAll(_ -> "null");
        row.add("true");
        expectedRows.add(row);
      }
    }
    JsonNode changes = server.readJson(Caller.LOCAL, formatTarget(query, fromId, toId));
    assertThat(listRows(changes)).as(query).containsExactlyInAnyOrderElementsOf(expectedRows);
    assertThat(changes.get("columns").toString())
        .isEqualTo(newAnswer.get("columns").toString().replace("]", ",\"_deleted\"]"));
    assertThat(changes.get("snapshot_id").asLong()).isEqualTo(toId);
  }

  private static List<List<String>> listRows(JsonNode answer) {
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode row : answer.get("rows")) {
      rows.add(new ArrayList<>(row.valueStream().map(JsonNode::toString).toList()));
    }
    return rows;
  }

  private HttpResponse<String> getChanges(Caller caller, String query, long fromId, long toId)
      throws Exception {
    server.node.waitUntilVisible(server.node.getNode().getCluster().state().getLatest().id());
    return server.send(caller, formatTarget(query, fromId, toId), "");
  }

  private static String formatTarget(String query, long fromId, long toId) {
    return "/v1/rollups/%s&from_snapshot=%d&to_snapshot=%d"
        .formatted(query.replace("?", "/changes?"), fromId, toId);
  }

  private static String choose(Random random, String... values) {
    return values[random.nextInt(values.length)];
  }
}
