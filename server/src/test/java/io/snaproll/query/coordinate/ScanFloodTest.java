package io.snaproll.query.coordinate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Floods the scan pool of a node with 4 processors, on a simulated clock. */
class ScanFloodTest {
  private static final long FLOOD_MILLIS = 20_000;

  private final ParallelEnvironment environment = new ParallelEnvironment();
  private final MemoryAccount memory = new MemoryAccount(1 << 30);
  private final ScanPool pool = new ScanPool(environment);
  private int requestCount;

  @Test
  void shortScansOfFewOwnersStayWithinTheBudget() {
    startFlood(8, 20, client -> "analyst" + client);
    environment.runUntil(FLOOD_MILLIS);

    assertThat(getCoreCount("scan")).isBetween(0.4, 0.6);
    assertThat(environment.chargedMillis).isEqualTo(environment.cpuMillisByPool.get("scan"));
  }

  @Test
  void shortScansOfEverNewOwnersStayWithinTheBudget() {
    startFlood(64, 20, _ -> "connection" + requestCount);
    environment.runUntil(FLOOD_MILLIS);

    assertThat(getCoreCount("scan")).isBetween(0.4, 0.6);
  }

  @Test
  void shortScansUseEveryProcessorOfAnIdleNode() {
    environment.scanCoreCount = 4;
    startFlood(8, 20, client -> "analyst" + client);
    environment.runUntil(FLOOD_MILLIS);

    assertThat(getCoreCount("scan")).isGreaterThan(3.9);
  }

  @Test
  void aCheapScanStartsAtOnceBesideAFlood() {
    startFlood(8, 40, client -> "analyst" + client);
    for (long millis = 2_000; millis < FLOOD_MILLIS; millis += 37) {
      environment.runUntil(millis);
      CompletableFuture<Long> startMillis = runScan("seller", 1);
      environment.runUntil(millis + 2);

      assertThat(startMillis).isCompletedWithValue(millis);
    }
  }

  @Test
  void aFloodOfCheapScansLeavesAnExpensiveOwnerItsTurns() {
    var _ = runScan("analyst", 40);
    environment.runUntil(1_000);
    startFlood(4, 3, client -> "connection" + client);
    environment.runUntil(2_000);
    CompletableFuture<Long> scan = runScan("analyst", 40);
    environment.runUntil(FLOOD_MILLIS);

    assertThat(scan).isCompleted();
  }

  @Test
  void fewLongScansRunAtOnceAndThoseThatWaitForHalfTheirTimeoutAreRefused() {
    for (int i = 0; i < 8; i++) {
      CompletableFuture<Long> earlierScan = runScan("analyst" + i, 100);
      environment.runUntil(1_000L * (i + 1));
      assertThat(earlierScan).isCompleted();
    }
    environment.runUntil(FLOOD_MILLIS);
    List<CompletableFuture<Long>> scans = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      long delayMillis = 400L * i;
      environment.runUntil(FLOOD_MILLIS + delayMillis);
      scans.add(runScan("analyst" + i, 9_000));
    }
    environment.runUntil(2 * FLOOD_MILLIS);

    assertThat(scans.subList(0, 2)).allMatch(scan -> !scan.isCompletedExceptionally());
    assertThat(scans.subList(2, 8))
        .allMatch(
            scan ->
                scan.isCompletedExceptionally()
                    && RequestException.from(scan.exceptionNow()).code() == ErrorCode.OVERLOADED);
  }

  private double getCoreCount(String poolName) {
    return (double) environment.cpuMillisByPool.getOrDefault(poolName, 0L) / FLOOD_MILLIS;
  }

  private void startFlood(int clientCount, long cpuMillis, IntFunction<String> ownerByClient) {
    for (int client = 0; client < clientCount; client++) {
      repeatScan(client, cpuMillis, ownerByClient);
    }
  }

  private void repeatScan(int client, long cpuMillis, IntFunction<String> ownerByClient) {
    var _ =
        runScan(ownerByClient.apply(client), cpuMillis)
            .whenComplete(
                (_, _) ->
                    environment.schedule(
                        1, Runnable::run, () -> repeatScan(client, cpuMillis, ownerByClient)));
  }

  /** Returns the time at which the last attempt started. */
  private CompletableFuture<Long> runScan(String owner, long cpuMillis) {
    requestCount++;
    return pool.run(
        true,
        new RequestContext(environment, memory, MemoryPool.QUERIES, owner),
        limits -> {
          long startMillis = environment.monotonicMillis();
          for (int i = 0; i < cpuMillis; i++) {
            environment.useProcessor();
            limits.checkActive();
          }
          return startMillis;
        });
  }

  /** Each task has a thread of its own, which sleeps while the task uses its processor. */
  private static final class ParallelEnvironment extends ManualEnvironment {
    private record Event(long timeMillis, long sequence, Runnable action) {}

    final Map<String, Long> cpuMillisByPool = new HashMap<>();
    double scanCoreCount = 0.5;
    long chargedMillis;

    private final PriorityQueue<Event> events =
        new PriorityQueue<>(
            Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
    private long eventCount;
    private @Nullable Task runningTask;

    /** A continuation: exactly one of its thread and the test's thread runs. */
    private final class Task {
      final Semaphore resumed = new Semaphore(0);
      final Semaphore suspended = new Semaphore(0);
      final String poolName;
      long cpuMillis;

      Task(String poolName, Runnable body) {
        this.poolName = poolName;
        Thread.ofVirtual()
            .start(
                () -> {
                  resumed.acquireUninterruptibly();
                  try {
                    body.run();
                  } finally {
                    suspended.release();
                  }
                });
      }

      void resume() {
        runningTask = this;
        resumed.release();
        suspended.acquireUninterruptibly();
      }
    }

    void useProcessor() {
      Task task = requireNonNull(runningTask);
      task.cpuMillis++;
      schedule(1, Runnable::run, task::resume);
      task.suspended.release();
      task.resumed.acquireUninterruptibly();
    }

    void runUntil(long endMillis) {
      while (!events.isEmpty() && events.element().timeMillis() <= endMillis) {
        Event event = events.remove();
        advance(event.timeMillis() - monotonicMillis());
        event.action().run();
      }
      advance(endMillis - monotonicMillis());
    }

    @Override
    public long threadCpuMillis() {
      return requireNonNull(runningTask).cpuMillis;
    }

    @Override
    public int processorCount() {
      return 4;
    }

    @Override
    public double getScanCoreCount() {
      return scanCoreCount;
    }

    @Override
    public void chargeScanCpuTime(long cpuMillis) {
      chargedMillis += cpuMillis;
    }

    @Override
    public Executor createExecutor(String name, int threadCount) {
      return body -> schedule(0, Runnable::run, new Task(name, () -> runBody(body))::resume);
    }

    private void runBody(Runnable body) {
      body.run();
      Task task = requireNonNull(runningTask);
      cpuMillisByPool.merge(task.poolName, task.cpuMillis, Long::sum);
    }

    @Override
    public void schedule(long delayMillis, Executor executor, Runnable task) {
      events.add(
          new Event(monotonicMillis() + delayMillis, eventCount++, () -> executor.execute(task)));
    }
  }
}
