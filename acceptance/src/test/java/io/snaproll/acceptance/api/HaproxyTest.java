package io.snaproll.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the configurations of deploy/ in front of one node, with clients that stop reading. A curl
 * process stops reading while its standard output is not read.
 */
@Order(3)
class HaproxyTest {
  private static final String SCHEMA =
      """
      CREATE TABLE sales (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR NOT NULL
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW totals WITH (shard_column = 'id') AS
      SELECT id, label, COUNT(*) AS row_count FROM sales GROUP BY 1, 2;
      """;

  /** The view has 30 MB, which exceeds all socket buffers between the node and curl. */
  private static final int GROUP_COUNT = 30_000;

  private static final int GROUPS_PER_REQUEST = 10_000;
  private static final String LABEL = "x".repeat(1_000);
  private static final String SLOW_READ_BODY =
      """
      {"query":"SELECT count(*) FROM generate_series(1, 99999) a, generate_series(1, 99999) b"}
      """;
  private static final int CURL_PARTIAL_FILE = 18;
  private static final int CURL_TIMEOUT = 28;

  private final Path directory = Launcher.createRunDirectory("haproxy");
  private final Path certificateFile = directory.resolve("tls.pem");
  private final PortRange ports = PortRange.reserveRange();
  private final List<Process> processes = new ArrayList<>();
  private String scheme = "http";
  private long snapshotId;

  @BeforeEach
  void createLake() throws IOException {
    ProcessBuilder lookup =
        new ProcessBuilder("sh", "-c", "command -v haproxy && command -v curl && command -v node");
    assumeTrue(
        Launcher.runToCompletion(lookup).exitCode() == 0,
        "haproxy, curl and node must be on the PATH");
    Path schemaFile = Files.writeString(directory.resolve("schema.sql"), SCHEMA);
    requireSuccess(
        Launcher.runCommand("init", "--lake", directory.resolve("lake"), "--schema", schemaFile));
    List<String> openssl = new ArrayList<>(List.of("openssl", "req", "-x509", "-nodes"));
    openssl.addAll(List.of("-subj=/CN=snaproll", "-addext=subjectAltName=IP:127.0.0.1"));
    openssl.addAll(List.of("-out=" + certificateFile, "-keyout=" + certificateFile + ".key"));
    requireSuccess(Launcher.runToCompletion(new ProcessBuilder(openssl)));
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(Launcher::killProcessTree);
    ports.close();
  }

  @Test
  void abortedExportFailsWhicheverProtocolTheClientPrefers() throws Exception {
    Process node = startTlsNode();
    startHaproxy("haproxy.cfg");
    assertThat(requireSuccess(queryView("format=csv", "--http2")).lines()).hasSize(GROUP_COUNT + 1);
    List<Process> downloads =
        List.of(startDownload("format=csv", "--http2"), startDownload("format=csv", "--http1.1"));

    Launcher.killProcessTree(node);

    for (Process download : downloads) {
      assertThat(finishDownload(download)).isNotZero();
    }
  }

  @Test
  void clientsThatDoNotReadDelayNoOtherTile() throws Exception {
    startTlsNode();
    startHaproxy("haproxy.cfg");
    List<Process> downloads = new ArrayList<>();
    for (String protocol : List.of("--http1.1", "--http2", "--http1.1", "--http2")) {
      downloads.add(startDownload("id.lt=15000", protocol));
    }

    for (int id = 0; id < 20; id++) {
      assertThat(requireSuccess(queryView("id=" + id, "--max-time", "30")))
          .endsWith("[[%d,\"%s\",1]]}".formatted(id, LABEL));
    }

    Launcher.killProcessTree(downloads.removeLast());
    for (Process download : downloads) {
      assertThat(finishDownload(download)).isZero();
    }
  }

  @Test
  void slowReadWithASessionTokenOutlastsTheTimeoutOfTiles() throws Exception {
    startTlsNode();
    startHaproxy("haproxy.cfg");

    Launcher.Result result = Launcher.runToCompletion(createSlowRead("--max-time", "5"));

    assertThat(result.getOutput()).contains("100 Continue").doesNotContain("HTTP/1.1 504");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(CURL_TIMEOUT);
  }

