package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;
import static io.snaproll.acceptance.harness.Waiting.sleepMillis;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster whose connection {@code shop_db} leads through a {@link DatabaseProxy} to a started
 * database. It retains every snapshot of a test. Requests go to the first node.
 */
final class SourceCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final SourceDatabase database;
  private final DatabaseProxy proxy;
  private final Cluster cluster;

  /** {@code builder} has the nodes. */
  SourceCluster(SourceDatabase database, Cluster.Builder builder) throws IOException {
    this(database, builder, true);
  }

  /** A benchmark bypasses the proxy, which changes the packets and takes processor time. */
  SourceCluster(SourceDatabase database, Cluster.Builder builder, boolean usesProxy)
      throws IOException {
    this.database = database;
    proxy = new DatabaseProxy(database);
    Path connectionFile = database.directory.resolve("shop_db.properties");
    Files.writeString(
        connectionFile,
        database.formatConnectionFile(usesProxy ? proxy.getPort() : database.getActivePort()));
    try {
      cluster =
          builder
              .setRetention(Duration.ofMinutes(15))
              .addIngestArguments("--connection", "shop_db=" + connectionFile)
              .startCluster();
    } catch (RuntimeException e) {
      proxy.close();
      throw e;
    }
  }

  Cluster getCluster() {
    return cluster;
  }

  DatabaseProxy getProxy() {
    return proxy;
  }

  ApiClient getClient() {
    return cluster.getClient(0);
  }

  /**
   * Returns the DDL of a table with a version column, and of the view {@code NAME_rows}, which has
   * one group for each row.
   *
   * @param columns definitions, separated by a comma and a space
   */
  static String formatTable(String name, String columns) {
    return """
    CREATE TABLE %1$s (version BIGINT NOT NULL, %2$s) WITH (version_column = 'version');
    CREATE MATERIALIZED VIEW %1$s_rows AS
      SELECT %3$s, COUNT(*) AS row_count FROM %1$s GROUP BY %3$s;
    """
        .formatted(name, columns, listColumnNames(columns));
  }

  static String listColumnNames(String columns) {
    return columns.replaceAll(", PRIMARY KEY.*", "").replaceAll("(\\w+) .*?(, |$)", "$1$2");
  }

  /** Returns a statement, without its semicolon, that maps {@code shop.NAME} to each NAME. */
  String formatSource(String sourceName, String... tableNames) {
    return "CREATE SOURCE %s FROM %s CONNECTION shop_db FOR TABLES (%s)"
        .formatted(
            sourceName,
            database.getName().toUpperCase(Locale.ROOT),
            List.of(tableNames).stream()
                .map(name -> "shop.%1$s AS %1$s".formatted(name))
                .collect(joining(", ")));
  }

  /** Tests that share the cluster may call this concurrently. */
  synchronized Response changeSchema(String ddl) {
    Map<String, Object> body =
        Map.of("base_version", Fixtures.fetchSchemaVersion(getClient()), "ddl", ddl);
    return getClient()
        .sendWithRetries("POST", "/v1/schema", JsonMapper.shared().writeValueAsString(body));
  }

  /** Creates a table as {@link #formatTable} does, and a source of the same name for it. */
  void createSource(String name, String columns) {
    changeSchema(formatTable(name, columns) + formatSource(name, name)).requireStatus(200);
    waitUntilStreaming(name);
  }

  JsonNode fetchStatus(String sourceName) {
    return getClient()
        .getPath("/v1/sources")
        .getField("sources")
        .valueStream()
        .filter(source -> source.path("name").asString().equals(sourceName))
        .findFirst()
        .orElseThrow();
  }

  String fetchState(String sourceName) {
    return fetchStatus(sourceName).path("state").asString();
  }

  void waitUntilStreaming(String sourceName) {
    waitUnlessStopped(sourceName, () -> fetchState(sourceName), () -> "streaming");
  }

  /** Returns the error of the source. */
  String waitUntilStopped(String sourceName) {
    waitUntil(
        "source=%s has stopped; %s".formatted(sourceName, cluster),
        () -> fetchState(sourceName).equals("stopped"),
        TIMEOUT);
    return fetchStatus(sourceName).path("error").asString();
  }

  Launcher.Result runResync(String sourceName) {
    return Launcher.runCommand("source", "resync", sourceName, "--url", getClient().getUrl());
  }

  void resync(String sourceName) {
    Launcher.Result result = runResync(sourceName);
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  /** Returns a snapshot that the first node serves, and that was the newest a moment ago. */
  long fetchSnapshotId() {
    return getClient().queryRollup("seller_daily_refunds?limit=1").getSnapshotId();
  }

  /**
   * Returns the rows of a table of {@link #formatTable} like {@link SourceDatabase#queryRows}, or
   * nothing if the view refuses the read.
   */
  Optional<List<String>> readRows(String tableName, long snapshotId) {
    String path = "/v1/rollups/%s_rows?limit=100000&snapshot=%d".formatted(tableName, snapshotId);
    return queryView(path)
        .map(rows -> rows.valueStream().map(SourceCluster::formatRow).sorted().toList());
  }

  /** Returns the field {@code rows} of the answer, or nothing if the view refuses the read. */
  Optional<JsonNode> queryView(String path) {
    Response response = getClient().sendJson("GET", path, "", Waiting.DEFAULT_TIMEOUT);
    if (response.status() != 200) {
      assertThat(response.status()).as("%s", response).isIn(404, 409, 410, 429, 503);
      return Optional.empty();
    }
    return Optional.of(response.getField("rows"));
  }

  Optional<List<String>> readRows(String tableName) {
    return readRows(tableName, fetchSnapshotId());
  }

  private static String formatRow(JsonNode row) {
    assertThat(row.get(row.size() - 1).asLong()).as("row_count of %s", row).isOne();
    return row.valueStream()
        .limit(row.size() - 1)
        .map(value -> value.isNull() ? "null" : value.asString())
        .collect(joining(","));
  }

  /** Waits until the table of {@link #createSource} has the result of {@code query}. */
  void waitUntilEqual(String name, String query) {
    waitUnlessStopped(name, () -> readRows(name), () -> Optional.of(database.queryRows(query)));
  }

  /** Waits until two values are equal, and fails at once if the source stops. */
  <T> void waitUnlessStopped(String sourceName, Supplier<T> actual, Supplier<T> expected) {
    long deadlineMillis = getMonotonicMillis() + TIMEOUT.toMillis();
    while (!Objects.equals(actual.get(), expected.get())) {
      JsonNode status = fetchStatus(sourceName);
      assertThat(status.path("state").asString()).as("%s", status).isNotEqualTo("stopped");
      if (getMonotonicMillis() > deadlineMillis) {
        assertThat(actual.get()).as("%s; %s", status, cluster).isEqualTo(expected.get());
      }
      sleepMillis(50);
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    proxy.close();
  }
}
