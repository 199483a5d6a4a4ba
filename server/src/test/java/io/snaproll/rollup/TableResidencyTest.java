package io.snaproll.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.rollup.replica.CheckpointFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The heap has room for one of two views, of which {@code daily} is the larger. */
class TableResidencyTest {
  private static final String DDL =
      RollupFixture.SALES_DDL
          + """
          CREATE MATERIALIZED VIEW counts WITH (shard_column = 'seller_id') AS
          SELECT seller_id, day, COUNT(*) AS sale_count FROM sales GROUP BY 1, 2;
          """;

  private final RollupFixture rollups = new RollupFixture(DDL, 1);
  private final Shard shard = rollups.shards[0];
  private CheckpointFixture checkpoints;
  private long maxHeapBytes;

  @BeforeEach
  void createHistory(@TempDir Path directory) throws IOException {
    checkpoints = new CheckpointFixture(rollups, directory);
    checkpoints.enableLoads();
    for (int seller = 0; seller < 300; seller++) {
      for (int day = 0; day < 96; day++) {
        rollups.addRow(seller, day, "EUR", 100);
      }
    }
    checkpoints.writeCheckpoints(rollups.commitSnapshot(), 1);
    rollups.release(1);
    maxHeapBytes = shard.estimateSizeBytes() * 95 / 100;
  }

  @Test
  void evictsTheLargestTableWithoutReads() throws IOException {
    checkpoints.evictShards(1, maxHeapBytes);

    assertThat(listResidentViews()).containsExactly("counts");
  }

  @Test
  void evictsARarelyReadTableBeforeALargerOne() throws IOException {
    readView("daily", 100);
    readView("counts", 10);

    checkpoints.evictShards(1, maxHeapBytes);

    assertThat(listResidentViews()).containsExactly("daily");
  }

  @Test
  void evictedTableReturnsOnceItsReadsHavePaidForTheCopy() throws IOException {
    checkpoints.evictShards(1, maxHeapBytes);
    rollups.addRow(7, 3, "EUR", 5);
    rollups.commitSnapshot();
    readView("daily", 100);
    assertThat(TableResidency.selectLoads(shard, maxHeapBytes)).isEmpty();

    readView("daily", 1_000);
    checkpoints.evictShards(1, maxHeapBytes);

    assertThat(listResidentViews()).containsExactly("daily");
    assertThat(rollups.readRows("daily?seller_id=7&group_by=currency", 1)).contains("96,9600]");
    assertThat(rollups.readRows("daily?seller_id=7&group_by=currency", 2)).contains("97,9605]");
  }

  @Test
  void tablesThatAreReadAlikeDoNotDisplaceEachOther() throws IOException {
    readView("daily", 1_000);
    checkpoints.evictShards(1, maxHeapBytes);
    readView("counts", 1_000);
    assertThat(TableResidency.selectLoads(shard, maxHeapBytes)).isEmpty();

    shard.decayReadCounts();
    shard.decayReadCounts();
    readView("counts", 1_000);
    checkpoints.evictShards(1, maxHeapBytes);

    assertThat(listResidentViews()).containsExactly("counts");
  }

  @Test
  void writerCopiesOnlyTheChangesAfterThePreparation() throws IOException {
    checkpoints.evictShards(1, 0);
    rollups.addRow(7, 3, "EUR", 5);
    long checkpointId = rollups.commitSnapshot();
    checkpoints.writeCheckpoints(checkpointId, 1);
    for (int seller = 0; seller < 300; seller++) {
      rollups.addRow(seller, 4, "EUR", 20);
    }
    rollups.commitSnapshot();
    PreparedTables prepared = checkpoints.prepareEviction(shard, checkpointId, 0, Long.MAX_VALUE);
    rollups.addRow(7, 5, "EUR", 300);
    long lastId = rollups.commitSnapshot();

    long oneChangeBytes = 100;
    ShardEviction.evictCells(shard, rollups.schema, prepared, new long[0], 0, oneChangeBytes);

    assertThat(shard.listTables())
        .allSatisfy(table -> assertThat(table.base().lastSnapshotId()).isEqualTo(checkpointId));
    assertThat(rollups.readRows("daily?seller_id=7&group_by=currency", lastId))
        .contains("99,9925]");
  }

  private void readView(String viewName, int readCount) {
    for (int i = 0; i < readCount; i++) {
      rollups.runQuery(viewName + "?seller_id=" + i % 300, shard.snapshotId());
    }
  }

  private List<String> listResidentViews() {
    return shard.listTables().stream()
        .filter(table -> !table.layout().totals() && table.listLayers().isEmpty())
        .map(table -> table.layout().view().name())
        .toList();
  }
}
