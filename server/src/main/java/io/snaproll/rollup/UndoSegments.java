package io.snaproll.rollup;

import io.snaproll.rollup.UndoRuns.RecordConsumer;
import io.snaproll.runtime.ArrayFootprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The undo records from the first held snapshot up to {@code lastSnapshotId}, consolidated into
 * {@link UndoRuns}. No segment spans a held snapshot, so a reader of one needs the later segments
 * and nothing else. Between two held snapshots a cell has about one record. Immutable.
 *
 * @param segments in snapshot order
 * @param heldSnapshotIds the snapshots that the segments serve, ascending
 */
record UndoSegments(List<Segment> segments, long[] heldSnapshotIds, long lastSnapshotId) {
  static final UndoSegments NONE = new UndoSegments(List.of(), new long[0], Long.MIN_VALUE);

  /** A segment joins its predecessor at 1/4 of its length, so duplicates add at most a third. */
  private static final int MERGE_RATIO = 4;

  /**
   * The first record of each cell from {@code firstSnapshotId} on: of all cells that changed before
   * the next segment, and possibly of some that changed later.
   */
  record Segment(long firstSnapshotId, long[] run) {}

  @FunctionalInterface
  interface RecordSource {
    /** Returns the records of the snapshots after {@code afterId}, up to {@code lastId}. */
    long[] copyRecords(long afterId, long lastId);
  }

  /**
   * Passes the records after a snapshot if it is held, and returns the snapshot after which the
   * reader needs other records.
   */
  long scanRecords(
      long snapshotId, int stride, UndoRuns.Selection selection, RecordConsumer consumer) {
    if (snapshotId >= lastSnapshotId || Arrays.binarySearch(heldSnapshotIds, snapshotId) < 0) {
      return snapshotId;
    }
    for (Segment segment : segments) {
      if (segment.firstSnapshotId > snapshotId) {
        UndoRuns.scanRun(segment.run, stride, selection, consumer);
      }
    }
    return lastSnapshotId;
  }

  void scanAllRecords(int stride, RecordConsumer consumer) {
    for (Segment segment : segments) {
      for (int offset = 0; offset < segment.run.length; offset += stride) {
        UndoRuns.passRecord(segment.run, offset, consumer);
      }
    }
  }

  boolean hasRecordsAfter(long snapshotId) {
    return !segments.isEmpty() && segments.getLast().firstSnapshotId > snapshotId;
  }

  /**
   * Returns the segments that remain valid for {@code newHeldIds}, which is not empty. They end at
   * the first newly held snapshot, because a segment cannot be split, and not before the first held
   * one.
   */
  UndoSegments truncateFor(long[] newHeldIds) {
    long firstNewId =
        Arrays.stream(newHeldIds)
            .filter(id -> Arrays.binarySearch(heldSnapshotIds, id) < 0)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    long lastId = Math.max(newHeldIds[0], Math.min(lastSnapshotId, firstNewId));
    List<Segment> valid =
        segments.stream()
            .filter(
                segment ->
                    segment.firstSnapshotId > newHeldIds[0] && segment.firstSnapshotId <= lastId)
            .toList();
    return new UndoSegments(valid, newHeldIds, lastId);
  }

  /** Adds the records up to {@code throughId} to the result of {@link #truncateFor}. */
  UndoSegments extend(long throughId, int stride, RecordSource source) {
    List<Segment> extended = new ArrayList<>();
    int nextSegment = 0;
    for (int i = 0; i < heldSnapshotIds.length && heldSnapshotIds[i] < throughId; i++) {
      long endId =
          i + 1 < heldSnapshotIds.length ? Math.min(heldSnapshotIds[i + 1], throughId) : throughId;
      List<Segment> interval = new ArrayList<>();
      while (nextSegment < segments.size() && segments.get(nextSegment).firstSnapshotId <= endId) {
        pushSegment(interval, segments.get(nextSegment++), stride);
      }
      long afterId = Math.max(heldSnapshotIds[i], lastSnapshotId);
      if (afterId < endId) {
        long[] run = UndoRuns.createRun(source.copyRecords(afterId, endId), stride);
        pushSegment(interval, new Segment(afterId + 1, run), stride);
      }
      extended.addAll(interval);
    }
    return new UndoSegments(List.copyOf(extended), heldSnapshotIds, throughId);
  }

  UndoSegments mapRuns(UnaryOperator<long[]> mapping) {
    List<Segment> mapped =
        segments.stream()
            .map(old -> new Segment(old.firstSnapshotId, mapping.apply(old.run)))
            .toList();
    return new UndoSegments(mapped, heldSnapshotIds, lastSnapshotId);
  }

  long estimateSizeBytes() {
    return segments.stream()
        .mapToLong(segment -> ArrayFootprint.estimateBytes(segment.run.length, Long.BYTES))
        .sum();
  }

  private static void pushSegment(List<Segment> interval, Segment segment, int stride) {
    while (!interval.isEmpty()
        && (long) segment.run.length * MERGE_RATIO >= interval.getLast().run.length) {
      Segment older = interval.removeLast();
      segment =
          new Segment(older.firstSnapshotId, UndoRuns.mergeRuns(older.run, segment.run, stride));
    }
    if (segment.run.length > 0) {
      interval.add(segment);
    }
  }
}
