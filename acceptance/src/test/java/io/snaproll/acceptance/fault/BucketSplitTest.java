package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertClean;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.Workload;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * One key bucket grows into several under the history checker, through a backfill and lost disks.
 */
class BucketSplitTest {
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW by_currency AS SELECT currency, COUNT(*) AS order_count,"
          + " SUM(amount_cents) AS cents FROM orders GROUP BY 1";

  @Test
  void splitsAsTheIndexGrows() {
    try (Cluster cluster =
            Cluster.builder("bucket-split")
                .setRetention(Duration.ofSeconds(3))
                .enableFrequentMaintenance()
                .addInitArguments("--buckets", 1)
                .addJavaOptions(List.of("-Dsnaproll.bucket.max.bytes=30000"))
                .addNodes(3)
                .startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(5, 2_000, 100, 500))) {
      FaultInjector injector = new FaultInjector(cluster, workload.getClient(), 5);
      ApiClient client = cluster.getClient(0);
      assertClean(
          workload.runScenario(
              () -> {
                waitForBucketCount(client, 2);
                changeSchema(client, VIEW_DDL);
                waitForBucketCount(client, 3);
                injector.injectFault(
                    FaultInjector.Kind.KILL_ALL_EMPTY_DISKS, cluster.getNode(0), 0);
                waitForBucketCount(client, 5);
                Waiting.waitUntil(
                    "the view is ready", () -> client.queryRollup("by_currency").status() == 200);
                workload.waitUntilCommitted(100);
              }));
      Launcher.Result verification = cluster.runVerify();
      assertThat(verification.getOutput()).contains("by_currency: comparing");
      assertThat(verification.exitCode()).as(verification.getOutput()).isZero();
    }
  }

  private static void waitForBucketCount(ApiClient client, int bucketCount) {
    Waiting.waitUntil(
        "the lake has " + bucketCount + " key buckets",
        () -> readMetric(client, "snaproll_key_buckets") >= bucketCount);
  }
}
