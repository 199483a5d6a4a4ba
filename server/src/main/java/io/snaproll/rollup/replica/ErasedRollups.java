package io.snaproll.rollup.replica;

import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Retention;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.ChangeLog;
import io.snaproll.rollup.ShardEncoder;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the data of the dropped views that read a column of the running erasure, or of an earlier
 * one whose last phase it may have taken over.
 */
public final class ErasedRollups {
  private final Lake lake;
  private final long startSnapshotId;
  private final List<Integer> viewIds;

  /** Current rows, which a pin or a tag does not keep from an erasure. */
  private final Set<Integer> discardedIds;

  public ErasedRollups(Lake lake, Retention retention) {
    this.lake = lake;
    Erasures erasures = getErasures(lake.catalog(), retention);
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    startSnapshotId = erasures.startSnapshotId();
    boolean isRunning = erasures.phase() != Erasures.Phase.COMPLETE;
    discardedIds = isRunning ? versions.listDiscardedViewIds() : Set.of();
    viewIds =
        versions.schemas().stream()
            .limit(!isRunning ? 0 : versions.history().findVersion(startSnapshotId))
            .flatMap(schema -> schema.views().stream())
            .distinct()
            .filter(view -> discardedIds.contains(view.id()) || erasures.affects(view, versions))
            .map(View::id)
            .filter(id -> versions.findSchema(startSnapshotId).findView(id).isEmpty())
            .distinct()
            .toList();
  }

  /** Below feature level 5 the log has no readable versions, so the present ones stand in. */
  private static Erasures getErasures(SchemaCatalog catalog, Retention retention) {
    Erasures erasures = catalog.getErasures();
    return erasures.readableSchemaVersions().isEmpty()
        ? erasures.withReadableSchemaVersions(
            retention.listSchemaVersions(catalog.getVersions().history()),
            erasures.updateSnapshotId())
        : erasures;
  }

  boolean existIn(ShardCheckpoints checkpoints, int shardId, long checkpointId) throws IOException {
    Checkpoint checkpoint =
        viewIds.isEmpty() ? null : checkpoints.findOrRead(shardId, checkpointId);
    return checkpoint != null && existIn(checkpoint.segments());
  }

  /** Returns whether a copy of {@code checkpoint} for its own snapshot would have no such view. */
  boolean canRewrite(Checkpoint checkpoint) {
    List<Integer> otherIds = viewIds.stream().filter(id -> !discardedIds.contains(id)).toList();
    return existIn(checkpoint.segments()) && !hasAnyView(checkpoint.segments(), otherIds);
  }

  boolean existIn(List<SegmentReference> segments) {
    return hasAnyView(segments, viewIds);
  }

  private static boolean hasAnyView(List<SegmentReference> segments, List<Integer> ids) {
    return segments.stream()
        .anyMatch(segment -> ids.stream().anyMatch(id -> ShardEncoder.hasView(segment, id)));
  }

  /** Returns whether a change log or segment may still have such a view. Blocks on the store. */
  public boolean existInLake() throws IOException {
    if (viewIds.isEmpty()) {
      return false;
    }
    if (ChangeLog.hasSegmentBefore(lake, startSnapshotId)) {
      return true;
    }
    ShardCheckpoints checkpoints = new ShardCheckpoints(lake, _ -> false);
    checkpoints.listAllShards();
    Set<String> cleanKeys = new HashSet<>();
    for (int shardId = 0; shardId < lake.config().shardCount(); shardId++) {
      for (long id : checkpoints.getIds(shardId)) {
        Checkpoint checkpoint = checkpoints.findOrRead(shardId, id);
        List<SegmentReference> segments = checkpoint == null ? List.of() : checkpoint.segments();
        if (existIn(segments)) {
          return true;
        }
        segments.forEach(segment -> cleanKeys.add(segment.key()));
      }
    }
    return lake.store().list(SegmentKey.PREFIX).stream()
        .filter(key -> !cleanKeys.contains(key))
        .map(SegmentKey::tryParse)
        .anyMatch(key -> key != null && key.createSnapshotId() < startSnapshotId);
  }
}
