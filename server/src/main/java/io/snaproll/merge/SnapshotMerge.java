package io.snaproll.merge;

import io.snaproll.common.ByteWriter;
import io.snaproll.merge.SnapshotEvents.BucketEvents;
import io.snaproll.merge.index.Overlay;
import io.snaproll.schema.RowBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Applies the version rule to one bucket's events of one snapshot: the highest version wins;
 * between equal versions a delete wins, and otherwise the later event. It first stores the winners
 * and retracts the rows that they replace, then adds the rows that are still current, and then runs
 * the backfill step. So a row that the same snapshot replaces reaches no view. It can yield after
 * any change. One thread at a time uses it.
 */
final class SnapshotMerge {
  private static final int PREFETCHED_EVENT_COUNT = 64;

  /** What the snapshots of one merge share. */
  record Context(
      BucketEntries entries,
      StoredValues storedValues,
      ChunkWriter chunks,
      RowCodecCache codecs,
      BucketBackfills backfills,
      LongAdder staleEventCount) {}

  private enum Phase {
    STORING,
    ADDING,
    BACKFILLING
  }

  private final Context context;
  private final Overlay overlay;
  private final ChunkWriter chunks;
  private final ViewProjector views;
  private final List<BucketEvents> batches;
  private final @Nullable SpilledEvents spilled;
  private final List<SpilledEvents.Block> blocks;
  private final int firstOverlayOffset;

  /** The overlay offsets of the entries that the events have stored, in ascending order. */
  private final IntArrayList entryOffsets;

  /** By event ordinal. */
  private final BitSet storedEvents = new BitSet();

  /** By index in {@link #entryOffsets}: the entries that a later event has replaced. */
  private final BitSet replacedEntries = new BitSet();

  private Phase phase = Phase.STORING;
  private StoredValues storedValues;
  private @Nullable BucketEvents currentBatch;
  private int batchIndex;
  private int eventIndex;
  private int eventOrdinal;
  private int addedEntryCount;

  SnapshotMerge(Context context, ViewProjector views, SnapshotEvents snapshot, int bucketId) {
    this.context = context;
    this.views = views;
    batches = snapshot.listEvents(bucketId);
    spilled = snapshot.spilled();
    blocks = spilled == null ? List.of() : spilled.listBlocks(bucketId);
    storedValues = context.storedValues();
    overlay = context.entries().getOverlay();
    chunks = context.chunks();
    firstOverlayOffset = overlay.getEndOffset();
    int eventCount = blocks.stream().mapToInt(SpilledEvents.Block::rowCount).sum();
    for (BucketEvents events : batches) {
      eventCount += events.keys().size();
    }
    entryOffsets = new IntArrayList(eventCount);
  }

  /**
   * Continues until {@link ChunkWriter#shouldYield}, and returns whether the snapshot is merged.
   */
  boolean resume() throws IOException {
    while (phase != Phase.BACKFILLING) {
      if (!views.resumeRow(chunks) || !visitEvents() || chunks.shouldYield()) {
        return false;
      }
      phase = phase == Phase.STORING ? Phase.ADDING : Phase.BACKFILLING;
      batchIndex = 0;
      eventOrdinal = 0;
    }
    if (!views.resumeScans(context.codecs(), chunks)) {
      return false;
    }
    views.saveOverflows();
    return context.backfills().finishSnapshot(chunks);
  }

  private boolean visitEvents() throws IOException {
    for (; batchIndex < batches.size() + blocks.size(); batchIndex++, eventIndex = 0) {
      if (currentBatch == null) {
        currentBatch = loadBatch();
      }
      BucketEvents events = currentBatch;
      for (; eventIndex < events.keys().size(); eventIndex++, eventOrdinal++) {
        if (chunks.shouldYield()) {
          return false;
        }
        if (eventIndex % PREFETCHED_EVENT_COUNT == 0) {
          events.prefetchRows(
              eventIndex, Math.min(eventIndex + PREFETCHED_EVENT_COUNT, events.keys().size()));
        }
        if (phase == Phase.STORING) {
          storeEvent(events);
        } else {
          addRow(events);
        }
      }
      currentBatch = null;
      if (spilled != null && phase == Phase.STORING) {
        overlay.spill(spilled.getDirectory());
      }
    }
    return true;
  }

  private BucketEvents loadBatch() throws IOException {
    if (spilled == null) {
      return batches.get(batchIndex);
    }
    SpilledEvents.Block block = blocks.get(batchIndex);
    BucketEvents events = spilled.read(block);
    storedValues = new StoredValues(context.entries(), events.keys());
    chunks.recordInput(block.length());
    return events;
  }

  private void storeEvent(BucketEvents events) throws IOException {
    storedValues.moveToNextKey();
    int oldOffset = overlay.findOffset(events.keys(), eventIndex);
    byte[] oldValue = oldOffset != 0 ? overlay.getValue(oldOffset) : storedValues.getValue();
    RowBatch rows = events.rows();
    int rowIndex = events.rowIndexes().getInt(eventIndex);
    if (oldValue != null) {
      chunks.recordInput(oldValue.length);
      if (isStale(rows, rowIndex, oldValue)) {
        context.staleEventCount().add(chunks.isPublishing() ? 1 : 0);
        return;
      }
    }
    RowCodec codec = context.codecs().getCodec(rows.table().id());
    ByteWriter newValue = codec.encode(rows, rowIndex, overlay);
    if (oldValue != null) {
      // An equal row is replaced too: during an erasure, replicas differ on which rows are equal.
      if (oldOffset >= firstOverlayOffset) {
        replacedEntries.set(
            Arrays.binarySearch(entryOffsets.elements(), 0, entryOffsets.size(), oldOffset));
      } else if (!RowCodec.isTombstone(oldValue)) {
        long keyHash = events.keys().getHash(eventIndex);
        views.appendChanges(codec.decode(oldValue, rows, rowIndex), 0, keyHash, true, chunks);
      }
    }
    storedEvents.set(eventOrdinal);
    entryOffsets.add(overlay.getEndOffset());
    overlay.put(events.keys(), eventIndex, newValue);
  }

  private void addRow(BucketEvents events) {
    if (!storedEvents.get(eventOrdinal) || replacedEntries.get(addedEntryCount++)) {
      return;
    }
    int rowIndex = events.rowIndexes().getInt(eventIndex);
    if (!events.rows().isDeleted(rowIndex)) {
      views.appendChanges(
          events.rows(), rowIndex, events.keys().getHash(eventIndex), false, chunks);
    }
  }

  private static boolean isStale(RowBatch rows, int rowIndex, byte[] oldValue) {
    long version = rows.getLong(rows.table().versionColumnIndex(), rowIndex);
    long oldVersion = RowCodec.getVersion(oldValue);
    return version < oldVersion || (version == oldVersion && RowCodec.isTombstone(oldValue));
  }
}
