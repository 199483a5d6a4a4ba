package io.snaproll.rollup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.snaproll.change.ChangeReader;
import io.snaproll.change.Changes;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of all shards to a node's {@link Slice}s, each change exactly once. Slices
 * only save time, so one that outgrows its share of the heap is removed, and so are all when a
 * change may have been missed. An error removes the slices that it concerns, so a slice has none. A
 * removed slice stays readable at the snapshots that it has. The writer thread of the shards owns
 * it.
 */
public final class SliceSet {
  private static final int MAX_SLICE_SHARE_DIVISOR = 3;

  private record RecordLayout(
      View view, int[] seriesDimensions, long[] addends, Slice.Key totalsKey) {}

  private final long maxBytes;
  private final Consumer<Slice.Key> oversizeListener;
  private final Map<Slice.Key, Slice> slicesByKey = new LinkedHashMap<>();
  private final Int2ObjectMap<RecordLayout> layoutsByViewId = new Int2ObjectOpenHashMap<>();
  private final ByteWriter totalsSeriesKey = new ByteWriter();

  /** The last complete snapshot, which is the newest one of every readable slice. */
  private final AtomicLong newestId = new AtomicLong(-1);

  /** The slices with collected changes; the others cost a snapshot nothing. */
  private final List<Slice> changedSlices = new ArrayList<>();

  /** The slices whose base is complete, and which are not readable yet. */
  private final List<Slice> loadedSlices = new ArrayList<>();

  /** Null while it is out of date. */
  private @Nullable SliceIndex index = SliceIndex.EMPTY;

  private int schemaVersion;
  private boolean hasPartialSnapshot;
  private long sizeBytes;

  public SliceSet(long maxBytes, Consumer<Slice.Key> oversizeListener) {
    this.maxBytes = maxBytes;
    this.oversizeListener = oversizeListener;
  }

