package io.snaproll.lake;

import com.google.common.collect.Iterables;
import io.snaproll.common.ErrorCode;
import io.snaproll.lake.SourceState.AbsentRows;
import io.snaproll.lake.SourceState.Claim;
import io.snaproll.lake.SourceState.Health;
import io.snaproll.lake.SourceState.Phase;
import io.snaproll.lake.SourceState.Progress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link LakeState} for its {@link Sources}. They keep one invariant: outside its
 * gaps, the tables of a source have exactly the rows of the commits up to one position. The state's
 * lock guards the changes, and any thread reads.
 */
final class SourceRules {
  /** Above this count, expired gaps are merged, which also hides the snapshots between them. */
  static final int MAX_GAP_COUNT = 64;

  private final Map<String, SourceState> statesById = new LinkedHashMap<>();
  private final List<SourceGap> gaps = new ArrayList<>();
  private volatile Sources sources;

  /** Without {@code stored}, the sources are those of the first schema. */
  SourceRules(SchemaCatalog catalog, @Nullable Sources stored) {
    if (stored == null) {
      SourceTables.listSources(catalog.getVersions().schemas().getFirst())
          .forEach(tables -> addSource(tables, 0, 0));
    } else {
      stored.states().forEach(this::putState);
      gaps.addAll(stored.gaps());
    }
    sources = copySources();
  }

  Sources getSources() {
    return sources;
  }

  /** Ends an entry. */
  void publish(Supplier<Retention> retention) {
    if (gaps.size() > MAX_GAP_COUNT && !gaps.equals(sources.gaps())) {
      mergeExpiredGaps(retention.get());
    }
    sources = copySources();
  }

  /**
   * Refuses to drop a source that has written a part of a transaction or resync, which would leave
   * its tables unreadable, unless other sources take them over.
   */
  Outcome.@Nullable Refused findDropRefusal(SourceTables.@Nullable Change change) {
    List<Integer> followedIds =
        change == null
            ? List.of()
            : change.sources().stream().flatMap(tables -> tables.tableIds().stream()).toList();
    for (SourceState state : statesById.values()) {
      if (state.phase() != Phase.DROPPING
          && state.progress().position() != null
          && !followedIds.containsAll(state.tables().tableIds())
          && hasWrittenPart(state)) {
        return new Outcome.Refused(
            ErrorCode.CONFLICT,
            "source %s has written only a part of a transaction or copy; drop it once its views answer, or create another source for its tables in the same change"
                .formatted(state.tables().name()));
      }
    }
    return null;
  }

  /** Returns whether {@code change} creates a source for {@code tableId}. */
  boolean addsWriter(SourceTables.@Nullable Change change, int tableId) {
    return change != null
        && change.sources().stream()
            .anyMatch(
                tables ->
                    tables.tableIds().contains(tableId)
                        && !statesById.containsKey(tables.sourceId()));
  }

  /** {@code change} is null if the new schema has no source. */
  void changeSchema(SourceTables.@Nullable Change change, LogEntry entry) {
    List<SourceTables> declared = change == null ? List.of() : change.sources();
    for (SourceState state : List.copyOf(statesById.values())) {
      if (state.phase() != Phase.DROPPING
          && declared.stream().noneMatch(tables -> tables.sourceId().equals(state.sourceId()))) {
        dropSource(state, entry);
      }
    }
    for (SourceTables tables : declared) {
      SourceState state = statesById.get(tables.sourceId());
      if (state == null) {
        addSource(tables, entry.snapshotId(), entry.logTimeMillis());
      } else if (change != null && tables.columnsHash() != state.tables().columnsHash()) {
        putState(
            (state.hasStopped() ? state : state.changePhase(Phase.COPYING)).withTables(tables));
        if (!change.isComplete(tables.sourceId())) {
          openGap(tables, entry.snapshotId(), change.firstViewId(), false);
        }
      } else {
        putState(state.withTables(tables));
      }
    }
  }

  /** Returns why the log refuses {@code events}, or null. */
  Outcome.@Nullable Refused findRefusal(Command.CommitEvents events) {
    SourceCommit commit = events.source();
    if (commit != null) {
      SourceState state = statesById.get(commit.sourceId());
      return state != null
              && state.claim().epoch() == commit.epoch()
              && state.progress().commitCount() == commit.commitCount()
          ? null
          : refuseFenced(commit.sourceId());
    }
    for (SourceState state : statesById.values()) {
      if (state.phase() != Phase.DROPPING
          && events.files().stream()
              .anyMatch(file -> state.tables().tableIds().contains(file.tableId()))) {
        // The other requests of the group succeed when they are repeated.
        return new Outcome.Refused(
            ErrorCode.UNAVAILABLE,
            "source %s became the only writer of a table of this commit; retry"
                .formatted(state.tables().name()));
      }
    }
    return null;
  }

