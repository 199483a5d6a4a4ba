package io.snaproll.lake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Turns the times that entries recorded into commit times, which never decrease.
 *
 * <p>Where the recorded time advances more than the log time, there is a gap: no node ran, or a
 * wall clock was ahead. Where it falls behind the log time, the leader has found the log to be
 * ahead and corrects it. A correction shortens the gaps, the newest first, which gives each
 * snapshot the latest time at which it can have been committed. Immutable.
 *
 * @param gaps those that a correction may still shorten, oldest first
 * @param shifts the effects of all corrections, in order
 */
public record CommitTimes(List<Gap> gaps, List<Shift> shifts) {
  /** A recorded time that falls further behind the log time is a correction. */
  public static final long MAX_SLIP_MILLIS = 5_000;

  static final CommitTimes EMPTY = new CommitTimes(List.of(), List.of());

  private static final long MIN_GAP_MILLIS = 1_000;
  private static final long GAP_LIFETIME_MILLIS = Duration.ofDays(7).toMillis();
  private static final int MAX_GAP_COUNT = 32;

  /** Time before {@code snapshotId} that no monotonic clock has measured. */
  public record Gap(
      long snapshotId, long recordedTimeMillis, long logTimeMillis, long lengthMillis) {}

  /**
   * Moves a range of snapshots back, to start at {@code startTimeMillis}; no earlier one is later.
   */
  public record Shift(
      long firstSnapshotId, long endSnapshotId, long lengthMillis, long startTimeMillis) {
    long apply(long snapshotId, long timeMillis) {
      if (snapshotId < firstSnapshotId) {
        return Math.min(timeMillis, startTimeMillis);
      }
      return snapshotId < endSnapshotId ? timeMillis - lengthMillis : timeMillis;
    }
  }

  /** Feature level 1 kept no gaps, so only their sum is known. */
  static CommitTimes createForLevel1(LakeConfig config, Snapshot latest) {
    long lengthMillis =
        latest.commitTimeMillis() - config.createTimeMillis() - latest.logTimeMillis();
    Gap gap = new Gap(latest.id(), latest.commitTimeMillis(), latest.logTimeMillis(), lengthMillis);
    return lengthMillis > 0 ? new CommitTimes(List.of(gap), List.of()) : EMPTY;
  }

  public static boolean isCorrection(Snapshot previous, LogEntry entry) {
    return computeStepMillis(previous, entry) < -MAX_SLIP_MILLIS;
  }

  public static boolean hasGap(Snapshot previous, LogEntry entry) {
    return computeStepMillis(previous, entry) >= MIN_GAP_MILLIS;
  }

  public long correctTime(long snapshotId, long recordedTimeMillis) {
    long timeMillis = recordedTimeMillis;
    for (Shift shift : shifts) {
      timeMillis = shift.apply(snapshotId, timeMillis);
    }
    return timeMillis;
  }

  /** Returns whether a snapshot's own time is lost, and it has that of a later snapshot. */
  public boolean isUpperBound(long snapshotId, long recordedTimeMillis) {
    return correctTime(snapshotId, recordedTimeMillis - 1)
        == correctTime(snapshotId, recordedTimeMillis);
  }

  /** Returns by how much the log can be ahead, if the lake's creation time is right. */
  public long sumGapMillis() {
    long sumMillis = 0;
    for (Gap gap : gaps) {
      sumMillis += gap.lengthMillis();
    }
    return sumMillis;
  }

  /** Returns the state after {@code entry}, which follows {@code previous}. */
  public CommitTimes addEntry(Snapshot previous, LogEntry entry) {
    long stepMillis = computeStepMillis(previous, entry);
    if (isCorrection(previous, entry)) {
      return shortenGaps(-stepMillis, entry);
    }
    List<Gap> newGaps = new ArrayList<>(gaps);
    newGaps.removeIf(gap -> gap.logTimeMillis() + GAP_LIFETIME_MILLIS < entry.logTimeMillis());
    if (hasGap(previous, entry)) {
      newGaps.add(
          new Gap(entry.snapshotId(), entry.commitTimeMillis(), entry.logTimeMillis(), stepMillis));
    }
    if (newGaps.size() > MAX_GAP_COUNT) {
      newGaps.remove(Collections.min(newGaps, Comparator.comparingLong(Gap::lengthMillis)));
    }
    return newGaps.equals(gaps) ? this : new CommitTimes(List.copyOf(newGaps), shifts);
  }

  /** Returns the corrections for the times that {@code earlier} has corrected already. */
  CommitTimes subtractShifts(CommitTimes earlier) {
    return new CommitTimes(gaps, shifts.subList(earlier.shifts.size(), shifts.size()));
  }

  private CommitTimes shortenGaps(long totalMillis, LogEntry entry) {
    List<Gap> newGaps = new ArrayList<>();
    List<Shift> newShifts = new ArrayList<>(shifts);
    long remainingMillis = totalMillis;
    for (Gap gap : gaps.reversed()) {
      long lengthMillis = Math.min(remainingMillis, gap.lengthMillis());
      remainingMillis -= lengthMillis;
      if (lengthMillis > 0) {
        long startMillis = correctTime(gap.snapshotId(), gap.recordedTimeMillis()) - lengthMillis;
        newShifts.add(new Shift(gap.snapshotId(), entry.snapshotId(), lengthMillis, startMillis));
      }
      if (lengthMillis < gap.lengthMillis()) {
        newGaps.addFirst(
            new Gap(
                gap.snapshotId(),
                gap.recordedTimeMillis(),
                gap.logTimeMillis(),
                gap.lengthMillis() - lengthMillis));
      }
    }
    newShifts.add(new Shift(entry.snapshotId(), entry.snapshotId(), 0, entry.commitTimeMillis()));
    return new CommitTimes(List.copyOf(newGaps), List.copyOf(newShifts));
  }

  private static long computeStepMillis(Snapshot previous, LogEntry entry) {
    return (entry.commitTimeMillis() - previous.commitTimeMillis())
        - (entry.logTimeMillis() - previous.logTimeMillis());
  }
}
