package io.snaproll.query.coordinate;

import io.snaproll.lake.Backfill;

/**
 * Chooses the length of one backfill's steps, so that each is visible about {@link
 * #TARGET_LATENCY_MILLIS} later than a shortest step. Under load even that waits for the events
 * before it, which no length changes. The cost of a position is unknown: it depends on the tables,
 * the views, the machines and their other load. So each phase starts with its shortest step, and
 * the length at most doubles after each measurement. One thread owns it.
 *
 * <p>In a join of many rows to many rows, even that step may have too many pairs. Such a scan
 * starts with a shorter one, and stays below the shortest while it would take over {@link
 * #MAX_SHORTENED_LATENCY_MILLIS}, or a multiple of that first step's latency if that is longer.
 */
final class BackfillPacer {
  /** The other views wait this long behind the steps. */
  static final long TARGET_LATENCY_MILLIS = 300;

  /** Beyond it, ingestion would hold the events. */
  static final long MAX_LATENCY_MILLIS = 700;

  /** Far above the usual latency of a loaded cluster. */
  static final long MAX_SHORTENED_LATENCY_MILLIS = 1_500;

  /** The last step has one rank, so that it is visible as soon as any commit. */
  static final long LAST_STEP_POSITION = Backfill.END_POSITION - 1;

  private static final int MAX_GROWTH = 2;

  /** The latency that other work causes varies by about this factor. */
  private static final int LOAD_VARIATION_FACTOR = 3;

  private static final long MAX_LOAD_VARIATION_MILLIS = 5_000;

  private final long minLength;
  private final long firstLength;
  private long length;
  private long phaseIndex;

  /** That of the last shortest step, or of any later step that was faster. */
  private long baseLatencyMillis;

  /** That of the last step of {@link #firstLength}, which no shorter step could reduce. */
  private long loadLatencyMillis;

  BackfillPacer(int maxStepCount) {
    this(maxStepCount, maxStepCount);
  }

  /** The scan may shorten its steps until it would have {@code maxScanStepCount}. */
  BackfillPacer(int maxStepCount, long maxScanStepCount) {
    minLength = Math.ceilDiv(Backfill.PHASE_LENGTH, maxStepCount);
    firstLength = Math.min(minLength, Math.ceilDiv(Backfill.PHASE_LENGTH, maxScanStepCount));
    length = firstLength;
  }

  /** A backfill whose shortest step is a whole phase takes both in one. */
  long chooseEndPosition(long startPosition) {
    if (firstLength == Backfill.PHASE_LENGTH || startPosition == LAST_STEP_POSITION) {
      return Backfill.END_POSITION;
    }
    if (startPosition / Backfill.PHASE_LENGTH != phaseIndex) {
      phaseIndex = startPosition / Backfill.PHASE_LENGTH;
      length = minLength;
    }
    return Math.min(
        startPosition + length, phaseIndex == 0 ? Backfill.PHASE_LENGTH : LAST_STEP_POSITION);
  }

  void recordStep(long startPosition, long endPosition, long latencyMillis) {
    if (startPosition / Backfill.PHASE_LENGTH == phaseIndex) {
      long stepLength = endPosition - startPosition;
      baseLatencyMillis =
          stepLength <= minLength ? latencyMillis : Math.min(baseLatencyMillis, latencyMillis);
      long targetMillis = Math.min(baseLatencyMillis + TARGET_LATENCY_MILLIS, MAX_LATENCY_MILLIS);
      long fittingLength = stepLength * targetMillis / Math.max(1, latencyMillis);
      if (stepLength <= firstLength) {
        loadLatencyMillis = latencyMillis;
      }
      long shortenedTargetMillis =
          Math.clamp(
              LOAD_VARIATION_FACTOR * loadLatencyMillis,
              MAX_SHORTENED_LATENCY_MILLIS,
              loadLatencyMillis + MAX_LOAD_VARIATION_MILLIS);
      long shortenedLength = stepLength * shortenedTargetMillis / Math.max(1, latencyMillis);
      long lowerLimit =
          phaseIndex == 0 ? Math.clamp(shortenedLength, firstLength, minLength) : minLength;
      length = Math.min(Math.max(fittingLength, lowerLimit), MAX_GROWTH * length);
    }
  }
}
