package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Expiry, pins, tags and {@code as_of}. */
@Order(3)
class RetentionTest {
  private static final Duration RETENTION = Duration.ofSeconds(4);

  @AutoClose private static Cluster cluster;

  private final ApiClient client = cluster.getClient(0);
  private final long sellerId = allocateSellerId();
  private int version;

  @BeforeAll
  static void startCluster() {
    cluster =
        Cluster.builder("retention")
            .setReplicas("2")
            .setRetention(RETENTION)
            .enableFrequentMaintenance()
            .addNodes(3)
            .startCluster();
  }

  @Test
  void expiresASnapshotOnlyAfterTheRetention() {
    long startMillis = Waiting.getMonotonicMillis();
    long snapshotId = commitAmount(100);
    commitAmount(200);
    waitUntilExpired(snapshotId, 100);
    assertThat(Waiting.getMonotonicMillis() - startMillis)
        .isGreaterThanOrEqualTo(RETENTION.toMillis());

    assertProblem(
        querySellerTotal(client, sellerId, "snapshot=" + snapshotId), 410, "" + snapshotId);
    assertTotal(querySellerTotal(client, sellerId, "min_snapshot=" + snapshotId), 1, 200);
    assertProblem(
        sendJson("POST", "/v1/pins", "{'snapshot_id':" + snapshotId + ",'ttl_seconds':60}"), 410);
  }

  @Test
  void holdsASnapshotUntilItsLastPinIsDeleted() {
    long committedSnapshotId = commitAmount(100);
    Response pin = sendJson("POST", "/v1/pins", "{'ttl_seconds':600}").requireStatus(201);
    long snapshotId = pin.getSnapshotId();
    assertThat(snapshotId).isGreaterThanOrEqualTo(committedSnapshotId);
    assertThat(Instant.parse(pin.getField("expires_at").stringValue()))
        .isBetween(Instant.now().plusSeconds(400), Instant.now().plusSeconds(601));
    waitUntilExpired(commitAmount(200), 200);
    assertAmountOnEveryNode("snapshot=" + snapshotId, 100);

    Response secondPin =
        sendJson("POST", "/v1/pins", "{'snapshot_id':" + snapshotId + ",'ttl_seconds':600}");
    assertThat(secondPin.requireStatus(201).getSnapshotId()).isEqualTo(snapshotId);
    sendJson("DELETE", getPinPath(pin), "").requireStatus(204);
    assertProblem(sendJson("PUT", getPinPath(pin), "{'ttl_seconds':600}"), 404);
    waitUntilExpired(commitAmount(300), 300);
    assertAmountOnEveryNode("snapshot=" + snapshotId, 100);

    sendJson("DELETE", getPinPath(secondPin), "").requireStatus(204);
    waitUntilExpired(snapshotId, 100);
  }

  @Test
  void releasesAPinAfterItsTimeToLiveUnlessItIsRenewed() {
    commitAmount(100);
    Response renewedPin = sendJson("POST", "/v1/pins", "{'ttl_seconds':10}");
    sendJson("PUT", getPinPath(renewedPin), "{'ttl_seconds':600}").requireStatus(200);
    commitAmount(200);
    Response lapsingPin = sendJson("POST", "/v1/pins", "{'ttl_seconds':10}");
    commitAmount(300);

    waitUntilExpired(lapsingPin.getSnapshotId(), 200);
    assertThat(Instant.now())
        .isAfter(Instant.parse(lapsingPin.getField("expires_at").stringValue()));
    assertAmountOnEveryNode("snapshot=" + renewedPin.getSnapshotId(), 100);
  }