  /** Applies a commit that {@link #findRefusal} accepts. */
  void applyCommit(@Nullable SourceCommit commit, LogEntry entry) {
    SourceState state = commit == null ? null : statesById.get(commit.sourceId());
    if (commit == null || state == null) {
      return;
    }
    Progress last = state.progress();
    Claim claim = state.claim();
    long entryId = entry.snapshotId();
    long logTimeMillis = entry.logTimeMillis();
    long version = Math.max(last.version(), commit.version());
    if (commit.position() == null) {
      openGap(state.tables(), entryId, 0, last.position() != null);
      updateOpenGaps(
          state.tables(), gap -> gap.withFirstPart(Math.min(gap.firstPartSnapshotId(), entryId)));
      putState(
          new SourceState(
              state.tables(),
              state.phase(),
              claim,
              new Progress(
                  last.commitCount(),
                  version,
                  last.position(),
                  commit.pendingChanges(),
                  entryId,
                  last.copySnapshotId()),
              state.health().update(null, state.health().readRowCount(), logTimeMillis),
              state.verification(),
              state.mappedColumnIndexes()));
      return;
    }
    updateOpenGaps(state.tables(), gap -> gap.withEnd(entryId));
    long copyId = state.phase() == Phase.COPYING ? entryId : last.copySnapshotId();
    putState(
        new SourceState(
            state.tables(),
            Phase.STREAMING,
            new Claim(claim.epoch(), claim.owner(), claim.generation(), AbsentRows.DEFAULT),
            new Progress(last.commitCount() + 1, version, commit.position(), null, entryId, copyId),
            new Health(
                null,
                commit.lagMillis(),
                logTimeMillis,
                commit.retainedLogBytes(),
                0,
                logTimeMillis),
            state.verification(),
            state.mappedColumnIndexes()));
  }

  Outcome execute(Command.UpdateSource command, LogEntry entry) {
    SourceState state = statesById.get(command.sourceId());
    boolean isCurrent =
        state != null
            && (command.step() instanceof SourceStep.Fenced step
                ? step.epoch() == state.claim().epoch()
                : state.phase() != Phase.DROPPING);
    if (state == null || !isCurrent) {
      return refuseFenced(command.sourceId());
    }
    if (command.step() instanceof SourceStep.RequestVerification
        && state.phase() != Phase.STREAMING) {
      return new Outcome.Refused(
          ErrorCode.CONFLICT,
          "source %s is %s, and only a streaming one can be verified"
              .formatted(state.tables().name(), state.hasStopped() ? "stopped" : "copying"));
    }
    if (command.step() instanceof SourceStep.Acquire && state.phase() == Phase.COPYING) {
      // The new copy reads a later state of the database than the earlier parts have.
      updateOpenGaps(state.tables(), gap -> gap.withFirstPart(SourceGap.NO_PART));
    }
    if (command.step() instanceof SourceStep.FinishCleanup && state.phase() == Phase.DROPPING) {
      statesById.remove(state.sourceId());
    } else {
      putState(applyStep(state, command.step(), entry));
    }
    return new Outcome.Applied();
  }

  /** A message about a row may quote a value that is being erased. */
  void removeErrorValues(int tableId) {
    for (SourceState state : List.copyOf(statesById.values())) {
      Health health = state.health();
      if (health.error() != null && state.tables().tableIds().contains(tableId)) {
        String error = "an erasure removed this message, because it may have had a value";
        putState(
            state.withHealth(
                health.update(error, health.readRowCount(), health.updateLogTimeMillis())));
      }
    }
  }

