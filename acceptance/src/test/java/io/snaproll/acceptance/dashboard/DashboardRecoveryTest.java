package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.createToken;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.http.HttpHeaders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard shows nothing outdated after its selection, caller, node or lake has changed. */
class DashboardRecoveryTest {
  private static final String MARCH = "&range=custom&from=2026-03-01&to=2026-03-31";
  private static final String MARCH_NOON = "2026-03-16T12:00:00Z";
  private static final String TOOLTIP_SCRIPT =
      """
      const { tooltip } = Chart.getChart("chart");
      return tooltip.opacity > 0 ? tooltip.body[0].lines[0] : "";
      """;

  @AutoClose private static Browser browser;
  @AutoClose private static Cluster cluster;
  private static Path secretFile;
  @AutoClose private PageProxy proxy;

  @BeforeAll
  static void startCluster() throws IOException {
    browser = new Browser();
    secretFile = Launcher.createRunDirectory("recovery-secret").resolve("secret");
    Files.writeString(secretFile, "recovery".repeat(5));
    cluster = Cluster.builder("recovery").setSecretFile(secretFile).addNodes(1).startCluster();
    commitMarchOrders(cluster.getClient(0));
  }

  @BeforeEach
  void resetTab() throws IOException {
    browser.resetTab();
    proxy = new PageProxy(cluster.getClient(0));
  }

  @Test
  void tooltipDoesNotKeepThePreviousSelection() {
    openSeller42();
    browser.moveMouse("#chart", 0.52, 0.5);
    Waiting.waitUntil("the tooltip opens", () -> !browser.runScript(TOOLTIP_SCRIPT).equals(""));
    Object text = browser.runScript(TOOLTIP_SCRIPT);
    assertThat((String) text).contains("$");
    browser.moveMouse("#chart", 0.52, 0.98);

    // A click would move the mouse off the chart.
    browser.runScript("document.querySelector('#currency-table a[href*=JPY]').click()");

    browser.waitUntilTextIs("#net", "¥900");
    assertThat((String) browser.runScript(TOOLTIP_SCRIPT)).doesNotContain("$");
  }

  @Test
  void unusedDecimalMeasureIsIgnored(@TempDir Path directory) throws IOException {
    String ddl =
        Files.readString(Launcher.MARKETPLACE_SCHEMA)
            .replace("AS net_cents", "AS net_cents, SUM(amount_cents * 0.15) AS fee_cents");
    Path schemaFile = Files.writeString(directory.resolve("schema.sql"), ddl);
    try (Cluster other =
        Cluster.builder("decimal-measure").setSchema(schemaFile).addNodes(1).startCluster()) {
      commitMarchOrders(other.getClient(0));
      proxy.setUpstream(other.getClient(0));

      openSeller42();

      assertThat(browser.readText("#currency-table")).contains("¥900");
    }
  }

  @Test
  void typedDateAppliesAfterAClickOnTheOtherDate() {
    openSeller42();
    browser.findElement("#from").sendKeys("02152026");
    browser.findElement("#to").click();
    browser.findElement("#title").click();
    assertThat(browser.getUrl()).contains("from=2026-02-15");
    browser.waitUntilTextContains("#chart-note", "Feb 15");
  }

  @Test
  void pageOfAProxyIsNotSavedAndTheMessageIsOnScreen() {
    browser.setViewportWidth(390);
    openSeller42();
    HttpHeaders html = HttpHeaders.of(Map.of("Content-Type", List.of("text/html")), (_, _) -> true);
    proxy.setExportInterceptor((_, _) -> new Response(200, html, "<p>Sign in</p>"));
    browser.runScript("document.getElementById('download-chart').scrollIntoView()");

    browser.findElement("#download-chart").click();

    browser.waitUntilTextContains("#download-status", "was not saved. The response has the type");
    String script =
        """
        const { top, bottom } = document.getElementById("download-status").getBoundingClientRect();
        return top >= 0 && bottom <= innerHeight;
        """;
    assertThat(browser.runScript(script)).isEqualTo(true);
  }

