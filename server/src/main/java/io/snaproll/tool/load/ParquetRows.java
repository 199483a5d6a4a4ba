package io.snaproll.tool.load;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.ValueText;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of a Parquet file, in its order. One thread uses it. */
final class ParquetRows implements SourceRows {
  private static final int DECODER_THREAD_COUNT = 2;
  private static final int BATCH_ROW_COUNT = 2_048;

  private static final String ARROW_SCHEMA_KEY = "ARROW:schema";
  private static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";

  private final long fileBytes;
  private final Closer closer;
  private final ColumnReaders batches;
  private final @Nullable ParquetColumn[] columns;

  /** By target index: whether the column's values need neither a conversion nor a check. */
  private final boolean[] verbatimTargets;

  private final PandasMetadata.@Nullable RangeIndex[] rangeIndexes;
  private final long totalRowCount;
  private long rowCount;
  private int batchRowIndex;
  private int batchRowCount;

  private ParquetRows(
      long fileBytes, Path parquet, ColumnMapping mapping, LoadOptions options, Closer closer)
      throws IOException {
    this.fileBytes = fileBytes;
    this.closer = closer;
    HardwoodContext context = HardwoodContext.create(DECODER_THREAD_COUNT);
    closer.register(context::close);
    ParquetFileReader reader =
        closer.register(ParquetFileReader.open(InputFile.of(parquet), context));
    totalRowCount = reader.getFileMetaData().numRows();
    List<String> names = new ArrayList<>();
    for (SchemaNode node : reader.getFileSchema().getRootNode().children()) {
      if (!mapping.findTargets(node.name()).isEmpty()) {
        if (node instanceof SchemaNode.GroupNode || node.maxRepetitionLevel() > 0) {
          throw new IllegalArgumentException(
              "column " + ValueText.quote(node.name()) + " has a nested type");
        }
        names.add(node.name());
      }
    }
    if (names.isEmpty()) {
      throw new IllegalArgumentException("every column is skipped");
    }
    ColumnProjection projection = ColumnProjection.columns(names.toArray(String[]::new));
    batches =
        closer.register(reader.buildColumnReaders(projection).batchSize(BATCH_ROW_COUNT).build());
    ZoneId timeZone = options.parquetTimeZone();
    ZoneId int96Zone =
        selectInt96Zone(reader.getFileMetaData().keyValueMetadata().keySet(), timeZone);
    columns = new ParquetColumn[mapping.getTargets().size()];
    verbatimTargets = new boolean[columns.length];
    PandasMetadata pandas = new PandasMetadata(reader.getFileMetaData().keyValueMetadata());
    for (String name : names) {
      // Arrow keeps pandas' metadata of a column that it has converted.
      LogicalType type = batches.getColumnReader(name).getColumnSchema().logicalType();
      if (type == null || type instanceof LogicalType.IntType) {
        pandas.checkNotPeriod(name);
      }
      for (TargetColumn target : mapping.findTargets(name)) {
        target.checkUnclaimed(columns[target.getIndex()] != null);
        ParquetColumn column =
            new ParquetColumn(
                batches.getColumnReader(name),
                target.describeSource(),
                timeZone,
                pandas.isZoned(name) ? ZoneOffset.UTC : int96Zone);
        columns[target.getIndex()] = column;
        verbatimTargets[target.getIndex()] =
            !target.needsConversion(column.getNotation())
                && !target.hasLocalNumbers(column.getNotation());
      }
    }
    rangeIndexes = new PandasMetadata.RangeIndex[columns.length];
    for (PandasMetadata.RangeIndex index : pandas.listRangeIndexes()) {
      for (TargetColumn target : mapping.matchName(index.name())) {
        if (columns[target.getIndex()] == null) {
          index.checkRowCount(totalRowCount);
          rangeIndexes[target.getIndex()] = index;
        }
      }
    }
    mapping.checkSources(this::hasColumn);
  }

  /** Parquet needs random access, so {@code decompressed}, if given, is copied to a file. */
  static SourceRows open(
      SourceFile file,
      @Nullable InputStream decompressed,
      ColumnMapping mapping,
      LoadOptions options)
      throws IOException {
    Closer closer = Closer.create();
    try {
      Path parquet = decompressed == null ? file.path() : copyToFile(decompressed, closer);
      return new ParquetRows(file.sizeBytes(), parquet, mapping, options, closer);
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }

  /** Returns a temporary file, which {@code closer} deletes. */
  static Path copyToFile(InputStream content, Closer closer) throws IOException {
    Path parquet = Files.createTempFile("snaproll-", ".parquet");
    parquet.toFile().deleteOnExit();
    closer.register(() -> Files.delete(parquet));
    Files.copy(content, parquet, REPLACE_EXISTING);
    return parquet;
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

  @Override
  public boolean hasColumn(TargetColumn target) {
    return columns[target.getIndex()] != null || rangeIndexes[target.getIndex()] != null;
  }

  @Override
  public boolean advanceRow() throws IOException {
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

  @Override
  public void writeField(TargetColumn target, ByteWriter csv) {
    PandasMetadata.RangeIndex index = rangeIndexes[target.getIndex()];
    if (index != null) {
      target.writeValue(index.formatValue(rowCount - 1), TargetColumn.Notation.STANDARD, csv);
      return;
    }
    ParquetColumn column = requireNonNull(columns[target.getIndex()]);
    if (verbatimTargets[target.getIndex()]) {
      column.writeField(batchRowIndex, csv);
    } else if (target.needsConversion(column.getNotation())) {
      target.writeValue(column.findText(batchRowIndex), column.getNotation(), csv);
    } else {
      column.writeField(batchRowIndex, csv);
      target.checkNotation(column.findText(batchRowIndex));
    }
  }

  @Override
  public String getLocationUnit() {
    return "row";
  }

  @Override
  public long getLocation() {
    return rowCount;
  }

  @Override
  public long getFileOffset() {
    return (long) ((double) rowCount / totalRowCount * fileBytes);
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
