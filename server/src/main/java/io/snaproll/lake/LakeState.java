package io.snaproll.lake;

import static com.google.common.base.Preconditions.checkState;

import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Snapshot.CommittedFile;
import io.snaproll.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the commit log. Applying an entry is deterministic, so every node derives
 * the same state and the same outcome of each proposal; a change of these rules needs a new {@link
 * FeatureLevel}. One thread applies entries and any thread reads.
 */
public final class LakeState {
  private static final long MAX_APPEND_DELAY_MILLIS = 1_000;

  private final LakeConfig config;
  private final RetainedSnapshots snapshots;
  private final Packs packs;
  private final IdempotencyKeys idempotencyKeys;
  private final Cursors cursors;
  private final SchemaCatalog catalog;
  private final SchemaChanges schemaChanges;
  private final ErasureParts erasureParts;
  private final ErasureRules erasureRules;
  private final FullRebuildRules fullRebuildRules;
  private final PurgeRules purgeRules;
  private final HoldRules holdRules;
  private final FileRules fileRules;
  private final MembershipRules membershipRules;
  private final SourceRules sourceRules;
  private volatile LogRules rules;
  private volatile CommitTimes commitTimes;
  private volatile long oldestRetainedSnapshotId;
  private volatile Snapshot latest;
  private volatile Map<Long, List<Long>> silentTransactions;
  private volatile @Nullable Verification lastVerification;

  public LakeState(LakeConfig config, SchemaCatalog catalog, Manifest manifest) {
    this.config = config;
    rules = manifest.rules();
    schemaChanges = new SchemaChanges(catalog, config, manifest);
    snapshots = new RetainedSnapshots(manifest.snapshotTimes(), manifest.snapshots());
    packs = new Packs(manifest.packs(), manifest.replacedFiles());
    erasureParts = new ErasureParts(manifest.erasureParts());
    erasureRules =
        new ErasureRules(
            catalog, packs, erasureParts, manifest.erasures(), this::listReadableSchemaVersions);
    fullRebuildRules =
        new FullRebuildRules(catalog, schemaChanges, erasureRules, manifest.fullRebuild());
    purgeRules = new PurgeRules(schemaChanges, packs);
    sourceRules = new SourceRules(catalog, manifest.sources());
    idempotencyKeys = new IdempotencyKeys(manifest.idempotencyKeys());
    cursors = new Cursors(manifest.cursors(), manifest.loadHistory());
    holdRules = new HoldRules(this, config, erasureRules, manifest);
    fileRules = new FileRules(packs, snapshots, erasureRules, manifest);
    membershipRules = new MembershipRules(config, manifest);
    this.catalog = catalog;
    oldestRetainedSnapshotId = manifest.oldestRetainedSnapshotId();
    latest = manifest.snapshots().getLast();
    commitTimes =
        rules.featureLevel() == 1
            ? CommitTimes.createForLevel1(config, latest)
            : manifest.commitTimes();
    silentTransactions = manifest.silentTransactions();
    lastVerification = manifest.lastVerification();
  }

  public synchronized Manifest toManifest() {
    return new Manifest(
        rules,
        commitTimes,
        snapshots.listTimes(),
        snapshots.listSnapshots(0, Long.MAX_VALUE),
        packs.listPacks(),
        packs.listReplacedFiles(),
        oldestRetainedSnapshotId,
        fileRules.getOrphanBoundary(),
        fileRules.getExpiredSegments(),
        membershipRules.getLeader(),
        membershipRules.getMembership(),
        silentTransactions,
        holdRules.pins.list(),
        holdRules.tags.list(),
        holdRules.rebuilds.listRebuilds(),
        lastVerification,
        schemaChanges.getHistory(),
        erasureRules.getErasures(),
        erasureParts.listParts(),
        fullRebuildRules.getRebuild(),
        getSources(),
        cursors.copyPositions(),
        cursors.getHistory(),
        new LinkedHashMap<>(fileRules.appliedProposals),
        idempotencyKeys.encode());
  }

  public synchronized Erasures getErasures() {
    return erasureRules.getErasures();
  }

  public synchronized FullRebuild getFullRebuild() {
    return fullRebuildRules.getRebuild();
  }

