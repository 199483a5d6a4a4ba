package io.snaproll.merge;

import io.snaproll.common.ByteWriter;
import io.snaproll.lake.BucketLayout;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.Overlay;
import io.snaproll.merge.index.PartitionedEntries;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes events as index entries, and adds those of some key buckets to their {@link
 * PartitionedEntries}. One thread at a time uses it.
 */
final class EventPartitioner {
  private final BulkCodecs codecs;
  private final BucketLayout layout;
  private final int bucketCount;
  private final PartitionedEntries.@Nullable Writer[] writersByBucketId;
  private final Overlay unusedOverlay = new Overlay();

  EventPartitioner(
      BulkCodecs codecs,
      BucketLayout layout,
      long snapshotId,
      Map<Integer, PartitionedEntries> entriesByBucketId,
      int blockBytes) {
    this.codecs = codecs;
    this.layout = layout;
    bucketCount = layout.countActiveBuckets(snapshotId);
    writersByBucketId = new PartitionedEntries.Writer[bucketCount];
    entriesByBucketId.forEach(
        (id, entries) -> writersByBucketId[id] = entries.new Writer(blockBytes));
  }

  BulkCodecs getCodecs() {
    return codecs;
  }

  /** Events with a higher {@code sequenceNumber} are later, as are those of later calls. */
  void addEvents(int sequenceNumber, RowBatch rows) throws IOException {
    KeyEncoder keyEncoder = new KeyEncoder(rows.table());
    RowCodec codec = codecs.createCodec(rows.table().id());
    for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
      ByteWriter key = keyEncoder.encode(rows, rowIndex);
      long hash = KeyBatch.computeHash(key.array(), 0, key.size());
      PartitionedEntries.Writer writer =
          writersByBucketId[layout.computeBucketId(hash, bucketCount)];
      if (writer != null) {
        writer.addEntry(sequenceNumber, hash, key, codec.encode(rows, rowIndex, unusedOverlay));
      }
    }
  }

  void flush() throws IOException {
    for (PartitionedEntries.Writer writer : writersByBucketId) {
      if (writer != null) {
        writer.flush();
      }
    }
  }
}
