package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Orders the connector runs that have written to a partition. Kafka Connect does not fence a paused
 * worker, so a run may still send records after another has replaced it. The consumer's thread owns
 * it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class ConnectorRuns {
  private static final int MAX_RUN_COUNT = 8;

  /** A run that is alone in sending new changes for this long was not replaced, whatever its id. */
  private static final long MAX_OVERLAP_MICROS = 60_000_000;

  /** Debezium's run ids are of UUID version 7, whose text sorts by the run's start time. */
  private static final Pattern TIME_ORDERED_ID =
      Pattern.compile("[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12}");

  private String newestRunId = "";

  /** For each replaced run, a version that loses to all rows since; the most recent run is last. */
  private Map<String, Long> versionsByRunId = new LinkedHashMap<>();

  /** The time of the first new change of a replaced run since the newest run's last record. */
  private @Nullable Long overlapStartMicros;

  /** The newest run when a replaced one last sent a new change, so both have read one log. */
  private @Nullable String overtakenRunId;

  /** The highest timestamp of the newest run's records that followed missing offsets, or 0. */
  private long timestampAfterGapMillis;

  /** Whether offsets are missing since the partition's end was last reached. */
  private boolean hasGap;

  /** An operator has accepted that they may have held the last records of other rows. */
  private boolean gapAccepted;

  /** The replaced run whose records an operator has accepted after such a gap. */
  private String acceptedRunId = "";

  /** From the source's time to the newest run's timestamp; its clock is at most this far ahead. */
  private @Nullable Long minDelayMillis;

  void recordDelay(String runId, long delayMillis) {
    if (runId.equals(newestRunId)) {
      minDelayMillis = minDelayMillis == null ? delayMillis : Math.min(minDelayMillis, delayMillis);
    }
  }

  /**
   * Stops at a read or a tombstone if only a wrong clock may make its run look replaced.
   *
   * @param mayBeNew whether the record has a position that may follow all earlier ones
   */
  void checkOrder(String runId, boolean mayBeNew) {
    if (isReplaced(runId)
        && !isKnown(runId)
        && (mayBeNew
            || (minDelayMillis != null
                && parseStartMillis(newestRunId) - parseStartMillis(runId) < minDelayMillis))) {
      throw new PartitionStoppedException(
          ("connector run %s appears after run %s but has an earlier id, so either its worker was"
                  + " paused, or the workers' clocks differ. A skip takes it for the newest"
                  + " run; if it was paused, take a snapshot afterwards")
              .formatted(runId, newestRunId),
          accepted -> accepted.sequencer.runs.selectNewestRun(runId));
    }
  }

  /** Returns how long before {@code timeMillis} of its own clock the run started; 0 if unknown. */
  static long computeAgeMillis(String runId, long timeMillis) {
    return isTimeOrdered(runId) ? Math.max(0, timeMillis - parseStartMillis(runId)) : 0;
  }

  static boolean isTimeOrdered(String runId) {
    return TIME_ORDERED_ID.matcher(runId).matches();
  }

  private static long parseStartMillis(String runId) {
    return UUID.fromString(runId).getMostSignificantBits() >>> 16;
  }

  private void selectNewestRun(String runId) {
    if (!runId.equals(newestRunId)) {
      minDelayMillis = null;
      timestampAfterGapMillis = 0;
    }
    newestRunId = runId;
  }

  void recordGap() {
    hasGap = true;
  }

  boolean hasUnacceptedGap() {
    return hasGap && !gapAccepted;
  }

  void acceptGap() {
    gapAccepted = true;
  }

  void recordPartitionEnd() {
    hasGap = false;
    gapAccepted = false;
  }

  /** Compaction keeps a key's last record, even if a replaced run has sent it. */
  void checkRecord(
      String runId,
      long timestampMillis,
      BooleanSupplier compacted,
      LongPredicate mayBeCompactedSince) {
    if (hasGap && isReplaced(runId) && !runId.equals(acceptedRunId) && compacted.getAsBoolean()) {
      throw new PartitionStoppedException(
          ("connector run %s sent this record after it was replaced, and offsets are missing before"
                  + " it, so compaction may have removed a newer record of its key. A skip"
                  + " continues; take a snapshot afterwards, and delete the rows that it lacks")
              .formatted(runId),
          accepted -> accepted.sequencer.runs.acceptedRunId = runId);
    }
    if (timestampAfterGapMillis > 0
        && !isKnown(runId)
        && !isReplaced(runId)
        && isTimeOrdered(runId)
        && parseStartMillis(runId) < timestampAfterGapMillis
        && mayBeCompactedSince.test(parseStartMillis(runId))) {
      throw new PartitionStoppedException(
          ("connector run %s sent records after run %s had started, and offsets are missing before"
                  + " them, so compaction may have removed newer records of their keys. A skip"
                  + " continues; take a snapshot afterwards, and delete the rows that it lacks")
              .formatted(newestRunId, runId),
          accepted -> accepted.sequencer.runs.timestampAfterGapMillis = 0);
    }
  }

  /** Requires that the record's run was recorded. */
  void recordTimestamp(String runId, long timestampMillis) {
    if (hasGap && runId.equals(newestRunId)) {
      timestampAfterGapMillis = Math.max(timestampAfterGapMillis, timestampMillis);
    }
  }

  String getNewestRunId() {
    return newestRunId;
  }

  boolean isReplaced(String runId) {
    if (runId.isEmpty() || newestRunId.isEmpty() || runId.equals(newestRunId)) {
      return false;
    }
    boolean timeOrdered = isTimeOrdered(runId) && isTimeOrdered(newestRunId);
    return timeOrdered ? runId.compareTo(newestRunId) < 0 : versionsByRunId.containsKey(runId);
  }

  boolean wasOvertaken(String runId) {
    return runId.equals(overtakenRunId);
  }

  boolean isKnown(String runId) {
    return runId.equals(newestRunId) || versionsByRunId.containsKey(runId);
  }

  /** Returns the version for the rows that a run sends after it was replaced. */
  long getReplacedVersion(String runId) {
    return versionsByRunId.getOrDefault(runId, 0L);
  }

  /** {@code version} is for the later rows of the newest run, if {@code runId} replaces it. */
  void recordRun(String runId, long version) {
    if (isReplaced(runId)) {
      return;
    }
    overlapStartMicros = null;
    if (!newestRunId.isEmpty() && !newestRunId.equals(runId)) {
      versionsByRunId.remove(newestRunId);
      versionsByRunId.put(newestRunId, version);
      if (versionsByRunId.size() > MAX_RUN_COUNT) {
        versionsByRunId.remove(versionsByRunId.keySet().iterator().next());
      }
    }
    selectNewestRun(runId);
  }

  void recordNewChange(String runId, long timeMicros) {
    if (!isReplaced(runId)) {
      return;
    }
    overtakenRunId = newestRunId;
    if (overlapStartMicros == null) {
      overlapStartMicros = timeMicros;
    } else if (timeMicros - overlapStartMicros > MAX_OVERLAP_MICROS) {
      overlapStartMicros = null;
      selectNewestRun(runId);
    }
  }
}
