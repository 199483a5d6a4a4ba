package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Erasures.Phase;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules of a {@link LakeState} for its {@link Erasures}. The state's lock guards it. */
final class ErasureRules {
  private final SchemaCatalog catalog;
  private final Packs packs;
  private final ErasureParts parts;
  private Erasures erasures;

  /** Supplies {@link Erasures#readableSchemaVersions} for the entry that is being applied. */
  private final Supplier<List<Integer>> readableVersions;

  ErasureRules(
      SchemaCatalog catalog,
      Packs packs,
      ErasureParts parts,
      Erasures erasures,
      Supplier<List<Integer>> readableVersions) {
    this.readableVersions = readableVersions;
    this.catalog = catalog;
    this.packs = packs;
    this.parts = parts;
    this.erasures = erasures;
    catalog.publishErasures(erasures);
  }

  Erasures getErasures() {
    return erasures;
  }

  /** Records the readable versions for a last erasure that started below feature level 5. */
  void applyFeatureLevel(long entryId) {
    if (erasures.count() > 0 && erasures.readableSchemaVersions().isEmpty()) {
      List<Integer> versions = readableVersions.get();
      if (!versions.isEmpty()) {
        erasures = erasures.withReadableSchemaVersions(versions, entryId);
        catalog.publishErasures(erasures);
      }
    }
  }

  /** Returns the refusal of a command that could bring erased values back, or depend on them. */
  Outcome.@Nullable Refused findConflict(Command command) {
    boolean conflicts =
        switch (command) {
          case Command.MergePacks(Pack pack) ->
              erasures.count() > 0
                  && SnapshotKeys.parse(pack.indexKey()) < erasures.rewriteSnapshotId();
          case Command.ChangeSchema change ->
              erasures.rewritesData()
                  && ((change.views() != null && !change.views().createdNamesById().isEmpty())
                      || (change.tables() != null
                          && change.tables().alteredIds().contains(erasures.last().tableId())));
          case Command.StartErasure start -> erasures.rewritesData() && !isRetry(start.erasure());
          default -> false;
        };
    return conflicts ? createConflict() : null;
  }

  /** An equal request after later events is for their values too, which the running one keeps. */
  private boolean isRetry(Erasure request) {
    return request.equals(erasures.last().limitSnapshot(null))
        && erasures.laterEventSnapshotId() == null;
  }

  /** Call it with the files of each entry, after the entry's commands. */
  void recordFiles(List<Snapshot.CommittedFile> files, long entryId) {
    if (erasures.rewritesData()
        && erasures.laterEventSnapshotId() == null
        && erasures.last().precedesSnapshot(entryId)
        && files.stream().anyMatch(file -> file.file().tableId() == erasures.last().tableId())) {
      erasures = erasures.recordLaterEvent(entryId);
      catalog.publishErasures(erasures);
    }
  }

  /**
   * A proposer checks that no held snapshot has a view of an erased column, which needs compiled
   * schemas. Returns a refusal if an entry after the proposal's base has outdated that check. An
   * equal erasure after the cutoff is no retry either: later events may have stored the value.
   */
  Outcome.@Nullable Refused findOutdatedCheck(Proposal proposal, Supplier<Retention> retention) {
    if (proposal.command() instanceof Command.StartErasure
        && erasures.phase() == Phase.EVENT_FILES) {
      return createConflict();
    }
    long baseId = proposal.baseSnapshotId();
    boolean isOutdated =
        switch (proposal.command()) {
          case Command.StartErasure _ -> holdsExpiredSnapshotSince(retention.get(), baseId);
          case Command.CreatePastTag _ -> erasures.cutoffSnapshotId() > baseId;
          default -> false;
        };
    return isOutdated
        ? new Outcome.Refused(
            ErrorCode.UNAVAILABLE, "a past tag and an erasure were requested concurrently; retry")
        : null;
  }

  private static boolean holdsExpiredSnapshotSince(Retention retention, long baseId) {
    return Stream.concat(retention.pins().stream(), retention.tags().stream())
        .anyMatch(
            hold ->
                hold.createSnapshotId() > baseId
                    && hold.snapshotId() < retention.oldestSnapshotId());
  }

  Outcome.Refused createConflict() {
    return new Outcome.Refused(
        ErrorCode.CONFLICT,
        "erasure %d is running; GET /v1/erasure reports its progress".formatted(erasures.count()));
  }

  /** A step that is stale or repeated has no effect. */
  Outcome execute(
      Command.ErasureStep step,
      int featureLevel,
      int schemaVersion,
      int bucketCount,
      long entryId,
      long graceEndMillis) {
    switch (step) {
      case Command.StartErasure(Erasure erasure, int checkedVersion, List<String> partIds, _) -> {
        if (checkedVersion != schemaVersion) {
          return new Outcome.Refused(ErrorCode.UNAVAILABLE, "the schema has changed; retry");
        }
        if (parts.queueParts(partIds, erasure.tableId()) instanceof Outcome.Refused refused) {
          return refused;
        }
        if (!erasures.rewritesData()) {
          Long maxSnapshotId = featureLevel >= FeatureLevel.RELEASE_5 ? entryId : null;
          erasures =
              erasures.start(erasure.limitSnapshot(maxSnapshotId), readableVersions.get(), entryId);
        }
      }
      case Command.ReportErasedBuckets(int number, int erasedCount) -> {
        if (isCurrent(number, Phase.KEY_INDEX)) {
          erasures = erasures.recordBuckets(erasedCount, bucketCount, entryId);
        }
      }
      case Command.RewritePack rewrite -> {
        if (isCurrent(rewrite.erasureNumber(), Phase.EVENT_FILES)
            && rewrite.lastSnapshotId() > erasures.progress()
            && packs.tryRewrite(
                rewrite.previousIndexKey(),
                rewrite.pack(),
                rewrite.replacedKeys(),
                entryId,
                graceEndMillis)) {
          erasures = erasures.recordRewrite(rewrite.lastSnapshotId(), entryId);
          startQueuedPart(entryId);
        }
      }
      case Command.CompleteErasure(int number) -> {
        if (isCurrent(number, Phase.REPLACED_FILES)) {
          erasures = erasures.complete(entryId);
        }
      }
    }
    catalog.publishErasures(erasures);
    return new Outcome.Applied();
  }

  /**
   * No command comes between two parts, so the check of the first stays true, and only the last
   * deletes the replaced files and completes.
   */
  private void startQueuedPart(long entryId) {
    ErasurePart part = erasures.rewritesData() ? null : parts.pollQueuedPart();
    if (part != null) {
      Erasure next =
          new Erasure(part.tableId(), erasures.last().columnIndexes(), part.decodeKeys())
              .limitSnapshot(erasures.last().maxSnapshotId());
      erasures = erasures.start(next, readableVersions.get(), entryId);
    }
  }

  private boolean isCurrent(int number, Phase phase) {
    return erasures.count() == number && erasures.phase() == phase;
  }
}