  public synchronized int countQueuedErasureParts() {
    return erasureParts.listQueuedParts().size();
  }

  public synchronized List<String> listPinsBlockingErasure() {
    return listFilePins().stream()
        .filter(pin -> packs.blocksErasure(pin, getErasures()))
        .map(Hold::name)
        .toList();
  }

  private List<Hold> listFilePins() {
    return holdRules.pins.list().stream()
        .filter(pin -> rules.featureLevel() < 3 || pin.protectsEventFiles())
        .toList();
  }

  public Sources getSources() {
    return sourceRules.getSources();
  }

  public LogRules getRules() {
    return rules;
  }

  /** Returns the {@link FeatureLevel} at which this node must write and send. */
  public int getFeatureLevel() {
    return FeatureLevel.resolve(config, rules);
  }

  public CommitTimes getCommitTimes() {
    return commitTimes;
  }

  public Snapshot getLatest() {
    return latest;
  }

  public @Nullable Member getLeader() {
    return membershipRules.getLeader();
  }

  public Membership getMembership() {
    return membershipRules.getMembership();
  }

  /** Returns the content of the last {@link Command.SetSilentTransactions}. */
  public Map<Long, List<Long>> getSilentTransactions() {
    return silentTransactions;
  }

  public @Nullable Verification getLastVerification() {
    return lastVerification;
  }

  public long getOldestRetainedSnapshotId() {
    return oldestRetainedSnapshotId;
  }

  /**
   * Returns the oldest snapshot that an entry with {@code logTimeMillis} would not expire, if it
   * has a {@link Command.LimitExpiry} of {@code limitId}.
   */
  public synchronized long findOldestRetainedSnapshotId(long logTimeMillis, long limitId) {
    long snapshotId = oldestRetainedSnapshotId;
    while (snapshotId < limitId && getExpiryLogTime(snapshotId) <= logTimeMillis) {
      snapshotId++;
    }
    return snapshotId;
  }

  public synchronized Retention getRetention() {
    return new Retention(oldestRetainedSnapshotId, holdRules.pins.list(), holdRules.tags.list());
  }

  public synchronized @Nullable String findCursorPosition(String name) {
    return cursors.findPosition(name);
  }

  public synchronized Map<String, String> findCursorPositions(String namePrefix) {
    return cursors.findPositions(namePrefix);
  }

  /** Returns the refusal that a commit with {@code updates} would get now, or null. */
  public synchronized Outcome.@Nullable Refused findCursorConflict(List<CursorUpdate> updates) {
    return cursors.findConflict(updates);
  }

  public synchronized @Nullable Long findKeySnapshotId(Command.KeyedRequest request) {
    return idempotencyKeys.findKeySnapshotId(request);
  }

  /** Returns whether the key of {@code request} was committed with its body. */
  public synchronized boolean hasRequest(Command.KeyedRequest request) {
    return idempotencyKeys.getSnapshotId(request) != Outcome.EventsCommitted.KEY_CONFLICT;
  }

  public synchronized @Nullable Hold findTag(String name) {
    return holdRules.tags.findByName(name);
  }

  public synchronized boolean isTagged(long snapshotId) {
    return holdRules.tags.findBySnapshot(snapshotId) != null;
  }

  public synchronized boolean isHeld(long snapshotId) {
    return holdRules.pins.findBySnapshot(snapshotId) != null || isTagged(snapshotId);
  }

  public Rebuilds getRebuilds() {
    return holdRules.rebuilds;
  }

  /** Returns the schema under which a snapshot is read. Only a pin or a tag keeps dropped views. */
  public Schema findReadSchema(long snapshotId) {
    SchemaCatalog.Versions versions = catalog.getVersions();
    Schema newest = versions.getLatest();
    return versions.history().findVersion(snapshotId) < newest.version()
        ? catalog.findReadSchema(snapshotId, isHeld(snapshotId))
        : newest;
  }

  /**
   * Returns a snapshot that is not yet packed, or is retained and among the newest thousands. Its
   * files may be read only while {@link #findPack} returns null for it.
   */
  public synchronized @Nullable Snapshot findSnapshot(long snapshotId) {
    return snapshots.findSnapshot(snapshotId);
  }

