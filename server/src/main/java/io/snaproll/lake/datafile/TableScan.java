package io.snaproll.lake.datafile;

import com.google.common.collect.Iterables;
import dev.hardwood.metadata.RowGroup;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.Restoration;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.EventReader.BatchConsumer;
import io.snaproll.runtime.Interrupts;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads all events of some tables, each table's in event order, with one row group in memory. It
 * finds each file in the current state, so it needs no pin however long it takes.
 */
public record TableScan(Lake lake, Supplier<LakeState> stateSupplier, List<Integer> tableIds) {
  /** Blocks on the store. The state has reached {@code lastSnapshotId}. */
  public void readEvents(long lastSnapshotId, BatchConsumer consumer) throws IOException {
    readEvents(findFirstSnapshotId(), lastSnapshotId, consumer);
  }

  /** Like {@link #readEvents(long, BatchConsumer)}, without the earlier snapshots. */
  public void readEvents(long firstSnapshotId, long lastSnapshotId, BatchConsumer consumer)
      throws IOException {
    long snapshotId = firstSnapshotId;
    while (snapshotId <= lastSnapshotId) {
      Interrupts.checkNotInterrupted();
      LakeState state = stateSupplier.get();
      Restoration loss = lake.config().findLoss(snapshotId);
      // In this order, a snapshot that is packed between the two calls is still found.
      Snapshot snapshot = state.findSnapshot(snapshotId);
      Pack pack = state.findPack(snapshotId);
      if (loss != null) {
        snapshotId = loss.firstSnapshotId();
      } else if (pack != null) {
        snapshotId = readSegment(pack, snapshotId, lastSnapshotId, consumer) + 1;
      } else if (snapshot != null) {
        readSmallFiles(snapshot, consumer);
        snapshotId++;
      } else {
        throw new IllegalStateException("snapshot " + snapshotId + " has neither files nor a pack");
      }
    }
  }

  /** No event precedes the creation of the oldest table. */
  private long findFirstSnapshotId() {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    int oldestTableId = tableIds.stream().min(Integer::compare).orElse(0);
    int version = Iterables.indexOf(versions.schemas(), s -> s.tables().size() > oldestTableId);
    return version == 0 ? 1 : versions.history().changes().get(version - 1).snapshotId();
  }

  /** Returns the last snapshot of the segment that has {@code firstId}. */
  private long readSegment(Pack pack, long firstId, long lastId, BatchConsumer consumer)
      throws IOException {
    PackIndex.Segment segment =
        PackIndex.findLastSegment(lake.store(), pack, range -> range.firstSnapshotId() <= firstId);
    for (PackIndex.Slice slice : segment.slices()) {
      if (tableIds.contains(slice.file().tableId())) {
        FileContent content =
            FileContent.fetch(lake.store(), slice, FileContent.MAX_BUFFERED_BYTES);
        EventFileReader reader = new EventFileReader(lake, slice.file(), content);
        for (RowGroup rowGroup : reader.getRowGroups()) {
          EventFileReader.Rows rows = reader.decode(List.of(rowGroup));
          int start = PackedFileCursor.findLowerBound(rows.origins(), firstId);
          int end = PackedFileCursor.findLowerBound(rows.origins(), lastId + 1);
          RowBatch batch = rows.batch();
          consumer.accept(end - start == batch.rowCount() ? batch : batch.copyRows(start, end));
        }
      }
    }
    return Math.max(firstId, segment.lastSnapshotId());
  }

  private void readSmallFiles(Snapshot snapshot, BatchConsumer consumer) throws IOException {
    for (Snapshot.CommittedFile file : snapshot.files()) {
      if (tableIds.contains(file.file().tableId())) {
        SmallFiles.RowGroups groups = SmallFiles.fetch(lake, file).openRowGroups();
        for (RowBatch rows = groups.readNext(); rows != null; rows = groups.readNext()) {
          consumer.accept(rows);
        }
      }
    }
  }
}
