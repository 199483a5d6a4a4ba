package io.snaproll.lake.datafile;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.PackIndex.Slice;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Joins Parquet files of one schema without decoding a page: it copies each file whole and appends
 * a footer that lists all their row groups. Any Parquet reader sees one file, and each source
 * remains a valid file at its offset, which a node reads alone under its original checksum.
 *
 * <p>The sources are deleted later, so the result is read back: each copy under its checksum, and
 * the footer, whose row groups must address the same bytes as the copies' own footers.
 */
final class ParquetConcatenation implements ObjectStore.PartSource {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
  private static final int PART_BYTES = 8 << 20;

  private record ChunkRange(long startOffset, long dataOffset, long sizeBytes, long rowCount) {}

  private final ObjectStore store;
  private final Iterator<Slice> sources;
  private final BooleanSupplier isCancelled;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private @Nullable FileMetaData sourceFooter;
  private FileContent sourceContent = new FileContent.Buffered(new byte[0]);
  private long sourceOffset;
  private long sizeBytes;
  private int sourceCount;
  private boolean finished;

  private ParquetConcatenation(
      ObjectStore store, List<Slice> sources, BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    this.store = store;
    this.sources = sources.iterator();
  }

  /**
   * Durably writes the first of {@code sources} and its successors of the same schema, and reports
   * each one with its copy.
   */
  static EventFile write(
      ObjectStore store,
      List<Slice> sources,
      String key,
      BiConsumer<Slice, Slice> copyListener,
      BooleanSupplier isCancelled)
      throws IOException {
    ParquetConcatenation content = new ParquetConcatenation(store, sources, isCancelled);
    store.putParts(key, content);
    List<Slice> copies = new ArrayList<>();
    long offset = 0;
    for (Slice source : sources.subList(0, content.sourceCount)) {
      EventFile file = source.file();
      EventFile copy =
          new EventFile(
              file.tableId(),
              key,
              file.rowCount(),
              file.sizeBytes(),
              file.checksum(),
              file.columnCount());
      copies.add(new Slice(offset, copy));
      copyListener.accept(source, copies.getLast());
      offset += file.sizeBytes();
    }
    content.checkStoredFile(key, copies, offset);
    return new EventFile(
        sources.getFirst().file().tableId(),
        key,
        content.countRows(),
        content.sizeBytes,
        (int) content.checksum.getValue(),
        sources.getFirst().file().columnCount());
  }

  @Override
  public byte @Nullable [] readNextPart() throws IOException {
    if (finished) {
      return null;
    }
    if (isCancelled.getAsBoolean()) {
      throw new IOException("the merge was cancelled, because another node has taken it over");
    }
    if (sourceOffset == sourceContent.sizeBytes()) {
      finished = !sources.hasNext() || !tryOpenSource(sources.next());
    }
    byte[] part = finished ? encodeFooter() : readSourcePart();
    checksum.update(part);
    sizeBytes += part.length;
    return part;
  }

  private byte[] readSourcePart() throws IOException {
    byte[] part = new byte[(int) Math.min(PART_BYTES, sourceContent.sizeBytes() - sourceOffset)];
    sourceContent.read(sourceOffset, part.length).get(part);
    sourceOffset += part.length;
    return part;
  }

  /** Returns false for another schema, such as that of a release without field ids. */
  private boolean tryOpenSource(Slice source) throws IOException {
    FileContent content = FileContent.fetch(store, source, FileContent.MAX_BUFFERED_BYTES);
    FileMetaData footer = content.readFooter();
    if (sourceFooter != null && !sourceFooter.schema().equals(footer.schema())) {
      return false;
    }
    sourceContent = content;
    sourceOffset = 0;
    sourceFooter = footer;
    sourceCount++;
    for (RowGroup rowGroup : footer.rowGroups()) {
      List<ColumnChunk> chunks = rowGroup.columns().stream().map(this::relocateChunk).toList();
      rowGroups.add(new RowGroup(chunks, rowGroup.totalByteSize(), rowGroup.numRows()));
    }
    return true;
  }

  private void checkStoredFile(String key, List<Slice> copies, long footerOffset)
      throws IOException {
    List<ChunkRange> expectedRanges = new ArrayList<>();
    for (Slice copy : copies) {
      expectedRanges.addAll(
          listRanges(
              FileContent.fetch(store, copy, FileContent.MAX_BUFFERED_BYTES), copy.offset()));
    }
    byte[] footer = encodeFooter();
    if (!Arrays.equals(footer, store.getRange(key, footerOffset, footer.length + 1))
        || !listRanges(new FileContent.Buffered(footer), 0).equals(expectedRanges)) {
      throw new CorruptDataException(
          store.locate(key) + " has a footer that does not match its row groups");
    }
  }

  private static List<ChunkRange> listRanges(FileContent content, long offset) throws IOException {
    List<ChunkRange> ranges = new ArrayList<>();
    for (RowGroup rowGroup : content.readFooter().rowGroups()) {
      for (ColumnChunk chunk : rowGroup.columns()) {
        ranges.add(
            new ChunkRange(
                offset + chunk.chunkStartOffset(),
                offset + chunk.metaData().dataPageOffset(),
                chunk.metaData().totalCompressedSize(),
                rowGroup.numRows()));
      }
    }
    return ranges;
  }

  /** Page indexes hold offsets of their own, so the new footer does not refer to any. */
  private ColumnChunk relocateChunk(ColumnChunk chunk) {
    ColumnMetaData source = chunk.metaData();
    Long dictionaryOffset = source.dictionaryPageOffset();
    ColumnMetaData relocated =
        new ColumnMetaData(
            source.type(),
            source.encodings(),
            source.pathInSchema(),
            source.codec(),
            source.numValues(),
            source.totalUncompressedSize(),
            source.totalCompressedSize(),
            source.keyValueMetadata(),
            source.dataPageOffset() + sizeBytes,
            dictionaryOffset == null ? null : dictionaryOffset + sizeBytes,
            source.statistics(),
            null,
            null,
            null,
            source.encodingStats(),
            source.sizeStatistics());
    return new ColumnChunk(relocated, null, null, null, null, chunk.filePath());
  }

  private byte[] encodeFooter() {
    FileMetaData source = requireNonNull(sourceFooter);
    ThriftCompactWriter writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(
            source.version(),
            source.schema(),
            countRows(),
            rowGroups,
            source.keyValueMetadata(),
            source.createdBy(),
            source.columnOrders()));
    return ByteBuffer.allocate(writer.size() + FileContent.TRAILER_BYTES)
        .order(LITTLE_ENDIAN)
        .put(writer.toByteArray())
        .putInt(writer.size())
        .put(MAGIC)
        .array();
  }

  private long countRows() {
    return rowGroups.stream().mapToLong(RowGroup::numRows).sum();
  }
}
