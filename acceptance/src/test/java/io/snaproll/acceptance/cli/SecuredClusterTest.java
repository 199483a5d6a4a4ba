package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Secrets, tokens and certificates as an operator handles them. */
class SecuredClusterTest {
  private static final String OLD_SECRET = "old-secret".repeat(4);
  private static final String NEW_SECRET = "new-secret".repeat(4);

  private final Path directory = Launcher.createRunDirectory("secured");
  private final Path secretFile = directory.resolve("secret");
  private final Path logFile = directory.resolve("command.log");
  private final Path certificateFile = directory.resolve("cert.pem");
  private final Path keyFile = directory.resolve("key.pem");

  @Test
  void clusterServesHttpsAndTakesARenewedCertificate() throws Exception {
    Files.writeString(secretFile, OLD_SECRET + "\r\n");
    writeCertificate(certificateFile, keyFile);
    Path firstCaFile = Files.copy(certificateFile, directory.resolve("first-ca.pem"));
    String token = createToken(secretFile, "--role", "analyst");
    try (PortRange ports = PortRange.reserveRange()) {
      String url = "https://127.0.0.1:" + ports.getHttpPort(0);
      Process process = startHttpsCluster(ports);
      try {
        Waiting.waitUntil("the cluster is ready; see " + logFile, () -> isReady(process));

        assertThat(runClient(token, firstCaFile, "status", "--url", url).standardOutput())
            .contains(url, "https://127.0.0.1:" + ports.getHttpPort(1));
        assertThat(
                runClient(
                        token,
                        firstCaFile,
                        "verify",
                        "--url",
                        url,
                        "--lake",
                        directory.resolve("lake"))
                    .standardOutput())
            .startsWith("OK");
        assertThat(runClient("", firstCaFile, "status", "--url", url).standardError())
            .contains("401");
        assertThat(runClient(token, "", "status", "--url", url).standardError())
            .contains("SNAPROLL_CA_FILE");

        writeCertificate(certificateFile, keyFile);
        Waiting.waitUntil(
            "the node presents the renewed certificate",
            () -> runClient(token, certificateFile, "status", "--url", url).exitCode() == 0);
      } finally {
        Launcher.killProcessTree(process);
      }
    }
  }

  @Test
  void theBenchmarkSignsSellerTokensAndUsesHttps() throws Exception {
    Files.writeString(secretFile, OLD_SECRET);
    writeCertificate(certificateFile, keyFile);
    String token = createToken(secretFile, "--role", "admin");
    try (PortRange ports = PortRange.reserveRange()) {
      String url = "--url https://127.0.0.1:" + ports.getHttpPort(0);
      String options = url + " --seed 1 --sellers 100 --output " + directory;
      Process process = startHttpsCluster(ports);
      try {
        Waiting.waitUntil("the cluster is ready; see " + logFile, () -> isReady(process));
        runBench(token, "events --history-events 1000 --event-rate 0 " + options + "/events.gz");
        runBench(
            "",
            "tiles --tiles seller-series --query-rate 300 --duration 3s --connections 4"
                + " --secret-file %s --start-at %s %s/tiles.gz"
                    .formatted(
                        secretFile,
                        Instant.now().plusSeconds(10).truncatedTo(ChronoUnit.SECONDS),
                        options));
        assertThat(
                runBench(token, "report %s %s/events.gz %2$s/tiles.gz".formatted(url, directory)))
            .containsPattern("samples: all [1-9][0-9]* answers equal the model")
            .contains("final state: all");
      } finally {
        Launcher.killProcessTree(process);
      }
    }
  }

  @Test
  void theSecretIsReplacedOneNodeAtATime() throws IOException {
    Files.writeString(secretFile, OLD_SECRET);
    Path newSecretFile = Files.writeString(directory.resolve("new-secret"), NEW_SECRET);
    try (Cluster cluster =
        Cluster.builder("rotation")
            .setSecretFile(secretFile)
            .addNode("ingest,merge")
            .addNode("serve")
            .startCluster()) {
      String token =
          createToken(newSecretFile, "--role", "admin", "--lake", cluster.getLakeDirectory());
      try (ApiClient writer = new ApiClient(cluster.getClient(0).getUrl(), token);
          ApiClient reader = new ApiClient(cluster.getClient(1).getUrl(), token)) {
        assertProblem(reader.getPath("/v1/status"), 401);

        Files.writeString(secretFile, OLD_SECRET + "\n\n" + NEW_SECRET);
        restartNode(cluster.getNode(0));
        assertOrderArrives(1, writer, cluster.getClient(1));
        restartNode(cluster.getNode(1));

        Files.writeString(secretFile, NEW_SECRET);
        restartNode(cluster.getNode(0));
        assertOrderArrives(2, writer, reader);
        assertProblem(cluster.getClient(0).getPath("/v1/status"), 401);
      }
    }
  }

  private Process startHttpsCluster(PortRange ports) {
    return Launcher.startCommand(
        Launcher.SMALL_JVM_OPTIONS,
        logFile,
        List.of(
            "cluster",
            "--dir",
            directory,
            "--nodes",
            2,
            "--port",
            ports.getHttpPort(0),
            "--secret-file",
            secretFile,
            "--tls-cert",
            certificateFile,
            "--tls-key",
            keyFile));
  }

  private static void assertOrderArrives(long sellerId, ApiClient writer, ApiClient reader) {
    long snapshotId = commitOrders(writer, formatOrder("order-" + sellerId, 1, sellerId, 1999));
    assertTotal(querySellerTotal(reader, sellerId, "min_snapshot=" + snapshotId), 1, 1999);
  }

  private static void restartNode(Node node) {
    node.terminateProcess();
    node.startProcess();
    node.waitUntilReady();
  }

  private boolean isReady(Process process) {
    try {
      String log = Files.readString(logFile);
      assertThat(process.isAlive()).as(log).isTrue();
      return log.contains("The cluster is ready");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String createToken(Path file, Object... options) {
    List<Object> arguments = new ArrayList<>(List.of("token", "--secret-file", file));
    arguments.addAll(List.of(options));
    return Launcher.runCommand(arguments.toArray()).standardOutput().strip();
  }

  private static Launcher.Result runClient(String token, Object caFile, Object... arguments) {
    return Launcher.runCommandWithEnvironment(
        Map.of(Launcher.TOKEN_VARIABLE, token, "SNAPROLL_CA_FILE", caFile.toString()),
        List.of(arguments));
  }

  private String runBench(String token, String arguments) {
    Launcher.Result result =
        runClient(token, certificateFile, (Object[]) ("bench " + arguments).split(" "));
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    return result.standardOutput();
  }

  private static void writeCertificate(Path certificateFile, Path keyFile) throws Exception {
    Process openssl =
        new ProcessBuilder(
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=snaproll",
                "-addext",
                "subjectAltName=IP:127.0.0.1",
                "-out",
                certificateFile.toString(),
                "-keyout",
                keyFile.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(openssl.waitFor()).isZero();
  }
}