  /** Returns the pack that holds the events of {@code snapshotId}, if they are packed. */
  public synchronized @Nullable Pack findPack(long snapshotId) {
    return packs.findPack(snapshotId);
  }

  /** Returns the last snapshot id of the last pack, or 0. */
  public synchronized long getPackedSnapshotId() {
    return packs.getPackedSnapshotId();
  }

  public synchronized List<Pack> listPacks() {
    return packs.listPacks();
  }

  public OrphanBoundary getOrphanBoundary() {
    return fileRules.getOrphanBoundary();
  }

  public ExpiredSegments getExpiredSegments() {
    return fileRules.getExpiredSegments();
  }

  public synchronized DataReferences getDataReferences() {
    return new DataReferences(
        fileRules.getOrphanBoundary().snapshotId(),
        fileRules.listSmallFileKeys(getPackedSnapshotId() + 1, Long.MAX_VALUE),
        packs.listPacks(),
        packs.listReplacedFiles());
  }

  /** Returns the commit time of a snapshot that is retained, pinned or tagged. */
  public synchronized OptionalLong findQueryableCommitTime(long snapshotId) {
    RetainedSnapshots.Times times = snapshots.findTimes(snapshotId);
    if (times != null && snapshotId >= oldestRetainedSnapshotId) {
      return OptionalLong.of(commitTimes.correctTime(snapshotId, times.commitTimeMillis()));
    }
    Hold pin = holdRules.pins.findBySnapshot(snapshotId);
    Hold hold = pin != null ? pin : holdRules.tags.findBySnapshot(snapshotId);
    return hold == null ? OptionalLong.empty() : OptionalLong.of(hold.commitTimeMillis());
  }

  /** Returns the error detail for a snapshot that is no longer queryable. */
  public String describeExpiry(long snapshotId) {
    Restoration loss = config.findLoss(snapshotId);
    if (loss != null) {
      return loss.describeLoss(snapshotId);
    }
    return "snapshot=%d expired; the oldest is %d. Pin a snapshot to keep it."
        .formatted(snapshotId, oldestRetainedSnapshotId);
  }

  /** Returns how far the log time may advance between an entry's stamp and its commit. */
  public long getMaxAppendDelayMillis() {
    return Math.min(config.snapshotRetentionMillis() / 4, MAX_APPEND_DELAY_MILLIS);
  }

  /**
   * Returns the earliest log time at which an entry would expire a pin, or a snapshot before {@code
   * limitId}.
   */
  public synchronized long getNextExpiryLogTime(long limitId) {
    long logTimeMillis =
        oldestRetainedSnapshotId < limitId
            ? getExpiryLogTime(oldestRetainedSnapshotId)
            : Long.MAX_VALUE;
    for (Hold pin : holdRules.pins.list()) {
      logTimeMillis = Math.min(logTimeMillis, pin.expiryLogTimeMillis());
    }
    return logTimeMillis;
  }

