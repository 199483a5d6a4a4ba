package io.snaproll.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.RankingContext;
import io.snaproll.rollup.replica.CheckpointFixture;
import io.snaproll.runtime.WorkLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Limits the blocks that a seller's ranking examines, as {@link RankingContext} counts them. Seller
 * 1 owns the shard's leaders. Sellers 1 and 2 have thousands of products in the range and more
 * outside it, and seller 3 has them only outside it.
 */
final class RankingCostTest {
  private static final String DDL =
      """
      CREATE TABLE sales (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        product_id BIGINT NOT NULL, day DATE NOT NULL, cents BIGINT
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v WITH (shard_column = 'seller_id') AS
      SELECT seller_id, product_id, day, SUM(cents) AS cents FROM sales GROUP BY 1, 2, 3;
      """;
  private static final int RANGE_DAY = 100;
  private static final int RANGE_PRODUCT_COUNT = 3_000;
  private static final int OLD_PRODUCT_COUNT = 6_000;
  private static final int MAX_BLOCK_COUNT = 400;

  /** Enough for the summaries of the layers and for their merged leaders. */
  private static final int WARM_UP_COUNT = 6;

  enum Storage {
    HEAP,
    HEAP_AT_PIN,
    RESTORED_HEAP,
    SEGMENTS_AND_OVERLAY,
    SEGMENTS_AT_PIN,
    TAG
  }

  private final RollupFixture rollups = new RollupFixture(DDL, 1);

  @ParameterizedTest
  @EnumSource
  void rankingExaminesFewBlocks(Storage storage, @TempDir Path directory) throws IOException {
    CheckpointFixture checkpoints = new CheckpointFixture(rollups, directory);
    for (long product = 1; product <= OLD_PRODUCT_COUNT; product++) {
      for (long seller = 1; seller <= 3; seller++) {
        rollups.addRow(seller, RANGE_PRODUCT_COUNT + product, 0, 1L << 40);
      }
    }
    for (long id = 1; id <= 4; id++) {
      addSales();
      assertThat(rollups.commitSnapshot()).isEqualTo(id);
      if (id < 4) {
        checkpoints.writeCheckpoints(id, 0);
      }
    }
    RollupFixture source = storage == Storage.TAG ? checkpoints.openArchived(2) : rollups;
    long snapshotId =
        switch (storage) {
          case HEAP, SEGMENTS_AND_OVERLAY -> 4;
          case RESTORED_HEAP, SEGMENTS_AT_PIN -> 3;
          case HEAP_AT_PIN, TAG -> 2;
        };
    switch (storage) {
      case RESTORED_HEAP -> checkpoints.restoreShards(3, Long.MAX_VALUE);
      case SEGMENTS_AND_OVERLAY, SEGMENTS_AT_PIN -> checkpoints.evictShards(3, 0);
      case HEAP_AT_PIN -> rollups.release(4, 2);
      case HEAP, TAG -> {}
    }

    checkRanking(source, 1, snapshotId, 1_000_000_000, 3);
    checkRanking(source, 2, snapshotId, 1_000_000, 3);
    checkRanking(source, 3, snapshotId, 1_000, 2);
  }

  private void addSales() {
    for (long product = 1; product <= RANGE_PRODUCT_COUNT; product++) {
      rollups.addRow(1, product, RANGE_DAY, 1_000_000_000 / product);
      rollups.addRow(2, product, RANGE_DAY, 1_000_000 / product);
    }
    rollups.addRow(3, 1, RANGE_DAY, 1_000);
    rollups.addRow(3, 2, RANGE_DAY, 500);
  }

  /** Each snapshot has added {@code firstCents / product} to each of the first products. */
  private static void checkRanking(
      RollupFixture source, long seller, long snapshotId, long firstCents, int rowCount) {
    String text =
        "v?seller_id=%d&day=%s&group_by=product_id&order_by=-cents&limit=3"
            .formatted(seller, LocalDate.ofEpochDay(RANGE_DAY));
    String expectedRows =
        LongStream.rangeClosed(1, rowCount)
            .mapToObj(product -> "[%d,%d]".formatted(product, firstCents / product * snapshotId))
            .collect(Collectors.joining(",", "[", "]"));
    for (int i = 0; i < WARM_UP_COUNT; i++) {
      assertThat(source.readRows(text, snapshotId)).as(text).isEqualTo(expectedRows);
    }

    Query query = source.parser.parse(text);
    PartialResult ranked =
        QueryExecutor.tryRankShardValue(
            query, query.createSeriesFilter(), source.shards[0], snapshotId, MAX_BLOCK_COUNT);

    assertThat(ranked).as("%s within %d blocks", text, MAX_BLOCK_COUNT).isNotNull();
    assertThat(RollupFixture.formatJson(QueryResult.merge(query, List.of(ranked), WorkLimits.NONE)))
        .endsWith(expectedRows);
  }
}
