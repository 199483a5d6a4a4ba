package io.snaproll.lake.datafile;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.runtime.ArrayFootprint;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Builds one Parquet file, in memory unless it is large, where only the open row group is not
 * encoded. It holds no thread or handle, so it can be abandoned. One thread at a time may use it.
 */
final class EventFileWriter {

  /** A decoded column with its header fits 512 KiB; see {@link ArrayFootprint}. */
  private static final int MAX_ROW_GROUP_ROW_COUNT = (64 << 10) - 2;

  private static final long MAX_ROW_GROUP_BYTES = 16 << 20;
  private static final int TYPICAL_FOOTER_BYTES = 2 << 10;
  private static final int TYPICAL_ROW_BYTES = 40;
  private static final int TYPICAL_CELL_BYTES = 16;

  /** The size of the open row group is checked after this many rows at most. */
  private static final int MAX_SLICE_ROW_COUNT = 1 << 10;

  private static final long MAX_SLICE_BYTES = 1 << 20;

  private static final int PART_BYTES = 4 << 20;

  interface RowSource {
    /** Calls {@link #append} for at most a row group, or returns false if no rows are left. */
    boolean appendNextRows() throws IOException;
  }

  private final Table table;
  private final int columnCount;
  private final FileLayout layout;
  private final ParquetOutput file;
  private final RowBatch openRows;
  private final LongArrayList openOrigins;
  private final CRC32C checksum = new CRC32C();
  private boolean hasFooter;
  private long openBytes;
  private long decodedBytes;

  /**
   * The file has the first {@code columnCount} columns, and the others are absent from all rows.
   * {@code expectedRowCount} only sizes buffers.
   */
  EventFileWriter(Table table, int columnCount, FileLayout layout, long expectedRowCount) {
    this.table = table;
    this.columnCount = columnCount;
    this.layout = layout;
    int capacity = (int) Math.min(expectedRowCount, estimateGroupRowCount(columnCount));
    file =
        new ParquetOutput(
            layout.listColumns(table, columnCount),
            TYPICAL_FOOTER_BYTES + capacity * TYPICAL_ROW_BYTES);
    openRows = new RowBatch(table, capacity, i -> i < columnCount);
    openOrigins = new LongArrayList(capacity);
  }

  /** Estimates the rows of a full row group. */
  static int estimateGroupRowCount(int columnCount) {
    return Math.clamp(
        MAX_ROW_GROUP_BYTES / columnCount / TYPICAL_CELL_BYTES, 1, MAX_ROW_GROUP_ROW_COUNT);
  }

  /** Estimates the entries of a footer, each of which takes about 600 bytes of heap. */
  static long estimateChunkCount(long rowCount, int columnCount) {
    return rowCount * columnCount / estimateGroupRowCount(columnCount);
  }

  /** Appends {@code rows}, all with the same {@code origin}; see {@link FileLayout}. */
  void append(RowBatch rows, long origin) {
    for (int i = columnCount; i < rows.table().columns().size(); i++) {
      checkArgument(
          !rows.isPresent(i), "columnIndex=%s is not among the file's %s", i, columnCount);
    }
    int start = 0;
    while (start < rows.rowCount()) {
      int freeCount = MAX_ROW_GROUP_ROW_COUNT - openRows.rowCount();
      int end = Math.min(rows.rowCount(), start + Math.min(freeCount, MAX_SLICE_ROW_COUNT));
      long sliceBytes = estimateOpenBytes(rows, start, end);
      while (sliceBytes > MAX_SLICE_BYTES && end - start > 1) {
        end = (start + end) / 2;
        sliceBytes = estimateOpenBytes(rows, start, end);
      }
      int firstIndex = openRows.appendRows(rows, start, end);
      openOrigins.size(openRows.rowCount());
      Arrays.fill(openOrigins.elements(), firstIndex, openRows.rowCount(), origin);
      openBytes += sliceBytes;
      if (openRows.rowCount() == MAX_ROW_GROUP_ROW_COUNT || openBytes >= MAX_ROW_GROUP_BYTES) {
        writeRowGroup();
      }
      start = end;
    }
  }

  private long estimateOpenBytes(RowBatch rows, int start, int end) {
    long absentCellCount = (long) (end - start) * (columnCount - rows.countPresentColumns());
    return rows.estimateSizeBytes(start, end) + absentCellCount * RowBatch.CELL_BYTES;
  }

  /** Ends the file and writes it durably to {@code key}. */
  EventFile finish(Lake lake, String key) throws IOException {
    return finish(lake, key, () -> false);
  }

  /** Like {@link #finish(Lake, String)}, after the rows of {@code source}, which it streams. */
  EventFile finish(Lake lake, String key, RowSource source) throws IOException {
    fillBuffer(
        source, layout == FileLayout.SMALL ? Long.MAX_VALUE : FileContent.MAX_BUFFERED_BYTES);
    if (hasFooter) {
      byte[] content = takePart();
      lake.store().put(key, content);
      if (layout == FileLayout.SMALL) {
        lake.smallFileCache().addObject(key, content);
      }
    } else {
      lake.store()
          .putParts(
              key,
              () -> {
                fillBuffer(source, PART_BYTES);
                return file.getBufferedBytes() == 0 ? null : takePart();
              });
    }
    return new EventFile(
        table.id(),
        key,
        file.getRowCount(),
        file.getTakenBytes(),
        (int) checksum.getValue(),
        columnCount,
        decodedBytes);
  }

  private void fillBuffer(RowSource source, long targetBytes) throws IOException {
    while (!hasFooter && file.getBufferedBytes() < targetBytes) {
      if (!source.appendNextRows()) {
        if (openRows.rowCount() > 0) {
          writeRowGroup();
        }
        file.writeFooter(Map.of(FileLayout.VERSION_KEY, FileLayout.VERSION));
        hasFooter = true;
      }
    }
  }

  private byte[] takePart() {
    byte[] part = file.takeBytes();
    checksum.update(part);
    return part;
  }

  static int computeChecksum(byte[] content) {
    return Hashing.crc32c().hashBytes(content).asInt();
  }

  private void writeRowGroup() {
    int rowCount = openRows.rowCount();
    for (int i = 0; i < columnCount; i++) {
      if (table.columns().get(i).type().isVarchar()) {
        file.writeStrings(openRows.bytesArray(i), openRows.nullArray(i), rowCount);
      } else {
        file.writeNumbers(openRows.longArray(i), openRows.nullArray(i), rowCount);
      }
    }
    boolean[] noNulls = openRows.nullArray(table.versionColumnIndex());
    long[] values = new long[rowCount];
    Arrays.setAll(values, i -> openRows.isDeleted(i) ? 1 : 0);
    file.writeNumbers(values, noNulls, rowCount);
    file.writeNumbers(openOrigins.elements(), noNulls, rowCount);
    if (layout == FileLayout.PACKED) {
      Arrays.setAll(values, i -> file.getRowCount() + i);
      file.writeNumbers(values, noNulls, rowCount);
    }
    file.finishRowGroup(rowCount);
    openRows.clear();
    decodedBytes += openBytes;
    openBytes = 0;
  }
}
