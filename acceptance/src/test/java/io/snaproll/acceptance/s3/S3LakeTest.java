package io.snaproll.acceptance.s3;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertClean;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.RunningCluster;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.Workload;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes and commands on a lake in MinIO. */
@Order(2)
class S3LakeTest {
  private static final String PREFIX = "gavella/lake/";
  private static final String BUCKET_URI = "s3://" + MinioProcess.BUCKET + "/";
  private static final String LAKE_URI = BUCKET_URI + PREFIX;
  private static final Duration RETENTION = Duration.ofSeconds(3);
  private static final Pattern LISTED_KEY = Pattern.compile("<Key>([^<]+)</Key>");
  private static final Pattern QUOTED_URI = Pattern.compile("'" + BUCKET_URI + "([^']+)'");

  @AutoClose private static MinioProcess minio;
  @TempDir Path directory;

  @BeforeAll
  static void startMinio() {
    minio = new MinioProcess();
  }

  @Test
  void keepsItsPromisesThroughMaintenanceRestartsAndAnOutage() throws SQLException {
    try (Cluster cluster =
            Cluster.builder("s3")
                .setLake(LAKE_URI)
                .addJavaOptions(minio.getJavaOptions())
                .setRetention(RETENTION)
                .enableFrequentMaintenance()
                .addNodes(2)
                .startCluster();
        RunningCluster endpoints = new RunningCluster(listUrls(cluster), null, null, RETENTION);
        Workload workload =
            Workload.startWorkload(endpoints, new Workload.Options(11, 1_000, 50, 500))) {
      ApiClient client = cluster.getClient(0);
      FaultInjector injector = new FaultInjector(cluster, workload.getClient(), 11);
      assertClean(
          workload.runScenario(
              () -> {
                workload.waitUntilCommitted(50);
                long snapshotId = workload.getClient().getHighestAcknowledgedSnapshotId();
                client
                    .sendWithRetries(
                        "PUT", "/v1/tags/early", formatJson("{'snapshot_id':%d}", snapshotId))
                    .requireStatus(201);
                waitForMaintenance();
                injector.injectFault(
                    FaultInjector.Kind.KILL_ALL_EMPTY_DISKS, cluster.getNode(0), 0);
                workload.waitUntilCommitted(50);
                injector.runFault("kill MinIO", List.of(), () -> checkOutage(client), 0);
                workload.waitUntilCommitted(50);
              }));
      cluster.requireRunning();

      runSuccessfully("verify", "--lake", LAKE_URI, "--url", client.getUrl());
      runSuccessfully("verify", "--lake", LAKE_URI, "--url", client.getUrl(), "--tag", "early");
      List<String> expectedRows = queryTotals(client);
      cluster.killAllNodes();
      assertThat(queryPrintedView()).isNotEmpty().isEqualTo(expectedRows);
    }
  }

  @Test
  void badSettingsEndInOneLine() {
    String lake = BUCKET_URI + "settings";
    assertInitFails("s3://missing/lake", Map.of(), "the bucket does not exist");
    assertInitFails("s3://Lakes", Map.of(), "must be s3://bucket/prefix");
    assertInitFails(lake, Map.of("AWS_SECRET_ACCESS_KEY", "wrong"), "credentials were refused");
    assertInitFails(lake, Map.of("AWS_REGION", ""), "set AWS_REGION");
    assertInitFails(lake, Map.of("AWS_ACCESS_KEY_ID", ""), "no credentials were found");
    for (String scheme : List.of("ftp://", "//")) {
      String endpoint = minio.getEnvironment().get("AWS_ENDPOINT_URL").replace("http://", scheme);
      assertInitFails(lake, Map.of("AWS_ENDPOINT_URL", endpoint), "must start with http://");
    }

    runSuccessfully("init", "--lake", lake, "--schema", Launcher.MARKETPLACE_SCHEMA.toString());
    assertInitFails(lake, Map.of(), "already holds a lake");
  }

  private static List<String> listUrls(Cluster cluster) {
    return cluster.getNodes().stream().map(node -> node.getClient().getUrl()).toList();
  }