  @Test
  void currencyOutlastsATokenAndNotItsSeller() {
    String url = cluster.getClient(0).getUrl() + "/?view=seller" + MARCH;
    browser.openUrl(url);
    browser.signIn(createSellerToken(secretFile, 42));
    browser.waitUntilTextIs("#net", "$42.00");
    browser.selectOption("currency", "JPY");
    browser.waitUntilTextIs("#net", "¥900");

    String shortToken =
        createToken(secretFile, "--role=seller", "--filter=seller_id=42", "--ttl=1s");
    browser.runScript("sessionStorage.setItem('token', arguments[0])", shortToken);
    browser.waitUntilTextContains("#sign-in-error", "expired");
    browser.signIn(createSellerToken(secretFile, 42));
    browser.waitUntilTextIs("#freshness-label", "Live");
    assertThat(browser.readText("#net")).isEqualTo("¥900");

    browser.findElement("#sign-out").click();
    browser.waitUntilTextContains("#sign-in", "Access token");
    browser.goBack();
    browser.signIn(createSellerToken(secretFile, 43));
    browser.waitUntilTextIs("#freshness-label", "Live");
    assertThat(browser.readText("#net")).isEqualTo("€43.00");
  }

  @Test
  void sellerSeesOnlyItsRowsOnANodeThatIgnoresTokens() {
    // The proxy replaces the browser's token with an admin's.
    openSeller42();
    browser.runScript(
        "sessionStorage.setItem('token', arguments[0])", createSellerToken(secretFile, 42));
    browser.openUrl(proxy.getUrl() + "/?currency=USD" + MARCH);
    browser.waitUntilTextIs("#freshness-label", "Live");
    assertThat(browser.readTexts("#title, #net")).containsExactly("Seller 42", "$42.00");
  }

  @Test
  void tabFollowsANewLakeAndNamesItsFailures() {
    // The tab's session is then ahead of the new lake.
    long snapshotId = 0;
    for (int version = 1; version <= 50; version++) {
      snapshotId = commitOrders(cluster.getClient(0), formatOrder("late", version, 45, 1));
    }
    cluster.getClient(0).queryRollup("seller_daily_revenue?min_snapshot=" + snapshotId);
    openSeller42();
    try (Cluster other = Cluster.builder("recovery-other").addNodes(1).startCluster()) {
      ApiClient client = other.getClient(0);
      commitOrders(client, formatOrder("a", 1, 42, MARCH_NOON, "USD", 700, 0));
      proxy.setUpstream(client);
      browser.waitUntilTextIs("#net", "$7.00");

      browser.findElement("#health-link").click();
      browser.waitUntilTextIs("#health", "All members are live");
      browser.runScript("window.isOldDocument = true");
      proxy.setUpstream(cluster.getClient(0));
      Waiting.waitUntil(
          "the tab reloads", () -> browser.runScript("return window.isOldDocument") == null);

      browser.openUrl(client.getUrl() + "/?view=health");
      browser.waitUntilTextIs("#health", "All members are live");
      Path lake = other.getLakeDirectory();
      Directories.moveDirectory(lake, lake.resolveSibling("renamed-lake"));
      browser.waitUntilTextContains("#health", "The lake is unreachable");

      other.killAllNodes();
      browser.waitUntilTextIs("#freshness-label", "Unreachable");
      assertThat(browser.readText("#health")).isEmpty();
    }
  }

  @Test
  void tabFollowsARestoredLakeAndThenTheOriginal() {
    Path backup = cluster.getDirectory().resolve("backup");
    Path lake = cluster.getDirectory().resolve("restored");
    assertThat(
            Launcher.runCommand("backup", "--lake", cluster.getLakeDirectory(), "--to", backup)
                .exitCode())
        .isZero();
    assertThat(Launcher.runCommand("restore", "--from", backup, "--lake", lake).exitCode())
        .isZero();
    openSeller42();
    try (Cluster restored =
        Cluster.builder("recovery-restored")
            .useExistingLake(lake.toString())
            .addNodes(1)
            .startCluster()) {
      commitOrders(restored.getClient(0), formatOrder("new", 1, 42, MARCH_NOON, "USD", 700, 0));
      proxy.setUpstream(restored.getClient(0));
      browser.waitUntilTextIs("#net", "$49.00");

      proxy.setUpstream(cluster.getClient(0));
      browser.waitUntilTextIs("#net", "$42.00");
    }
  }

