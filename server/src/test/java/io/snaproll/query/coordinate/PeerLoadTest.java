package io.snaproll.query.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerLoadTest {
  private static final long NOW_MILLIS = 100_000;

  private final PeerLoad load = new PeerLoad();

  @Test
  void slowRepliesDelayHedgesAndBatchesUntilTheLoadEnds() {
    recordReplies(300, 60);
    assertThat(load.getMinHedgeDelayMillis(NOW_MILLIS)).isGreaterThan(3 * 60);
    assertThat(load.getBatchDelayMillis(NOW_MILLIS)).isBetween(10L, 20L);

    assertThat(load.getMinHedgeDelayMillis(NOW_MILLIS + 1_000)).isZero();
    assertThat(load.getBatchDelayMillis(NOW_MILLIS + 1_000)).isZero();
  }

  @Test
  void outliersDelayNothing() {
    for (int i = 0; i < 50; i++) {
      recordReplies(20, 2);
      recordReplies(1, 9_000);
    }
    assertThat(load.getMinHedgeDelayMillis(NOW_MILLIS)).isLessThan(20);
    assertThat(load.getBatchDelayMillis(NOW_MILLIS)).isZero();
  }

  @Test
  void batchDelayDoesNotSustainItself() {
    recordReplies(300, 60);
    for (int i = 0; i < 1_000; i++) {
      long delayMillis = load.getBatchDelayMillis(NOW_MILLIS);
      recordReplies(1, delayMillis == 0 ? 2 : delayMillis + 4);
    }
    assertThat(load.getBatchDelayMillis(NOW_MILLIS)).isZero();
  }

  private void recordReplies(int count, long latencyMillis) {
    for (int i = 0; i < count; i++) {
      load.recordReply(NOW_MILLIS - latencyMillis, NOW_MILLIS);
    }
  }
}
