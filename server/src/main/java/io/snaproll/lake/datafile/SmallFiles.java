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
import org.jspecify.annotations.Nullable;

/** The files that ingest writes: one for each table in a group of requests. Both calls block. */
public final class SmallFiles {
  /** Rows of the request at {@code requestIndex} in its group. */
  public record RequestBatch(int requestIndex, RowBatch rows) {}

  interface RowGroups {
    /** Returns the accepted rows of the next row group, possibly none, or null after the last. */
    @Nullable RowBatch readNext() throws IOException;
  }

  /** A verified file, still compressed. */
  public static final class FetchedFile {
    private final Lake lake;
    private final CommittedFile file;
    private final FileContent content;

    private FetchedFile(Lake lake, CommittedFile file, FileContent content) {
      this.lake = lake;
      this.file = file;
      this.content = content;
    }

    /** Returns the rows of the accepted requests in event order; there may be none. */
    public RowBatch decode() throws IOException {
      EventFileReader reader = new EventFileReader(lake, file.file(), content);
      return selectAccepted(reader.decode(reader.getRowGroups()), file);
    }

    /** Returns those rows, with only one row group in memory. */
    RowGroups openRowGroups() throws IOException {
      EventFileReader reader = new EventFileReader(lake, file.file(), content);
      var groups = reader.getRowGroups().iterator();
      return () -> {
        Interrupts.checkNotInterrupted();
        return groups.hasNext()
            ? selectAccepted(reader.decode(List.of(groups.next())), file)
            : null;
      };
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
    FileContent content = FileContent.fetchSmallFile(lake, file.file());
    if (content instanceof FileContent.Buffered(byte[] bytes)
        && !ThreadPriority.isBackgroundThread()) {
      lake.smallFileCache().addObject(file.file().key(), bytes);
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
