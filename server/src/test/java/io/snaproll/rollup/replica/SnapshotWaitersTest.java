package io.snaproll.rollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotWaitersTest {
  private final SnapshotWaiters waiters = new SnapshotWaiters();
  private final List<Long> wokenSnapshotIds = new ArrayList<>();

  @Test
  void wakesEachWaiterOnceAtItsSnapshotOrItsDeadline() {
    add(1, 100);
    add(2, 100);
    add(3, 200);

    waiters.advance(1);
    assertThat(wokenSnapshotIds).containsExactly(1L);
    waiters.expire(100);
    assertThat(wokenSnapshotIds).containsExactly(1L, 2L);
    waiters.advance(3);
    waiters.expire(200);
    assertThat(wokenSnapshotIds).containsExactly(1L, 2L, 3L);
  }

  @Test
  void wakesAWaiterWhoseSnapshotWasPublishedJustBeforeItWasAdded() {
    waiters.advance(1);

    add(1, 100);

    assertThat(wokenSnapshotIds).containsExactly(1L);
  }

  @Test
  void refusesAWaiterBeyondTheLimit() {
    for (int i = 0; i < 50_000; i++) {
      assertThat(add(1, 100)).isTrue();
    }

    assertThat(add(1, 100)).isFalse();

    waiters.expire(100);
    assertThat(wokenSnapshotIds).hasSize(50_000);
    assertThat(add(1, 200)).isTrue();
  }

  private boolean add(long snapshotId, long deadlineMillis) {
    return waiters.add(
        snapshotId, deadlineMillis, Runnable::run, () -> wokenSnapshotIds.add(snapshotId));
  }
}
