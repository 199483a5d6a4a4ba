package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rules of a {@link LakeState} for its {@link TablePurges}. The state's lock guards it. */
final class PurgeRules {
  private final SchemaChanges schemaChanges;
  private final Packs packs;

  PurgeRules(SchemaChanges schemaChanges, Packs packs) {
    this.schemaChanges = schemaChanges;
    this.packs = packs;
  }

  /** Returns the refusal of a command that would need purged files, or name them again. */
  Outcome.@Nullable Refused findConflict(Command command) {
    TablePurges purges = schemaChanges.getHistory().purges();
    return switch (command) {
      case Command.MergePacks(Pack pack)
          when purges.rewriteSnapshotId() > 0
              && SnapshotKeys.parse(pack.indexKey()) < purges.rewriteSnapshotId() ->
          new Outcome.Refused(ErrorCode.CONFLICT, "a dropped table has left the packs meanwhile");
      case Command.CreatePastTag tag when purges.hasViewAt(tag.snapshotId()) ->
          new Outcome.Refused(
              ErrorCode.CONFLICT,
              "snapshot=%d cannot be rebuilt: it has a view of a dropped table, whose events are deleted"
                  .formatted(tag.snapshotId()));
      default -> null;
    };
  }

  /** A step that is stale or repeated has no effect. */
  Outcome execute(
      Command.PurgeStep step, Supplier<Retention> retention, long entryId, long graceEndMillis) {
    TablePurges purges = schemaChanges.getHistory().purges();
    switch (step) {
      case Command.PurgeTable(TablePurges.Purge purge) -> {
        if (!purges.contains(purge.tableId())
            && !TablePurges.isNeeded(
                purge.createSnapshotId(), purge.dropSnapshotId(), retention.get())) {
          schemaChanges.setPurges(purges.addTable(purge), entryId);
        }
      }
      case Command.RemovePurgedFiles removal -> {
        if (packs.tryRewrite(
            removal.previousIndexKey(),
            removal.pack(),
            removal.replacedKeys(),
            entryId,
            graceEndMillis)) {
          schemaChanges.setPurges(new TablePurges(purges.tables(), entryId), entryId);
        }
      }
    }
    return new Outcome.Applied();
  }
}
