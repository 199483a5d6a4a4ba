package io.snaproll.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private long nowMillis;
  private final LoadShedder shedder = new LoadShedder(() -> nowMillis);

  @Test
  void refusesNothingAfterOnePause() {
    nowMillis += 60_000;
    assertThat(shedder.shouldRefuseQuery()).isFalse();
    shedder.beginIteration();
    nowMillis += 300;
    assertThat(shedder.shouldRefuseQuery()).isFalse();
  }

  @Test
  void refusesTheEndOfEachIterationUntilOneIsShort() {
    for (int i = 0; i < 20; i++) {
      runIteration(150);
    }
    nowMillis += 100;
    assertThat(shedder.shouldRefuseQuery()).isFalse();
    nowMillis += 1;
    assertThat(shedder.shouldRefuseQuery()).isTrue();

    runIteration(0);
    runIteration(20);
    nowMillis += 150;
    assertThat(shedder.shouldRefuseQuery()).isFalse();
  }

  @Test
  void refusesAfterASecondOfSlowQueriesWithinOneIteration() {
    int answeredCount = 0;
    for (int i = 0; i < 500; i++) {
      if (!shedder.shouldRefuseQuery()) {
        answeredCount++;
        nowMillis += 5;
      }
    }

    assertThat(answeredCount).isEqualTo(200);
  }

  private void runIteration(long durationMillis) {
    nowMillis += durationMillis;
    shedder.beginIteration();
  }
}
