package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.model.Event;
import io.snaproll.acceptance.model.Marketplace;
import io.snaproll.acceptance.model.Marketplace.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/**
 * Every answer to a seller's token equals the answer of a lake that never had another seller's
 * rows. An admin and a rival send each query just before, so that a cache has their answer if it
 * can.
 */
class SellerIsolationTest {
  private static final long SEED = Long.getLong("snaproll.isolation.seed", 1);
  private static final int SELLER_ID = 3;
  private static final int RIVAL_ID = 4;
  private static final int SELLER_COUNT = 8;
  private static final int KEY_COUNT = 1_500;
  private static final long START_SECOND = Instant.parse("2027-01-01T00:00:00Z").getEpochSecond();

  private final SplittableRandom random = new SplittableRandom(SEED);
  private long version;

  /** One replica sends most reads to another node; with all, they are answered inline. */
  @ParameterizedTest
  @ValueSource(strings = {"1", "all"})
  void aSellerSeesALakeWithOnlyItsRows(String replicas) throws IOException {
    Path secretFile = Launcher.createRunDirectory("isolation-secret").resolve("secret");
    Files.writeString(secretFile, "isolation".repeat(4));
    String sellerToken = createSellerToken(secretFile, SELLER_ID);
    String rivalToken = createSellerToken(secretFile, RIVAL_ID);
    try (Cluster shared =
            Cluster.builder("isolation")
                .setReplicas(replicas)
                .setSecretFile(secretFile)
                .addNodes(2)
                .startCluster();
        Cluster reference = Cluster.builder("isolation-reference").addNodes(1).startCluster()) {
      for (int round = 0; round < 4; round++) {
        ApiClient admin = shared.getClient(round % 2);
        List<Event> events = generateEvents();
        long sharedId = commitTagged(admin, events, round);
        long referenceId =
            commitTagged(
                reference.getClient(0),
                events.stream().map(SellerIsolationTest::deleteForeignRow).toList(),
                round);
        try (ApiClient seller = new ApiClient(admin.getUrl(), sellerToken);
            ApiClient rival = new ApiClient(admin.getUrl(), rivalToken)) {
          int nonEmptyCount = 0;
          for (int i = 0; i < 100; i++) {
            Request request = generateRequest(round);
            for (ApiClient other : List.of(admin, admin, rival, rival)) {
              request.send(other, sharedId);
            }
            String expected = describe(request.send(reference.getClient(0), referenceId));
            assertThat(describe(request.send(seller, sharedId)))
                .as("seed=%d %s", SEED, request)
                .isEqualTo(expected);
            nonEmptyCount += expected.matches("(?s)200 .*(\\[\\[|\\n.+\\n).*") ? 1 : 0;
            String foreign =
                generateQuery() + "&seller_id=" + pick(RIVAL_ID, SELLER_ID + "," + RIVAL_ID, 999);
            Request forbidden =
                new Request(
                    List.of(generateValidQuery(), foreign).subList(random.nextInt(2), 2),
                    null,
                    false);
            assertProblem(forbidden.send(seller, sharedId), 403, "seller_id=" + SELLER_ID);
          }
          assertThat(nonEmptyCount).isGreaterThan(40);
        }
      }
    }
  }

  /** A single query is sent as a GET request, and several as a page. */
  private record Request(List<String> queries, String tag, boolean isCsv) {
    Response send(ApiClient client, long minSnapshotId) {
      if (queries.size() == 1) {
        return client.queryRollup(
            queries.getFirst()
                + "&min_snapshot="
                + minSnapshotId
                + (tag == null ? "" : "&tag=" + tag)
                + (isCsv ? "&format=csv" : ""));
      }
      return client.sendWithRetries(
          "POST",
          "/v1/queries",
          "{\"min_snapshot\":%d,\"tag\":%s,\"queries\":[\"%s\"]}"
              .formatted(
                  minSnapshotId,
                  tag == null ? null : '"' + tag + '"',
                  String.join("\",\"", queries)));
    }
  }

  /** Keys repeat, so rows move between sellers. */
  private List<Event> generateEvents() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < KEY_COUNT; i++) {
      Table table = pick(Table.values());
      Event.Row row =
          new Event.Row(
              random.nextInt(SELLER_COUNT),
              START_SECOND + random.nextInt(9 * 86_400),
              random.nextInt(Marketplace.CURRENCIES.size()),
              table == Table.ORDERS ? 0 : random.nextInt(Marketplace.REASONS.size()),
              random.nextInt(10) == 0,
              random.nextInt(100_000),
              table == Table.ORDERS ? random.nextInt(100) : 0);
      events.add(
          new Event(
              table, random.nextInt(KEY_COUNT), ++version, random.nextInt(10) == 0 ? null : row));
    }
    return events;
  }

  private static Event deleteForeignRow(Event event) {
    return event.row() == null || event.row().sellerId() == SELLER_ID
        ? event
        : new Event(event.table(), event.key(), event.version(), null);
  }

  private static long commitTagged(ApiClient client, List<Event> events, int round) {
    client.postEvents("/v1/events", Event.formatJsonLines(events)).requireStatus(200);
    long snapshotId = client.sendWithRetries("PUT", "/v1/tags/round-" + round, "").getSnapshotId();
    // The entry that created the tag follows the tagged snapshot.
    return snapshotId + 1;
  }

  private Request generateRequest(int round) {
    List<String> queries =
        random.nextInt(4) == 0
            ? List.of(generateQuery(), generateValidQuery())
            : List.of(generateQuery());
    return new Request(
        queries,
        random.nextInt(3) == 0 ? "round-" + random.nextInt(round + 1) : null,
        random.nextInt(4) == 0);
  }

  private String generateValidQuery() {
    return pick("seller_daily_revenue", "seller_daily_refunds") + "?group_by=currency";
  }

  /** Some queries add currencies together, and must fail in the same way. */
  private String generateQuery() {
    boolean readsRefunds = random.nextBoolean();
    List<String> dimensions =
        readsRefunds
            ? List.of("seller_id", "day", "currency", "reason")
            : List.of("seller_id", "day", "currency");
    return (readsRefunds ? "seller_daily_refunds" : "seller_daily_revenue")
        + "?group_by="
        + dimensions.stream().filter(_ -> random.nextBoolean()).collect(Collectors.joining(","))
        + pick(
            "",
            "",
            "",
            "&seller_id=" + SELLER_ID,
            "&seller_id.is_null=false",
            "&seller_id.gte=" + random.nextInt(6),
            "&seller%5Fid.lt=" + random.nextInt(2, 9))
        + pick("", "&currency=USD", "&currency=USD", "&currency=USD&currency=EUR")
        + pick("", "&day.gte=2027-01-0" + random.nextInt(1, 10), "&day=2027-01-02,2027-01-05")
        + pick(
            "", "&order_by=-refund_cents", "&order_by=-refund_cents&limit=" + random.nextInt(1, 4));
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Returns everything of a response but the snapshot, which differs between the lakes. */
  private static String describe(Response response) {
    return response.status()
        + " "
        + (response.getHeader("Content-Type").startsWith("text/csv")
            ? response.body()
            : ((ObjectNode) response.parseJson())
                .without(List.of("snapshot_id", "committed_at", "staleness_ms")));
  }
}
