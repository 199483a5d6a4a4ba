package io.snaproll.rollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.plan.Query;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EvictedRankingTest {
  private static final String DDL =
      """
      CREATE TABLE sales (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        product_id BIGINT NOT NULL, day DATE NOT NULL, cents BIGINT
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v WITH (shard_column = 'seller_id') AS
      SELECT seller_id, product_id, day, SUM(cents) AS cents FROM sales GROUP BY 1, 2, 3;
      """;

  /** A {@link PointQuery} examines at most 1,024 series; without one, all 20,000 are scanned. */
  @Test
  void topProductsOfALargeSellerExamineFewSeriesOfASegment(@TempDir Path directory)
      throws IOException {
    RollupFixture rollups = new RollupFixture(DDL, 1);
    CheckpointFixture checkpoints = new CheckpointFixture(rollups, directory);
    for (long product = 1; product <= 20_000; product++) {
      rollups.addRow(1, product, 0, 1_000_000 / product);
    }
    long snapshotId = rollups.commitSnapshot();
    String text = "v?seller_id=1&group_by=product_id&order_by=-cents&limit=5";
    Query query = rollups.parser.parse(text);
    String expectedRows = rollups.readRows(text, snapshotId);
    assertThat(PointQuery.plan(query, rollups.getShardSet(), snapshotId)).isNotNull();

    checkpoints.writeCheckpoints(snapshotId, snapshotId);
    checkpoints.evictShards(snapshotId, 0);

    assertThat(rollups.readRows(text, snapshotId)).isEqualTo(expectedRows);
    assertThat(PointQuery.plan(query, rollups.getShardSet(), snapshotId))
        .as("the point query over segments")
        .isNotNull();
  }

  /** A page of over 8 MiB is not fetched whole, and a ranking searches other parts than a scan. */
  @Test
  void rankingAtATagNeedsOnlyTheFetchedExtents(@TempDir Path directory) throws IOException {
    RollupFixture rollups = new RollupFixture(DDL, 1);
    CheckpointFixture checkpoints = new CheckpointFixture(rollups, directory);
    int sellerCount = 300;
    for (long seller = 1; seller <= sellerCount; seller++) {
      for (long product = 1; product <= 1_200; product++) {
        // Every fourth seller has blocks in one page only, so the directory is uneven.
        rollups.addRow(
            seller, product, seller % 4 == 0 && product > 2 ? 100 : 0, (1L << 40) - product);
      }
    }
    long snapshotId = rollups.commitSnapshot();
    checkpoints.writeCheckpoints(snapshotId, snapshotId);

    for (long seller = 1; seller <= sellerCount; seller += 13) {
      checkpoints.replaceDisk();
      String text =
          "v?seller_id=" + seller + "&day=1970-01-01&group_by=product_id&order_by=-cents&limit=2";
      assertThat(checkpoints.readArchived(text, snapshotId))
          .isEqualTo(rollups.readRows(text, snapshotId));
    }
  }
}
