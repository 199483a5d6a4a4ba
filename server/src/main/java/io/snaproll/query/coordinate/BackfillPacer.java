package io.snaproll.query.coordinate;

import io.snaproll.lake.Backfill;

/**
 * Chooses the length of one backfill's steps, so that each is visible about {@link
 * #TARGET_LATENCY_MILLIS} later than a shortest step. Under load even that waits for the events
 * before it, which no length changes. The cost of a position is unknown: it depends on the tables,
 * the views, the machines and their other load. So each phase starts with its shortest step, and
 * the length at most doubles after each measurement. One thread owns it.
 */
final class BackfillPacer {
  /** The other views wait this long behind the steps. */
  static final long TARGET_LATENCY_MILLIS = 300;

  /** Beyond it, ingestion would hold the events. */
  static final long MAX_LATENCY_MILLIS = 700;

  /** The last step has one rank, so that it is visible as soon as any commit. */
  static final long LAST_STEP_POSITION = Backfill.END_POSITION - 1;

  private static final int MAX_GROWTH = 2;

  private final long minLength;
  private long length;
  private long phaseIndex;

  /** That of the last shortest step, or of any later step that was faster. */
  private long baseLatencyMillis;

  BackfillPacer(int maxStepCount) {
    minLength = Math.ceilDiv(Backfill.PHASE_LENGTH, maxStepCount);
    length = minLength;
  }

  /** A backfill whose shortest step is a whole phase takes both in one. */
  long chooseEndPosition(long startPosition) {
    if (minLength == Backfill.PHASE_LENGTH || startPosition == LAST_STEP_POSITION) {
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
      length = Math.clamp(fittingLength, minLength, MAX_GROWTH * length);
    }
  }
}
