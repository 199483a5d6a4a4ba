package io.snaproll.cluster;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether the leader delays an entry for the proposals of further nodes. Nodes that commit
 * at an interval start their groups at the same times of day, so a short wait puts all of them into
 * one snapshot. It lasts at most a quarter of the interval, whatever the clocks show. See
 * journal/commit-interval.md. The log executor owns it.
 */
final class PeriodicProposers {
  /** The period in which a node's next proposal is expected. */
  private record DuePeriod(long startMillis, long endMillis) {}

  private final Map<String, DuePeriod> periodsByNodeId = new HashMap<>();
  private long waitEndMillis = Long.MIN_VALUE;

  /**
   * Records a proposal, whose {@code intervalMillis} is 0 unless it is periodic. Returns the
   * longest time for which it can delay the entry that it {@code beginsEntry}, or 0.
   */
  long recordProposal(String nodeId, long intervalMillis, boolean beginsEntry, long nowMillis) {
    if (intervalMillis == 0) {
      cancelWait();
      return 0;
    }
    periodsByNodeId.values().removeIf(period -> period.endMillis() <= nowMillis);
    periodsByNodeId.put(
        nodeId, new DuePeriod(nowMillis + intervalMillis / 2, nowMillis + intervalMillis * 3 / 2));
    if (!beginsEntry) {
      return 0;
    }
    waitEndMillis = nowMillis + intervalMillis / 4;
    return shouldWait(nowMillis) ? intervalMillis / 4 : 0;
  }

  void cancelWait() {
    waitEndMillis = Long.MIN_VALUE;
  }

  boolean shouldWait(long nowMillis) {
    return nowMillis < waitEndMillis
        && periodsByNodeId.values().stream()
            .anyMatch(
                period -> period.startMillis() <= nowMillis && nowMillis < period.endMillis());
  }
}
