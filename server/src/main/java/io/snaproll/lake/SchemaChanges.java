package io.snaproll.lake;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.snaproll.common.ErrorCode;
import io.snaproll.lake.migration.Level1Ddl;
import io.snaproll.lake.migration.ListedSteps;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.ViewSwitch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link LakeState} for its {@link SchemaHistory}. No outcome depends on the schema
 * compiler: the catalog only receives the history. The state's lock guards it.
 */
final class SchemaChanges {
  private static final int FIRST_SWITCH_FEATURE_LEVEL = 4;

  private final SchemaCatalog catalog;
  private final LakeConfig config;

  /** Derived from the first {@link #scannedChangeCount} changes. */
  private final Map<Integer, Long> retireSnapshotIdsByViewId = new TreeMap<>();

  private int scannedChangeCount;
  private SchemaHistory history;
  private @Nullable BackfillStep lastStep;

  SchemaChanges(SchemaCatalog catalog, LakeConfig config, Manifest manifest) {
    this.catalog = catalog;
    this.config = config;
    history = manifest.schemaHistory();
    if (manifest.rules().featureLevel() == 1 && !history.backfills().isEmpty()) {
      Set<Integer> viewIds = listLevel1ViewNames(history).keySet();
      history = history.dropViews(Sets.difference(history.backfills().keySet(), viewIds));
    }
    publish();
  }

  SchemaHistory getHistory() {
    return history;
  }

  void publish() {
    catalog.publish(history);
  }

  Outcome change(Command.ChangeSchema command, long entryId, int maxChangeCount) {
    int version = history.changes().size();
    if (command.baseVersion() != version) {
      boolean isRepeat =
          command.baseVersion() < version
              && history
                  .changes()
                  .get(command.baseVersion())
                  .definition()
                  .ddl()
                  .equals(command.definition().ddl());
      return isRepeat
          ? new Outcome.Applied()
          : new Outcome.Refused(
              ErrorCode.CONFLICT,
              "base_version=%d is not the schema's version, which is %d"
                  .formatted(command.baseVersion(), version));
    }
    if (version >= maxChangeCount) {
      return new Outcome.Refused(
          ErrorCode.UNPROCESSABLE,
          "the lake has its limit of " + maxChangeCount + " schema changes");
    }
    List<Integer> fencedIds = command.tables() == null ? List.of() : command.tables().fencedIds();
    SchemaHistory changed =
        history.addChange(new SchemaHistory.Change(entryId, command.definition(), fencedIds));
    ViewChanges views =
        command.views() != null
            ? command.views()
            : ViewChanges.compare(listLevel1ViewNames(history), listLevel1ViewNames(changed));
    history = changed.dropViews(views.droppedIds()).addReplacements(views.replacedIdsById());
    for (Map.Entry<Integer, String> view : views.createdNamesById().entrySet()) {
      Backfill backfill =
          Backfill.create(view.getKey(), view.getValue(), version + 1, command.backfillStepCount());
      history = history.putBackfill(backfill, entryId);
    }
    return new Outcome.Applied();
  }

  /** An entry takes one step at most, and ignores one that no view is due for. */
  Outcome takeStep(Command.TakeBackfillStep command, LogEntry entry) {
    long entryId = entry.snapshotId();
    List<Backfill> due =
        history.backfills().values().stream()
            .filter(backfill -> backfill.schemaVersion() == command.schemaVersion())
            .filter(backfill -> findActiveBackfill(backfill.viewId()) != null)
            .filter(backfill -> backfill.getPosition() == command.startPosition())
            .toList();
    if (findStep(entryId) == null
        && !due.isEmpty()
        && command.startPosition() < command.endPosition()
        && command.endPosition() <= Backfill.END_POSITION) {
      for (Backfill backfill : due) {
        history = history.putBackfill(backfill.addStep(command.endPosition(), entry), entryId);
      }
      List<Integer> viewIds = due.stream().map(Backfill::viewId).sorted().toList();
      lastStep = new BackfillStep(entryId, viewIds, command.startPosition(), command.endPosition());
    }
    return new Outcome.Applied();
  }

  /** An entry that has a step already ignores it. */
  Outcome takeRestatementStep(Command.TakeRestatementStep command, long entryId) {
    if (findStep(entryId) == null) {
      lastStep = new BackfillStep(entryId, List.of(), 0, 0, command.pairCount());
    }
    return new Outcome.Applied();
  }

  Outcome reportOperators(Command.ReportOperators command, long entryId) {
    if (command.report().updates(history.getOperatorReport(command.bucketId()))) {
      history = history.putOperatorReport(command.bucketId(), command.report(), entryId);
    }
    return new Outcome.Applied();
  }

