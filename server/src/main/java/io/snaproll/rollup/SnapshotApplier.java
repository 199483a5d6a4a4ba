package io.snaproll.rollup;

import io.snaproll.schema.View;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies one snapshot, shard by shard. The same few writers serve all shards, so their arrays stay
 * in the CPU caches, and each table is visited once. Writer only.
 */
final class SnapshotApplier {
  private final long snapshotId;
  private final List<View> views;
  private final ChangeIndex changes;
  private final StagedChanges staged;
  private final TableWriter[] groupWriters;
  private final TableWriter[] totalWriters;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  private SnapshotApplier(
      Shard anyShard, long snapshotId, ChangeIndex changes, StagedChanges staged) {
    this.staged = staged;
    this.snapshotId = snapshotId;
    this.changes = changes;
    views = anyShard.schema().views();
    groupWriters = createWriters(anyShard, false);
    totalWriters = createWriters(anyShard, true);
  }

  /**
   * Applies {@code staged} and {@code changes} to the shards that are not null, which all precede
   * the snapshot.
   */
  static void apply(
      @Nullable Shard[] shardsById,
      @Nullable Shard combinedTotals,
      long snapshotId,
      StagedChanges staged,
      List<byte[]> changes) {
    Shard[] shards = Arrays.stream(shardsById).filter(Objects::nonNull).toArray(Shard[]::new);
    if (shards.length > 0) {
      ChangeIndex index = new ChangeIndex(changes, shardsById, shards[0].schema().nextViewId());
      new SnapshotApplier(shards[0], snapshotId, index, staged)
          .applyToShards(shards, combinedTotals);
    }
  }

  private void applyToShards(Shard[] shards, @Nullable Shard combinedTotals) {
    prefetchTables(shards);
    @Nullable TableWriter[] combinedWriters = new TableWriter[views.size()];
    if (combinedTotals != null) {
      combinedTotals.startApply();
      for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
        View view = views.get(viewIndex);
        combinedWriters[viewIndex] =
            combinedTotals.hasView(view)
                ? new TableWriter(combinedTotals.getWritableTable(view, true))
                : null;
      }
    }
    for (Shard shard : shards) {
      shard.startApply();
      for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
        int viewId = views.get(viewIndex).id();
        TableWriter stagedGroups = staged.findWriter(shard.shardId(), viewId);
        if (stagedGroups != null || changes.hasChanges(shard.shardId(), viewId)) {
          applyToView(
              shard,
              viewIndex,
              Objects.requireNonNullElse(stagedGroups, groupWriters[viewIndex]),
              combinedWriters[viewIndex]);
        }
      }
      shard.finishApply();
    }
    if (combinedTotals != null) {
      for (TableWriter writer : combinedWriters) {
        if (writer != null) {
          writer.applyChanges(snapshotId);
        }
      }
      combinedTotals.finishApply();
    }
  }

  private void applyToView(
      Shard shard, int viewIndex, TableWriter groups, @Nullable TableWriter combined) {
    View view = views.get(viewIndex);
    TableWriter totals = totalWriters[viewIndex];
    groups.setTable(shard.getWritableTable(view, false));
    totals.setTable(shard.getWritableTable(view, true));
    changes.passChanges(shard.shardId(), view.id(), groups);
    groups.copyChanges(totals);
    if (combined != null) {
      totals.copyChanges(combined);
    }
    groups.applyChanges(snapshotId);
    totals.applyChanges(snapshotId);
  }

  /** Loads the objects of the tables, in one loop for each level of indirection. */
  private void prefetchTables(Shard[] shards) {
    Table[] tables = new Table[2 * views.size() * shards.length];
    int count = 0;
    for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
      for (Shard shard : shards) {
        if (changes.hasChanges(shard.shardId(), views.get(viewIndex).id())) {
          tables[count++] = shard.getTable(views.get(viewIndex), false);
          tables[count++] = shard.getTable(views.get(viewIndex), true);
        }
      }
    }
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= tables[i].dictionary().catalog().seriesCount() | tables[i].cells().undoLog().end();
    }
    for (int i = 0; i < count; i++) {
      bits |= tables[i].cells().pages().prefetchPages(Long.MAX_VALUE);
      bits |=
          tables[i].cells().undoLog().prefetchEnd() | tables[i].totalsMapping().prefetchIndexes();
    }
    prefetchedBits = bits;
  }

  private TableWriter[] createWriters(Shard shard, boolean totals) {
    TableWriter[] writers = new TableWriter[views.size()];
    Arrays.setAll(
        writers, viewIndex -> new TableWriter(shard.getTable(views.get(viewIndex), totals)));
    return writers;
  }
}
