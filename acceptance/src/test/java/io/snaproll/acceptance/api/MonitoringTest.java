package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.DoublePredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The metrics and logs of real nodes, against the alert rules and the docs. */
class MonitoringTest {
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(snaproll|jvm|process)_[a-z_]+");
  private static final Pattern HISTOGRAM_SUFFIX = Pattern.compile("_(bucket|count|sum)$");
  private static final String SECRET = UUID.randomUUID().toString();

  private static Path secretFile;
  private static Cluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    secretFile = Files.writeString(Launcher.createRunDirectory("secret").resolve("secret"), SECRET);
    cluster =
        Cluster.builder("monitoring")
            .setSecretFile(secretFile)
            .addJavaOptions(List.of("-Dsnaproll.log.level=debug"))
            .addNodes(2)
            .startCluster();
    // Some metrics exist only after the first report, or with a source.
    reportVerification(0, 0);
    Fixtures.changeSchema(cluster.getClient(0), Fixtures.UNCONNECTED_SOURCE_DDL);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void alertsAndDocsNameOnlyExistingMetricsAndTheDocsNameEveryOne() throws IOException {
    Set<String> exportedNames = findMetricNames(String.join(" ", scrape(0).keySet()));
    Set<String> documentedNames = findMetricNames(readFile("docs/monitoring.md"));

    assertThat(exportedNames)
        .containsAll(findMetricNames(readFile("deploy/alerts.yml")))
        .containsAll(findMetricNames(readFile("docs/operations.md")))
        .containsAll(documentedNames);
    assertThat(exportedNames)
        .filteredOn(name -> name.startsWith("snaproll_"))
        .isSubsetOf(documentedNames);
  }

  @Test
  void promtoolAcceptsTheMetrics() throws IOException {
    assumeTrue(
        Launcher.runToCompletion(new ProcessBuilder("sh", "-c", "command -v promtool")).exitCode()
            == 0,
        "promtool is not on the PATH");
    Path file = cluster.getDirectory().resolve("metrics.txt");
    Files.writeString(file, cluster.getClient(0).getPath("/metrics").requireStatus(200).body());

    Launcher.Result result =
        Launcher.runToCompletion(
            new ProcessBuilder("promtool", "check", "metrics").redirectInput(file.toFile()));
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  @Test
  void metricsCountRequestsEventsAndGroups() {
    try (Cluster counted = Cluster.builder("counters").addNodes(2).startCluster()) {
      ApiClient client = counted.getClient(0);
      commitOrders(client, formatOrder("a", 2, 1, 100), formatOrder("b", 1, 2, 100));
      long snapshotId = commitOrders(client, formatOrder("a", 1, 3, 100));
      querySellerTotal(client, 1, "min_snapshot=" + snapshotId).requireStatus(200);
      assertProblem(client.queryRollup("seller_daily_revenue?colour=red"), 400);
      assertProblem(client.postEvents(Fixtures.ORDERS_PATH, "{}"), 400);
      assertProblem(client.sendWithRetries("POST", "/v1/pins", " ".repeat(2 << 20)), 413);
      client.sendWithRetries("POST", "/v1/pins", "{}").requireStatus(201);
      client.sendWithRetries("PUT", "/v1/tags/events", "{}").requireStatus(201);

      assertThat(scrape(client))
          .containsAllEntriesOf(
              Map.of(
                  "snaproll_commit_duration_seconds_count", 2.0,
                  "snaproll_query_duration_seconds_count", 1.0,
                  "snaproll_refusals_total{code=\"invalid_request\",request=\"query\"}", 1.0,
                  "snaproll_refusals_total{code=\"invalid_request\",request=\"events\"}", 1.0,
                  "snaproll_refusals_total{code=\"too_large\",request=\"other\"}", 1.0,
                  "snaproll_events_total", 3.0,
                  "snaproll_pins", 1.0,
                  "snaproll_tags", 1.0));
      for (Node node : counted.getNodes()) {
        ApiClient replica = node.getClient();
        waitForMetric(replica, "snaproll_stale_events_total", count -> count == 1);
        waitForMetric(
            replica, "snaproll_rollup_groups{view=\"seller_daily_revenue\"}", n -> n == 2);
        waitForMetric(replica, "snaproll_key_index_bytes", bytes -> bytes > 0);
        waitForMetric(replica, "snaproll_members{state=\"live\"}", count -> count == 2);
        waitForMetric(replica, "snaproll_has_leader", value -> value == 1);
      }
    }
  }

  @Test
  void lagShowsWhichStageHasStopped() {
    try (Cluster split =
        Cluster.builder("lag").addNode("ingest,serve").addNode("merge").startCluster()) {
      ApiClient client = split.getClient(0);
      split.getNode(1).pauseProcess();
      commitOrders(client, formatOrder("a", 1, 1, 100));
      waitForMetric(client, "snaproll_lag_seconds{stage=\"visible\"}", seconds -> seconds > 2);
      waitForMetric(client, "snaproll_lag_seconds{stage=\"serve\"}", seconds -> seconds > 2);
      waitForMetric(client, "snaproll_lag_seconds{stage=\"log\"}", seconds -> seconds < 1);
      waitForMetric(client, "snaproll_lag_snapshots{stage=\"serve\"}", count -> count >= 1);
      assertThat(scrape(client)).doesNotContainKey("snaproll_lag_seconds{stage=\"merge\"}");

      split.getNode(1).resumeProcess();
      waitForMetric(client, "snaproll_lag_snapshots{stage=\"visible\"}", count -> count == 0);
      waitForMetric(split.getClient(1), "snaproll_lag_seconds{stage=\"merge\"}", lag -> lag < 1);
    }
  }

  @Test
  void lastVerificationIsTheSameOnEveryNodeAndSurvivesRestarts() {
    reportVerification(1, 7);
    assertThat(getLastVerification(0).path("outcome").asString()).isEqualTo("mismatch");
    assertThat(scrape(0)).containsEntry("snaproll_verify_last_success", 0.0);
    assertProblem(postVerification("{'snapshot_id':1}"), 400, "difference_count");
    assertProblem(postVerification("{'snapshot_id':99999,'difference_count':0}"), 404, "99999");

    long snapshotId = commitOrders(cluster.getClient(0), formatOrder("a", 1, 1, 100));
    Launcher.Result result = cluster.runVerify("--snapshot", snapshotId);
    assertThat(result.exitCode()).as("%s", result).isZero();
    JsonNode expected = getLastVerification(0);
    assertThat(expected.path("outcome").asString()).isEqualTo("equal");
    long reportMillis = Instant.parse(expected.path("reported_at").asString()).toEpochMilli();
    cluster.killAllNodes();
    cluster.startAllNodes();

    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      assertThat(getLastVerification(nodeIndex)).isEqualTo(expected);
      assertThat(scrape(nodeIndex))
          .containsEntry("snaproll_verify_last_success", 1.0)
          .containsEntry("snaproll_verify_last_snapshot_id", (double) snapshotId)
          .containsEntry("snaproll_verify_last_timestamp_seconds", reportMillis / 1e3)
          .containsEntry("snaproll_verify_mismatches_total", 1.0);
    }
  }

