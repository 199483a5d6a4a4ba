package io.snaproll.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.hash.Hashing;
import io.snaproll.access.Principal;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A change to the {@link LakeState}. The type and field names are part of the lake format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Command.CommitEvents.class, name = "commit_events"),
  @JsonSubTypes.Type(value = Command.SetRules.class, name = "set_rules"),
  @JsonSubTypes.Type(value = Command.RaiseFeatureLevel.class, name = "raise_feature_level"),
  @JsonSubTypes.Type(value = Command.Barrier.class, name = "barrier"),
  @JsonSubTypes.Type(value = Command.ClaimLeadership.class, name = "claim_leadership"),
  @JsonSubTypes.Type(value = Command.AddMember.class, name = "add_member"),
  @JsonSubTypes.Type(value = Command.RemoveMember.class, name = "remove_member"),
  @JsonSubTypes.Type(value = Command.DrainMember.class, name = "drain_member"),
  @JsonSubTypes.Type(value = Command.SetReplicas.class, name = "set_replicas"),
  @JsonSubTypes.Type(value = Command.CreatePin.class, name = "create_pin"),
  @JsonSubTypes.Type(value = Command.RenewPin.class, name = "renew_pin"),
  @JsonSubTypes.Type(value = Command.DeletePin.class, name = "delete_pin"),
  @JsonSubTypes.Type(value = Command.PinBeforeExpiry.class, name = "pin_before_expiry"),
  @JsonSubTypes.Type(value = Command.LimitExpiry.class, name = "limit_expiry"),
  @JsonSubTypes.Type(value = Command.SetSilentTransactions.class, name = "set_silent_transactions"),
  @JsonSubTypes.Type(value = Command.CreateTag.class, name = "create_tag"),
  @JsonSubTypes.Type(value = Command.CreatePastTag.class, name = "create_past_tag"),
  @JsonSubTypes.Type(value = Command.ReportRebuild.class, name = "report_rebuild"),
  @JsonSubTypes.Type(value = Command.DeleteTag.class, name = "delete_tag"),
  @JsonSubTypes.Type(value = Command.AddPack.class, name = "add_pack"),
  @JsonSubTypes.Type(value = Command.MergePacks.class, name = "merge_packs"),
  @JsonSubTypes.Type(value = Command.RaiseOrphanBoundary.class, name = "raise_orphan_boundary"),
  @JsonSubTypes.Type(value = Command.ExpireSegments.class, name = "expire_segments"),
  @JsonSubTypes.Type(value = Command.RecordVerification.class, name = "record_verification"),
  @JsonSubTypes.Type(value = Command.ChangeSchema.class, name = "change_schema"),
  @JsonSubTypes.Type(value = Command.AdvanceBackfill.class, name = "advance_backfill"),
  @JsonSubTypes.Type(value = Command.TakeBackfillStep.class, name = "take_backfill_step"),
  @JsonSubTypes.Type(value = Command.ReportBackfill.class, name = "report_backfill"),
  @JsonSubTypes.Type(value = Command.TakeRestatementStep.class, name = "take_restatement_step"),
  @JsonSubTypes.Type(value = Command.ReportOperators.class, name = "report_operators"),
  @JsonSubTypes.Type(value = Command.StartSplit.class, name = "start_split"),
  @JsonSubTypes.Type(value = Command.FinishSplit.class, name = "finish_split"),
  @JsonSubTypes.Type(value = Command.StartRebuild.class, name = "start_rebuild"),
  @JsonSubTypes.Type(value = Command.SwitchRebuild.class, name = "switch_rebuild"),
  @JsonSubTypes.Type(value = Command.FinishRebuild.class, name = "finish_rebuild"),
  @JsonSubTypes.Type(value = Command.StageErasurePart.class, name = "stage_erasure_part"),
  @JsonSubTypes.Type(value = Command.StartErasure.class, name = "start_erasure"),
  @JsonSubTypes.Type(value = Command.ReportErasedBuckets.class, name = "report_erased_buckets"),
  @JsonSubTypes.Type(value = Command.PurgeTable.class, name = "purge_table"),
  @JsonSubTypes.Type(value = Command.RemovePurgedFiles.class, name = "remove_purged_files"),
  @JsonSubTypes.Type(value = Command.RewritePack.class, name = "rewrite_pack"),
  @JsonSubTypes.Type(value = Command.CompleteErasure.class, name = "complete_erasure"),
  @JsonSubTypes.Type(value = Command.UpdateSource.class, name = "update_source"),
})
public sealed interface Command {
  /**
   * Commits one group of ingest requests. Each row of {@code files} carries the index of its
   * request, which is below {@code requestCount}. The whole group is refused unless every cursor is
   * at its expected position. {@code schemaVersion} is the oldest version that validated one of the
   * rows.
   */
  record CommitEvents(
      List<EventFile> files,
      int requestCount,
      List<KeyedRequest> keyedRequests,
      List<CursorUpdate> cursorUpdates,
      int schemaVersion,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SourceCommit source)
      implements Command {
    public CommitEvents(
        List<EventFile> files,
        int requestCount,
        List<KeyedRequest> keyedRequests,
        List<CursorUpdate> cursorUpdates,
        int schemaVersion) {
      this(files, requestCount, keyedRequests, cursorUpdates, schemaVersion, null);
    }

    public CommitEvents(List<EventFile> files, int requestCount, List<KeyedRequest> keyedRequests) {
      this(files, requestCount, keyedRequests, List.of(), 0);
    }
  }

