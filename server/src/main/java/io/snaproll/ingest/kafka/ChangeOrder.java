package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Relates a change to the latest change of its partition. A partition is in commit order, except
 * that a restarted connector replays a suffix of it. The consumer's thread owns it. The field names
 * are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class ChangeOrder {
  private static final int MAX_GTID_ORIGIN_COUNT = 8;
  private static final int MAX_FINGERPRINT_COUNT = 32;
  private static final int MAX_RECENT_GTID_COUNT = 64;

  /**
   * @param fingerprint a hash of the key and the row images, which is equal on every server
   * @param runId the connector run that sent it, or empty
   * @param serverId of the MySQL server that committed it
   */
  record Change(
      SourcePosition position,
      String operation,
      long keyHash,
      long fingerprint,
      String runId,
      @Nullable Long serverId) {}

  enum Relation {
    NEW,
    /** The latest change again, which ends a replay. */
    LATEST,
    EARLIER,
    /** In the latest MySQL transaction, whose positions depend on the server. */
    PROBABLY_EARLIER,
    /** In the latest MySQL transaction, before or after the latest change. */
    UNKNOWN,
    /** At an earlier position but a later time than the applied changes: in another log. */
    DIVERGED
  }

  private record Read(SourcePosition position, String runId) {}

  private @Nullable Change latest;

  /** The read with the highest position since the latest change. */
  private @Nullable Read latestRead;

  private Relation previousRelation = Relation.NEW;
  private long latestTimeMicros;
  private long highestCreateOffset;

  /** The highest GTID number of each origin, from the least to the most recent origin. */
  private Map<String, Long> gtidNumbers = new LinkedHashMap<>();

  private GtidBlocks gtidBlocks = new GtidBlocks();

  /** The last GTIDs of changes without a run id, which nothing else tells from reordered ones. */
  private List<String> recentGtids = new ArrayList<>();

  /** Of the last changes of the latest MySQL transaction. */
  private List<Long> fingerprints = new ArrayList<>();

  private long transactionStartOffset;
  private long transactionStartFingerprint;

  /**
   * The run that has repeated that transaction's first change at its position, from the same log.
   */
  private @Nullable String sameLogRunId;

  /** Whether a change of that transaction was UNKNOWN, so that a replay may have to correct it. */
  private boolean hasUnknownChange;

  /** Whether offsets are missing in that transaction, and after the latest change. */
  private boolean gapInTransaction;

  private boolean gapAfterLatest;

  void recordGap() {
    gapAfterLatest = true;
  }

  boolean hasGapAfterLatest() {
    return gapAfterLatest;
  }

  boolean hasUnknownChange() {
    return hasUnknownChange;
  }

  @Nullable Change findLatest() {
    return latest;
  }

  boolean isReplaying() {
    return previousRelation == Relation.EARLIER || previousRelation == Relation.PROBABLY_EARLIER;
  }

  boolean isLatestRun(String runId) {
    return latest != null && latest.runId.equals(runId);
  }

  /** Returns whether the run is known to have passed every change that was read. */
  boolean isCaughtUp(String runId) {
    return latest == null || (latest.runId.equals(runId) && !isReplaying());
  }

  boolean startsTransaction(SourcePosition position) {
    return latest == null || !position.sharesTransaction(latest.position);
  }

  Relation classifyChange(Change change) {
    if (latest == null) {
      return Relation.NEW;
    }
    if (change.position.database() != latest.position.database()) {
      return Relation.DIVERGED;
    }
    Relation relation;
    if (change.position.database() == SourcePosition.Database.POSTGRESQL) {
      relation = classifyInWal(change, latest);
    } else if (startsTransaction(change.position)) {
      relation = followsInBinlog(change, latest) ? Relation.NEW : classifyLowerGtid(change);
    } else {
      relation = classifyInBinlogTransaction(change, latest);
    }
    return relation == Relation.EARLIER && change.position.timeMicros() > latestTimeMicros
        ? Relation.DIVERGED
        : relation;
  }

  Relation classifySnapshot(SourcePosition snapshot) {
    if (latest == null || snapshot.computeVersion() >= latest.position.computeVersion()) {
      return Relation.NEW;
    }
    return snapshot.timeMicros() == 0 || snapshot.timeMicros() > latestTimeMicros
        ? Relation.DIVERGED
        : Relation.EARLIER;
  }

  /**
   * Returns NEW if a read's position follows every change and every other run's read, EARLIER if it
   * does not, and UNKNOWN if the positions may be of different servers. Times decide only for a
   * read that lacks a GTID.
   */
  Relation classifyRead(SourcePosition position, String runId) {
    SourcePosition last = findLastPosition();
    if (last == null) {
      return Relation.NEW;
    }
    long distance;
    if (position.database() != last.database()) {
      return Relation.UNKNOWN;
    } else if (position.database() == SourcePosition.Database.POSTGRESQL) {
      // The LSN of a blocking snapshot's signal may be above that of a later commit's change.
      distance =
          (position.segment() > 0 ? position.segment() : position.offset()) - last.computeVersion();
    } else if (!last.hasGtid()) {
      distance = position.computeVersion() - last.computeVersion();
      if (distance <= 0 && position.hasGtid()) {
        return Relation.UNKNOWN;
      }
    } else if (!position.hasGtid()) {
      return precedesLastPosition(position, 0) ? Relation.EARLIER : Relation.UNKNOWN;
    } else if (position.parseGtidOrigin().equals(last.parseGtidOrigin())) {
      distance = position.parseTransactionNumber() - last.parseTransactionNumber();
      if (gtidBlocks.leavesLatestBlock(position)) {
        return Relation.UNKNOWN;
      }
    } else {
      return isAboveGtids(position) ? Relation.UNKNOWN : Relation.EARLIER;
    }
    boolean continuesSnapshot =
        latestRead != null
            && latestRead.runId.equals(runId)
            && position.computeVersion() >= last.computeVersion();
    return distance > 0 || continuesSnapshot ? Relation.NEW : Relation.EARLIER;
  }

  private @Nullable SourcePosition findLastPosition() {
    return latestRead != null ? latestRead.position : latest != null ? latest.position : null;
  }

  /** Another server's log may have lower positions, so the source's time must be earlier too. */
  boolean precedesLastPosition(SourcePosition position, long minDistanceMicros) {
    SourcePosition last = findLastPosition();
    return last != null
        && position.computeVersion() < last.computeVersion()
        && position.timeMicros() > 0
        && position.timeMicros() + minDistanceMicros <= last.timeMicros();
  }

  /** Requires that {@link #classifyRead} returns NEW. */
  void recordRead(SourcePosition position, String runId) {
    latestRead = new Read(position, runId);
  }

  private boolean isAboveGtids(SourcePosition position) {
    return position.parseTransactionNumber()
        > gtidNumbers.getOrDefault(position.parseGtidOrigin(), -1L);
  }

  /** After a restart, the first transaction's previous commit may be unknown or out of date. */
  private Relation classifyInWal(Change change, Change latest) {
    SourcePosition position = change.position;
    SourcePosition last = latest.position;
    boolean follows;
    if (!position.sharesTransaction(last)) {
      follows =
          position.computeVersion() > last.computeVersion()
              || position.segment() > last.segment()
              || (position.segment() == last.segment()
                  && (last.segment() > 0 || position.timeMicros() > latestTimeMicros));
    } else if (position.offset() != last.offset()) {
      follows = position.offset() > last.offset();
    } else if (change.fingerprint == latest.fingerprint) {
      return Relation.LATEST;
    } else {
      follows = position.step() >= last.step();
    }
    return follows || isBlockedCreate(change, latest) ? Relation.NEW : Relation.EARLIER;
  }

  /**
   * PostgreSQL logs an insert before it waits for the transaction that deletes its key. No other
   * change has a lower LSN than an earlier change of its key.
   */
  private boolean isBlockedCreate(Change change, Change latest) {
    return !change.position.hasCommitOrder()
        && change.operation.equals("c")
        && latest.operation.equals("d")
        && change.keyHash == latest.keyHash
        && (change.position.offset() > highestCreateOffset
            || change.position.parseTransactionNumber() > latest.position.parseTransactionNumber());
  }

  /** A replica may log GTIDs out of order, so a position may also show that a change is new. */
  private boolean followsInBinlog(Change change, Change latest) {
    SourcePosition position = change.position;
    if (!position.hasGtid()) {
      return !position.isBefore(latest.position);
    }
    if (recentGtids.contains(position.transaction())) {
      return false;
    }
    return isAboveGtids(position)
        || (continuesRun(change, latest)
            && latest.position.isBefore(position)
            && position.segment() <= latest.position.segment() + 1);
  }

  /**
   * A group's unread transaction with an earlier time may also repeat a compacted record. The first
   * transaction of a second server may also be that of a restored backup.
   */
  private Relation classifyLowerGtid(Change change) {
    if (!gtidBlocks.isOutsideBlocks(change)) {
      return Relation.EARLIER;
    }
    return gtidBlocks.hasSeveralServers()
            && (change.position.timeMicros() > latestTimeMicros
                || gtidBlocks.continuesLatestBlock(change.position))
        ? Relation.NEW
        : Relation.DIVERGED;
  }

  private boolean continuesRun(Change change, Change latest) {
    return change.runId.equals(latest.runId)
        && (previousRelation == Relation.NEW || previousRelation == Relation.LATEST);
  }

  private Relation classifyInBinlogTransaction(Change change, Change latest) {
    SourcePosition position = change.position;
    SourcePosition last = latest.position;
    int index = fingerprints.indexOf(change.fingerprint);
    boolean sameFile = position.segment() == last.segment();
    if (change.fingerprint == latest.fingerprint && position.equals(last)) {
      return Relation.LATEST;
    }
    // The events of a compressed transaction share one offset, and each counts its rows from 0.
    if (continuesRun(change, latest)
        && sameFile
        && (last.isBefore(position)
            || (position.offset() == last.offset() && (index < 0 || !change.runId.isEmpty())))) {
      return Relation.NEW;
    }
    // Without run ids, only the file shows a failover: no transaction spans two.
    boolean sameRun = change.runId.equals(latest.runId) && sameFile;
    // Another run may resume after the latest change, with equal changes or at another server's
    // offsets. Rows are ordered within an offset only if the transaction is not compressed.
    boolean repeatsSameLog =
        !sameRun
            && sameFile
            && !hasUnknownChange
            && (change.runId.equals(sameLogRunId) || isTransactionStart(change))
            && position.offset() >= transactionStartOffset
            && last.offset() > transactionStartOffset
            && position.isBefore(last);
    if (change.fingerprint == latest.fingerprint
        && index == fingerprints.size() - 1
        && !repeatsSameLog) {
      return Relation.LATEST;
    }
    if (index >= 0 && sameRun) {
      return Relation.EARLIER;
    }
    if (index < 0 && !gapInTransaction && fingerprints.size() < MAX_FINGERPRINT_COUNT) {
      return Relation.NEW;
    }
    if (!sameRun) {
      return repeatsSameLog ? Relation.PROBABLY_EARLIER : Relation.UNKNOWN;
    }
    boolean inRange =
        position.offset() >= transactionStartOffset && position.offset() < last.offset();
    return (isReplaying() && !gapAfterLatest) || inRange
        ? Relation.PROBABLY_EARLIER
        : Relation.UNKNOWN;
  }

  private boolean isTransactionStart(Change change) {
    return change.position.offset() == transactionStartOffset
        && change.fingerprint == transactionStartFingerprint;
  }

  /** Records a gap and a row without a position, between which a replay may have ended. */
  void recordUnknownPosition() {
    if (isReplaying()) {
      previousRelation = Relation.UNKNOWN;
    }
  }

  void recordChange(Change change, Relation relation) {
    previousRelation = relation;
    SourcePosition position = change.position;
    hasUnknownChange |= relation == Relation.UNKNOWN;
    if (relation == Relation.PROBABLY_EARLIER && isTransactionStart(change)) {
      sameLogRunId = change.runId;
    }
    if (relation == Relation.LATEST) {
      // PostgreSQL's repeat may have an out-of-date previous commit; MySQL's, another server's
      // file.
      latest =
          new Change(
              position.database() == SourcePosition.Database.MYSQL
                  ? position
                  : requireNonNull(latest).position,
              change.operation,
              change.keyHash,
              change.fingerprint,
              change.runId,
              change.serverId);
    }
    if (relation != Relation.NEW) {
      return;
    }
    latestTimeMicros = Math.max(latestTimeMicros, position.timeMicros());
    if (position.database() == SourcePosition.Database.MYSQL) {
      recordBinlogChange(change);
    }
    if (latest == null || !position.isBefore(latest.position) || !isBlockedCreate(change, latest)) {
      latest = change;
    }
    gapAfterLatest = false;
    latestRead = null;
    if (change.operation.equals("c")) {
      highestCreateOffset = Math.max(highestCreateOffset, position.offset());
    }
  }

  private void recordBinlogChange(Change change) {
    SourcePosition position = change.position;
    if (startsTransaction(position)) {
      fingerprints.clear();
      gapInTransaction = false;
      transactionStartOffset = position.offset();
      transactionStartFingerprint = change.fingerprint;
      sameLogRunId = null;
      hasUnknownChange = false;
      if (position.hasGtid()) {
        if (change.runId.isEmpty()) {
          recordRecentGtid(position);
        }
        Long highest = gtidNumbers.remove(position.parseGtidOrigin());
        gtidBlocks.recordTransaction(change, highest);
        // Without a run id, a lower number may begin a replay, all of which must then be applied.
        long minNumber = highest == null || change.runId.isEmpty() ? 0 : highest;
        gtidNumbers.put(
            position.parseGtidOrigin(), Math.max(minNumber, position.parseTransactionNumber()));
        if (gtidNumbers.size() > MAX_GTID_ORIGIN_COUNT) {
          gtidNumbers.remove(gtidNumbers.keySet().iterator().next());
        }
      }
    } else if (fingerprints.size() == MAX_FINGERPRINT_COUNT) {
      fingerprints.removeFirst();
    }
    fingerprints.add(change.fingerprint);
    gapInTransaction |= gapAfterLatest;
  }

  /** A lower number may begin a replay, whose later transactions must then be applied again. */
  private void recordRecentGtid(SourcePosition position) {
    if (position.parseTransactionNumber()
        < gtidNumbers.getOrDefault(position.parseGtidOrigin(), 0L)) {
      recentGtids.clear();
    }
    recentGtids.add(position.transaction());
    if (recentGtids.size() > MAX_RECENT_GTID_COUNT) {
      recentGtids.removeFirst();
    }
  }
}