  @Test
  void holdsATaggedSnapshotUntilTheTagIsDeleted() {
    long snapshotId = commitAmount(100);
    String body = "{'snapshot_id':" + snapshotId + "}";
    sendJson("PUT", "/v1/tags/q1-close", body).requireStatus(201);
    assertAmountOnEveryNode("tag=q1-close", 100);
    sendJson("PUT", "/v1/tags/q1-close", body).requireStatus(200);
    long laterSnapshotId = commitAmount(200);
    assertProblem(
        sendJson("PUT", "/v1/tags/q1-close", "{'snapshot_id':" + laterSnapshotId + "}"),
        409,
        "q1-close");
    assertThat(client.getPath("/v1/tags").requireStatus(200).body())
        .contains("q1-close", "" + snapshotId);

    waitUntilExpired(laterSnapshotId, 200);
    assertAmountOnEveryNode("tag=q1-close", 100);
    assertAmountOnEveryNode("snapshot=" + snapshotId, 100);
    assertThat(querySellerTotal(client, sellerId, "tag=q1-close").getSnapshotId())
        .isEqualTo(snapshotId);

    sendJson("DELETE", "/v1/tags/q1-close", "").requireStatus(204);
    waitUntilExpired(snapshotId, 100);
    assertProblem(querySellerTotal(client, sellerId, "tag=q1-close"), 404, "q1-close");
    assertThat(client.getPath("/v1/tags").body()).doesNotContain("q1-close");
  }

  @Test
  void rejectsInvalidPinAndTagRequests() {
    assertProblem(sendJson("POST", "/v1/pins", "{'ttl_seconds':-1}"), 400, "ttl_seconds", "-1");
    assertProblem(
        sendJson("POST", "/v1/pins", "{'ttl_seconds':60,'snapshot_id':'x'}"), 400, "snapshot_id");
    assertProblem(sendJson("POST", "/v1/pins", "{"), 400);
    assertProblem(sendJson("PUT", "/v1/tags/bad", "{'snapshot_id':1.5}"), 400, "snapshot_id");
    String future = formatJson("{'snapshot_id':999999999}");
    assertThat(client.sendJson("PUT", "/v1/tags/future", future, Waiting.DEFAULT_TIMEOUT).status())
        .isIn(400, 404, 422, 503);
    assertProblem(client.getPath("/v1/snapshots?as_of=yesterday"), 400, "as_of", "yesterday");
    assertProblem(client.getPath("/v1/snapshots?as_of=2001-01-01T00:00:00Z"), 404, "as_of");
  }

  @Test
  void findsTheLastSnapshotCommittedAtOrBeforeATimeEvenAfterExpiry() {
    commitAmount(100);
    Response answer = querySellerTotal(client, sellerId, "snapshot=" + commitAmount(200));
    long snapshotId = answer.getSnapshotId();
    Instant committedAt = Instant.parse(answer.getField("committed_at").stringValue());
    long laterSnapshotId = commitAmount(300);

    Response found = client.getPath("/v1/snapshots?as_of=" + committedAt);
    assertThat(found.getSnapshotId()).isGreaterThanOrEqualTo(snapshotId);
    assertThat(Instant.parse(found.getField("committed_at").stringValue())).isEqualTo(committedAt);
    assertThat(client.getPath("/v1/snapshots?as_of=" + committedAt.minusMillis(1)).getSnapshotId())
        .isLessThan(snapshotId);
    assertThat(
            cluster
                .getClient(2)
                .getPath("/v1/snapshots?as_of=" + Instant.now().truncatedTo(ChronoUnit.MICROS))
                .getSnapshotId())
        .isGreaterThanOrEqualTo(laterSnapshotId);

    waitUntilExpired(snapshotId, 200);
    assertThat(client.getPath("/v1/snapshots?as_of=" + committedAt).body()).isEqualTo(found.body());
  }

  private long commitAmount(long amountCents) {
    return commitOrders(client, formatOrder("order-" + sellerId, ++version, sellerId, amountCents));
  }

  /** Supersedes {@code snapshotId}, then waits for a 410; every answer before it must be right. */
  private void waitUntilExpired(long snapshotId, long amountCents) {
    commitOrders(client, formatDelete("barrier", 1));
    Waiting.waitUntil(
        "snapshot=" + snapshotId + " expires",
        () -> {
          Response response = querySellerTotal(client, sellerId, "snapshot=" + snapshotId);
          if (response.status() != 410) {
            assertTotal(response, 1, amountCents);
          }
          return response.status() == 410;
        });
  }

  private void assertAmountOnEveryNode(String selector, long amountCents) {
    for (Node node : cluster.getNodes().reversed()) {
      assertTotal(querySellerTotal(node.getClient(), sellerId, selector), 1, amountCents);
    }
  }

  private Response sendJson(String method, String path, String body) {
    return client.sendWithRetries(method, path, body.replace('\'', '"'));
  }

  private static String getPinPath(Response pin) {
    return "/v1/pins/" + pin.getField("pin_id").asString();
  }
}
