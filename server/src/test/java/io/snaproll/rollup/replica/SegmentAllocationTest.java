package io.snaproll.rollup.replica;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.snaproll.query.RollupFixture;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A spill writes each view's table for each run, so on a small heap its garbage delays a commit.
 */
class SegmentAllocationTest {
  private static final int VIEW_COUNT = 100;
  private static final int SUM_COUNT = 30;

  @Test
  @ExpectedFailure("allocated bytes for each table")
  void writesATableOfOneGroupWithLittleGarbage(@TempDir Path directory) throws IOException {
    String sums =
        IntStream.range(0, SUM_COUNT)
            .mapToObj(", SUM(v + %1$d) AS s%1$d"::formatted)
            .collect(joining());
    String views =
        IntStream.range(0, VIEW_COUNT)
            .mapToObj(
                i ->
                    "CREATE MATERIALIZED VIEW w%d AS SELECT id%s FROM t GROUP BY 1;"
                        .formatted(i, sums))
            .collect(joining());
    RollupFixture rollups =
        new RollupFixture(
            "CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');"
                + views,
            1);
    CheckpointFixture checkpoints = new CheckpointFixture(rollups, directory);
    rollups.addRow();
    long snapshotId = rollups.commitSnapshot();

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    checkpoints.writeCheckpoints(snapshotId, snapshotId);
    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / VIEW_COUNT)
        .as("allocated bytes for each table")
        .isLessThan(32L * SUM_COUNT * Long.BYTES);
  }
}
