package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.dashboard.SchemaChanges.applyDdl;
import static io.snaproll.acceptance.dashboard.SchemaChanges.replaceView;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** A day's orders are all reachable, at the snapshot of its figure, and add up to it. */
class DashboardOrdersTest {
  private static final String REVENUE = "seller_daily_revenue";
  private static final String PICKERS = "&currency=USD&range=custom&from=2026-03-01&to=2026-03-31";
  private static final String MARCH_NOON = "2026-03-16T12:00:00Z";
  private static final String ROWS = "#order-table tbody tr";
  private static final String COUNT_DAY_LINKS =
      "return document.querySelectorAll('#day-table a').length";
  private static final String SELLER_42_ROWS =
      """
      Total of 2 $44.99 $5.00 $39.99
      a 00:00:00 $19.99 $5.00 $14.99
      b 23:59:59 $25.00 $0.00 $25.00\
      """;

  @AutoClose private static Browser browser;
  @AutoClose private static Cluster cluster;
  private static ApiClient admin;
  private static String seller42Token;
  private static String seller43Token;
  private static String seller44Token;

  @BeforeAll
  static void startCluster() throws IOException {
    browser = new Browser();
    Path secretFile = Launcher.createRunDirectory("orders-secret").resolve("secret");
    Files.writeString(secretFile, "orders".repeat(8));
    cluster =
        Cluster.builder("dashboard-orders")
            .setSecretFile(secretFile)
            .setRetention(Duration.ofSeconds(20))
            .addNodes(1)
            .startCluster();
    admin = cluster.getClient(0);
    seller42Token = createSellerToken(secretFile, 42);
    seller43Token = createSellerToken(secretFile, 43);
    seller44Token = createSellerToken(secretFile, 44);
    commitOrders(
        admin,
        formatOrder("a", 1, 42, "2026-03-16T00:00:00Z", "USD", 1_999, 500),
        formatOrder("b", 1, 42, "2026-03-16T23:59:59.999999Z", "USD", 2_500, 0),
        formatOrder("c", 1, 42, MARCH_NOON, "USD", 10_000, 0).replace("placed", "cancelled"),
        formatOrder("next-day", 1, 42, "2026-03-17T00:00:00Z", "USD", 100, 0),
        formatOrder("euro", 1, 42, MARCH_NOON, "EUR", 100, 0),
        IntStream.range(0, 450)
            .mapToObj(index -> formatOrder("m" + index, 1, 43, MARCH_NOON, "USD", 100, 0))
            .collect(joining()));
    applyDdl(admin, SchemaChanges.KEEP_CURRENT_ORDERS + "; GRANT SELECT ON orders TO seller");
    admin.queryRollup("orders?limit=1").requireStatus(200);
  }

  @BeforeEach
  void resetTab() {
    browser.resetTab();
  }

  @AfterEach
  void checkConsole(TestInfo test) throws IOException {
    browser.saveScreenshot(test.getTestMethod().orElseThrow().getName());
    browser.assertCleanConsole();
  }

  @Test
  void theRowsAddUpToTheirDayWithoutItsCancelledOrder() throws IOException {
    openSeller(seller42Token);
    openFirstDay();

    browser.waitUntilTextIs(ROWS, SELLER_42_ROWS);
    assertThat(browser.readText("#orders-note")).isEqualTo("Cancelled, and not counted: 1.");
    browser.saveScreenshot("day");
    browser.findElement("#download-orders").click();
    assertThat(browser.takeDownload().content()).hasLineCount(3).doesNotContain("cancelled");

    browser.setViewportWidth(390);
    browser.waitUntilTextContains(ROWS, "a $19.99 $14.99");
    browser.saveScreenshot("phone");
    String script = "return document.getElementById('order-table').getBoundingClientRect().right";
    assertThat(((Number) browser.runScript(script)).intValue()).isLessThanOrEqualTo(390);
    browser.findElement("#seller-link").click();
    assertThat(browser.getUrl()).endsWith("?view=seller" + PICKERS);
  }

