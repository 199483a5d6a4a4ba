package io.snaproll.lake;

import io.snaproll.lake.migration.LoadHistory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of a {@link LakeState}; stored, it replaces the log entries up to its snapshot.
 *
 * @param rules absent from a manifest of feature level 1, like {@code commitTimes}
 * @param snapshotTimes the retained snapshots before {@code snapshots}; absent below feature level
 *     3
 * @param snapshots consecutive and never empty: the others that are retained or not yet packed.
 *     Those up to the last pack's end still list their replaced files, which must not be read.
 * @param silentTransactions of the last {@link Command.SetSilentTransactions}; absent below feature
 *     level 3
 * @param sources null below feature level 4, and for those of the first schema at snapshot 0
 * @param cursors the position of each cursor, from the least to the most recently moved
 * @param appliedProposals the base snapshot id of each proposal id that could be sent again
 */
public record Manifest(
    LogRules rules,
    CommitTimes commitTimes,
    List<SnapshotTimes> snapshotTimes,
    List<Snapshot> snapshots,
    List<Pack> packs,
    List<ReplacedFiles> replacedFiles,
    long oldestRetainedSnapshotId,
    OrphanBoundary orphanBoundary,
    ExpiredSegments expiredSegments,
    @Nullable Member leader,
    Membership membership,
    Map<Long, List<Long>> silentTransactions,
    List<Hold> pins,
    List<Hold> tags,
    List<Rebuild> rebuilds,
    @Nullable Verification lastVerification,
    SchemaHistory schemaHistory,
    Erasures erasures,
    List<ErasurePart> erasureParts,
    FullRebuild fullRebuild,
    @Nullable Sources sources,
    Map<String, String> cursors,
    LoadHistory loadHistory,
    Map<Long, Long> appliedProposals,
    List<KeyChunk> idempotencyKeys) {

  public Manifest {
    snapshotTimes = Objects.requireNonNullElse(snapshotTimes, List.of());
    silentTransactions = Objects.requireNonNullElse(silentTransactions, Map.of());
    loadHistory = Objects.requireNonNullElse(loadHistory, LoadHistory.EMPTY);
    erasures = Objects.requireNonNullElse(erasures, Erasures.NONE);
    erasureParts = Objects.requireNonNullElse(erasureParts, List.of());
    fullRebuild = Objects.requireNonNullElse(fullRebuild, FullRebuild.NONE);
    rules = Objects.requireNonNullElse(rules, LogRules.INITIAL);
    commitTimes = Objects.requireNonNullElse(commitTimes, CommitTimes.EMPTY);
    rebuilds = Objects.requireNonNullElse(rebuilds, List.of());
    expiredSegments = Objects.requireNonNullElse(expiredSegments, ExpiredSegments.NONE);
  }

  static Manifest createInitial(LakeConfig config) {
    Snapshot empty = new Snapshot(0, config.createTimeMillis(), 0, 0, List.of());
    return new Manifest(
        LogRules.INITIAL,
        CommitTimes.EMPTY,
        List.of(),
        List.of(empty),
        List.of(),
        List.of(),
        0,
        new OrphanBoundary(0, 0, 0),
        ExpiredSegments.NONE,
        null,
        Membership.createEmpty(config),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        null,
        SchemaHistory.EMPTY,
        Erasures.NONE,
        List.of(),
        FullRebuild.NONE,
        null,
        Map.of(),
        LoadHistory.EMPTY,
        Map.of(),
        List.of());
  }

  public long snapshotId() {
    return snapshots.getLast().id();
  }

  /** Returns the snapshots after the last pack, whose events are still in small files. */
  public List<Snapshot> listUnpackedSnapshots() {
    long packedSnapshotId = packs.isEmpty() ? 0 : packs.getLast().lastSnapshotId();
    return snapshots.stream().filter(snapshot -> snapshot.id() > packedSnapshotId).toList();
  }
}