  private static void waitForMaintenance() {
    Waiting.waitUntil("packs are merged", () -> !listKeys("data/orders/packed/1/").isEmpty());
    for (String prefix :
        List.of(
            "log/", "changelog/0/", "checkpoints/0/", "index/0/manifests/", "data/orders/small/")) {
      Waiting.waitUntil(prefix + " has an object", () -> !listKeys(prefix).isEmpty());
      List<String> keys = listKeys(prefix);
      Waiting.waitUntil(
          "an object in " + prefix + " is deleted", () -> !listKeys(prefix).containsAll(keys));
    }
  }

  private static Runnable checkOutage(ApiClient client) {
    minio.killProcess();
    assertProblem(
        client.sendJson("POST", ORDERS_PATH, formatDelete("refused", 1), Waiting.DEFAULT_TIMEOUT),
        503);
    Waiting.waitUntil("the node is not ready", () -> !client.isReady());
    return minio::startProcess;
  }

  /** Returns the currency, order count and gross amount of each total at the tag. */
  private static List<String> queryTotals(ApiClient client) {
    return client
        .queryRollup("seller_daily_revenue?group_by=currency&tag=early")
        .getField("rows")
        .valueStream()
        .map(row -> "%s,%s,%s".formatted(row.get(0).stringValue(), row.get(1), row.get(2)))
        .sorted()
        .toList();
  }

  /** Runs the statement on copies of the objects that it names, as DuckDB here has no httpfs. */
  private List<String> queryPrintedView() throws SQLException {
    String statement =
        runSuccessfully("duckdb-view", "--lake", LAKE_URI, "--table", "orders", "--tag", "early");
    String localStatement =
        QUOTED_URI.matcher(statement).replaceAll(uri -> "'" + downloadObject(uri.group(1)) + "'");
    assertThat(localStatement).isNotEqualTo(statement);
    return queryDuckDb(
        localStatement,
        "SELECT currency, count(*), sum(amount_cents) FROM orders WHERE status <> 'cancelled'"
            + " GROUP BY currency ORDER BY currency");
  }

  private Path downloadObject(String objectKey) {
    Path file = directory.resolve(objectKey);
    Launcher.Result result =
        minio.sendRequest("/" + objectKey, "--create-dirs", "-o", file.toString());
    assertThat(result.exitCode()).as("%s", result).isZero();
    return file;
  }

  /** Returns the first 1,000 keys. */
  private static List<String> listKeys(String prefix) {
    Launcher.Result result =
        minio.sendRequest("?list-type=2&prefix=" + (PREFIX + prefix).replace("/", "%2F"));
    assertThat(result.exitCode()).as("%s", result).isZero();
    return LISTED_KEY.matcher(result.standardOutput()).results().map(key -> key.group(1)).toList();
  }

  private void assertInitFails(String lakeUri, Map<String, String> settings, String reason) {
    Launcher.Result result =
        runCommand(
            settings,
            "init",
            "--lake",
            lakeUri,
            "--schema",
            Launcher.MARKETPLACE_SCHEMA.toString());
    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.standardError()).hasLineCount(1).startsWith("error: ").contains(reason);
  }

  private String runSuccessfully(String... arguments) {
    Launcher.Result result = runCommand(Map.of(), arguments);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result.standardOutput();
  }

  /** An empty value in {@code settings} removes a variable. No setting of the user's is seen. */
  private Launcher.Result runCommand(Map<String, String> settings, String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(Launcher.ROOT_DIRECTORY.resolve("bin/snaproll").toString());
    Collections.addAll(builder.command(), arguments);
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    environment.put("AWS_CONFIG_FILE", directory.resolve("absent").toString());
    environment.put("AWS_SHARED_CREDENTIALS_FILE", directory.resolve("absent").toString());
    environment.put("JAVA_OPTS", String.join(" ", Launcher.SMALL_JVM_OPTIONS));
    environment.putAll(minio.getEnvironment());
    settings.forEach(
        (name, value) -> environment.compute(name, (_, _) -> value.isEmpty() ? null : value));
    return Launcher.runToCompletion(builder);
  }
}
