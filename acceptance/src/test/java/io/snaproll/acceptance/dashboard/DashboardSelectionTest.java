package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.formatRefund;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.dashboard.Browser.Download;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.openqa.selenium.Keys;

/**
 * The dashboard shows and saves only the figures of the signed-in seller and of the selected
 * seller, tag, range and currency.
 */
class DashboardSelectionTest {
  private static final String MARCH = "&range=custom&from=2026-03-01&to=2026-03-31";
  private static final String MARCH_NOON = "2026-03-05T12:00:00Z";

  @AutoClose private static Browser browser;
  @AutoClose private static Cluster cluster;
  private static ApiClient admin;
  private static String seller42Token;
  private static String seller43Token;

  @AutoClose private PageProxy proxy;

  @BeforeAll
  static void startCluster() throws IOException {
    browser = new Browser();
    Path secretFile = Launcher.createRunDirectory("selection-secret").resolve("secret");
    Files.writeString(secretFile, "selection".repeat(4));
    cluster = Cluster.builder("selection").setSecretFile(secretFile).addNodes(1).startCluster();
    admin = cluster.getClient(0);
    seller42Token = createSellerToken(secretFile, 42);
    seller43Token = createSellerToken(secretFile, 43);
    String now = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    admin
        .postEvents("/v1/events", formatRefund("r", 42, MARCH_NOON, "'damaged'", 700))
        .requireStatus(200);
    long taggedId =
        commitOrders(
            admin,
            formatOrder("a", 1, 42, MARCH_NOON, "USD", 4_200, 0),
            formatOrder("b", 1, 43, MARCH_NOON, "USD", 4_300, 0),
            formatOrder("c", 1, 44, MARCH_NOON, "JPY", 2_400_000, 0),
            formatOrder("d", 1, 44, MARCH_NOON, "EUR", 240, 0),
            formatOrder("e", 1, 45, now, "NOK", 4_500, 0));
    admin
        .sendWithRetries("PUT", "/v1/tags/close", formatJson("{'snapshot_id':%d}", taggedId))
        .requireStatus(201);
    long lastId = commitOrders(admin, formatOrder("f", 1, 46, MARCH_NOON, "SEK", 4_600, 0));
    admin.queryRollup("seller_daily_revenue?min_snapshot=" + lastId).requireStatus(200);
  }

  @BeforeEach
  void resetTab() throws IOException {
    browser.resetTab();
    proxy = new PageProxy(admin);
  }

  @AfterEach
  void checkConsole(TestInfo test) throws IOException {
    browser.saveScreenshot(test.getTestMethod().orElseThrow().getName());
    browser.assertCleanConsole();
  }

  @Test
  void aPageFromTheBackForwardCacheHasNoFiguresOfTheSignedOutSeller() {
    leaveCachedPageAndSignOut();
    assertThat(restoreCachedPage()).doesNotContain("$42.00", "Seller 42");
    browser.signIn(seller43Token);
    browser.waitUntilTextIs("#net", "$43.00");
  }

  @Test
  void aPageFromTheBackForwardCacheShowsTheNextSellerUnderItsOwnName() {
    leaveCachedPageAndSignOut();
    browser.signIn(seller43Token);
    browser.waitUntilTextIs("#net", "$43.00");
    assertThat(restoreCachedPage()).doesNotContain("$42.00", "Seller 42");
    browser.waitUntilTextIs("#title, #net", "Seller 43\n$43.00");
  }

  @Test
  void signingOutRemovesTheFiguresBeforeThePageReloads() {
    signInAsSeller42();
    Object text =
        browser.runScript(
            "document.getElementById('sign-out').click(); return"
                + " document.documentElement.textContent");
    assertThat((String) text).doesNotContain("$42.00", "Seller 42");
  }

  @Test
  void savesTheTypedSellerWhenDownloadIsClickedBeforeItHasLoaded() throws IOException {
    openAndPause("/?view=seller&seller=42" + MARCH, "$42.00");
    typeSellerId("43");
    browser.findElement("#download-chart").click();
    proxy.resumeResponses();
    Download download = browser.takeDownload();
    assertThat(download.content()).contains("2026-03-05,USD,1,4300").doesNotContain("4200");
    assertThat(download.fileName())
        .matches("seller_daily_revenue-seller-43-USD-2026-03-01-to-2026-03-31-snapshot-\\d+\\.csv");
  }

