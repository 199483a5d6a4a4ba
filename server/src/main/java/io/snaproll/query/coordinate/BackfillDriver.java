package io.snaproll.query.coordinate;

import static java.util.Objects.requireNonNull;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.OperatorReport;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.SchemaHistory;
import io.snaproll.merge.BackfillReserve;
import io.snaproll.rollup.replica.DiskReserve;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.Trigger;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, proposes the steps of the active {@link Backfill}s, those of different schema
 * changes in turn, and of the restatements that the operator buckets report. Few steps are
 * invisible at a time, and a {@link BackfillPacer} keeps them short, so the other views stay fresh.
 * The progress is in the log, so any leader continues it. State belongs to its executor.
 */
public final class BackfillDriver {
  private static final long TICK_MILLIS = 10;

  /** Lets the requests that were validated before the view was created commit without a retry. */
  private static final long LAST_STEP_DELAY_MILLIS = 1_000;

  /** The buckets merge one step while the other is being committed, applied or reported. */
  private static final int MAX_INVISIBLE_STEP_COUNT = 2;

  /** A peer reports its progress only with its heartbeat, so a replica may be further behind. */
  private static final int MAX_REPLICA_LAG_STEP_COUNT = 4;

  /** A replica that is still behind after this time is recovering, and gains on the slow steps. */
  private static final long MAX_REPLICA_DELAY_MILLIS = 1_000;

  /** After the last step, the buckets repeat their reports at each snapshot. */
  private static final long REPORT_INTERVAL_MILLIS = 500;

  private static final long MIN_RESTATED_PAIR_COUNT = 1 << 16;

  /** A step's latency says nothing about the next join, which may have more to do. */
  private static final long MAX_RESTATED_PAIR_COUNT = 1 << 20;

  /** What this node knows of the backfill of one schema change, or of all restatements. */
  private static final class Build {
    final BackfillPacer pacer;
    final long startMillis;
    long lastStepSnapshotId;

    Build(BackfillPacer pacer, long startMillis) {
      this.pacer = pacer;
      this.startMillis = startMillis;
    }
  }

  private record CommittedStep(
      Build build, long startPosition, long endPosition, long snapshotId, long commitMillis) {}

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Peers peers;
  private final OwnMembership ownMembership;
  private final ShardLocator locator;
  private final Executor executor;
  private final Trigger trigger;
  private final Map<Integer, Build> buildsBySchemaVersion = new HashMap<>();
  private final Deque<CommittedStep> invisibleSteps = new ArrayDeque<>();
  private final Deque<Long> recentStepSnapshotIds = new ArrayDeque<>();
  private Build restatements = createRestatementBuild();
  private long lastProposalMillis;
  private boolean proposing;
  private boolean ticking;

