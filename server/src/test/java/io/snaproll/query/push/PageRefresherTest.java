package io.snaproll.query.push;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.SchemaDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A seeded simulation in which chunks are dropped, skipped and repeated, and reads are late, stale
 * or ahead. Values alternate between a few, so a page often returns to an earlier answer.
 */
final class PageRefresherTest {
  private static final int SELLER_COUNT = 6;
  private static final QueryParser PARSER =
      new QueryParser(
          SchemaDefinition.capture(
                  """
                  CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');
                  CREATE MATERIALIZED VIEW totals AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1;
                  """)
              .compile());

  @Test
  void subscribersConvergeAndNoHeartbeatHidesAChange() {
    long heartbeatCount = 0;
    for (int seed = 1; seed <= 300; seed++) {
      heartbeatCount += new Simulation(seed).run();
    }
    assertThat(heartbeatCount).isPositive();
  }

  @Test
  void noHeartbeatNamesASnapshotAtWhichTheViewIsReplaced() {
    for (int seed = 1; seed <= 50; seed++) {
      new Simulation(seed).runReplacement();
    }
  }

  @Test
  void readsAPageOnceAfterItsChangeIsServed() {
    for (int seed = 1; seed <= 50; seed++) {
      new Simulation(seed).runSlowApply();
    }
  }

  private record Task(long timeMillis, long sequence, Runnable action) {}

  private static final class Simulation implements Environment, PageSource {
    private final Queue<Task> tasks =
        new PriorityQueue<>(
            Comparator.comparingLong(Task::timeMillis).thenComparingLong(Task::sequence));
    private final int seed;
    private final Random random;
    private final MemoryAccount memory = new MemoryAccount(1 << 30);
    private final List<int[]> valuesBySnapshotId = new ArrayList<>(List.of(new int[SELLER_COUNT]));
    private final List<Client> clients = new ArrayList<>();
    private final SubscriptionStatistics statistics = new SubscriptionStatistics();
    private final ChangeQueue changes;
    private final PageRefresher refresher;
    private long nowMillis;
    private long taskCount;
    private long heartbeatCount;
    private long replacementSnapshotId = Long.MAX_VALUE;

    Simulation(int seed) {
      this.seed = seed;
      random = new Random(seed);
      changes = new ChangeQueue(random.nextBoolean() ? 300 : 1 << 20);
      refresher = new PageRefresher(this, memory, this, statistics, changes, 1);
    }

    long run() {
      for (int step = 0; step < 150; step++) {
        switch (random.nextInt(8)) {
          case 0 -> subscribe();
          case 1 -> advanceTime(random.nextInt(random.nextInt(6) == 0 ? 7_000 : 300));
          case 2 -> {
            if (!clients.isEmpty() && random.nextBoolean()) {
              clients.remove(random.nextInt(clients.size())).context.close();
            }
          }
          default -> commitSnapshot();
        }
      }
      advanceTime(30_000);
      for (Client client : clients) {
        assertThat(client.version.digest())
            .as("seed=%d", seed)
            .isEqualTo(createVersion(client.queries, getServedSnapshotId()).digest());
      }
      return heartbeatCount;
    }

    /** A replacement takes the view's name without any change record. */
    void runReplacement() {
      subscribe();
      advanceTime(random.nextInt(10_000));
      replacementSnapshotId = valuesBySnapshotId.size();
      changes.addChunks(replacementSnapshotId, new ChangeFeed.Chunks(List.of(), true));
      advanceTime(random.nextInt(2_000));
      valuesBySnapshotId.add(new int[SELLER_COUNT]);
      advanceTime(10_000);
      assertThat(clients.getFirst().hasEnded).as("seed=%d", seed).isTrue();
    }

    void runSlowApply() {
      subscribe();
      advanceTime(1_000);
      for (int sellerId = 0; sellerId < SELLER_COUNT; sellerId++) {
        boolean isLast = sellerId == SELLER_COUNT - 1;
        changes.addChunks(1, new ChangeFeed.Chunks(List.of(encodeRecord(sellerId)), isLast));
      }
      advanceTime(1_000);
      assertThat(statistics.getReadCount()).as("seed=%d", seed).isZero();

      valuesBySnapshotId.add(new int[SELLER_COUNT]);
      advanceTime(40);
      assertThat(statistics.getReadCount()).as("seed=%d", seed).isOne();
    }

    private void commitSnapshot() {
      long snapshotId = valuesBySnapshotId.size();
      int[] values = valuesBySnapshotId.getLast().clone();
      boolean isSpilled = random.nextInt(20) == 0;
      for (int remainingCount = random.nextInt(2); remainingCount >= 0; remainingCount--) {
        int sellerId = random.nextInt(SELLER_COUNT);
        values[sellerId] = random.nextInt(2);
        var chunks = new ChangeFeed.Chunks(List.of(encodeRecord(sellerId)), remainingCount == 0);
        if (!isSpilled || remainingCount > 0) {
          changes.addChunks(snapshotId, chunks);
        }
        advanceTime(random.nextInt(15));
      }
      valuesBySnapshotId.add(values);
      if (random.nextInt(30) == 0) {
        changes.addChunks(snapshotId - 1, new ChangeFeed.Chunks(List.of(), true));
      }
    }

