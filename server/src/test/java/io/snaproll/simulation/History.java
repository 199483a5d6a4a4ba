package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;

import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.FeatureLevelRange;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.lake.TablePurges;
import io.snaproll.lake.datafile.EventReader;
import io.snaproll.schema.RowBatch;
import io.snaproll.simulation.EventModel.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The true history of the lake: snapshot N is the first content of its log entry that became
 * durable, with the events that its files held at that moment, less the values erased since. It
 * checks the invariants of the store, and is the reference for every check of a node or a client.
 */
final class History implements Storage.Listener {
  private static final StoredFormat ENTRY_FORMAT =
      new StoredFormat("log-entry", FeatureLevelRange.SUPPORTED.max());

  /** Receives the events of each new snapshot, by table and then in event order. */
  interface CommitListener {
    void onCommitted(long snapshotId, List<Event> events);
  }

  private record Commit(Snapshot snapshot, long durableMicros, int totalEventCount) {}

  private final Scheduler scheduler;
  private final Lake lake;
  private final LakeState state;
  private final CommitListener commitListener;
  private final CommitTimeModel commitTimes;
  private final List<Commit> commits = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Set<Long> proposalIds = new HashSet<>();
  private final Set<Long> rebuiltIds = new HashSet<>();
  private final DataFileCheck dataFiles;
  final ErasureCheck erasedValues;

