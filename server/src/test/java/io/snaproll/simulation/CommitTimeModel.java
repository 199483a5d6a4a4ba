package io.snaproll.simulation;

import io.snaproll.lake.LogEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The commit times that journal/commit-clock.md specifies, computed from the log entries without
 * production code.
 */
final class CommitTimeModel {
  private static final long MAX_SLIP_MILLIS = 5_000;
  private static final long MIN_GAP_MILLIS = 1_000;
  private static final int MAX_GAP_COUNT = 32;

  /** By snapshot id, the recorded time and then the time after each correction. */
  private final List<List<Long>> timesMillis = new ArrayList<>();

  private final NavigableMap<Integer, Long> gapMillisBySnapshotId = new TreeMap<>();
  private long offsetMillis;

  CommitTimeModel(long createTimeMillis) {
    timesMillis.add(new ArrayList<>(List.of(createTimeMillis)));
    offsetMillis = createTimeMillis;
  }

  /** Returns the first snapshot whose time {@code entry} may have changed. */
  long addEntry(LogEntry entry) {
    int entryId = timesMillis.size();
    timesMillis.add(new ArrayList<>(List.of(entry.commitTimeMillis())));
    long stepMillis = entry.commitTimeMillis() - entry.logTimeMillis() - offsetMillis;
    offsetMillis += stepMillis;
    if (stepMillis >= MIN_GAP_MILLIS) {
      gapMillisBySnapshotId.put(entryId, stepMillis);
    }
    if (gapMillisBySnapshotId.size() > MAX_GAP_COUNT) {
      gapMillisBySnapshotId.values().remove(Collections.min(gapMillisBySnapshotId.values()));
    }
    if (stepMillis >= -MAX_SLIP_MILLIS) {
      return entryId;
    }
    applyCorrection(entryId, -stepMillis);
    return 0;
  }

  long getTimeMillis(long snapshotId) {
    return timesMillis.get((int) snapshotId).getLast();
  }

  boolean hadTime(long snapshotId, long timeMillis) {
    return timesMillis.get((int) snapshotId).contains(timeMillis);
  }

  private void applyCorrection(int entryId, long totalMillis) {
    long[] corrected = LongStream.rangeClosed(0, entryId).map(this::getTimeMillis).toArray();
    long remainingMillis = totalMillis;
    for (Map.Entry<Integer, Long> gap : gapMillisBySnapshotId.descendingMap().entrySet()) {
      long removedMillis = Math.min(remainingMillis, gap.getValue());
      remainingMillis -= removedMillis;
      gap.setValue(gap.getValue() - removedMillis);
      for (int id = gap.getKey(); id < entryId; id++) {
        corrected[id] -= removedMillis;
      }
    }
    for (int id = entryId - 1; id >= 0; id--) {
      corrected[id] = Math.min(corrected[id], corrected[id + 1]);
      timesMillis.get(id).add(corrected[id]);
    }
  }
}
