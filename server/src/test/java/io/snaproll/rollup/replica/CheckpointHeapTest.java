package io.snaproll.rollup.replica;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.query.RollupFixture;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.TableReader;
import io.snaproll.rollup.TimeRanges;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.runtime.SmallHeapJvm;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checkpoints, merges and evicts one shard in a JVM whose heap has little room beside it. */
class CheckpointHeapTest {
  private static final String TOTAL = "daily?group_by=currency&seller_id.gte=0";
  private static final long MAX_SHARD_BYTES = 24 << 20;
  private static final long MAX_COPIED_BYTES = 1 << 20;
  private static final int SNAPSHOT_ROW_COUNT = 5_000;

  /** The first case has mostly undo records, and the second more series than the heap holds. */
  @ParameterizedTest
  @CsvSource({"480000, 32", "500000, 1"})
  void needsNoHeapInProportionToAShard(int rowCount, int dayCount, @TempDir Path directory)
      throws Exception {
    runWithSmallHeap(Load.class, directory, rowCount, dayCount);

    CheckpointFixture fixture =
        new CheckpointFixture(new RollupFixture(RollupFixture.SALES_DDL, 1), directory);
    long lastId = rowCount / SNAPSHOT_ROW_COUNT;
    for (long id : new long[] {1, lastId / 2, lastId}) {
      long expectedCount = id * SNAPSHOT_ROW_COUNT;
      assertThat(fixture.readArchived(TOTAL, id))
          .isEqualTo("[[\"USD\",%d,%d]]", expectedCount, expectedCount * (expectedCount - 1) / 2);
    }
    assertThat(
            fixture.readArchived(
                "daily?group_by=currency&seller_id=" + (rowCount / dayCount - 1), lastId))
        .isEqualTo("[[\"USD\",%d,%d]]", dayCount, dayCount * (2L * rowCount - dayCount - 1) / 2);
  }

  @Test
  void scanEndsInsteadOfRetainingAnEvictedTable(@TempDir Path directory) throws Exception {
    runWithSmallHeap(LongScan.class, directory, 60_000, 1);
  }

  /** Only a lake of an earlier release can have so many views for its shards. */
  @Test
  void mappedViewsNeedNoHeapInEachShard(@TempDir Path directory) throws Exception {
    runWithSmallHeap(ManyViews.class, directory, 0, 0);
  }

  @Test
  void unusedSegmentsAreUnmappedBeforeTheKernelsLimit(@TempDir Path directory) throws Exception {
    SmallHeapJvm.assertSucceeds(1_024, ManySegments.class, directory);
  }

  private static void runWithSmallHeap(
      Class<?> mainClass, Path directory, int rowCount, int dayCount) throws Exception {
    SmallHeapJvm.assertSucceeds(56, mainClass, directory, rowCount, dayCount);
  }

  static final class ManyViews {
    private ManyViews() {}

    public static void main(String[] arguments) throws IOException {
      StringBuilder ddl = new StringBuilder(RollupFixture.SALES_DDL);
      for (int i = 0; i < 100; i++) {
        ddl.append(
            "CREATE MATERIALIZED VIEW v%d AS SELECT seller_id, COUNT(*) AS n FROM sales GROUP BY 1;"
                .formatted(i));
      }
      RollupFixture rollups = new RollupFixture(ddl.toString(), 1);
      CheckpointFixture fixture = new CheckpointFixture(rollups, Path.of(arguments[0]));
      rollups.addRow(1, 0, "USD", 1);
      long id = rollups.commitSnapshot();
      fixture.writeCheckpoints(id, id);
      Shard[] shards = new Shard[1_024];
      for (int i = 0; i < shards.length; i++) {
        shards[i] = fixture.openArchived(id).shards[0];
      }
      assertThat(shards).allMatch(shard -> shard.canRead(id));
    }
  }

  /** Opens more segments than the default vm.max_map_count, as reads of many tags do. */
  static final class ManySegments {
    private static final int SEGMENT_COUNT = 66_000;

    private ManySegments() {}

    public static void main(String[] arguments) throws IOException {
      RollupFixture rollups = new RollupFixture(RollupFixture.SALES_DDL, 1);
      CheckpointFixture fixture = new CheckpointFixture(rollups, Path.of(arguments[0]));
      rollups.addRow(1, 0, "USD", 1);
      long id = rollups.commitSnapshot();
      for (int i = 0; i < SEGMENT_COUNT; i++) {
        List<SegmentReference> chain = fixture.writer.writeLocalSegment(rollups.shards[0], id);
        var _ = fixture.segments.openShared(new Checkpoint("lake", 0, id, id, 0, chain));
        fixture.segments.deleteSegment(chain.getFirst());
      }
    }
  }

  static final class LongScan {
    private LongScan() {}

    public static void main(String[] arguments) throws IOException {
      int rowCount = Integer.parseInt(arguments[1]);
      int dayCount = Integer.parseInt(arguments[2]);
      RollupFixture rollups = new RollupFixture(RollupFixture.SALES_DDL, 1);
      CheckpointFixture fixture = new CheckpointFixture(rollups, Path.of(arguments[0]));
      for (int row = 0; row < rowCount; row++) {
        rollups.addRow(row / dayCount, row % dayCount, "USD", row);
        if (row % SNAPSHOT_ROW_COUNT == 0) {
          rollups.commitSnapshot();
        }
      }
      long id = rollups.commitSnapshot();
      SeriesFilter filter = rollups.parser.parse(TOTAL).createSeriesFilter();
      TableReader reader =
          rollups.shards[0].openReader(filter.view(), false, TimeRanges.of(null), id);
      int[] series = reader.selectSeries(filter);
      reader.scan(series, false, (_, _, _, _, _) -> {});

      fixture.writeCheckpoints(id, id);
      fixture.evictShards(id, 0);

      assertThatThrownBy(() -> reader.scan(series, false, (_, _, _, _, _) -> {}))
          .isInstanceOf(SnapshotUnavailableException.class);
    }
  }

  /** Row N has N cents. Snapshot 1 is pinned, and the first eviction has an early checkpoint. */
  static final class Load {
    private Load() {}

    public static void main(String[] arguments) throws IOException {
      int rowCount = Integer.parseInt(arguments[1]);
      int dayCount = Integer.parseInt(arguments[2]);
      RollupFixture rollups = new RollupFixture(RollupFixture.SALES_DDL, 1);
      CheckpointFixture fixture = new CheckpointFixture(rollups, Path.of(arguments[0]));
      long[] pinnedIds = {1};
      for (int row = 0; row < rowCount; ) {
        for (int end = row + SNAPSHOT_ROW_COUNT; row < end; row++) {
          rollups.addRow(row / dayCount, row % dayCount, "USD", row);
        }
        long id = rollups.commitSnapshot();
        if (id == 2) {
          fixture.writeCheckpoints(id, 0);
        }
        if (rollups.estimateSizeBytes() > MAX_SHARD_BYTES || row == rowCount) {
          if (rollups.shards[0].oldestSnapshotId() < 2) {
            fixture.evictShards(2, 0, pinnedIds, MAX_COPIED_BYTES);
          }
          fixture.writeCheckpoints(id, 0);
          fixture.evictShards(id, 0, pinnedIds, MAX_COPIED_BYTES);
          checkState(
              rollups.estimateSizeBytes() < MAX_COPIED_BYTES, "the eviction freed too little");
        }
      }
    }
  }
}
