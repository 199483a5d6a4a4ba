package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rules of a {@link LakeState} for its {@link SchemaHistory}. The state's lock guards it. */
final class SchemaChanges {
  /** Every manifest holds all changes, and every node compiles them when it starts. */
  private static final int MAX_CHANGE_COUNT = 1_000;

  private final SchemaCatalog catalog;
  private final int bucketCount;
  private SchemaHistory history;

  SchemaChanges(SchemaCatalog catalog, int bucketCount, SchemaHistory history) {
    this.catalog = catalog;
    this.bucketCount = bucketCount;
    this.history = history;
    publish();
  }

  SchemaHistory getHistory() {
    return history;
  }

  void publish() {
    catalog.publish(history);
  }

  /** The proposer compiled the change for its base version, so compiling cannot fail here. */
  Outcome change(Command.ChangeSchema command, long entryId) {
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
    if (version >= MAX_CHANGE_COUNT) {
      return new Outcome.Refused(
          ErrorCode.UNPROCESSABLE,
          "the lake has its limit of " + MAX_CHANGE_COUNT + " schema changes");
    }
    int firstNewViewId = catalog.compile(history).nextViewId();
    history = history.addChange(command.definition(), entryId);
    for (View view : catalog.compile(history).views()) {
      if (view.id() >= firstNewViewId) {
        Backfill backfill =
            new Backfill(
                view.id(),
                view.name(),
                version + 1,
                command.backfillStepCount(),
                List.of(),
                List.of(),
                Backfill.NOT_READY,
                null);
        history = history.putBackfill(backfill, entryId);
      }
    }
    return new Outcome.Applied();
  }

  /** An entry takes one step of a view at most. */
  Outcome advance(Command.AdvanceBackfill command, long entryId) {
    Backfill backfill = findActiveBackfill(command.viewId());
    if (backfill != null
        && !backfill.hasAllSteps()
        && command.stepIndex() == backfill.stepSnapshotIds().size()
        && command.stepIndex() == backfill.countSteps(entryId - 1)) {
      history = history.putBackfill(backfill.addStep(entryId), entryId);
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
              .putBackfill(backfill.fail(command.failure()), entryId);
    } else if (backfill != null) {
      history =
          history.putBackfill(backfill.confirm(command.bucketId(), bucketCount, entryId), entryId);
    }
    return new Outcome.Applied();
  }

  /**
   * Returns whether events that {@code schemaVersion} validated may commit. Up to a view's last
   * step, the buckets find an event for which it overflows; after that, ingestion must have.
   */
  boolean acceptsEvents(int schemaVersion) {
    for (Backfill backfill : history.backfills().values()) {
      if (backfill.schemaVersion() > schemaVersion && backfill.hasAllSteps()) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Backfill findActiveBackfill(int viewId) {
    Backfill backfill = history.backfills().get(viewId);
    return backfill == null
            || backfill.isReady()
            || catalog.compile(history).findView(viewId).isEmpty()
        ? null
        : backfill;
  }
}
