package io.snaproll.tool.load;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.io.Closer;
import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import io.snaproll.schema.ValueText;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns a Parquet file into CSV chunks in the file's order, so that the node checks the values as
 * it does any others.
 */
final class ParquetChunkReader implements ChunkReader {
  private static final int DECODER_THREAD_COUNT = 2;
  private static final int BATCH_ROW_COUNT = 2_048;

  private static final String ARROW_SCHEMA_KEY = "ARROW:schema";
  private static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";

  private final Path file;
  private final Closer closer;
  private final ColumnReaders batches;
  private final List<ParquetColumn> columns = new ArrayList<>();
  private final List<Field> targets;
  private final PartitionValues partition;
  private final long totalRowCount;
  private long rowCount;
  private int batchRowIndex;
  private int batchRowCount;

  private ParquetChunkReader(
      Path file, Path parquet, TableDescription table, @Nullable ZoneId timeZone, Closer closer)
      throws IOException {
    this.file = file;
    this.closer = closer;
    HardwoodContext context = HardwoodContext.create(DECODER_THREAD_COUNT);
    closer.register(context::close);
    ParquetFileReader reader =
        closer.register(ParquetFileReader.open(InputFile.of(parquet), context));
    totalRowCount = reader.getFileMetaData().numRows();
    targets =
        reader.getFileSchema().getRootNode().children().stream()
            .map(node -> findTarget(node, table))
            .toList();
    partition =
        PartitionValues.parsePath(file, table)
            .excludeColumns(targets.stream().map(Field::name).toList());
    batches =
        closer.register(
            reader.buildColumnReaders(ColumnProjection.all()).batchSize(BATCH_ROW_COUNT).build());
    ZoneId int96Zone =
        selectInt96Zone(reader.getFileMetaData().keyValueMetadata().keySet(), timeZone);
    for (Field target : targets) {
      columns.add(
          new ParquetColumn(batches.getColumnReader(columns.size()), target, timeZone, int96Zone));
    }
  }

  /** Parquet needs random access, so {@code decompressed}, if given, is copied to a file. */
  static ChunkReader open(
      Path file,
      @Nullable InputStream decompressed,
      TableDescription table,
      @Nullable ZoneId timeZone)
      throws IOException {
    Closer closer = Closer.create();
    try {
      Path parquet = decompressed == null ? file : Files.createTempFile("snaproll-", ".parquet");
      if (decompressed != null) {
        parquet.toFile().deleteOnExit();
        closer.register(() -> Files.delete(parquet));
        Files.copy(decompressed, parquet, REPLACE_EXISTING);
      }
      return new ParquetChunkReader(file, parquet, table, timeZone, closer);
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }

  /** Spark's INT96 timestamps are in UTC. Arrow's are in UTC or local, column by column. */
  private static @Nullable ZoneId selectInt96Zone(
      Set<String> footerKeys, @Nullable ZoneId timeZone) {
    if (footerKeys.contains(SPARK_SCHEMA_KEY)
        || (timeZone != null && timeZone.normalized().equals(ZoneOffset.UTC))) {
      return ZoneOffset.UTC;
    }
    return footerKeys.contains(ARROW_SCHEMA_KEY) ? null : timeZone;
  }

  private static Field findTarget(SchemaNode node, TableDescription table) {
    String column = "column " + ValueText.quote(node.name());
    if (node instanceof SchemaNode.GroupNode || node.maxRepetitionLevel() > 0) {
      throw new IllegalArgumentException(column + " has a nested type");
    }
    return table
        .findColumn(node.name().strip())
        .orElseThrow(
            () -> new IllegalArgumentException(column + " is unknown in table " + table.name()));
  }

  @Override
  public @Nullable Chunk readChunk() throws IOException {
    ByteWriter body = new ByteWriter(Chunk.MAX_BYTES / 2);
    partition.writeCsvNames(',', body);
    for (int i = 0; i < targets.size(); i++) {
      CsvFields.writeQuoted(targets.get(i).name(), body);
      writeSeparator(i, body);
    }
    long firstRowNumber = rowCount + 1;
    IntArrayList lineNumbers = new IntArrayList();
    int lineNumber = 2;
    while (lineNumbers.size() < Chunk.MAX_ROW_COUNT
        && body.size() < Chunk.MAX_BYTES
        && advanceRow()) {
      int startOffset = body.size();
      writeRow(body);
      lineNumbers.add(lineNumber);
      for (int i = startOffset; i < body.size(); i++) {
        lineNumber += Chunk.endsLine(body.array(), i) ? 1 : 0;
      }
    }
    if (lineNumbers.isEmpty()) {
      return null;
    }
    int[] starts = lineNumbers.toIntArray();
    return new Chunk(
        body.toByteArray(),
        Chunk.CSV,
        line ->
            line == 1
                ? file.toString()
                : file + ": row " + (firstRowNumber + findRowIndex(starts, (int) line)),
        starts[starts.length - 1],
        (long) ((double) rowCount / totalRowCount * Files.size(file)));
  }

  private static int findRowIndex(int[] firstLineNumbers, int lineNumber) {
    int index = Arrays.binarySearch(firstLineNumbers, lineNumber);
    return index >= 0 ? index : -index - 2;
  }

  private boolean advanceRow() throws IOException {
    batchRowIndex++;
    while (batchRowIndex >= batchRowCount) {
      if (!batches.nextBatch()) {
        if (rowCount != totalRowCount) {
          throw new IOException(
              "%d rows were decoded, but the footer counts %d".formatted(rowCount, totalRowCount));
        }
        return false;
      }
      batchRowIndex = 0;
      batchRowCount = batches.getRecordCount();
    }
    rowCount++;
    return true;
  }

  private void writeRow(ByteWriter body) {
    partition.writeCsvValues(',', body);
    try {
      for (int i = 0; i < columns.size(); i++) {
        columns.get(i).writeField(batchRowIndex, body);
        writeSeparator(i, body);
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("row " + rowCount + ": " + e.getMessage(), e);
    }
  }

  private void writeSeparator(int columnIndex, ByteWriter body) {
    body.writeByte(columnIndex == targets.size() - 1 ? '\n' : ',');
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
