package io.snaproll.lake.datafile;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.PackIndex.Segment;
import io.snaproll.lake.Snapshot;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events of any snapshot in the lake's history, from its small files or from its pack.
 * The last segment stays in memory, so ascending ids read each one once. Not thread-safe; instances
 * are independent and need no closing.
 */
public final class EventReader {
  /** Further row groups, of a pack with many tables, are decoded again for each snapshot. */
  private static final long MAX_DECODED_BYTES = Runtime.getRuntime().maxMemory() / 6;

  public interface BatchConsumer {
    void accept(RowBatch rows) throws IOException;
  }

  private record OpenSegment(Segment segment, List<PackedFileCursor> cursors) {}

  private final Lake lake;
  private final Supplier<LakeState> stateSupplier;
  private @Nullable OpenSegment openSegment;

  public EventReader(Lake lake, Supplier<LakeState> stateSupplier) {
    this.lake = lake;
    this.stateSupplier = stateSupplier;
  }

  /**
   * Returns the accepted events of a snapshot that the state has reached, as non-empty batches.
   * Each table's events are in event order; how they are split into batches, and how tables
   * interleave, changes when the snapshot is packed.
   *
   * @throws IOException if the store failed, or if the state is so old that a replaced file is
   *     gone; the call can be repeated
   */
  public List<RowBatch> read(long snapshotId) throws IOException {
    List<RowBatch> batches = new ArrayList<>();
    read(snapshotId, batches::add);
    return batches;
  }

  /** Like {@link #read(long)}, but decodes one row group at a time. */
  public void read(long snapshotId, BatchConsumer consumer) throws IOException {
    LakeState state = stateSupplier.get();
    checkArgument(
        snapshotId >= 0 && snapshotId <= state.getLatest().id(),
        "snapshotId=%s is not between 0 and %s",
        snapshotId,
        state.getLatest().id());
    // In this order, a snapshot that is packed between the two calls is still found.
    Snapshot snapshot = state.findSnapshot(snapshotId);
    Pack pack = state.findPack(snapshotId);
    BatchConsumer nonEmptyConsumer =
        rows -> {
          if (rows.rowCount() > 0) {
            consumer.accept(rows);
          }
        };
    if (pack != null) {
      long availableBytes = MAX_DECODED_BYTES;
      for (PackedFileCursor cursor : openCursors(pack, snapshotId)) {
        cursor.read(snapshotId, nonEmptyConsumer);
        availableBytes -= cursor.limitDecodedBytes(availableBytes);
      }
    } else if (snapshot != null) {
      openSegment = null;
      for (Snapshot.CommittedFile file : snapshot.files()) {
        SmallFiles.RowGroups groups = SmallFiles.fetch(lake, file).openRowGroups();
        for (RowBatch rows = groups.readNext(); rows != null; rows = groups.readNext()) {
          nonEmptyConsumer.accept(rows);
        }
      }
    }
  }

  private List<PackedFileCursor> openCursors(Pack pack, long snapshotId) throws IOException {
    if (openSegment == null
        || snapshotId < openSegment.segment().firstSnapshotId()
        || snapshotId > openSegment.segment().lastSnapshotId()) {
      openSegment = null;
      Segment segment =
          PackIndex.findLastSegment(
              lake.store(), pack, range -> range.firstSnapshotId() <= snapshotId);
      List<PackedFileCursor> cursors = new ArrayList<>();
      long availableBytes = FileContent.MAX_BUFFERED_BYTES;
      for (PackIndex.Slice slice : segment.slices()) {
        cursors.add(new PackedFileCursor(lake, slice, availableBytes));
        long sizeBytes = slice.file().sizeBytes();
        availableBytes -= sizeBytes > availableBytes ? 0 : sizeBytes;
      }
      openSegment = new OpenSegment(segment, cursors);
    }
    return openSegment.cursors();
  }
}
