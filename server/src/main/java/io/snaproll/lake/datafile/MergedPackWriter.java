package io.snaproll.lake.datafile;

import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.PackIndex.Segment;
import io.snaproll.lake.PackIndex.Slice;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes the pack that replaces consecutive packs of one level; see {@link Pack}. */
public final class MergedPackWriter {
  private MergedPackWriter() {}

  /** Blocks until the pack is durable. It holds one slice in memory at a time. */
  public static Pack write(Lake lake, List<Pack> sources, long baseSnapshotId, long randomId)
      throws IOException {
    Pack first = sources.getFirst();
    int level = first.level() + 1;
    List<EventFile> files = new ArrayList<>();
    PackIndex index = new PackIndex(sources, List.of());
    if (level <= Pack.MAX_FILE_LEVEL) {
      List<Segment> segments = new ArrayList<>();
      for (Pack source : sources) {
        segments.addAll(PackIndex.read(lake.store(), source).segments());
      }
      Map<Slice, Slice> copiesBySource = new HashMap<>();
      for (Table table : lake.schema().tables()) {
        for (List<Slice> slices : groupSlices(segments, table)) {
          String key = DataKeys.formatPacked(table, level, baseSnapshotId, randomId + files.size());
          files.add(ParquetConcatenation.write(lake.store(), slices, key, copiesBySource::put));
        }
      }
      index =
          new PackIndex(
              List.of(),
              segments.stream().map(segment -> replaceSlices(segment, copiesBySource)).toList());
    }
    String indexKey = DataKeys.formatPackIndex(level, baseSnapshotId, randomId);
    index.write(lake.store(), indexKey);
    return new Pack(
        level,
        first.firstSnapshotId(),
        sources.getLast().lastSnapshotId(),
        first.firstCommitTimeMillis(),
        sources.stream().mapToLong(Pack::rowCount).sum(),
        indexKey,
        files);
  }

  /**
   * The row groups of a Parquet file have the same columns, so an added column starts a new file.
   */
  private static Collection<List<Slice>> groupSlices(List<Segment> segments, Table table) {
    return segments.stream()
        .flatMap(segment -> segment.slices().stream())
        .filter(slice -> slice.file().tableId() == table.id())
        .collect(
            Collectors.groupingBy(
                slice -> slice.file().columnCount(), TreeMap::new, Collectors.toList()))
        .values();
  }

  private static Segment replaceSlices(Segment segment, Map<Slice, Slice> copiesBySource) {
    return new Segment(
        segment.firstSnapshotId(),
        segment.lastSnapshotId(),
        segment.firstCommitTimeMillis(),
        segment.commitIntervals(),
        segment.slices().stream().map(copiesBySource::get).toList());
  }
}