  private static SourceState applyStep(SourceState state, SourceStep step, LogEntry entry) {
    Claim claim = state.claim();
    Health health = state.health();
    long timeMillis = entry.logTimeMillis();
    return switch (step) {
      case SourceStep.Acquire(long epoch, Member owner) -> {
        long generation = state.phase() == Phase.COPYING ? epoch + 1 : claim.generation();
        yield state
            .withClaim(new Claim(epoch + 1, owner, generation, claim.absentRows()))
            .withHealth(health.update(health.error(), 0, timeMillis));
      }
      case SourceStep.Release release ->
          state
              .withClaim(claim.revoke())
              .withHealth(
                  health.update(
                      state.hasStopped() ? health.error() : release.error(), 0, timeMillis));
      case SourceStep.Stop stop ->
          state.changePhase(Phase.STOPPING).withHealth(health.update(stop.error(), 0, timeMillis));
      case SourceStep.RequireCopy _ -> state.changePhase(Phase.COPYING);
      case SourceStep.FinishCleanup _ ->
          state
              .changePhase(Phase.STOPPED)
              .withHealth(
                  new Health(
                      health.error(),
                      health.lagMillis(),
                      health.lagLogTimeMillis(),
                      0,
                      0,
                      timeMillis));
      case SourceStep.RecordColumns columns -> state.withMappedColumns(columns.indexesByTableId());
      case SourceStep.ReportProgress report ->
          state.withHealth(health.update(null, report.readRowCount(), timeMillis));
      case SourceStep.ReportVerification report -> {
        SourceVerification request = state.verification();
        yield request != null && request.requestSnapshotId() == report.requestSnapshotId()
            ? state.withVerification(
                new SourceVerification(report.requestSnapshotId(), report.result()))
            : state;
      }
      case SourceStep.RequestResync(AbsentRows absentRows) -> {
        // A restarted first copy does not stop at an absent row, so it needs the earlier choice.
        boolean retainsChoice =
            absentRows == AbsentRows.DEFAULT
                && claim.absentRows() == AbsentRows.KEEP
                && state.progress().position() == null;
        AbsentRows choice = retainsChoice ? AbsentRows.KEEP : absentRows;
        yield state
            .changePhase(Phase.COPYING)
            .withClaim(new Claim(claim.epoch() + 1, null, claim.generation(), choice))
            .withHealth(health.update(null, 0, timeMillis));
      }
      case SourceStep.RequestVerification _ ->
          state.withVerification(new SourceVerification(entry.snapshotId(), null));
    };
  }

  private void addSource(SourceTables tables, long entryId, long logTimeMillis) {
    putState(SourceState.create(tables, logTimeMillis));
    openGap(tables, entryId, 0, false);
  }

  private void putState(SourceState state) {
    statesById.put(state.sourceId(), state);
  }

  /** The tables are readable again only if they are as a position, or another writer, left them. */
  private void dropSource(SourceState state, LogEntry entry) {
    long entryId = entry.snapshotId();
    boolean hasPart = hasWrittenPart(state);
    SourceTables tables = state.tables();
    putState(
        state
            .changePhase(Phase.DROPPING)
            .withHealth(state.health().update(null, 0, entry.logTimeMillis())));
    updateOpenGaps(
        tables,
        gap ->
            hasPart || gap.kind() == SourceGap.Kind.OWNED
                ? gap.withFirstPart(SourceGap.NO_PART).withEnd(entryId)
                : gap);
    if (hasPart) {
      tables
          .tableIds()
          .forEach(id -> gaps.add(SourceGap.createAbandoned(tables.name(), id, entryId)));
    }
  }

  private boolean hasWrittenPart(SourceState state) {
    long commitId = state.progress().snapshotId();
    return commitId > 0
        && gaps.stream()
            .anyMatch(gap -> isOpen(gap, state.tables()) && gap.firstSnapshotId() <= commitId);
  }

  private void openGap(
      SourceTables tables, long entryId, int firstViewId, boolean followsPosition) {
    if (gaps.stream()
        .noneMatch(
            gap ->
                isOpen(gap, tables)
                    && gap.kind() == SourceGap.Kind.OWNED
                    && gap.firstViewId() <= firstViewId)) {
      gaps.add(SourceGap.createOwned(tables, entryId, firstViewId, followsPosition));
    }
  }

  private void updateOpenGaps(SourceTables tables, UnaryOperator<SourceGap> update) {
    gaps.replaceAll(gap -> isOpen(gap, tables) ? update.apply(gap) : gap);
    gaps.removeIf(gap -> gap.firstSnapshotId() == gap.endSnapshotId());
  }

  /** A table has one source at a time, and an abandoned gap has one table. */
  private static boolean isOpen(SourceGap gap, SourceTables tables) {
    return !gap.hasEnded() && tables.tableIds().containsAll(gap.tableIds());
  }

  /** A merged gap covers no snapshot that is retained or held, so only a past tag can notice it. */
  private void mergeExpiredGaps(Retention retention) {
    int index = 0;
    while (gaps.size() > MAX_GAP_COUNT && index + 1 < gaps.size()) {
      SourceGap merged = gaps.get(index).mergeWith(gaps.get(index + 1));
      if (merged.endSnapshotId() > retention.oldestSnapshotId()
          || Iterables.any(
              Iterables.concat(retention.pins(), retention.tags()),
              hold -> merged.contains(hold.snapshotId()))) {
        index++;
      } else {
        gaps.set(index, merged);
        gaps.remove(index + 1);
      }
    }
  }

  private Sources copySources() {
    return new Sources(List.copyOf(statesById.values()), List.copyOf(gaps));
  }

  private static Outcome.Refused refuseFenced(String sourceId) {
    return new Outcome.Refused(
        ErrorCode.CONFLICT,
        "source " + sourceId + " was dropped, or has another owner or position");
  }
}