  @Test
  void slowReadOfNodeJsOutlastsTheTimeoutOfTiles() throws Exception {
    startTlsNode();
    startHaproxy("haproxy.cfg");
    String script =
        """
        const [url, body] = process.argv.slice(1);
        fetch(url, { method: "POST", body, signal: AbortSignal.timeout(5000) })
          .then((response) => console.log(response.status), (error) => console.log(error.name));
        """;
    String url = "https://127.0.0.1:%d/v1/sql?min_snapshot=1".formatted(ports.getHttpPort(1));
    ProcessBuilder fetch = new ProcessBuilder("node", "--eval", script, url, SLOW_READ_BODY);
    fetch.environment().put("NODE_EXTRA_CA_CERTS", certificateFile.toString());

    assertThat(requireSuccess(Launcher.runToCompletion(fetch)).strip()).isEqualTo("TimeoutError");
  }

  @Test
  void slowReadThatFailsLateGetsARetryableRefusal() throws Exception {
    Process node = startTlsNode();
    startHaproxy("haproxy.cfg");
    String engineStart = "{\"query\":\"SELECT count(*) FROM generate_series(1, 9)\"}";
    requireSuccess(Launcher.runToCompletion(createCurl(0, "/v1/sql", "--data", engineStart)));
    Process curl = createSlowRead("--verbose").start();
    processes.add(curl);
    assertThat(curl.errorReader(UTF_8).lines().anyMatch(line -> line.contains("100 Continue")))
        .isTrue();

    // The node stays ready, and refuses the statement whose engine has died.
    node.descendants().forEach(ProcessHandle::destroyForcibly);

    assertThat(curl.inputReader(UTF_8).readAllAsString())
        .contains("HTTP/1.1 503", "retry-after: 1", "\"code\":\"unavailable\"");
  }

  @Test
  void sellerRoutingStreamsOnlyWhereATruncationIsVisible() throws Exception {
    Process node = startNode();
    startHaproxy("haproxy-seller.cfg");

    assertThat(requireSuccess(queryView("id=1", "--http2-prior-knowledge"))).contains(LABEL);
    assertThat(queryView("id=1&format=csv", "--http2-prior-knowledge").getOutput())
        .contains("505", "needs HTTP/1.1");
    Process download = startDownload("format=csv", "--http1.1");
    Launcher.killProcessTree(node);
    assertThat(finishDownload(download)).isEqualTo(CURL_PARTIAL_FILE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"haproxy.cfg", "haproxy-seller.cfg"})
  void noResponseMayBeStored(String fileName) throws Exception {
    Process node = fileName.equals("haproxy.cfg") ? startTlsNode() : startNode();
    startHaproxy(fileName);

    assertNoStore(200, "id=1");
    assertNoStore(200, "id=1&format=csv");
    assertNoStore(400, "limit=x");
    if (scheme.equals("http")) {
      assertNoStore(505, "id=1&format=csv", "--http2-prior-knowledge");
    }
    Launcher.killProcessTree(node);
    Waiting.waitUntil("HAProxy answers 503", () -> queryView("id=1").getOutput().contains("503"));
    assertNoStore(503, "id=1");
  }

  private void assertNoStore(int status, String parameters, String... options) {
    ProcessBuilder curl = createCurl(1, formatTarget(parameters), options);
    curl.command().add("--include");
    List<String> lines =
        Launcher.runToCompletion(curl).standardOutput().toLowerCase(Locale.ROOT).lines().toList();
    assertThat(lines.getFirst()).contains(" " + status);
    assertThat(lines)
        .filteredOn(line -> line.startsWith("cache-control"))
        .containsExactly("cache-control: no-store");
  }

  private ProcessBuilder createSlowRead(String... options) {
    ProcessBuilder curl = createCurl(1, "/v1/sql?min_snapshot=" + snapshotId, options);
    curl.command().addAll(List.of("--include", "--data-binary", SLOW_READ_BODY));
    return curl;
  }

  private Process startTlsNode() throws IOException {
    scheme = "https";
    return startNode("--tls-cert", certificateFile, "--tls-key", certificateFile + ".key");
  }