  @Test
  void tabFollowsALakeThatWasRecoveredFromAPlainCopy() {
    try (Cluster original = Cluster.builder("recovery-original").addNodes(1).startCluster()) {
      ApiClient client = original.getClient(0);
      commitMarchOrders(client);
      Path copy = original.getDirectory().resolve("copy");
      original.getNode(0).pauseProcess();
      Directories.copyDirectory(original.getLakeDirectory(), copy);
      original.getNode(0).resumeProcess();
      original.waitUntilReady();
      for (int version = 1; version <= 50; version++) {
        commitOrders(client, formatOrder("lost", version, 42, MARCH_NOON, "USD", version, 0));
      }
      proxy.setUpstream(client);
      browser.openUrl(proxy.getUrl() + "/?view=seller&seller=42&currency=USD" + MARCH);
      browser.waitUntilTextIs("#net", "$42.50");
      try (Cluster recovered =
          Cluster.builder("recovery-copy")
              .useExistingLake(copy.toString())
              .addNodes(1)
              .startCluster()) {
        proxy.setUpstream(recovered.getClient(0));

        browser.waitUntilTextIs("#net", "$42.00");
        assertThat(browser.readText("#rewind-notice")).contains("recovered from an earlier copy");

        changeSchema(recovered.getClient(0), "DROP MATERIALIZED VIEW seller_daily_refunds");
        browser.waitUntilTextIs(
            "#reason-table tbody", "This lake has no view “seller_daily_refunds”.");
        browser.findElement("#finance-link").click();
        browser.waitUntilTextContains("#finance-table", "JPY 1 ¥900 ¥0 ¥900 –");
      }
    }
  }

  @Test
  void healthBlamesTheLakeOnlyAfterItsOutageHasLasted() {
    browser.openUrl(proxy.getUrl() + "/?view=health");
    browser.waitUntilTextIs("#health", "All members are live");
    browser.runScript(
        """
        window.healthTexts = [];
        const health = document.getElementById("health");
        new MutationObserver(() => healthTexts.push(health.textContent)).observe(health, {childList: true});
        const send = fetch;
        fetch = async (path, options) => {
          const response = await send(path, options);
          const text = (await response.text()).replace('"lake_available":true', '"lake_available":false');
          fetch = send;
          return new Response(text, response);
        };
        """);
    Waiting.waitUntil(
        "the status recovers", () -> (Long) browser.runScript("return healthTexts.length") == 2);
    assertThat(browser.runScript("return healthTexts"))
        .isEqualTo(
            List.of("node-0 is checking its connection to the lake", "All members are live"));
  }

  private static void commitMarchOrders(ApiClient admin) {
    long snapshotId =
        commitOrders(
            admin,
            formatOrder("a", 1, 42, MARCH_NOON, "USD", 4_000, 0),
            formatOrder("a2", 1, 42, MARCH_NOON, "USD", 200, 0),
            formatOrder("b", 1, 42, MARCH_NOON, "JPY", 900, 0),
            formatOrder("c", 1, 43, MARCH_NOON, "EUR", 4_300, 0),
            formatOrder("d", 1, 44, MARCH_NOON, "USD", 4_400, 0));
    admin.queryRollup("seller_daily_revenue?min_snapshot=" + snapshotId).requireStatus(200);
  }

  private void openSeller42() {
    browser.openUrl(proxy.getUrl() + "/?view=seller&seller=42&currency=USD" + MARCH);
    browser.waitUntilTextIs("#net", "$42.00");
  }
}
