package io.snaproll.merge;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.ScratchFile;
import io.snaproll.lake.BucketLayout;
import io.snaproll.merge.SnapshotEvents.BucketEvents;
import io.snaproll.merge.SnapshotEvents.PartitionedBatch;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The events of a snapshot that is too large for this node's heap, in a local file. Each block has
 * rows of one table and one bucket. One thread appends; after safe publication any number may read.
 */
final class SpilledEvents implements AutoCloseable {
  /** Each running merge task holds one decoded block. */
  private static final int MAX_DECODED_BLOCK_BYTES = 256 << 10;

  private static final BucketLayout SINGLE_BUCKET = new BucketLayout(1, List.of());

  record Block(
      int bucketId, Table table, BitSet presentColumns, int rowCount, long offset, int length) {}

  private final Path directory;
  private final ScratchFile file;
  private final List<Block> blocks = new ArrayList<>();

  SpilledEvents(Path directory) throws IOException {
    this.directory = directory;
    file = new ScratchFile(directory);
  }

  Path getDirectory() {
    return directory;
  }

  void append(PartitionedBatch batch) throws IOException {
    RowBatch rows = batch.rows();
    boolean[] varchars = RowCodec.flagVarchars(rows.table());
    BitSet presentColumns = new BitSet();
    for (int i = 0; i < varchars.length; i++) {
      presentColumns.set(i, rows.isPresent(i));
    }
    ByteWriter writer = new ByteWriter();
    for (int bucketId = 0; bucketId < batch.eventsByBucketId().length; bucketId++) {
      BucketEvents events = batch.eventsByBucketId()[bucketId];
      for (int index = 0; events != null && index < events.rowIndexes().size(); ) {
        int firstIndex = index;
        long decodedBytes = 0;
        writer.clear();
        for (;
            index < events.rowIndexes().size() && decodedBytes < MAX_DECODED_BLOCK_BYTES;
            index++) {
          int rowIndex = events.rowIndexes().getInt(index);
          writeRow(rows, rowIndex, presentColumns, varchars, writer);
          decodedBytes += rows.estimateSizeBytes(rowIndex, rowIndex + 1);
        }
        long offset = file.append(writer);
        blocks.add(
            new Block(
                bucketId, rows.table(), presentColumns, index - firstIndex, offset, writer.size()));
      }
    }
  }

  /** Returns the blocks of a bucket in the order of {@link SnapshotEvents#listEvents}. */
  List<Block> listBlocks(int bucketId) {
    return blocks.stream()
        .filter(block -> block.bucketId() == bucketId)
        .sorted(Comparator.comparingInt(block -> block.table().id()))
        .toList();
  }

  BucketEvents read(Block block) throws IOException {
    ByteReader reader = new ByteReader(file.read(block.offset(), block.length()));
    boolean[] varchars = RowCodec.flagVarchars(block.table());
    BitSet columns = block.presentColumns();
    RowBatch rows = new RowBatch(block.table(), block.rowCount(), columns::get);
    while (reader.hasRemaining()) {
      int rowIndex = rows.addRow();
      rows.setDeleted(rowIndex, reader.readByte() != 0);
      for (int i = columns.nextSetBit(0); i >= 0; i = columns.nextSetBit(i + 1)) {
        if (reader.readByte() == 0) {
          continue;
        }
        if (varchars[i]) {
          rows.setBytes(i, rowIndex, reader.readBytes());
        } else {
          rows.setLong(i, rowIndex, reader.readSigned());
        }
      }
    }
    return SnapshotEvents.partition(0, List.of(rows), SINGLE_BUCKET).listEvents(0).getFirst();
  }

  @Override
  public void close() {
    file.close();
  }

  private static void writeRow(
      RowBatch rows, int rowIndex, BitSet columns, boolean[] varchars, ByteWriter writer) {
    writer.writeByte(rows.isDeleted(rowIndex) ? 1 : 0);
    for (int i = columns.nextSetBit(0); i >= 0; i = columns.nextSetBit(i + 1)) {
      writer.writeByte(rows.isNull(i, rowIndex) ? 0 : 1);
      if (rows.isNull(i, rowIndex)) {
        continue;
      }
      if (varchars[i]) {
        writer.writeBytes(rows.getBytes(i, rowIndex));
      } else {
        writer.writeSigned(rows.getLong(i, rowIndex));
      }
    }
  }
}