  @Test
  void hidesThePreviousFiguresAndSavesTheCurrencyThatIsLoading() throws IOException {
    openAndPause("/?view=marketplace&currency=USD" + MARCH, "$85.00");
    browser.selectOption("currency", "EUR");
    browser.findElement("#download-chart").click();
    browser.saveScreenshot("loading-currency");
    assertThat(browser.readText("main")).doesNotContain("$");
    assertThat(browser.readTexts("#chart")).isEmpty();
    proxy.resumeResponses();
    Download download = browser.takeDownload();
    assertThat(download.content()).contains("EUR,1,240").doesNotContain("USD");
    assertThat(download.fileName()).contains("-all-sellers-EUR-");
  }

  @Test
  void savesTheTagAndTheRangeThatAreLoading() throws IOException {
    openAndPause("/?view=finance" + MARCH, "SEK");
    browser.selectOption("tag", "close");
    browser.findElement("#download-revenue").click();
    String textWhileLoading = browser.readText("main");
    proxy.resumeResponses();
    assertThat(browser.takeDownload().content()).contains("USD").doesNotContain("SEK", "NOK");
    assertThat(textWhileLoading).doesNotContain("SEK");

    proxy.pauseResponses();
    browser.selectOption("range", "all");
    browser.findElement("#download-revenue").click();
    proxy.resumeResponses();
    assertThat(browser.takeDownload())
        .isEqualTo(
            new Download(
                "seller_daily_revenue-all-sellers-all-currencies-all-time-tag-close.csv",
                admin.queryRollup("seller_daily_revenue?tag=close&format=csv").body()));
  }

  @Test
  void cancelsADownloadWhenTheSelectionChanges() throws IOException {
    openAndPause("/?view=seller&seller=42" + MARCH, "$42.00");
    browser.findElement("#download-chart").click();
    typeSellerId("43" + Keys.ENTER);
    assertThat(browser.readText("#download-status")).contains("seller-42", "was not saved");
    browser.findElement("#download-chart").click();
    proxy.resumeResponses();
    assertThat(browser.takeDownload().content()).contains("4300");
  }

  @Test
  void savesNothingForASellerWithoutOrders() {
    openAndPause("/?view=seller&seller=42" + MARCH, "$42.00");
    typeSellerId("999");
    browser.findElement("#download-chart").click();
    assertThat(browser.readText("main")).contains("Seller 999").doesNotContain("$42.00");
    proxy.resumeResponses();
    browser.waitUntilTextContains("#download-status", "This selection has no figures");
  }

  @Test
  void aTagsRangeEndsOnTheDayOfItsCommit() {
    browser.openUrl(proxy.getUrl() + "/?view=finance&tag=close");
    browser.waitUntilTextContains("#finance-table", "NOK 45.00");
    String expectedText = browser.readText("#finance-figures");

    browser.addInitialScript(
        """
        Date = class extends Date {
          static now() { return super.now() + 40 * 86_400_000; }
          constructor(time = Date.now()) { super(time); }
        };
        """);
    browser.openUrl(browser.getUrl());
    browser.waitUntilTextIs("#freshness-label", "Tag close");
    assertThat(browser.readText("#finance-figures")).isEqualTo(expectedText);
    browser.selectOption("range", "custom");
    browser.waitUntilTextIs("#freshness-label", "Tag close");
    assertThat(browser.readText("#finance-figures")).isEqualTo(expectedText);
  }

  @Test
  void theExplorersFormHasTheValuesOfARouteThatIsStillLoading() {
    browser.openUrl(
        proxy.getUrl() + "/?view=explore&rollup=seller_daily_revenue&filter.currency=EUR");
    browser.waitUntilTextContains("#explore-table", "240");
    browser.findElement("[data-name='seller_id']").sendKeys("x", Keys.ENTER);
    browser.waitUntilTextContains("#failure", "“x” is not valid");
    proxy.pauseResponses();

    browser.goBack();
    browser.waitUntilTextIs("#freshness-label", "Loading");
    browser.selectOption("group", "seller_id");

    assertThat(browser.getUrl()).contains("group=seller_id").doesNotContain("filter.seller_id");
    proxy.resumeResponses();
    browser.waitUntilTextIs("#explore-table tbody", "44 1 240 0 240");
  }

