package io.snaproll.rollup;

import io.snaproll.rollup.segment.SegmentTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the tables of a shard that are on the heap: those with the most recent reads for each
 * byte, and without reads the smallest. Writer only.
 */
public final class TableResidency {
  /** A read of segments loses about the time in which so many cells are copied to the heap. */
  private static final int CELLS_PER_READ = 64;

  /** A mapped table must be read so much more than the table that it displaces. */
  private static final int RESIDENT_WEIGHT = 2;

  /** The rest of a shard's heap is for the undo logs and the overlays. */
  private static final int LOADED_PERCENT = 80;

  /**
   * A mapped table that should be copied to the heap.
   *
   * @param sizeBytes an estimate of the copy, which errs high
   */
  public record Load(int tableId, long sizeBytes) {}

  private record Candidate(Table table, long sizeBytes, long weight) {
    /** Returns the bytes for each read, as a fixed-point number. */
    long computeCost() {
      return (sizeBytes << Short.SIZE) / weight;
    }
  }

  private TableResidency() {}

  /** Returns the loads whose cost the recent reads of {@code shard} have already paid. */
  public static List<Load> selectLoads(Shard shard, long maxHeapBytes) {
    return selectLoads(shard, maxHeapBytes / 100 * LOADED_PERCENT, true);
  }

  /** Returns the loads of a shard that has just been mapped: all that fit, read or not. */
  public static List<Load> selectFirstLoads(Shard shard, long maxHeapBytes) {
    return selectLoads(shard, maxHeapBytes, false);
  }

  private static List<Load> selectLoads(Shard shard, long maxHeapBytes, boolean requiresReads) {
    List<Candidate> candidates = new ArrayList<>();
    for (Table table : requiresReads ? shard.listTables() : shard.openTables(shard.snapshotId())) {
      List<SegmentTable> layers = table.listLayers();
      long readCount = shard.getReadCount(table.layout());
      if (!layers.isEmpty()
          && (!requiresReads
              || readCount * CELLS_PER_READ
                  > layers.stream().mapToLong(SegmentTable::cellCount).sum())) {
        long sizeBytes = ShardLoader.estimateHeapBytes(table.layout(), layers);
        candidates.add(new Candidate(table, Table.OBJECT_BYTES + sizeBytes, readCount + 1));
      }
    }
    if (candidates.isEmpty()) {
      return List.of();
    }
    for (Table table : listResidentTables(shard)) {
      long sizeBytes = table.dictionary().estimateSizeBytes() + table.cells().estimatePageBytes();
      candidates.add(createResident(shard, table, Table.OBJECT_BYTES + sizeBytes));
    }
    return selectFitting(candidates, maxHeapBytes).stream()
        .filter(candidate -> !candidate.table.listLayers().isEmpty())
        .map(candidate -> new Load(candidate.table.layout().tableId(), candidate.sizeBytes))
        .toList();
  }

  /** Returns the ids of the tables without segments that stay within {@code maxHeapBytes}. */
  static BitSet selectKeptTables(Shard shard, long maxHeapBytes) {
    List<Candidate> candidates = new ArrayList<>();
    for (Table table : listResidentTables(shard)) {
      candidates.add(createResident(shard, table, table.estimateRetainedBytes()));
    }
    BitSet tableIds = new BitSet();
    selectFitting(candidates, maxHeapBytes)
        .forEach(candidate -> tableIds.set(candidate.table.layout().tableId()));
    return tableIds;
  }

  private static List<Table> listResidentTables(Shard shard) {
    return shard.listTables().stream().filter(table -> table.listLayers().isEmpty()).toList();
  }

  private static Candidate createResident(Shard shard, Table table, long sizeBytes) {
    return new Candidate(
        table, sizeBytes, RESIDENT_WEIGHT * (shard.getReadCount(table.layout()) + 1));
  }

  private static List<Candidate> selectFitting(List<Candidate> candidates, long maxHeapBytes) {
    candidates.sort(Comparator.comparingLong(Candidate::computeCost));
    List<Candidate> fitting = new ArrayList<>();
    long freeBytes = maxHeapBytes;
    for (Candidate candidate : candidates) {
      if (candidate.sizeBytes <= freeBytes) {
        freeBytes -= candidate.sizeBytes;
        fitting.add(candidate);
      }
    }
    return fitting;
  }
}
