package io.snaproll.store;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadLimiterTest {
  private static final int READ_BYTES = 2 << 20;

  private final AtomicLong nowNanos = new AtomicLong();
  private final DownloadLimiter limiter = new DownloadLimiter(nowNanos::get);
  private final Semaphore responses = new Semaphore(0, true);
  private final AtomicInteger startedCount = new AtomicInteger();
  private final List<Thread> threads = new ArrayList<>();

  @AfterEach
  void finishReads() throws InterruptedException {
    responses.release(threads.size());
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Test
  void nodeStartsFewLargeReadsOnAStoreThatHasAnsweredNone(@TempDir Path directory)
      throws Exception {
    ObjectStore store =
        ObjectStores.bind(
            new InterceptedStore(
                DirectoryStore.create(directory),
                (operation, key) -> {
                  if (operation.equals("getRange") && key.equals("segment")) {
                    awaitResponse();
                  }
                }),
            "config");

    startReads(8, () -> store.getRange("segment", 0, READ_BYTES));

    assertThat(startedCount.get()).isLessThan(8);
    assertThat(store.getRange("block", 0, 4_096)).isNull();
  }

  @Test
  void limitGrowsWithQuickReadsAndFallsToOneWithSlowOnes() throws Exception {
    startReads(16, () -> limiter.sendRead(READ_BYTES, this::awaitResponse));
    assertThat(startedCount).hasValue(2);

    finishReadsAfter(2, 100);
    waitUntil(() -> startedCount.get() == 6, TIMEOUT);

    finishReadsAfter(4, 3_000);
    waitUntil(() -> startedCount.get() == 7, TIMEOUT);
    finishReadsAfter(1, 3_000);
    waitUntil(() -> startedCount.get() == 8, TIMEOUT);
  }

  @Test
  void hungReadsDoNotBlockTheOthers() throws Exception {
    startReads(4, () -> limiter.sendRead(READ_BYTES, this::awaitResponse));

    nowNanos.addAndGet(MILLISECONDS.toNanos(10_000));

    waitUntil(() -> startedCount.get() == 3, TIMEOUT);
  }

  private boolean awaitResponse() throws IOException {
    startedCount.incrementAndGet();
    try {
      responses.acquire();
      return true;
    } catch (InterruptedException e) {
      throw RequestThreads.restoreInterrupt();
    }
  }

  /** Returns once each read has reached the store or waits for its turn. */
  private void startReads(int readCount, StoreRequest<?> read) throws Exception {
    for (int i = 0; i < readCount; i++) {
      Thread thread = Thread.ofPlatform().daemon().start(new FutureTask<>(read::send));
      threads.add(thread);
      waitUntil(
          () -> responses.hasQueuedThreads() && thread.getState().name().endsWith("WAITING"),
          TIMEOUT);
    }
  }

  private void finishReadsAfter(int readCount, long durationMillis) throws Exception {
    waitUntil(() -> responses.getQueueLength() == readCount, TIMEOUT);
    long aliveCount = countAliveThreads();
    nowNanos.addAndGet(MILLISECONDS.toNanos(durationMillis));
    responses.release(readCount);
    waitUntil(() -> countAliveThreads() == aliveCount - readCount, TIMEOUT);
  }

  private long countAliveThreads() {
    return threads.stream().filter(Thread::isAlive).count();
  }
}
