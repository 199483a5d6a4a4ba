package io.snaproll.lake;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Snapshots at which some tables equal no state of their source, and so are not readable.
 *
 * @param endSnapshotId the first snapshot after the gap, or {@link #OPEN}
 * @param firstViewId views below it are unaffected, because they predate the incomplete column
 * @param followsPosition whether the tables equal a state of the source just before the gap
 * @param firstPartSnapshotId the first part of the copy or transactions that end the gap, or {@link
 *     #NO_PART}. The database had reached their state before that snapshot.
 */
public record SourceGap(
    String sourceName,
    List<Integer> tableIds,
    Kind kind,
    long firstSnapshotId,
    long endSnapshotId,
    int firstViewId,
    boolean followsPosition,
    long firstPartSnapshotId) {
  public static final long OPEN = Long.MAX_VALUE;
  static final long NO_PART = Long.MAX_VALUE;

  /** What ends a gap. */
  public enum Kind {
    /** The next position of its source. */
    OWNED,
    /** Its source was dropped after a part. Only the copy of another source ends it. */
    ABANDONED
  }

  static SourceGap createOwned(
      SourceTables tables, long entryId, int firstViewId, boolean followsPosition) {
    return new SourceGap(
        tables.name(),
        tables.tableIds(),
        Kind.OWNED,
        entryId,
        OPEN,
        firstViewId,
        followsPosition,
        NO_PART);
  }

  static SourceGap createAbandoned(String sourceName, int tableId, long entryId) {
    return new SourceGap(
        sourceName, List.of(tableId), Kind.ABANDONED, entryId, OPEN, 0, false, NO_PART);
  }

  public boolean hasEnded() {
    return endSnapshotId != OPEN;
  }

  /**
   * Returns whether {@code snapshotId} is in the gap, and the tables end it with a state that the
   * database had before that snapshot.
   */
  public boolean endsWithStateBefore(long snapshotId) {
    return kind == Kind.OWNED
        && hasEnded()
        && contains(snapshotId)
        && firstPartSnapshotId <= snapshotId;
  }

  /** Returns the name of the tag at the end of the gap that a daily tag in it gets. */
  public String formatCompanionName(String tagName) {
    return tagName + "." + sourceName;
  }

  /** An open gap contains {@code Long.MAX_VALUE} too, which stands for the newest snapshot. */
  boolean contains(long snapshotId) {
    return firstSnapshotId <= snapshotId && (snapshotId < endSnapshotId || !hasEnded());
  }

  boolean affects(List<Integer> readTableIds, int viewId) {
    return viewId >= firstViewId && !Collections.disjoint(tableIds, readTableIds);
  }

  SourceGap withEnd(long entryId) {
    return new SourceGap(
        sourceName,
        tableIds,
        kind,
        firstSnapshotId,
        entryId,
        firstViewId,
        followsPosition,
        firstPartSnapshotId);
  }

  SourceGap withFirstPart(long entryId) {
    return new SourceGap(
        sourceName,
        tableIds,
        kind,
        firstSnapshotId,
        endSnapshotId,
        firstViewId,
        followsPosition,
        entryId);
  }

  /** Returns a gap that covers this one, {@code next} and the snapshots between them. */
  SourceGap mergeWith(SourceGap next) {
    return new SourceGap(
        next.sourceName,
        Stream.concat(tableIds.stream(), next.tableIds.stream()).distinct().toList(),
        Kind.OWNED,
        firstSnapshotId,
        Math.max(endSnapshotId, next.endSnapshotId),
        Math.min(firstViewId, next.firstViewId),
        false,
        NO_PART);
  }

  /** Returns why {@code subject}, such as {@code view=revenue}, cannot be read in this gap. */
  public String describeRefusal(String subject) {
    if (hasEnded()) {
      return "%s cannot be read at snapshots %d to %d, which may have only a part of a copy or transaction of source %s; read a snapshot outside them"
          .formatted(subject, firstSnapshotId, endSnapshotId - 1, sourceName);
    }
    return switch (kind) {
      case OWNED ->
          "%s is incomplete since snapshot %d, until source %s has written a copy or a large transaction; GET /v1/sources reports its progress"
              .formatted(subject, firstSnapshotId, sourceName);
      case ABANDONED ->
          "%s is incomplete, because source %s was dropped after a part of a copy or transaction; let another source complete a copy, or use a new table"
              .formatted(subject, sourceName);
    };
  }
}
