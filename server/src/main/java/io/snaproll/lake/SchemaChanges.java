package io.snaproll.lake;

import com.google.common.collect.Sets;
import io.snaproll.common.ErrorCode;
import io.snaproll.lake.migration.Level1Ddl;
import io.snaproll.lake.migration.ListedSteps;
import io.snaproll.schema.SchemaDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link LakeState} for its {@link SchemaHistory}. No outcome depends on the schema
 * compiler: the catalog only receives the history. The state's lock guards it.
 */
final class SchemaChanges {
  private final SchemaCatalog catalog;
  private final LakeConfig config;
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
    SchemaHistory changed = history.addChange(command.definition(), entryId);
    ViewChanges views =
        command.views() != null
            ? command.views()
            : ViewChanges.compare(listLevel1ViewNames(history), listLevel1ViewNames(changed));
    history = changed.dropViews(views.droppedIds());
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

  Outcome report(Command.ReportBackfill command, long entryId) {
    Backfill backfill = findActiveBackfill(command.viewId());
    if (backfill != null && command.failure() != null) {
      String ddl = "DROP MATERIALIZED VIEW \"" + backfill.viewName() + "\"";
      history =
          history
              .addChange(new SchemaDefinition(ddl, Map.of()), entryId)
              .dropViews(List.of(backfill.viewId()))
              .putBackfill(backfill.fail(command.failure()), entryId);
    } else if (backfill != null) {
      history =
          history.putBackfill(
              backfill.confirm(command.bucketId(), getBucketLayout().countBuckets(), entryId),
              entryId);
    }
    return new Outcome.Applied();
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

  private BucketLayout getBucketLayout() {
    return new BucketLayout(config.bucketCount(), history.splitSnapshotIds());
  }

  private Map<Integer, String> listLevel1ViewNames(SchemaHistory source) {
    List<String> scripts = new ArrayList<>(List.of(config.schema().ddl()));
    source.changes().forEach(change -> scripts.add(change.definition().ddl()));
    return Level1Ddl.listViewNames(scripts);
  }

  private @Nullable Backfill findActiveBackfill(int viewId) {
    Backfill backfill = history.backfills().get(viewId);
    return backfill == null || backfill.isReady() || history.droppedViewIds().contains(viewId)
        ? null
        : backfill;
  }
}
