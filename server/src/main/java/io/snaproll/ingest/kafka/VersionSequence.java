package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a partition's versions. A new change wins over all earlier ones, and its version is at
 * least that of its position. So a row with a version just below a position's loses to every change
 * of its key from that position on: the merge compares positions key by key. The consumer's thread
 * owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class VersionSequence {
  /** No transaction has fewer bytes of binlog, so these versions do not overtake the positions. */
  private static final long VERSIONS_PER_GTID = 128;

  /** Leaves versions for the changes before a snapshot that another server has taken. */
  private static final long MIN_GTID_SNAPSHOT_DISTANCE = VERSIONS_PER_GTID << 20;

  /**
   * The version of GTID number 0 in a topic of several partitions, so that they agree on a
   * transaction's version. It is above the positions of the first million binlog files.
   */
  private static final long SHARED_GTID_BASE_VERSION = 1L << 60;

  /** Every WAL record and binlog event is longer. */
  private static final long MIN_EVENT_BYTES = 18;

  /** How a position becomes a version; see {@link SourcePosition}. It never returns to PLAIN. */
  private enum Scale {
    PLAIN,
    FINE
  }

  /** Consecutive GTIDs, whose versions are the same from whichever server they are sent. */
  private record GtidRange(String origin, long firstNumber, long lastNumber, long baseVersion) {}

  /** A snapshot whose position the changes have not reached, and the version of its rows. */
  private record Snapshot(SourcePosition position, long version) {}

  private Scale scale = Scale.PLAIN;

  /** The lowest versions with which an upsert, and a delete, win over all new changes so far. */
  private long nextVersion;

  private long nextDeleteVersion;

  /** The highest version that release 1 or another partition has assigned, by another rule. */
  private long inheritedVersion;

  /** The version of the snapshot that preceded all changes. */
  private long initialVersion;

  /** Up to this version, a row may have a higher version than a later position. */
  private long unorderedVersion;

  /** By how much reads have raised {@link #nextVersion} since the latest change. */
  private long readDistance;

  /** Of the position of the last such read; the rows of a snapshot's chunk share it. */
  private long readPositionVersion;

  private long earlyVersion;
  private boolean sharesGtidBase;
  private @Nullable GtidRange gtids;
  private @Nullable Snapshot snapshot;

  void inheritVersion(long highestVersion) {
    inheritedVersion = Math.max(inheritedVersion, highestVersion);
    raiseVersions(highestVersion + 1);
  }

  boolean hasFineScale() {
    return scale == Scale.FINE;
  }

  void selectFineScale() {
    scale = Scale.FINE;
  }

  /** Returns by how much the next version exceeds that of {@code position}. */
  long computeLead(SourcePosition position) {
    return nextVersion - computePositionVersion(position);
  }

  /** Like {@link #computeLead}, as it was before the reads that follow the latest change. */
  long computeLeadBeforeReads(SourcePosition position) {
    return computeLead(position) - readDistance;
  }

  long getHighestVersion() {
    return Math.max(nextVersion, snapshot == null ? 0 : snapshot.version);
  }

  /** Returns a version that loses to all later rows, and to all changes unless {@code caughtUp}. */
  long findPastVersion(boolean caughtUp) {
    return Math.max(initialVersion, caughtUp ? nextVersion - readDistance - 1 : 0);
  }

  void recordPartitionCount(int partitionCount) {
    if (partitionCount > 1 && !sharesGtidBase) {
      sharesGtidBase = true;
      gtids = null;
    }
  }

  /** Returns the version that every partition gives to a new change, unless it is ahead of that. */
  long computeSharedVersion(SourcePosition position) {
    return sharesGtidBase && scale == Scale.PLAIN && position.hasGtid()
        ? Math.addExact(SHARED_GTID_BASE_VERSION, computeGtidOffset(position))
        : computePositionVersion(position);
  }

  private static long computeGtidOffset(SourcePosition position) {
    return Math.multiplyExact(position.parseTransactionNumber(), VERSIONS_PER_GTID);
  }

  /** Returns the lowest version for a new change. */
  long advanceTo(SourcePosition position, boolean startsTransaction) {
    long version = computeSharedVersion(position);
    if (scale != Scale.PLAIN || !position.hasGtid()) {
      gtids = null;
      // Also below the earlier positions, a transaction wins over an operator's delete of its row.
      return startsTransaction && version < nextVersion && scale == Scale.PLAIN
          ? nextVersion + 2
          : version;
    }
    String origin = position.parseGtidOrigin();
    long number = position.parseTransactionNumber();
    long offset = computeGtidOffset(position);
    boolean mayPrecedeSnapshot =
        snapshot != null && !(sharesGtidBase && snapshot.position.hasGtid());
    long baseVersion = Math.max(nextVersion + 1, mayPrecedeSnapshot ? 0 : version) - offset;
    if (gtids == null
        || !gtids.origin.equals(origin)
        || (baseVersion == SHARED_GTID_BASE_VERSION && baseVersion != gtids.baseVersion)) {
      gtids = new GtidRange(origin, startsTransaction ? number : number + 1, number, baseVersion);
    } else if (number < gtids.lastNumber) {
      long firstNumber = Math.max(gtids.firstNumber, gtids.lastNumber + 1);
      gtids = new GtidRange(origin, firstNumber, number, baseVersion);
    } else {
      gtids = new GtidRange(origin, gtids.firstNumber, number, gtids.baseVersion);
    }
    return Math.addExact(gtids.baseVersion, offset);
  }

  /**
   * Records a new read, which must win over the earlier changes of its key in any partition, and
   * over an operator's delete of their rows.
   */
  void advanceToRead(SourcePosition position) {
    long version =
        (hasFineScale() ? position.computeFirstFineVersion() : computeSharedVersion(position)) - 1;
    if (version == readPositionVersion) {
      return;
    }
    readPositionVersion = version;
    if (!hasFineScale()) {
      // A lone partition counts GTIDs from a base of its own, which no binlog position is related
      // to.
      version = Math.max(getHighestVersion() + 2, gtids != null && !sharesGtidBase ? 0 : version);
    }
    raiseVersionsForRead(version);
  }

  void raiseVersionsForRead(long version) {
    readDistance += Math.max(0, version - nextVersion);
    raiseVersions(version);
  }

  /** Records that the rows of a new change have their versions. */
  void finishChange(SourcePosition position) {
    readDistance = 0;
    if (scale == Scale.PLAIN
        ? nextVersion > findVersionAfter(position)
        : computeLead(position) > 1) {
      recordUnordered(nextVersion);
    }
  }

  /** Between equal versions a delete wins, and otherwise the later event. */
  long assignVersion(long minVersion, boolean deleted) {
    nextDeleteVersion = Math.max(minVersion, deleted ? nextDeleteVersion : nextVersion);
    nextVersion = deleted ? Math.incrementExact(nextDeleteVersion) : nextDeleteVersion;
    return nextDeleteVersion;
  }

  /** Returns a version that wins over all rows so far, those of a snapshot included. */
  long assignHighestVersion(boolean deleted) {
    if (snapshot == null) {
      return assignVersion(0, deleted);
    }
    long version = Math.max(snapshot.version, nextVersion);
    snapshot = new Snapshot(snapshot.position, deleted ? version + 1 : version);
    return version;
  }

  /** Like {@link #assignVersion}, for upserts and deletes of distinct keys. */
  long reserveVersion(long minVersion) {
    return assignVersion(assignVersion(minVersion, false), true);
  }

  /** {@code latest} is the position of the partition's latest change. */
  long assignSnapshotVersion(SourcePosition position, @Nullable SourcePosition latest) {
    // A snapshot with a GTID has the position of the paused stream, which no new change precedes.
    long distance =
        latest == null || position.hasGtid()
            ? 0
            : Math.max(
                position.computeVersion() - latest.computeVersion(),
                gtids == null ? 0 : MIN_GTID_SNAPSHOT_DISTANCE);
    long version =
        Math.max(
            position.hasGtid() ? computeSharedVersion(position) : position.computeVersion(),
            Math.addExact(nextVersion, Math.max(0, distance - readDistance)));
    snapshot =
        new Snapshot(position, snapshot == null ? version : Math.max(version, snapshot.version));
    if (latest == null && inheritedVersion == 0) {
      initialVersion = snapshot.version;
    }
    return snapshot.version;
  }

  /** Returns the position of a snapshot that may hold changes which are still to come. */
  @Nullable SourcePosition findSnapshotPosition() {
    return snapshot == null ? null : snapshot.position;
  }

  /** Records a change that the snapshot holds, which therefore did not precede all changes. */
  void recordChangeBeforeSnapshot() {
    initialVersion = 0;
    recordUnordered(snapshot == null ? 0 : snapshot.version);
  }

  void passSnapshot() {
    if (snapshot != null) {
      raiseVersions(snapshot.version + 1);
      snapshot = null;
      gtids = null;
    }
  }

  /** Returns a version that loses to the changes at and after {@code position}. */
  long findVersionBefore(SourcePosition position) {
    if (scale == Scale.PLAIN && (position.hasGtid() || gtids != null)) {
      long number = position.parseTransactionNumber();
      return gtids != null
              && gtids.origin.equals(position.parseGtidOrigin())
              && number >= gtids.firstNumber
          ? gtids.baseVersion + number * VERSIONS_PER_GTID - 1
          : 0;
    }
    if (position.computeEventOffset() <= inheritedVersion) {
      return 0;
    }
    if (scale == Scale.PLAIN) {
      return position.computeVersion() - position.step() / 2 - 1;
    }
    // The row's index does not order the changes of a compressed MySQL transaction.
    return position.database() == SourcePosition.Database.MYSQL
        ? position.computeFirstFineVersion() - 1
        : position.computeFineVersion() - 1;
  }

  /** Returns a version that wins over the changes that share the version of {@code position}. */
  long findVersionAfter(SourcePosition position) {
    long version = findVersionBefore(position);
    if (version == 0 || scale == Scale.FINE) {
      return 0;
    }
    return version
        + (position.hasGtid() ? VERSIONS_PER_GTID - 1 : position.step() / 2 + MIN_EVENT_BYTES);
  }

  /** Returns the version of a change that arrives after later ones. */
  long findLateVersion(SourcePosition position, boolean deleted) {
    // Of the changes of one key at one LSN, the upsert is the last.
    boolean isLast = position.segment() == SourcePosition.NO_SEQUENCE && !deleted;
    return Math.max(initialVersion, findVersionBefore(position) + (isLast ? 1 : 0));
  }

  /** Returns whether {@code version} wins over the rows of all earlier positions. */
  boolean isOrdered(long version) {
    return version > unorderedVersion;
  }

  /** Records a row that was written before the partition's end showed that it is current. */
  void recordEarlyWrite(long version) {
    earlyVersion = Math.max(earlyVersion, version);
  }

  void recordReplayStart() {
    recordUnordered(earlyVersion);
  }

  void recordUnordered(long version) {
    unorderedVersion = Math.max(unorderedVersion, version);
  }

  void raiseVersions(long version) {
    nextVersion = Math.max(nextVersion, version);
    nextDeleteVersion = Math.max(nextDeleteVersion, version);
  }

  private long computePositionVersion(SourcePosition position) {
    return scale == Scale.FINE ? position.computeFineVersion() : position.computeVersion();
  }
}