  @Test
  void everyRowIsReachableAtTheSnapshotOfTheBarEvenAfterItHasExpired() {
    openSeller(seller43Token);
    browser.moveMouse("#chart", 0.52, 0.5);
    browser.clickMouse();
    browser.waitUntilTextContains(ROWS, "Total of 450 $450.00");
    String snapshotId = browser.getUrl().replaceAll(".*snapshot=(\\d+).*", "$1");

    commitOrders(admin, formatOrder("later", 1, 43, MARCH_NOON, "USD", 100, 0));
    waitUntil(
        "the snapshot expires",
        () -> admin.queryRollup(REVENUE + "?snapshot=" + snapshotId).status() == 410);
    List<String> orderIds = new ArrayList<>(readOrderIds());
    for (String range : List.of("201 to 400 of 450", "401 to 450 of 450")) {
      browser.findElement("#next-orders").click();
      browser.waitUntilTextIs("#order-range", range);
      orderIds.addAll(readOrderIds());
    }

    assertThat(orderIds)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 450).mapToObj(index -> "m" + index).toList());
    assertThat(browser.readText("#freshness")).startsWith("Fixed Snapshot " + snapshotId);
    assertThat(browser.readTexts("#next-orders")).isEmpty();
    browser.openUrl(browser.getUrl());
    browser.waitUntilTextContains("#failure", "has expired. Open the day again");
  }

  @Test
  void rowsThatDoNotAddUpAreNotListed() throws IOException {
    replaceView(admin, REVENUE, view -> view.replace("WHERE", "WHERE amount_cents > 2000 AND"));
    try {
      openSeller(seller42Token);
      openFirstDay();
      browser.waitUntilTextContains("#failure", "do not add up to its figure");
      assertThat(browser.readTexts(ROWS)).isEmpty();
    } finally {
      replaceView(admin, REVENUE, view -> view);
    }
  }

  @Test
  void aRenamedTimeColumnStillSelectsOneDay() {
    openSeller(seller42Token);
    applyDdl(admin, "ALTER TABLE orders RENAME COLUMN order_time TO placed_at");
    try {
      long snapshotId = admin.queryRollup("orders?order_by=placed_at&limit=1").getSnapshotId();
      waitUntil(
          "the page has reached the renamed column",
          () ->
              Long.parseLong(
                      browser.readText("#freshness-detail").replaceAll("Snapshot (\\d+).*", "$1"))
                  >= snapshotId);
      openFirstDay();
      browser.waitUntilTextIs(ROWS, SELLER_42_ROWS);
    } finally {
      applyDdl(admin, "ALTER TABLE orders RENAME COLUMN placed_at TO order_time");
    }
  }

  @Test
  void aDayHasTheRowsOfTheColumnThatItsViewReads() throws IOException {
    applyDdl(admin, "ALTER TABLE orders ADD COLUMN shipped_at TIMESTAMPTZ");
    // Equal amounts add up for either column.
    commitOrders(
        admin,
        formatShippedOrder("expected", "2026-03-09", "2026-03-10"),
        formatShippedOrder("other", "2026-03-10", "2026-03-11"));
    replaceView(
        admin, REVENUE, view -> view.replace("order_time", "COALESCE(shipped_at, order_time)"));
    try {
      openSeller(seller44Token);
      assertThat(browser.runScript(COUNT_DAY_LINKS)).isEqualTo(0L);

      replaceView(admin, REVENUE, view -> view.replace("order_time", "shipped_at"));
      browser.openUrl(browser.getUrl());
      browser.waitUntilTextContains("#net", "$");
      openFirstDay();
      browser.waitUntilTextContains(ROWS, "Total of 1");
      assertThat(readOrderIds()).containsExactly("expected");
    } finally {
      replaceView(admin, REVENUE, view -> view);
    }
  }

  @Test
  void aLocalDayHasNoListOfOrders() throws IOException {
    replaceView(admin, REVENUE, view -> view.replace("'UTC'", "'America/New_York'"));
    try {
      openSeller(seller43Token);
      assertThat(browser.runScript(COUNT_DAY_LINKS)).isEqualTo(0L);
      assertThat(browser.readText("#chart-note")).doesNotContain("UTC");
      admin.sendWithRetries("PUT", "/v1/tags/local-day", "{}").requireStatus(201);
    } finally {
      replaceView(admin, REVENUE, view -> view);
    }

    // The newest definition has days in UTC, but that of the tag's snapshot has not.
    long snapshotId = admin.queryRollup(REVENUE + "?tag=local-day").getSnapshotId();
    browser.openUrl(
        admin.getUrl() + "/?view=orders&day=2026-03-16&snapshot=" + snapshotId + PICKERS);
    browser.waitUntilTextContains("#failure", "as the UTC date of a column of orders");
    assertThat(browser.readTexts(ROWS)).isEmpty();
  }

  @Test
  void theViewsOfAnUnknownSnapshotAreRefused() {
    admin.getPath("/v1/views?snapshot=yesterday").requireStatus(400);
    admin.getPath("/v1/views?snapshot=-1").requireStatus(400);
    admin.getPath("/v1/views?snapshot=0").requireStatus(200);
  }

  @Test
  void aDownloadMayOutlastTheRequestTimeout() {
    openSeller(seller43Token);
    // The day has over 30 KB, and the timeout is 8 s.
    browser.limitDownloads(3_300);
    openFirstDay();

    browser.waitUntilTextContains(ROWS + ", #failure", " ");
    assertThat(browser.readText(ROWS + ", #failure")).startsWith("Total of 45");
  }

  private static String formatShippedOrder(String orderId, String orderDay, String shipDay) {
    return formatOrder(orderId, 1, 44, orderDay + "T12:00:00Z", "USD", 100, 0)
        .replace("\"status\"", "\"shipped_at\":\"%sT12:00:00Z\",\"status\"".formatted(shipDay));
  }

  private static void openSeller(String token) {
    browser.openUrl(admin.getUrl() + "/?view=seller" + PICKERS);
    browser.signIn(token);
    browser.waitUntilTextContains("#net", "$");
  }

  private static void openFirstDay() {
    browser.findElement("summary").click();
    browser.findElement("#day-table a").click();
  }

  private static List<String> readOrderIds() {
    return browser.readTexts(ROWS + ":not(:first-child) td:first-child");
  }
}
