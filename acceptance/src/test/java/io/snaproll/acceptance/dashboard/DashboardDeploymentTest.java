package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.ProviderTokens;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A seller with an identity provider's token, over TLS: at a node, and behind the shipped HAProxy.
 */
class DashboardDeploymentTest {
  private static final int NODE_PORT_INDEX = 0;
  private static final int HAPROXY_PORT_INDEX = 1;
  private static final List<Process> PROCESSES = new ArrayList<>();

  @AutoClose private static Browser browser;
  @AutoClose private static PortRange ports;
  private static Path directory;
  private static Path certificateFile;
  private static KeyPair providerKey;

  @BeforeAll
  static void startNode() throws IOException, GeneralSecurityException {
    browser = new Browser();
    ports = PortRange.reserveRange();
    directory = Launcher.createRunDirectory("dashboard-deployment");
    certificateFile = directory.resolve("tls.pem");
    runProgram(
        "openssl",
        "req",
        "-x509",
        "-nodes",
        "-subj=/CN=snaproll",
        "-addext=subjectAltName=IP:127.0.0.1",
        "-out=" + certificateFile,
        "-keyout=" + certificateFile + ".key");
    providerKey = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    Files.writeString(directory.resolve("jwks.json"), ProviderTokens.formatKeySet(providerKey));
    Files.writeString(directory.resolve("secret"), "deployment".repeat(4));
    Path schemaFile =
        Files.writeString(
            directory.resolve("schema.sql"),
            Files.readString(Launcher.MARKETPLACE_SCHEMA)
                    .replace(
                        "refund_cents BIGINT      NOT NULL\n) WITH (",
                        "refund_cents BIGINT NOT NULL) WITH (time_column = 'order_time',"
                            + " sort_columns = 'seller_id', ")
                + "GRANT SELECT ON orders TO seller;");
    Path lake = directory.resolve("lake");
    assertThat(Launcher.runCommand("init", "--lake", lake, "--schema", schemaFile).exitCode())
        .isZero();
    PROCESSES.add(
        Launcher.startCommand(
            Launcher.SMALL_JVM_OPTIONS,
            directory.resolve("node.log"),
            List.of(
                "node",
                "--lake=" + lake,
                "--port=" + ports.getHttpPort(NODE_PORT_INDEX),
                "--data-dir=data",
                "--node-id=node-0",
                "--tls-cert=tls.pem",
                "--tls-key=tls.pem.key",
                "--secret-file=secret",
                "--jwks=jwks.json",
                "--token-issuer=https://login.example.com/",
                "--token-audience=tiles",
                "--role-claim=groups",
                "--filter-claim=shop",
                "--filter-column=seller_id")));
    waitUntilReady(NODE_PORT_INDEX);
  }

  @AfterAll
  static void stopProcesses() {
    PROCESSES.forEach(Launcher::killProcessTree);
  }

  @Test
  void aSellerFollowsAndDownloadsItsOrdersOverHttp2() throws Exception {
    assertSellerPagesWork(NODE_PORT_INDEX, "h2");
  }

  @Test
  void aSellerFollowsAndDownloadsItsOrdersBehindHaproxy() throws Exception {
    ProcessBuilder lookup = new ProcessBuilder("sh", "-c", "command -v haproxy");
    assumeTrue(Launcher.runToCompletion(lookup).exitCode() == 0, "haproxy must be on the PATH");
    Path threadFile = Files.writeString(directory.resolve("threads.cfg"), "global\n nbthread 1\n");
    Path configurationFile = Launcher.ROOT_DIRECTORY.resolve("deploy/haproxy.cfg");
    ProcessBuilder command =
        new ProcessBuilder("haproxy", "-f", "" + threadFile, "-f", "" + configurationFile)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("haproxy.log").toFile());
    Map<String, String> variables = command.environment();
    variables.put("SNAPROLL_BIND", getAddress(HAPROXY_PORT_INDEX));
    variables.put("SNAPROLL_CERTIFICATE", certificateFile.toString());
    variables.put("SNAPROLL_CA_FILE", certificateFile.toString());
    variables.put("SNAPROLL_STATS_SOCKET", "/proc/self/cwd/haproxy.sock");
    for (int number = 1; number <= 3; number++) {
      variables.put("SNAPROLL_NODE" + number, getAddress(NODE_PORT_INDEX));
    }
    PROCESSES.add(command.start());
    waitUntilReady(HAPROXY_PORT_INDEX);

    assertSellerPagesWork(HAPROXY_PORT_INDEX, "http/1.1");
  }

  private static void assertSellerPagesWork(int portIndex, String expectedProtocol)
      throws IOException, GeneralSecurityException {
    long sellerId = Fixtures.allocateSellerId();
    commitOrder("first-" + sellerId, sellerId);
    commitOrder("rival-" + sellerId, Fixtures.allocateSellerId());
    browser.resetTab();
    browser.openUrl(
        "https://%s/?range=custom&from=2027-01-01&to=2027-01-31".formatted(getAddress(portIndex)));
    browser.signIn(ProviderTokens.signToken(providerKey, "'groups':['seller'],'shop':" + sellerId));
    browser.waitUntilTextIs("#title, #net", "Seller %d\n$1.00".formatted(sellerId));
    assertThat(
            browser.runScript(
                "return performance.getEntriesByType('navigation')[0].nextHopProtocol"))
        .isEqualTo(expectedProtocol);

    String adminToken = ProviderTokens.signToken(providerKey, "'groups':['admin']");
    waitUntil(
        "the page has a subscription",
        () ->
            Launcher.runToCompletion(
                    createCurl(NODE_PORT_INDEX, "/metrics", "--oauth2-bearer", adminToken))
                .standardOutput()
                .contains("\nsnaproll_subscriptions 1"));
    commitOrder("second-" + sellerId, sellerId);
    browser.waitUntilTextIs("#freshness-label, #net", "Live\n$2.00");

    browser.findElement("summary").click();
    browser.findElement("#day-table a").click();
    browser.waitUntilTextContains("#order-table", "Total of 2 $2.00");
    browser.findElement("#download-orders").click();
    assertThat(browser.takeDownload().content()).hasLineCount(3).doesNotContain("rival");
    browser.assertCleanConsole();
  }

  private static void commitOrder(String orderId, long sellerId) throws GeneralSecurityException {
    ProcessBuilder post =
        createCurl(
            NODE_PORT_INDEX,
            Fixtures.ORDERS_PATH,
            "--retry",
            "20",
            "--oauth2-bearer",
            ProviderTokens.signToken(providerKey, "'groups':['writer']"),
            "--data-binary",
            formatOrder(orderId, 1, sellerId, 100));
    runProgram(post.command().toArray(String[]::new));
  }

  private static void waitUntilReady(int portIndex) {
    waitUntil(
        "%s is ready; see %s".formatted(getAddress(portIndex), directory),
        () -> Launcher.runToCompletion(createCurl(portIndex, "/health/ready")).exitCode() == 0);
  }

  private static ProcessBuilder createCurl(int portIndex, String path, String... options) {
    List<String> arguments = new ArrayList<>(List.of("curl", "-fsS", "--noproxy", "*"));
    arguments.addAll(List.of("--cacert", certificateFile.toString()));
    arguments.addAll(List.of(options));
    arguments.add("https://" + getAddress(portIndex) + path);
    return new ProcessBuilder(arguments);
  }

  private static void runProgram(String... arguments) {
    Launcher.Result result = Launcher.runToCompletion(new ProcessBuilder(arguments));
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  private static String getAddress(int portIndex) {
    return "127.0.0.1:" + ports.getHttpPort(portIndex);
  }
}
