package io.snaproll.spark;

import io.snaproll.store.ObjectStore;
import io.snaproll.tool.verify.EventSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads some columns of the events of one source that belong to the snapshot. It decodes with
 * Spark's Parquet library, not with the one that wrote the file. One thread at a time uses it.
 *
 * <p>An event's position is its source's index and then its row's, so positions follow event order.
 * A position is below 2^62.
 */
final class EventCursor {
  private static final int ROW_INDEX_BITS = 31;

  private final EventSource source;
  private final ParquetFileReader reader;
  private final ColumnCursor[] requestedColumns;
  private final ColumnCursor[] storedColumns;
  private final ColumnCursor deleted;

  /** {@code _snapshot_id} in a packed file, and {@code _request} in a small one. */
  private final ColumnCursor origin;

  private final BitSet rejectedRequests = new BitSet();
  private final long lastPosition;
  private long position;
  private long lastRowGroupPosition;

  EventCursor(ObjectStore store, EventSource source, int sourceIndex, List<Integer> columnIndexes) {
    this.source = source;
    source.rejectedRequestIndexes().forEach(rejectedRequests::set);
    position = toPosition(sourceIndex) - 1;
    lastRowGroupPosition = position;
    lastPosition = position + source.rowCount();
    requestedColumns = columnIndexes.stream().map(ColumnCursor::new).toArray(ColumnCursor[]::new);
    deleted = new ColumnCursor(source.columnCount());
    origin = new ColumnCursor(source.columnCount() + 1);
    List<ColumnCursor> stored = new ArrayList<>(List.of(requestedColumns));
    // A column that was added after the file was written keeps its first value, or NULL.
    for (ColumnCursor column : requestedColumns) {
      column.setConstant(source.missingValues().get(column.getIndex()));
    }
    stored.removeIf(column -> column.getIndex() >= source.columnCount());
    stored.addAll(List.of(deleted, origin));
    storedColumns = stored.toArray(ColumnCursor[]::new);
    try {
      reader = openReader(new SourceFile(store, source), source.rowCount(), stored);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ParquetFileReader openReader(
      SourceFile file, long rowCount, List<ColumnCursor> columns) throws IOException {
    ParquetFileReader reader =
        ParquetFileReader.open(
            file, ParquetReadOptions.builder(new PlainParquetConfiguration()).build());
    if (reader.getRecordCount() != rowCount) {
      throw new IOException(
          "%s has %d rows; expected %d".formatted(file, reader.getRecordCount(), rowCount));
    }
    MessageType schema = reader.getFileMetaData().getSchema();
    List<Type> fields = columns.stream().map(c -> schema.getType(c.getIndex())).toList();
    reader.setRequestedSchema(new MessageType(schema.getName(), fields));
    return reader;
  }

  /** Returns the position of the first row of a source. */
  static long toPosition(int sourceIndex) {
    return (long) sourceIndex << ROW_INDEX_BITS;
  }

  /** Moves to the next event, or releases the decoder and returns false. */
  boolean advanceEvent() {
    try {
      while (position < lastPosition) {
        if (position++ == lastRowGroupPosition) {
          openRowGroup();
        }
        for (ColumnCursor column : storedColumns) {
          column.readValue();
        }
        if (source.isPacked()
            ? origin.getNumber() <= source.lastCommit()
            : !rejectedRequests.get((int) origin.getNumber())) {
          return true;
        }
      }
      reader.close();
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void openRowGroup() throws IOException {
    PageReadStore pages = reader.readNextRowGroup();
    lastRowGroupPosition += pages.getRowCount();
    var descriptors = reader.getFileMetaData().getSchema().getColumns();
    for (ColumnCursor column : storedColumns) {
      column.openChunk(descriptors.get(column.getIndex()), pages);
    }
  }

  long getPosition() {
    return position;
  }

  int getMaxEventCount() {
    return Math.toIntExact(source.rowCount());
  }

  boolean isDelete() {
    return deleted.getNumber() != 0;
  }

  /** {@code index} counts the requested columns. */
  ColumnCursor getColumn(int index) {
    return requestedColumns[index];
  }

  @Nullable Object[] copyValues() {
    @Nullable Object[] values = new Object[requestedColumns.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = requestedColumns[i].copyValue();
    }
    return values;
  }
}
