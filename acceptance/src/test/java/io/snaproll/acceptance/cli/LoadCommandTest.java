package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** {@code snaproll load}, on one node. */
@Order(3)
class LoadCommandTest {
  private static final String HEADER =
      "order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents\n";
  private static final int KEY_COUNT = 1_000;

  @AutoClose private static Cluster cluster;
  private static ApiClient client;

  private final long sellerId = allocateSellerId();

  @BeforeAll
  static void startCluster() {
    cluster = Cluster.builder("load").addNodes(1).startCluster();
    client = cluster.getClient(0);
  }

  @Test
  void loadsEachFormatInOrderAndOnce() throws Exception {
    Path csv = resolveFile("a.csv");
    Files.writeString(
        csv, "\uFEFFOrders\r\n" + formatRows(2).replace(',', ';').replace("\n", "\r\n"), UTF_16LE);
    Path json =
        Files.writeString(
            resolveFile("b.jsonl"),
            formatOrder(sellerId + "-1", 2, sellerId, 10)
                + formatOrder(sellerId + "-2", 1, sellerId, 20));
    Path parquet = resolveFile("c.parquet");
    queryDuckDb(
        "COPY (SELECT '%d-2' AS order_id, 2 AS version, %1$d AS seller_id, TIMESTAMPTZ '%s' AS order_time, 'USD' AS currency, 'placed' AS status, 300 AS amount_cents, 0 AS refund_cents) TO '%s'"
            .formatted(sellerId, NOON, parquet),
        "SELECT 1");
    Object[] files = {csv, compressFile(json), compressFile(parquet)};
    long eventCount = countEvents();

    assertThat(runLoad(files).getOutput())
        .isEqualTo(
            "loaded all rows up to " + files[2] + ": row 1 (5 written, 0 unchanged, 0 kept)\n");
    assertSellerTotal(3, 310);
    assertThat(runLoad(files).getOutput()).contains("(0 written, 5 unchanged, 0 kept)");
    assertThat(countEvents()).isEqualTo(eventCount + 5);
  }

  @Test
  void revertsACorrectionOnlyOnRequest() throws IOException {
    Path file = Files.writeString(resolveFile("a.csv"), formatRows(3));
    assertThat(runLoad(file).exitCode()).isZero();
    commitOrders(client, formatOrder(sellerId + "-1", 1, sellerId, 987_654_321));
    Files.writeString(file, formatRows(4));

    Launcher.Result refusal = runLoad(file);
    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.getOutput())
        .contains(file + ": line 3: table orders has this key", "--on-conflict keep", "no rows")
        .doesNotContain("987654321");
    assertThat(runLoad("--resume", file).standardError()).contains("--on-conflict keep");
    assertThat(runLoad("--reload", file).standardError()).contains("--on-conflict replace");
    assertSellerTotal(3, 987_654_323);

