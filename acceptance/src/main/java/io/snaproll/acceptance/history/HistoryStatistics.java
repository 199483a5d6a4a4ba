package io.snaproll.acceptance.history;

import io.snaproll.acceptance.history.Operation.FaultEnded;
import io.snaproll.acceptance.history.Operation.FaultStarted;
import io.snaproll.acceptance.history.Operation.ReadAnswered;
import io.snaproll.acceptance.history.Operation.ReadRefused;
import io.snaproll.acceptance.history.Operation.WriteAcknowledged;
import io.snaproll.acceptance.history.Operation.WriteSent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.HdrHistogram.Histogram;

/**
 * What each fault cost the clients. A query or a gap belongs to the latest fault if the two overlap
 * in time. Query figures cover session reads on the nodes that the fault did not target. Not
 * thread-safe.
 */
public final class HistoryStatistics {
  private static final String ROW_FORMAT = "%-44s %9s %9s %7s %14s %18s %9s%n";

  private static final class Period {
    final FaultStarted fault;
    final Histogram latencyMillis = new Histogram(2);
    long endMillis = Long.MAX_VALUE;
    long refusedCount;
    long commitGapMillis;
    long visibilityGapMillis;
    long recoveryMillis = -1;

    Period(FaultStarted fault) {
      this.fault = fault;
    }
  }

  /** The highest snapshot of some kind of response, and when it last rose. */
  private static final class Progress {
    long snapshotId = -1;
    long timeMillis;

    /** Returns the time since the previous rise, or 0 if {@code newSnapshotId} is no rise. */
    long measureGap(long newTimeMillis, long newSnapshotId) {
      if (newSnapshotId <= snapshotId) {
        return 0;
      }
      long gapMillis = snapshotId < 0 ? 0 : newTimeMillis - timeMillis;
      snapshotId = newSnapshotId;
      timeMillis = newTimeMillis;
      return gapMillis;
    }
  }

  private final List<Period> periods =
      new ArrayList<>(List.of(new Period(new FaultStarted("no fault", Set.of()))));
  private final Progress commits = new Progress();
  private final Progress visibility = new Progress();
  private long eventCount;
  private long requestCount;
  private long sessionAnswerCount;
  private long heldAnswerCount;
  private long retainedAnswerCount;
  private long tileCount;

  public void addOperation(long timeMillis, Operation operation) {
    switch (operation) {
      case WriteSent write -> {
        requestCount++;
        eventCount += write.events().size();
      }
      case WriteAcknowledged acknowledgement -> {
        long gapMillis = commits.measureGap(timeMillis, acknowledgement.snapshotId());
        Period period = findPeriod(timeMillis - gapMillis);
        period.commitGapMillis = Math.max(period.commitGapMillis, gapMillis);
      }
      case ReadAnswered answer -> addAnswer(timeMillis, answer);
      case ReadRefused refusal -> addQuery(timeMillis, refusal.read(), true);
      case FaultStarted fault -> periods.add(new Period(fault));
      case FaultEnded(long recoveryMillis) -> {
        periods.getLast().endMillis = timeMillis;
        periods.getLast().recoveryMillis = recoveryMillis;
      }
      default -> {}
    }
  }

  public long getSessionAnswerCount() {
    return sessionAnswerCount;
  }

  public long getHeldAnswerCount() {
    return heldAnswerCount;
  }

  /** Counts the session reads that a node refused while no fault targeted it. */
  public long countRefusedQueries() {
    return periods.stream().mapToLong(period -> period.refusedCount).sum();
  }

  private void addAnswer(long timeMillis, ReadAnswered answer) {
    tileCount += answer.read().tiles().size();
    if (answer.read().selector() instanceof Read.Exactly exactly) {
      if (exactly.retainedUntilMillis() == Long.MAX_VALUE) {
        heldAnswerCount++;
      } else {
        retainedAnswerCount++;
      }
      return;
    }
    sessionAnswerCount++;
    addQuery(timeMillis, answer.read(), false);
    long gapMillis = visibility.measureGap(timeMillis, answer.snapshotId());
    Period period = findPeriod(timeMillis - gapMillis);
    period.visibilityGapMillis = Math.max(period.visibilityGapMillis, gapMillis);
  }

  private void addQuery(long timeMillis, Read read, boolean isRefused) {
    Period period = findPeriod(read.sentMillis());
    if (read.selector() instanceof Read.AtLeast
        && !period.fault.nodeIds().contains(read.nodeId())) {
      period.latencyMillis.recordValue(timeMillis - read.sentMillis());
      period.refusedCount += isRefused ? 1 : 0;
    }
  }

  private Period findPeriod(long startMillis) {
    return startMillis <= periods.getLast().endMillis ? periods.getLast() : periods.getFirst();
  }

  @Override
  public String toString() {
    StringBuilder summary = new StringBuilder();
    summary.append(
        String.format(
            ROW_FORMAT,
            "fault",
            "queries",
            "refused",
            "p99 ms",
            "commit gap ms",
            "visibility gap ms",
            "ready ms"));
    for (Period period : periods) {
      long queryCount = period.latencyMillis.getTotalCount();
      double refusedPercent = 100.0 * period.refusedCount / queryCount;
      summary.append(
          String.format(
              ROW_FORMAT,
              period.fault.description(),
              queryCount,
              queryCount == 0 ? "-" : String.format(Locale.ROOT, "%.3f%%", refusedPercent),
              queryCount == 0 ? "-" : period.latencyMillis.getValueAtPercentile(99),
              period.commitGapMillis,
              period.visibilityGapMillis,
              period.recoveryMillis < 0 ? "-" : period.recoveryMillis));
    }
    return summary
        + "%d events in %d requests up to snapshot %d; %d tiles in %d session, %d retained and %d pinned or tagged answers"
            .formatted(
                eventCount,
                requestCount,
                commits.snapshotId,
                tileCount,
                sessionAnswerCount,
                retainedAnswerCount,
                heldAnswerCount);
  }
}
