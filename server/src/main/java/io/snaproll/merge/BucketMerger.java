package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.ChangeWriter;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.ChangeRange.Frame;
import io.snaproll.merge.SnapshotEvents.BucketEvents;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.Overlay;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final List<Table> tables;
  private final List<RowCodec> codecsByTableId = new ArrayList<>();
  private final View[][] viewsByTableId;
  private final Contribution[] contributionsByViewId;
  private int diskReadCount;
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
    tables = schema.tables();
    viewsByTableId =
        schema.tables().stream()
            .map(table -> schema.viewsOf(table).toArray(View[]::new))
            .toArray(View[][]::new);
    contributionsByViewId =
        schema.views().stream().map(Contribution::new).toArray(Contribution[]::new);
  }

  /**
   * Merges the next snapshots and returns their changes. Their keys are looked up together, so that
   * disk reads overlap however small the requests were. After an exception the merger is invalid.
   */
  ChangeRange merge(List<SnapshotEvents> snapshots) throws IOException {
    while (codecsByTableId.size() < tables.size()) {
      codecsByTableId.add(new RowCodec(tables.get(codecsByTableId.size()), index));
    }
    diskReadCount = 0;
    KeyBatch keys = collectKeys(snapshots);
    byte[] @Nullable [] earlierValues = {};
    int keyIndex = 0;
    List<Frame> frames = new ArrayList<>();
    for (SnapshotEvents snapshot : snapshots) {
      ChangeWriter changes = new ChangeWriter(shardCount);
      for (SnapshotEvents.PartitionedBatch batch : snapshot.batches()) {
        BucketEvents events = batch.eventsByBucketId()[bucketId];
        for (int i = 0; events != null && i < events.keys().size(); i++, keyIndex++) {
          if (keyIndex % LOOKUP_BATCH_SIZE == 0) {
            earlierValues = lookUpValues(keys, keyIndex);
          }
          apply(events, i, earlierValues[keyIndex % LOOKUP_BATCH_SIZE], changes);
        }
      }
      byte[] encoded = changes.finish();
      if (encoded.length > 0) {
        frames.add(new Frame(snapshot.snapshotId(), encoded));
      }
    }
    return new ChangeRange(
        bucketId, snapshots.getFirst().snapshotId(), snapshots.getLast().snapshotId(), frames);
  }

  /** Returns the number of disk reads of the last merge. */
  int getDiskReadCount() {
    return diskReadCount;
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

  private KeyBatch collectKeys(List<SnapshotEvents> snapshots) {
    List<KeyBatch> keys = new ArrayList<>();
    for (SnapshotEvents snapshot : snapshots) {
      for (SnapshotEvents.PartitionedBatch batch : snapshot.batches()) {
        BucketEvents events = batch.eventsByBucketId()[bucketId];
        if (events != null) {
          keys.add(events.keys());
        }
      }
    }
    return KeyBatch.concatenate(keys);
  }

  private byte[] @Nullable [] lookUpValues(KeyBatch keys, int firstIndex) throws IOException {
    byte[] @Nullable [] values = new byte[Math.min(LOOKUP_BATCH_SIZE, keys.size() - firstIndex)][];
    overlay.getAll(keys, firstIndex, values);
    Overlay sealed = sealedOverlay;
    if (sealed != null) {
      sealed.getAll(keys, firstIndex, values);
    }
    diskReadCount += index.getAll(keys, firstIndex, values);
    return values;
  }

  /** An event that was applied after {@code earlierValue} was looked up has precedence. */
  private void apply(
      BucketEvents events, int eventIndex, byte @Nullable [] earlierValue, ChangeWriter changes) {
    byte[] recentValue = overlay.get(events.keys(), eventIndex);
    byte[] oldValue = recentValue != null ? recentValue : earlierValue;
    RowBatch rows = events.rows();
    int rowIndex = events.rowIndexes().getInt(eventIndex);
    if (oldValue != null && isStale(rows, rowIndex, oldValue)) {
      staleEventCount.increment();
      return;
    }
    RowCodec codec = codecsByTableId.get(rows.table().id());
    ByteWriter newValue = codec.encode(rows, rowIndex, overlay);
    if (oldValue != null) {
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