  @Test
  void labelsTheAxisWithoutRounding() {
    assertThat(readAxisLabels("JPY"))
        .isEqualTo(List.of("¥0", "¥500K", "¥1M", "¥1.5M", "¥2M", "¥2.5M"));
    assertThat(readAxisLabels("EUR"))
        .isEqualTo(List.of("€0", "€0.50", "€1", "€1.50", "€2", "€2.50"));
  }

  @Test
  void showsASellerTheFiguresOfGrantedViewsOnly() throws IOException {
    signInAsSeller42();
    assertThat(browser.readText("#reason-table")).contains("damaged");
    try {
      changeSchema(admin, "REVOKE SELECT ON seller_daily_refunds FROM seller");
      browser.waitUntilTextIs("#reason-table tbody", "Not available to sellers");
      assertThat(browser.readTexts("#freshness-label, #net")).containsExactly("Live", "$42.00");
      browser.saveScreenshot("refunds-revoked");

      changeSchema(admin, "REVOKE SELECT ON seller_daily_revenue FROM seller");
      browser.waitUntilTextContains("#failure", "not granted to sellers");
      assertThat(browser.readText("main")).doesNotContain("$42.00");
      browser.saveScreenshot("revenue-revoked");
    } finally {
      changeSchema(admin, "GRANT SELECT ON seller_daily_revenue, seller_daily_refunds TO seller");
    }
    browser.waitUntilTextContains("#reason-table", "damaged");
  }

  @Test
  void showsASellerItsOneGrantedViewDuringAnOutageOfTheLake() throws IOException {
    changeSchema(admin, "REVOKE SELECT ON seller_daily_refunds FROM seller");
    Path renamedDirectory = cluster.getDirectory().resolve("renamed-lake");
    Directories.moveDirectory(cluster.getLakeDirectory(), renamedDirectory);
    try {
      signInAsSeller42();
      browser.waitUntilTextIs("#reason-table tbody", "Not available to sellers");
    } finally {
      Directories.moveDirectory(renamedDirectory, cluster.getLakeDirectory());
      waitUntil("the node is ready", admin::isReady);
      changeSchema(admin, "GRANT SELECT ON seller_daily_refunds TO seller");
    }
  }

  private static void signInAsSeller42() {
    browser.openUrl(admin.getUrl() + "/?view=seller" + MARCH);
    browser.signIn(seller42Token);
    browser.waitUntilTextIs("#net", "$42.00");
  }

  private static void leaveCachedPageAndSignOut() {
    browser.addInitialScript(
        """
        addEventListener("pageshow", (event) => {
          if (event.persisted) {
            sessionStorage.setItem("restored-text", document.documentElement.textContent);
          }
        });
        """);
    signInAsSeller42();
    browser.openUrl(admin.getUrl() + "/?range=custom&from=2026-03-02&to=2026-03-30");
    browser.waitUntilTextIs("#net", "$42.00");
    browser.findElement("#sign-out").click();
    browser.waitUntilTextContains("#sign-in", "Access token");
  }

  /** Goes back, and returns the text of the document as it leaves the back/forward cache. */
  private static String restoreCachedPage() {
    browser.goBack();
    String script = "return sessionStorage.getItem('restored-text')";
    waitUntil("the page is restored from the cache", () -> browser.runScript(script) != null);
    return (String) browser.runScript(script);
  }

  private void openAndPause(String path, String expectedText) {
    browser.openUrl(proxy.getUrl() + path);
    browser.waitUntilTextContains("section", expectedText);
    proxy.pauseResponses();
  }

  private static void typeSellerId(String keys) {
    browser.findElement("#seller").sendKeys(Keys.chord(Keys.CONTROL, "a"), keys);
  }

  private Object readAxisLabels(String currency) {
    browser.openUrl(proxy.getUrl() + "/?view=seller&seller=44&currency=" + currency + MARCH);
    browser.waitUntilTextIs("#orders", "1");
    return browser.runScript(
        "return Chart.getChart('chart').scales.y.ticks.map((tick) => tick.label)");
  }
}
