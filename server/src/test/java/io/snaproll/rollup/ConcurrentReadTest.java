package io.snaproll.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * Readers race with a writer that changes a few blocks in place, moves them and reuses their
 * memory. The expected answers come from an earlier run of the same history in one thread.
 */
final class ConcurrentReadTest {
  private static final int SNAPSHOT_COUNT = 600;
  private static final int MIN_READ_COUNT = 60_000;
  private static final List<String> QUERIES =
      List.of(
          "daily?seller_id=1&day.gte=1970-01-25",
          "daily?seller_id=0,1,2&group_by=seller_id,currency",
          "daily?group_by=currency&day.gte=1970-01-10",
          "daily?currency=USD&group_by=seller_id&order_by=-net_cents&limit=2",
          "daily?currency=USD&group_by=seller_id&order_by=net_cents&limit=2&day.gte=1970-02-01");

  private final List<List<String>> answersBySnapshot = new ArrayList<>(List.of(List.of()));
  private final AtomicInteger readCount = new AtomicInteger();
  private final AtomicBoolean finished = new AtomicBoolean();
  private volatile RollupFixture fixture = new RollupFixture(RollupFixture.SALES_DDL, 2);

  @Test
  void readersSeeExactlyTheirSnapshot() throws Exception {
    List<byte[]> history = createHistory();
    List<Future<?>> readers = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      try {
        for (int seed = 0; seed < 2; seed++) {
          Random random = new Random(seed);
          readers.add(executor.submit(() -> readUntilFinished(random)));
        }
        while (readCount.get() < MIN_READ_COUNT && readers.stream().noneMatch(Future::isDone)) {
          fixture = new RollupFixture(fixture.schema, 2);
          for (int id = 1; id <= SNAPSHOT_COUNT; id++) {
            Shard.apply(fixture.shards, id, List.of(history.get(id - 1)));
            if (id % 20 == 0) {
              fixture.release(id - 100);
            }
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

  private List<byte[]> createHistory() {
    Random random = new Random(1);
    List<byte[]> history = new ArrayList<>();
    List<Object[]> liveRows = new ArrayList<>();
    for (int i = 1; i <= SNAPSHOT_COUNT; i++) {
      for (int change = 0; change < 30; change++) {
        if (liveRows.size() > 500) {
          fixture.retractRow(liveRows.remove(random.nextInt(liveRows.size())));
        }
        int seller = random.nextInt(random.nextBoolean() ? 3 : 3 + i / 8);
        int day = random.nextBoolean() ? 40 : random.nextInt(40);
        liveRows.add(new Object[] {seller, day, "USD", random.nextInt(-100, 100 * i)});
        fixture.addRow(liveRows.getLast());
      }
      long id = i;
      history.add(fixture.takeChanges());
      Shard.apply(fixture.shards, id, List.of(history.getLast()));
      answersBySnapshot.add(QUERIES.stream().map(text -> fixture.readRows(text, id)).toList());
    }
    return history;
  }

  private void readUntilFinished(Random random) {
    while (!finished.get()) {
      RollupFixture current = fixture;
      int id = (int) current.shards[1].snapshotId() - random.nextInt(2);
      int queryIndex = random.nextInt(QUERIES.size());
      try {
        if (id > 0) {
          assertThat(current.readRows(QUERIES.get(queryIndex), id))
              .as("%s at snapshot %d", QUERIES.get(queryIndex), id)
              .isEqualTo(answersBySnapshot.get(id).get(queryIndex));
          readCount.incrementAndGet();
        }
      } catch (SnapshotUnavailableException e) {
        assertThat(current.shards[0].canRead(id)).as("snapshot %d is readable", id).isFalse();
      }
    }
  }
}
