package io.snaproll.lake.datafile;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnOrder;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.FileSchema;
import io.snaproll.common.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Encodes a Parquet file, column by column of each row group, into a buffer that the caller drains.
 * It uses Hardwood's internal encoders, because the public writer costs several times as much; see
 * journal/write-path.md. One thread at a time may use it.
 */
final class ParquetOutput {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
  private static final String CREATED_BY = "snaproll";
  private static final int PARQUET_VERSION = 2;

  private final List<SchemaElement> elements;
  private final FileSchema schema;
  private final ByteWriter buffer;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final List<ColumnChunk> openChunks = new ArrayList<>();
  private long takenBytes;
  private long rowCount;

  ParquetOutput(ParquetColumns columns, int initialCapacity) {
    elements = columns.listElements();
    schema = FileSchema.fromSchemaElements(elements);
    buffer = new ByteWriter(initialCapacity);
    write(MAGIC);
  }

  /** Appends the next column of the open row group, for {@code count} rows. */
  void writeNumbers(long[] values, boolean[] nulls, int count) {
    openChunks.add(startChunk(nulls, count).writeNumbers(values));
  }

  /** Like {@link #writeNumbers}, for UTF-8 text. */
  void writeStrings(byte[][] values, boolean[] nulls, int count) {
    openChunks.add(startChunk(nulls, count).writeStrings(values));
  }

  private ColumnChunkWriter startChunk(boolean[] nulls, int count) {
    return new ColumnChunkWriter(
        buffer, takenBytes, schema.getColumn(openChunks.size()), nulls, count);
  }

  void finishRowGroup(int count) {
    long sizeBytes = 0;
    for (ColumnChunk chunk : openChunks) {
      sizeBytes += chunk.metaData().totalUncompressedSize();
    }
    rowGroups.add(new RowGroup(List.copyOf(openChunks), sizeBytes, count));
    openChunks.clear();
    rowCount += count;
  }

  void writeFooter(Map<String, String> metadata) {
    ThriftCompactWriter footer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        footer,
        new FileMetaData(
            PARQUET_VERSION,
            elements,
            rowCount,
            rowGroups,
            metadata,
            CREATED_BY,
            Collections.nCopies(schema.getColumnCount(), ColumnOrder.TYPE_DEFINED_ORDER)));
    write(footer.toByteArray());
    write(ColumnChunkWriter.toLittleEndian(footer.size(), Integer.BYTES));
    write(MAGIC);
  }

  /** Counts the rows of the finished row groups. */
  long getRowCount() {
    return rowCount;
  }

  int getBufferedBytes() {
    return buffer.size();
  }

  long getTakenBytes() {
    return takenBytes;
  }

  byte[] takeBytes() {
    byte[] part = buffer.toByteArray();
    buffer.clear();
    takenBytes += part.length;
    return part;
  }

  private void write(byte[] bytes) {
    buffer.writeRaw(bytes, 0, bytes.length);
  }
}
