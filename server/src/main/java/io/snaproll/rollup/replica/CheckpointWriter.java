package io.snaproll.rollup.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.Zstd;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Retention;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.LegacyCheckpoint;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardEncoder;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.rollup.segment.SegmentWriter;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes checkpoints: the segments first, and then the manifest. Any node may write any checkpoint
 * at any time, because all chains that end at one snapshot have the same sum, which their digests
 * check. Thread-safe; the methods block on the store, and those that read a shard may throw
 * SnapshotUnavailableException.
 */
final class CheckpointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

  // A segment is merged with its successors once they have about half its size. The share differs
  // by shard, so that shards of equal size do not all rewrite their largest segments at once.
  private static final int MIN_MERGE_PERCENT = 35;
  private static final int MERGE_PERCENT_RANGE = 31;

  /** Below this size a segment costs its requests, not its bytes. */
  private static final long MIN_WEIGHT_BYTES = 8 * 1024;

  /** Held snapshots share a checkpoint's history if there are more than this many. */
  private static final int MAX_SEPARATED_HOLD_COUNT = 4;

  /** A separation rewrites at most this many bytes for each byte of history that it frees. */
  private static final int MAX_SEPARATION_COST_RATIO = 8;

  private static final int MAX_CONCURRENT_CONVERSION_COUNT = 4;

  private final Lake lake;
  private final ShardCheckpoints checkpoints;
  private final SegmentCache segments;
  private final LongSupplier latestSnapshotId;
  private final LongSupplier nonces;

  /** Tests whether the log has permitted a segment's deletion, so that none may inherit it. */
  private final Predicate<String> isSegmentExpired;

  /** The checkpoints have the views of this snapshot. */
  private final long targetId;

  /** Ends a write whose shard is no longer in use, so that it frees the shard's heap. */
  private final BooleanSupplier isCancelled;

  /** A conversion has a whole shard on the heap. No permit is held while the store blocks. */
  private final Semaphore conversionPermits;

  CheckpointWriter(
      Lake lake,
      ShardCheckpoints checkpoints,
      SegmentCache segments,
      LongSupplier latestSnapshotId,
      LongSupplier nonces,
      Predicate<String> isSegmentExpired) {
    this.lake = lake;
    this.checkpoints = checkpoints;
    this.segments = segments;
    this.latestSnapshotId = latestSnapshotId;
    this.nonces = nonces;
    this.isSegmentExpired = isSegmentExpired;
    targetId = ChangeFeed.END_OF_LOG;
    isCancelled = () -> false;
    conversionPermits = new Semaphore(MAX_CONCURRENT_CONVERSION_COUNT);
  }

  /**
   * Creates a writer for shards that have the schema of {@code targetId}, and no later snapshot.
   */
  CheckpointWriter(CheckpointWriter other, long targetId) {
    this(other, targetId, other.isCancelled);
  }

  /** Its writes throw WriteCancelledException soon after {@code isCancelled} has become true. */
  CheckpointWriter(CheckpointWriter other, long targetId, BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    lake = other.lake;
    checkpoints = other.checkpoints;
    segments = other.segments;
    latestSnapshotId = other.latestSnapshotId;
    nonces = other.nonces;
    isSegmentExpired = other.isSegmentExpired;
    conversionPermits = other.conversionPermits;
    this.targetId = targetId;
  }

  /** Like {@link #readAndMigrate}, but returns null too if it lacks one of this writer's views. */
  @Nullable Checkpoint readWithViews(int shardId, long snapshotId) throws IOException {
    Checkpoint checkpoint = readAndMigrate(shardId, snapshotId);
    return checkpoint != null && checkpoints.keepsViewsOf(checkpoint, targetId) ? checkpoint : null;
  }

  /**
   * Returns a checkpoint for this node to read, or null if it is missing or corrupt. One of the
   * legacy format is converted, and replaced in the lake unless that refuses writes.
   */
  @Nullable Checkpoint readAndMigrate(int shardId, long snapshotId) throws IOException {
    ShardCheckpoints.Stored stored = readStored(shardId, snapshotId);
    if (stored == null || stored.legacyContent() == null) {
      return stored == null ? null : stored.checkpoint();
    }
    Draft draft = convertLegacy(shardId, snapshotId, stored.legacyContent());
    try {
      return draft.publish(snapshotId);
    } catch (IOException e) {
      LOG.atWarn().addKeyValue("error", e).log("Cannot replace a legacy shard checkpoint");
      return draft.toCheckpoint(snapshotId);
    }
  }

  /**
   * Writes the changes since the previous checkpoint, so that the snapshots of {@code retention} in
   * between are covered. Writes all cells if {@code shard} lacks some of those changes.
   */
  Checkpoint writeChanges(Shard shard, long snapshotId, Retention retention) throws IOException {
    Checkpoint parent = findParent(shard, snapshotId);
    if (parent == null) {
      // An eviction has written a later one, which this one would hide from earlier held snapshots.
      if (snapshotId < shard.oldestSnapshotId()) {
        throw new SnapshotUnavailableException(shard.shardId(), snapshotId, shard.snapshotId());
      }
      return writeCells(shard, snapshotId);
    }
    long parentId = parent.snapshotId();
    if (parentId == snapshotId) {
      return parent;
    }
    long firstRetainedId =
        Arrays.stream(retention.listHeldSnapshotIds())
            .filter(id -> id > parentId)
            .reduce(retention.oldestSnapshotId(), Math::min);
    long firstId = Math.clamp(firstRetainedId, parentId, snapshotId);
    Draft draft = new Draft(shard.shardId(), snapshotId, parent.segments());
    try (var _ = segments.retainFiles()) {
      // The changes are read first, so that a long merge cannot outlast their retention.
      if (draft.appendSegment(
          writer -> ShardEncoder.writeChanges(shard, parentId, firstId, writer))) {
        draft.compactInherited(parentId);
      }
      draft.removeDroppedViews(parentId);
      return draft.publish(firstId);
    }
  }

  /**
   * Checkpoints {@code shard} at {@code previousId}, whatever it has applied since, and then {@code
   * snapshotId}. {@code changes} are local, and the sum of the snapshots after {@code previousId}.
   */
  Checkpoint writeSuccessor(
      Shard shard,
      long previousId,
      long snapshotId,
      List<SegmentReference> changes,
      Retention retention)
      throws IOException {
    checkArgument(
        previousId < snapshotId, "snapshot=%s must follow previous_id=%s", snapshotId, previousId);
    Checkpoint parent = writeChanges(shard, previousId, retention);
    Draft draft = new Draft(shard.shardId(), snapshotId, parent.segments());
    if (draft.chain.addAll(changes)) {
      draft.compactInherited(parent.snapshotId());
    }
    return draft.publish(snapshotId);
  }

  /** Returns the cells of {@code sums} as a local segment of a snapshot, or none if it has none. */
  List<SegmentReference> writeLocalSegment(Shard sums, long snapshotId) throws IOException {
    return new Draft(sums.shardId(), snapshotId, List.of())
        .createSegment(
            snapshotId, writer -> ShardEncoder.writeCells(sums, sums.snapshotId(), writer));
  }

  /** Replaces local segments of a snapshot by their sum, or by none if that is empty. */
  List<SegmentReference> mergeLocalSegments(
      Schema schema, int shardId, List<SegmentReference> inputs, long snapshotId)
      throws IOException {
    Draft draft = new Draft(shardId, snapshotId, inputs);
    draft.mergeSegments(() -> schema, 0, inputs.size(), snapshotId);
    for (SegmentReference input : inputs) {
      segments.deleteSegment(input);
    }
    return draft.chain;
  }

  /**
   * Writes the held snapshots whose checkpoints were lost, and returns those that {@code shard} no
   * longer has. The next {@link #writeChanges} covers the ones after the last checkpoint.
   */
  List<Long> coverHolds(Shard shard, Retention retention) throws IOException {
    int shardId = shard.shardId();
    long lastId =
        Math.max(shard.oldestSnapshotId(), checkpoints.findFloorId(shardId, shard.snapshotId()));
    List<Long> lostIds = new ArrayList<>();
    for (long heldId : retention.listHeldSnapshotIds()) {
      if (heldId <= lastId && !checkpoints.isCovered(shardId, heldId)) {
        if (shard.canRead(heldId) && checkpoints.hasReadableViews(getSchema().version(), heldId)) {
          writeCells(shard, heldId);
        } else {
          lostIds.add(heldId);
        }
      }
    }
    return lostIds;
  }

  /** Writes a checkpoint that shares no segment and covers one snapshot. */
  private Checkpoint writeCells(Shard shard, long snapshotId) throws IOException {
    // Nothing else fetches the segments of a shard that is not served.
    for (Segment segment : shard.listSegments()) {
      segment.loadAll();
    }
    Draft draft = new Draft(shard.shardId(), snapshotId, List.of());
    draft.appendSegment(writer -> ShardEncoder.writeCells(shard, writer));
    return draft.publish(snapshotId);
  }

  /**
   * Gives held snapshots checkpoints of their own where a history is kept for a few of them alone,
   * which frees it and spares their readers the subtraction. A checkpoint that an erasure must
   * delete is separated at any cost, and one of a held snapshot is rewritten without current rows.
   */
  void separateHolds(int shardId, Retention retention) throws IOException {
    ErasedRollups erasedRollups = new ErasedRollups(lake, retention);
    long[] heldIds = retention.listHeldSnapshotIds();
    for (int from = 0, to = 0; from < heldIds.length; from = to) {
      Long sharedId = checkpoints.getIds(shardId).ceiling(heldIds[from]);
      if (sharedId == null || sharedId >= retention.oldestSnapshotId()) {
        return;
      }
      while (to < heldIds.length && heldIds[to] <= sharedId) {
        to++;
      }
      boolean isErased = erasedRollups.existIn(checkpoints, shardId, sharedId);
      boolean separates =
          isErased || (to - from <= MAX_SEPARATED_HOLD_COUNT && heldIds[to - 1] < sharedId);
      ShardCheckpoints.Stored shared = separates ? readStored(shardId, sharedId) : null;
      // In ascending order, because each hides the shared one from all earlier snapshots.
      for (int i = from; shared != null && i < to; i++) {
        if (heldIds[i] >= shared.checkpoint().firstSnapshotId()
            && (heldIds[i] < sharedId || erasedRollups.canRewrite(shared.checkpoint()))
            && (isErased || isWorthSeparating(shared.checkpoint(), heldIds[i]))) {
          boolean keepsViews = checkpoints.keepsViewsOf(shared.checkpoint(), heldIds[i]);
          new CheckpointWriter(this, keepsViews ? heldIds[i] : ChangeFeed.END_OF_LOG)
              .writeEarlier(shared.checkpoint(), heldIds[i], erasedRollups);
        }
      }
    }
  }

  private static boolean isWorthSeparating(Checkpoint shared, long snapshotId) {
    return shared.segments().stream()
        .filter(segment -> segment.lastSnapshotId() > snapshotId)
        .allMatch(
            segment ->
                segment.sizeBytes()
                    <= MAX_SEPARATION_COST_RATIO
                        * Math.max(MIN_WEIGHT_BYTES, segment.historyBytes()));
  }

  private void writeEarlier(Checkpoint shared, long snapshotId, ErasedRollups erasedRollups)
      throws IOException {
    List<SegmentReference> chain = shared.segments();
    // A power loss can bring back an expired checkpoint, whose segments only this node still has.
    for (SegmentReference segment : chain) {
      if (isSegmentExpired.test(segment.key())
          || lake.store().getRange(segment.key(), 0, 1) == null) {
        checkpoints.deleteWithSegment(
            shared.shardId(),
            segment.key(),
            new CorruptDataException(segment.key() + " is missing"));
        return;
      }
    }
    Draft draft = new Draft(shared.shardId(), snapshotId, chain);
    if (!chain.isEmpty() && chain.getLast().lastSnapshotId() > snapshotId) {
      draft.mergeSegments(chain.size() - 1, chain.size(), snapshotId);
    }
    if (erasedRollups.existIn(draft.chain)) {
      draft.removeDroppedViews(snapshotId);
    }
    draft.publish(snapshotId, erasedRollups::canRewrite);
  }

  /** Returns the newest checkpoint up to a snapshot since which {@code shard} has all changes. */
  private @Nullable Checkpoint findParent(Shard shard, long snapshotId) throws IOException {
    int shardId = shard.shardId();
    for (long id : checkpoints.getIds(shardId).headSet(snapshotId, true).descendingSet()) {
      ShardCheckpoints.Stored stored =
          id < shard.oldestSnapshotId() ? null : readStored(shardId, id);
      if (stored != null) {
        byte[] legacyContent = stored.legacyContent();
        Checkpoint parent =
            legacyContent == null
                ? stored.checkpoint()
                : convertLegacy(shardId, id, legacyContent).publish(id);
        if (checkpoints.keepsViewsOf(parent, targetId)
            && parent.segments().stream().map(SegmentReference::key).noneMatch(isSegmentExpired)) {
          return parent;
        }
      }
    }
    return null;
  }

  /** Sizes at least halve along a chain, so its length and each cell's rewrites are logarithmic. */
  private static int findFirstMerged(int shardId, List<SegmentReference> chain) {
    int mergePercent = MIN_MERGE_PERCENT + shardId % MERGE_PERCENT_RANGE;
    int first = chain.size();
    long laterBytes = 0;
    for (int i = chain.size() - 1; i >= 0; i--) {
      long weightBytes =
          Math.max(MIN_WEIGHT_BYTES, chain.get(i).sizeBytes() - chain.get(i).historyBytes());
      first = 100 * laterBytes >= mergePercent * weightBytes ? i : first;
      laterBytes += weightBytes;
    }
    return first;
  }

  private ShardCheckpoints.@Nullable Stored readStored(int shardId, long snapshotId)
      throws IOException {
    ShardCheckpoints.Stored stored = checkpoints.read(shardId, snapshotId);
    checkSchemaVersion(stored == null ? 0 : stored.checkpoint().getRequiredVersion());
    return stored;
  }

  private Schema getSchema() {
    return lake.catalog().getVersions().findShardSchema(targetId);
  }

  /** A checkpoint lacks any view that was dropped, which this node would take for an empty one. */
  private void checkSchemaVersion(int version) throws IOException {
    if (version > lake.schema().version()) {
      throw new IOException(
          "a checkpoint has schema_version=" + version + ", which this node has not read yet");
    }
  }

  private Draft convertLegacy(int shardId, long snapshotId, byte[] content) throws IOException {
    Draft draft = new Draft(shardId, snapshotId, List.of());
    try {
      draft.appendSegment(writer -> convertTables(draft, content, writer));
    } catch (CorruptDataException e) {
      checkpoints.deleteCorrupt(shardId, snapshotId, e);
      throw e;
    }
    return draft;
  }

  private void convertTables(Draft draft, byte[] content, SegmentWriter writer) throws IOException {
    conversionPermits.acquireUninterruptibly();
    try {
      byte[] payload = Zstd.decompress(content);
      if (!LegacyCheckpoint.belongsTo(payload, draft.shardId, writer.lastSnapshotId())) {
        throw new CorruptDataException("the checkpoint is of another shard or snapshot");
      }
      int version = LegacyCheckpoint.readSchemaVersion(payload);
      checkSchemaVersion(version);
      draft.legacySchema =
          checkpoints.isHeld(draft.snapshotId)
              ? lake.catalog().getVersions().schemas().get(version)
              : lake.schema();
      LegacyCheckpoint.convertTables(payload, draft.legacySchema, writer);
    } finally {
      conversionPermits.release();
    }
  }

  /** A chain whose new segments are only local. */
  private final class Draft {
    private final int shardId;
    private final long snapshotId;
    private final List<SegmentReference> inherited;
    private final List<SegmentReference> chain;
    private @Nullable Schema legacySchema;

    Draft(int shardId, long snapshotId, List<SegmentReference> inherited) {
      this.shardId = shardId;
      this.snapshotId = snapshotId;
      this.inherited = inherited;
      chain = new ArrayList<>(inherited);
    }

    /** Returns false if the segment would be empty. */
    boolean appendSegment(SegmentCache.Content content) throws IOException {
      return chain.addAll(createSegment(snapshotId, content));
    }

    /**
     * Replaces the segments from index {@code from} up to {@code to} by their sum at a snapshot.
     */
    void mergeSegments(int from, int to, long lastSnapshotId) throws IOException {
      mergeSegments(CheckpointWriter.this::getSchema, from, to, lastSnapshotId);
    }

    void mergeSegments(Supplier<Schema> schemas, int from, int to, long lastSnapshotId)
        throws IOException {
      try (Arena arena = Arena.ofConfined()) {
        List<Segment> inputs = new ArrayList<>();
        for (SegmentReference reference : chain.subList(from, to)) {
          inputs.add(segments.loadSegment(shardId, reference, arena));
        }
        List<SegmentReference> merged =
            createSegment(
                lastSnapshotId,
                writer -> ShardEncoder.mergeSegments(schemas.get(), inputs, writer));
        if (chain.get(to - 1).lastSnapshotId() <= lastSnapshotId
            && !ShardEncoder.haveEqualSums(schemas.get(), chain.subList(from, to), merged)) {
          throw new CorruptDataException(
              "a merge of segments of shard_id=%d changed their digest".formatted(shardId));
        }
        chain.subList(from, to).clear();
        chain.addAll(from, merged);
      }
    }

    /** Rewrites the segments up to a snapshot that have a dropped view. */
    void removeDroppedViews(long lastSnapshotId) throws IOException {
      for (int i = chain.size() - 1; i >= 0; i--) {
        SegmentReference segment = chain.get(i);
        if (segment.lastSnapshotId() <= lastSnapshotId
            && ShardEncoder.hasDroppedView(getSchema(), segment)) {
          mergeSegments(i, i + 1, segment.lastSnapshotId());
        }
      }
    }

    void compactInherited(long parentId) throws IOException {
      int firstMerged = findFirstMerged(shardId, inherited);
      if (firstMerged < inherited.size() - 1) {
        mergeSegments(firstMerged, inherited.size(), parentId);
      }
    }

    /** The schema is read last, so it is at least the one by which any view was left out. */
    Checkpoint toCheckpoint(long firstSnapshotId) {
      Schema schema = legacySchema == null ? getSchema() : legacySchema;
      SchemaCatalog.Versions versions = lake.catalog().getVersions();
      Schema declared = versions.schemas().get(schema.version());
      boolean lacksRows = !declared.withoutDiscardedViews(versions.getLatest()).equals(declared);
      return new Checkpoint(
          lake.config().findWriterId(snapshotId),
          shardId,
          firstSnapshotId,
          snapshotId,
          schema.version(),
          List.copyOf(chain),
          lacksRows ? versions.getLatest().version() : null);
    }

    Checkpoint publish(long firstSnapshotId) throws IOException {
      return publish(firstSnapshotId, _ -> false);
    }

    Checkpoint publish(long firstSnapshotId, Predicate<Checkpoint> isObsolete) throws IOException {
      for (SegmentReference reference : chain) {
        if (!inherited.contains(reference)) {
          segments.uploadSegment(reference);
        }
      }
      Checkpoint checkpoint = toCheckpoint(firstSnapshotId);
      checkpoints.write(checkpoint, targetId, isObsolete);
      return checkpoint;
    }

    private List<SegmentReference> createSegment(long lastSnapshotId, SegmentCache.Content content)
        throws IOException {
      SegmentKey key =
          new SegmentKey(shardId, latestSnapshotId.getAsLong(), snapshotId, nonces.getAsLong());
      SegmentReference reference =
          segments.createSegment(key, lastSnapshotId, isCancelled, content);
      return reference == null ? List.of() : List.of(reference);
    }
  }
}
