package io.snaproll.rollup.segment;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.snaproll.rollup.segment.Scratch.LongArray;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/** Streams tables to a new local {@link Segment} file. One thread owns it. */
public final class SegmentWriter implements Closeable {
  private final String key;
  private final Path directory;
  private final long lastSnapshotId;
  private final BooleanSupplier isCancelled;
  private final OutputStream stream;
  private final SegmentOutput output;
  private final List<SegmentFooter.TableEntry> tables = new ArrayList<>();
  private final List<Long> tableDigests = new ArrayList<>();
  private long historyBytes;

  /** Once {@code isCancelled} is true, a write throws {@link WriteCancelledException}. */
  public SegmentWriter(String key, Path path, long lastSnapshotId, BooleanSupplier isCancelled)
      throws IOException {
    this.key = key;
    this.isCancelled = isCancelled;
    this.lastSnapshotId = lastSnapshotId;
    directory = Files.createDirectories(path.getParent());
    stream = Files.newOutputStream(path, CREATE_NEW);
    output = new SegmentOutput(key, stream, isCancelled);
  }

  public long lastSnapshotId() {
    return lastSnapshotId;
  }

  public boolean isEmpty() {
    return tables.isEmpty();
  }

  /** Appends a table, unless it has no block. {@link SummaryWriter} explains the unit tags. */
  public void writeTable(
      int tableId,
      Function<Scratch, TableSource> sourceFactory,
      ToIntFunction<byte[]> unitTagsByKey,
      boolean hasHistory)
      throws IOException {
    try (Scratch scratch = new Scratch(directory, isCancelled)) {
      TableSource source = sourceFactory.apply(scratch);
      new TableEncoder(
              source, new SummaryWriter(source, unitTagsByKey, scratch), hasHistory, scratch)
          .writeTable(tableId);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public SegmentReference finishSegment() throws IOException {
    output.finishLines();
    long bodyBytes = output.offset() / Lines.CONTENT_BYTES * Lines.STORED_BYTES;
    byte[] footer = new SegmentFooter(key, tables).encode();
    stream.write(footer);
    return new SegmentReference(
        key,
        lastSnapshotId,
        bodyBytes + footer.length,
        footer.length,
        historyBytes / Lines.CONTENT_BYTES * Lines.STORED_BYTES,
        tables.stream().map(SegmentFooter.TableEntry::tableId).toList(),
        List.copyOf(tableDigests));
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }

  private final class TableEncoder {
    private final TableSource source;
    private final SummaryWriter summaries;
    private final boolean hasHistory;
    private final int width;
    private final Block block;
    private final long[] totals;
    private final BitSet usedSeries = new BitSet();
    private final Scratch scratch;
    private final TableDigest digest;
    private final LongArray directory;
    private final LongArray pageEntries;
    private int pageCount;
    private long blockCount;
    private long cellCount;

    TableEncoder(TableSource source, SummaryWriter summaries, boolean hasHistory, Scratch scratch) {
      this.scratch = scratch;
      digest = new TableDigest(source, scratch);
      directory = scratch.createArray(0);
      pageEntries = scratch.createArray(0);
      this.summaries = summaries;
      this.source = source;
      this.hasHistory = hasHistory;
      width = source.width();
      block = new Block(width);
      totals = new long[Block.SLOT_COUNT * width];
    }

    void writeTable(int tableId) throws IOException {
      long pagesOffset = output.offset();
      int cellPageCount = writePages(false);
      long groupCount = cellCount;
      int excessPageCount = writePages(true);
      if (blockCount > 0) {
        long keysOffset = output.offset();
        long keysBytes = writeKeys();
        output.writeLongs(pageEntries);
        tableDigests.add(digest.getDigest());
        tables.add(
            new SegmentFooter.TableEntry(
                tableId,
                width,
                hasHistory,
                source.seriesCount(),
                cellPageCount,
                excessPageCount,
                blockCount,
                groupCount,
                pagesOffset,
                keysOffset,
                keysBytes,
                summaries.getPartitionTags()));
      }
    }

    /** Returns the number of pages written. */
    private int writePages(boolean excess) throws IOException {
      TableSource.Cursor cursor = source.openCursor(excess);
      int firstPageCount = pageCount;
      for (boolean hasBlock = cursor.nextBlock(); hasBlock; ) {
        hasBlock = writePage(cursor, excess);
      }
      return pageCount - firstPageCount;
    }

    /** Writes the page of the cursor's block, and returns whether another page follows. */
    private boolean writePage(TableSource.Cursor cursor, boolean excess) throws IOException {
      long startTime = cursor.startTime();
      long blocksOffset = output.offset();
      long firstBlockCount = blockCount;
      long firstCellCount = cellCount;
      directory.clear();
      boolean hasBlock = true;
      for (; hasBlock && cursor.startTime() == startTime; hasBlock = cursor.nextBlock()) {
        block.clear();
        cursor.addTo(block);
        digest.addBlock(startTime, cursor.seriesIndex(), block, excess);
        writeBlock(cursor.seriesIndex());
      }
      if (directory.length() > 0) {
        pageCount++;
        LongStream.of(
                startTime,
                blocksOffset,
                output.offset(),
                blockCount - firstBlockCount,
                cellCount - firstCellCount)
            .forEach(pageEntries::add);
        output.writeLongs(directory);
        LongStream.of(summaries.finishPage(output)).forEach(pageEntries::add);
      }
      return hasBlock;
    }

    private void writeBlock(int seriesIndex) throws IOException {
      int slotMask = block.packCells(totals);
      if (slotMask == 0 && block.history().size() == 0) {
        return;
      }
      int length = Integer.bitCount(slotMask) * width;
      boolean wide = false;
      for (int i = 0; i < length; i++) {
        totals[i] += i < width ? 0 : totals[i - width];
        wide |= totals[i] != (int) totals[i];
      }
      usedSeries.set(seriesIndex);
      blockCount++;
      cellCount += Integer.bitCount(slotMask);
      directory.add(((long) slotMask << Integer.SIZE) | seriesIndex);
      directory.add(
          SegmentPage.createLocation(summaries.getUnitTag(seriesIndex), output.offset(), wide));
      summaries.addBlock(seriesIndex, block);
      for (int i = 0; i < length; i++) {
        if (wide) {
          output.writeLong(totals[i]);
        } else {
          output.writeInt((int) totals[i]);
        }
      }
      if (hasHistory) {
        output.writeInt(block.history().size());
        output.writeBytes(block.history().array(), block.history().size());
        historyBytes += Integer.BYTES + block.history().size();
      }
      output.finishWord();
    }

    /** Writes the keys, their offsets and the buckets, and returns the size of the keys. */
    private long writeKeys() throws IOException {
      long keysOffset = output.offset();
      LongArray keyOffsets = scratch.createArray(source.seriesCount() + 1L);
      int bucketCount = SegmentTable.computeBucketCount(source.seriesCount());
      LongArray bucketSizes = scratch.createArray(bucketCount);
      for (int i = 0; i < source.seriesCount(); i++) {
        byte[] seriesKey = source.getKey(i);
        keyOffsets.set(i, 2 * output.offset() + (usedSeries.get(i) ? 0 : 1));
        int bucket = SegmentTable.computeBucket(seriesKey, bucketCount);
        bucketSizes.set(bucket, bucketSizes.get(bucket) + 1);
        output.writeBytes(seriesKey, seriesKey.length);
      }
      keyOffsets.set(source.seriesCount(), 2 * output.offset());
      output.finishWord();
      long keysBytes = output.offset() - keysOffset;
      output.writeLongs(keyOffsets);
      int firstSeries = 0;
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        output.writeInt(firstSeries);
        firstSeries += (int) bucketSizes.get(bucket);
      }
      output.writeInt(firstSeries);
      return keysBytes;
    }
  }
}