  @Test
  void logIsJsonLinesWithoutTokensOrTheSecret() throws IOException {
    String token =
        Launcher.runCommand("token", "--secret-file", secretFile, "--role", "analyst")
            .standardOutput()
            .strip();
    try (ApiClient scraper = new ApiClient(cluster.getClient(0).getUrl(), token);
        ApiClient truncated = new ApiClient(scraper.getUrl(), token.replaceFirst(".{4}$", ""))) {
      truncated.getPath("/metrics").requireStatus(401);
      assertThat(scrape(scraper))
          .containsEntry(
              "snaproll_refusals_total{code=\"unauthenticated\",request=\"other\"}", 1.0);
    }

    List<String> lines = Files.readAllLines(cluster.getDirectory().resolve("node-0.log"));
    assertThat(lines).anyMatch(line -> line.contains("\"level\":\"DEBUG\""));
    for (String line : lines) {
      // Every JWT starts with the Base64 of an opening brace and a quote.
      assertThat(line).doesNotContain(SECRET, "eyJ");
      JsonNode fields = JsonMapper.shared().readTree(line);
      assertThat(fields.propertyNames()).contains("time", "level", "logger", "message");
      assertThat(fields.path("node_id").asString()).isEqualTo("node-0");
    }
  }

  private static void reportVerification(long snapshotId, long differenceCount) {
    postVerification(
            formatJson("{'snapshot_id':%d,'difference_count':%d}", snapshotId, differenceCount))
        .requireStatus(204);
  }

  private static Response postVerification(String json) {
    return cluster
        .getClient(0)
        .sendWithRetries("POST", "/v1/verifications", json.replace('\'', '"'));
  }

  private static JsonNode getLastVerification(int nodeIndex) {
    return cluster.getClient(nodeIndex).getPath("/v1/status").getField("last_verification");
  }

  private static void waitForMetric(ApiClient client, String series, DoublePredicate condition) {
    Waiting.waitUntil(
        series + " has the expected value",
        () -> condition.test(scrape(client).getOrDefault(series, Double.NaN)));
  }

  private static Map<String, Double> scrape(int nodeIndex) {
    return scrape(cluster.getClient(nodeIndex));
  }

  /** Returns each value by its metric's name and labels. */
  private static Map<String, Double> scrape(ApiClient client) {
    return client
        .getPath("/metrics")
        .requireStatus(200)
        .body()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> line.split(" (?=\\S+$)"))
        .collect(
            toMap(parts -> parts[0], parts -> Double.valueOf(parts[1].replace("Inf", "Infinity"))));
  }

  private static Set<String> findMetricNames(String text) {
    return METRIC_NAME
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .map(name -> HISTOGRAM_SUFFIX.matcher(name).replaceFirst(""))
        .collect(toSet());
  }

  private static String readFile(String relativePath) throws IOException {
    return Files.readString(Launcher.ROOT_DIRECTORY.resolve(relativePath));
  }
}
