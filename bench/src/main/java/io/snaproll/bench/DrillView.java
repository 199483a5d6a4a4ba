package io.snaproll.bench;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * A temporary view that multiplies each order of the normalized workload by a factor of its
 * currency. With the factor 1 it equals {@link Tile#VIEW_NAME}, which the model checks. No tile
 * reads it. Only the main thread may change it.
 */
final class DrillView {
  private static final String NAME = "drill_revenue";
  private static final String TABLE_DDL =
      """
      CREATE TABLE drill_factors (
        currency VARCHAR NOT NULL PRIMARY KEY, version BIGINT NOT NULL, factor BIGINT NOT NULL
      ) WITH (version_column = 'version');
      """;
  private static final String VIEW_DDL =
      """
      CREATE MATERIALIZED VIEW drill_revenue WITH (
        shard_column = 'seller_id', unit_column = 'currency',
        replicated_tables = 'drill_factors', restatement_budget = '10000'
      ) AS
      SELECT o.seller_id, o.currency, SUM(o.amount_cents * f.factor) AS gross_cents
      FROM orders o JOIN drill_factors f ON f.currency = o.currency
      WHERE o.status <> 'cancelled'
      GROUP BY 1, 2;
      """;

  private final ApiClient client;
  private final ClusterProbe probe;
  private int factorVersion;

  DrillView(ApiClient client, ClusterProbe probe) {
    this.client = client;
    this.probe = probe;
  }

  /** Returns once a tenth of the backfill is done. */
  void startBackfill(int factor) throws InterruptedException {
    changeSchema(TABLE_DDL);
    writeFactors(factor);
    changeSchema(VIEW_DDL);
    awaitView(
        "has begun its backfill",
        view -> hasState(view, "ready") || view.path("backfill_percent").asDouble(0) >= 10);
  }

  /** Changes every factor to 1, which no earlier one may be. */
  void startRestatement() throws InterruptedException {
    writeFactors(1);
    awaitView("is restating", view -> hasState(view, "restating"));
  }

  String fetchState() throws InterruptedException {
    return fetchView().path("state").asString("");
  }

  void awaitReadiness() throws InterruptedException {
    awaitView("is ready", view -> hasState(view, "ready"));
  }

  /** Compares all groups at one snapshot, and then drops the view and its table. */
  void compareAndDrop() throws InterruptedException {
    String options = "?format=csv&group_by=seller_id,currency&measures=gross_cents";
    ApiClient.Reply actual = client.query(0, "/v1/rollups/" + NAME + options, -1);
    String expectedTarget =
        "/v1/rollups/" + Tile.VIEW_NAME + options + "&snapshot=" + actual.snapshotId();
    AnswerChecker.requireEqualRows(
        NAME + " at snapshot " + actual.snapshotId(),
        client.query(0, expectedTarget, -1).body().lines().toList(),
        actual.body().lines().toList());
    changeSchema("DROP TABLE drill_factors CASCADE");
  }

  private void awaitView(String expectation, Predicate<JsonNode> condition)
      throws InterruptedException {
    probe.pollUntil(NAME + " " + expectation, () -> condition.test(fetchView()));
  }

  private JsonNode fetchView() throws InterruptedException {
    JsonNode views = client.callJson(0, "GET", "/v1/schema", "").path("views");
    return views
        .valueStream()
        .filter(view -> view.path("name").asString("").equals(NAME))
        .findFirst()
        .orElseThrow(() -> new RunFailedException("GET /v1/schema lacks the view " + NAME));
  }

  private static boolean hasState(JsonNode view, String state) {
    return view.path("state").asString("").equals(state);
  }

  private void writeFactors(int factor) throws InterruptedException {
    factorVersion++;
    StringBuilder body = new StringBuilder();
    for (String currency : Marketplace.CURRENCIES) {
      body.append(
          "{\"_table\":\"drill_factors\",\"currency\":\"%s\",\"version\":%d,\"factor\":%d}\n"
              .formatted(currency, factorVersion, factor));
    }
    client.postEvents(
        0, UUID.randomUUID().toString(), body.toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Returns once every node has the change, so that the next request may reach any of them. */
  private void changeSchema(String ddl) throws InterruptedException {
    long baseVersion = client.callJson(0, "GET", "/v1/schema", "").path("version").asLong();
    String body =
        ApiClient.JSON.writeValueAsString(Map.of("base_version", baseVersion, "ddl", ddl));
    client.callJson(0, "POST", "/v1/schema", body);
    for (int index = 0; index < client.getNodeUrls().size(); index++) {
      int nodeIndex = index;
      probe.pollUntil(
          "every node has schema version " + (baseVersion + 1),
          () -> {
            String schema = client.tryGet(nodeIndex, "/v1/schema");
            return schema != null
                && ApiClient.JSON.readTree(schema).path("version").asLong() > baseVersion;
          });
    }
  }
}
