package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import io.snaproll.ingest.kafka.ChangeOrder.Relation;
import io.snaproll.ingest.kafka.DeferredRows.Bounds;
import io.snaproll.ingest.kafka.DeferredRows.Kind;
import io.snaproll.ingest.kafka.DeferredRows.Limits;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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

  /** PostgreSQL reports the start of a snapshot's transaction, which precedes its first read. */
  private static final long SNAPSHOT_START_MICROS = 250_000;

  /** A row without a usable position precedes its run's next change, and all of a later time. */
  record TimeBound(String runId, long timeMicros) {
    boolean mayFollow(Change change) {
      long changeMicros = change.position().timeMicros();
      return !change.runId().equals(runId) && changeMicros > 0 && changeMicros <= timeMicros;
    }
  }

  ChangeOrder order = new ChangeOrder();
  VersionSequence versions = new VersionSequence();
  ConnectorRuns runs = new ConnectorRuns();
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

  /** Whether a deferred row may have replaced a row of the latest change in the lake. */
  private boolean mayHaveReplacedLatest;

  /** A snapshot of movable rows, which would lose to the changes that are still to be streamed. */
  private @Nullable SourcePosition unorderedSnapshot;

  /** A blocking snapshot may hold the changes up to this time, whatever their positions; or 0. */
  private long snapshotTimeMicros;

  /** The connector's time of that snapshot's first read, if its query began later than that. */
  private long firstReadTimeMicros;

  /** That snapshot has the paused stream's position, so its version does not pass the changes. */
  private boolean snapshotHasStreamPosition;

  /** Depends on the node's options, so it is not stored. */
  transient Limits limits = Limits.computeShare(1);

  boolean hasDeferredRows() {
    return deferred.hasRows();
  }

  /**
   * Returns the time of the latest change or snapshot, or 0; it ignores one after {@code
   * nowMillis}.
   */
  long findSourceTimeMillis(long nowMillis) {
    Change latest = order.findLatest();
    return Stream.of(latest == null ? null : latest.position(), versions.findSnapshotPosition())
        .filter(Objects::nonNull)
        .mapToLong(position -> position.timeMicros() / 1000)
        .filter(timeMillis -> timeMillis <= nowMillis)
        .max()
        .orElse(0);
  }

  List<SourceRow> listDeferredRows() {
    return deferred.listRows();
  }

  /** Returns whether {@code replacement} has changed one of the upserts. */
  boolean replaceDeferredRows(UnaryOperator<SourceRow> replacement) {
    return deferred.replaceUpserts(replacement);
  }

  void removeDeferredRow(SourceRow row) {
    deferred.removeKey(row);
  }

  /** Records a truncate. Only the repeats among the rows are known to precede a repeated one. */
  void discardDeferredRows(boolean isNewTruncate) {
    deferred.discardRows(
        (kind, row) ->
            !row.deleted()
                && (isNewTruncate || kind == Kind.REPEATED || kind == Kind.PROBABLY_APPLIED));
  }

  void recordRun(String runId) {
    runs.recordRun(runId, versions.findPastVersion(order.isCaughtUp(runs.getNewestRunId())));
  }

  /** Records that the partition lacks some offsets before the next record. */
  void recordGap() {
    order.recordGap();
    runs.recordGap();
    deferred.recordGap();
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

  /** The deferred rows must lose to the changes that their keys get in another partition. */
  void recordLayoutChange() {
    // The rest of the replay will have the earlier layout, and be dropped.
    if (order.isReplaying()) {
      deferred.discardRows(
          (kind, _) -> kind == Kind.PROBABLY_APPLIED || (kind == Kind.REPEATED && isGapless()));
    }
    deferred.reserveVersion(
        () -> Math.max(versions.assignHighestVersion(false), versions.assignHighestVersion(true)));
  }

  /** Returns whether every record so far was read, and written unless it was a repeat. */
  boolean isGapless() {
    return !gapBeforeLatest && !order.hasGapAfterLatest();
  }

  boolean mayHaveReplacedLatest() {
    return mayHaveReplacedLatest;
  }

  boolean mayBeUnread(SourcePosition position) {
    return gapBeforeLatest
        || (lostVersion > 0 && versions.findVersionBefore(position) < lostVersion);
  }

  /** With {@code updatesRow}, the change is an update whose key had a row. */
  void addNewChange(
      Change change, boolean updatesRow, List<SourceRow> rows, ObjLongConsumer<SourceRow> output) {
    SourcePosition position = change.position();
    Change latest = order.findLatest();
    runs.recordNewChange(change.runId(), position.timeMicros());
    // A replaced run that is ahead shows nothing about the rows that the newest run has sent.
    boolean replaced = runs.isReplaced(change.runId());
    if (replaced) {
      deferred.awaitKey(change.keyHash());
    } else {
      if (latest != null && order.isReplaying() && !order.hasGapAfterLatest()) {
        deferred.abandonReplay(latest.keyHash(), output);
      }
      deferred.recordKey(change.keyHash());
    }
    SourcePosition snapshot = versions.findSnapshotPosition();
    boolean mayPrecedeRows = timeBound != null && timeBound.mayFollow(change);
    boolean precedesPosition = snapshot != null && precedesSnapshot(position, snapshot);
    boolean precedesTime =
        (!precedesPosition || snapshotHasStreamPosition)
            && position.timeMicros() > 0
            && snapshotTimeMicros > 0
            && position.timeMicros() <= Math.max(snapshotTimeMicros, firstReadTimeMicros);
    boolean behind = mayPrecedeRows || precedesPosition || precedesTime;
    if (behind) {
      versions.recordChangeBeforeSnapshot();
    } else {
      versions.passSnapshot();
      timeBound = null;
      snapshotTimeMicros = 0;
    }
    long version = versions.advanceTo(position, order.startsTransaction(position));
    if (!behind && !replaced) {
      // Changes in the gap may be repeated; otherwise the rows directly follow the latest change.
      long minVersion = order.hasGapAfterLatest() && !versions.hasFineScale() ? version - 1 : 0;
      deferred.reserveVersion(() -> versions.reserveVersion(minVersion));
    }
    for (SourceRow row : rows) {
      long rowVersion = versions.assignVersion(version, row.deleted());
      boolean precedesTombstone = mayPrecedeRows && updatesRow && deferred.isAbsent(row);
      if ((deferred.removeKey(row) && mayPrecedeRows) || precedesTime) {
        deferred.addRow(
            row, precedesTombstone ? Kind.BEFORE_TOMBSTONE : Kind.NEW, Bounds.UNKNOWN, null);
        continue;
      }
      output.accept(row, rowVersion);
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
    mayHaveReplacedLatest = false;
  }

  /** After a failover, the snapshot's position is in another server's log. */
  private boolean precedesSnapshot(SourcePosition position, SourcePosition snapshot) {
    Change latest = order.findLatest();
    return position.segment() > 0
        && !snapshot.hasGtid()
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
    } else {
      recordRepeatedKey(change);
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
          case LATEST -> mayHaveReplacedLatest ? Kind.PROBABLY_NEW : null;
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
      if ((relation == Relation.LATEST || (kind == null && isGapless()))
          && deferred.hasNewChange(row)) {
        continue;
      }
      long lateVersion = versions.findLateVersion(position, row.deleted());
      if (kind != null || deferred.removeKey(row)) {
        deferred.addRow(
            row,
            kind == null ? Kind.REPEATED : kind,
            new Bounds(lateVersion, versionAfter),
            awaitedKeyHash);
      } else if (mayBeLate) {
        output.accept(row, lateVersion);
      }
    }
    // Such a change may follow the deferred rows of its own transaction, which no replay corrects.
    boolean mayEndReplay = relation == Relation.UNKNOWN || relation == Relation.LATEST;
    limitDeferredRows(
        mayBeStale || mayEndReplay ? 0 : versions.findVersionBefore(position), output);
  }

  /**
   * Adds a repeated change of a fenced run, which may end before it has repeated the later ones.
   */
  void addFencedChange(
      SourcePosition position, Supplier<List<SourceRow>> rows, ObjLongConsumer<SourceRow> output) {
    if (mayBeUnread(position)) {
      rows.get()
          .forEach(row -> output.accept(row, versions.findLateVersion(position, row.deleted())));
    }
  }

  /**
   * Adds a tombstone without its delete, or a read. It is its key's state after the previous change
   * of its run, so it is current only if that was the latest change.
   */
  void addRowWithoutPosition(
      SourceRow row,
      long keyHash,
      TimeBound bound,
      boolean mayBeResent,
      ObjLongConsumer<SourceRow> output) {
    deferred.recordKey(keyHash);
    if (order.hasGapAfterLatest() || timeBound != null) {
      order.recordUnknownPosition();
      extendTimeBound(bound);
    } else if (!mayBeResent && snapshotTimeMicros == 0 && order.isCaughtUp(bound.runId)) {
      addCurrentRow(row, output);
      return;
    }
    if (isGapless() && deferred.hasNewChange(row)) {
      return;
    }
    deferred.addRow(row, Kind.PROBABLY_NEW, Bounds.UNKNOWN, null);
    deferred.recordTombstone(row);
    limitDeferredRows(
        order.isReplaying() ? limits.maxSizeChars() : limits.maxReadSizeChars(), 0, true, output);
  }

  /**
   * Writes an incremental read that another run has overtaken with the version of its position,
   * since its own run may never repeat the later changes. Returns false if it has no such version.
   */
  boolean tryAddOvertakenRead(
      SourceRow row, SourcePosition position, String runId, ObjLongConsumer<SourceRow> output) {
    long version = versions.findVersionBefore(position);
    if (!runs.wasOvertaken(runId)
        || order.isLatestRun(runId)
        || !isGapless()
        || snapshotTimeMicros > 0
        || deferred.hasNewChange(row)
        || !versions.isOrdered(version)) {
      return false;
    }
    output.accept(row, Math.min(version, versions.getHighestVersion()));
    return true;
  }

  /** Adds a read from before the latest change. Compaction may have removed its first copy. */
  void addRepeatedRead(SourceRow row, Change read, ObjLongConsumer<SourceRow> output) {
    long version = findLateReadVersion(read.position());
    output.accept(row, version);
    recordRepeatedKey(read);
    boolean lacksVersion = version == 0 && !precedesSnapshotTime(read.position());
    if (!isGapless() && (deferred.removeKey(row) || lacksVersion)) {
      long awaitedKeyHash = requireNonNull(order.findLatest()).keyHash();
      deferred.addRow(row, Kind.REPEATED, new Bounds(version, 0), awaitedKeyHash);
      limitDeferredRows(0, output);
    }
  }

  /** Returns a version that loses to the changes and the snapshots after {@code read}. */
  long findLateReadVersion(SourcePosition read) {
    return precedesSnapshotTime(read) ? 0 : versions.findVersionBefore(read);
  }

  /** Rows that await another key than the latest change's are from a replay that has ended. */
  private void recordRepeatedKey(Change change) {
    if (change.keyHash() == requireNonNull(order.findLatest()).keyHash()) {
      deferred.recordRepeatedKey(change.keyHash());
    } else {
      deferred.recordKey(change.keyHash());
    }
  }

  /** Returns whether a snapshot from a later time than {@code read} was applied. */
  boolean precedesSnapshotTime(SourcePosition read) {
    return read.timeMicros() > 0
        && computeMaxTimeMicros(read) + SNAPSHOT_START_MICROS < snapshotTimeMicros;
  }

  /** Returns whether the partition has only reads, which hold the change at {@code position}. */
  boolean precedesInitialReads(SourcePosition position) {
    return order.findLatest() == null
        && order.precedesLastPosition(position, COMMIT_DURATION_MICROS);
  }

  /** Returns whether another run has sent a change from after the snapshot of {@code read}. */
  boolean precedesOtherRun(Change read) {
    Change latest = order.findLatest();
    return latest != null
        && !latest.runId().equals(read.runId())
        && read.position().timeMicros() > 0
        && latest.position().timeMicros() > computeMaxTimeMicros(read.position());
  }

  /**
   * Records a snapshot's read. A blocking snapshot has the position of the paused stream, but shows
   * the table at some time between its own and {@code connectorTimeMicros} of its first read.
   */
  void recordSnapshotTime(SourcePosition read, long connectorTimeMicros, boolean continuesStream) {
    SourcePosition previous = versions.findSnapshotPosition();
    // Before the stream's first commit, only an earlier snapshot shows that this one is blocking.
    boolean followsSnapshot =
        previous != null
            && previous.computeVersion() <= read.computeVersion()
            && previous.timeMicros() < read.timeMicros();
    boolean mayBeBlocking = continuesStream || followsSnapshot || order.findLatest() != null;
    if (mayBeBlocking && read.timeMicros() > 0) {
      snapshotHasStreamPosition = continuesStream;
      long timeMicros = computeMaxTimeMicros(read) + SNAPSHOT_START_MICROS;
      if (timeMicros > snapshotTimeMicros) {
        snapshotTimeMicros = timeMicros;
        firstReadTimeMicros = connectorTimeMicros;
      }
    } else if (previous != null && previous.computeVersion() > read.computeVersion()) {
      snapshotTimeMicros = 0;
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
    runs.recordPartitionEnd();
    deferred.recordPartitionEnd(versions, output);
    if (!order.isReplaying() && !deferred.hasRows()) {
      gapBeforeLatest = false;
    }
  }

  /** Records that the connector has sent nothing for a while, so its last rows are current. */
  void recordIdle(ObjLongConsumer<SourceRow> output) {
    recordPartitionEnd(output);
    SourcePosition snapshot = versions.findSnapshotPosition();
    Change latest = order.findLatest();
    boolean caughtUp =
        !order.isReplaying()
            && (snapshot == null
                || (snapshotHasStreamPosition && snapshotTimeMicros > 0)
                || (latest != null && !precedesSnapshot(latest.position(), snapshot)));
    deferred.writeProvisionally(
        kind ->
            !kind.isApplied()
                && kind != Kind.BEFORE_TOMBSTONE
                && (caughtUp || kind != Kind.REPEATED),
        versions,
        (row, version) -> {
          recordDeferredWrite();
          output.accept(row, version);
        });
  }

  /** Records that a deferred row was written before a new change had passed it. */
  private void recordDeferredWrite() {
    mayHaveReplacedLatest |= replayAccepted || order.hasUnknownChange();
  }

  private void limitDeferredRows(long replayVersion, ObjLongConsumer<SourceRow> output) {
    limitDeferredRows(
        limits.maxSizeChars(), replayVersion, replayAccepted || !order.isReplaying(), output);
  }

  private void limitDeferredRows(
      int maxSizeChars, long replayVersion, boolean forced, ObjLongConsumer<SourceRow> output) {
    ObjLongConsumer<SourceRow> earlyOutput =
        (row, version) -> {
          // A replay may still have to correct the row.
          gapBeforeLatest = true;
          recordDeferredWrite();
          output.accept(row, version);
        };
    if (!deferred.limitSize(
        limits.targetSizeChars(),
        maxSizeChars,
        versions,
        replayVersion,
        forced,
        output,
        earlyOutput)) {
      throw new PartitionStoppedException(
          "the connector repeats changes whose first records may have been removed, and too many"
              + " of them are in one transaction or from before a failover to be ordered. A skip"
              + " applies them in order, so rows may be at earlier states until the replay ends",
          accepted -> accepted.sequencer.replayAccepted = true);
    }
  }
}
