package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.ChangeWriter;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.SnapshotEvents.BucketEvents;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.Overlay;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Applies the version rule to one bucket's events: the highest version wins; between equal versions
 * a delete wins, and otherwise the later event. New rows stay in a heap overlay, because the index
 * must not get ahead of the durable change log. One thread at a time merges or seals; another may
 * run {@link #writeSealedOverlay} during a merge.
 */
final class BucketMerger {
  private static final int LOOKUP_BATCH_SIZE = 1024;

  private final int bucketId;
  private final int shardCount;
  private final KeyIndex index;
  private final LongAdder staleEventCount;
  private final RowCodec[] codecsByTableId;
  private final View[][] viewsByTableId;
  private final Contribution[] contributionsByViewId;
  private Overlay overlay = new Overlay();
  private Overlay previousOverlay = new Overlay();

  /** The previous overlay, until the index has its rows. */
  private volatile @Nullable Overlay sealedOverlay;

  BucketMerger(Lake lake, int bucketId, KeyIndex index, LongAdder staleEventCount) {
    this.bucketId = bucketId;
    this.index = index;
    this.staleEventCount = staleEventCount;
    shardCount = lake.config().shardCount();
    Schema schema = lake.schema();
    codecsByTableId = schema.tables().stream().map(RowCodec::new).toArray(RowCodec[]::new);
    viewsByTableId =
        schema.tables().stream()
            .map(table -> schema.viewsOf(table).toArray(View[]::new))
            .toArray(View[][]::new);
    contributionsByViewId =
        schema.views().stream().map(Contribution::new).toArray(Contribution[]::new);
  }

  /** Merges the next snapshot and returns its changes. After an exception the merger is invalid. */
  byte[] merge(SnapshotEvents snapshot) throws IOException {
    ChangeWriter changes = new ChangeWriter(shardCount);
    for (SnapshotEvents.PartitionedBatch batch : snapshot.batches()) {
      BucketEvents events = batch.eventsByBucketId()[bucketId];
      for (int i = 0; events != null && i < events.keys().size(); i += LOOKUP_BATCH_SIZE) {
        merge(events, i, Math.min(LOOKUP_BATCH_SIZE, events.keys().size() - i), changes);
      }
    }
    return changes.finish();
  }

  long getOverlayBytes() {
    return overlay.estimateSizeBytes();
  }

  /** Starts a new overlay. The previous sealed one must have been written. */
  void sealOverlay(Snapshot latest) {
    HistoryAnchor.write(latest, overlay);
    Overlay recycled = previousOverlay.recycle();
    sealedOverlay = overlay;
    previousOverlay = overlay;
    overlay = recycled;
  }

  /** Moves the overlay that was sealed at {@code snapshotId} into the index. */
  void writeSealedOverlay(long snapshotId) throws IOException {
    index.write(snapshotId, requireNonNull(sealedOverlay));
    sealedOverlay = null;
  }

  private void merge(BucketEvents events, int firstIndex, int count, ChangeWriter changes)
      throws IOException {
    byte[] @Nullable [] earlierValues = new byte[count][];
    overlay.getAll(events.keys(), firstIndex, earlierValues);
    Overlay sealed = sealedOverlay;
    if (sealed != null) {
      sealed.getAll(events.keys(), firstIndex, earlierValues);
    }
    index.getAll(events.keys(), firstIndex, earlierValues);
    for (int i = 0; i < count; i++) {
      byte[] recentValue = overlay.get(events.keys(), firstIndex + i);
      apply(events, firstIndex + i, recentValue != null ? recentValue : earlierValues[i], changes);
    }
  }

  private void apply(
      BucketEvents events, int eventIndex, byte @Nullable [] oldValue, ChangeWriter changes) {
    RowBatch rows = events.rows();
    int rowIndex = events.rowIndexes().getInt(eventIndex);
    RowCodec codec = codecsByTableId[rows.table().id()];
    ByteWriter newValue = codec.encode(rows, rowIndex);
    if (oldValue != null) {
      if (isStale(rows, rowIndex, oldValue)) {
        staleEventCount.increment();
        return;
      }
      if (Arrays.equals(oldValue, 0, oldValue.length, newValue.array(), 0, newValue.size())) {
        return;
      }
      if (!RowCodec.isTombstone(oldValue)) {
        appendChanges(codec.decode(oldValue, rows, rowIndex), 0, true, changes);
      }
    }
    if (!rows.isDeleted(rowIndex)) {
      appendChanges(rows, rowIndex, false, changes);
    }
    overlay.put(events.keys(), eventIndex, newValue);
  }

  private static boolean isStale(RowBatch rows, int rowIndex, byte[] oldValue) {
    long version = rows.getLong(rows.table().versionColumnIndex(), rowIndex);
    long oldVersion = RowCodec.getVersion(oldValue);
    return version < oldVersion || (version == oldVersion && RowCodec.isTombstone(oldValue));
  }

  private void appendChanges(
      RowBatch rows, int rowIndex, boolean retraction, ChangeWriter changes) {
    for (View view : viewsByTableId[rows.table().id()]) {
      Contribution contribution = contributionsByViewId[view.id()];
      if (view.evaluate(rows, rowIndex, contribution)) {
        changes.append(view, contribution, retraction);
      }
    }
  }
}
