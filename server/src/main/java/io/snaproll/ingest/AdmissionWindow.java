package io.snaproll.ingest;

/**
 * Decides how many more rows may be committed, so that an acknowledged event is soon visible. Three
 * limits apply: the age of the oldest invisible event; the invisible rows, as a time at the recent
 * apply rate; and, likewise, the rows by which one replica trails another, because a read waits for
 * those when its session changes nodes. The ingest executor owns it.
 */
final class AdmissionWindow {
  static final long MAX_AGE_MILLIS = 1_500;

  /** Beyond the store's round trips, a longer window is only a queue that makes nodes stale. */
  private static final long MIN_WINDOW_MILLIS = 300;

  private static final long MAX_WINDOW_MILLIS = 1_000;
  private static final long COMMITS_PER_WINDOW = 8;
  private static final long MIN_COMMIT_EXPIRY_MILLIS = 60_000;

  private static final long REPLICA_WINDOW_MILLIS = 250;
  private static final long WAITING_WINDOW_MILLIS = 500;

  /** Half of the time for which a read waits for its snapshot. */
  private static final long MAX_ACKNOWLEDGED_AGE_MILLIS = 450;

  private static final long UPDATE_INTERVAL_MILLIS = 500;
  private static final long RATE_DECAY_MILLIS = 10_000;
  private static final long MIN_FLOOR_ROW_COUNT = 1_000;
  private static final long MAX_FLOOR_ROW_COUNT = 50_000;

  /**
   * The events that are committed, but not visible on the slowest replica.
   *
   * @param replicaRowCount those of {@code rowCount} that other replicas have applied
   * @param ageMillis 0 if there is no such event
   */
  record Lag(long rowCount, long replicaRowCount, long largestFileRowCount, long ageMillis) {
    static final Lag NONE = new Lag(0, 0, 0, 0);
  }

  /**
   * The smallest window. A low apply rate normally means a low load, after which a burst must be
   * able to start; together with a high age it means a low capacity, and the floor shrinks.
   */
  private long floorRowCount = MAX_FLOOR_ROW_COUNT;

  private long floorUpdateMillis;
  private long rowsPerSecond;
  private long acknowledgementDelayMillis;
  private long minCommitMillis = MAX_WINDOW_MILLIS;
  private long minCommitUpdateMillis;
  private long sampleMillis;
  private long sampleVisibleRowCount = Long.MAX_VALUE;

  AdmissionWindow(long nowMillis) {
    floorUpdateMillis = nowMillis;
    sampleMillis = nowMillis;
  }

  /**
   * Returns how many more rows fit; negative if a limit is exceeded. One large request is not
   * overload, so the largest file does not count, and a quarter as many rows may queue behind it.
   */
  long computeFreeRowCount(long nowMillis, long committedRowCount, Lag lag) {
    updateRate(nowMillis, committedRowCount - lag.rowCount(), lag.ageMillis());
    updateFloor(nowMillis, lag.ageMillis());
    acknowledgementDelayMillis =
        lag.rowCount() - lag.largestFileRowCount() > 2 * MAX_FLOOR_ROW_COUNT
            ? Math.clamp(lag.ageMillis() - MAX_ACKNOWLEDGED_AGE_MILLIS, 0, MAX_WINDOW_MILLIS)
            : 0;
    if (lag.ageMillis() > MAX_AGE_MILLIS) {
      return -1;
    }
    return lag.largestFileRowCount() * 5 / 4
        + Math.min(
            computeRowCount(getWindowMillis()) - lag.rowCount(),
            computeRowCount(REPLICA_WINDOW_MILLIS) - lag.replicaRowCount());
  }

  /**
   * Returns how long a writer should wait for the acknowledgement of a new commit. During a burst
   * the commit is behind a queue, and a read of it that began at once would time out.
   */
  long getAcknowledgementDelayMillis() {
    return acknowledgementDelayMillis;
  }

  /**
   * Returns how many rows may be on their way to the log, if they need more than the usual groups.
   */
  long getMaxCommittingRowCount() {
    return computeRowCount(WAITING_WINDOW_MILLIS);
  }

  /** Returns the recent rate at which rows became visible. */
  long getRowsPerSecond() {
    return rowsPerSecond;
  }

  /** Returns the most rows to combine into one file, which counts as one large request. */
  long getMaxGroupRowCount() {
    return computeRowCount(REPLICA_WINDOW_MILLIS);
  }

  /** Returns how many rows may wait for their commit before requests are refused unparsed. */
  long getMaxWaitingRowCount() {
    return Math.max(2 * MAX_FLOOR_ROW_COUNT, computeRowCount(WAITING_WINDOW_MILLIS));
  }

  /** The fastest recent commit shows the store's latency without any queue. */
  void recordCommit(long nowMillis, long durationMillis) {
    if (durationMillis <= minCommitMillis
        || nowMillis - minCommitUpdateMillis > MIN_COMMIT_EXPIRY_MILLIS) {
      minCommitMillis = durationMillis;
    }
    if (durationMillis <= 2 * minCommitMillis) {
      minCommitUpdateMillis = nowMillis;
    }
  }

  private long getWindowMillis() {
    return Math.min(MAX_WINDOW_MILLIS, MIN_WINDOW_MILLIS + COMMITS_PER_WINDOW * minCommitMillis);
  }

  private long computeRowCount(long windowMillis) {
    return Math.max(floorRowCount, rowsPerSecond * windowMillis / 1_000);
  }

  /**
   * A sample lasts until some rows have become visible, which happens a whole commit at a time. On
   * a slow store a sample has one or two commits, and holding ingest after a low one would lower
   * the next ones too. So the rate falls gradually while events become visible in time.
   */
  private void updateRate(long nowMillis, long visibleRowCount, long ageMillis) {
    long elapsedMillis = nowMillis - sampleMillis;
    if (elapsedMillis >= UPDATE_INTERVAL_MILLIS && visibleRowCount != sampleVisibleRowCount) {
      long sampleRate =
          Math.max(0, visibleRowCount - sampleVisibleRowCount) * 1_000 / elapsedMillis;
      long decayedRate = rowsPerSecond * (RATE_DECAY_MILLIS - elapsedMillis) / RATE_DECAY_MILLIS;
      rowsPerSecond =
          ageMillis < getWindowMillis() ? Math.max(sampleRate, decayedRate) : sampleRate;
      sampleMillis = nowMillis;
      sampleVisibleRowCount = visibleRowCount;
    }
  }

  private void updateFloor(long nowMillis, long ageMillis) {
    if (nowMillis - floorUpdateMillis < UPDATE_INTERVAL_MILLIS) {
      return;
    }
    floorUpdateMillis = nowMillis;
    if (ageMillis > MAX_AGE_MILLIS) {
      floorRowCount = Math.max(MIN_FLOOR_ROW_COUNT, floorRowCount / 2);
    } else if (ageMillis < MAX_WINDOW_MILLIS / 2) {
      floorRowCount = Math.min(MAX_FLOOR_ROW_COUNT, floorRowCount * 2);
    }
  }
}
