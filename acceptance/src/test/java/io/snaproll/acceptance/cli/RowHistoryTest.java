package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** {@code snaproll diff}, and the lookup of a row on a node that has no key index. */
class RowHistoryTest {
  @AutoClose private static Cluster cluster;
  private static long changeSnapshotId;

  @BeforeAll
  static void commitChanges() {
    cluster = Cluster.builder("rows").addNode("ingest,merge").addNode("serve").startCluster();
    ApiClient client = cluster.getClient(0);
    commitOrders(
        client,
        Stream.of("amended", "deleted", "moved", "repeated", "stale")
            .map(id -> formatOrder(id, 5, 1, 100))
            .toArray(String[]::new));
    client.sendWithRetries("PUT", "/v1/tags/close", "{}").requireStatus(201);
    commitOrders(client, formatOrder("transient", 1, 1, 1), formatOrder("amended", 6, 1, 1));
    changeSnapshotId =
        commitOrders(
            client,
            formatDelete("transient", 2),
            formatOrder("amended", 6, 1, 90),
            formatDelete("deleted", 5),
            formatOrder("moved", 6, 2, 100),
            formatOrder("repeated", 5, 1, 100),
            formatOrder("stale", 4, 1, 1),
            formatOrder("=new; é", 1, 3, 7));
    commitOrders(client, formatOrder("later", 1, 1, 1));
  }

  @Test
  void diffListsEachChangedRowBeforeAndAfter() {
    assertThat(runDiff().standardOutput().lines())
        .containsExactly(
            "_change,order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents",
            formatLine("insert,'=new; é,1,3", 7),
            formatLine("update_before,amended,5,1", 100),
            formatLine("update_after,amended,6,1", 90),
            formatLine("delete,deleted,5,1", 100),
            formatLine("update_before,moved,5,1", 100),
            formatLine("update_after,moved,6,2", 100));
  }

  @Test
  void diffOfOneSellerIncludesRowsThatLeftIt() {
    assertThat(runDiff("--where", "seller_id=1").standardOutput().lines().skip(1))
        .map(line -> line.split(",", -1)[1])
        .containsExactly("amended", "amended", "deleted", "moved", "moved");
    assertThat(runDiff("--where", "seller_id=1.5").standardError()).contains("invalid seller_id");
  }

  @Test
  void rowIsLookedUpByItsKey() {
    Response amended = lookUpRow("order_id=amended");
    assertThat(amended.getSnapshotId()).isGreaterThanOrEqualTo(changeSnapshotId);
    assertThat(amended.getRows())
        .isEqualTo("[[\"amended\",6,1,\"%s\",\"USD\",\"placed\",90,0]]".formatted(NOON));
    assertThat(lookUpRow("order_id=%3Dnew;+%C3%A9").getRows()).contains("=new; é");
    assertThat(lookUpRow("order_id=deleted").getRows()).isEqualTo("[]");
    assertThat(lookUpRow("order_id=absent").getRows()).isEqualTo("[]");
    assertProblem(lookUpRow("seller_id=1"), 400, "[order_id]");
  }

  private static Response lookUpRow(String key) {
    String path = "/v1/tables/orders/rows?%s&min_snapshot=%d".formatted(key, changeSnapshotId);
    return ApiClient.retryRequest(() -> cluster.getClient(1).getPath(path));
  }

  private static Launcher.Result runDiff(String... options) {
    List<Object> arguments = new ArrayList<>(List.of("diff", "--lake", cluster.getLakeDirectory()));
    arguments.addAll(List.of("--table", "orders", "--from", "close", "--to", changeSnapshotId));
    arguments.addAll(List.of(options));
    return Launcher.runCommand(arguments.toArray());
  }

  private static String formatLine(String prefix, int cents) {
    return "%s,%s,USD,placed,%d,0".formatted(prefix, NOON, cents);
  }
}
