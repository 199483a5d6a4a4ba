package io.snaproll.rollup.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.SmallHeapJvm;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan holds no heap in proportion to a shard unless it has reserved it. */
class ScanHeapTest {
  private static final String DDL =
      """
      CREATE TABLE t (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        seller BIGINT NOT NULL, product BIGINT NOT NULL, amount BIGINT NOT NULL
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v WITH (shard_column = 'seller') AS
      SELECT seller, product, COUNT(*) AS n, SUM(amount) AS total FROM t GROUP BY 1, 2;
      """;
  private static final String TEXT_DDL =
      """
      CREATE TABLE t (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        seller BIGINT NOT NULL, product VARCHAR NOT NULL, day DATE NOT NULL, amount BIGINT NOT NULL
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v WITH (shard_column = 'seller') AS
      SELECT seller, product, day, SUM(amount) AS total FROM t GROUP BY 1, 2, 3;
      """;
  private static final String TOP_SELLERS = "v?group_by=seller&order_by=-total&limit=5";
  private static final int SELLER_COUNT = 100;
  private static final int SNAPSHOT_ROW_COUNT = 5_000;
  private static final long SMALL_LIMIT_BYTES = 1 << 20;

  @ParameterizedTest
  @ValueSource(strings = {TOP_SELLERS, "v?group_by=seller,product&order_by=-total&limit=200"})
  void concurrentScansFitASmallHeap(String query, @TempDir Path directory) throws Exception {
    SmallHeapJvm.assertSucceeds(80, ConcurrentScans.class, directory, query);
  }

  @Test
  void readsOfLongKeysFitASmallHeap(@TempDir Path directory) throws Exception {
    SmallHeapJvm.assertSucceeds(48, LongKeyReads.class, directory);
  }

  @Test
  void totalsAndEvictionsCopyNoLongText(@TempDir Path directory) throws Exception {
    SmallHeapJvm.assertSucceeds(80, LongKeyWrites.class, directory);
  }

  @Test
  @ExpectedFailure("the bytes that the total allocated")
  void totalCopiesNoLongKey(@TempDir Path directory) throws IOException {
    RollupFixture rollups = new RollupFixture(TEXT_DDL, 1);
    CheckpointFixture fixture = new CheckpointFixture(rollups, directory);
    evictShards(fixture, addLongKeys(rollups, 0, 100, 60_000));
    long snapshotId = addLongKeys(rollups, 100, 101, 60_000);
    evictShards(fixture, snapshotId);
    assertThat(rollups.readRows("v?group_by=", snapshotId)).contains("5050");
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    runQuery(rollups, "v?group_by=", snapshotId, WorkLimits.NONE);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .as("the bytes that the total allocated")
        .isLessThan(SMALL_LIMIT_BYTES);
  }

  /** With the small limit the evicted table cannot be reserved, so the scan restarts without it. */
  @ParameterizedTest
  @ValueSource(longs = {SMALL_LIMIT_BYTES, Long.MAX_VALUE})
  void scanReservesAnEvictedTableOrRestarts(long maxBytes, @TempDir Path directory)
      throws IOException {
    RollupFixture rollups = new RollupFixture(DDL, 1);
    CheckpointFixture fixture = new CheckpointFixture(rollups, directory);
    long snapshotId = addSeries(rollups, 0, 60_000);
    String expected = runQuery(rollups, TOP_SELLERS, snapshotId, WorkLimits.NONE);
    FixedLimits limits =
        new FixedLimits(maxBytes) {
          private int checkCount;

          @Override
          public void checkActive() {
            if (++checkCount == 5) {
              evictShards(fixture, snapshotId);
            }
          }
        };

    assertThat(runQuery(rollups, TOP_SELLERS, snapshotId, limits)).isEqualTo(expected);
    assertThat(limits.maxRequestedBytes).isGreaterThan(2 * SMALL_LIMIT_BYTES);
  }

  private static long addSeries(RollupFixture rollups, int fromIndex, int toIndex) {
    long snapshotId = 0;
    for (int index = fromIndex; index < toIndex; ) {
      for (int end = index + SNAPSHOT_ROW_COUNT; index < end; index++) {
        rollups.addRow(index % SELLER_COUNT, index / SELLER_COUNT, index % 977);
      }
      snapshotId = rollups.commitSnapshot();
    }
    return snapshotId;
  }

  /** Commits one group of seller 0 for each index, whose amount is that index. */
  private static long addLongKeys(RollupFixture rollups, int fromIndex, int toIndex, int length) {
    for (int index = fromIndex; index < toIndex; index++) {
      rollups.addRow(0, index + "x".repeat(length), 0, index);
    }
    return rollups.commitSnapshot();
  }