  /** Applies the next entry and returns the outcome of each new proposal in it, by proposal id. */
  public synchronized Map<Long, Outcome> apply(LogEntry entry) {
    checkState(
        entry.snapshotId() == latest.id() + 1,
        "entry %s does not follow snapshot %s",
        entry.snapshotId(),
        latest.id());
    String historyConflict = entry.findHistoryConflict(latest);
    checkState(historyConflict == null, "%s", historyConflict);
    holdRules.pinBeforeExpiry(entry);
    expire(entry);
    Map<Long, Outcome> outcomes = new LinkedHashMap<>();
    List<CommittedFile> files = new ArrayList<>();
    for (Proposal proposal : entry.proposals()) {
      if (proposal.baseSnapshotId() < fileRules.getOrphanBoundary().snapshotId()) {
        outcomes.putIfAbsent(
            proposal.id(),
            new Outcome.Refused(ErrorCode.UNAVAILABLE, "the request was too slow to commit"));
      } else if (fileRules.appliedProposals.putIfAbsent(proposal.id(), proposal.baseSnapshotId())
          == null) {
        Outcome refusal =
            rules.featureLevel() < 3
                ? null
                : erasureRules.findOutdatedCheck(proposal, this::getRetention);
        outcomes.put(
            proposal.id(), refusal != null ? refusal : execute(proposal.command(), entry, files));
      }
    }
    if (rules.featureLevel() >= 3
        && getErasures().updateSnapshotId() == entry.snapshotId()
        && getErasures().rewritesData()) {
      schemaChanges.removeFailureValues(entry.snapshotId());
      sourceRules.removeErrorValues(getErasures().last().tableId());
      cursors.removeOnlyWriter(getErasures().last().tableId());
    }
    erasureRules.recordFiles(files, entry.snapshotId());
    schemaChanges.switchReadyViews(entry.snapshotId(), this::getSources);
    schemaChanges.dropRetiredViews(oldestRetainedSnapshotId, entry.snapshotId());
    schemaChanges.publish();
    sourceRules.publish(this::getRetention);
    long rowCount = files.stream().mapToLong(file -> file.file().rowCount()).sum();
    Snapshot snapshot =
        new Snapshot(
            entry.snapshotId(),
            entry.commitTimeMillis(),
            entry.logTimeMillis(),
            latest.totalRowCount() + rowCount,
            List.copyOf(files),
            schemaChanges.findStep(entry.snapshotId()));
    snapshots.add(snapshot);
    snapshots.trim(oldestRetainedSnapshotId, getPackedSnapshotId());
    if (rules.featureLevel() == 1) {
      commitTimes = CommitTimes.createForLevel1(config, snapshot);
    } else {
      updateCommitTimes(entry);
    }
    latest = snapshot;
    return outcomes;
  }

  private void updateCommitTimes(LogEntry entry) {
    CommitTimes updated = commitTimes.addEntry(latest, entry);
    if (CommitTimes.isCorrection(latest, entry)) {
      holdRules.pins.correctTimes(updated.subtractShifts(commitTimes), entry);
      holdRules.tags.correctTimes(updated.subtractShifts(commitTimes), entry);
      Verification verification = lastVerification;
      if (verification != null) {
        lastVerification = verification.limitReportTime(entry.commitTimeMillis());
      }
    }
    commitTimes = updated;
  }

  private void expire(LogEntry entry) {
    long logTimeMillis = entry.logTimeMillis();
    long limitId = Long.MAX_VALUE;
    for (Proposal proposal : entry.proposals()) {
      if (proposal.command() instanceof Command.LimitExpiry(long oldestSnapshotId)) {
        limitId = oldestSnapshotId;
      }
    }
    oldestRetainedSnapshotId = findOldestRetainedSnapshotId(logTimeMillis, limitId);
    holdRules.pins.expire(logTimeMillis);
    erasureParts.expireParts(logTimeMillis);
    idempotencyKeys.expire(logTimeMillis, rules.idempotencyKeyLifetimeMillis());
  }

  /**
   * Returns when the retention of a retained snapshot ends; {@code Long.MAX_VALUE} for the newest.
   */
  public synchronized long getExpiryLogTime(long snapshotId) {
    RetainedSnapshots.Times successor = snapshots.findTimes(snapshotId + 1);
    return successor == null
        ? Long.MAX_VALUE
        : successor.logTimeMillis() + getMaxAppendDelayMillis() + config.snapshotRetentionMillis();
  }

