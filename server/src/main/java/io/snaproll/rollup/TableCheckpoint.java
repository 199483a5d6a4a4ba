package io.snaproll.rollup;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * The checkpoint encoding of one table, in variable-length integers: the bucket width, the series
 * keys, the pages of the cells, and the pages of the excess. A list starts with its length. A page
 * is its start time, its number of blocks and their total row capacity, then for each block the
 * difference from the previous series index, the slot mask and the cells.
 */
final class TableCheckpoint {
  private static final class PageEncoder {
    final ByteWriter blocks = new ByteWriter();
    int blockCount;
    int rowCapacity;
    int previousSeries;

    void addBlock(int seriesIndex, int slotMask, long[] cells, int width) {
      blocks.writeSigned(seriesIndex - previousSeries);
      blocks.writeUnsigned(Integer.toUnsignedLong(slotMask));
      for (int i = 0; i < Integer.bitCount(slotMask) * width; i++) {
        blocks.writeSigned(cells[i]);
      }
      previousSeries = seriesIndex;
      blockCount++;
      rowCapacity += Blocks.computeRowCapacity(Integer.bitCount(slotMask));
    }
  }

  private TableCheckpoint() {}

  /** Writes the cells of {@code reader}, which selects every time. */
  static void write(TableReader reader, ByteWriter writer) {
    TableLayout layout = reader.table().layout();
    int[] series = reader.listSeries();
    writer.writeUnsigned(layout.bucketWidth());
    writer.writeUnsigned(series.length);
    for (int seriesIndex : series) {
      writer.writeBytes(reader.encodeKey(seriesIndex));
    }
    Long2ObjectLinkedOpenHashMap<PageEncoder> pages = new Long2ObjectLinkedOpenHashMap<>();
    Long2ObjectLinkedOpenHashMap<PageEncoder> excessPages = new Long2ObjectLinkedOpenHashMap<>();
    reader.scan(
        series,
        true,
        (position, startTime, slotMask, cells, shift) ->
            (shift == 0 ? pages : excessPages)
                .computeIfAbsent(startTime, _ -> new PageEncoder())
                .addBlock(series[position], slotMask, cells, layout.accumulatorCount()));
    writePages(pages, writer);
    writePages(excessPages, writer);
  }

  static Table read(ByteReader reader, TableLayout layout, long snapshotId) {
    long bucketWidth = reader.readUnsigned();
    if (bucketWidth != layout.bucketWidth()) {
      throw new IllegalArgumentException(
          "the checkpoint of view=%s has bucket_width=%d; expected %d"
              .formatted(layout.view().name(), bucketWidth, layout.bucketWidth()));
    }
    Table table = Table.createEmpty(layout, snapshotId);
    for (int remaining = reader.readUnsignedInt(); remaining > 0; remaining--) {
      table.dictionary().intern(reader.readBytes());
    }
    for (int remaining = reader.readUnsignedInt(); remaining > 0; remaining--) {
      table.cells().addPage(readPage(reader, table, !layout.totals(), snapshotId));
    }
    for (int remaining = reader.readUnsignedInt(); remaining > 0; remaining--) {
      table.excess().addPage(readPage(reader, table, false, snapshotId));
    }
    return table;
  }

  private static void writePages(
      Long2ObjectLinkedOpenHashMap<PageEncoder> pages, ByteWriter writer) {
    writer.writeUnsigned(pages.size());
    for (var entry : pages.long2ObjectEntrySet()) {
      PageEncoder page = entry.getValue();
      writer.writeSigned(entry.getLongKey());
      writer.writeUnsigned(page.blockCount);
      writer.writeUnsigned(page.rowCapacity);
      writer.writeRaw(page.blocks.array(), 0, page.blocks.size());
    }
  }

  private static Page readPage(ByteReader reader, Table table, boolean hasBounds, long snapshotId) {
    int width = table.layout().accumulatorCount();
    long startTime = reader.readSigned();
    int blockCount = reader.readUnsignedInt();
    int rowCapacity = reader.readUnsignedInt();
    // The spare rows are for a few wide blocks, and spare the page a copy at its first changes.
    int slabLength = Math.multiplyExact(rowCapacity + rowCapacity / 16, width);
    SeriesBounds bounds = new SeriesBounds(width);
    Page page = new Page(startTime, width, blockCount, slabLength, bounds);
    long[] rows = new long[Blocks.SLOT_COUNT * width];
    for (int block = 0, seriesIndex = 0; block < blockCount; block++) {
      seriesIndex += (int) reader.readSigned();
      int slotMask = (int) reader.readUnsigned();
      int length = Integer.bitCount(slotMask) * width;
      for (int i = 0; i < length; i++) {
        rows[i] = reader.readSigned();
      }
      bounds.recordCells(rows, length);
      page = page.setBlock(seriesIndex, slotMask, rows, snapshotId);
      if (hasBounds) {
        bounds.raiseBounds(table.dictionary().getPartition(seriesIndex), seriesIndex, page);
      }
    }
    return page;
  }
}
