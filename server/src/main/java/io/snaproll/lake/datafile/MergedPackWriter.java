package io.snaproll.lake.datafile;

import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.PackIndex.Segment;
import io.snaproll.lake.PackIndex.Slice;
import io.snaproll.lake.SnapshotRange;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Writes the pack that replaces consecutive packs of one level; see {@link Pack}. */
public final class MergedPackWriter {
  private static final long MAX_CHUNK_COUNT = 50_000;

  private MergedPackWriter() {}

  /**
   * Blocks until the pack is durable. It holds one slice in memory at a time, and fails before the
   * next once {@code isCancelled}.
   */
  public static Pack write(
      Lake lake,
      List<Pack> sources,
      long baseSnapshotId,
      long randomId,
      BooleanSupplier isCancelled)
      throws IOException {
    int level = sources.getFirst().level() + 1;
    PackIndex index = new PackIndex(sources, List.of());
    if (level <= Pack.MAX_FILE_LEVEL) {
      List<Segment> segments = new ArrayList<>();
      for (Pack source : sources) {
        segments.addAll(PackIndex.read(lake.store(), source).segments());
      }
      index = new PackIndex(List.of(), segments);
    }
    return write(lake, level, index, baseSnapshotId, randomId, isCancelled);
  }

  /** Writes a pack with the content of {@code source}. Above level 0 it concatenates the slices. */
  static Pack write(Lake lake, int level, PackIndex source, long baseSnapshotId, long randomId)
      throws IOException {
    return write(lake, level, source, baseSnapshotId, randomId, () -> false);
  }

  private static Pack write(
      Lake lake,
      int level,
      PackIndex source,
      long baseSnapshotId,
      long randomId,
      BooleanSupplier isCancelled)
      throws IOException {
    String indexKey = DataKeys.formatPackIndex(level, baseSnapshotId, randomId);
    List<Pack> children = source.children();
    List<Segment> segments = source.segments();
    List<EventFile> files = new ArrayList<>();
    if (level == 0) {
      segments.getFirst().slices().forEach(slice -> files.add(slice.file()));
    } else {
      Map<Slice, Slice> copiesBySource = new HashMap<>();
      for (Table table : lake.schema().tables()) {
        for (List<Slice> group : groupSlices(segments, table)) {
          for (List<Slice> slices = group; !slices.isEmpty(); ) {
            String key =
                DataKeys.formatPacked(table, level, baseSnapshotId, randomId + files.size());
            files.add(
                ParquetConcatenation.write(
                    lake.store(), slices, key, copiesBySource::put, isCancelled));
            slices = slices.stream().dropWhile(copiesBySource::containsKey).toList();
          }
        }
      }
      segments = segments.stream().map(segment -> replaceSlices(segment, copiesBySource)).toList();
    }
    new PackIndex(children, segments).write(lake.store(), indexKey);
    SnapshotRange first = children.isEmpty() ? segments.getFirst() : children.getFirst();
    return new Pack(
        level,
        first.firstSnapshotId(),
        children.isEmpty()
            ? segments.getLast().lastSnapshotId()
            : children.getLast().lastSnapshotId(),
        first.firstCommitTimeMillis(),
        children.stream().mapToLong(Pack::rowCount).sum()
            + files.stream().mapToLong(EventFile::rowCount).sum(),
        indexKey,
        files);
  }

  /**
   * The row groups of a Parquet file have the same columns, so an added column starts a new file.
   * So does a full footer, which its writer and every reader hold in memory.
   */
  private static List<List<Slice>> groupSlices(List<Segment> segments, Table table) {
    List<Slice> slices =
        segments.stream()
            .flatMap(segment -> segment.slices().stream())
            .filter(slice -> slice.file().tableId() == table.id())
            .sorted(Comparator.comparingInt(slice -> slice.file().columnCount()))
            .toList();
    List<List<Slice>> groups = new ArrayList<>();
    int groupColumnCount = 0;
    long groupChunkCount = 0;
    for (Slice slice : slices) {
      int columnCount = slice.file().columnCount();
      long chunkCount =
          columnCount + EventFileWriter.estimateChunkCount(slice.file().rowCount(), columnCount);
      if (columnCount != groupColumnCount || groupChunkCount + chunkCount > MAX_CHUNK_COUNT) {
        groups.add(new ArrayList<>());
        groupColumnCount = columnCount;
        groupChunkCount = 0;
      }
      groups.getLast().add(slice);
      groupChunkCount += chunkCount;
    }
    return groups;
  }

  private static Segment replaceSlices(Segment segment, Map<Slice, Slice> copiesBySource) {
    return segment.withSlices(segment.slices().stream().map(copiesBySource::get).toList());
  }
}
