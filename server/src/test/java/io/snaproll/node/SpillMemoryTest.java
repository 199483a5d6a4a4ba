package io.snaproll.node;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.snaproll.lake.LakeConfig;
import io.snaproll.runtime.SmallHeapJvm;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits of few rows whose groups exceed the heap. */
class SpillMemoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final String TABLE_DDL =
      "CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, d DATE, a TEXT) WITH"
          + " (version_column = 'v');";

  @TempDir private Path directory;

  @Test
  void appliesGroupsOfMegabytesFromManyBuckets() throws Exception {
    SmallHeapJvm.assertSucceeds(176, LargeGroups.class, directory);
  }

  @Test
  void spillsScatteredRowsOfManyViewsWithLittleGarbage() throws Exception {
    SmallHeapJvm.assertSucceeds(256, ManyViews.class, directory);
  }

  /** The view has the DDL version of an earlier release, and its rows bypass the validation. */
  static final class LargeGroups {
    private static final int DIMENSION_COUNT = 33;

    public static void main(String[] arguments) throws Exception {
      String view =
          "CREATE MATERIALIZED VIEW w WITH (shard_column = 'id') AS SELECT %s id, COUNT(*) AS n FROM t GROUP BY %s id"
              .formatted(
                  repeatFormat("COALESCE(a, '%1$d') AS a%1$d,", DIMENSION_COUNT),
                  repeatFormat("%d,", DIMENSION_COUNT));
      try (TestNode node = startNode(arguments[0], view, 64, 64)) {
        applyRows(node.getNode(), 40, "x".repeat(65_535));
      }
    }
  }

  static final class ManyViews {
    private static final int VIEW_COUNT = 200;
    private static final int ROW_COUNT = 100;

    public static void main(String[] arguments) throws Exception {
      String view =
          "CREATE MATERIALIZED VIEW w%d AS SELECT id, d"
              + repeatFormat(", SUM(v + %1$d) AS s%1$d", 30)
              + " FROM t GROUP BY 1, 2;";
      try (TestNode node = startNode(arguments[0], repeatFormat(view, VIEW_COUNT), 1, 1)) {
        applyRows(node.getNode(), ROW_COUNT, "");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes =
            Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("snapshot-spill"))
                .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
                .sum();
        assertThat(allocatedBytes / VIEW_COUNT / ROW_COUNT)
            .as("allocated bytes for each group")
            .isBetween(1L, 24_000L);
      }
    }
  }

  private static String repeatFormat(String format, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(format::formatted).collect(joining());
  }

  private static TestNode startNode(String directory, String views, int shardCount, int bucketCount)
      throws Exception {
    var schema = new SchemaDefinition(TABLE_DDL + views, Map.of());
    var config =
        new LakeConfig("lake", 0, schema, shardCount, 1, bucketCount, 600_000, 600_000, "UTC", 0);
    TestNode node = new TestNode(Path.of(directory), config, (_, _) -> {});
    waitUntil(node.getNode()::isReady, TIMEOUT);
    return node;
  }

  private static void applyRows(Node node, int rowCount, String text) throws Exception {
    var schema = node.getCluster().lake().schema();
    RowBatch rows = new RowBatch(schema.tables().getFirst());
    for (int i = 0; i < rowCount; i++) {
      rows.setLong(0, rows.addRow(), i);
      rows.setLong(1, i, 1);
      rows.setLong(2, i, i * 37L % 400);
      rows.setBytes(3, i, text.getBytes(UTF_8));
    }
    long snapshotId = node.getIngest().submit(List.of(rows), null, 0).join();
    waitUntil(() -> node.getShardLocator().getVisibleSnapshotId() >= snapshotId, TIMEOUT);
    for (View view : schema.views()) {
      assertThat(node.getServe().countGroups(view)).isEqualTo(rowCount);
    }
  }
}
