package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class Release3LakeTest extends UpgradedLakeContract {
  /** The only pack with events after a checkpoint. */
  private static final String NEWEST_PACK_PREFIX = "0000000000000437-";

  Release3LakeTest() {
    super(
        new Fixture(
            "release-3",
            formatWriterOrder("e", 1, 50_000),
            Release3Lake.ARCHIVE,
            18,
            Release3Lake.PIN_ID,
            Release3Lake.PINNED_SNAPSHOT_ID,
            Release3Lake.NEWEST_SNAPSHOT_ID));
  }

  @Override
  void assertReleaseMetadata(ApiClient client) {
    assertThat(readMetric(client, "snaproll_key_buckets")).isEqualTo(2);
    assertThat(client.getPath("/v1/snapshots?as_of=2027-01-10T01:42:59.322Z").getSnapshotId())
        .isEqualTo(208);
    assertTotal(querySellerTotal(client, 3, ""), 5, 11_117);
    Response repeat =
        client.postBody(
            ORDERS_PATH,
            BodyPublishers.ofString(formatWriterOrder("d", 2, 4_400)),
            Map.of("Idempotency-Key", "in-manifest"));
    assertThat(repeat.getSnapshotId()).isEqualTo(Release3Lake.PINNED_SNAPSHOT_ID);
  }

  /** A node that merged the old events again would need the deleted packs, and never get ready. */
  @Test
  void restoresCheckpointsAndMergesOnlyLaterEvents() throws IOException {
    try (Cluster cluster =
        Cluster.builder("release-3-checkpoints")
            .setArchive(copyArchiveWithoutOldPacks())
            .addNodes(2)
            .startCluster()) {
      waitUntil(
          "the interrupted backfill ends",
          () -> cluster.getClient(0).queryRollup("seller_status_orders").status() == 200);
      long snapshotId = cluster.getClient(0).queryRollup("seller_status_orders").getSnapshotId();
      String session = "min_snapshot=" + snapshotId;
      List<String> answers = Files.readAllLines(cluster.getDirectory().resolve("answers.tsv"));
      for (Node node : cluster.getNodes()) {
        ApiClient client = node.getClient();
        assertRows(
            client.queryRollup("seller_status_orders?seller_id=1,3,4,5&" + session),
            "[[1,'placed',4],[3,'placed',5],[4,'placed',5],[5,'placed',5]]");
        assertAnswers(client, answers);
        assertTotal(querySellerTotal(client, 4, session), 5, 11_117);
        // Each of the two refused commits would add 9,000 cents.
        assertTotal(querySellerTotal(client, 5, session), 5, 11_111);
        assertThat(readMetric(client, "snaproll_stale_events_total")).isZero();
      }
    }
  }

  /** Returns the exact bytes that the writer sent, which an idempotency key requires. */
  private static String formatWriterOrder(String orderId, long version, long amountCents) {
    return formatJson(
        "{'order_id': '%s', 'version': %d, 'seller_id': 1, 'currency': 'USD', 'order_time':"
            + " '2027-01-05T12:00:00Z', 'status': 'placed', 'amount_cents': %d, 'refund_cents':"
            + " 0}\n",
        orderId, version, amountCents);
  }

  private static Path copyArchiveWithoutOldPacks() throws IOException {
    Path archiveFile = Launcher.createRunDirectory("release-3-archive").resolve("lake.zip");
    Files.copy(Release3Lake.ARCHIVE, archiveFile);
    try (FileSystem archive = FileSystems.newFileSystem(archiveFile);
        Stream<Path> paths = Files.list(archive.getPath("lake/data/orders/packed/2"))) {
      List<Path> oldPacks =
          paths
              .filter(path -> !path.getFileName().toString().startsWith(NEWEST_PACK_PREFIX))
              .toList();
      assertThat(oldPacks).hasSize(8);
      for (Path pack : oldPacks) {
        Files.delete(pack);
      }
    }
    return archiveFile;
  }
}
