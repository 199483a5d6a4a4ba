package io.snaproll.lake.datafile;

import com.google.common.collect.Iterables;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.PackIndex.Segment;
import io.snaproll.lake.PackIndex.Slice;
import io.snaproll.runtime.Interrupts;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * One step of an erasure: writes the next pack that has files again without the values, if it has
 * any of the keys, and new indexes for its ancestors. It holds one slice in memory at a time.
 */
public final class PackEraser {
  private final Lake lake;
  private final Erasures erasures;
  private final Erasure.Mask mask;
  private final long baseSnapshotId;
  private final LongSupplier randomIds;
  private final List<String> replacedKeys = new ArrayList<>();
  private long lastSnapshotId;

  public PackEraser(Lake lake, Erasures erasures, long baseSnapshotId, LongSupplier randomIds) {
    this.lake = lake;
    this.erasures = erasures;
    this.baseSnapshotId = baseSnapshotId;
    this.randomIds = randomIds;
    mask = erasures.last().createMask(lake.schema().tables().get(erasures.last().tableId()));
  }

  /** {@code root} is the state's pack of the first snapshot that is not rewritten. Blocks. */
  public Command.RewritePack rewriteNextPack(Pack root) throws IOException {
    Pack rewritten = rewritePack(root);
    return new Command.RewritePack(
        erasures.count(), root.indexKey(), rewritten, replacedKeys, lastSnapshotId);
  }

  private Pack rewritePack(Pack pack) throws IOException {
    PackIndex index = PackIndex.read(lake.store(), pack);
    List<Pack> children = new ArrayList<>(index.children());
    List<Segment> segments = new ArrayList<>();
    lastSnapshotId = pack.lastSnapshotId();
    if (!children.isEmpty()) {
      int childIndex =
          Iterables.indexOf(children, child -> child.lastSnapshotId() > erasures.progress());
      children.set(childIndex, rewritePack(children.get(childIndex)));
    }
    for (Segment segment : index.segments()) {
      List<Slice> slices = new ArrayList<>();
      for (Slice slice : segment.slices()) {
        slices.add(hasErasedKey(slice) ? rewriteSlice(slice) : slice);
      }
      segments.add(segment.withSlices(slices));
    }
    PackIndex newIndex = new PackIndex(children, segments);
    if (newIndex.equals(index)) {
      return pack;
    }
    Pack rewritten =
        MergedPackWriter.write(lake, pack.level(), newIndex, baseSnapshotId, randomIds.getAsLong());
    replacedKeys.addAll(pack.listKeys());
    replacedKeys.removeAll(rewritten.listKeys());
    return rewritten;
  }

  private boolean hasErasedKey(Slice slice) throws IOException {
    if (slice.file().tableId() != erasures.last().tableId()) {
      return false;
    }
    EventFileReader reader = openSlice(slice);
    for (var rowGroup : reader.getRowGroups()) {
      Interrupts.checkNotInterrupted();
      EventFileReader.Rows rows = reader.decode(List.of(rowGroup));
      if (IntStream.range(0, rows.origins().length).anyMatch(i -> isErased(rows, i))) {
        return true;
      }
    }
    return false;
  }

  private Slice rewriteSlice(Slice slice) throws IOException {
    EventFileReader reader = openSlice(slice);
    PackWriter writer = new PackWriter(lake, _ -> slice.file().columnCount());
    var groups = reader.getRowGroups().iterator();
    EventFileWriter.RowSource source =
        () -> {
          if (!groups.hasNext()) {
            return false;
          }
          Interrupts.checkNotInterrupted();
          appendErased(reader.decode(List.of(groups.next())), slice.file().columnCount(), writer);
          return true;
        };
    return new Slice(
        0, writer.writeFiles(source, baseSnapshotId, randomIds.getAsLong()).getFirst());
  }

  private void appendErased(EventFileReader.Rows rows, int columnCount, PackWriter writer)
      throws IOException {
    long[] snapshotIds = rows.origins();
    // An erased column may get a value even if it has none, and absent columns share their arrays.
    List<Integer> erasedIndexes = erasures.last().columnIndexes();
    RowBatch batch =
        new RowBatch(
            rows.batch().table(),
            0,
            i -> rows.batch().isPresent(i) || (i < columnCount && erasedIndexes.contains(i)));
    for (int i = 0; i < snapshotIds.length; i++) {
      int rowIndex = batch.appendRow(rows.batch(), i);
      if (isErased(rows, i)) {
        mask.eraseRow(batch, rowIndex);
      }
      if (i + 1 == snapshotIds.length || snapshotIds[i + 1] != snapshotIds[i]) {
        writer.append(snapshotIds[i], batch);
        batch.clear();
      }
    }
  }

  private boolean isErased(EventFileReader.Rows rows, int rowIndex) {
    long snapshotId = rows.origins()[rowIndex];
    return snapshotId <= erasures.cutoffSnapshotId()
        && !erasures.last().precedesSnapshot(snapshotId)
        && mask.matches(rows.batch(), rowIndex);
  }

  private EventFileReader openSlice(Slice slice) throws IOException {
    return new EventFileReader(
        lake, slice.file(), FileContent.fetch(lake.store(), slice, FileContent.MAX_BUFFERED_BYTES));
  }
}