  private Process startNode(Object... options) throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("node", "--lake", directory.resolve("lake")));
    arguments.addAll(List.of("--node-id", "node-0", "--port", ports.getHttpPort(0)));
    arguments.addAll(List.of("--data-dir", directory.resolve("data")));
    arguments.addAll(List.of(options));
    List<String> javaOptions = new ArrayList<>(Launcher.SMALL_JVM_OPTIONS);
    javaOptions.add("-Xmx2g");
    Process node = Launcher.startCommand(javaOptions, directory.resolve("node.log"), arguments);
    processes.add(node);
    waitUntilReady(0);
    Path eventFile = directory.resolve("events.jsonl");
    for (int firstId = 0; firstId < GROUP_COUNT; firstId += GROUPS_PER_REQUEST) {
      Files.write(
          eventFile,
          IntStream.range(firstId, firstId + GROUPS_PER_REQUEST)
              .mapToObj(id -> "{\"id\":%d,\"version\":1,\"label\":\"%s\"}".formatted(id, LABEL))
              .toList());
      ProcessBuilder post = createCurl(0, "/v1/tables/sales/events", "--retry", "20");
      post.command().addAll(List.of("--data-binary", "@" + eventFile));
      String reply = requireSuccess(Launcher.runToCompletion(post));
      snapshotId = Long.parseLong(reply.replaceAll("(?s).*\"snapshot_id\":(\\d+).*", "$1"));
    }
    return node;
  }

  /** With one thread, all clients of HAProxy draw on the same connections to the node. */
  private void startHaproxy(String fileName) throws IOException {
    Path threadFile = Files.writeString(directory.resolve("threads.cfg"), "global\n nbthread 1\n");
    Path configurationFile = Launcher.ROOT_DIRECTORY.resolve("deploy").resolve(fileName);
    ProcessBuilder command =
        new ProcessBuilder("haproxy", "-f", "" + threadFile, "-f", "" + configurationFile)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("haproxy.log").toFile());
    Map<String, String> variables = command.environment();
    variables.put("SNAPROLL_BIND", "127.0.0.1:" + ports.getHttpPort(1));
    variables.put("SNAPROLL_CERTIFICATE", certificateFile.toString());
    variables.put("SNAPROLL_CA_FILE", certificateFile.toString());
    variables.put("SNAPROLL_STATS_SOCKET", "/proc/self/cwd/haproxy.sock");
    variables.put("SNAPROLL_OWNERS", Files.createFile(directory.resolve("owners.map")).toString());
    for (int number = 1; number <= 3; number++) {
      variables.put("SNAPROLL_NODE" + number, "127.0.0.1:" + ports.getHttpPort(0));
    }
    processes.add(command.start());
    waitUntilReady(1);
    Waiting.waitUntil("the events are visible", () -> queryView("id=0").exitCode() == 0);
  }

  private void waitUntilReady(int portIndex) {
    Waiting.waitUntil(
        "port %d is ready; see %s".formatted(ports.getHttpPort(portIndex), directory),
        () -> Launcher.runToCompletion(createCurl(portIndex, "/health/ready")).exitCode() == 0);
  }

  private Launcher.Result queryView(String parameters, String... options) {
    return Launcher.runToCompletion(createCurl(1, formatTarget(parameters), options));
  }

  /** Returns once the body of a successful response has begun. */
  private Process startDownload(String parameters, String protocolOption) throws IOException {
    Process curl = createCurl(1, formatTarget(parameters), protocolOption).start();
    processes.add(curl);
    assertThat(new String(curl.getInputStream().readNBytes(2_000), UTF_8)).contains(LABEL);
    return curl;
  }

  private static int finishDownload(Process curl) throws IOException, InterruptedException {
    curl.getInputStream().transferTo(OutputStream.nullOutputStream());
    return curl.waitFor();
  }

  private String formatTarget(String parameters) {
    return "/v1/rollups/totals?min_snapshot=%d&%s".formatted(snapshotId, parameters);
  }

  private ProcessBuilder createCurl(int portIndex, String target, String... options) {
    List<String> arguments = new ArrayList<>(List.of("curl", "--silent", "--show-error"));
    arguments.addAll(List.of("--fail-with-body", "--noproxy", "*"));
    arguments.addAll(List.of("--cacert", certificateFile.toString()));
    arguments.addAll(List.of(options));
    arguments.add("%s://127.0.0.1:%d%s".formatted(scheme, ports.getHttpPort(portIndex), target));
    return new ProcessBuilder(arguments);
  }

  private static String requireSuccess(Launcher.Result result) {
    assertThat(result.exitCode()).as(result::getOutput).isZero();
    return result.standardOutput();
  }
}
