package io.snaproll.merge;

import io.snaproll.common.ByteWriter;
import io.snaproll.lake.BucketLayout;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.Prefetch;
import io.snaproll.schema.Column;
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
  record BucketEvents(RowBatch rows, IntArrayList rowIndexes, KeyBatch keys) {
    /**
     * Overlaps the cache misses of the events from {@code start} to before {@code end}. A bucket
     * has only every few rows, so each of its values is in a cache line of its own.
     */
    void prefetchRows(int start, int end) {
      int[] indexes = rowIndexes.elements();
      long bits = 0;
      List<Column> columns = rows.table().columns();
      for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
        boolean[] nulls = rows.nullArray(columnIndex);
        if (columns.get(columnIndex).type().isVarchar()) {
          byte[][] texts = rows.bytesArray(columnIndex);
          for (int i = start; i < end; i++) {
            bits += texts[indexes[i]].length + (nulls[indexes[i]] ? 1 : 0);
          }
          for (int i = start; i < end; i++) {
            byte[] text = texts[indexes[i]];
            bits += text.length == 0 ? 0 : text[text.length - 1];
          }
        } else {
          long[] numbers = rows.longArray(columnIndex);
          for (int i = start; i < end; i++) {
            bits += numbers[indexes[i]] + (nulls[indexes[i]] ? 1 : 0);
          }
        }
      }
      Prefetch.consume(bits);
    }
  }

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
