package io.snaproll.lake.datafile;

import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Snapshot.CommittedFile;
import io.snaproll.runtime.Interrupts;
import io.snaproll.runtime.ThreadPriority;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** The files that ingest writes: one for each table in a group of requests. Both calls block. */
public final class SmallFiles {
  /** Rows of the request at {@code requestIndex} in its group. */
  public record RequestBatch(int requestIndex, RowBatch rows) {}

  /** A file in memory, still compressed. */
  public static final class FetchedFile {
    private final Lake lake;
    private final CommittedFile file;
    private final byte[] content;

    private FetchedFile(Lake lake, CommittedFile file, byte[] content) {
      this.lake = lake;
      this.file = file;
      this.content = content;
    }

    /** Returns the rows of the accepted requests in event order; there may be none. */
    public RowBatch decode() throws IOException {
      EventFileReader reader = new EventFileReader(lake, file.file(), content);
      return selectAccepted(reader.decode(reader.getRowGroups()), file);
    }

    /** Appends those rows, with only one row group in memory. */
    void appendTo(PackWriter writer, long snapshotId) throws IOException {
      EventFileReader reader = new EventFileReader(lake, file.file(), content);
      for (var rowGroup : reader.getRowGroups()) {
        Interrupts.checkNotInterrupted();
        writer.append(snapshotId, selectAccepted(reader.decode(List.of(rowGroup)), file));
      }
    }
  }

  private SmallFiles() {}

  /** Writes {@code batches}, which are of one table and not empty, durably and in list order. */
  public static EventFile write(
      Lake lake, List<RequestBatch> batches, long baseSnapshotId, long randomId)
      throws IOException {
    Table table =
        batches.stream()
            .map(batch -> batch.rows().table())
            .max(Comparator.comparingInt(Table::schemaVersion))
            .orElseThrow();
    long rowCount = batches.stream().mapToLong(batch -> batch.rows().rowCount()).sum();
    EventFileWriter writer =
        new EventFileWriter(table, table.columns().size(), FileLayout.SMALL, rowCount);
    for (RequestBatch batch : batches) {
      writer.append(batch.rows(), batch.requestIndex());
    }
    return writer.finish(lake, DataKeys.formatSmall(table, baseSnapshotId, randomId));
  }

  /** Reads a file and verifies its checksum. Packing and replays evict nothing from the cache. */
  public static FetchedFile fetch(Lake lake, CommittedFile file) throws IOException {
    byte[] content = EventFileReader.fetchFile(lake, file.file());
    if (!ThreadPriority.isBackgroundThread()) {
      lake.smallFileCache().addObject(file.file().key(), content);
    }
    return new FetchedFile(lake, file, content);
  }

  private static RowBatch selectAccepted(EventFileReader.Rows rows, CommittedFile file) {
    if (file.rejectedRequestIndexes().isEmpty()) {
      return rows.batch();
    }
    BitSet rejected = new BitSet();
    file.rejectedRequestIndexes().forEach(rejected::set);
    RowBatch accepted = new RowBatch(rows.batch().table(), 0, rows.batch()::isPresent);
    for (int i = 0; i < rows.origins().length; i++) {
      if (!rejected.get((int) rows.origins()[i])) {
        accepted.appendRow(rows.batch(), i);
      }
    }
    return accepted;
  }
}
