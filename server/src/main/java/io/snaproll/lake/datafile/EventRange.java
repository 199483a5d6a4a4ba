package io.snaproll.lake.datafile;

import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive snapshots that a {@link TableScan} reads without reading others: those of one pack of
 * level 0, or a few that are not packed.
 *
 * @param tableMask has the bit of each table that may have events, modulo 64
 */
public record EventRange(long firstSnapshotId, long lastSnapshotId, long tableMask) {
  private static final int UNPACKED_SNAPSHOT_COUNT = 16;

  /** Returns ascending ranges that have all events up to {@code lastId}. Blocks on the store. */
  public static List<EventRange> listRanges(Lake lake, LakeState state, long lastId)
      throws IOException {
    List<EventRange> ranges = new ArrayList<>();
    List<Pack> packs = state.listPacks();
    for (Pack pack : PackIndex.listRecursively(lake.store(), packs, lastId)) {
      if (pack.level() <= Pack.MAX_FILE_LEVEL && pack.rowCount() > 0) {
        for (PackIndex.Segment segment : PackIndex.read(lake.store(), pack).segments()) {
          long tableMask = 0;
          for (PackIndex.Slice slice : segment.slices()) {
            tableMask |= 1L << slice.file().tableId();
          }
          if (tableMask != 0 && segment.firstSnapshotId() <= lastId) {
            long endId = Math.min(segment.lastSnapshotId(), lastId);
            ranges.add(new EventRange(segment.firstSnapshotId(), endId, tableMask));
          }
        }
      }
    }
    long firstId = packs.isEmpty() ? 1 : packs.getLast().lastSnapshotId() + 1;
    for (long id = firstId; id <= lastId; id += UNPACKED_SNAPSHOT_COUNT) {
      ranges.add(new EventRange(id, Math.min(id + UNPACKED_SNAPSHOT_COUNT - 1, lastId), -1));
    }
    return ranges;
  }

  public boolean mayHaveTable(int tableId) {
    return (tableMask & (1L << tableId)) != 0;
  }
}
