package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import io.snaproll.ingest.kafka.ChangeOrder.Relation;
import io.snaproll.ingest.kafka.DeferredRows.Bounds;
import io.snaproll.ingest.kafka.DeferredRows.Kind;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when, and with which version, each row of a Debezium partition is written, so that no key
 * returns to an earlier state. A new change wins over all rows so far. An earlier change gets the
 * version of its position, or is dropped if it was certainly read. Every other row waits in {@link
 * DeferredRows}. The consumer's thread owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class RowSequencer {
  /** A transaction has its commit time before a snapshot can see it. */
  private static final long COMMIT_DURATION_MICROS = 1_000_000;

  /** A row without a usable position precedes its run's next change, and all of a later time. */
  record TimeBound(String runId, long timeMicros) {
    boolean mayFollow(Change change) {
      long changeMicros = change.position().timeMicros();
      return !change.runId().equals(runId) && changeMicros > 0 && changeMicros <= timeMicros;
    }
  }

  ChangeOrder order = new ChangeOrder();
  VersionSequence versions = new VersionSequence();
  private DeferredRows deferred = new DeferredRows();

  /** Whether offsets are missing before the latest change, since all keys were last current. */
  private boolean gapBeforeLatest;

  /** Changes below this version may have been skipped unread, with no later record of their key. */
  private long lostVersion;

  /** The range of the plain position versions of the changes that were skipped or invalid. */
  private long firstPassedVersion;

  private long lastPassedVersion;

  /** The replay's first change, in whose transaction the previous commit may be out of date. */
  private @Nullable Change replayStart;

  /** Of the rows that the changes may not have reached. */
  private @Nullable TimeBound timeBound;

  /** An operator has accepted that the current replay is applied in order. */
  private boolean replayAccepted;

  /** A snapshot of movable rows, which would lose to the changes that are still to be streamed. */
  private @Nullable SourcePosition unorderedSnapshot;

  boolean hasDeferredRows() {
    return deferred.hasRows();
  }

  /** Records that the partition lacks some offsets before the next record. */
  void recordGap() {
    order.recordGap();
  }

  /** Records that the gap before the next record may hold changes that nothing supersedes. */
  void recordLoss() {
    lostVersion = Long.MAX_VALUE;
  }

  /** Records a new change that was not applied, and that may be sent again with a correction. */
  void recordPassed(SourcePosition position) {
    long version = position.computeVersion();
    if (lastPassedVersion == 0 || version < lastPassedVersion) {
      firstPassedVersion = version;
    }
    lastPassedVersion = version;
  }

  /** Like {@link #recordPassed}, for a change somewhere between the latest and the next one. */
  void recordUnreadable() {
    Change latest = order.findLatest();
    if (latest != null && lastPassedVersion != Long.MAX_VALUE) {
      recordPassed(latest.position());
    }
    lastPassedVersion = Long.MAX_VALUE;
  }

  boolean mayBeUnread(SourcePosition position) {
    return gapBeforeLatest
        || (lostVersion > 0 && versions.findVersionBefore(position) < lostVersion);
  }

  void addNewChange(Change change, List<SourceRow> rows, ObjLongConsumer<SourceRow> output) {
    SourcePosition position = change.position();
    Change latest = order.findLatest();
    if (latest != null && order.isReplaying() && !order.hasGapAfterLatest()) {
      deferred.abandonReplay(latest.keyHash(), output);
    }
    deferred.recordKey(change.keyHash());
    SourcePosition snapshot = versions.findSnapshotPosition();
    boolean mayPrecedeRows = timeBound != null && timeBound.mayFollow(change);
    boolean behind = mayPrecedeRows || (snapshot != null && precedesSnapshot(position, snapshot));
    if (behind) {
      versions.recordChangeBeforeSnapshot();
    } else {
      versions.passSnapshot();
      timeBound = null;
    }
    long version = versions.advanceTo(position, order.startsTransaction(position));
    if (!behind) {
      deferred.reserveVersion(() -> versions.reserveVersion(version - 1));
    }
    for (SourceRow row : rows) {
      if (deferred.removeKey(row) && mayPrecedeRows) {
        deferred.addRow(row, Kind.PROBABLY_NEW, Bounds.UNKNOWN, null);
        continue;
      }
      output.accept(row, versions.assignVersion(version, row.deleted()));
      if (behind && snapshot != null) {
        boolean mayBeMissing =
            mayPrecedeRows
                || snapshot.timeMicros() - position.timeMicros() < COMMIT_DURATION_MICROS;
        Kind kind = mayBeMissing ? Kind.PROBABLY_NEW : Kind.PROBABLY_APPLIED;
        deferred.addRow(row, kind, Bounds.UNKNOWN, null);
      }
    }
    versions.finishChange(position);
    gapBeforeLatest |= order.hasGapAfterLatest();
    order.recordChange(change, Relation.NEW);
    lostVersion = lostVersion == Long.MAX_VALUE ? version : lostVersion;
    if (lastPassedVersion == Long.MAX_VALUE) {
      lastPassedVersion = position.computeVersion();
    }
    replayStart = null;
    replayAccepted = false;
    limitDeferredRows(0, output);
  }

  /** After a failover, the snapshot's position is in another server's log. */
  private boolean precedesSnapshot(SourcePosition position, SourcePosition snapshot) {
    Change latest = order.findLatest();
    return position.segment() > 0
        && position.computeVersion() < snapshot.computeVersion()
        && position.timeMicros() <= computeMaxTimeMicros(snapshot)
        && (latest == null || snapshot.timeMicros() > 0 || !position.isBefore(latest.position()));
  }

  /** MySQL's snapshots have whole seconds. */
  private static long computeMaxTimeMicros(SourcePosition snapshot) {
    long micros = snapshot.timeMicros();
    return micros > 0 && micros % 1_000_000 == 0 ? micros + 999_999 : micros;
  }

  /** Adds a change that is neither new nor diverged. */
  void addRepeatedChange(
      Change change,
      Relation relation,
      Supplier<List<SourceRow>> rows,
      ObjLongConsumer<SourceRow> output) {
    SourcePosition position = change.position();
    if (replayStart == null
        || !order.isReplaying()
        || !change.runId().equals(replayStart.runId())) {
      replayStart = change;
      versions.recordReplayStart();
    }
    order.recordChange(change, relation);
    if (relation == Relation.LATEST || relation == Relation.UNKNOWN) {
      deferred.recordKey(change.keyHash());
    }
    if (relation == Relation.UNKNOWN || relation == Relation.PROBABLY_EARLIER) {
      extendTimeBound(new TimeBound(change.runId(), position.timeMicros()));
    }
    boolean mayBeCorrection =
        position.computeVersion() >= firstPassedVersion
            && position.computeVersion() <= lastPassedVersion;
    boolean mayBeLate =
        mayBeCorrection || (!position.hasCommitOrder() && relation == Relation.EARLIER);
    boolean mayBeUnread = mayBeUnread(position) && position.segment() != SourcePosition.NO_SEQUENCE;
    Kind kind =
        switch (relation) {
          case UNKNOWN -> Kind.PROBABLY_NEW;
          case PROBABLY_EARLIER -> mayBeUnread ? Kind.REPEATED : Kind.PROBABLY_APPLIED;
          case LATEST -> null;
          default -> mayBeUnread && !mayBeCorrection ? Kind.REPEATED : null;
        };
    if (kind == null && !mayBeLate && !deferred.hasRows()) {
      return;
    }
    Long awaitedKeyHash =
        relation == Relation.EARLIER ? requireNonNull(order.findLatest()).keyHash() : null;
    boolean mayBeStale =
        position.database() == SourcePosition.Database.POSTGRESQL
            && position.sharesTransaction(replayStart.position());
    long versionAfter =
        mayBeStale || relation != Relation.EARLIER ? 0 : versions.findVersionAfter(position);
    for (SourceRow row : rows.get()) {
      long lateVersion = versions.findLateVersion(position, row.deleted());
      if (deferred.removeKey(row) || kind != null) {
        deferred.addRow(
            row,
            kind == null ? Kind.REPEATED : kind,
            new Bounds(lateVersion, versionAfter),
            awaitedKeyHash);
      } else if (mayBeLate) {
        output.accept(row, lateVersion);
      }
    }
    limitDeferredRows(mayBeStale ? 0 : versions.findVersionBefore(position), output);
  }

  /** Adds a tombstone without its delete, or a read of an incremental snapshot. */
  void addRowWithoutPosition(
      SourceRow row, long keyHash, TimeBound bound, ObjLongConsumer<SourceRow> output) {
    deferred.recordKey(keyHash);
    if (order.hasGapAfterLatest() || timeBound != null) {
      order.recordUnknownPosition();
      extendTimeBound(bound);
      deferred.addRow(row, Kind.PROBABLY_NEW, Bounds.UNKNOWN, null);
      limitDeferredRows(0, output);
    } else {
      addCurrentRow(row, output);
    }
  }

  /** Adds a snapshot's row, whose key may have a later change in another partition. */
  void addMovableSnapshotRow(SourceRow row, Change read, ObjLongConsumer<SourceRow> output) {
    unorderedSnapshot = order.findLatest() == null ? null : read.position();
    addCurrentRow(row, output);
  }

  /** Stops at a new change that may take a movable row back from its state in a snapshot. */
  void checkFollowsSnapshot(SourcePosition position) {
    if (unorderedSnapshot != null && precedesSnapshot(position, unorderedSnapshot)) {
      throw new PartitionStoppedException(
          ("the change at %s precedes a snapshot that was applied, and the record key is not the"
                  + " primary key. A skip continues, so rows may be at earlier states until %s")
              .formatted(position, unorderedSnapshot),
          accepted -> accepted.sequencer.unorderedSnapshot = null);
    }
    unorderedSnapshot = null;
  }

  private void addCurrentRow(SourceRow row, ObjLongConsumer<SourceRow> output) {
    deferred.removeKey(row);
    output.accept(row, versions.assignHighestVersion(row.deleted()));
  }

  void addSnapshotRow(SourceRow row, Change read, ObjLongConsumer<SourceRow> output) {
    deferred.recordKey(read.keyHash());
    deferred.removeKey(row);
    Change latest = order.findLatest();
    SourcePosition latestPosition = latest == null ? null : latest.position();
    // A later run may read another server's log, in which the snapshot's position means nothing.
    if (read.position().database() == SourcePosition.Database.MYSQL && !read.runId().isEmpty()) {
      extendTimeBound(new TimeBound(read.runId(), computeMaxTimeMicros(read.position())));
    }
    output.accept(row, versions.assignSnapshotVersion(read.position(), latestPosition));
  }

  private void extendTimeBound(TimeBound bound) {
    timeBound =
        timeBound == null
            ? bound
            : new TimeBound(timeBound.runId, Math.max(timeBound.timeMicros, bound.timeMicros));
  }

  /** Records that the partition has no further record yet. */
  void recordPartitionEnd(ObjLongConsumer<SourceRow> output) {
    deferred.recordPartitionEnd(versions, output);
    if (!order.isReplaying() && !deferred.hasRows()) {
      gapBeforeLatest = false;
    }
  }

  /** Records that the connector has sent nothing for a while, so its last rows are current. */
  void recordIdle(ObjLongConsumer<SourceRow> output) {
    recordPartitionEnd(output);
    boolean caughtUp = !order.isReplaying() && versions.findSnapshotPosition() == null;
    deferred.writeProvisionally(
        kind -> kind == Kind.PROBABLY_NEW || (caughtUp && kind == Kind.REPEATED), versions, output);
  }

  private void limitDeferredRows(long replayVersion, ObjLongConsumer<SourceRow> output) {
    ObjLongConsumer<SourceRow> earlyOutput =
        (row, version) -> {
          // A replay may still have to correct the row.
          gapBeforeLatest = true;
          output.accept(row, version);
        };
    if (!deferred.limitSize(
        versions, replayVersion, replayAccepted || !order.isReplaying(), earlyOutput)) {
      throw new PartitionStoppedException(
          "the connector repeats changes whose first records may have been removed, and too many"
              + " of them are in one transaction or from before a failover to be ordered. A skip"
              + " applies them in order, so rows may be at earlier states until the replay ends",
          accepted -> accepted.sequencer.replayAccepted = true);
    }
  }
}
