package io.snaproll.acceptance.tpch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The 22 queries of TPC-H are views that equal DuckDB while every table changes. */
class TpchTest {
  private static final int SCALE = Integer.getInteger("snaproll.tpch.scale", 1);
  private static final int REQUEST_EVENT_COUNT = 5_000;
  private static final List<String> VIEW_NAMES =
      IntStream.rangeClosed(1, 22).mapToObj(number -> "q" + number).toList();

  /** Has a view once for each round in which it had a row without NULL. */
  private final Multiset<String> answeredViews = HashMultiset.create();

  @TempDir Path directory;

  @Test
  void equalsDuckDbWhileEveryTableChangesAndANodeIsKilled() throws IOException, SQLException {
    Path schemaFile = Files.writeString(directory.resolve("tpch.sql"), TpchDatabase.readSchema());
    try (TpchDatabase database = new TpchDatabase(new Random(1), SCALE, directory);
        Cluster cluster =
            Cluster.builder("tpch")
                .setSchema(schemaFile)
                .setReplicas("2")
                .setRetention(Duration.ofMinutes(10))
                .addInitArguments("--shards", 4, "--buckets", 4)
                .addNodes(3)
                .startCluster()) {
      runRound(database, cluster.getClient(0));
      runRound(database, cluster.getClient(1));

      Node leader = cluster.findLeader().orElseThrow();
      leader.killProcess();
      Node survivor = cluster.getNode(leader.equals(cluster.getNode(0)) ? 1 : 0);
      runRound(database, survivor.getClient());
      runRound(database, survivor.getClient());

      leader.startProcess();
      cluster.waitUntilReady();
      runRound(database, leader.getClient());
      runRound(database, cluster.getClient(2));

      Launcher.Result verification = cluster.runVerify();
      assertThat(verification.exitCode()).as("%s", verification).isZero();
    }
    // Q15 is empty while its best supplier is deleted.
    assertThat(VIEW_NAMES)
        .allMatch(view -> answeredViews.count(view) >= (view.equals("q15") ? 3 : 6));
  }

  private void runRound(TpchDatabase database, ApiClient client) throws SQLException, IOException {
    long snapshotId = 0;
    for (List<String> events : Lists.partition(database.drawEvents(), REQUEST_EVENT_COUNT)) {
      snapshotId = client.postEvents("/v1/events", String.join("", events)).getSnapshotId();
    }
    for (String view : VIEW_NAMES) {
      List<List<String>> expected = database.queryRows(view);
      // Without rows, Q6, Q14, Q17 and Q19 are NULL.
      if (expected.stream().anyMatch(row -> !row.contains("null"))) {
        answeredViews.add(view);
      }
      var actual =
          ImmutableMultiset.copyOf(
              readRows(
                  client.queryRollup(view + "?snapshot=" + snapshotId),
                  database.listColumnNames(view)));
      assertThat(Multisets.difference(ImmutableMultiset.copyOf(expected), actual))
          .as("missing rows of %s at snapshot=%d, among %s", view, snapshotId, actual)
          .isEmpty();
      assertThat(actual).as("%s at snapshot=%d", view, snapshotId).hasSameSizeAs(expected);
    }
  }

  /** An answer has its dimensions first. DuckDB names the output of Q18 by its text. */
  private static List<List<String>> readRows(Response response, List<String> duckDbNames) {
    List<String> names =
        response
            .requireStatus(200)
            .getField("columns")
            .valueStream()
            .map(JsonNode::asString)
            .toList();
    List<Integer> indexes =
        duckDbNames.stream().map(name -> names.indexOf(name.replace("(l_quantity)", ""))).toList();
    assertThat(indexes).as("%s", names).hasSameSizeAs(names).doesNotContain(-1);
    return response
        .getField("rows")
        .valueStream()
        .map(
            row ->
                indexes.stream()
                    .map(index -> formatValue(names.get(index), row.get(index)))
                    .toList())
        .toList();
  }

  private static String formatValue(String columnName, JsonNode value) {
    return value.isNumber()
        ? TpchDatabase.formatNumber(columnName, value.decimalValue())
        : value.asString("null");
  }
}
