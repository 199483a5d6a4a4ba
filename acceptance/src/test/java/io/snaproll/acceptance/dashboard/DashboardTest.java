package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createToken;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.formatRefund;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** The dashboard in Chromium, against a cluster with a secret whose second node alone merges. */
class DashboardTest {
  private static final String JANUARY = "&range=custom&from=2027-01-01&to=2027-01-31";
  private static final String MARKUP = "<img src=x onerror=alert(1)>&a=b+c";

  @AutoClose private static Browser browser;
  @AutoClose private static Cluster cluster;
  private static ApiClient admin;
  private static Path secretFile;
  private static String analystToken;

  private final long sellerId = allocateSellerId();
  private final String sellerPath = "/?view=seller&seller=" + sellerId + JANUARY;

  @BeforeAll
  static void startCluster() throws IOException {
    browser = new Browser();
    secretFile = Launcher.createRunDirectory("dashboard-secret").resolve("secret");
    Files.writeString(secretFile, "dashboard".repeat(4));
    cluster =
        Cluster.builder("dashboard")
            .setSecretFile(secretFile)
            .addNode("ingest,serve")
            .addNode("merge")
            .startCluster();
    admin = cluster.getClient(0);
    analystToken = createToken(secretFile, "--role=analyst");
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
  void showsTheValuesOfTheApiAndKeepsThePickersInTheUrl() {
    SplittableRandom random = new SplittableRandom(1);
    String[] orders = new String[2_000];
    for (int index = 0; index < orders.length; index++) {
      String time = "2026-03-%02dT12:00:00Z".formatted(random.nextInt(1, 29));
      String currency = index % 4 == 0 ? "EUR" : "USD";
      long amountCents = random.nextLong(1_000, 90_000);
      orders[index] =
          formatOrder(
              "m" + index, 1, random.nextInt(30), time, currency, amountCents, random.nextInt(999));
    }
    long snapshotId = commitOrders(admin, orders);
    String query =
        "seller_daily_revenue?currency=USD&day.gte=2026-03-10&day.lte=2026-03-20&min_snapshot="
            + snapshotId;
    JsonNode total = admin.queryRollup(query + "&group_by=currency").getField("rows").get(0);
    JsonNode topSellers =
        admin
            .queryRollup(query + "&group_by=seller_id&order_by=-net_cents&limit=10")
            .getField("rows");

    openAsAnalyst("/?range=custom&from=2026-03-10&to=2026-03-20");
    browser.waitUntilTextIs("#net", formatDollars(total.get(4)));
    assertThat(browser.readTexts("#gross, #orders, #refunded"))
        .containsExactly(
            formatDollars(total.get(2)), total.get(1).asString(), formatDollars(total.get(3)));
    assertThat(browser.readTexts("#top-seller-table td:is(:nth-child(1), :nth-child(3))"))
        .isEqualTo(
            topSellers
                .valueStream()
                .flatMap(row -> List.of("Seller " + row.get(0), formatDollars(row.get(4))).stream())
                .toList());
    assertThat(browser.runScript("return Chart.getChart('chart').data.datasets[0].data"))
        .isEqualTo(
            admin
                .queryRollup(query + "&group_by=day")
                .getField("rows")
                .valueStream()
                .map(row -> row.get(4).longValue())
                .toList());

    browser.findElement("summary").sendKeys(Keys.ENTER);
    browser.waitUntilTextContains("#day-table", "Mar 20, 2026");

    browser.findElement("#top-seller-table a").sendKeys(Keys.ENTER);
    browser.waitUntilTextIs("#net", formatDollars(topSellers.get(0).get(4)));
    browser.selectOption("currency", "EUR");
    browser.waitUntilTextContains("#net", "€");
    assertThat(browser.getUrl())
        .endsWith(
            "/?view=seller&seller=%s&currency=EUR&range=custom&from=2026-03-10&to=2026-03-20"
                .formatted(topSellers.get(0).get(0)));
    browser.runScript("history.go(-2)");
    browser.waitUntilTextIs("#net", formatDollars(total.get(4)));

    browser.setViewportWidth(360);
    waitUntil(
        "the page fits the viewport",
        () -> (Long) browser.runScript("return document.documentElement.scrollWidth") <= 360);
  }

  @Test
  void showsSumsBeyond64BitsAndEachMinorUnitExactly() {
    commitOrder("USD", Long.MAX_VALUE);
    commitOrder("USD", Long.MAX_VALUE);
    commitOrder("USD", 3);
    commitOrder("EUR", (1L << 53) + 1);
    commitOrder("GBP", -5);
    for (String currency : List.of("JPY", "KWD", "IQD", "chf", "ZZZ", "__proto__")) {
      commitOrder(currency, 1_234_567);
    }
    openAsAnalyst(sellerPath);
    browser.waitUntilTextContains("#currency-table", "__proto__");
    assertThat(browser.readText("#net")).isEqualTo("$184,467,440,737,095,516.17");
    assertThat(browser.readTexts("#currency-table tbody tr"))
        .containsExactlyInAnyOrder(
            "USD 3 $184,467,440,737,095,516.17",
            "EUR 1 €90,071,992,547,409.93",
            "GBP 1 -£0.05",
            "JPY 1 ¥1,234,567",
            "KWD 1 KWD 1,234.567",
            "IQD 1 IQD 1,234.567",
            "chf 1 CHF 12,345.67",
            "ZZZ 1 1,234,567 minor units",
            "__proto__ 1 1,234,567 minor units");
  }

  @Test
  void showsMarkupAsText() {
    admin.postEvents("/v1/events", formatRefund("r", sellerId, NOON, "'" + MARKUP + "'", 7));
    commitOrder(MARKUP, 500);
    openAsAnalyst(sellerPath);
    browser.waitUntilTextIs("#net", "500 minor units");
    assertThat(browser.readText("#currency-table a")).isEqualTo(MARKUP);
    browser.selectOption("currency", "USD");
    browser.waitUntilTextIs("#reason-table tbody", MARKUP + " 1 $0.07 100.0%");
    assertThat(browser.readTexts("main img")).isEmpty();

    String encoded = URLEncoder.encode(MARKUP, StandardCharsets.UTF_8);
    browser.openUrl(admin.getUrl() + "/?view=finance&tag=" + encoded);
    browser.waitUntilTextContains("#finance-placeholder", MARKUP);
    assertThat(browser.readTexts("main img")).isEmpty();
  }

  @Test
  void explainsEmptyRangesAndInvalidParameters() {
    openAsAnalyst("/?view=seller&seller=" + sellerId);
    browser.waitUntilTextContains("#revenue-placeholder", "No orders");
    String today = LocalDate.now(ZoneOffset.UTC) + "T00:00:00Z";
    commitOrders(admin, formatOrder("now", 1, sellerId, today, "USD", 250, 0));
    browser.waitUntilTextIs("#net", "$2.50");

    browser.findElement("#seller").sendKeys("x", Keys.ENTER);
    browser.waitUntilTextIs(
        "#failure", "The seller “%dx” is not a whole number.".formatted(sellerId));
    assertThat(browser.readTexts("#net")).isEmpty();
    browser.openUrl(admin.getUrl() + "/?range=custom&from=2027-02-30&to=2027-03-05");
    browser.waitUntilTextContains("#failure", "The first day, “2027-02-30”, is not a date");
  }

  /** The shipped HAProxy repeats no page whose body has one of these names. */
  @Test
  void livePageNamesNoTagOrSnapshot() throws IOException {
    commitOrder("USD", 100);
    try (PageProxy proxy = new PageProxy(admin)) {
      List<String> requests = new CopyOnWriteArrayList<>();
      proxy.setInterceptor(
          (request, answer) -> {
            requests.add(request);
            return answer;
          });
      browser.openUrl(proxy.getUrl() + sellerPath);
      browser.waitUntilTextIs("#net", "$1.00");

      assertThat(String.join("", requests))
          .contains("\"queries\"")
          .doesNotContain("\"tag\"", "\"snapshot\"");
    }
  }

  @Test
  void neverGoesBackwardWhenAnAnswerIsDelayedOrReplayed() throws IOException {
    commitOrder("USD", 100);
    try (PageProxy proxy = new PageProxy(admin)) {
      browser.openUrl(proxy.getUrl() + sellerPath);
      browser.waitUntilTextIs("#net", "$1.00");
      CompletableFuture<Response> oldAnswer = new CompletableFuture<>();
      CompletableFuture<Void> release = new CompletableFuture<>();
      proxy.setInterceptor(
          (_, answer) -> {
            if (oldAnswer.complete(answer)) {
              release.join();
            }
            return answer;
          });
      waitUntil("an answer is delayed", oldAnswer::isDone);
      long snapshotId = commitOrder("USD", 200);
      browser.findElement("#currency-table a").click();
      browser.waitUntilTextIs("#net", "$3.00");
      browser.runScript(
          """
          window.changes = [];
          const net = document.getElementById("net");
          new MutationObserver(() => changes.push(net.textContent)).observe(net, {childList: true});
          """);

      release.complete(null);
      List<String> requests = new CopyOnWriteArrayList<>();
      proxy.setInterceptor(
          (request, _) -> {
            requests.add(request);
            return oldAnswer.join();
          });
      browser.waitUntilTextContains("#failure", "An answer at an older snapshot was discarded");
      assertThat(browser.runScript("return changes")).isEqualTo(List.of());
      String sessionToken = requests.getFirst().replaceAll(".*\"min_snapshot\":(\\d+).*", "$1");
      assertThat(Long.parseLong(sessionToken)).isGreaterThanOrEqualTo(snapshotId);

      browser.openUrl(browser.getUrl());
      browser.waitUntilTextContains("#failure", "An answer at an older snapshot was discarded");
      assertThat(browser.readTexts("#net")).isEmpty();
      proxy.setInterceptor(PageProxy.PASS_THROUGH);
      browser.waitUntilTextIs("#net", "$3.00");
    }
  }

  @Test
  void saysWhenTheNodeIsUnreachableOrItsAnswersAreStale() throws IOException {
    commitOrder("USD", 100);
    try (PageProxy proxy = new PageProxy(admin)) {
      browser.openUrl(proxy.getUrl() + sellerPath);
      browser.waitUntilTextIs("#net", "$1.00");
      proxy.setInterceptor((_, _) -> null);
      browser.waitUntilTextIs("#freshness-label", "Unreachable");
      assertThat(browser.readText("#net")).isEqualTo("$1.00");
      proxy.setInterceptor(PageProxy.PASS_THROUGH);
      browser.waitUntilTextIs("#freshness-label", "Live");

      proxy.setInterceptor(
          (_, answer) ->
              new Response(
                  answer.status(),
                  answer.headers(),
                  answer.body().replaceAll("\"staleness_ms\":\\d+", "\"staleness_ms\":3570000")));
      browser.waitUntilTextContains("#freshness-detail", "at most 60 min old");
      assertThat(browser.readText("#freshness-label")).isEqualTo("Stale");
    }

    openAsAnalyst(sellerPath);
    browser.waitUntilTextIs("#freshness-label", "Live");
    cluster.getNode(1).pauseProcess();
    try {
      admin.sendWithRetries("POST", "/v1/pins", "{}");
      browser.waitUntilTextIs("#freshness-label", "Stale");
      browser.waitUntilTextContains("#stale-notice", "newer events may be missing");
      browser.saveScreenshot("stale");
    } finally {
      cluster.getNode(1).resumeProcess();
    }
    commitOrder("USD", 200);
    browser.waitUntilTextIs("#net", "$3.00");
    browser.waitUntilTextIs("#freshness-label", "Live");
  }

  @Test
  void showsASellerOnlyItsRowsAndNeverPutsTheTokenInAUrl() throws IOException {
    long rivalId = allocateSellerId();
    commitOrders(admin, formatOrder("rival", 1, rivalId, 99_999));
    commitOrder("USD", 4_200);
    String token = createToken(secretFile, "--role=seller", "--filter=seller_id=" + sellerId);
    browser.openUrl(admin.getUrl() + "/?view=finance&seller=" + rivalId + JANUARY);
    browser.signIn("not a token");
    browser.waitUntilTextContains("#sign-in-error", "This is not a token");
    browser.signIn(token.substring(0, token.lastIndexOf('.')) + "." + "A".repeat(43));
    browser.waitUntilTextContains("#sign-in-error", "does not accept that token");
    browser.saveScreenshot("sign-in");
    browser.signIn(token);

    browser.waitUntilTextIs("#net", "$42.00");
    assertThat(browser.readTexts("nav a, #title"))
        .containsExactly("Seller", "Views", "Seller " + sellerId);
    assertThat(browser.readTexts("#seller-field, #top-seller-card")).isEmpty();
    Object requestUrls =
        browser.runScript("return performance.getEntries().map((entry) => entry.name)");
    assertThat(browser.getUrl() + requestUrls).contains("v1/queries").doesNotContain(token);
    assertThat(cluster.getDirectory().resolve("node-0.log")).content().doesNotContain(token);

    browser.findElement("#sign-out").click();
    browser.waitUntilTextContains("#sign-in", "Access token");
    assertThat((String) browser.runScript("return document.body.textContent"))
        .doesNotContain("$42");
  }

  @Test
  void asksForANewTokenAfterExpiryAndShowsAWriterOnlyHealth() {
    commitOrder("USD", 100);
    String writerToken = createToken(secretFile, "--role=writer");
    browser.openUrl(admin.getUrl() + sellerPath);
    browser.signIn(createToken(secretFile, "--role=analyst", "--ttl=5s"));
    browser.waitUntilTextContains("#sign-in-error", "The token has expired");
    assertThat((String) browser.runScript("return document.body.textContent")).doesNotContain("$1");

    browser.signIn(writerToken);
    browser.waitUntilTextIs("#live-nodes", "2 of 2");
    assertThat(browser.readTexts("nav a")).containsExactly("Health");
    assertThat(browser.readTexts("#node-table td:nth-child(3)"))
        .containsExactlyInAnyOrder("ingest, serve", "merge");
  }

  @Test
  void showsAndDownloadsTheFiguresAtATag() throws IOException {
    long taggedId = commitOrder("SEK", 1_000);
    admin
        .sendWithRetries("PUT", "/v1/tags/close", "{\"snapshot_id\":" + taggedId + "}")
        .requireStatus(201);
    commitOrder("SEK", 500);
    openAsAnalyst("/?view=finance&range=all");
    browser.waitUntilTextContains("#finance-table", "SEK 2 SEK 15.00");
    assertThat(browser.readText("#verification")).isEqualTo("Not verified yet");

    browser.selectOption("tag", "close");
    browser.waitUntilTextContains("#finance-table", "SEK 1 SEK 10.00");
    assertThat(browser.readText("#freshness")).startsWith("Tag close Snapshot " + taggedId);
    browser.findElement("#download-revenue").click();
    assertThat(browser.takeDownload().content())
        .contains(sellerId + ",2027-01-05,SEK,1,1000,0,1000")
        .isEqualTo(admin.queryRollup("seller_daily_revenue?tag=close&format=csv").body());

    assertThat(cluster.runVerify().exitCode()).isZero();
    browser.waitUntilTextContains("#verification-detail", "Every group is equal at snapshot");
    assertThat(browser.readText("#verification"))
        .isEqualTo("The last verification was of another snapshot");
    browser.selectOption("tag", "");
    browser.waitUntilTextIs("#verification", "Every group is equal");
    browser.selectOption("tag", "close");
    admin.sendWithRetries(
        "POST", "/v1/verifications", "{\"snapshot_id\":" + taggedId + ",\"difference_count\":3}");
    browser.waitUntilTextIs("#verification", "Groups that differ: 3");
  }

  @Test
  void showsTagsAndHealthOfALakeWithoutTheViewsOrASecret() {
    try (Cluster metering =
        Cluster.builder("dashboard-metering")
            .setSchema(Launcher.ROOT_DIRECTORY.resolve("examples/metering.sql"))
            .addNodes(1)
            .startCluster()) {
      ApiClient client = metering.getClient(0);
      JsonNode snapshotId = client.getPath("/v1/status").getField("committed_snapshot_id");
      client.sendWithRetries("PUT", "/v1/tags/first", "{\"snapshot_id\":" + snapshotId + "}");
      browser.openUrl(client.getUrl());
      browser.waitUntilTextIs("#explore-table tbody", "No rows match these filters");
      assertThat(browser.readTexts("nav a")).containsExactly("Views", "Finance", "Health");
      browser.findElement("#finance-link").click();
      browser.waitUntilTextContains("#tag-table", "first");
      assertThat(browser.readText("#finance-placeholder"))
          .contains("has no view “seller_daily_revenue”");
      browser.findElement("#health-link").click();
      browser.waitUntilTextIs("#live-nodes", "1 of 1");
      Fixtures.changeSchema(client, Fixtures.UNCONNECTED_SOURCE_DDL);
      browser.waitUntilTextContains("#source-table", "shop Copying");
    }
  }

  @Test
  void servesOnlyItsStaticFilesWithoutAToken() {
    try (ApiClient anonymous = new ApiClient(admin.getUrl(), null)) {
      Response index = anonymous.getPath("/?view=finance").requireStatus(200);
      assertThat(index.getHeader("Cache-Control")).isEqualTo("no-cache");
      assertThat(index.getHeader("Content-Security-Policy"))
          .startsWith("default-src 'none'; script-src 'self';")
          .doesNotContain("unsafe");
      String directory = index.body().replaceAll("(?s).*\"(dashboard/\\w+)/app.js\".*", "/$1/");
      Response chart = anonymous.getPath(directory + "chart.umd.min.js").requireStatus(200);
      assertThat(chart.body()).contains("Chart.js");
      assertThat(chart.getHeader("Cache-Control")).contains("immutable");
      assertThat(anonymous.getPath(directory + "index.html").status()).isEqualTo(401);
      assertThat(anonymous.sendWithRetries("POST", "/", "").status()).isEqualTo(405);
    }
    assertThat(cluster.getClient(1).getPath("/").status()).isEqualTo(404);
  }

  /** Commits an order of this test's seller, and returns its snapshot once that is visible. */
  private long commitOrder(String currency, long amountCents) {
    String orderId = UUID.randomUUID().toString();
    long snapshotId =
        commitOrders(admin, formatOrder(orderId, 1, sellerId, NOON, currency, amountCents, 0));
    admin.queryRollup("seller_daily_revenue?limit=1&min_snapshot=" + snapshotId).requireStatus(200);
    return snapshotId;
  }

  private static void openAsAnalyst(String path) {
    browser.openUrl(admin.getUrl() + path);
    browser.signIn(analystToken);
  }

  private static String formatDollars(JsonNode cents) {
    return String.format(Locale.US, "$%,.2f", BigDecimal.valueOf(cents.longValue(), 2));
  }
}
