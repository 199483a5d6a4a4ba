package io.snaproll.bench;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** What the clients saw in each second of one tail drill. A page counts when it ends. Immutable. */
record Timeline(List<Second> seconds) {
  /** Three quarters of an equal share. */
  private static final double FULL_SPEED_SHARE = 0.75 / LoadBalancer.NODE_COUNT;

  private static final int FULL_SPEED_SECOND_COUNT = 3;

  /** {@code answerCounts} has the tiles of each node id. */
  record Second(
      long startNanos, QueryStats queries, EventStats events, Map<String, Long> answerCounts) {
    long countSlowPages() {
      return queries.pages.countSlowerThan(StepResult.PAGE_P99_LIMIT);
    }

    boolean isAtFullSpeed(String nodeId) {
      long totalCount = answerCounts.values().stream().mapToLong(Long::longValue).sum();
      return answerCounts.getOrDefault(nodeId, 0L) > FULL_SPEED_SHARE * totalCount
          && countSlowPages() * 100 <= queries.pages.getCount();
    }
  }

  QueryStats sumQueries() {
    QueryStats total = new QueryStats();
    seconds.forEach(second -> total.add(second.queries));
    return total;
  }

  EventStats sumEvents() {
    EventStats total = new EventStats();
    seconds.forEach(second -> total.add(second.events));
    return total;
  }

  /** The index of the second with the highest page p99, and then the most unanswered tiles. */
  int findWorstSecond() {
    return seconds.indexOf(
        Collections.max(
            seconds,
            Comparator.comparingLong(
                    (Second second) -> second.queries.pages.getPercentileMicros(99))
                .thenComparingLong(second -> second.queries.countUnanswered())));
  }

  /**
   * The seconds from {@code startNanos} until the first three in a row in which the node answers
   * its share of the tiles and page p99 is within its limit. Infinite if there are none.
   */
  double measureSecondsToFullSpeed(String nodeId, long startNanos) {
    int runLength = 0;
    for (int index = 0; index < seconds.size(); index++) {
      Second second = seconds.get(index);
      runLength =
          second.startNanos - startNanos >= 0 && second.isAtFullSpeed(nodeId) ? runLength + 1 : 0;
      if (runLength == FULL_SPEED_SECOND_COUNT) {
        return (seconds.get(index + 1 - runLength).startNanos - startNanos) / 1e9;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /** Formats one value of each second. */
  String formatSeries(Function<Second, Object> column) {
    return seconds.stream().map(column).map(String::valueOf).collect(joining(" "));
  }
}
