package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Waiting;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the time to the first render with an empty browser cache, and that of a refresh, on one
 * node that commits ten times a second. Runs only when named with {@code -Dtest}.
 */
class DashboardBenchmark {
  private static final int DAY_COUNT = 400;
  private static final int LOAD_COUNT = 3;
  private static final int RENDERS_PER_LOAD = 4;
  private static final int ORDERS_PER_REQUEST = 20_000;
  private static final List<String> CURRENCIES = List.of("USD", "USD", "EUR", "JPY");
  private static final List<String> PAGES =
      List.of(
          "?view=seller&seller=1&range=30",
          "?view=seller&seller=1&range=365",
          "?view=marketplace&range=30",
          "?view=marketplace&range=365",
          "?view=finance&range=all");

  private final SplittableRandom random = new SplittableRandom(1);
  private long orderCount;

  @ParameterizedTest
  @CsvSource({"200, 100000", "60000, 5000000"})
  void measureRendering(int sellerCount, int historyOrderCount) {
    try (Browser browser = new Browser();
        Cluster cluster =
            Cluster.builder("dashboard-benchmark")
                .addNode(Cluster.ALL_ROLES, "-Xmx4g")
                .startCluster();
        ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
      ApiClient client = cluster.getClient(0);
      long snapshotId = 0;
      while (orderCount < historyOrderCount) {
        snapshotId = commitOrders(client, generateOrders(sellerCount, ORDERS_PER_REQUEST));
      }
      client.queryRollup("seller_daily_revenue?group_by=currency&min_snapshot=" + snapshotId);
      var _ =
          writer.scheduleWithFixedDelay(
              () -> commitOrders(client, generateOrders(sellerCount, 20)),
              0,
              100,
              TimeUnit.MILLISECONDS);
      browser.resetTab();
      browser.addInitialScript(
          """
          window.renders = [];
          new PerformanceObserver((list) => renders.push(...list.getEntries()))
            .observe({type: "measure"});
          """);
      for (String page : PAGES) {
        System.out.printf(
            "%,d orders %s: %s%n",
            historyOrderCount, page, measurePage(browser, client.getUrl() + "/" + page));
      }
    }
  }

  private static String measurePage(Browser browser, String url) {
    List<Long> firstRenderMillis = new ArrayList<>();
    List<Long> refreshMillis = new ArrayList<>();
    for (int loadIndex = 0; loadIndex < LOAD_COUNT; loadIndex++) {
      browser.clearCache();
      browser.openUrl(url);
      Waiting.waitUntil(
          url + " is refreshed",
          () -> (Long) browser.runScript("return renders.length") >= RENDERS_PER_LOAD);
      firstRenderMillis.add(readMillis(browser, "renders[0].startTime + renders[0].duration"));
      for (int index = 1; index < RENDERS_PER_LOAD; index++) {
        refreshMillis.add(readMillis(browser, "renders[" + index + "].duration"));
      }
    }
    return "first render %s ms, refresh %s ms"
        .formatted(firstRenderMillis, refreshMillis.stream().sorted().toList());
  }

  private static long readMillis(Browser browser, String expression) {
    return (Long) browser.runScript("return Math.round(" + expression + ")");
  }

  /** Seller ids are log-uniform, so seller 1 has the most orders. */
  private String[] generateOrders(int sellerCount, int count) {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    String[] orders = new String[count];
    Arrays.setAll(
        orders,
        _ -> {
          int sellerId = (int) Math.pow(sellerCount, random.nextDouble());
          String time = today.minusDays(random.nextInt(DAY_COUNT)) + "T00:00:00Z";
          String currency = CURRENCIES.get((sellerId - 1) % CURRENCIES.size());
          return formatOrder(
              "o" + orderCount++, 1, sellerId, time, currency, random.nextLong(100, 9_000), 50);
        });
    return orders;
  }
}
