package io.snaproll.lake.datafile;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.PackIndex.Segment;
import io.snaproll.lake.PackIndex.Slice;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.Snapshot.CommittedFile;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds a pack of level 0: at most one file for each table, and an index. One thread at a time may
 * use it.
 *
 * <p>A pack becomes the only copy of its events, so each file is read back from the store, decoded
 * and compared with the appended rows.
 */
public final class PackWriter {
  /** Bounds the footers, which a reader of the pack holds together. */
  private static final long MAX_CHUNK_COUNT = 50_000;

  /** Bounds the row groups, one of each table, that a reader of the pack holds together. */
  private static final long MAX_OPEN_CELL_COUNT = 4_000_000;

  /** Returns each file once. */
  public interface FileSource {
    SmallFiles.FetchedFile fetchFile(CommittedFile file) throws IOException;
  }

  private record TableSize(long rowCount, int columnCount) {
    TableSize add(TableSize other) {
      return new TableSize(rowCount + other.rowCount, Math.max(columnCount, other.columnCount));
    }

    long estimateChunkCount() {
      return EventFileWriter.estimateChunkCount(rowCount, columnCount);
    }

    long estimateOpenCellCount() {
      return Math.min(rowCount, EventFileWriter.estimateGroupRowCount(columnCount)) * columnCount;
    }
  }

  private record SnapshotFile(long snapshotId, CommittedFile file) {}

  /** Appends the row groups of one table's small files. */
  private final class TableSource implements EventFileWriter.RowSource {
    private final Deque<SnapshotFile> remainingFiles = new ArrayDeque<>();
    private final FileSource source;
    private SmallFiles.@Nullable RowGroups groups;

    TableSource(List<Snapshot> snapshots, int tableId, FileSource source) {
      this.source = source;
      for (Snapshot snapshot : snapshots) {
        for (CommittedFile file : snapshot.files()) {
          if (file.file().tableId() == tableId) {
            remainingFiles.add(new SnapshotFile(snapshot.id(), file));
          }
        }
      }
    }

    @Override
    public boolean appendNextRows() throws IOException {
      for (; !remainingFiles.isEmpty(); remainingFiles.removeFirst(), groups = null) {
        if (groups == null) {
          groups = source.fetchFile(remainingFiles.getFirst().file()).openRowGroups();
        }
        RowBatch rows = groups.readNext();
        if (rows != null) {
          append(remainingFiles.getFirst().snapshotId(), rows);
          return true;
        }
      }
      return false;
    }
  }

  private final Lake lake;
  private final Schema schema;
  private final ToIntFunction<Table> columnCounts;
  private final Map<Integer, EventFileWriter> writersByTableId = new TreeMap<>();
  private final Map<Integer, RowDigest> digestsByTableId = new TreeMap<>();
  private final List<EventFile> files = new ArrayList<>();

  /** The files get the columns of the current schema, so no row may be from a later one. */
  public PackWriter(Lake lake) {
    this(lake, table -> table.columns().size());
  }

  PackWriter(Lake lake, ToIntFunction<Table> columnCounts) {
    this.lake = lake;
    this.columnCounts = columnCounts;
    schema = lake.schema();
  }

  /** Returns the first of {@code snapshots}, and the next ones while their pack stays readable. */
  public static List<Snapshot> limitSnapshots(List<Snapshot> snapshots) {
    Map<Integer, TableSize> sizes = new TreeMap<>();
    for (int count = 0; count < snapshots.size(); count++) {
      addSizes(snapshots.get(count), sizes);
      if (sizes.values().stream().mapToLong(TableSize::estimateChunkCount).sum() > MAX_CHUNK_COUNT
          || sizes.values().stream().mapToLong(TableSize::estimateOpenCellCount).sum()
              > MAX_OPEN_CELL_COUNT) {
        return snapshots.subList(0, Math.max(1, count));
      }
    }
    return snapshots;
  }

  /**
   * Durably writes the pack of consecutive {@code snapshots}, one table at a time. A file has no
   * more columns than the widest of its sources.
   */
  public static Pack write(
      Lake lake, List<Snapshot> snapshots, FileSource source, long baseSnapshotId, long randomId)
      throws IOException {
    Map<Integer, TableSize> sizes = new TreeMap<>();
    snapshots.forEach(snapshot -> addSizes(snapshot, sizes));
    PackWriter writer =
        new PackWriter(lake, table -> requireNonNull(sizes.get(table.id())).columnCount);
    for (int tableId : sizes.keySet()) {
      var _ =
          writer.writeFiles(
              writer.new TableSource(snapshots, tableId, source), baseSnapshotId, randomId);
    }
    return writer.finish(snapshots, baseSnapshotId, randomId);
  }

