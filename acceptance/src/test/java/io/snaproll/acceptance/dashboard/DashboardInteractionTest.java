package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.acceptance.ProviderTokens;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Signing in, typing, downloading and reading the health, as a person does them; and CORS. */
class DashboardInteractionTest {
  private static final String MARCH = "&range=custom&from=2026-03-01&to=2026-03-31";
  private static final String MARCH_NOON = "2026-03-05T12:00:00Z";

  @AutoClose private static Browser browser;
  @AutoClose private static Cluster cluster;
  private static HttpServer portal;
  private static Path secretFile;
  private static KeyPair providerKey;
  private static String nodeUrl;

  @AutoClose private PageProxy proxy;

  @BeforeAll
  static void startCluster() throws IOException, GeneralSecurityException {
    browser = new Browser();
    portal =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            HttpHandlers.of(200, Headers.of("Content-Type", "text/html"), "<p>Portal</p>"));
    portal.start();
    secretFile = Launcher.createRunDirectory("interaction-secret").resolve("secret");
    Files.writeString(secretFile, "interaction".repeat(4));
    providerKey = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    Path keyFile =
        Files.writeString(
            secretFile.resolveSibling("jwks.json"), ProviderTokens.formatKeySet(providerKey));
    cluster =
        Cluster.builder("interaction")
            .setSecretFile(secretFile)
            .addNodeArguments("--cors-origin", getPortalUrl())
            .addNodeArguments(
                "--jwks=" + keyFile,
                "--token-issuer=https://login.example.com/",
                "--token-audience=tiles",
                "--role-claim=groups",
                "--filter-claim=shop",
                "--filter-column=seller_id")
            .addNodes(2)
            .startCluster();
    ApiClient admin = cluster.getClient(0);
    nodeUrl = admin.getUrl();
    long snapshotId =
        commitOrders(
            admin,
            formatOrder("a", 1, 42, MARCH_NOON, "USD", 4_200, 0),
            formatOrder("b", 1, 43, MARCH_NOON, "EUR", 4_300, 0),
            formatOrder("c", 1, 44, MARCH_NOON, "USD", 987_654_321_000L, 123_456_789_000L));
    admin.queryRollup("seller_daily_revenue?min_snapshot=" + snapshotId).requireStatus(200);
    cluster.getNode(1).killProcess();
    Waiting.waitUntil(
        "node-1 is removed", () -> admin.getPath("/v1/status").getField("nodes").size() == 1);
  }

  @AfterAll
  static void stopPortal() {
    if (portal != null) {
      portal.stop(0);
    }
  }

  @BeforeEach
  void resetTab() throws IOException {
    browser.resetTab();
    proxy = new PageProxy(cluster.getClient(0));
  }

  @AfterEach
  void saveScreenshot(TestInfo test) throws IOException {
    browser.saveScreenshot(test.getTestMethod().orElseThrow().getName());
  }

  @Test
  void removedNodeIsNamedUntilItIsDrained() {
    browser.openUrl(proxy.getUrl() + "/?view=health");
    browser.waitUntilTextIs("#health, #live-nodes", "Unreachable nodes: node-1\n1 of 2");
    assertThat(Launcher.runCommand("status", "--url", proxy.getUrl()).standardOutput())
        .contains("warning: node node-1 is missing");

    cluster.getClient(0).sendWithRetries("PUT", "/v1/nodes/node-1/drain", "").requireStatus(200);
    browser.waitUntilTextIs("#health, #live-nodes", "All members are live\n1 of 1");
  }

  @Test
  void wrongTokenGetsANextStepAndTheNextSellerItsOwnCurrency() {
    String token = createSellerToken(secretFile, 42);
    browser.openUrl(nodeUrl + "/?view=seller" + MARCH);
    browser.signIn(token.substring(0, token.length() - 4));
    browser.waitUntilTextContains("#sign-in-error", "ask the marketplace's operator");
    browser.signIn(token);
    browser.waitUntilTextIs("#net", "$42.00");

    browser.findElement("#sign-out").click();
    browser.signIn(createSellerToken(secretFile, 43));
    browser.waitUntilTextIs("#net", "€43.00");
  }

  @Test
  void providerTokenOpensThePagesOfTheCallerThatTheNodeMapsItTo() throws GeneralSecurityException {
    browser.openUrl(nodeUrl + "/?currency=USD" + MARCH);
    browser.signIn(ProviderTokens.signToken(providerKey, "'groups':['staff']"));
    browser.waitUntilTextContains("#sign-in-error", "does not accept that token");
    browser.signIn(
        ProviderTokens.signToken(providerKey, "'groups':['seller'],'shop':43,'role':'admin'"));
    browser.waitUntilTextIs("#net", "€43.00");
    assertThat(browser.readTexts("nav a, #title")).containsExactly("Seller", "Views", "Seller 43");

    browser.openUrl(nodeUrl + "/?currency=EUR" + MARCH);
    browser.waitUntilTextIs("#title, #net", "Seller 43\n€43.00");

    browser.findElement("#sign-out").click();
    browser.signIn(ProviderTokens.signToken(providerKey, "'groups':['writer']"));
    browser.waitUntilTextContains("#live-nodes", "1 of");
  }

  @Test
  void typedDateAddsOneHistoryEntryAndNoError() {
    openSeller42();
    long entryCount = (Long) browser.runScript("return history.length");

    browser.findElement("#from").sendKeys("02152026");
    assertThat(browser.readText("#failure")).isEmpty();
    assertThat(browser.runScript("return history.length")).isEqualTo(entryCount);
    browser.findElement("#title").click();

    browser.waitUntilTextContains("#chart-note", "Feb 15");
    assertThat(browser.runScript("return history.length")).isEqualTo(entryCount + 1);
  }

  @Test
  void stalledDownloadIsCancelledAndRepeated() throws IOException {
    openSeller42();
    proxy.pauseResponses();
    String click = "document.getElementById('download-chart').click()";
    browser.runScript(click);
    browser.waitUntilTextContains("#download-status", "Click again to cancel");
    browser.runScript(click);
    browser.waitUntilTextIs("#download-status", "The download was cancelled.");

    proxy.resumeResponses();
    browser.runScript(click);
    assertThat(browser.takeDownload().content()).contains("USD,1,4200");
  }

  @Test
  void netColumnFitsAPhone() {
    browser.setViewportWidth(390);
    for (String view : List.of("marketplace", "finance")) {
      browser.openUrl(proxy.getUrl() + "/?currency=USD&view=" + view + MARCH);
      browser.waitUntilTextContains("td", "$8,641,975,362.00");
      assertThat(
              (List<?>)
                  browser.runScript(
                      """
                      document.querySelectorAll("details").forEach((details) => details.open = true);
                      return [...document.querySelectorAll("th")]
                        .filter((cell) => cell.checkVisibility() && cell.textContent === "Net")
                        .map((cell) => cell.getBoundingClientRect().right <= 390);
                      """))
          .isNotEmpty()
          .allMatch(Boolean.TRUE::equals);
    }
  }

  @Test
  void unknownTagIsNotLabelledLive() {
    browser.openUrl(proxy.getUrl() + "/?view=finance&tag=absent");
    browser.waitUntilTextIs("#freshness-label", "No data");
  }

  @Test
  void onlyTheConfiguredOriginReadsAnswersAndRefusals() {
    String token = createSellerToken(secretFile, 42);
    String script =
        """
        return fetch(arguments[0] + "/v1/rollups/seller_daily_revenue?group_by=currency",
            {headers: {Authorization: "Bearer " + arguments[1]}})
          .then(async (response) => response.headers.has("Snapshot-Id") + await response.text(), String);
        """;
    browser.openUrl(getPortalUrl());
    assertThat((String) browser.runScript(script, nodeUrl, token))
        .startsWith("true")
        .contains("4200");
    assertThat((String) browser.runScript(script, nodeUrl, "wrong")).contains("unauthenticated");
    browser.openUrl(proxy.getUrl() + "/health/live");
    assertThat((String) browser.runScript(script, nodeUrl, token)).contains("Failed to fetch");
  }

  @Test
  void pageLoadsOverHttps() {
    Path directory = Launcher.createRunDirectory("https");
    Path lake = directory.resolve("lake");
    String openssl =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=snaproll -out cert.pem -keyout"
            + " key.pem";
    Launcher.runToCompletion(
        new ProcessBuilder(openssl.split(" ", -1)).directory(directory.toFile()));
    Launcher.runCommand("init", "--lake", lake, "--schema", Launcher.MARKETPLACE_SCHEMA);
    try (PortRange ports = PortRange.reserveRange()) {
      String url = "https://127.0.0.1:" + ports.getHttpPort(0);
      Process node =
          Launcher.startCommand(
              Launcher.SMALL_JVM_OPTIONS,
              directory.resolve("node.log"),
              List.of(
                  "node",
                  "--lake",
                  lake,
                  "--port",
                  ports.getHttpPort(0),
                  "--data-dir=data",
                  "--node-id=n",
                  "--tls-cert=cert.pem",
                  "--tls-key=key.pem"));
      try {
        ProcessBuilder curl =
            new ProcessBuilder("curl", "-fsk", "--noproxy", "*", url + "/health/ready");
        Waiting.waitUntil(
            "the node is ready", () -> Launcher.runToCompletion(curl).exitCode() == 0);
        browser.openUrl(url);
        browser.waitUntilTextIs("#freshness-label", "Live");
        assertThat(
                browser.runScript(
                    "return performance.getEntriesByType('navigation')[0].nextHopProtocol"))
            .isEqualTo("h2");
      } finally {
        Launcher.killProcessTree(node);
      }
    }
  }

  private void openSeller42() {
    browser.openUrl(proxy.getUrl() + "/?view=seller&seller=42" + MARCH);
    browser.waitUntilTextIs("#net", "$42.00");
  }

  private static String getPortalUrl() {
    return "http://127.0.0.1:" + portal.getAddress().getPort();
  }
}
