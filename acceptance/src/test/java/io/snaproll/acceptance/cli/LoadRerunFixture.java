package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.upgrade.Release2Lake;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * A rerun of {@code load} sends no row twice, and a new load is never skipped. All rows have one
 * version, so a row that is sent again reverts its correction. Each subclass has its own copy of a
 * lake of release 2.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class LoadRerunFixture {
  static final String HEADER =
      "order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents\n";
  static final FileTime BEFORE_UPGRADE = FileTime.fromMillis(1_000_000_000_000L);

  @AutoClose private Cluster cluster;
  ApiClient client;

  @TempDir Path directory;
  long sellerId;

  @BeforeAll
  void startCluster() {
    cluster = Release2Lake.createBuilder(getClass().getSimpleName()).addNodes(1).startCluster();
    client = cluster.getClient(0);
  }

  @BeforeEach
  void allocateSeller() {
    sellerId = allocateSellerId() + 1_000_000;
  }

  Path writeInvalidFile(String name) throws IOException {
    return Files.writeString(
        directory.resolve(name), HEADER + formatRow("b", 5).replace(",5,", ",x,"));
  }

  String formatRow(String key, long cents) {
    return "%d-%s,1,%1$d,%s,USD,placed,%d,0\n".formatted(sellerId, key, NOON, cents);
  }

  Path writeOrder(String name, String key, long cents) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, HEADER + formatRow(key, cents));
  }

  void correctOrder(String key, long cents) {
    commitOrders(client, formatOrder(sellerId + "-" + key, 1, sellerId, cents));
  }

  void addColumn(String name) throws IOException {
    Path ddl = directory.resolve(name + ".sql");
    Files.writeString(ddl, "ALTER TABLE orders ADD COLUMN " + name + " VARCHAR;");
    Launcher.Result result =
        Launcher.runCommand("schema", "--url", client.getUrl(), "--apply", ddl);
    assertThat(result.exitCode()).as("%s", result.getOutput()).isZero();
  }

  void assertSellerTotal(int orderCount, long cents) {
    long snapshotId = client.getPath("/v1/status").getField("committed_snapshot_id").longValue();
    assertTotal(
        querySellerTotal(client, sellerId, "min_snapshot=" + snapshotId), orderCount, cents);
  }

  String assertLoaded(Object... arguments) {
    Launcher.Result result = runLoad(arguments);
    assertThat(result.exitCode()).as("%s", result.getOutput()).isZero();
    return result.getOutput();
  }

  void assertRefused(String message, Object... arguments) {
    Launcher.Result result = runLoad(arguments);
    assertThat(result.getOutput()).contains(message);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  Launcher.Result runLoad(Object... arguments) {
    List<Object> all =
        new ArrayList<>(List.of("load", "--url", client.getUrl(), "--table", "orders"));
    all.addAll(List.of(arguments));
    return Launcher.runCommand(all.toArray());
  }
}