  private Outcome execute(Command command, LogEntry entry, List<CommittedFile> files) {
    Outcome.Refused erasureConflict = erasureRules.findConflict(command);
    if (erasureConflict != null) {
      return erasureConflict;
    }
    Outcome.Refused rebuildConflict = fullRebuildRules.findConflict(command);
    if (rebuildConflict != null) {
      return rebuildConflict;
    }
    Outcome.Refused purgeConflict = purgeRules.findConflict(command);
    if (purgeConflict != null) {
      return purgeConflict;
    }
    return switch (command) {
      case Command.PurgeStep step ->
          purgeRules.execute(
              step, this::getRetention, entry.snapshotId(), getGraceEndLogTime(entry));
      case Command.StartErasure _ when !holdRules.rebuilds.isEmpty() ->
          new Outcome.Refused(
              ErrorCode.CONFLICT, "a tag is being rebuilt; GET /v1/tags reports its progress");
      case Command.ErasureStep step -> takeErasureStep(step, entry);
      case Command.StageErasurePart(ErasurePart part) ->
          erasureParts.stagePart(part, entry.logTimeMillis());
      case Command.CommitEvents events -> commitEvents(events, entry, files);
      case Command.SetRules(LogRules newRules) -> setRules(newRules);
      case Command.RaiseFeatureLevel(int featureLevel) -> raiseFeatureLevel(featureLevel);
      case Command.Barrier _, Command.PinBeforeExpiry _, Command.LimitExpiry _ ->
          new Outcome.Applied();
      case Command.SetSilentTransactions update -> {
        silentTransactions = update.snapshotIdsByIncarnation();
        yield new Outcome.Applied();
      }
      case Command.MembershipChange change -> membershipRules.execute(change, rules.featureLevel());
      case Command.HoldChange change -> holdRules.execute(change, entry);
      case Command.FileChange change ->
          fileRules.execute(change, entry, getGraceEndLogTime(entry), this::listFilePins);
      case Command.RecordVerification report -> recordVerification(report, entry);
      case Command.ChangeSchema change -> changeSchema(change, entry);
      case Command.RebuildStep step ->
          fullRebuildRules.execute(step, entry.snapshotId(), change -> changeSchema(change, entry));
      case Command.UpdateSource update -> sourceRules.execute(update, entry);
      case Command.AdvanceBackfill step ->
          schemaChanges.addListedStep(step, entry.snapshotId(), rules.featureLevel());
      case Command.TakeRestatementStep step ->
          schemaChanges.takeRestatementStep(step, entry.snapshotId());
      case Command.ReportOperators report ->
          schemaChanges.reportOperators(report, entry.snapshotId());
      case Command.TakeBackfillStep step ->
          getErasures().delaysBackfill(schemaChanges.getHistory(), step.schemaVersion())
              ? new Outcome.Applied()
              : schemaChanges.takeStep(step, entry);
      case Command.ReportBackfill report ->
          schemaChanges.report(report, entry.snapshotId(), rules.featureLevel());
      case Command.StartSplit(int newBucketId) -> {
        if (schemaChanges.tryStartSplit(newBucketId, entry.snapshotId())) {
          membershipRules.addBucket();
        }
        yield new Outcome.Applied();
      }
      case Command.FinishSplit(int newBucketId) ->
          schemaChanges.finishSplit(newBucketId, entry.snapshotId());
    };
  }

  private Outcome setRules(LogRules newRules) {
    FeatureLevel.requireSupported(newRules.featureLevel());
    cursors.applyRules(rules, newRules);
    rules = newRules;
    erasureRules.applyFeatureLevel(latest.id() + 1);
    return new Outcome.Applied();
  }

  private List<Integer> listReadableSchemaVersions() {
    return rules.featureLevel() >= FeatureLevel.RELEASE_5
        ? getRetention().listSchemaVersions(schemaChanges.getHistory())
        : List.of();
  }

  private Outcome raiseFeatureLevel(int featureLevel) {
    if (featureLevel <= rules.featureLevel()) {
      return new Outcome.Applied();
    }
    Outcome refusal = membershipRules.findRaiseRefusal(featureLevel);
    return refusal != null ? refusal : setRules(rules.withFeatureLevel(featureLevel));
  }

  private Outcome takeErasureStep(Command.ErasureStep step, LogEntry entry) {
    int version = schemaChanges.getHistory().changes().size();
    Command.ChangeSchema rowsChange =
        step instanceof Command.StartErasure start && !getErasures().rewritesData()
            ? start.rowsChange()
            : null;
    if (rowsChange != null && version >= rules.maxSchemaChangeCount()) {
      return new Outcome.Refused(
          ErrorCode.UNPROCESSABLE,
          "the erasure of current rows is a schema change, and the lake has its limit of "
              + rules.maxSchemaChangeCount());
    }
    Outcome outcome =
        erasureRules.execute(
            step,
            rules.featureLevel(),
            version,
            membershipRules.getMembership().bucketOwners().size(),
            entry.snapshotId(),
            getGraceEndLogTime(entry));
    return rowsChange != null && outcome instanceof Outcome.Applied
        ? changeSchema(rowsChange, entry)
        : outcome;
  }