    private static byte[] encodeRecord(int sellerId) {
      ByteWriter key = new ByteWriter(16);
      DimensionValue.ofNumber(sellerId).write(key);
      ByteWriter body = new ByteWriter(16);
      body.writeUnsigned(0);
      body.writeUnsigned(0);
      body.writeBytes(key.toByteArray());
      ByteWriter record = new ByteWriter(16);
      record.writeBytes(body.toByteArray());
      return record.toByteArray();
    }

    private void subscribe() {
      List<Query> queries = List.of(PARSER.parse("totals?id=" + random.nextInt(SELLER_COUNT)));
      Client client = new Client(queries, createVersion(queries, chooseSnapshotId(0)));
      clients.add(client);
      refresher.subscribe(
          SharedPage.Key.of(queries, OptionalLong.empty()),
          queries,
          new Subscription(client, client.context, client.version, nowMillis));
    }

    private long chooseSnapshotId(long minSnapshotId) {
      return Math.max(minSnapshotId, getServedSnapshotId() - random.nextInt(4));
    }

    private PageVersion createVersion(List<Query> queries, long snapshotId) {
      var filter = (DimensionFilter.ValueList) queries.getFirst().filters()[0];
      int value = valuesBySnapshotId.get((int) snapshotId)[(int) filter.values()[0].number()];
      return new PageVersion(snapshotId, new HashValue128(0, value), new byte[0]);
    }

    private void advanceTime(long durationMillis) {
      long endMillis = nowMillis + durationMillis;
      while (!tasks.isEmpty() && tasks.element().timeMillis() <= endMillis) {
        Task task = tasks.remove();
        nowMillis = task.timeMillis();
        task.action().run();
      }
      nowMillis = endMillis;
    }

    @Override
    public CompletableFuture<PageVersion> readPage(
        List<Query> queries,
        long minSnapshotId,
        long preferredSnapshotId,
        OptionalLong maxStalenessMillis,
        Executor executor,
        RequestContext context) {
      if (!canRead(queries.getFirst(), getServedSnapshotId())) {
        return CompletableFuture.failedFuture(
            new RequestException(ErrorCode.NOT_FOUND, "replaced"));
      }
      PageVersion version = createVersion(queries, chooseSnapshotId(minSnapshotId));
      CompletableFuture<PageVersion> read = new CompletableFuture<>();
      if (random.nextBoolean()) {
        read.complete(version);
      } else {
        schedule(random.nextInt(200), executor, () -> read.complete(version));
      }
      return read;
    }

    @Override
    public long getServedSnapshotId() {
      return valuesBySnapshotId.size() - 1L;
    }

    @Override
    public long getStalenessMillis(long snapshotId) {
      return 0;
    }

    @Override
    public boolean canRead(Query query, long snapshotId) {
      return snapshotId < replacementSnapshotId;
    }

    @Override
    public @Nullable RequestException findNodeRefusal(long maxUnreadyMillis) {
      return null;
    }

    @Override
    public long currentTimeMillis() {
      return nowMillis;
    }

    @Override
    public long monotonicMillis() {
      return nowMillis;
    }

    @Override
    public long nextRandomLong() {
      return random.nextLong();
    }

    @Override
    public int processorCount() {
      return 1;
    }

    @Override
    public Executor createExecutor(String name, int threadCount) {
      return task -> schedule(0, Runnable::run, task);
    }

    @Override
    public void schedule(long delayMillis, Executor executor, Runnable task) {
      tasks.add(new Task(nowMillis + delayMillis, taskCount++, task));
    }

    private final class Client implements Subscriber {
      final List<Query> queries;
      final RequestContext context =
          new RequestContext(Simulation.this, memory, MemoryPool.QUERIES, "owner");
      PageVersion version;
      long snapshotId;
      boolean hasEnded;

      Client(List<Query> queries, PageVersion version) {
        this.queries = queries;
        this.version = version;
        snapshotId = version.snapshotId();
      }

      @Override
      public void offerVersion(PageVersion offered) {
        long previousId = snapshotId;
        snapshotId = offered.snapshotId();
        version = offered;
        // The refresher's future would swallow an exception.
        schedule(
            0,
            Runnable::run,
            () -> assertThat(offered.snapshotId()).as("seed=%d", seed).isGreaterThan(previousId));
      }

      @Override
      public void offerHeartbeat(long equalSnapshotId, long stalenessMillis) {
        heartbeatCount++;
        assertThat(equalSnapshotId)
            .as("seed=%d", seed)
            .isGreaterThanOrEqualTo(snapshotId)
            .isLessThan(replacementSnapshotId);
        snapshotId = equalSnapshotId;
        PageVersion current = version;
        // The snapshot may be recorded just before it is served.
        schedule(
            100,
            Runnable::run,
            () ->
                assertThat(createVersion(queries, equalSnapshotId).digest())
                    .as("seed=%d", seed)
                    .isEqualTo(current.digest()));
      }

      @Override
      public void endWithError(RequestException error) {
        if (getServedSnapshotId() < replacementSnapshotId) {
          throw new AssertionError("seed=" + seed, error);
        }
        hasEnded = true;
      }
    }
  }
}
