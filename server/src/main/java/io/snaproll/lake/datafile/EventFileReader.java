package io.snaproll.lake.datafile;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.schema.ColumnDefault;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * An event file that passed its checksum. Immutable.
 *
 * <p>Pages are decoded on the calling thread with Hardwood's internal decoder. Its public readers
 * start two threads for each column, which costs far more than decoding a small file; see
 * journal/event-files-and-packing.md.
 */
final class EventFileReader {
  private static final HardwoodContextImpl CONTEXT = HardwoodContextImpl.create(1);

  /** Rows in file order, with the origin of each; see {@link FileLayout}. */
  record Rows(RowBatch batch, long[] origins) {}

  private final Table table;
  private final EventFile file;
  private final FileContent content;
  private final FileSchema schema;
  private final List<RowGroup> rowGroups;

  EventFileReader(Lake lake, EventFile file, FileContent content) throws IOException {
    this.file = file;
    this.content = content;
    table = lake.schema().tables().get(file.tableId());
    FileMetaData footer = content.readFooter();
    if (!FileLayout.VERSION.equals(footer.keyValueMetadata().get(FileLayout.VERSION_KEY))) {
      throw new CorruptDataException(
          "%s is not in format %s; a later release may have written it"
              .formatted(file.key(), FileLayout.VERSION));
    }
    schema = FileSchema.fromSchemaElements(footer.schema());
    rowGroups = footer.rowGroups();
  }

  List<RowGroup> getRowGroups() {
    return rowGroups;
  }

  Rows decode(List<RowGroup> selectedGroups) throws IOException {
    int rowCount = Math.toIntExact(selectedGroups.stream().mapToLong(RowGroup::numRows).sum());
    RowBatch batch = new RowBatch(table, rowCount, i -> hasValues(selectedGroups, i));
    Rows rows = new Rows(batch, new long[rowCount]);
    for (RowGroup rowGroup : selectedGroups) {
      int start = rows.batch().addRows((int) rowGroup.numRows());
      long groupOffset = rowGroup.columns().getFirst().chunkStartOffset();
      ColumnChunk last = rowGroup.columns().getLast();
      long groupEnd = last.chunkStartOffset() + last.metaData().totalCompressedSize();
      ByteBuffer group = content.read(groupOffset, Math.toIntExact(groupEnd - groupOffset));
      for (int i = 0; i <= FileLayout.getOriginColumnIndex(file); i++) {
        if (i >= file.columnCount() || batch.isPresent(i)) {
          ColumnChunk chunk = rowGroup.columns().get(i);
          ByteBuffer pages =
              group.slice(
                  (int) (chunk.chunkStartOffset() - groupOffset),
                  (int) chunk.metaData().totalCompressedSize());
          decodeChunk(chunk, pages, i, rows, start);
        }
      }
    }
    writeMissingValues(batch);
    return rows;
  }

  private void writeMissingValues(RowBatch batch) {
    for (int columnIndex = file.columnCount();
        columnIndex < table.columns().size();
        columnIndex++) {
      ColumnDefault value = table.findMissingValue(columnIndex);
      for (int i = 0; value != null && i < batch.rowCount(); i++) {
        if (!batch.isDeleted(i)) {
          value.writeValue(batch, columnIndex, i);
        }
      }
    }
  }

  private boolean hasValues(List<RowGroup> groups, int columnIndex) {
    if (columnIndex >= file.columnCount()) {
      return table.findMissingValue(columnIndex) != null;
    }
    for (RowGroup group : groups) {
      Statistics statistics = group.columns().get(columnIndex).metaData().statistics();
      if (statistics == null || !Objects.equals(statistics.nullCount(), group.numRows())) {
        return true;
      }
    }
    return false;
  }

  private void decodeChunk(
      ColumnChunk chunk, ByteBuffer pages, int columnIndex, Rows rows, int start)
      throws CorruptDataException {
    ColumnSchema column = schema.getColumn(columnIndex);
    PageDecoder decoder =
        new PageDecoder(chunk.metaData(), column, PageCompression.DECOMPRESSOR_FACTORY);
    Dictionary dictionary = null;
    int rowIndex = start;
    int offset = 0;
    while (offset < pages.limit()) {
      ThriftCompactReader thrift = new ThriftCompactReader(pages.duplicate(), offset);
      PageHeader header = PageHeaderReader.read(thrift);
      int size = thrift.getBytesRead() + header.compressedPageSize();
      ByteBuffer bytes = pages.slice(offset, size);
      offset += size;
      if (header.type() == PageType.DICTIONARY_PAGE) {
        dictionary = DictionaryParser.parse(bytes, column, chunk.metaData(), CONTEXT);
      } else {
        Page page = decoder.decodePage(bytes, dictionary);
        copyPage(page, columnIndex, rows, rowIndex);
        rowIndex += page.size();
      }
    }
    if (rowIndex != rows.batch().rowCount()) {
      throw new CorruptDataException(
          "column %s of %s ends at row %d, expected %d"
              .formatted(column.name(), file.key(), rowIndex, rows.batch().rowCount()));
    }
  }

  /** The rows start as NULL, so only present values are written. */
  private void copyPage(Page page, int columnIndex, Rows rows, int start) {
    RowBatch batch = rows.batch();
    int size = page.size();
    int[] levels = page.allPresent() ? null : page.definitionLevels();
    if (page instanceof Page.DictionaryByteArrayPage encoded) {
      // The page's own getter would copy an entry for each row.
      byte[][] entries = new byte[encoded.dictionary().size()][];
      Arrays.setAll(entries, encoded.dictionary()::entry);
      for (int i = 0; i < size; i++) {
        if (levels == null || levels[i] > 0) {
          batch.setBytes(columnIndex, start + i, entries[encoded.dictIndices()[i]]);
        }
      }
    } else if (page instanceof Page.BinaryPage texts) {
      for (int i = 0; i < size; i++) {
        if (levels == null || levels[i] > 0) {
          batch.setBytes(columnIndex, start + i, texts.get(i));
        }
      }
    } else if (columnIndex == FileLayout.getOriginColumnIndex(file)) {
      System.arraycopy(toLongs(page), 0, rows.origins(), start, size);
    } else if (columnIndex == FileLayout.getDeletedColumnIndex(file)) {
      System.arraycopy(((Page.BooleanPage) page).values(), 0, batch.deletedArray(), start, size);
    } else {
      long[] values = toLongs(page);
      for (int i = 0; i < size; i++) {
        if (levels == null || levels[i] > 0) {
          batch.setLong(columnIndex, start + i, values[i]);
        }
      }
    }
  }

  private static long[] toLongs(Page page) {
    if (page instanceof Page.LongPage longs) {
      return longs.values();
    }
    long[] values = new long[page.size()];
    if (page instanceof Page.IntPage ints) {
      Arrays.setAll(values, ints::get);
    } else {
      Page.BooleanPage flags = (Page.BooleanPage) page;
      Arrays.setAll(values, i -> flags.get(i) ? 1 : 0);
    }
    return values;
  }
}
