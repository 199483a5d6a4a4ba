package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import io.snaproll.lake.FullRebuild.Phase;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link LakeState} for its {@link FullRebuild}. An index that is built from the
 * events has only rows, in the buckets and with the values that they have at its snapshot. So a
 * rebuild starts during no backfill, and excludes splits and erasures. The state's lock guards it.
 */
final class FullRebuildRules {
  private final SchemaCatalog catalog;
  private final SchemaChanges schemaChanges;
  private final ErasureRules erasureRules;
  private FullRebuild rebuild;

  FullRebuildRules(
      SchemaCatalog catalog,
      SchemaChanges schemaChanges,
      ErasureRules erasureRules,
      FullRebuild rebuild) {
    this.catalog = catalog;
    this.schemaChanges = schemaChanges;
    this.erasureRules = erasureRules;
    this.rebuild = rebuild;
    catalog.publishRebuild(rebuild);
  }

  FullRebuild getRebuild() {
    return rebuild;
  }

  /** Returns the refusal of a command that a running rebuild excludes. */
  Outcome.@Nullable Refused findConflict(Command command) {
    return rebuild.hasTwoGenerations()
            && (command instanceof Command.StartErasure || command instanceof Command.StartSplit)
        ? createConflict("a rebuild is running; GET /v1/rebuild reports its progress")
        : null;
  }

  /** A step that is stale or repeated has no effect. */
  Outcome execute(
      Command.RebuildStep step,
      long entryId,
      Function<Command.ChangeSchema, Outcome> schemaChanger) {
    switch (step) {
      case Command.StartRebuild _ when rebuild.hasTwoGenerations() -> {}
      case Command.StartRebuild _ -> {
        Outcome refusal = findStartRefusal(entryId);
        if (refusal != null) {
          return refusal;
        }
        rebuild = rebuild.start(entryId);
      }
      case Command.SwitchRebuild command -> {
        if (command.generationId() == rebuild.generationId()
            && rebuild.phase() == Phase.KEY_INDEXES
            && command.schemaVersion() == schemaChanges.getHistory().changes().size()) {
          if (command.refresh() != null
              && schemaChanger.apply(command.refresh()) instanceof Outcome.Refused refusal) {
            rebuild = rebuild.finish(refusal.detail(), entryId);
          } else {
            rebuild = rebuild.switchGeneration(command.nextViewId(), entryId);
          }
        }
      }
      case Command.FinishRebuild(long generationId, String failure) -> {
        if (generationId == rebuild.generationId() && rebuild.hasTwoGenerations()) {
          rebuild = rebuild.finish(failure, entryId);
        }
      }
    }
    catalog.publishRebuild(rebuild);
    return new Outcome.Applied();
  }

  private Outcome.@Nullable Refused findStartRefusal(long entryId) {
    if (erasureRules.getErasures().rewritesData()) {
      return erasureRules.createConflict();
    }
    if (schemaChanges.getHistory().splitSnapshotIds().stream().anyMatch(id -> id >= entryId)) {
      return createConflict("a key bucket is being split; retry when it has been restored");
    }
    for (Backfill backfill : schemaChanges.getHistory().backfills().values()) {
      if (schemaChanges.findActiveBackfill(backfill.viewId()) != null) {
        return createConflict(
            "view %s is being built; wait until it is ready, or drop it"
                .formatted(backfill.viewName()));
      }
    }
    return rebuild.generationId() == entryId
        ? new Outcome.Refused(ErrorCode.UNAVAILABLE, "a rebuild has just ended; retry")
        : null;
  }

  private static Outcome.Refused createConflict(String detail) {
    return new Outcome.Refused(ErrorCode.CONFLICT, detail);
  }
}
