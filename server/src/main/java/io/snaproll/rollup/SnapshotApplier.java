package io.snaproll.rollup;

import io.snaproll.change.ChangeReader;
import io.snaproll.schema.View;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies one snapshot, shard by shard. The same few writers serve all shards of a thread, so their
 * arrays stay in the CPU caches, and each table is visited once. The writer thread owns it, and
 * lends the shards of a large snapshot to {@link ApplyThreads} until the apply returns.
 */
final class SnapshotApplier {
  private final long snapshotId;
  private final List<View> views;
  private final ChangeIndex changes;
  private final StagedChanges staged;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  private SnapshotApplier(
      Shard anyShard, long snapshotId, ChangeIndex changes, StagedChanges staged) {
    this.staged = staged;
    this.snapshotId = snapshotId;
    this.changes = changes;
    views = anyShard.schema().views();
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
      List<byte[]> changes,
      ApplyThreads threads) {
    Shard[] shards = Arrays.stream(shardsById).filter(Objects::nonNull).toArray(Shard[]::new);
    if (shards.length > 0) {
      ChangeIndex index = new ChangeIndex(changes, shardsById, shards[0].schema().nextViewId());
      new SnapshotApplier(shards[0], snapshotId, index, staged)
          .applyToShards(shards, combinedTotals, threads);
    }
  }

  private void applyToShards(Shard[] shards, @Nullable Shard combinedTotals, ApplyThreads threads) {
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
    threads.runWorkers(
        shards.length,
        (changes.recordCount() + staged.countCells()) / ApplyThreads.RECORDS_PER_THREAD,
        () -> new Worker(shards, combinedWriters));
    if (combinedTotals != null) {
      for (TableWriter writer : combinedWriters) {
        if (writer != null) {
          writer.applyChanges(snapshotId);
        }
      }
      combinedTotals.finishApply();
    }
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

  /** Applies the snapshot to the shards that one thread takes. */
  private final class Worker implements IntConsumer {
    private final Shard[] shards;
    private final @Nullable TableWriter[] combinedWriters;
    private final ChangeReader[] readers = changes.openReaders();
    private final TableWriter[] groupWriters = new TableWriter[views.size()];
    private final TableWriter[] totalWriters = new TableWriter[views.size()];

    Worker(Shard[] shards, @Nullable TableWriter[] combinedWriters) {
      this.shards = shards;
      this.combinedWriters = combinedWriters;
    }

    @Override
    public void accept(int shardIndex) {
      Shard shard = shards[shardIndex];
      shard.startApply();
      for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
        int viewId = views.get(viewIndex).id();
        TableWriter stagedGroups = staged.findWriter(shard.shardId(), viewId);
        if (stagedGroups != null || changes.hasChanges(shard.shardId(), viewId)) {
          applyToView(shard, viewIndex, stagedGroups);
        }
      }
      shard.finishApply();
    }

    private void applyToView(Shard shard, int viewIndex, @Nullable TableWriter stagedGroups) {
      View view = views.get(viewIndex);
      Table groupTable = shard.getWritableTable(view, false);
      Table totalsTable = shard.getWritableTable(view, true);
      if (groupWriters[viewIndex] == null) {
        groupWriters[viewIndex] = new TableWriter(groupTable);
        totalWriters[viewIndex] = new TableWriter(totalsTable);
      }
      TableWriter groups = Objects.requireNonNullElse(stagedGroups, groupWriters[viewIndex]);
      TableWriter totals = totalWriters[viewIndex];
      groups.setTable(groupTable);
      totals.setTable(totalsTable);
      changes.passChanges(shard.shardId(), view.id(), readers, groups);
      groups.copyChanges(totals);
      TableWriter combined = combinedWriters[viewIndex];
      if (combined != null) {
        synchronized (combined) {
          totals.copyChanges(combined);
        }
      }
      groups.applyChanges(snapshotId);
      totals.applyChanges(snapshotId);
    }
  }
}
