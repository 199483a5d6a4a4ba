package io.snaproll.merge;

import io.snaproll.lake.Lake;
import io.snaproll.lake.datafile.EventReader;
import io.snaproll.merge.SnapshotEvents.PartitionedBatch;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events of one snapshot, and spills them once they exceed a limit. A node with a larger
 * heap may have accepted them. One thread uses it once.
 */
final class SnapshotLoader {
  /** The slots of an overlay, and the offset that a {@link SnapshotMerge} keeps. */
  private static final int HEAP_BYTES_PER_SPILLED_ROW = 32;

  private final Lake lake;
  private final long snapshotId;
  private final BufferLimits limits;
  private final Path directory;
  private final List<PartitionedBatch> batches = new ArrayList<>();
  private @Nullable SpilledEvents spilled;
  private long rowCount;
  private long sizeBytes;

  SnapshotLoader(Lake lake, long snapshotId, BufferLimits limits, Path directory) {
    this.lake = lake;
    this.snapshotId = snapshotId;
    this.limits = limits;
    this.directory = directory;
  }

  SnapshotEvents load(EventReader reader) throws IOException {
    try {
      reader.read(snapshotId, this::addRows);
    } catch (IOException e) {
      if (spilled != null) {
        spilled.close();
      }
      throw e;
    }
    // The lower bound lets no other snapshot be read meanwhile, which bounds the disk space.
    long heapBytes =
        spilled == null
            ? Math.max(sizeBytes, SnapshotEvents.OVERHEAD_BYTES)
            : Math.max(rowCount * HEAP_BYTES_PER_SPILLED_ROW, limits.maxOverlappedBytes() + 1);
    return new SnapshotEvents(snapshotId, batches, spilled, rowCount, heapBytes);
  }

  private void addRows(RowBatch rows) throws IOException {
    SnapshotEvents part =
        SnapshotEvents.partition(snapshotId, List.of(rows), lake.getBucketLayout());
    batches.addAll(part.batches());
    rowCount += part.rowCount();
    sizeBytes += part.sizeBytes();
    if (sizeBytes > limits.maxSnapshotBytes()) {
      if (spilled == null) {
        spilled = new SpilledEvents(directory);
      }
      for (PartitionedBatch batch : batches) {
        spilled.append(batch);
      }
      batches.clear();
    }
  }
}
