package io.snaproll.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScanPoolTest {
  private final ManualEnvironment environment = new ManualEnvironment();
  private final ScanPool pool = new ScanPool(environment);

  @Test
  void fullQueueRefusesScansButNotPointQueries() {
    for (int i = 0; i < 2_048; i++) {
      assertThat(pool.run(true, () -> 1)).isNotDone();
    }

    assertOverloaded(pool.run(true, () -> 1));
    assertThat(pool.run(false, () -> 1)).isCompletedWithValue(1);

    environment.runTasks();
    assertThat(pool.run(true, () -> 1)).isNotDone();
  }

  @Test
  void refusesAScanThatWaitedForASecond() {
    CompletableFuture<Integer> old = pool.run(true, () -> 1);
    environment.advance(1_000);
    CompletableFuture<Integer> recent = pool.run(true, () -> 2);

    environment.runTasks();

    assertOverloaded(old);
    assertThat(recent).isCompletedWithValue(2);
  }

  private static void assertOverloaded(CompletableFuture<Integer> result) {
    assertThat(RequestException.from(result.exceptionNow()).code()).isEqualTo(ErrorCode.OVERLOADED);
  }
}
