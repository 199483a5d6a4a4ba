package io.snaproll.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScoringTest {
  @Test
  void searchEndsWithinFourPercentBelowTheCapacity() throws InterruptedException {
    for (int capacity : new int[] {3_000, 20_000, 123_456, 700_000}) {
      assertThat(RateSearch.findHighestPassingRate(20_000, (_, rate) -> rate <= capacity))
          .isBetween(capacity * 96 / 100, capacity);
    }
    assertThat(RateSearch.findHighestPassingRate(20_000, (_, _) -> false)).isZero();
  }

  @Test
  void searchFromAGoodStartRateTakesFourSteps() throws InterruptedException {
    for (int capacity : new int[] {260_000, 299_000, 300_000, 345_000}) {
      List<Integer> rates = new ArrayList<>();
      RateSearch.findHighestPassingRate(300_000, (_, rate) -> rates.add(rate) && rate <= capacity);
      assertThat(rates).hasSize(4);
    }
  }

  @Test
  void stepPassesExactlyAtTheLimits() {
    assertThat(listFailureReasons(10, 0, 6, 1000)).isEmpty();
    assertThat(listFailureReasons(11, 0, 0, 1000)).containsExactly("page p99 above 100 ms");
    assertThat(listFailureReasons(10, 1, 1, 1000)).containsExactly("page p99 above 100 ms");
    assertThat(listFailureReasons(0, 2, 7, 1000)).singleElement().asString().contains("0.1%");
    assertThat(listFailureReasons(0, 0, 0, 960)).containsExactly("event rate not sustained");
  }

  @Test
  void staleViewsFailAStepOnlyIfItsWorkloadRequiresFreshness() {
    QueryStats queries = new QueryStats();
    queries.answeredCount = 1;
    EventStats events = new EventStats();
    events.visibility.recordNanos(1_010_000_000);
    CpuUsage usage = new CpuUsage(1, 0, Map.of());
    assertThat(
            new StepResult(1, 0, 1, queries, events, Map.of(), 0, usage, true).listFailureReasons())
        .containsExactly("visible p99 above 1000 ms");
    assertThat(new StepResult(1, 0, 1, queries, events, Map.of(), 0, usage, false).hasPassed())
        .isTrue();
  }

  @Test
  void eventStepPassesExactlyAtTheLimits() {
    assertThat(listEventFailureReasons(1, 970)).isEmpty();
    assertThat(listEventFailureReasons(2, 1000)).containsExactly("visible p99 above 1000 ms");
    assertThat(listEventFailureReasons(0, 969)).containsExactly("event rate not sustained");
  }

  /** Judges a step of 100 requests that should acknowledge 1,000 events. */
  private static List<String> listEventFailureReasons(int slowCount, int acknowledgedEventCount) {
    EventStats events = new EventStats();
    for (int index = 0; index < 100; index++) {
      events.visibility.recordNanos(index < slowCount ? 1_010_000_000 : 1_000_000_000);
    }
    events.acknowledgedEventCount = acknowledgedEventCount;
    return new EventStepResult(1000, Duration.ofSeconds(1), events, new CpuUsage(1, 0, Map.of()))
        .listFailureReasons();
  }

  @Test
  void coresAreDividedOnlyWhenTheGeneratorKeepsSome() {
    assertThat(CpuLayout.divide("0-2,8,10-11", 2, 2))
        .contains(new CpuLayout(List.of("0,1", "2,8"), "10,11"));
    assertThat(CpuLayout.divide("0-12", 3, 4)).isEmpty();
  }

  /** Judges a step of 1,000 pages and 6,000 tiles that should acknowledge 1,000 events. */
  private static List<String> listFailureReasons(
      int slowPageCount, int failedPageCount, int refusedTileCount, int acknowledgedEventCount) {
    QueryStats queries = new QueryStats();
    for (int index = 0; index < 1000 - failedPageCount; index++) {
      queries.pages.recordNanos(index < slowPageCount ? 101_000_000 : 100_000_000);
    }
    for (int index = 0; index < failedPageCount; index++) {
      queries.pages.recordFailure();
    }
    queries.refusedCount = refusedTileCount;
    queries.answeredCount = 6000L - refusedTileCount;
    EventStats events = new EventStats();
    events.acknowledgedEventCount = acknowledgedEventCount;
    return new StepResult(
            6000, 1000, 1, queries, events, Map.of(), 0, new CpuUsage(1, 0, Map.of()), false)
        .listFailureReasons();
  }
}