  /** Returns the step of the entry that is being applied. */
  @Nullable BackfillStep findStep(long entryId) {
    return lastStep != null && lastStep.snapshotId() == entryId ? lastStep : null;
  }

  Outcome addListedStep(Command.AdvanceBackfill command, long entryId, int featureLevel) {
    Backfill backfill = findActiveBackfill(command.viewId());
    if (backfill != null && featureLevel <= ListedSteps.LAST_FEATURE_LEVEL) {
      history = history.putBackfill(backfill.addListedStep(command.stepIndex(), entryId), entryId);
    }
    return new Outcome.Applied();
  }

  /** From feature level 5, a replacement also fails while it is ready and waits for the others. */
  Outcome report(Command.ReportBackfill command, long entryId, int featureLevel) {
    boolean hasRelease5Rules = featureLevel >= FeatureLevel.RELEASE_5;
    Backfill backfill =
        hasRelease5Rules && history.replacedIdsById().containsKey(command.viewId())
            ? history.backfills().get(command.viewId())
            : findActiveBackfill(command.viewId());
    if (backfill != null && command.failure() != null) {
      failView(backfill, command.failure(), entryId, featureLevel);
    } else if (backfill != null && !backfill.isReady()) {
      int stageCount = hasRelease5Rules ? requireNonNullElse(command.stageCount(), 0) : 0;
      history =
          history.putBackfill(
              backfill.confirm(command.bucketId(), getBucketLayout(), stageCount, entryId),
              entryId);
    }
    return new Outcome.Applied();
  }

  /** Drops the view with its {@link DependentBackfills}. The views that they replace stay. */
  private void failView(Backfill failed, String failure, long entryId, int featureLevel) {
    Map<Integer, String> reasonsById =
        new DependentBackfills(history).listFailures(failed, failure);
    List<Integer> droppedIds = List.copyOf(reasonsById.keySet());
    List<Backfill> dropped = droppedIds.stream().map(history.backfills()::get).toList();
    String ddl =
        isPendingReplacement(failed)
            ? describeReplacements(dropped, "failed")
            : "DROP MATERIALIZED VIEW \""
                + failed.viewName()
                + (dropped.size() > 1 ? "\" CASCADE" : "\"");
    SchemaDefinition definition =
        featureLevel < FIRST_SWITCH_FEATURE_LEVEL
            ? new SchemaDefinition(ddl, Map.of())
            : SchemaDefinition.ofSwitch(ddl, new ViewSwitch(List.of(), List.of(), droppedIds));
    history = history.addChange(definition, entryId).dropViews(droppedIds);
    for (Backfill backfill : dropped) {
      String reason = requireNonNull(reasonsById.get(backfill.viewId()));
      history = history.putBackfill(backfill.fail(reason), entryId);
    }
  }

  /**
   * Ends an entry. Once all replacements of a change are ready, they take their names at this
   * snapshot, which is their first. They wait for a source that is copying a column for them.
   */
  void switchReadyViews(long entryId, Supplier<Sources> sources) {
    if (history.replacedIdsById().isEmpty()) {
      return;
    }
    List<Integer> versions =
        history.backfills().values().stream()
            .filter(this::isPendingReplacement)
            .map(Backfill::schemaVersion)
            .distinct()
            .sorted()
            .toList();
    for (int version : versions) {
      List<Backfill> replacements = listReplacements(version);
      if (replacements.stream().allMatch(backfill -> canSwitch(backfill, sources.get()))
          && replacements.stream().noneMatch(new DependentBackfills(history)::waitsForAncestor)) {
        List<Integer> ids = replacements.stream().map(Backfill::viewId).toList();
        List<Integer> replacedIds = ids.stream().map(history.replacedIdsById()::get).toList();
        // The validation of a CHECK replaces itself.
        List<Integer> droppedIds =
            replacedIds.stream().filter(id -> isUnready(id) || ids.contains(id)).toList();
        List<Integer> retiredIds =
            replacedIds.stream().filter(id -> !droppedIds.contains(id)).toList();
        SchemaDefinition definition =
            SchemaDefinition.ofSwitch(
                describeReplacements(replacements, "are ready"),
                new ViewSwitch(ids, retiredIds, droppedIds));
        history =
            history.addChange(definition, entryId).dropViews(droppedIds).removeReplacements(ids);
        for (Backfill backfill : replacements) {
          history = history.putBackfill(backfill.withReadySnapshotId(entryId), entryId);
        }
      }
    }
  }

