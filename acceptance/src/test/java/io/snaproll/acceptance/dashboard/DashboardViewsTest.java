package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.createToken;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.openqa.selenium.Keys;

/** The explorer, and the marketplace pages on the normalized schema, live by push. */
class DashboardViewsTest {
  private static final String MARCH = "&range=custom&from=2026-03-01&to=2026-03-31";
  private static final String MARKUP = "<img src=x onerror=alert(1)>&a=b+c";
  private static final String LONG_TEXT = "parcel-arrived-late-and-open-".repeat(8);
  private static final String ROWS = "#explore-table tbody tr";

  @AutoClose private static Browser browser;
  @AutoClose private static Cluster cluster;
  private static ApiClient admin;
  private static Path secretFile;
  private static String analystToken;

  @BeforeAll
  static void startCluster() throws IOException {
    browser = new Browser();
    secretFile = Launcher.createRunDirectory("views-secret").resolve("secret");
    Files.writeString(secretFile, "views".repeat(8));
    cluster =
        Cluster.builder("dashboard-views")
            .setSchema(Launcher.ROOT_DIRECTORY.resolve("examples/normalized.sql"))
            .setSecretFile(secretFile)
            .addNodes(1)
            .startCluster();
    admin = cluster.getClient(0);
    analystToken = createToken(secretFile, "--role=analyst");
    StringBuilder lines = new StringBuilder();
    for (int day = 1; day <= 20; day++) {
      lines.append(formatSale("a" + day, 1, day % 3, day, "USD", 1_000 + 100L * day));
    }
    commitLines(
        lines
            + formatSale("b", 2, 7, 5, "USD", 700)
            + formatSale("c", 2, 8, 5, "JPY", 900)
            + formatSale("d", 3, 9, 5, "EUR", 987_654_321_098_765_432L)
            + formatRow("sellers", "'seller_id':1,'region':'%s','tier':'gold'", MARKUP)
            + formatRow("sellers", "'seller_id':2,'region':'north','tier':'gold'")
            + formatRow("products", "'product_id':1,'category':'books'")
            + formatRow("products", "'product_id':2,'category':'%s'", LONG_TEXT)
            + formatRow(
                "refunds",
                "'refund_id':'r','order_id':'d','refund_time':'2026-03-06T12:00:00Z','reason':'%s','amount_cents':12345",
                LONG_TEXT));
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
  void marketplacePagesShowRegionsProductsAndBuyers() throws IOException {
    openAsAnalyst("/?currency=USD" + MARCH);
    browser.waitUntilTextIs("#region-table tbody tr", MARKUP + " 20 $410.00\nnorth 1 $7.00");
    assertThat(browser.readText("#category-table")).contains("books", LONG_TEXT);
    assertThat(browser.readTexts("main img, #product-card")).isEmpty();
    browser.saveBottomScreenshot("marketplace");

    browser.findElement("#top-seller-table a").click();
    // Three buyers, each on several days.
    browser.waitUntilTextIs("#buyer-table tbody", "Seller 1 3");
    assertThat(browser.readTexts("#product-table tbody tr"))
        .containsExactly("Product 1 20 $210.00", "Product 2 20 $200.00");
  }

  @Test
  void aPushReplacesTheChartAndTheTableWithoutARequest() throws IOException {
    commitLines(formatSale("live-1", 50, 1, 1, "CHF", 100));
    openAsAnalyst(
        "/?view=explore&rollup=seller_daily_order_values&filter.seller_id=50&filter.currency=CHF");
    browser.waitUntilTextIs(ROWS, "2026-03-01 100.000000 100");
    waitUntil("one subscription is open", () -> readMetric(admin, "snaproll_subscriptions ") == 1);
    browser.runScript(
        """
        window.pageRequestCount = 0;
        const send = fetch;
        fetch = (path, options) => (pageRequestCount += path === "v1/queries", send(path, options));
        """);
    browser.findElement("[data-name='seller_id']").sendKeys("9");

    commitLines(formatSale("live-2", 50, 1, 1, "CHF", 1_001));

    browser.waitUntilTextIs(ROWS, "2026-03-01 550.500000 1,001");
    assertThat(browser.runScript("return Chart.getChart('explore-chart').data.datasets[0].data"))
        .isEqualTo(List.of(1_001L));
    assertThat(browser.runScript("return pageRequestCount")).isEqualTo(0L);
    assertThat(browser.findElement("[data-name='seller_id']").getDomProperty("value"))
        .isEqualTo("509");
    browser.findElement("#download-explore").click();
    assertThat(browser.takeDownload().content()).endsWith("2026-03-01,550.500000,1001\n");
  }

  @Test
  void choosesAndFiltersAViewWithoutAnInexactValue() throws IOException {
    openAsAnalyst("/?view=explore");
    browser.waitUntilTextIs("#explore-chart-title", "net_cents by day");
    assertThat(browser.getUrl()).contains("rollup=seller_daily_revenue", "filter.currency=USD");
    browser.saveScreenshot("revenue");

    browser.selectOption("rollup", "region_daily_revenue");
    browser.waitUntilTextIs("#explore-table th", "day\norder_count\nnet_cents");
    browser.selectOption("group", "region");
    browser.waitUntilTextIs(ROWS, MARKUP + " 20 41,000\nnorth 1 700");
    browser.saveScreenshot("regions");
    browser.findElement("[data-name='currency']").clear();
    browser.findElement("#apply-filters").click();
    browser.waitUntilTextContains("#explore-chart-note", "Filter currency to one value");
    assertThat(browser.readTexts(ROWS)).contains("north JPY 1 900", "north USD 1 700");
    browser.findElement("[data-name='region']").sendKeys(MARKUP, Keys.ENTER);
    browser.waitUntilTextIs(ROWS, MARKUP + " USD 20 41,000");
    assertThat(browser.readTexts("main img")).isEmpty();

    browser.selectOption("rollup", "seller_daily_buyers");
    browser.waitUntilTextIs("#explore-chart-title", "buyer_count by day, seller_id");
    browser.findElement("[data-name='seller_id']").sendKeys("x", Keys.ENTER);
    browser.waitUntilTextContains("#failure", "“x” is not valid for seller_id");
    browser.goBack();
    browser.selectOption("group", "seller_id");
    browser.waitUntilTextContains(ROWS, "1 3\n2 2");
  }

  @Test
  void followsTheCreationAndTheDropOfAViewWithoutAMeasure() {
    changeSchema(admin, "CREATE MATERIALIZED VIEW tiers AS SELECT tier FROM sellers");
    openAsAnalyst("/?view=explore&rollup=tiers");
    browser.waitUntilTextIs(ROWS, "gold\ngold");
    assertThat(browser.readTexts("#explore-chart-card, #measure-field")).isEmpty();

    changeSchema(admin, "DROP MATERIALIZED VIEW tiers");

    browser.waitUntilTextIs("#failure", "This lake has no view “tiers”.");
    assertThat(browser.readTexts(ROWS)).isEmpty();
  }

  @Test
  void aDayLeadsToItsOrdersIfTheTableKeepsItsCurrentRows() {
    SchemaChanges.applyDdl(admin, SchemaChanges.KEEP_CURRENT_ORDERS);
    openAsAnalyst("/?view=seller&seller=2&currency=JPY" + MARCH);
    browser.waitUntilTextIs("#net", "¥900");
    browser.findElement("summary").click();
    browser.waitUntilTextContains("#day-table a", "Mar 5");

    browser.findElement("#day-table a").click();

    browser.waitUntilTextIs(
        "#order-table tr", "Order Time (UTC) Gross\nTotal of 1 ¥900\nc 12:00:00 ¥900");
    assertThat(browser.readText("#orders-note")).contains("They do not give Refunded and Net");
  }

  @Test
  void aTruncatedAnswerIsNotDrawnAsAWholeChart() {
    StringBuilder lines = new StringBuilder();
    for (int sellerId = 1_000; sellerId <= 1_200; sellerId++) {
      lines.append(
          formatRow(
              "orders",
              "'order_id':'t%d','seller_id':%d,'buyer_id':1,'order_time':'2025-01-01T12:00:00Z','currency':'%s','status':'placed','amount_cents':%d",
              sellerId,
              sellerId,
              sellerId < 1_200 ? "KRW" : "DKK",
              sellerId < 1_200 ? 1_000 : 1));
    }
    commitLines(lines.toString());
    try {
      openAsAnalyst("/?view=explore&rollup=seller_daily_buyers");
      browser.waitUntilTextContains("#explore-chart-note", "a chart would be incomplete");
      assertThat(browser.readTexts("#explore-chart")).isEmpty();
      browser.findElement("[data-name='seller_id']").sendKeys("1001, 1002", Keys.ENTER);
      browser.waitUntilTextIs(ROWS, "2025-01-01 1001 1\n2025-01-01 1002 1");

      // Only the row after the limit has another currency.
      browser.openUrl(
          admin.getUrl()
              + "/?view=explore&rollup=seller_daily_revenue&group=seller_id&measure=net_cents&filter.day.lte=2025-01-01");
      browser.waitUntilTextContains("#explore-chart-note", "Filter currency to one value");
    } finally {
      commitLines(
          lines
              .toString()
              .replace("\"version\":1", "\"version\":2")
              .replace("placed", "cancelled"));
    }
  }

  @Test
  void aLocalTimeFilterRefusesAZone() {
    SchemaChanges.applyDdl(
        admin,
        """
        CREATE MATERIALIZED VIEW hourly AS
        SELECT date_trunc('hour', refund_time AT TIME ZONE 'Europe/Berlin') AS hour, COUNT(*) AS n
        FROM refunds GROUP BY 1
        """);
    String path = "/?view=explore&rollup=hourly&filter.hour.gte=";
    openAsAnalyst(path + "2026-03-06T13:00:00");
    browser.waitUntilTextIs(ROWS, "2026-03-06T13:00:00 1");
    for (String bound : List.of("2026-03-06T13:00:00Z", "2026-03-06")) {
      browser.openUrl(admin.getUrl() + path + bound);
      browser.waitUntilTextContains("#failure", "expected a local time without a zone");
    }
  }

  @Test
  void aSellerExploresOnlyItsRowsOfGrantedViews() {
    browser.openUrl(admin.getUrl() + "/?view=explore&rollup=seller_daily_buyers&group=*");
    browser.signIn(createSellerToken(secretFile, 2));
    browser.waitUntilTextIs(ROWS, "2 2026-03-05 2");
    assertThat(browser.findElement("#rollup").getText()).doesNotContain("region");
  }

  @Test
  void amountsStayWholeAndOnThePhonesScreen() throws IOException {
    browser.setViewportWidth(390);
    openAsAnalyst("/?view=seller&seller=3&currency=EUR" + MARCH);
    browser.waitUntilTextContains("#reason-table", "€123.45");
    browser.saveBottomScreenshot("phone-seller");
    String script =
        """
        return [...document.querySelectorAll(arguments[0])]
          .filter((element) => element.checkVisibility())
          .map((element) => {
            const range = document.createRange();
            range.selectNodeContents(element);
            const lines = range.getClientRects();
            const edge = element.closest(".card").getBoundingClientRect().right;
            return lines.length === 1 && lines[0].right <= edge && edge <= 390;
          });
        """;
    assertThat(browser.runScript(script, "#net, #gross, #reason-table td:nth-child(3)"))
        .isEqualTo(List.of(true, true, true));

    browser.openUrl(
        admin.getUrl()
            + "/?view=explore&rollup=category_daily_sales&group=category&measure=sales_cents&filter.currency=USD");
    browser.waitUntilTextContains(ROWS, "books");
    assertThat(browser.runScript(script, "#explore-table td:last-child"))
        .isEqualTo(List.of(true, true));
    assertThat((Long) browser.runScript("return document.documentElement.scrollWidth"))
        .isLessThanOrEqualTo(390);
  }

  private static void openAsAnalyst(String path) {
    browser.openUrl(admin.getUrl() + path);
    browser.signIn(analystToken);
  }

  private static void commitLines(String lines) {
    long snapshotId = admin.postEvents("/v1/events", lines).getSnapshotId();
    admin.queryRollup("seller_daily_revenue?limit=1&min_snapshot=" + snapshotId).requireStatus(200);
  }

  /** An order in March with one item, whose product is 1 on even days and 2 on odd ones. */
  private static String formatSale(
      String orderId, long sellerId, long buyerId, int day, String currency, long cents) {
    return formatRow(
            "orders",
            "'order_id':'%s','seller_id':%d,'buyer_id':%d,'order_time':'2026-03-%02dT12:00:00Z','currency':'%s','status':'placed','amount_cents':%d",
            orderId,
            sellerId,
            buyerId,
            day,
            currency,
            cents)
        + formatRow(
            "order_items",
            "'order_id':'%s','line_number':1,'product_id':%d,'quantity':2,'amount_cents':%d",
            orderId,
            1 + day % 2,
            cents);
  }

  @FormatMethod
  private static String formatRow(String table, @FormatString String fields, Object... arguments) {
    return formatJson("{'_table':'%s','version':1,%s}\n", table, fields.formatted(arguments));
  }
}