  public BackfillDriver(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Peers peers,
      OwnMembership ownMembership,
      ShardLocator locator) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.peers = peers;
    this.ownMembership = ownMembership;
    this.locator = locator;
    executor = environment.createExecutor("backfill", 1);
    trigger = new Trigger(executor, this::startTicking);
  }

  public void start() {
    log.addListener(this::handleLogEntry);
    handleLogEntry();
  }

  private void handleLogEntry() {
    if (!listActiveBackfills().isEmpty() || hasRestatement()) {
      trigger.fire();
    }
  }

  private void startTicking() {
    if (!ticking) {
      tick();
    }
  }

  private void tick() {
    List<Backfill> backfills = listActiveBackfills();
    ticking = !backfills.isEmpty() || hasRestatement();
    if (!ticking) {
      restatements = createRestatementBuild();
      buildsBySchemaVersion.clear();
      invisibleSteps.clear();
      recentStepSnapshotIds.clear();
      return;
    }
    for (Backfill backfill : backfills) {
      buildsBySchemaVersion.computeIfAbsent(
          backfill.schemaVersion(), _ -> new Build(createPacer(backfill), getNowMillis()));
    }
    measureVisibleSteps();
    if (ownMembership.isLeader() && !proposing) {
      advance(backfills);
    }
    environment.schedule(TICK_MILLIS, executor, this::tick);
  }

  /** The scan of a join of many rows to many rows starts with about one row. */
  private BackfillPacer createPacer(Backfill backfill) {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    boolean multipliesRows =
        versions.listActiveBackfills().stream()
            .filter(other -> other.schemaVersion() == backfill.schemaVersion())
            .flatMap(other -> versions.getLatest().findView(other.viewId()).stream())
            .anyMatch(View::hasPairLimit);
    return new BackfillPacer(
        backfill.stepCount(),
        multipliesRows ? log.getState().getLatest().totalRowCount() + 1 : backfill.stepCount());
  }

  private void measureVisibleSteps() {
    long visibleId = invisibleSteps.isEmpty() ? 0 : locator.getVisibleSnapshotId();
    while (!invisibleSteps.isEmpty() && invisibleSteps.getFirst().snapshotId() <= visibleId) {
      CommittedStep step = invisibleSteps.removeFirst();
      step.build()
          .pacer
          .recordStep(
              step.startPosition(), step.endPosition(), getNowMillis() - step.commitMillis());
    }
  }

  private void advance(List<Backfill> backfills) {
    List<Backfill> unfinished = new ArrayList<>(backfills);
    unfinished.removeIf(backfill -> backfill.hasAllSteps(Long.MAX_VALUE));
    String shortage = unfinished.isEmpty() ? null : findDiskShortage();
    SchemaHistory history = lake.catalog().getVersions().history();
    Optional<Backfill> dispensable =
        shortage == null
            ? Optional.empty()
            : unfinished.reversed().stream()
                .filter(backfill -> !rebuildsCurrentRows(backfill))
                .findFirst();
    Optional<Backfill> failed =
        backfills.stream().filter(backfill -> history.hasFailedJoin(backfill.viewId())).findFirst();
    if (failed.isPresent()) {
      propose(
          new Command.ReportBackfill(failed.get().viewId(), 0, OperatorReport.JOIN_FAILURE),
          () -> {});
    } else if (dispensable.isPresent()) {
      // A view that does not fit fails, so that events can be accepted again.
      propose(new Command.ReportBackfill(dispensable.get().viewId(), 0, shortage), () -> {});
    } else if (!tryProposeStep(shortage == null ? unfinished : List.of())
        && unfinished.size() < backfills.size()
        && getNowMillis() - lastProposalMillis >= REPORT_INTERVAL_MILLIS) {
      propose(new Command.Barrier(), () -> {});
    }
  }

  /** Returns the cause and the remedy if no backfill may take a step, or else null. */
  private @Nullable String findDiskShortage() {
    Membership membership = log.getState().getMembership();
    String shortage = DiskReserve.findShortage(membership, peers);
    return shortage != null ? shortage : BackfillReserve.findShortage(membership, peers);
  }

  /**
   * Returns whether the view succeeds current rows that are discarded already, as after an erasure.
   * Its failure would drop the table's options and its grant, so it waits for free space instead.
   */
  private boolean rebuildsCurrentRows(Backfill backfill) {
    List<Schema> schemas = lake.catalog().getVersions().schemas();
    Schema schema = schemas.get(backfill.schemaVersion());
    Schema previous = schemas.get(backfill.schemaVersion() - 1);
    return !schema.isReplacement(backfill.viewId())
        && schemas.getLast().findView(backfill.viewId()).stream()
            .flatMap(view -> view.tables().stream())
            .anyMatch(
                table ->
                    schema.listRowViewIds(table.id()).contains(backfill.viewId())
                        && !previous.listRowViewIds(table.id()).isEmpty());
  }

  private boolean tryProposeStep(List<Backfill> unfinished) {
    if (invisibleSteps.size() >= MAX_INVISIBLE_STEP_COUNT || mustAwaitReplicas()) {
      return false;
    }
    // The publication waits for the rows that the scan has left to restatements.
    Set<Integer> restatingIds = lake.catalog().getVersions().history().listRestatingViewIds();
    Set<Integer> waitingVersions =
        unfinished.stream()
            .filter(backfill -> !backfill.isScanning() && restatingIds.contains(backfill.viewId()))
            .map(Backfill::schemaVersion)
            .collect(Collectors.toSet());
    List<Backfill> due = new ArrayList<>(unfinished);
    due.removeIf(backfill -> waitingVersions.contains(backfill.schemaVersion()));
    due.sort(Comparator.comparingLong(backfill -> getBuild(backfill).lastStepSnapshotId));
    for (Backfill backfill : due) {
      Build build = getBuild(backfill);
      if (build.lastStepSnapshotId > restatements.lastStepSnapshotId && hasRestatement()) {
        break;
      }
      if (backfill.getPosition() == BackfillPacer.LAST_STEP_POSITION && mustAwaitShards()) {
        return false;
      }
      long endPosition = build.pacer.chooseEndPosition(backfill.getPosition());
      if (endPosition < Backfill.END_POSITION
          || getNowMillis() - build.startMillis >= LAST_STEP_DELAY_MILLIS) {
        var command =
            new Command.TakeBackfillStep(
                backfill.schemaVersion(), backfill.getPosition(), endPosition);
        propose(command, () -> recordStep(build, command, backfill.viewId()));
        return true;
      }
    }
    if (!hasRestatement()) {
      return false;
    }
    long pairCount = Math.min(MAX_RESTATED_PAIR_COUNT, restatements.pacer.chooseEndPosition(0));
    propose(
        new Command.TakeRestatementStep(pairCount),
        () -> addStep(restatements, 0, pairCount, log.getState().getLatest().id()));
    return true;
  }

  /** Returns whether a step would advance the restatement of some view. */
  private boolean hasRestatement() {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    for (int viewId : versions.history().listRestatingViewIds()) {
      Backfill backfill = versions.history().backfills().get(viewId);
      if ((backfill == null || !backfill.isScanning())
          && versions.getLatest().findView(viewId).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** The pacer's positions stand for pairs. */
  private static Build createRestatementBuild() {
    return new Build(new BackfillPacer((int) (Backfill.PHASE_LENGTH / MIN_RESTATED_PAIR_COUNT)), 0);
  }

  /** The log shows whether the step was taken, whatever the proposal's outcome. */
  private void recordStep(Build build, Command.TakeBackfillStep command, int viewId) {
    Backfill backfill = lake.catalog().getVersions().history().backfills().get(viewId);
    Backfill.Progress progress = backfill == null ? null : backfill.progress();
    if (progress != null && progress.position() == command.endPosition()) {
      addStep(build, command.startPosition(), command.endPosition(), progress.lastSnapshotId());
    }
  }

  private void addStep(Build build, long startPosition, long endPosition, long snapshotId) {
    build.lastStepSnapshotId = snapshotId;
    invisibleSteps.add(
        new CommittedStep(build, startPosition, endPosition, snapshotId, getNowMillis()));
    recentStepSnapshotIds.add(snapshotId);
    if (recentStepSnapshotIds.size() > MAX_REPLICA_LAG_STEP_COUNT) {
      recentStepSnapshotIds.removeFirst();
    }
  }

  private boolean mustAwaitReplicas() {
    return recentStepSnapshotIds.size() == MAX_REPLICA_LAG_STEP_COUNT
        && getNowMillis() - lastProposalMillis < MAX_REPLICA_DELAY_MILLIS
        && log.getState().getMembership().members().stream()
            .flatMapToLong(this::streamReplicaSnapshotIds)
            .anyMatch(id -> id >= 0 && id < recentStepSnapshotIds.getFirst());
  }

  /**
   * A replacement switches soon after its last step, and from then on its reads wait until their
   * node has that snapshot. So no node may still be applying the long steps.
   */
  private boolean mustAwaitShards() {
    return !invisibleSteps.isEmpty()
        || (!recentStepSnapshotIds.isEmpty()
            && getNowMillis() - lastProposalMillis < MAX_REPLICA_DELAY_MILLIS
            && log.getState().getMembership().members().stream()
                .mapToLong(member -> peers.getServeProgress(member).snapshotId())
                .anyMatch(id -> id >= 0 && id < recentStepSnapshotIds.getLast()));
  }

  private LongStream streamReplicaSnapshotIds(Member member) {
    var merge = peers.getMergeProgress(member);
    return LongStream.concat(
        LongStream.of(peers.getServeProgress(member).snapshotId()),
        LongStream.concat(
            LongStream.of(merge.snapshotIds()), LongStream.of(merge.operatorSnapshotIds())));
  }

  private void propose(Command command, Runnable onOutcome) {
    proposing = true;
    lastProposalMillis = getNowMillis();
    proposer.propose(
        command,
        _ ->
            executor.execute(
                () -> {
                  proposing = false;
                  onOutcome.run();
                }));
  }

  private Build getBuild(Backfill backfill) {
    return requireNonNull(buildsBySchemaVersion.get(backfill.schemaVersion()));
  }

  private long getNowMillis() {
    return environment.monotonicMillis();
  }

  private List<Backfill> listActiveBackfills() {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    Erasures erasures = lake.catalog().getErasures();
    return versions.listActiveBackfills().stream()
        .filter(backfill -> !erasures.delaysBackfill(versions.history(), backfill.schemaVersion()))
        .toList();
  }
}
