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
import org.junit.jupiter.api.Test;

/** {@code snaproll load}. Rows repeat a key and its version, so a wrong order changes the total. */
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
            formatOrder(sellerId + "-1", 1, sellerId, 10)
                + formatOrder(sellerId + "-2", 1, sellerId, 20));
    Path parquet = resolveFile("c.parquet");
    queryDuckDb(
        "COPY (SELECT '%d-2' AS order_id, 1 AS version, %1$d AS seller_id, TIMESTAMPTZ '%s' AS order_time, 'USD' AS currency, 'placed' AS status, 300 AS amount_cents, 0 AS refund_cents) TO '%s'"
            .formatted(sellerId, NOON, parquet),
        "SELECT 1");
    Object[] files = {csv, compressFile(json), compressFile(parquet)};
    long eventCount = countEvents();

    assertThat(runLoad(files).getOutput())
        .isEqualTo("loaded all rows up to " + files[2] + ": row 1\n");
    assertSellerTotal(3, 310);
    assertThat(runLoad(files).getOutput()).startsWith("an earlier run has loaded all rows");
    assertThat(countEvents()).isEqualTo(eventCount + 5);

    Launcher.Result refusal = runLoad(csv);
    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.getOutput()).contains("--resume", "--reload");
    assertSellerTotal(3, 310);
    commitOrders(client, formatOrder(sellerId + "-1", 1, sellerId, 50));
    assertThat(runLoad("--reload", csv).exitCode()).isZero();
    assertSellerTotal(3, 301);
  }

  @Test
  void namesAnInvalidValueAndContinuesAfterItsCorrection() throws IOException {
    String rows = formatRows(200_000);
    Path file = Files.writeString(resolveFile("orders.csv"), rows.replace(",90000,", ",900.50,"));
    long eventCount = countEvents();

    Launcher.Result result = runLoad(file);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.standardError())
        .contains(
            file + ": line 90002: column amount_cents, value '900.50'",
            "loaded all rows up to " + file + ": line 80001");
    assertLastRowsWon(80_000);

    assertThat(runLoad(Files.writeString(file, rows)).exitCode()).isZero();
    assertLastRowsWon(200_000);
    assertThat(countEvents()).isEqualTo(eventCount + 200_000);
  }

  @Test
  void commitsEachRowOnceAfterTheCommandAndTheNodeAreKilled() throws Exception {
    Path file = Files.writeString(resolveFile("large.csv"), formatRows(1_000_000));
    long eventCount = countEvents();
    Process first = startLoad(file);
    Waiting.waitUntil("the load starts", () -> countEvents() > eventCount);
    Launcher.killProcessTree(first);

    Process second = startLoad(file);
    Waiting.waitUntil("the load continues", () -> countEvents() > eventCount + 400_000);
    cluster.killAllNodes();
    cluster.startAllNodes();

    assertThat(second.waitFor()).isZero();
    assertLastRowsWon(1_000_000);
    assertThat(countEvents()).isEqualTo(eventCount + 1_000_000);
    assertThat(cluster.runVerify().exitCode()).isZero();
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
    assertProblem(
        postChunk(
            Map.of("Load-Position", "c", "Load-File-Id", "x,y", "Load-File-Position", "z"), 1),
        400,
        "Load-File-Id has 2 values");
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

  /** Row {@code i} has the amount {@code i}. */
  private String formatRows(int rowCount) {
    StringBuilder rows = new StringBuilder(HEADER);
    for (int i = 0; i < rowCount; i++) {
      rows.append(
          sellerId
              + "-"
              + i % KEY_COUNT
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

  private void assertLastRowsWon(long rowCount) {
    assertSellerTotal(KEY_COUNT, KEY_COUNT * (2 * rowCount - KEY_COUNT - 1) / 2);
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

  private Process startLoad(Path file) {
    return Launcher.startCommand(
        Launcher.SMALL_JVM_OPTIONS, resolveFile("load.log"), listArguments(file));
  }

  private static List<Object> listArguments(Object... arguments) {
    List<Object> all =
        new ArrayList<>(List.of("load", "--url", client.getUrl(), "--table", "orders"));
    all.addAll(List.of(arguments));
    return all;
  }
}
