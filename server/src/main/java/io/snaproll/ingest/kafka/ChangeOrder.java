package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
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
  private static final int MAX_UNRESOLVED_KEY_COUNT = 16;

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

  /** The key hash of the change at {@link #incompleteUntil}, unless that may have been undone. */
  private @Nullable Long incompleteUntilKeyHash;

  /** The last change before the first gap, if no change up to it can be missing or undone. */
  private @Nullable SourcePosition completeUntil;

  private long completeUntilKeyHash;
  private long lastKeyHash;

  /** The key hash of a tombstone after {@link #last}, which may be part of a replay. */
  private @Nullable Long undoneKeyHash;

  /** Those of tombstones before a gap, which may hide the rest of their replay. */
  private SortedSet<Long> unresolvedKeyHashes = new TreeSet<>();

  private boolean gapAfterLast;

  /** Changes up to here may have been skipped unread, with no later record of their key. */
  private @Nullable SourcePosition lostUntil;

  private boolean lossAfterLast;

  ChangeOrder copy() {
    ChangeOrder copy = new ChangeOrder();
    copy.last = last;
    copy.transactionStart = transactionStart;
    copy.latestTimeMicros = latestTimeMicros;
    copy.gtidNumbers = new LinkedHashMap<>(gtidNumbers);
    copy.previousRelation = previousRelation;
    copy.incompleteUntil = incompleteUntil;
    copy.incompleteUntilKeyHash = incompleteUntilKeyHash;
    copy.completeUntil = completeUntil;
    copy.completeUntilKeyHash = completeUntilKeyHash;
    copy.lastKeyHash = lastKeyHash;
    copy.undoneKeyHash = undoneKeyHash;
    copy.unresolvedKeyHashes = new TreeSet<>(unresolvedKeyHashes);
    copy.gapAfterLast = gapAfterLast;
    copy.lostUntil = lostUntil;
    copy.lossAfterLast = lossAfterLast;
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

  Relation classifyChange(SourcePosition change, long keyHash) {
    if (last == null) {
      return Relation.NEW;
    }
    if (change.database() != last.database()) {
      return Relation.DIVERGED;
    }
    if (followsInLog(change, last)) {
      return Relation.NEW;
    }
    if (change.timeMicros() > latestTimeMicros) {
      return Relation.DIVERGED;
    }
    return mayBeUndone(change, keyHash) || (mayBeUnread(change) && !isOutsideGaps(change, keyHash))
        ? Relation.NEW
        : Relation.REPEATED;
  }

  private boolean mayBeUndone(SourcePosition change, long keyHash) {
    return Objects.equals(undoneKeyHash, keyHash)
        || (unresolvedKeyHashes.contains(keyHash) && (gapAfterLast || mayBeUnread(change)));
  }

  /** Several changes can share a position, so at either bound the key must match too. */
  private boolean isOutsideGaps(SourcePosition change, long keyHash) {
    return precedesFirstGap(change)
        || (change.equals(completeUntil) && keyHash == completeUntilKeyHash)
        || (change.equals(incompleteUntil) && Objects.equals(incompleteUntilKeyHash, keyHash));
  }

  private boolean precedesFirstGap(SourcePosition change) {
    SourcePosition bound = completeUntil;
    if (bound == null || !change.isBefore(bound) || change.timeMicros() > bound.timeMicros()) {
      return false;
    }
    if (change.database() == SourcePosition.Database.POSTGRESQL) {
      return !followsInWal(change, bound);
    }
    return change.hasGtid()
        ? change.parseGtidOrigin().equals(bound.parseGtidOrigin())
            && change.parseGtidNumber() < bound.parseGtidNumber()
        : change.segment() != bound.segment() || change.offset() != bound.offset();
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

  private boolean followsInLog(SourcePosition change, SourcePosition last) {
    return change.database() == SourcePosition.Database.POSTGRESQL
        ? followsInWal(change, last)
        : followsInBinlog(change, last);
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

  void recordApplied(SourcePosition change, long keyHash) {
    if (gapAfterLast && incompleteUntil == null) {
      completeUntil = last;
      completeUntilKeyHash = lastKeyHash;
    }
    if (last != null && (!followsInLog(change, last) || precedesFirstGap(change))) {
      clearGapBounds();
    }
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
      incompleteUntilKeyHash = keyHash;
      gapAfterLast = false;
    }
    if (lossAfterLast) {
      lostUntil = change;
      lossAfterLast = false;
    }
    last = change;
    lastKeyHash = keyHash;
    undoneKeyHash = null;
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
    if (undoneKeyHash != null) {
      unresolvedKeyHashes.add(undoneKeyHash);
    }
    if (unresolvedKeyHashes.size() > MAX_UNRESOLVED_KEY_COUNT) {
      unresolvedKeyHashes.clear();
      expectReplay();
    }
  }

  /** Records that the gap before the next record may hold changes that nothing supersedes. */
  void recordLoss() {
    lossAfterLast = true;
  }

  /**
   * Records that the partition has no further record yet. Compaction keeps each key's latest
   * record, so the gaps so far hid no current state, unless a replay is unfinished.
   */
  void recordPartitionEnd() {
    boolean expectsReplay = Objects.equals(last, incompleteUntil) && incompleteUntilKeyHash == null;
    if (isReplaying() || undoneKeyHash != null || expectsReplay || lossAfterLast) {
      return;
    }
    if (!Objects.equals(incompleteUntil, lostUntil)) {
      incompleteUntil = lostUntil;
      incompleteUntilKeyHash = null;
    }
    if (lostUntil == null) {
      completeUntil = null;
    }
    unresolvedKeyHashes.clear();
  }

  /** Makes a replay apply from its first change of the key that a tombstone has just deleted. */
  void expectReplayOfKey(long keyHash) {
    if (undoneKeyHash != null && undoneKeyHash != keyHash) {
      recordGap();
    }
    undoneKeyHash = keyHash;
  }

  /** Makes a replay of the changes so far apply again, since a later record may have undone one. */
  void expectReplay() {
    incompleteUntil = last;
    clearGapBounds();
  }

  private void clearGapBounds() {
    completeUntil = null;
    incompleteUntilKeyHash = null;
  }
}
