package io.snaproll.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.query.RollupFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares shards that several threads write with shards that one thread writes. */
final class ApplyThreadsTest {
  private static final int ROW_COUNT = 14_000;

  @AutoClose private final ExecutorService executor = Executors.newFixedThreadPool(3);
  private final RollupFixture serial = new RollupFixture(RollupFixture.SALES_DDL, 16);
  private final RollupFixture shared = new RollupFixture(serial.schema, 16);
  private final Random random = new Random(1);

  @Test
  void answersEqualThoseOfOneThread() {
    shared.combineTotals();
    for (long id = 1; id <= 12; id++) {
      List<byte[]> stagedChanges = drawChanges();
      List<byte[]> changes = drawChanges();
      StagedChanges staged = new StagedChanges();
      Shard.stage(shared.shards, id, staged, stagedChanges, new ApplyThreads(executor, 3));
      Shard.apply(
          shared.shards, shared.combinedTotals, id, staged, changes, new ApplyThreads(executor, 3));
      Shard.apply(serial.shards, id, List.of(stagedChanges.getFirst(), changes.getFirst()));

      for (String groupBy :
          List.of(
              "day,currency",
              "seller_id,currency",
              "seller_id&currency=C0&order_by=-net_cents&limit=5")) {
        long readId = random.nextLong(id) + 1;
        assertThat(shared.readRows("daily?group_by=" + groupBy, readId))
            .isEqualTo(serial.readRows("daily?group_by=" + groupBy, readId));
      }
    }
  }

  @Test
  void writerDoesNotWaitForThreadsThatHaveNotStarted() {
    List<Runnable> tasks = new ArrayList<>();
    Shard.apply(
        shared.shards,
        null,
        1,
        new StagedChanges(),
        drawChanges(),
        new ApplyThreads(tasks::add, 2));
    assertThat(tasks).hasSize(2);
    tasks.forEach(Runnable::run);
    assertThat(shared.shards).allMatch(shard -> shard.snapshotId() == 1);
  }

  @Test
  void failureOfAnyThreadReachesTheWriter() {
    serial.retractRow(-1, 0, "C0", 1);
    List<byte[]> changes = drawChanges();
    assertThatThrownBy(
            () ->
                Shard.apply(
                    shared.shards,
                    null,
                    1,
                    new StagedChanges(),
                    changes,
                    new ApplyThreads(executor, 3)))
        .hasMessageContaining("row_count=-1");
  }

  private List<byte[]> drawChanges() {
    for (int i = 0; i < ROW_COUNT; i++) {
      serial.addRow(
          random.nextInt(500), random.nextInt(400), "C" + random.nextInt(20), random.nextInt());
    }
    return List.of(serial.takeChanges());
  }
}
