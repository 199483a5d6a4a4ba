package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.snaproll.change.ChangeWriter;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.ChangeRange.Frame;
import io.snaproll.merge.SnapshotEvents.BucketEvents;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.Overlay;
import io.snaproll.merge.index.RankRange;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the version rule to one bucket's events: the highest version wins; between equal versions
 * a delete wins, and otherwise the later event. New rows stay in a heap overlay, because the index
 * must not get ahead of the durable change log. One thread at a time merges or seals; another may
 * run {@link #writeSealedOverlay} during a merge.
 */
final class BucketMerger implements ViewProjector.Entries {
  private static final int LOOKUP_BATCH_SIZE = 1024;

  private final int bucketId;
  private final int shardCount;
  private final KeyIndex index;
  private final LongAdder staleEventCount;
  private final SchemaCatalog catalog;
  private final List<RowCodec> codecsByTableId = new ArrayList<>();
  private @Nullable ViewProjector projector;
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
    catalog = lake.catalog();
  }

  /**
   * Merges the next snapshots and returns their changes. Their keys are looked up together, so that
   * disk reads overlap however small the requests were. After an exception the merger is invalid.
   */
  ChangeRange merge(List<SnapshotEvents> snapshots) throws IOException {
    SchemaCatalog.Versions versions = catalog.getVersions();
    diskReadCount = 0;
    KeyBatch keys = collectKeys(snapshots);
    byte[] @Nullable [] earlierValues = {};
    int keyIndex = 0;
    List<Frame> frames = new ArrayList<>();
    for (SnapshotEvents snapshot : snapshots) {
      ChangeWriter changes = new ChangeWriter(shardCount);
      ViewProjector views = prepareProjector(versions, snapshot.snapshotId());
      for (SnapshotEvents.PartitionedBatch batch : snapshot.batches()) {
        BucketEvents events = batch.eventsByBucketId()[bucketId];
        for (int i = 0; events != null && i < events.keys().size(); i++, keyIndex++) {
          if (keyIndex % LOOKUP_BATCH_SIZE == 0) {
            earlierValues = lookUpValues(keys, keyIndex);
          }
          apply(events, i, earlierValues[keyIndex % LOOKUP_BATCH_SIZE], views, changes);
        }
      }
      views.finishSnapshot(versions.history(), snapshot.snapshotId(), codecsByTableId, changes);
      byte[] encoded = changes.finish();
      if (encoded.length > 0) {
        frames.add(new Frame(snapshot.snapshotId(), encoded));
      }
    }
    return new ChangeRange(
        bucketId, snapshots.getFirst().snapshotId(), snapshots.getLast().snapshotId(), frames);
  }

  /**
   * Returns what the bucket can report about the active backfills, once it has merged {@code
   * snapshotId}. An overflow is an entry of the index, so a restored replica reports it too.
   */
  List<Command.ReportBackfill> listBackfillReports(long snapshotId) throws IOException {
    List<Command.ReportBackfill> reports = new ArrayList<>();
    for (Backfill backfill : catalog.getVersions().listActiveBackfills()) {
      byte[] overflow = lookUpValues(ViewProjector.createOverflowKey(backfill.viewId()), 0)[0];
      if (overflow != null) {
        String failure = new String(new ByteReader(overflow).readBytes(), UTF_8);
        reports.add(new Command.ReportBackfill(backfill.viewId(), bucketId, failure));
      } else if (backfill.countSteps(snapshotId) == backfill.stepCount()
          && !backfill.confirmedBucketIds().contains(bucketId)) {
        reports.add(new Command.ReportBackfill(backfill.viewId(), bucketId, null));
      }
    }
    return reports;
  }

  @Override
  public void scan(RankRange range, BiConsumer<byte[], byte[]> consumer) throws IOException {
    overlay.scan(range, consumer);
    Overlay sealed = sealedOverlay;
    if (sealed != null) {
      sealed.scan(range, consumer);
    }
    index.scan(range, consumer);
  }

  @Override
  public void put(KeyBatch key, ByteWriter value) {
    overlay.put(key, 0, value);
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

  /** Each snapshot is merged under its own schema, so that all replicas agree on its changes. */
  private ViewProjector prepareProjector(SchemaCatalog.Versions versions, long snapshotId)
      throws IOException {
    Schema schema = versions.findSchema(snapshotId);
    if (projector == null || projector.getSchemaVersion() != schema.version()) {
      for (Table table : schema.tables()) {
        if (table.id() < codecsByTableId.size()) {
          codecsByTableId.set(table.id(), codecsByTableId.get(table.id()).extend(table, index));
        } else {
          codecsByTableId.add(new RowCodec(table, index));
        }
      }
      projector = new ViewProjector(schema, versions.history(), this);
    }
    projector.beginSnapshot(versions.history(), snapshotId);
    return projector;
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
      BucketEvents events,
      int eventIndex,
      byte @Nullable [] earlierValue,
      ViewProjector views,
      ChangeWriter changes) {
    byte[] recentValue = overlay.get(events.keys(), eventIndex);
    byte[] oldValue = recentValue != null ? recentValue : earlierValue;
    RowBatch rows = events.rows();
    int rowIndex = events.rowIndexes().getInt(eventIndex);
    if (oldValue != null && isStale(rows, rowIndex, oldValue)) {
      staleEventCount.increment();
      return;
    }
    long keyHash = events.keys().getHash(eventIndex);
    RowCodec codec = codecsByTableId.get(rows.table().id());
    ByteWriter newValue = codec.encode(rows, rowIndex, overlay);
    if (oldValue != null) {
      if (Arrays.equals(oldValue, 0, oldValue.length, newValue.array(), 0, newValue.size())) {
        return;
      }
      if (!RowCodec.isTombstone(oldValue)) {
        views.appendChanges(codec.decode(oldValue, rows, rowIndex), 0, keyHash, true, changes);
      }
    }
    if (!rows.isDeleted(rowIndex)) {
      views.appendChanges(rows, rowIndex, keyHash, false, changes);
    }
    overlay.put(events.keys(), eventIndex, newValue);
  }

  private static boolean isStale(RowBatch rows, int rowIndex, byte[] oldValue) {
    long version = rows.getLong(rows.table().versionColumnIndex(), rowIndex);
    long oldVersion = RowCodec.getVersion(oldValue);
    return version < oldVersion || (version == oldVersion && RowCodec.isTombstone(oldValue));
  }
}