  private Outcome changeSchema(Command.ChangeSchema change, LogEntry entry) {
    int version = schemaChanges.getHistory().changes().size();
    Outcome.Refused refusal = sourceRules.findDropRefusal(change.sources());
    if (refusal != null && change.baseVersion() == version) {
      return refusal;
    }
    // The erasure would remove values from the rows that the new source copies.
    if (getErasures().rewritesData()
        && sourceRules.addsWriter(change.sources(), getErasures().last().tableId())) {
      return erasureRules.createConflict();
    }
    Outcome outcome =
        schemaChanges.change(change, entry.snapshotId(), rules.maxSchemaChangeCount());
    if (schemaChanges.getHistory().changes().size() > version) {
      sourceRules.changeSchema(change.sources(), entry);
      if (change.tables() != null) {
        change
            .tables()
            .droppedNames()
            .forEach(name -> cursors.removePositions(CursorUpdate.formatKafkaPrefix(name)));
      }
    }
    return outcome;
  }

  private Outcome commitEvents(
      Command.CommitEvents events, LogEntry entry, List<CommittedFile> files) {
    if (!schemaChanges.acceptsEvents(events.schemaVersion())) {
      return new Outcome.Refused(
          ErrorCode.UNAVAILABLE, "a view was created after the events were validated; retry");
    }
    if (schemaChanges.isFenced(events)) {
      return new Outcome.Refused(
          ErrorCode.UNAVAILABLE,
          "a table was altered or dropped after the events were validated; retry");
    }
    if (!idempotencyKeys.hasCapacityFor(events.keyedRequests(), rules.maxIdempotencyKeyCount())) {
      return new Outcome.Refused(
          ErrorCode.OVERLOADED,
          "the lake has its limit of %d recent idempotency keys; send fewer, larger requests"
              .formatted(rules.maxIdempotencyKeyCount()));
    }
    Outcome.Refused conflict = cursors.findConflict(events.cursorUpdates());
    if (conflict != null) {
      return conflict;
    }
    Outcome.Refused sourceRefusal = sourceRules.findRefusal(events);
    if (sourceRefusal != null) {
      return sourceRefusal;
    }
    sourceRules.applyCommit(events.source(), entry);
    cursors.applyCommit(events, rules);
    long[] snapshotIds = new long[events.requestCount()];
    Arrays.fill(snapshotIds, entry.snapshotId());
    List<Integer> rejectedIndexes = new ArrayList<>();
    for (Command.KeyedRequest request : events.keyedRequests()) {
      if (!idempotencyKeys.add(request, entry)) {
        rejectedIndexes.add(request.requestIndex());
        snapshotIds[request.requestIndex()] = idempotencyKeys.getSnapshotId(request);
      }
    }
    if (rejectedIndexes.size() < events.requestCount()) {
      events.files().forEach(file -> files.add(new CommittedFile(file, rejectedIndexes)));
    }
    return new Outcome.EventsCommitted(snapshotIds);
  }

  private Outcome recordVerification(Command.RecordVerification report, LogEntry entry) {
    if (report.snapshotId() > latest.id()) {
      return refuseFutureSnapshot(report.snapshotId());
    }
    long mismatchCount = lastVerification == null ? 0 : lastVerification.totalMismatchCount();
    lastVerification =
        new Verification(
            report.snapshotId(),
            report.differenceCount(),
            entry.commitTimeMillis(),
            mismatchCount + (report.differenceCount() > 0 ? 1 : 0));
    return new Outcome.Applied();
  }

  Outcome refuseFutureSnapshot(long snapshotId) {
    return new Outcome.Refused(
        ErrorCode.NOT_FOUND,
        "snapshot_id=%d does not exist; the newest is %d".formatted(snapshotId, latest.id()));
  }

  private long getGraceEndLogTime(LogEntry entry) {
    return entry.logTimeMillis() + getMaxAppendDelayMillis() + config.replacedFileGraceMillis();
  }
}