    assertThat(runLoad("--on-conflict=keep", file).getOutput())
        .contains("(1 written, 2 unchanged, 1 kept)");
    assertSellerTotal(4, 987_654_326);
    assertThat(runLoad("--on-conflict=replace", file).getOutput())
        .contains("(1 written, 3 unchanged, 0 kept)");
    assertSellerTotal(4, 6);
  }

  @Test
  void comparesARowWithThoseOfTheRequestsInFlight() throws IOException {
    String rows = formatRows(100_000, 100_000);
    Path file =
        Files.writeString(
            resolveFile("a.csv"), rows.replace(sellerId + "-80001,", sellerId + "-79999,"));

    assertThat(runLoad(file).standardError()).contains(file + ": line 80003: ", "line 80001 (");
    assertThat(runLoad("--on-conflict=keep", file).getOutput())
        .contains("(19999 written, 80000 unchanged, 1 kept)");
  }

  @Test
  void namesAnInvalidValueAndContinuesAfterItsCorrection() throws IOException {
    String rows = formatRows(200_000, 200_000);
    Path file = Files.writeString(resolveFile("orders.csv"), rows.replace(",90000,", ",900.50,"));
    long eventCount = countEvents();

    Launcher.Result result = runLoad(file);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.standardError())
        .contains(
            file + ": line 90002: column amount_cents, value '900.50'",
            "loaded all rows up to " + file + ": line 80001");
    assertSellerTotal(80_000, 80_000L * 79_999 / 2);

    assertThat(runLoad(Files.writeString(file, rows)).exitCode()).isZero();
    assertSellerTotal(200_000, 200_000L * 199_999 / 2);
    assertThat(countEvents()).isEqualTo(eventCount + 200_000);
  }

  @Test
  void commitsEachRowOnceAfterTheCommandAndTheNodeAreKilled() throws Exception {
    Path file = Files.writeString(resolveFile("large.csv"), formatRows(1_000_000, 1_000_000));
    long eventCount = countEvents();
    Process first = startLoad(file);
    Waiting.waitUntil("the load starts", () -> countEvents() > eventCount);
    Launcher.killProcessTree(first);

    Process second = startLoad(file);
    Waiting.waitUntil("the load continues", () -> countEvents() > eventCount + 400_000);
    cluster.killAllNodes();
    cluster.startAllNodes();

    assertThat(second.waitFor()).isZero();
    assertSellerTotal(1_000_000, 1_000_000L * 999_999 / 2);
    assertThat(countEvents()).isEqualTo(eventCount + 1_000_000);
    assertThat(cluster.runVerify().exitCode()).isZero();
  }

  @Test
  void replacesRowsInOrderAndOnceWhileTheNodeIsKilled() throws Exception {
    Path file = Files.writeString(resolveFile("large.csv"), formatRows(1_000_000));
    long eventCount = countEvents();
    Process load = startLoad("--on-conflict=replace", file);
    Waiting.waitUntil("the load starts", () -> countEvents() > eventCount);
    cluster.killAllNodes();
    cluster.startAllNodes();

    assertThat(load.waitFor()).isZero();
    assertSellerTotal(KEY_COUNT, KEY_COUNT * (2_000_000L - KEY_COUNT - 1) / 2);
    assertThat(countEvents()).isEqualTo(eventCount + 1_000_000);
  }

  @Test
  void delayedRequestOfAKilledLoadRevertsNoCorrectionOfItsRerun() throws Exception {
    Path file = Files.writeString(resolveFile("a.csv"), formatRows(3));
    try (LoadProxy proxy = new LoadProxy(List.of(client), 0, Integer.MAX_VALUE)) {
      Launcher.killProcessTree(startDelayedReplacement(proxy, file));
      assertThat(runLoad("--on-conflict=replace", file).exitCode()).isZero();
      commitOrders(client, formatOrder(sellerId + "-1", 1, sellerId, 100));

      assertProblem(proxy.sendLastRefusedRequest(), 409, "load-fence");
      assertSellerTotal(3, 102);
    }
  }

  @Test
  void replacesRowsAfterAnotherLoadHasStarted() throws Exception {
    Path file = Files.writeString(resolveFile("a.csv"), formatRows(3));
    try (LoadProxy proxy = new LoadProxy(List.of(client), 0, Integer.MAX_VALUE)) {
      Process load = startDelayedReplacement(proxy, file);
      assertThat(runLoad(Files.writeString(resolveFile("b.csv"), formatRows(2))).exitCode())
          .isZero();
      proxy.acceptAllPositions();

      assertThat(load.waitFor()).isZero();
      assertSellerTotal(3, 3);
    }
  }

  @Test
  void sendsNoRowToANodeThatWouldNotCompareIt() throws IOException {
    Path file = Files.writeString(resolveFile("a.csv"), formatRows(3));
    commitOrders(client, formatOrder(sellerId + "-1", 1, sellerId, 100));
    try (LoadProxy proxy = new LoadProxy(List.of(client), Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      proxy.dropConflictHeader();
      Launcher.Result result =
          Launcher.runCommand("load", "--url", proxy.getUrl(), "--table=orders", file);

      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.standardError()).contains("upgrade the cluster", "no rows were loaded");
      assertSellerTotal(1, 100);
    }
  }

  private Process startDelayedReplacement(LoadProxy proxy, Path file) {
    Process load =
        Launcher.startCommand(
            Launcher.SMALL_JVM_OPTIONS,
            resolveFile("load.log"),
            List.of(
                "load", "--url", proxy.getUrl(), "--table=orders", "--on-conflict=replace", file));
    Waiting.waitUntil("the load sends its rows", proxy::hasRefusedRequest);
    return load;
  }

  @Test
  void commitsRequestsInTheOrderOfTheirPositions() {
    CompletableFuture<Response> early =
        CompletableFuture.supplyAsync(
            () -> postChunk(Map.of("Load-Previous-Position", "a", "Load-Position", "b"), 2));
    long firstSnapshotId = postChunk(Map.of("Load-Position", "a"), 1).getSnapshotId();

    assertThat(early.join().getSnapshotId()).isGreaterThan(firstSnapshotId);
    assertProblem(postChunk(Map.of("Load-Position", "a"), 1), 409, "position b");
    assertProblem(postChunk(Map.of(), 1), 400, "Load-Position");
    assertProblem(postChunk(Map.of("Load-Only-Writer", "x"), 1), 400, "use Load-On-Conflict");
    assertProblem(postChunk(Map.of("Load-On-Conflict", "x"), 1), 400, "fail, keep or replace");
    assertProblem(
        postChunk(
            Map.of("Load-Previous-Position", "b", "Load-Position", "c", "Load-On-Conflict", "fail"),
            1),
        422,
        "line 1");
    assertThat(client.getPath("/v1/loads/" + sellerId).body()).isEqualTo("{\"position\":\"b\"}");
    assertSellerTotal(1, 2);
  }

  private Response postChunk(Map<String, String> positions, long amountCents) {
    Map<String, String> headers = new HashMap<>(positions);
    headers.put("Load-Id", Long.toString(sellerId));
    String row = formatOrder(sellerId + "-0", 1, sellerId, amountCents);
    return client.sendRequest(
        "POST", ORDERS_PATH, BodyPublishers.ofString(row), headers, Waiting.DEFAULT_TIMEOUT);
  }

  private String formatRows(int rowCount) {
    return formatRows(rowCount, KEY_COUNT);
  }

  /** Row {@code i} has the amount {@code i}. */
  private String formatRows(int rowCount, int keyCount) {
    StringBuilder rows = new StringBuilder(HEADER);
    for (int i = 0; i < rowCount; i++) {
      rows.append(
          sellerId
              + "-"
              + i % keyCount
              + ",1,"
              + sellerId
              + ","
              + NOON
              + ",USD,placed,"
              + i
              + ",0\n");
    }
    return rows.toString();
  }

  private void assertSellerTotal(int orderCount, long cents) {
    long snapshotId = client.getPath("/v1/status").getField("committed_snapshot_id").longValue();
    assertTotal(
        querySellerTotal(client, sellerId, "min_snapshot=" + snapshotId), orderCount, cents);
  }

  private static long countEvents() {
    return readMetric(client, "snaproll_events_total");
  }

  private Path resolveFile(String name) {
    return cluster.getDirectory().resolve(sellerId + name);
  }

  private static Path compressFile(Path file) throws IOException {
    Path compressed = Path.of(file + ".gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      Files.copy(file, output);
    }
    return compressed;
  }

  private static Launcher.Result runLoad(Object... arguments) {
    return Launcher.runCommand(listArguments(arguments).toArray());
  }

  private Process startLoad(Object... arguments) {
    return Launcher.startCommand(
        Launcher.SMALL_JVM_OPTIONS, resolveFile("load.log"), listArguments(arguments));
  }

  private static List<Object> listArguments(Object... arguments) {
    List<Object> all =
        new ArrayList<>(List.of("load", "--url", client.getUrl(), "--table", "orders"));
    all.addAll(List.of(arguments));
    return all;
  }
}
