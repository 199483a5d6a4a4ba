package io.snaproll.lake.datafile;

import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.PackIndex.Segment;
import io.snaproll.lake.PackIndex.Slice;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Builds a pack of level 0: at most one file for each table, and an index. The files stay in
 * memory, compressed, so the caller bounds the range of snapshots. One thread at a time may use it.
 *
 * <p>A pack becomes the only copy of its events, so each file is read back from the store, decoded
 * and compared with the appended rows.
 */
public final class PackWriter {
  private final Lake lake;
  private final Schema schema;
  private final Map<Integer, EventFileWriter> writersByTableId = new TreeMap<>();
  private final Map<Integer, RowDigest> digestsByTableId = new TreeMap<>();

  /** The files get the columns of the current schema, so no row may be from a later one. */
  public PackWriter(Lake lake) {
    this.lake = lake;
    schema = lake.schema();
  }

  /** Appends accepted rows. Calls come in ascending snapshot order, and then in event order. */
  public void append(long snapshotId, RowBatch rows) throws IOException {
    if (rows.rowCount() == 0) {
      return;
    }
    EventFileWriter writer = writersByTableId.get(rows.table().id());
    if (writer == null) {
      writer =
          new EventFileWriter(
              schema.tables().get(rows.table().id()), FileLayout.PACKED, rows.rowCount());
      writersByTableId.put(rows.table().id(), writer);
    }
    getDigest(rows.table().id()).addRows(rows, _ -> snapshotId);
    writer.append(rows, snapshotId);
  }

  /** Durably writes the pack of {@code snapshots}, which are consecutive and all appended. */
  public Pack finish(List<Snapshot> snapshots, long baseSnapshotId, long randomId)
      throws IOException {
    List<EventFile> files = writeFiles(baseSnapshotId, randomId);
    Segment segment =
        new Segment(
            snapshots.getFirst().id(),
            snapshots.getLast().id(),
            snapshots.getFirst().commitTimeMillis(),
            SnapshotTimeline.encodeIntervals(snapshots),
            files.stream().map(file -> new Slice(0, file)).toList());
    return writeIndex(lake, segment, baseSnapshotId, randomId);
  }

  /** Writes the empty pack of the ids between {@code last} and {@code nextSnapshotId}. */
  public static Pack writeLostRange(Lake lake, Snapshot last, long nextSnapshotId, long randomId)
      throws IOException {
    Segment segment =
        new Segment(
            last.id() + 1, nextSnapshotId - 1, last.commitTimeMillis(), new byte[0], List.of());
    return writeIndex(lake, segment, nextSnapshotId, randomId);
  }

  private static Pack writeIndex(Lake lake, Segment segment, long baseSnapshotId, long randomId)
      throws IOException {
    return MergedPackWriter.write(
        lake, 0, new PackIndex(List.of(), List.of(segment)), baseSnapshotId, randomId);
  }

  List<EventFile> writeFiles(long baseSnapshotId, long randomId) throws IOException {
    List<EventFile> files = new ArrayList<>();
    for (Map.Entry<Integer, EventFileWriter> entry : writersByTableId.entrySet()) {
      Table table = schema.tables().get(entry.getKey());
      String key = DataKeys.formatPacked(table, 0, baseSnapshotId, randomId);
      files.add(entry.getValue().finish(lake, key));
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
      long digest = new PackedFileCursor(lake, new Slice(0, file)).computeDigest();
      if (digest != getDigest(file.tableId()).getValue()) {
        throw new CorruptDataException(location + " does not decode to the rows that were packed");
      }
    } catch (RuntimeException e) {
      throw new CorruptDataException(location + " cannot be decoded", e);
    }
  }
}
