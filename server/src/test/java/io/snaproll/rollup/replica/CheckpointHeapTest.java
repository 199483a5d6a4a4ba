package io.snaproll.rollup.replica;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import java.io.IOException;
import java.nio.file.Path;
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
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx56m",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                Load.class.getName(),
                directory.toString(),
                Integer.toString(rowCount),
                Integer.toString(dayCount))
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();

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
