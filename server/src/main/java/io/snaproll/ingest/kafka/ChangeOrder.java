package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells a partition's new changes from those that a restarted connector repeats. A partition is in
 * commit order, except that a restart replays a suffix of it.
 *
 * <p>Dropping a new change is wrong forever, whereas applying a replay to its end is wrong only
 * until that end. So a change counts as repeated only if the records prove it, and every change is
 * compared with the last applied one, not with the highest: once a change of a replay is applied,
 * the rest of that replay is too. The consumer's thread owns it. The field names are part of the
 * lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class ChangeOrder {
  private static final int MAX_GTID_ORIGIN_COUNT = 8;

  enum Relation {
    NEW,
    REPEATED,
    /** At an earlier position but a later time than the applied changes: in another log. */
    DIVERGED
  }

  private @Nullable SourcePosition last;

  /** The first change in the transaction of {@link #last}; null once a replay has passed it. */
  private @Nullable SourcePosition transactionStart;

  private long latestTimeMicros;

  /** The last applied GTID number of each origin, from the least to the most recent origin. */
  private Map<String, Long> gtidNumbers = new LinkedHashMap<>();

  private Relation previousRelation = Relation.NEW;

  /** Compaction may have removed changes up to here, which then appear only in a replay. */
  private @Nullable SourcePosition incompleteUntil;

  private boolean gapAfterLast;

  ChangeOrder copy() {
    ChangeOrder copy = new ChangeOrder();
    copy.last = last;
    copy.transactionStart = transactionStart;
    copy.latestTimeMicros = latestTimeMicros;
    copy.gtidNumbers = new LinkedHashMap<>(gtidNumbers);
    copy.previousRelation = previousRelation;
    copy.incompleteUntil = incompleteUntil;
    copy.gapAfterLast = gapAfterLast;
    return copy;
  }

  @Nullable SourcePosition findLastPosition() {
    return last;
  }

  boolean isReplaying() {
    return previousRelation == Relation.REPEATED;
  }

  boolean isAtLastPosition(SourcePosition change) {
    return last != null
        && change.offset() == last.offset()
        && change.transaction().equals(last.transaction());
  }

  Relation classifyChange(SourcePosition change) {
    if (last == null) {
      return Relation.NEW;
    }
    if (change.database() != last.database()) {
      return Relation.DIVERGED;
    }
    if (change.database() == SourcePosition.Database.POSTGRESQL
        ? followsInWal(change, last)
        : followsInBinlog(change, last)) {
      return Relation.NEW;
    }
    if (change.timeMicros() > latestTimeMicros) {
      return Relation.DIVERGED;
    }
    return mayBeUnread(change) ? Relation.NEW : Relation.REPEATED;
  }

  /** A replay by GTID may come from another server's files. */
  private boolean mayBeUnread(SourcePosition change) {
    return incompleteUntil != null
        && (!incompleteUntil.isBefore(change)
            || (change.hasGtid() && change.timeMicros() <= incompleteUntil.timeMicros()));
  }

  Relation classifySnapshot(SourcePosition snapshot) {
    if (last == null || snapshot.computeVersion() >= last.computeVersion()) {
      return Relation.NEW;
    }
    return snapshot.timeMicros() == 0 || snapshot.timeMicros() > latestTimeMicros
        ? Relation.DIVERGED
        : Relation.REPEATED;
  }

  /** After a restart, the first transaction's previous commit may be unknown or out of date. */
  private boolean followsInWal(SourcePosition change, SourcePosition last) {
    boolean sameTransaction = change.transaction().equals(last.transaction());
    if (sameTransaction && (!last.transaction().isEmpty() || change.segment() == last.segment())) {
      return change.offset() == last.offset()
          ? change.step() >= last.step()
          : change.offset() > last.offset();
    }
    return change.computeVersion() > last.computeVersion()
        || change.segment() > last.segment()
        || (change.segment() == last.segment()
            && (last.segment() > 0 || change.timeMicros() > latestTimeMicros));
  }

  /**
   * Each server has its own files and offsets, and a replica may log GTIDs out of order, so either
   * one may show that a change is new.
   */
  private boolean followsInBinlog(SourcePosition change, SourcePosition last) {
    boolean replaying = isReplaying();
    // The events of a compressed transaction share one offset, and each counts its rows from 0.
    boolean sameEvent = change.segment() == last.segment() && change.offset() == last.offset();
    if (change.transaction().isEmpty()) {
      return !change.isBefore(last) || (sameEvent && !replaying);
    }
    if (change.transaction().equals(last.transaction())) {
      // Only a replay that passed the transaction's known start is in the same server's files.
      boolean sameLog =
          change.equals(transactionStart) ? replaying || !sameEvent : transactionStart == null;
      return !sameLog || change.segment() != last.segment() || !change.isBefore(last);
    }
    return change.parseGtidNumber() > gtidNumbers.getOrDefault(change.parseGtidOrigin(), -1L)
        || (!replaying && last.isBefore(change) && change.segment() <= last.segment() + 1);
  }

  void recordApplied(SourcePosition change) {
    if (last == null
        || transactionStart == null
        || change.segment() != last.segment()
        || !change.transaction().equals(last.transaction())) {
      transactionStart = change;
      if (change.hasGtid()) {
        gtidNumbers.remove(change.parseGtidOrigin());
        gtidNumbers.put(change.parseGtidOrigin(), change.parseGtidNumber());
        if (gtidNumbers.size() > MAX_GTID_ORIGIN_COUNT) {
          gtidNumbers.remove(gtidNumbers.keySet().iterator().next());
        }
      }
    }
    if (gapAfterLast) {
      incompleteUntil = change;
      gapAfterLast = false;
    }
    last = change;
    latestTimeMicros = Math.max(latestTimeMicros, change.timeMicros());
    previousRelation = Relation.NEW;
  }

  void recordRepeated(SourcePosition change) {
    previousRelation = Relation.REPEATED;
    if (change.equals(transactionStart)) {
      transactionStart = null;
    }
  }

  /** Records that the partition lacks some offsets before the next record. */
  void recordGap() {
    gapAfterLast = true;
  }

  /** Makes a replay of the changes so far apply again, since a later record may have undone one. */
  void expectReplay() {
    incompleteUntil = last;
  }
}