  /** Returns the last snapshot whose changes are complete. */
  public long getSnapshotId() {
    return newestId.get();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public long getMaxSliceBytes() {
    return maxBytes / MAX_SLICE_SHARE_DIVISOR;
  }

  public List<Slice> listSlices() {
    return new ArrayList<>(slicesByKey.values());
  }

  public boolean containsKey(Slice.Key key) {
    return slicesByKey.containsKey(key);
  }

  public SliceIndex getIndex() {
    if (index == null) {
      index = new SliceIndex(slicesByKey.values().stream().filter(Slice::isReadable).toList());
    }
    return index;
  }

  /** Returns false between two chunks of a snapshot, of which a new slice would miss the first. */
  public boolean canCreateSlice() {
    return !hasPartialSnapshot;
  }

  /** Creates a slice whose base is at {@link #getSnapshotId}. */
  public Slice createSlice(Schema schema, View view, Slice.Key key) {
    checkState(canCreateSlice() && !containsKey(key), "cannot create slice=%s", key);
    int[] dimensions = TableLayout.of(view, false).seriesDimensions();
    layoutsByViewId.put(
        view.id(),
        new RecordLayout(
            view, dimensions, new long[view.accumulatorCount()], new Slice.Key(view.id(), null)));
    Slice slice = new Slice(schema, view, key, getSnapshotId());
    slicesByKey.put(key, slice);
    sizeBytes += slice.getSizeBytes();
    return slice;
  }

  /** Does nothing if {@code slice} has been removed already. */
  public void removeSlice(Slice slice) {
    if (slicesByKey.remove(slice.getKey(), slice)) {
      sizeBytes -= slice.getSizeBytes();
      index = slice.isReadable() ? null : index;
      slice.markRemoved();
    }
  }

  public void removeDroppedViews(Schema schema) {
    if (schema.version() > schemaVersion) {
      schemaVersion = schema.version();
      layoutsByViewId.keySet().removeIf(viewId -> schema.findView(viewId).isEmpty());
      listSlices().stream()
          .filter(slice -> !layoutsByViewId.containsKey(slice.getKey().viewId()))
          .forEach(this::removeSlice);
    }
  }

  /** Runs {@link Slice#addBasePart}, unless {@code slice} has been removed. */
  public void addBasePart(Slice slice, byte[] encoded, boolean isLast) {
    if (!slice.isRemoved()) {
      markChanged(slice);
      slice.addBasePart(encoded);
      if (admitChanges(slice) && isLast) {
        loadedSlices.add(slice);
      }
    }
  }

  /** Makes the loaded slices readable, unless a snapshot is incomplete. */
  public void activateSlices() {
    if (hasPartialSnapshot) {
      return;
    }
    loadedSlices.removeIf(Slice::isRemoved);
    for (Slice slice : loadedSlices) {
      sizeBytes -= slice.getSizeBytes();
      slice.activate(newestId);
      sizeBytes += slice.getSizeBytes();
      index = null;
    }
    loadedSlices.clear();
    pruneChangedSlices();
  }

  /** Prepares for a new feed, which starts with the first chunk after {@code appliedId}. */
  public void restartFeed(long appliedId) {
    if (hasPartialSnapshot || appliedId > getSnapshotId()) {
      listSlices().forEach(this::removeSlice);
      hasPartialSnapshot = false;
      newestId.set(appliedId);
    }
  }

  /** Adds the feed's next chunks, which are of {@code snapshotId}, unless that is applied. */
  public void addChunks(long snapshotId, List<byte[]> chunks, boolean endsSnapshot) {
    if (snapshotId <= getSnapshotId()) {
      return;
    }
    checkState(
        snapshotId == getSnapshotId() + 1,
        "cannot apply snapshot=%s to slices at snapshot=%s",
        snapshotId,
        getSnapshotId());
    if (!slicesByKey.isEmpty()) {
      chunks.forEach(this::addChanges);
    }
    for (Slice slice : changedSlices) {
      if (!slice.isRemoved() && admitChanges(slice) && endsSnapshot && slice.isReadable()) {
        slice.applySnapshot(snapshotId);
      }
    }
    hasPartialSnapshot = !endsSnapshot;
    if (endsSnapshot) {
      publishSnapshot(snapshotId);
    }
    pruneChangedSlices();
  }

  private void publishSnapshot(long snapshotId) {
    newestId.set(snapshotId);
    for (Slice slice : changedSlices) {
      if (slice.isReadable()) {
        sizeBytes -= slice.getSizeBytes();
        slice.releaseIfDue(snapshotId);
        sizeBytes += slice.getSizeBytes();
      }
    }
  }

  private void markChanged(Slice slice) {
    if (!slice.hasChanges()) {
      changedSlices.add(slice);
    }
  }

  private void pruneChangedSlices() {
    changedSlices.removeIf(slice -> slice.isRemoved() || !slice.hasChanges());
  }

  /** Removes {@code slice}, and returns false, if its collected changes do not fit the heap. */
  private boolean admitChanges(Slice slice) {
    long oldBytes = slice.getSizeBytes();
    slice.estimateCollectedChanges();
    sizeBytes += slice.getSizeBytes() - oldBytes;
    if (slice.getSizeBytes() > getMaxSliceBytes()) {
      oversizeListener.accept(slice.getKey());
    } else if (sizeBytes <= maxBytes || slice.getSizeBytes() <= oldBytes) {
      return true;
    }
    removeSlice(slice);
    return false;
  }

  private void addChanges(byte[] changes) {
    ChangeReader change = new ChangeReader(changes);
    ByteReader keyReader = new ByteReader(changes);
    while (change.nextRecord()) {
      if (layoutsByViewId.containsKey(change.viewId())) {
        addChange(change, keyReader, requireNonNull(layoutsByViewId.get(change.viewId())));
      }
    }
  }

  private void addChange(ChangeReader change, ByteReader keyReader, RecordLayout layout) {
    int keyLength = change.readSeriesKey();
    int keyStart = change.seriesKeyOffset();
    long time = change.readTime();
    if (keyLength == 0 || time == Changes.FAILED_SHARD_VALUE_TIME) {
      listSlices().stream()
          .filter(slice -> slice.getKey().viewId() == change.viewId())
          .forEach(this::removeSlice);
      return;
    }
    change.readAddends(layout.addends());
    int sign = change.isRetraction() ? -1 : 1;
    keyReader.seek(keyStart);
    totalsSeriesKey.clear();
    DimensionValue shardValue = null;
    View view = layout.view();
    for (int dimension : layout.seriesDimensions()) {
      int valueStart = keyReader.position();
      DimensionValue value = DimensionValue.read(keyReader);
      if (dimension == view.shardDimensionIndex()) {
        shardValue = value;
      } else if (TotalsDimensions.contains(view, dimension)) {
        totalsSeriesKey.writeRaw(change.array(), valueStart, keyReader.position() - valueStart);
      }
    }
    Slice groups = slicesByKey.get(new Slice.Key(view.id(), requireNonNull(shardValue)));
    Slice totals = slicesByKey.get(layout.totalsKey());
    if (view.errorCountIndex() >= 0 && layout.addends()[view.errorCountIndex()] != 0) {
      Stream.of(groups, totals).filter(Objects::nonNull).forEach(this::removeSlice);
      return;
    }
    if (groups != null) {
      markChanged(groups);
      groups.addChange(change.array(), keyStart, keyLength, time, layout.addends(), sign);
    }
    if (totals != null) {
      markChanged(totals);
      totals.addChange(
          totalsSeriesKey.array(), 0, totalsSeriesKey.size(), time, layout.addends(), sign);
    }
  }
}
