package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.index.BackfillKeys;
import io.snaproll.merge.index.IndexScan;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.Overlay;
import io.snaproll.merge.index.RankRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The current entries of one bucket. New ones stay in a heap overlay, because the index must not
 * get ahead of the durable change log. One thread at a time uses it; another may run {@link
 * #writeSealedOverlay} meanwhile.
 */
final class BucketEntries implements RowScan.Source {
  private final KeyIndex index;
  private long diskReadCount;
  private Overlay overlay = new Overlay();

  /** The last sealed overlay if it is small enough to be kept for its arrays. */
  private @Nullable Overlay reusableOverlay;

  /** The previous overlay, until the index has its rows. */
  private volatile @Nullable Overlay sealedOverlay;

  /** The last sealed overlay, which a lookup may still be reading when its flush ends. */
  private @Nullable Overlay retiredOverlay;

  private @Nullable IndexScan openScan;

  BucketEntries(KeyIndex index) {
    this.index = index;
  }

  Overlay getOverlay() {
    return overlay;
  }

  long getSealedBytes() {
    Overlay sealed = sealedOverlay;
    return sealed == null ? 0 : sealed.estimateSizeBytes();
  }

  long getDiskReadCount() {
    return diskReadCount;
  }

  /** Returns the values of {@code count} keys, as {@link KeyIndex#getAll} sets them. */
  byte[] @Nullable [] getAll(KeyBatch keys, int firstKeyIndex, int count) throws IOException {
    byte[] @Nullable [] values = new byte[count][];
    overlay.getAll(keys, firstKeyIndex, values);
    getSealedValues(keys, firstKeyIndex, values);
    return values;
  }

  /** Like {@link KeyIndex#getAll}, for keys that the current overlay lacks. */
  void getSealedValues(KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values)
      throws IOException {
    Overlay sealed = sealedOverlay;
    if (sealed != null) {
      sealed.getAll(keys, firstKeyIndex, values);
    }
    diskReadCount += index.getAll(keys, firstKeyIndex, values);
  }

  byte @Nullable [] get(KeyBatch keys, int keyIndex) throws IOException {
    return getAll(keys, keyIndex, 1)[0];
  }

  /** The scan omits later puts. No overlay may be sealed before {@link #closeScan}. */
  @Override
  public IndexScan openScan(RankRange range, long keyTags) throws IOException {
    IndexScan scan = new IndexScan(range, keyTags);
    openScan = scan;
    scan.addOverlay(overlay);
    Overlay sealed = sealedOverlay;
    if (sealed != null) {
      scan.addOverlay(sealed);
    }
    index.addToScan(scan);
    return scan;
  }

  @Override
  public void closeScan() {
    if (openScan != null) {
      openScan.close();
      openScan = null;
    }
  }

  /** Stores an entry whose key is of {@link BackfillKeys}. */
  void putBackfillEntry(KeyBatch key, ByteWriter value) {
    overlay.getCompanion().put(key, 0, value);
  }

  /** Moves the new entries of backfills to {@code directory} if they take too much heap. */
  void limitBackfillEntries(long maxHeapBytes, Path directory) throws IOException {
    if (overlay.getCompanion().estimateHeapBytes() > maxHeapBytes) {
      overlay.getCompanion().moveToRun(directory);
    }
  }

  /** Frees the disk space of all overlays. No other method may run, now or later. */
  void close() {
    closeScan();
    overlay.deleteSpillFile();
    if (retiredOverlay != null) {
      retiredOverlay.deleteSpillFile();
    }
  }

  /** Starts a new overlay. The previous sealed one must have been written. */
  void sealOverlay(Snapshot latest, long maxReusedBytes) {
    HistoryAnchor.write(latest, overlay);
    releaseWrittenOverlay();
    Overlay empty = reusableOverlay == null ? new Overlay() : reusableOverlay.recycle();
    sealedOverlay = overlay;
    retiredOverlay = overlay;
    reusableOverlay = overlay.estimateSizeBytes() <= maxReusedBytes ? overlay : null;
    overlay = empty;
  }

  /** Frees the disk space of the sealed overlay, once it is written. No lookup may be running. */
  void releaseWrittenOverlay() {
    if (retiredOverlay != null && sealedOverlay == null && openScan == null) {
      retiredOverlay.deleteSpillFile();
      retiredOverlay = null;
    }
  }

  /** Moves the overlay that was sealed at {@code snapshotId} into the index. */
  void writeSealedOverlay(long snapshotId) throws IOException {
    try {
      index.write(snapshotId, requireNonNull(sealedOverlay));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    sealedOverlay = null;
  }
}
