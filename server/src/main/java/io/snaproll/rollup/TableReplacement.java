package io.snaproll.rollup;

import io.snaproll.rollup.segment.Scratch;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntUnaryOperator;

/**
 * A table that is to replace one of a shard, and follows that one's changes until then. It reads
 * the shard like any query, so another thread can do most of that work, and the writer only the
 * rest. One thread at a time owns it.
 */
final class TableReplacement {
  // A change is its series in the replacement, whether it is excess, its time, and its addends.
  private static final int HEADER_LENGTH = 3;

  private final Table table;
  private long snapshotId;

  /** {@code table} has the cells of {@code snapshotId}. */
  TableReplacement(Table table, long snapshotId) {
    this.table = table;
    this.snapshotId = snapshotId;
  }

  Table getTable() {
    return table;
  }

  /** Returns the snapshot whose cells the table has. */
  long getSnapshotId() {
    return snapshotId;
  }

  /**
   * Advances to the newest snapshot of {@code shard}.
   *
   * @throws SnapshotUnavailableException if the shard lacks the changes or the view; no cell has
   *     changed then
   */
  void copyChanges(Shard shard) {
    long lastId = shard.snapshotId();
    // Taken after the snapshot, because a table that was replaced earlier lacks some changes.
    Table source = shard.getTable(table.layout().view(), table.layout().totals());
    TableWriter writer = new TableWriter(table);
    int length = HEADER_LENGTH + table.layout().accumulatorCount();
    listChanges(shard.openHeapReader(source, TimeRanges.NONE, lastId))
        .forEach(
            (changeId, changes) -> {
              long[] words = changes.elements();
              for (int i = 0; i < changes.size(); i += length) {
                writer.addTerm(
                    (int) words[i], words[i + 2], words, i + HEADER_LENGTH, words[i + 1] != 0);
              }
              writer.applyChanges(changeId);
            });
    snapshotId = lastId;
  }

  /** Returns the changes by snapshot, ascending. */
  private Long2ObjectMap<LongArrayList> listChanges(HeapReader reader) {
    Long2ObjectMap<LongArrayList> changesById = new Long2ObjectAVLTreeMap<>();
    for (boolean excess : new boolean[] {false, true}) {
      SortedBlocks blocks =
          SortedBlocks.selectChanged(reader, excess, snapshotId, new Scratch(null));
      blocks.sortBlocks(IntUnaryOperator.identity(), IntUnaryOperator.identity());
      while (blocks.nextBlock()) {
        int seriesIndex = table.dictionary().intern(reader.catalog(), blocks.rank());
        blocks.passChanges(
            (changeId, slot, addends) -> {
              LongArrayList changes =
                  changesById.computeIfAbsent(changeId, _ -> new LongArrayList());
              changes.add(seriesIndex);
              changes.add(excess ? 1 : 0);
              changes.add(table.layout().computeTime(blocks.startTime(), slot));
              changes.addElements(changes.size(), addends);
            });
      }
    }
    return changesById;
  }
}
