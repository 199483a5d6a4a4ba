package io.snaproll.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class EventLoopQuotaTest {
  private static final int FLOODING_OWNER = 1;
  private static final int OTHER_OWNER = 2;

  private final Queue<Runnable> rounds = new ArrayDeque<>();
  private final List<Boolean> refusals = new ArrayList<>();
  private long nowMillis;
  private final EventLoopQuota quota = new EventLoopQuota(() -> nowMillis, rounds::add);

  @Test
  void aFloodGetsTenMillisecondsOfEachRoundAndOthersNeverWait() {
    sendFlood(25);
    assertThat(refusals).hasSize(10);
    assertThat(quota.hasQuota(OTHER_OWNER)).isTrue();

    rounds.remove().run();
    assertThat(refusals).hasSize(20);
    rounds.remove().run();
    assertThat(refusals).hasSize(25).containsOnly(false);
    assertThat(rounds).isEmpty();
    assertThat(quota.hasQuota(FLOODING_OWNER)).isTrue();
  }

  @Test
  void onlyALastingFloodIsRefused() {
    sendFlood(3_000);
    while (!rounds.isEmpty()) {
      rounds.remove().run();
      assertThat(quota.shouldRefuseQuery()).isFalse();
    }
    assertThat(refusals.indexOf(true)).isBetween(2_000, 2_030);
  }

  /** Each request takes 1 ms. */
  private void sendFlood(int requestCount) {
    Runnable request =
        () -> {
          refusals.add(quota.shouldRefuseQuery());
          nowMillis++;
          quota.recordUsage(FLOODING_OWNER, 1_000_000);
        };
    for (int i = 0; i < requestCount; i++) {
      if (quota.hasQuota(FLOODING_OWNER)) {
        request.run();
      } else {
        quota.deferTask(FLOODING_OWNER, request);
      }
    }
  }
}