  History(Scheduler scheduler, Scenario scenario, Storage storage, CommitListener commitListener) {
    this.scheduler = scheduler;
    this.commitListener = commitListener;
    lake = new Lake(storage, scenario.config(), EventModel.getSchema(scenario.config()));
    try {
      state = new CommitLog(lake).loadLatestState();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    dataFiles = new DataFileCheck(scheduler, storage, state, scenario.config());
    erasedValues = new ErasureCheck(scheduler, storage);
    commits.add(new Commit(state.getLatest(), 0, 0));
    commitTimes = new CommitTimeModel(scenario.config().createTimeMillis());
  }

  LakeState getState() {
    return state;
  }

  SchemaCatalog.Versions getSchemas() {
    return lake.catalog().getVersions();
  }

  long getLatestSnapshotId() {
    return commits.size() - 1L;
  }

  Snapshot getSnapshot(long snapshotId) {
    return commits.get((int) snapshotId).snapshot();
  }

  /** Returns all events up to and including {@code snapshotId}. */
  List<Event> listEvents(long snapshotId) {
    return events.subList(0, commits.get((int) snapshotId).totalEventCount());
  }

  /** Returns the time since {@code snapshotId} ceased to be the newest, or 0. */
  long getStalenessMillis(long snapshotId) {
    return getStalenessMillis(snapshotId, scheduler.getNowMicros());
  }

  /** Returns the staleness at {@code timeMicros}; not positive if there was no later snapshot. */
  long getStalenessMillis(long snapshotId, long timeMicros) {
    return snapshotId < getLatestSnapshotId()
        ? timeMicros / MILLISECOND - commits.get((int) snapshotId + 1).durableMicros() / MILLISECOND
        : 0;
  }

  /** Checks that a node has applied only what is durable, and with the one true content. */
  void checkSnapshot(String nodeId, Snapshot snapshot) {
    if (snapshot.id() > getLatestSnapshotId()) {
      scheduler.check(false, "%s applied snapshot %d, which is not durable", nodeId, snapshot.id());
    } else {
      Snapshot expected = getSnapshot(snapshot.id());
      scheduler.check(
          snapshot.equals(expected), "%s applied %s, expected %s", nodeId, snapshot, expected);
    }
  }

  /** Checks that a new reader finds the whole history in the lake. */
  void checkLakeContent() {
    try {
      LakeState loaded = new CommitLog(lake).loadLatestState();
      long latestId = loaded.getLatest().id();
      scheduler.check(
          latestId == getLatestSnapshotId(),
          "the lake ends at snapshot %d, expected %d",
          latestId,
          getLatestSnapshotId());
      EventReader reader = new EventReader(lake, () -> loaded);
      TablePurges purges = getSchemas().history().purges();
      List<RowBatch> allBatches = new ArrayList<>();
      for (long id = 1; id <= latestId; id++) {
        List<RowBatch> batches = new ArrayList<>(reader.read(id));
        batches.removeIf(batch -> purges.contains(batch.table().id()));
        allBatches.addAll(batches);
        List<Event> actual = EventModel.toEvents(batches);
        List<Event> expected =
            events.subList(listEvents(id - 1).size(), listEvents(id).size()).stream()
                .filter(event -> !purges.contains(event.tableId()))
                .toList();
        scheduler.check(
            actual.equals(expected), "snapshot %d holds %s, expected %s", id, actual, expected);
      }
      erasedValues.checkRetainedEmails(allBatches, purges);
    } catch (IOException e) {
      scheduler.fail("cannot read the lake: " + e.getMessage(), e);
    }
  }

  @Override
  public void onDurable(String key, byte[] content) {
    if (!key.startsWith("log/")) {
      return;
    }
    if (SnapshotKeys.parse(key) <= getLatestSnapshotId()) {
      scheduler.count(Coverage.EXPIRED_ENTRY_RECREATED);
      return;
    }
    try {
      append(Json.decode(ENTRY_FORMAT, key, content, LogEntry.class));
    } catch (IOException | IllegalStateException e) {
      scheduler.fail(key + " is invalid: " + e.getMessage(), e);
    }
  }

  @Override
  public void onDeleted(String key) {
    if (key.startsWith("data/")) {
      dataFiles.checkDeletion(key);
    }
  }

  private void append(LogEntry entry) throws IOException {
    scheduler.trace("committed %s", entry);
    Member leader = state.getLeader();
    Map<Long, Outcome> outcomes = state.apply(entry);
    checkCommitTimes(entry);
    scheduler.overlaps.recordState(
        state, getBucketLayout(), !getSchemas().listActiveBackfills().isEmpty());
    state.getRebuilds().listRebuilds().forEach(rebuild -> rebuiltIds.add(rebuild.snapshotId()));
    for (Proposal proposal : entry.proposals()) {
      Outcome outcome = outcomes.get(proposal.id());
      countProposal(proposal, outcome, leader);
      if (outcome instanceof Outcome.Applied) {
        dataFiles.recordCommand(proposal.command());
      }
    }
    dataFiles.recordSmallFiles(state.getLatest());
    List<RowBatch> batches = new EventReader(lake, () -> state).read(entry.snapshotId());
    List<Event> added = EventModel.toEvents(batches);
    events.addAll(added);
    Erasures erasures = state.getErasures();
    boolean hasErasureRequest =
        entry.proposals().stream()
            .anyMatch(
                proposal ->
                    proposal.command() instanceof Command.StartErasure
                        && outcomes.get(proposal.id()) instanceof Outcome.Applied);
    erasedValues.recordEntry(entry.snapshotId(), batches, erasures, hasErasureRequest);
    if (erasures.cutoffSnapshotId() == entry.snapshotId()) {
      events
          .subList(0, commits.get((int) erasedValues.getRequestSnapshotId()).totalEventCount())
          .replaceAll(event -> event.applyErasure(erasures.last()));
    }
    commits.add(new Commit(state.getLatest(), scheduler.getNowMicros(), events.size()));
    commitListener.onCommitted(entry.snapshotId(), added);
  }

  /** Returns whether a snapshot had {@code timeMillis} before or after one of the corrections. */
  boolean hadCommitTime(long snapshotId, long timeMillis) {
    return commitTimes.hadTime(snapshotId, timeMillis);
  }

  /** After a correction the whole history is checked again. */
  private void checkCommitTimes(LogEntry entry) {
    for (long id = Math.max(0, commitTimes.addEntry(entry) - 1); id < entry.snapshotId(); id++) {
      long expectedMillis = commitTimes.getTimeMillis(id);
      long actualMillis =
          state.getCommitTimes().correctTime(id, getSnapshot(id).commitTimeMillis());
      scheduler.check(
          actualMillis == expectedMillis,
          "snapshot %d has the commit time %d, expected %d",
          id,
          actualMillis,
          expectedMillis);
      scheduler.check(
          expectedMillis <= commitTimes.getTimeMillis(id + 1),
          "the commit time of snapshot %d decreased",
          id + 1);
    }
  }

  /** Returns whether a snapshot was tagged after it had expired. */
  boolean wasRebuilt(long snapshotId) {
    return rebuiltIds.contains(snapshotId);
  }

  BucketLayout getBucketLayout() {
    return lake.getBucketLayout();
  }

  private void countProposal(Proposal proposal, Outcome outcome, Member leader) {
    if (!proposalIds.add(proposal.id())) {
      scheduler.count(Coverage.REPEATED_PROPOSAL);
      return;
    }
    switch (proposal.command()) {
      case Command.ClaimLeadership _ when leader != null -> scheduler.count(Coverage.FAILOVER);
      case Command.RemoveMember(Member member) -> {
        scheduler.count(Coverage.MEMBER_REMOVAL);
        scheduler.check(!member.equals(leader), "the leader %s removed itself", member.nodeId());
      }
      case Command.CreateTag tag when tag.name().startsWith("daily-") ->
          scheduler.count(Coverage.DAILY_TAG);
      case Command.CommitEvents _ when outcome instanceof Outcome.Refused refused ->
          scheduler.count(
              refused.detail().contains("view")
                  ? Coverage.EVENTS_OF_OLDER_SCHEMA_REFUSED
                  : Coverage.PROPOSAL_BELOW_ORPHAN_BOUNDARY);
      case Command.FinishSplit _ ->
          scheduler.count(
              getSchemas().listActiveBackfills().isEmpty()
                  ? Coverage.BUCKET_SPLIT
                  : Coverage.SPLIT_DURING_BACKFILL);
      case Command.ReportBackfill report when report.failure() != null ->
          scheduler.count(Coverage.BACKFILL_OVERFLOW);
      default -> {}
    }
  }
}