  private static void evictShards(CheckpointFixture fixture, long snapshotId) {
    try {
      fixture.writeCheckpoints(snapshotId, snapshotId);
      fixture.evictShards(snapshotId, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String runQuery(
      RollupFixture rollups, String text, long snapshotId, WorkLimits limits) {
    Query query = rollups.parser.parse(text);
    return RollupFixture.formatJson(
        QueryResult.merge(
            query, List.of(rollups.getShardSet().execute(query, snapshotId, limits)), limits));
  }

  private static class FixedLimits implements WorkLimits {
    private final long maxBytes;
    private long reservedBytes;
    long maxRequestedBytes;

    FixedLimits(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    @Override
    public void checkActive() {}

    @Override
    public void checkActivePeriodically() {}

    @Override
    public void reserve(long byteCount) {
      maxRequestedBytes = Math.max(maxRequestedBytes, reservedBytes + byteCount);
      if (reservedBytes + byteCount > maxBytes) {
        throw new RequestException(ErrorCode.OVERLOADED, "maxBytes=" + maxBytes + " is exceeded");
      }
      reservedBytes += byteCount;
    }

    @Override
    public void release(long byteCount) {
      reservedBytes -= byteCount;
    }

    @Override
    public long getMaxBytes() {
      return maxBytes;
    }
  }

  /** The shard has 400,000 mapped series, and 100,000 on the heap, half of which are new. */
  static final class ConcurrentScans {
    private static final int THREAD_COUNT = 24;

    private ConcurrentScans() {}

    public static void main(String[] arguments) throws Exception {
      RollupFixture rollups = new RollupFixture(DDL, 1);
      CheckpointFixture fixture = new CheckpointFixture(rollups, Path.of(arguments[0]));
      for (int index = 0; index < 400_000; index += 100_000) {
        evictShards(fixture, addSeries(rollups, index, index + 100_000));
      }
      long snapshotId = addSeries(rollups, 350_000, 450_000);
      String expected = runQuery(rollups, arguments[1], snapshotId, WorkLimits.NONE);
      Callable<String> scan =
          () -> runQuery(rollups, arguments[1], snapshotId, new FixedLimits(SMALL_LIMIT_BYTES));
      try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
        for (Future<String> result : executor.invokeAll(Collections.nCopies(THREAD_COUNT, scan))) {
          assertThat(result.get()).isEqualTo(expected);
        }
      }
    }
  }

  /** Each view has 60 MB of mapped keys, in fewer series than one batch or point query takes. */
  static final class LongKeyReads {
    private LongKeyReads() {}

    public static void main(String[] arguments) throws Exception {
      RollupFixture rollups =
          new RollupFixture(
              TEXT_DDL
                  + """
                  CREATE MATERIALIZED VIEW w WITH (shard_column = 'product') AS
                  SELECT product, day, SUM(amount) AS total FROM t GROUP BY 1, 2;
                  """,
              1);
      CheckpointFixture fixture = new CheckpointFixture(rollups, Path.of(arguments[0]));
      for (int index = 0; index < 1_000; index += 10) {
        long addedId = addLongKeys(rollups, index, index + 10, 60_000);
        if (addedId % 5 == 0) {
          evictShards(fixture, addedId);
        }
      }
      long snapshotId = rollups.shards[0].snapshotId();
      long maxBytes = 4 * SMALL_LIMIT_BYTES;

      assertThat(
              runQuery(
                  rollups,
                  "v?seller=0&group_by=seller,product&order_by=-total&limit=2",
                  snapshotId,
                  new FixedLimits(maxBytes)))
          .containsSubsequence("999x", "998x")
          .doesNotContain("997x");
      for (String text : List.of("v?limit=2", "v?group_by=product", "w?format=csv")) {
        assertThatThrownBy(() -> runQuery(rollups, text, snapshotId, new FixedLimits(maxBytes)))
            .as(text)
            .isInstanceOf(RequestException.class);
      }
      assertThat(
              PointQuery.plan(
                  rollups.parser.parse("v?seller=0"), rollups.getShardSet(), snapshotId))
          .isNull();
    }
  }

  /** The heap has room for one copy of the 40 MB of texts, which all follow the checkpoint. */
  static final class LongKeyWrites {
    private LongKeyWrites() {}

    public static void main(String[] arguments) throws Exception {
      RollupFixture rollups = new RollupFixture(TEXT_DDL, 1);
      CheckpointFixture fixture = new CheckpointFixture(rollups, Path.of(arguments[0]));
      long checkpointId = addLongKeys(rollups, 0, 100, 2_000);
      fixture.writeCheckpoints(checkpointId, checkpointId);
      for (int index = 0; index < 20_000; index += 100) {
        addLongKeys(rollups, index, index + 100, 2_000);
      }
      fixture.evictShards(checkpointId, 0);
      long snapshotId = addLongKeys(rollups, 15_000, 15_001, 2_000);

      assertThat(
              runQuery(
                  rollups,
                  "v?group_by=seller,product&order_by=-total&limit=2",
                  snapshotId,
                  WorkLimits.NONE))
          .containsSubsequence("15000x", "30000", "19999x", "19999");
    }
  }
}
