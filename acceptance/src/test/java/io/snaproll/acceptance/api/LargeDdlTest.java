package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.upgrade.Release1Lake;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Starts on a lake with views of 950 OR terms, on which release 1 overflows its stack. */
class LargeDdlTest {
  @Test
  void everyNodeAppliesWhatOneAcceptedAlsoAfterARestart() {
    try (Cluster cluster =
        Cluster.builder("large-ddl")
            .setArchive(Release1Lake.DIRECTORY.resolve("deep-view.zip"))
            .addNodes(2)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      assertRows(client.queryRollup("kept"), "[[1,950]]");
      assertProblem(client.queryRollup("dropped"), 404);

      assertProblem(createView(client, 3, "wide", formatDisjunction(5_000)), 400, "limit of 2000");
      assertProblem(createView(client, 3, "deep", formatSum(5_000)), 400, "limit of 200 levels");
      createView(client, 3, "wide", formatDisjunction(950)).requireStatus(200);
      createView(client, 4, "deep", formatSum(200)).requireStatus(200);

      cluster.killAllNodes();
      cluster.startAllNodes();
      long snapshotId = commitOrders(client, formatOrder("951", 2, 1, 7));
      for (String view : List.of("kept", "wide", "deep")) {
        assertRows(
            cluster.getClient(1).queryRollup(view + "?min_snapshot=" + snapshotId), "[[1,957]]");
      }
      Launcher.Result result = cluster.runVerify();
      assertThat(result.exitCode()).as("%s", result).isZero();
    }
  }

  @Test
  void refusesMoreViewsThanTheShardCountAllows() {
    try (Cluster cluster =
        Cluster.builder("many-views")
            .addInitArguments("--shards", 1_024)
            .addNodes(1)
            .startCluster()) {
      String viewDdl =
          "CREATE MATERIALIZED VIEW NAME AS SELECT seller_id, COUNT(*) AS n FROM orders GROUP BY"
              + " 1;";
      String ddl =
          IntStream.range(0, 65)
              .mapToObj(index -> viewDdl.replace("NAME", "v" + index))
              .collect(joining());
      String body = "{\"base_version\":0,\"ddl\":\"%s\"}".formatted(ddl);

      assertProblem(
          cluster.getClient(0).sendWithRetries("POST", "/v1/schema", body),
          400,
          "limit of 64 views");
    }
  }

  @Test
  void refusesViewsThatAreTooLargeTogether() {
    try (Cluster cluster = Cluster.builder("large-views").addNodes(1).startCluster()) {
      ApiClient client = cluster.getClient(0);
      String viewDdl =
          "CREATE MATERIALIZED VIEW NAME AS SELECT seller_id, COUNT(*) AS n FROM orders WHERE"
              + " seller_id IN (%s1) GROUP BY 1;".formatted("1,".repeat(45_000));
      for (int i = 0; i < 4; i++) {
        Fixtures.changeSchema(client, viewDdl.replace("NAME", "v" + i));
      }
      String body =
          "{\"base_version\":%d,\"ddl\":\"%s\"}"
              .formatted(Fixtures.fetchSchemaVersion(client), viewDdl.replace("NAME", "v4"));

      assertProblem(client.sendWithRetries("POST", "/v1/schema", body), 400, "400000 tokens");
    }
  }

  @Test
  void refusesChecksThatAreTooLargeTogether() {
    try (Cluster cluster = Cluster.builder("large-checks").addNodes(1).startCluster()) {
      ApiClient client = cluster.getClient(0);
      String tableDdl =
          "CREATE TABLE NAME (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, CHECK (id IN (%s1))) WITH (version_column = \\u0027version\\u0027);"
              .formatted("1,".repeat(40_000));
      for (int i = 0; i < 2; i++) {
        Fixtures.changeSchema(client, tableDdl.replace("NAME", "t" + i));
      }
      String body =
          "{\"base_version\":%d,\"ddl\":\"%s\"}"
              .formatted(Fixtures.fetchSchemaVersion(client), tableDdl.replace("NAME", "t2"));

      assertProblem(client.sendWithRetries("POST", "/v1/schema", body), 400, "200000 tokens");
    }
  }

  private static String formatDisjunction(int termCount) {
    return IntStream.rangeClosed(1, termCount)
        .mapToObj(cents -> "amount_cents = " + cents)
        .collect(joining(" OR "));
  }

  private static String formatSum(int operatorCount) {
    return "amount_cents" + " + refund_cents".repeat(operatorCount) + " <= 950";
  }

  private static Response createView(
      ApiClient client, int baseVersion, String name, String condition) {
    String ddl =
        "CREATE MATERIALIZED VIEW %s AS SELECT seller_id, SUM(amount_cents) AS cents FROM orders WHERE %s GROUP BY 1"
            .formatted(name, condition);
    String body = "{\"base_version\":%d,\"ddl\":\"%s\"}".formatted(baseVersion, ddl);
    return client.sendWithRetries("POST", "/v1/schema", body);
  }
}
