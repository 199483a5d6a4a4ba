package io.snaproll.merge;

import io.snaproll.common.ByteWriter;
import io.snaproll.lake.BucketLayout;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.Prefetch;
import io.snaproll.schema.RowBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of one snapshot, partitioned by bucket. Immutable.
 *
 * @param spilled if present, it has all events, and {@code batches} is empty
 * @param sizeBytes the heap that the events take
 */
record SnapshotEvents(
    long snapshotId,
    List<PartitionedBatch> batches,
    @Nullable SpilledEvents spilled,
    long rowCount,
    long sizeBytes) {
  static final int OVERHEAD_BYTES = 256;

  /** A bucket's first key predicts the length of the others only up to this limit. */
  private static final int MAX_EXPECTED_KEY_BYTES = 64;

  /** The rows of a batch that belong to one bucket, in event order, and their keys. */
  record BucketEvents(RowBatch rows, IntArrayList rowIndexes, KeyBatch keys) {}

  /** A bucket without a row in the batch has null. */
  record PartitionedBatch(RowBatch rows, @Nullable BucketEvents[] eventsByBucketId) {}

  SnapshotEvents {
    batches = new ArrayList<>(batches);
    // Packing changes how tables interleave, and the changes must not depend on it.
    batches.sort(Comparator.comparingInt(batch -> batch.rows().table().id()));
  }

  static SnapshotEvents partition(long snapshotId, List<RowBatch> batches, BucketLayout layout) {
    int bucketCount = layout.countActiveBuckets(snapshotId);
    List<PartitionedBatch> partitioned = new ArrayList<>();
    long rowCount = 0;
    long sizeBytes = OVERHEAD_BYTES;
    for (RowBatch rows : batches) {
      @Nullable BucketEvents[] eventsByBucketId = partition(rows, layout, bucketCount);
      partitioned.add(new PartitionedBatch(rows, eventsByBucketId));
      rowCount += rows.rowCount();
      sizeBytes += rows.estimateSizeBytes() + (long) rows.rowCount() * Integer.BYTES;
      for (BucketEvents events : eventsByBucketId) {
        sizeBytes +=
            events == null ? Long.BYTES : OVERHEAD_BYTES + events.keys().estimateSizeBytes();
      }
    }
    return new SnapshotEvents(snapshotId, partitioned, null, rowCount, sizeBytes);
  }

  /** Joins the events of a snapshot's files, which are in event order. */
  static SnapshotEvents concatenate(List<SnapshotEvents> parts) {
    List<PartitionedBatch> batches = new ArrayList<>();
    long rowCount = 0;
    long sizeBytes = 0;
    for (SnapshotEvents part : parts) {
      batches.addAll(part.batches());
      rowCount += part.rowCount();
      sizeBytes += part.sizeBytes();
    }
    return new SnapshotEvents(parts.getFirst().snapshotId(), batches, null, rowCount, sizeBytes);
  }

  void deleteSpillFile() {
    if (spilled != null) {
      spilled.close();
    }
  }

  /** Returns the events of a bucket that are on the heap, in order. */
  List<BucketEvents> listEvents(int bucketId) {
    List<BucketEvents> selected = new ArrayList<>(batches.size());
    for (PartitionedBatch batch : batches) {
      BucketEvents events = batch.eventsByBucketId()[bucketId];
      if (events != null) {
        selected.add(events);
      }
    }
    return selected;
  }

  /**
   * Moves the rows to this thread's cache in one sequential pass. A bucket reads every few rows of
   * each column, which would miss the cache one line at a time.
   */
  void prefetchRows() {
    long bits = 0;
    for (PartitionedBatch batch : batches) {
      RowBatch rows = batch.rows();
      boolean[] varchars = RowCodec.flagVarchars(rows.table());
      for (int columnIndex = 0; columnIndex < varchars.length; columnIndex++) {
        for (int i = 0; i < rows.rowCount(); i += Long.BYTES) {
          bits +=
              varchars[columnIndex]
                  ? rows.getBytes(columnIndex, i).length
                  : rows.getLong(columnIndex, i);
          bits += rows.isNull(columnIndex, i) ? 1 : 0;
        }
      }
    }
    Prefetch.consume(bits);
  }

  private static @Nullable BucketEvents[] partition(
      RowBatch rows, BucketLayout layout, int bucketCount) {
    @Nullable BucketEvents[] eventsByBucketId = new BucketEvents[bucketCount];
    int meanCount = rows.rowCount() / bucketCount;
    int capacity = Math.min(rows.rowCount(), meanCount + meanCount / 4 + 8);
    KeyEncoder encoder = new KeyEncoder(rows.table());
    for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
      ByteWriter key = encoder.encode(rows, rowIndex);
      long hash = KeyBatch.computeHash(key.array(), 0, key.size());
      int bucketId = layout.computeBucketId(hash, bucketCount);
      BucketEvents events = eventsByBucketId[bucketId];
      if (events == null) {
        int expectedKeyBytes = Math.min(key.size(), MAX_EXPECTED_KEY_BYTES);
        events =
            new BucketEvents(
                rows, new IntArrayList(capacity), new KeyBatch(capacity, expectedKeyBytes));
        eventsByBucketId[bucketId] = events;
      }
      events.rowIndexes().add(rowIndex);
      events.keys().add(key.array(), key.size(), hash);
    }
    return eventsByBucketId;
  }
}
