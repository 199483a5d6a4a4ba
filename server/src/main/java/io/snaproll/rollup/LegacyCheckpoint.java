package io.snaproll.rollup;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import io.snaproll.rollup.segment.SegmentWriter;
import io.snaproll.rollup.segment.TableSource;
import io.snaproll.rollup.segment.UnsortedSource;
import io.snaproll.rollup.segment.UnsortedSource.Terms;
import io.snaproll.schema.Schema;
import java.io.IOException;

/**
 * Converts the payload of format shard-checkpoint 2 to a segment. In variable-length integers, it
 * is the schema version, the shard id, the snapshot id, and each table's id, length and content:
 * the bucket width, the series keys, the pages of the cells, and the pages of the excess. A list
 * starts with its length. A page is its start time, its number of blocks and their row capacity,
 * then for each block the difference from the previous series index and a {@link PackedBlocks}
 * block.
 */
public final class LegacyCheckpoint {
  private LegacyCheckpoint() {}

  public static int readSchemaVersion(byte[] payload) {
    return new ByteReader(payload).readUnsignedInt();
  }

  public static boolean belongsTo(byte[] payload, int shardId, long snapshotId) {
    ByteReader reader = new ByteReader(payload);
    var _ = reader.readUnsigned();
    return reader.readUnsigned() == shardId && reader.readUnsigned() == snapshotId;
  }

  /** Writes the tables of the views that {@code schema} has. */
  public static void convertTables(byte[] payload, Schema schema, SegmentWriter writer)
      throws IOException {
    ByteReader reader = new ByteReader(payload);
    for (int headerField = 0; headerField < 3; headerField++) {
      var _ = reader.readUnsigned();
    }
    while (reader.hasRemaining()) {
      int tableId = reader.readUnsignedInt();
      int end = reader.readUnsignedInt() + reader.position();
      for (TableLayout layout : TableLayout.listLayouts(schema)) {
        if (layout.tableId() == tableId) {
          ShardEncoder.writeTable(layout, _ -> readTable(reader, layout), false, writer);
        }
      }
      reader.seek(end);
    }
  }

  private static TableSource readTable(ByteReader reader, TableLayout layout) {
    long bucketWidth = reader.readUnsigned();
    checkArgument(
        bucketWidth == layout.bucketWidth(),
        "the checkpoint of view=%s has bucket_width=%s; expected %s",
        layout.view().name(),
        bucketWidth,
        layout.bucketWidth());
    byte[][] keys = new byte[reader.readUnsignedInt()][];
    DimensionValue[] values = new DimensionValue[layout.view().storedDimensions().size()];
    for (int i = 0; i < keys.length; i++) {
      ByteReader key = new ByteReader(reader.readBytes());
      for (int dimension : layout.seriesDimensions()) {
        values[dimension] = DimensionValue.read(key);
      }
      keys[i] = StoredKeys.encodeKey(layout, dimension -> values[dimension]);
    }
    int width = layout.accumulatorCount();
    return new UnsortedSource(
        width, index -> keys[index], readPages(reader, width), readPages(reader, width));
  }

  private static Terms readPages(ByteReader reader, int width) {
    Terms terms =
        new Terms((offset, target) -> PackedBlocks.addBlock(reader.array(), offset, width, target));
    for (int remaining = reader.readUnsignedInt(); remaining > 0; remaining--) {
      long startTime = reader.readSigned();
      int blockCount = reader.readUnsignedInt();
      var _ = reader.readUnsigned();
      for (int block = 0, seriesIndex = 0; block < blockCount; block++) {
        seriesIndex += (int) reader.readSigned();
        terms.add(startTime, seriesIndex, reader.position());
        PackedBlocks.skipBlock(reader, width);
      }
    }
    return terms;
  }
}