  private static void addSizes(Snapshot snapshot, Map<Integer, TableSize> sizesByTableId) {
    for (CommittedFile committed : snapshot.files()) {
      EventFile file = committed.file();
      sizesByTableId.merge(
          file.tableId(), new TableSize(file.rowCount(), file.columnCount()), TableSize::add);
    }
  }

  /** Appends accepted rows. Calls come in ascending snapshot order, and then in event order. */
  public void append(long snapshotId, RowBatch rows) throws IOException {
    if (rows.rowCount() == 0) {
      return;
    }
    EventFileWriter writer = writersByTableId.get(rows.table().id());
    if (writer == null) {
      Table table = schema.tables().get(rows.table().id());
      writer =
          new EventFileWriter(
              table, columnCounts.applyAsInt(table), FileLayout.PACKED, rows.rowCount());
      writersByTableId.put(rows.table().id(), writer);
    }
    RowBatch stored =
        rows.omitMissingValues(columnCounts.applyAsInt(schema.tables().get(rows.table().id())));
    getDigest(rows.table().id()).addRows(stored, _ -> snapshotId);
    writer.append(stored, snapshotId);
  }

  /** Durably writes the pack of {@code snapshots}, which are consecutive and all appended. */
  public Pack finish(List<Snapshot> snapshots, long baseSnapshotId, long randomId)
      throws IOException {
    var _ = writeFiles(() -> false, baseSnapshotId, randomId);
    Segment segment =
        new Segment(
            snapshots.getFirst().id(),
            snapshots.getLast().id(),
            snapshots.getFirst().commitTimeMillis(),
            SnapshotTimeline.encodeIntervals(snapshots),
            files.stream().map(file -> new Slice(0, file)).toList(),
            snapshots.stream().map(Snapshot::backfillStep).filter(Objects::nonNull).toList());
    return writeIndex(lake, segment, baseSnapshotId, randomId);
  }

  /** Writes the empty pack of the ids between {@code last} and {@code nextSnapshotId}. */
  public static Pack writeLostRange(Lake lake, Snapshot last, long nextSnapshotId, long randomId)
      throws IOException {
    Segment segment =
        new Segment(
            last.id() + 1,
            nextSnapshotId - 1,
            last.commitTimeMillis(),
            new byte[0],
            List.of(),
            List.of());
    return writeIndex(lake, segment, nextSnapshotId, randomId);
  }

  private static Pack writeIndex(Lake lake, Segment segment, long baseSnapshotId, long randomId)
      throws IOException {
    return MergedPackWriter.write(
        lake, 0, new PackIndex(List.of(), List.of(segment)), baseSnapshotId, randomId);
  }

  /**
   * Ends the files of the tables that were appended to, and returns all files so far. Unless {@code
   * source} is empty, it appends to one table, and no other may have an open file.
   */
  List<EventFile> writeFiles(EventFileWriter.RowSource source, long baseSnapshotId, long randomId)
      throws IOException {
    boolean hasRows = true;
    while (hasRows && writersByTableId.isEmpty()) {
      hasRows = source.appendNextRows();
    }
    for (int tableId : List.copyOf(writersByTableId.keySet())) {
      Table table = schema.tables().get(tableId);
      // A dropped table and its successor have the same directory.
      String key = DataKeys.formatPacked(table, 0, baseSnapshotId, randomId + files.size());
      files.add(requireNonNull(writersByTableId.get(tableId)).finish(lake, key, source));
      writersByTableId.remove(tableId);
      checkStoredRows(files.getLast());
    }
    return files;
  }

  private RowDigest getDigest(int tableId) {
    return digestsByTableId.computeIfAbsent(tableId, _ -> new RowDigest());
  }

  private void checkStoredRows(EventFile file) throws IOException {
    String location = lake.store().locate(file.key());
    try {
      long digest =
          new PackedFileCursor(lake, new Slice(0, file), FileContent.MAX_BUFFERED_BYTES)
              .computeDigest(file.columnCount());
      if (digest != getDigest(file.tableId()).getValue()) {
        throw new CorruptDataException(location + " does not decode to the rows that were packed");
      }
    } catch (RuntimeException e) {
      throw new CorruptDataException(location + " cannot be decoded", e);
    }
  }
}
