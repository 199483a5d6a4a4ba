package io.snaproll.cluster;

import io.snaproll.lake.CommitTimes;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Snapshot;
import io.snaproll.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the times of new entries, so that no single wall clock decides them.
 *
 * <p>The time is the median of the members' clocks, each behind its {@link StepFilter}. Of two
 * middle clocks, the one that the store confirms after a downtime counts, or else the one nearer to
 * the log. For a node that is alone, the {@link StoreClock} is the second. Without one it has to
 * believe its own, since downtime looks the same as a clock that is ahead; so the log can get
 * ahead, and is then corrected ({@link CommitTimes}).
 *
 * <p>A correction that only shortens gaps is made at once. One that contradicts the time that
 * monotonic clocks have measured suggests clocks that are behind, and would erase true commit
 * times. So the log continues by the monotonic clock, until the disagreement has lasted as long as
 * the history that it would erase. The log executor owns it.
 */
final class CommitClock {
  private static final Logger LOG = LoggerFactory.getLogger(CommitClock.class);

  /** A younger lake counts as this old. */
  private static final long MIN_HISTORY_MILLIS = Duration.ofHours(1).toMillis();

  private final Environment environment;
  private final Supplier<LakeState> state;
  private final LongUnaryOperator logClock;
  private final LongFunction<List<Long>> peerClocks;
  private final LongFunction<OptionalLong> storeClock;
  private final StepFilter filter;
  private @Nullable Long disagreementStartMillis;
  private long filteredTimeMillis;
  private volatile long offsetMillis;

  /** The three clocks give their times at a monotonic time of this node. */
  CommitClock(
      Environment environment,
      Supplier<LakeState> state,
      LongUnaryOperator logClock,
      LongFunction<List<Long>> peerClocks,
      LongFunction<OptionalLong> storeClock) {
    this.storeClock = storeClock;
    this.environment = environment;
    this.state = state;
    this.logClock = logClock;
    this.peerClocks = peerClocks;
    filter = new StepFilter(environment);
  }

  /** Returns how far the wall clock was last seen ahead of the commit time. Any thread may call. */
  long getOffsetMillis() {
    return offsetMillis;
  }

  /** Returns this node's vote. Frequent calls tell how long a step has lasted. */
  long readFilteredTime() {
    createEmptyEntry();
    return filteredTimeMillis;
  }

  /** Returns the entry that would follow the state now, without proposals. */
  LogEntry createEmptyEntry() {
    long monotonicMillis = environment.monotonicMillis();
    long logTimeMillis = logClock.applyAsLong(monotonicMillis);
    Snapshot latest = state.get().getLatest();
    long continuedMillis = continueCommitTime(latest, logTimeMillis);
    long measuredMillis = continuedMillis - state.get().getCommitTimes().sumGapMillis();
    filteredTimeMillis = filter.readTime(monotonicMillis, measuredMillis);
    List<Long> votes = peerClocks.apply(monotonicMillis);
    boolean isAlone = votes.isEmpty();
    if (isAlone) {
      // The store's time is coarse, so it votes only against a clock that is clearly different.
      storeClock.apply(monotonicMillis).stream()
          .filter(vote -> Math.abs(vote - filteredTimeMillis) > CommitTimes.MAX_SLIP_MILLIS)
          .forEach(votes::add);
    }
    votes.add(filteredTimeMillis);
    long medianMillis =
        selectMedian(
            votes,
            isAlone
                ? continuedMillis
                : findConfirmedStoreTime(votes, monotonicMillis, continuedMillis)
                    .orElse(continuedMillis));

    long timeMillis = medianMillis;
    // The machine that ran init has one vote too, and an empty lake has no history to lose.
    boolean overridesInit =
        latest.totalRowCount() == 0
            && votes.stream().filter(vote -> agrees(vote, medianMillis)).count() > 1;
    long erasedMillis = overridesInit ? 0 : measuredMillis - medianMillis;
    if (postponeCorrection(erasedMillis, monotonicMillis, logTimeMillis)) {
      timeMillis = continuedMillis;
    } else if (continuedMillis - medianMillis <= CommitTimes.MAX_SLIP_MILLIS) {
      timeMillis = Math.max(medianMillis, latest.commitTimeMillis());
    }
    recordOffset(filter.getWallTime(monotonicMillis) - timeMillis);
    return new LogEntry(
        latest.id() + 1, timeMillis, logTimeMillis, List.of(), latest.commitTimeMillis());
  }

  /** Returns the commit time that follows from {@code latest} by the log's clock alone. */
  static long continueCommitTime(Snapshot latest, long logTimeMillis) {
    return latest.commitTimeMillis() + logTimeMillis - latest.logTimeMillis();
  }

  /**
   * Returns the store's time if a vote is near to it and none continues the log, as after a
   * downtime. At other times the reading may be stale, or repeat a step of the store's host.
   */
  private OptionalLong findConfirmedStoreTime(
      List<Long> votes, long monotonicMillis, long continuedMillis) {
    return storeClock.apply(monotonicMillis).stream()
        .filter(time -> hasVoteNear(votes, time) && !hasVoteNear(votes, continuedMillis))
        .findAny();
  }

  private static boolean hasVoteNear(List<Long> votes, long timeMillis) {
    return votes.stream()
        .anyMatch(vote -> Math.abs(vote - timeMillis) <= CommitTimes.MAX_SLIP_MILLIS);
  }

  private long selectMedian(List<Long> votes, long referenceMillis) {
    votes.sort(null);
    long lower = votes.get((votes.size() - 1) / 2);
    long upper = votes.get(votes.size() / 2);
    long median =
        Math.abs(lower - referenceMillis) <= Math.abs(upper - referenceMillis) ? lower : upper;
    return agrees(median, filteredTimeMillis) ? filteredTimeMillis : median;
  }

  /** Returns whether it is too early to erase {@code erasedMillis} of measured time. */
  private boolean postponeCorrection(long erasedMillis, long monotonicMillis, long logTimeMillis) {
    if (erasedMillis <= CommitTimes.MAX_SLIP_MILLIS) {
      disagreementStartMillis = null;
      return false;
    }
    if (disagreementStartMillis == null) {
      disagreementStartMillis = monotonicMillis;
    }
    long durationMillis = monotonicMillis - disagreementStartMillis;
    long historyMillis = Math.max(logTimeMillis - durationMillis, MIN_HISTORY_MILLIS);
    return durationMillis < Math.min(erasedMillis, historyMillis);
  }

  private void recordOffset(long newOffsetMillis) {
    if (Math.abs(newOffsetMillis) > CommitTimes.MAX_SLIP_MILLIS
        && !agrees(newOffsetMillis, offsetMillis)) {
      LOG.atWarn()
          .addKeyValue("offset_ms", newOffsetMillis)
          .log("The wall clock differs from the commit time; check NTP on every node");
    }
    offsetMillis = newOffsetMillis;
  }

  private static boolean agrees(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= StepFilter.TOLERANCE_MILLIS;
  }
}
