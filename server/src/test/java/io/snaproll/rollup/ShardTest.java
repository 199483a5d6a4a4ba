package io.snaproll.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.RollupFixture;
import io.snaproll.rollup.replica.CheckpointFixture;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShardTest {
  private static final String TOTAL = "daily?group_by=currency";
  private static final int GROUP_COUNT = 40;

  @TempDir private Path directory;
  private final RollupFixture fixture = new RollupFixture(RollupFixture.SALES_DDL, 2);

  @Test
  void oldSnapshotsOfALongLogKeepTheirAnswers() {
    Random random = new Random(1);
    List<String> queries =
        List.of(
            "daily?seller_id=0,3,77&day.lte=1970-01-20",
            "daily?group_by=day,currency",
            "daily?currency=USD&group_by=seller_id&order_by=-net_cents&limit=5");
    List<List<String>> answersBySnapshot = new ArrayList<>(List.of(List.of()));
    long oldestId = 1;
    List<Long> heldIds = new ArrayList<>(List.of(1L));
    for (long snapshotId = 1; snapshotId <= 300; snapshotId++) {
      for (int i = 0; i < 500; i++) {
        String currency = random.nextInt(4) == 0 ? "EUR" : "USD";
        fixture.addRow(random.nextInt(500), random.nextInt(40), currency, random.nextInt(-50, 999));
      }
      long newestId = fixture.commitSnapshot();
      answersBySnapshot.add(queries.stream().map(q -> fixture.readRows(q, newestId)).toList());
      if (snapshotId % 7 == 0) {
        oldestId = Math.max(1, snapshotId - 70);
        heldIds.removeIf(_ -> heldIds.size() > 1 && random.nextInt(6) == 0);
        if (heldIds.isEmpty() || random.nextBoolean()) {
          heldIds.add(random.nextLong(oldestId, snapshotId + 1));
        }
        fixture.release(oldestId, heldIds.stream().mapToLong(Long::longValue).toArray());
      }
      long oldId =
          random.nextInt(3) > 0
              ? heldIds.get(random.nextInt(heldIds.size()))
              : random.nextLong(oldestId, snapshotId + 1);
      assertThat(queries.stream().map(q -> fixture.readRows(q, oldId)).toList())
          .as("snapshot %d, read at snapshot %d", oldId, snapshotId)
          .isEqualTo(answersBySnapshot.get((int) oldId));
    }
  }

  @Test
  void applySkipsShardsThatAreAheadAndRefusesAGap() {
    for (int seller = 0; seller < 10; seller++) {
      fixture.addRow(seller, 0, "USD", 1);
    }
    List<byte[]> changes = List.of(fixture.takeChanges());
    Shard.apply(new Shard[] {fixture.shards[0], null}, 1, changes);
    assertThat(fixture.shards[1].snapshotId()).isZero();
    assertThatThrownBy(() -> Shard.apply(fixture.shards, 2, changes))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("snapshot=2 to shard_id=1");
    Shard.apply(fixture.shards, 1, changes);
    assertThat(fixture.readRows(TOTAL, 1)).isEqualTo("[[\"USD\",10,10]]");
    assertThatThrownBy(() -> fixture.readRows(TOTAL, 2))
        .isInstanceOf(SnapshotUnavailableException.class);
  }

  @Test
  void negativeRowCountStopsTheShardAtItsSnapshot() {
    fixture.addRow(1, 0, "EUR", 7);
    long id = fixture.commitSnapshot();
    for (int seller = 0; seller < 10; seller++) {
      fixture.addRow(seller, 0, "USD", 1);
    }
    fixture.retractRow(3, 1, "USD", 1);
    assertThatThrownBy(fixture::commitSnapshot)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("row_count=-1");
    assertThatThrownBy(fixture::commitSnapshot).hasMessageContaining("after a failed apply");
    assertThat(fixture.readRows(TOTAL, id)).isEqualTo("[[\"EUR\",1,7]]");
    assertThatThrownBy(() -> fixture.readRows(TOTAL, id + 1))
        .isInstanceOf(SnapshotUnavailableException.class);
  }

  @Test
  void sumExceeds64BitsAndReturns() {
    for (int i = 0; i < 4; i++) {
      fixture.addRow(1, 0, "USD", Long.MIN_VALUE);
    }
    fixture.addRow(1, 0, "USD", 5);
    long wideId = fixture.commitSnapshot();
    for (int i = 0; i < 4; i++) {
      fixture.retractRow(1, 0, "USD", Long.MIN_VALUE);
    }
    assertThat(fixture.readRows(TOTAL, fixture.commitSnapshot())).isEqualTo("[[\"USD\",1,5]]");
    assertThat(fixture.readRows(TOTAL, wideId)).isEqualTo("[[\"USD\",5,-36893488147419103227]]");
  }

  @Test
  void openReaderOutlivesTheReleaseOfItsSnapshot() {
    fixture.addRow(1, 0, "USD", 5);
    fixture.addRow(1, 1, "USD", 7);
    long readId = fixture.commitSnapshot();
    fixture.addRow(1, 0, "USD", 100);
    long newestId = fixture.commitSnapshot();
    Shard shard = fixture.shards[DimensionValue.ofNumber(1).computeShardId(2)];
    TableReader reader =
        shard.openReader(fixture.schema.views().getFirst(), false, TimeRanges.of(null), readId);
    fixture.addRow(1, 1, "USD", 1_000);
    fixture.commitSnapshot();
    fixture.release(newestId);
    List<Long> totals = new ArrayList<>();
    CellConsumer consumer = (_, _, _, addends, _) -> totals.add(addends[1]);
    reader.scan(reader.listSeries(), false, consumer);
    assertThat(totals).containsExactly(12L);

    fixture.release(newestId + 1);
    assertThatThrownBy(() -> reader.scan(reader.listSeries(), false, consumer))
        .isInstanceOf(SnapshotUnavailableException.class);
  }

  @Test
  void viewCreatedBeyond32BitSnapshotIdsKeepsItsOldSnapshots() {
    long firstId = 1L << 32;
    String[] statements = RollupFixture.SALES_DDL.split(";", 2);
    Schema initial = SchemaDefinition.capture(statements[0]).compile();
    Schema changed = SchemaDefinition.capture(initial, statements[1]).compileChange(initial);
    for (Schema restoredSchema : List.of(initial, changed)) {
      RollupFixture late = new RollupFixture(changed, 1);
      late.shards[0] = ShardLoader.mapShard(restoredSchema, 0, firstId, firstId, List.of());
      late.shards[0].updateSchema(changed);
      for (long id = firstId + 1; id <= firstId + 2; id++) {
        late.addRow(1, 0, "USD", 5);
        Shard.apply(late.shards, id, List.of(late.takeChanges()));
      }

      assertThat(late.readRows(TOTAL, firstId + 1)).isEqualTo("[[\"USD\",1,5]]");
    }
  }

  @Test
  void oldPinCostsMemoryOnlyForTheGroupsThatChanged() {
    int changedGroupCount = 2_000;
    for (int group = 0; group < 10 * changedGroupCount; group++) {
      fixture.addRow(group % 200, group / 200, "USD", 1);
    }
    long pinnedId = fixture.commitSnapshot();
    fixture.release(pinnedId);
    long baseBytes = fixture.estimateSizeBytes();
    Random random = new Random(1);
    long snapshotId = pinnedId;
    for (int round = 0; round < 500; round++) {
      for (int i = 0; i < 200; i++) {
        int group = random.nextInt(changedGroupCount);
        fixture.addRow(group % 200, group / 200, "USD", 1);
      }
      snapshotId = fixture.commitSnapshot();
      fixture.release(snapshotId, pinnedId);
      // An image is 32 bytes in this view.
      assertThat(fixture.estimateSizeBytes() - baseBytes).isLessThan(changedGroupCount * 48L);
    }
    assertThat(fixture.readRows(TOTAL, pinnedId)).isEqualTo("[[\"USD\",20000,20000]]");
    fixture.release(snapshotId);
    assertThat(fixture.estimateSizeBytes() - baseBytes).isLessThan(16_384);
  }

  @Test
  void memoryOfVanishedSeriesIsFreed() {
    long snapshotId = 0;
    for (int round = 0; round < 100; round++) {
      for (int i = 0; i < 500; i++) {
        fixture.addRow(round * 500 + i, round * 40, "USD", round);
        if (round > 0) {
          fixture.retractRow((round - 1) * 500 + i, (round - 1) * 40, "USD", round - 1);
        }
      }
      snapshotId = fixture.commitSnapshot();
      fixture.release(snapshotId - 1, 3);
    }
    assertThat(fixture.estimateSizeBytes()).isLessThan(2_000_000);
    assertThat(
            Arrays.stream(fixture.shards)
                .mapToLong(shard -> shard.countGroups(fixture.schema.views().getFirst()))
                .sum())
        .isEqualTo(500);
    assertThat(fixture.readRows("daily?seller_id=1001", 3))
        .isEqualTo("[[1001,\"1970-03-22\",\"USD\",1,2]]");
    assertThat(fixture.readRows(TOTAL, snapshotId - 1)).isEqualTo("[[\"USD\",500,49000]]");
    assertThat(fixture.readRows(TOTAL + "&seller_id.gte=0", snapshotId))
        .isEqualTo("[[\"USD\",500,49500]]");
  }

  @Test
  void tablesWithoutRowsTakeNoHeap() {
    StringBuilder ddl = new StringBuilder(RollupFixture.SALES_DDL);
    for (int i = 0; i < 100; i++) {
      ddl.append(
          "CREATE MATERIALIZED VIEW v%d AS SELECT seller_id, COUNT(*) AS sale_count FROM sales WHERE cents = %1$d GROUP BY 1;"
              .formatted(i));
    }
    Schema schema = new RollupFixture(ddl.toString(), 1).schema;
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    RollupFixture views = new RollupFixture(schema, 1_024);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1_024 * 200 * 100);
    long heldId = views.commitSnapshot();
    views.release(views.commitSnapshot(), heldId);
    views.addRow(7, 0, "USD", 42);
    long snapshotId = views.commitSnapshot();
    assertThat(views.readRows("v42", snapshotId)).isEqualTo("[[7,1]]");
    assertThat(views.readRows("v41", snapshotId)).isEqualTo("[]");
    assertThat(views.readRows("v42", snapshotId - 1)).isEqualTo("[]");
    assertThat(views.readRows("v42", heldId)).isEqualTo("[]");
  }

  /** Snapshot S has GROUP_COUNT rows of S cents each, in groups that move with S. */
  @Test
  void concurrentReadersSeeWholeSnapshots() throws Exception {
    AtomicBoolean finished = new AtomicBoolean();
    AtomicInteger readCount = new AtomicInteger();
    List<Future<?>> readers = new ArrayList<>();
    applyMovingRows(1);
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      try {
        for (int seed = 0; seed < 3; seed++) {
          Random random = new Random(seed);
          readers.add(
              executor.submit(
                  () -> {
                    while (!finished.get()) {
                      readCount.addAndGet(checkRandomSnapshot(random) ? 1 : 0);
                    }
                    return null;
                  }));
        }
        for (long id = 2;
            (id < 5_000 || readCount.get() < 3_000) && readers.stream().noneMatch(Future::isDone);
            id++) {
          applyMovingRows(id);
          if (id % 7 == 0) {
            fixture.release(id - 10, 1);
          }
        }
      } finally {
        finished.set(true);
      }
    }
    for (Future<?> reader : readers) {
      reader.get();
    }
  }

  private void applyMovingRows(long snapshotId) {
    for (int i = 0; i < GROUP_COUNT; i++) {
      fixture.addRow(snapshotId + 3L * i, (snapshotId + i) % 100, "USD", snapshotId);
      long previousId = snapshotId - 1;
      if (previousId > 0) {
        fixture.retractRow(previousId + 3L * i, (previousId + i) % 100, "USD", previousId);
      }
    }
    fixture.commitSnapshot();
  }

  /** Returns false if the snapshot was not readable. */
  private boolean checkRandomSnapshot(Random random) throws IOException {
    long newestId = fixture.shards[0].snapshotId();
    long id = random.nextInt(10) == 0 ? 1 : Math.max(1, newestId - random.nextInt(20));
    String total = "[[\"USD\",%d,%d]]".formatted(GROUP_COUNT, GROUP_COUNT * id);
    try {
      assertThat(fixture.readRows(TOTAL, id)).isEqualTo(total);
      assertThat(fixture.readRows(TOTAL + "&seller_id.gt=0", id)).isEqualTo(total);
      assertThat(
              fixture.readRows(
                  "daily?currency=USD&group_by=seller_id&order_by=-net_cents&limit=1", id))
          .isEqualTo("[[%d,1,%d]]", id, id);
      RollupFixture restored = new RollupFixture(fixture.schema, fixture.shards.length);
      for (Shard shard : fixture.shards) {
        restored.shards[shard.shardId()] =
            CheckpointFixture.copyShard(fixture.schema, shard, id, directory, Long.MAX_VALUE);
      }
      for (String text : List.of("daily", "daily?group_by=day,currency")) {
        assertThat(restored.readRows(text, id)).isEqualTo(fixture.readRows(text, id));
      }
      return true;
    } catch (SnapshotUnavailableException e) {
      assertThat(id).as("the held snapshot").isNotEqualTo(1);
      return false;
    }
  }
}
