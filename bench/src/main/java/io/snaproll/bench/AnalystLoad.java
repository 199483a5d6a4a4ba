package io.snaproll.bench;

import static java.util.stream.Collectors.joining;

import java.net.URI;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Analysts who repeat expensive reads without a pause, each on one node. Only their outcomes are
 * counted. Used by the main thread.
 */
final class AnalystLoad implements AutoCloseable {
  private static final Duration REFUSAL_BACKOFF = Duration.ofMillis(20);
  private static final int SHORT_SCAN_SELLER_COUNT = 500;

  enum Operation {
    SCAN,
    SHORT_SCAN,
    EXPORT,
    SQL
  }

  /** The values of {@code --floods}. */
  enum Flood {
    SCANS(Operation.SCAN),
    SHORT_SCANS(Operation.SHORT_SCAN),
    EXPORTS(Operation.EXPORT),
    SQL(Operation.SQL),
    MIXED(Operation.values());

    @SuppressWarnings("ImmutableEnumChecker") // List.of
    final List<Operation> operations;

    Flood(Operation... operations) {
      this.operations = List.of(operations);
    }

    @Override
    public String toString() {
      return Main.formatLabel(this);
    }
  }

  private final Marketplace marketplace;
  private final List<ApiClient> clients = new ArrayList<>();
  private final Map<String, Long> countsByOutcome = new ConcurrentSkipListMap<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("analyst-", 0).daemon().factory());

  /** Starts the load. Each analyst has one open request for each of {@code operations}. */
  AnalystLoad(
      ClusterEndpoints endpoints,
      Marketplace marketplace,
      int analystCount,
      List<Operation> operations,
      RunMonitor monitor) {
    this.marketplace = marketplace;
    List<URI> urls = endpoints.servingUrls();
    SellerTokens tokens = endpoints.sellerTokens();
    for (int index = 0; index < analystCount; index++) {
      Credentials credentials =
          tokens == null
              ? endpoints.credentials()
              : endpoints
                  .credentials()
                  .withToken(tokens.issueRoleToken("analyst", "analyst-" + index));
      ApiClient client = new ApiClient(List.of(urls.get(index % urls.size())), credentials);
      clients.add(client);
      for (Operation operation : operations) {
        executor.execute(monitor.supervise(() -> repeatOperation(client, operation)));
      }
    }
  }

  /** The status is 0 for a request that timed out or whose connection broke. */
  String formatReport() {
    return "analysts' responses by status: " + countsByOutcome;
  }

  private void repeatOperation(ApiClient client, Operation operation) throws InterruptedException {
    SplittableRandom random = new SplittableRandom();
    while (!executor.isShutdown()) {
      // Half of the days or more, in a range that no cache has.
      var firstDay =
          LocalDate.ofEpochDay(
              marketplace.getFirstDay() + random.nextLong(marketplace.getDayCount() / 2 + 1L));
      String target = "/v1/rollups/" + Tile.VIEW_NAME + "?day.gte=" + firstDay;
      int status =
          switch (operation) {
            case SCAN ->
                client.sendOnce(
                    "GET",
                    target + "&group_by=seller_id,currency&order_by=-refund_cents&limit=10000",
                    "");
            case SHORT_SCAN ->
                client.sendOnce(
                    "GET", target + "&group_by=day,currency&seller_id=" + drawSellers(random), "");
            case EXPORT -> client.sendOnce("GET", target + "&format=csv", "");
            case SQL -> client.sendOnce("POST", "/v1/sql", formatSqlRequest(firstDay));
          };
      if (status >= 400 && status <= 405) {
        throw new RunFailedException(
            "an analyst's %s failed with status %d".formatted(Main.formatLabel(operation), status));
      }
      countsByOutcome.merge(Main.formatLabel(operation) + " " + status, 1L, Long::sum);
      if (status != 200) {
        Thread.sleep(REFUSAL_BACKOFF);
      }
    }
  }

  private String drawSellers(SplittableRandom random) {
    return random
        .ints(SHORT_SCAN_SELLER_COUNT)
        .map(_ -> marketplace.drawSellerId(random))
        .distinct()
        .mapToObj(Integer::toString)
        .collect(joining(","));
  }

  private static String formatSqlRequest(LocalDate firstDay) {
    String query =
        "SELECT seller_id, SUM(gross_cents) - SUM(refund_cents) FROM %s WHERE currency = 'USD' AND day >= '%s' GROUP BY 1 ORDER BY 2 DESC LIMIT 100"
            .formatted(Tile.VIEW_NAME, firstDay);
    return ApiClient.JSON.writeValueAsString(Map.of("query", query));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    clients.forEach(ApiClient::close);
  }
}