  /** A request that came with an idempotency key, as digests of the key and of its content. */
  record KeyedRequest(int requestIndex, long keyDigestHigh, long keyDigestLow, long bodyDigest) {
    /** A key's digest is the first 128 bits of its SHA-256, so no client can craft a collision. */
    public static KeyedRequest create(int requestIndex, String key, long bodyDigest) {
      ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256().hashString(key, UTF_8).asBytes());
      return new KeyedRequest(requestIndex, digest.getLong(), digest.getLong(), bodyDigest);
    }
  }

  /** Replaces the rules for the commands that follow, in this entry too. */
  record SetRules(LogRules rules) implements Command {}

  /**
   * Raises the {@link FeatureLevel} for the commands that follow, unless a member or a missing node
   * does not support it. From feature level 4.
   */
  record RaiseFeatureLevel(int featureLevel) implements Command {}

  /** Changes nothing. Its entry shows that no entry with an earlier commit time is in flight. */
  record Barrier() implements Command {}

  /** A command of {@link MembershipRules}. */
  sealed interface MembershipChange extends Command {}

  record ClaimLeadership(Member member) implements MembershipChange {}

  /** Adds a member, replacing any other with the same node id. */
  record AddMember(Member member) implements MembershipChange {}

  record RemoveMember(Member member) implements MembershipChange {}

  /** Takes a member out of the placement for the rest of its process's life. */
  record DrainMember(Member member) implements MembershipChange {}

  /** Replaces {@link LakeConfig#replicaCount} with a positive number. */
  record SetReplicas(int replicaCount) implements MembershipChange {}

  /** A command of {@link HoldRules}. */
  sealed interface HoldChange extends Command {}

  /** Pins {@code snapshotId}, or the newest snapshot if it is null. */
  record CreatePin(String pinId, @Nullable Long snapshotId, long ttlMillis, Principal caller)
      implements HoldChange {}

  record RenewPin(String pinId, long ttlMillis, Principal caller) implements HoldChange {}

  record DeletePin(String pinId, Principal caller) implements HoldChange {}

  /**
   * Gives snapshots pins without an owner, before its entry expires them. The leader adds it to its
   * own entry, so it is never repeated.
   */
  record PinBeforeExpiry(List<Long> snapshotIds, long ttlMillis) implements Command {}

  /**
   * Keeps its entry from expiring {@code oldestSnapshotId} and the later snapshots, because the
   * views have not advanced beyond it. The leader adds it to its own entry.
   */
  record LimitExpiry(long oldestSnapshotId) implements Command {}

  /**
   * Stores the snapshots that the SQL transactions of each silent process may read, for a later
   * leader. The leader adds it to its own entry.
   */
  record SetSilentTransactions(Map<Long, List<Long>> snapshotIdsByIncarnation) implements Command {}

  /** Tags {@code snapshotId}, or the newest snapshot if it is null. */
  record CreateTag(String name, @Nullable Long snapshotId) implements HoldChange {}

  /**
   * Like {@link CreateTag}, but starts a {@link Rebuild} if the snapshot has expired. {@code
   * recordedTimeMillis} is the time in its entry.
   */
  record CreatePastTag(String name, long snapshotId, long recordedTimeMillis)
      implements HoldChange {}

  /**
   * Records that some shards of a {@link Rebuild} have a checkpoint of {@code reachedSnapshotId}.
   */
  record ReportRebuild(long snapshotId, List<Integer> shardIds, long reachedSnapshotId)
      implements HoldChange {}

  record DeleteTag(String name) implements HoldChange {}

  /** A command of {@link FileRules}. */
  sealed interface FileChange extends Command {}

  /** Replaces the small files of the snapshots that follow the last pack. */
  record AddPack(Pack pack) implements FileChange {}

  /** Replaces the packs in the range of {@code pack}, which are all one level below it. */
  record MergePacks(Pack pack) implements FileChange {}

  /**
   * Refuses every later proposal whose base snapshot is below {@code snapshotId}, and releases the
   * replaced files that no reader needs any more.
   */
  record RaiseOrphanBoundary(long snapshotId) implements FileChange {}

  /** Replaces the {@link ExpiredSegments} if they are still those of {@code previousSnapshotId}. */
  record ExpireSegments(long previousSnapshotId, List<String> keys) implements FileChange {}

  /** Replaces the last {@link Verification}. */
  record RecordVerification(long snapshotId, long differenceCount) implements Command {}

  /**
   * Applies {@code definition} if the schema is at {@code baseVersion}, for which it compiles.
   * {@code views} is null in an entry of feature level 1, and {@code sources} and {@code tables} if
   * there are none.
   */
  record ChangeSchema(
      int baseVersion,
      SchemaDefinition definition,
      int backfillStepCount,
      @Nullable ViewChanges views,
      @JsonInclude(JsonInclude.Include.NON_NULL) SourceTables.@Nullable Change sources,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TableChanges tables)
      implements Command {
    public ChangeSchema(
        int baseVersion,
        SchemaDefinition definition,
        int backfillStepCount,
        @Nullable ViewChanges views) {
      this(baseVersion, definition, backfillStepCount, views, null, null);
    }

    public static ChangeSchema create(
        Schema base, SchemaDefinition definition, int backfillStepCount) {
      Schema changed = definition.compileChange(base);
      ViewChanges views = ViewChanges.compare(base, changed);
      return new ChangeSchema(
          base.version(),
          definition,
          backfillStepCount,
          views,
          SourceTables.findChange(base, changed),
          TableChanges.compare(base, changed));
    }
  }

  /** Gives this snapshot a {@link BackfillStep} of a change's views. From feature level 4. */
  record TakeBackfillStep(int schemaVersion, long startPosition, long endPosition)
      implements Command {}

  /** Up to feature level 3; see {@link io.snaproll.lake.migration.ListedSteps}. */
  record AdvanceBackfill(int viewId, int stepIndex) implements Command {}

  /**
   * Confirms that a bucket has merged every step of a view, or drops the view for {@code failure}.
   *
   * @param stageCount the stages whose operator buckets must confirm too. From feature level 5.
   */
  record ReportBackfill(
      int viewId,
      int bucketId,
      @Nullable String failure,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer stageCount)
      implements Command {
    public ReportBackfill(int viewId, int bucketId, @Nullable String failure) {
      this(viewId, bucketId, failure, null);
    }
  }

  /** Sets this snapshot's {@link BackfillStep#restatedPairCount}. From feature level 4. */
  record TakeRestatementStep(long pairCount) implements Command {}

  /** Replaces an older report of an operator bucket. From feature level 4. */
  record ReportOperators(int bucketId, OperatorReport report) implements Command {}

  /** Adds a pending bucket, if {@code newBucketId} is the next id; see {@link BucketLayout}. */
  record StartSplit(int newBucketId) implements Command {}

  /** Gives a pending bucket its keys from the next snapshot on. */
  record FinishSplit(int newBucketId) implements Command {}

  /** From feature level 4. */
  record UpdateSource(String sourceId, SourceStep step) implements Command {}

  /** A change of the {@link FullRebuild}. From feature level 4. */
  sealed interface RebuildStep extends Command {}

  /** Has no effect while a rebuild is running. */
  record StartRebuild() implements RebuildStep {}

  /**
   * Makes the new generation publish from the next snapshot on, if the schema is at {@code
   * schemaVersion}. {@code refresh} replaces all of its views, and is null if it has none.
   */
  record SwitchRebuild(
      long generationId, int schemaVersion, int nextViewId, @Nullable ChangeSchema refresh)
      implements RebuildStep {}

  /** Retires the previous generation, or before the switch the new one. */
  record FinishRebuild(long generationId, @Nullable String failure) implements RebuildStep {}

  /** Stores keys for a later {@link StartErasure}. From feature level 3. */
  record StageErasurePart(ErasurePart part) implements Command {}

  /** A change of the {@link TablePurges}. From feature level 4. */
  sealed interface PurgeStep extends Command {}

  /** Lists a dropped table, unless a retained, pinned or tagged snapshot has it. */
  record PurgeTable(TablePurges.Purge purge) implements PurgeStep {}

  /** Replaces a pack with one that has fewer files of purged tables. */
  record RemovePurgedFiles(String previousIndexKey, Pack pack, List<String> replacedKeys)
      implements PurgeStep {}

  /** A change of the {@link Erasures}. */
  sealed interface ErasureStep extends Command {}

  /**
   * No view of {@code schemaVersion}, which must be the current one, reads the columns. Each of the
   * staged {@code partIds}, which are absent below feature level 3, follows as an erasure of the
   * same columns.
   *
   * @param rowsChange discards the table's current rows, if any snapshot has them. From feature
   *     level 4.
   */
  record StartErasure(
      Erasure erasure,
      int schemaVersion,
      List<String> partIds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ChangeSchema rowsChange)
      implements ErasureStep {
    public StartErasure {
      partIds = Objects.requireNonNullElse(partIds, List.of());
    }

    public StartErasure(Erasure erasure, int schemaVersion, List<String> partIds) {
      this(erasure, schemaVersion, partIds, null);
    }

    public StartErasure(Erasure erasure, int schemaVersion) {
      this(erasure, schemaVersion, List.of());
    }

    public StartErasure withRowsChange(@Nullable ChangeSchema change) {
      return new StartErasure(erasure, schemaVersion, partIds, change);
    }
  }

  record ReportErasedBuckets(int erasureNumber, int bucketCount) implements ErasureStep {}

  /** Replaces a pack with one that has no erased value up to {@code lastSnapshotId}. */
  record RewritePack(
      int erasureNumber,
      String previousIndexKey,
      Pack pack,
      List<String> replacedKeys,
      long lastSnapshotId)
      implements ErasureStep {}

  record CompleteErasure(int erasureNumber) implements ErasureStep {}
}
