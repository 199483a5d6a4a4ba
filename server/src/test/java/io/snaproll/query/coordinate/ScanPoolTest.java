package io.snaproll.query.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanPoolTest {
  private final ManualEnvironment environment = new ManualEnvironment();
  private final MemoryAccount memory = new MemoryAccount(1 << 30);
  private final ScanPool pool = new ScanPool(environment);

  @Test
  void anOwnerWithAFullQueueIsRefusedAloneAndDoesNotDelayAnother() {
    List<String> order = new ArrayList<>();
    CompletableFuture<Boolean> last;
    do {
      last = pool.run(true, createContext("analyst"), _ -> order.add("analyst"));
    } while (!last.isDone());
    assertOverloaded(last);
    assertThat(pool.run(false, createContext("analyst"), _ -> 1)).isCompletedWithValue(1);
    assertThat(pool.run(true, createContext("seller"), _ -> order.add("seller"))).isNotDone();

    environment.runTasks();
    assertThat(order).hasSizeGreaterThan(2_048);
    assertThat(order.indexOf("seller")).isEqualTo(1);
  }

  @Test
  void aNewOwnerPrecedesTheQueuesOfOthers() {
    List<String> order = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      var _ = pool.run(true, createContext("analyst" + i % 4), _ -> order.add("analyst"));
    }
    var _ = pool.run(true, createContext("seller"), _ -> order.add("seller"));

    environment.runTasks();
    assertThat(order.indexOf("seller")).isEqualTo(4);
  }

  @Test
  void refusesAScanThatWaitedForASecond() {
    CompletableFuture<Integer> old = pool.run(true, createContext("analyst"), _ -> 1);
    environment.advance(1_000);
    CompletableFuture<Integer> recent = pool.run(true, createContext("analyst"), _ -> 2);
    environment.runTasks();

    assertOverloaded(old);
    assertThat(recent).isCompletedWithValue(2);
  }

  @Test
  void aLongScanStartsAgainWithoutTheMemoryOfItsFirstAttempt() {
    AtomicInteger startCount = new AtomicInteger();
    RequestContext context = createContext("analyst");
    CompletableFuture<Integer> result =
        pool.run(
            true,
            context,
            limits -> {
              startCount.incrementAndGet();
              limits.reserve(1 << 20);
              environment.advance(60);
              limits.checkActive();
              return startCount.get();
            });
    environment.runTasks();

    assertThat(result).isCompletedWithValue(2);
    assertThat(memory.getReservedBytes(MemoryPool.QUERIES)).isEqualTo(1 << 20);
    context.close();
    assertThat(memory.getReservedBytes(MemoryPool.QUERIES)).isZero();
  }

  @Test
  void aCancelledScanFailsAtOnceAndNeverRuns() {
    AtomicInteger startCount = new AtomicInteger();
    RequestContext context = createContext("analyst");
    List<CompletableFuture<Integer>> results =
        Stream.generate(() -> pool.run(true, context, _ -> startCount.incrementAndGet()))
            .limit(3)
            .toList();
    context.close();

    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    environment.runTasks();
    assertThat(startCount).hasValue(0);
  }

  @Test
  void abandonsScansSoonerForAWhileAfterALongOneOfTheirOwner() {
    assertThat(countStarts("analyst", 20)).isEqualTo(1);
    assertThat(countStarts("analyst", 300)).isEqualTo(2);

    assertThat(countStarts("analyst", 20)).isEqualTo(2);
    assertThat(countStarts("analyst", 2)).isEqualTo(1);
    assertThat(countStarts("seller", 20)).isEqualTo(1);
    environment.advance(10_000);
    assertThat(countStarts("analyst", 20)).isEqualTo(1);
  }

  private int countStarts(String owner, long durationMillis) {
    AtomicInteger startCount = new AtomicInteger();
    CompletableFuture<Integer> result =
        pool.run(
            true,
            createContext(owner),
            limits -> {
              startCount.incrementAndGet();
              environment.advance(durationMillis);
              limits.checkActive();
              return startCount.get();
            });
    environment.runTasks();
    return result.resultNow();
  }

  private RequestContext createContext(String owner) {
    return new RequestContext(environment, memory, MemoryPool.QUERIES, owner);
  }

  private static void assertOverloaded(CompletableFuture<?> result) {
    assertThat(RequestException.from(result.exceptionNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
  }
}
