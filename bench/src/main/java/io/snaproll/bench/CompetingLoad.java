package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import io.netty.handler.ssl.SslContext;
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
 * Analysts who repeat scans, exports and SQL without a pause, and one seller who floods tiles. Only
 * their outcomes are counted. Used by the main thread.
 */
final class CompetingLoad implements AutoCloseable {
  private static final int ANALYST_COUNT = 8;
  private static final int FLOOD_CONNECTION_COUNT = 512;
  private static final Duration REFUSAL_BACKOFF = Duration.ofMillis(20);

  private enum Operation {
    SCAN,
    EXPORT,
    SQL
  }

  private final Marketplace marketplace;
  private final QueryLoad flood;
  private final List<ApiClient> clients = new ArrayList<>();
  private final Map<String, Long> countsByOutcome = new ConcurrentSkipListMap<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("analyst-", 0).daemon().factory());

  /** Starts the load. The seller offers {@code floodRate} tiles a second. */
  CompetingLoad(
      ClusterEndpoints endpoints, Marketplace marketplace, int floodRate, RunMonitor monitor)
      throws InterruptedException {
    this.marketplace = marketplace;
    var settings =
        new SessionGroup.Settings(
            new SingleSellerServer(endpoints, marketplace.getLeastReadSellerId()),
            marketplace,
            TileMix.SELLER_SERIES,
            SessionGroup.Routing.RANDOM,
            SessionGroup.Sampling.SPARSE,
            (_, _, _) -> {},
            monitor);
    flood = new QueryLoad(settings, 1, FLOOD_CONNECTION_COUNT, new SplittableRandom());
    flood.start(floodRate, Duration.ofDays(1), 0);
    for (int index = 0; index < ANALYST_COUNT; index++) {
      String token =
          requireNonNull(endpoints.sellerTokens()).issueRoleToken("analyst", "analyst-" + index);
      ApiClient client =
          new ApiClient(endpoints.servingUrls(), endpoints.credentials().withToken(token));
      clients.add(client);
      for (Operation operation : Operation.values()) {
        executor.execute(monitor.supervise(() -> repeatOperation(client, operation)));
      }
    }
  }

  String formatReport() {
    QueryStats stats = flood.takeStats();
    return "analysts' responses by status: %s; flood: %,d answered, %,d refused, %,d timed out or failed"
        .formatted(countsByOutcome, stats.answeredCount, stats.refusedCount, stats.failedCount);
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
    flood.cancel();
    flood.close();
  }

  private record SingleSellerServer(ClusterEndpoints endpoints, int sellerId)
      implements TileServer {
    @Override
    public List<URI> getTileUrls() {
      return endpoints.servingUrls();
    }

    @Override
    public SslContext getTlsContext() {
      return endpoints.credentials().http1Context();
    }

    @Override
    public TileConnection createConnection(URI tileUrl, ConnectionPool pool) {
      return new SerialConnection(pool, new HttpTileCodec(tileUrl, endpoints::chooseToken));
    }

    @Override
    public Tile substituteTile(Tile tile) {
      return new Tile(
          tile.type(), new int[] {sellerId}, tile.firstDay(), tile.lastDay(), tile.currency());
    }
  }
}