  /** Ends an entry. Drops the retired views whose names no retained snapshot has any more. */
  void dropRetiredViews(long oldestRetainedSnapshotId, long entryId) {
    if (history.changes().size() > scannedChangeCount) {
      for (SchemaHistory.Change change :
          history.changes().subList(scannedChangeCount, history.changes().size())) {
        ViewSwitch viewSwitch = change.definition().viewSwitch();
        if (viewSwitch != null) {
          viewSwitch
              .retiredIds()
              .forEach(id -> retireSnapshotIdsByViewId.put(id, change.snapshotId()));
          viewSwitch.droppedIds().forEach(retireSnapshotIdsByViewId::remove);
        }
      }
      scannedChangeCount = history.changes().size();
    }
    if (retireSnapshotIdsByViewId.isEmpty()) {
      return;
    }
    List<Integer> ids =
        List.copyOf(
            Maps.filterValues(retireSnapshotIdsByViewId, id -> id <= oldestRetainedSnapshotId)
                .keySet());
    if (!ids.isEmpty()) {
      SchemaDefinition definition =
          SchemaDefinition.ofSwitch(
              "-- The snapshots of replaced views have expired",
              new ViewSwitch(List.of(), List.of(), ids));
      history = history.addChange(definition, entryId).dropViews(ids);
    }
  }

  private boolean isUnready(int viewId) {
    Backfill backfill = history.backfills().get(viewId);
    return backfill != null && !backfill.isReady();
  }

  private boolean canSwitch(Backfill backfill, Sources sources) {
    int replacedId = requireNonNull(history.replacedIdsById().get(backfill.viewId()));
    return backfill.isReady() && !sources.delaysSwitch(replacedId, backfill.viewId());
  }

  private boolean isPendingReplacement(Backfill backfill) {
    return history.replacedIdsById().containsKey(backfill.viewId());
  }

  private List<Backfill> listReplacements(int schemaVersion) {
    return history.backfills().values().stream()
        .filter(backfill -> backfill.schemaVersion() == schemaVersion)
        .filter(this::isPendingReplacement)
        .sorted(Comparator.comparingInt(Backfill::viewId))
        .toList();
  }

  private static String describeReplacements(List<Backfill> replacements, String outcome) {
    return "-- The replacements of version %d %s: %s"
        .formatted(
            replacements.getFirst().schemaVersion(),
            outcome,
            String.join(", ", Lists.transform(replacements, Backfill::viewName)));
  }

  void removeFailureValues(long entryId) {
    for (Backfill backfill : history.backfills().values()) {
      if (backfill.failure() != null) {
        history =
            history.putBackfill(backfill.fail(Backfill.removeValues(backfill.failure())), entryId);
      }
    }
  }

  boolean tryStartSplit(int newBucketId, long entryId) {
    BucketLayout layout = getBucketLayout();
    if (newBucketId != layout.countBuckets() || !layout.canStartSplit()) {
      return false;
    }
    history =
        history.putSplit(newBucketId - config.bucketCount(), BucketLayout.UNFINISHED, entryId);
    return true;
  }

  Outcome finishSplit(int newBucketId, long entryId) {
    if (getBucketLayout().isPending(newBucketId)) {
      history = history.putSplit(newBucketId - config.bucketCount(), entryId, entryId);
    }
    return new Outcome.Applied();
  }

  /**
   * Returns whether events that {@code schemaVersion} validated may commit. Up to a view's last
   * step, the buckets find an event for which it overflows; after that, ingestion must have.
   */
  boolean acceptsEvents(int schemaVersion) {
    for (Backfill backfill : history.backfills().values()) {
      if (backfill.schemaVersion() > schemaVersion && backfill.hasAllSteps(Long.MAX_VALUE)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a later version than that of {@code events} gives them another meaning. */
  boolean isFenced(Command.CommitEvents events) {
    for (int i = events.schemaVersion(); i < history.changes().size(); i++) {
      List<Integer> tableIds = history.changes().get(i).fencedTableIds();
      if (events.files().stream().anyMatch(file -> tableIds.contains(file.tableId()))) {
        return true;
      }
    }
    return false;
  }

  void setPurges(TablePurges purges, long entryId) {
    history = history.withPurges(purges, entryId);
  }

  private BucketLayout getBucketLayout() {
    return new BucketLayout(config.bucketCount(), history.splitSnapshotIds());
  }

  private Map<Integer, String> listLevel1ViewNames(SchemaHistory source) {
    List<String> scripts = new ArrayList<>(List.of(config.schema().ddl()));
    source.changes().forEach(change -> scripts.add(change.definition().ddl()));
    return Level1Ddl.listViewNames(scripts);
  }

  @Nullable Backfill findActiveBackfill(int viewId) {
    Backfill backfill = history.backfills().get(viewId);
    return backfill == null || backfill.isReady() || history.droppedViewIds().contains(viewId)
        ? null
        : backfill;
  }
}
