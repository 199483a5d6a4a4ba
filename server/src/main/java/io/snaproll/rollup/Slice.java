package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A heap copy of a small part of a view, on a node that lacks its shards: the groups of one shard
 * value, or the totals over all of them.
 *
 * <p>It is the sum of its <em>base</em>, the cells that the owners have at the snapshot of its
 * creation, and of every later change. It collects both in any order, and becomes readable at the
 * end of the first snapshot at which the base is complete, so nothing waits for a load. The writer
 * thread of the shards owns it; any thread may call {@link #getShard} and {@link #getReadCount}.
 */
public final class Slice {
  /** A read at an earlier snapshot goes to the owners. */
  static final int RETAINED_SNAPSHOT_COUNT = 64;

  private static final int SHARD_ID = -1;
  private static final int OBJECT_BYTES = 4_000;
  private static final int PAGE_BYTES_PER_ACCUMULATOR = 400;
  private static final int MIN_RELEASED_BYTES = 8_000;
  private static final int MIN_ENCODED_SERIES_BYTES = 64;

  /** {@code shardValue} is null for the totals. */
  public record Key(int viewId, @Nullable DimensionValue shardValue) {
    public BitSet computeShardIds(int shardCount) {
      BitSet shardIds = new BitSet(shardCount);
      if (shardValue == null) {
        shardIds.set(0, shardCount);
      } else {
        shardIds.set(shardValue.computeShardId(shardCount));
      }
      return shardIds;
    }
  }

  private enum State {
    LOADING,
    READABLE,
    REMOVED
  }

  private final Key key;
  private final Schema schema;
  private final TableLayout layout;
  private final AtomicLong readCount = new AtomicLong();
  private State state = State.LOADING;
  private TableWriter writer;
  private @Nullable Shard shard;
  private boolean hasChanges;

  // The size is a measurement at the last release, plus high estimates of what has followed.
  private long releaseSnapshotId;
  private long measuredBytes;
  private long appliedBytes;
  private long collectedBytes;
  private int measuredSeriesCount;
  private long dictionaryBytes;
  private long sizeBytes = OBJECT_BYTES;

  Slice(Schema schema, View view, Key key, long baseSnapshotId) {
    this.key = key;
    this.schema = schema;
    layout = TableLayout.of(view, key.shardValue() == null);
    writer = new TableWriter(Table.createEmpty(layout, baseSnapshotId));
  }

  /**
   * Encodes the part of a base that {@code shards} hold, or returns null if it exceeds {@code
   * maxBytes} or a table has an error. Any thread may call.
   *
   * @throws SnapshotUnavailableException if a shard cannot read {@code snapshotId}
   */
  public static byte @Nullable [] encodeBase(
      List<Shard> shards, View view, Key key, long snapshotId, int maxBytes) {
    @Nullable DimensionFilter[] filters = new DimensionFilter[view.storedDimensions().size()];
    if (key.shardValue() != null) {
      filters[view.shardDimensionIndex()] =
          new DimensionFilter.ValueList(new DimensionValue[] {key.shardValue()});
    }
    SeriesFilter filter =
        new SeriesFilter(view, key.shardValue() == null, filters, TimeRanges.of(null));
    ByteWriter encoded = new ByteWriter();
    for (Shard shard : shards) {
      TableReader reader = shard.openReader(view, filter.totals(), filter.timeRanges(), snapshotId);
      if ((filter.totals() && reader.estimateCellCount() > maxBytes)
          || !ErrorCounts.read(shard, reader).equals(ErrorCounts.NONE)) {
        return null;
      }
      int[] series =
          reader.trySelectSeries(filter, key.shardValue(), maxBytes / MIN_ENCODED_SERIES_BYTES);
      if (series == null) {
        return null;
      }
      for (int seriesIndex : reader.retainMatches(series, filter)) {
        encodeSeries(reader, seriesIndex, encoded, maxBytes);
        if (encoded.size() > maxBytes) {
          return null;
        }
      }
    }
    return encoded.toByteArray();
  }

  private static void encodeSeries(
      TableReader reader, int seriesIndex, ByteWriter target, int maxBytes) {
    byte[] seriesKey = reader.encodeKey(seriesIndex);
    int width = reader.layout().accumulatorCount();
    reader.scan(
        new int[] {seriesIndex},
        true,
        (_, startTime, slotMask, addends, shift) -> {
          if (target.size() <= maxBytes) {
            target.writeBytes(seriesKey);
            target.writeSigned(startTime);
            target.writeSigned(slotMask);
            target.writeByte(shift);
            for (int i = 0; i < Integer.bitCount(slotMask) * width; i++) {
              target.writeSigned(addends[i]);
            }
          }
        });
  }

  public Key getKey() {
    return key;
  }

  public AtomicLong getReadCount() {
    return readCount;
  }

  public boolean isReadable() {
    return state == State.READABLE;
  }

  /** Returns a shard that holds this slice alone, once it is readable. */
  Shard getShard() {
    return Objects.requireNonNull(shard);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Adds a result of {@link #encodeBase}. The parts must cover each shard of the key once. */
  void addBasePart(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    long[] addends = new long[layout.accumulatorCount()];
    while (reader.hasRemaining()) {
      int seriesIndex = writer.table().dictionary().intern(reader.readBytes());
      long startTime = reader.readSigned();
      int slotMask = (int) reader.readSigned();
      boolean isExcess = reader.readByte() != 0;
      for (; slotMask != 0; slotMask &= slotMask - 1) {
        for (int i = 0; i < addends.length; i++) {
          addends[i] = reader.readSigned();
        }
        long time = layout.computeTime(startTime, Integer.numberOfTrailingZeros(slotMask));
        writer.addTerm(seriesIndex, time, addends, 0, isExcess);
      }
    }
    hasChanges = true;
  }

  void addChange(byte[] bytes, int keyOffset, int keyLength, long time, long[] addends, int sign) {
    int hash = SeriesDictionary.hashKey(bytes, keyOffset, keyLength);
    int seriesIndex = writer.table().dictionary().intern(bytes, keyOffset, keyLength, hash);
    writer.addDelta(seriesIndex, time, addends, 0, sign);
    hasChanges = true;
  }

  boolean hasChanges() {
    return hasChanges;
  }

  /** Makes the size include what an apply of the collected changes would add. */
  void estimateCollectedChanges() {
    if (hasChanges) {
      Deltas deltas = writer.deltas();
      LongSet newStartTimes = new LongOpenHashSet(0);
      for (int number = 0; number < deltas.size(); number++) {
        long startTime = layout.computeStartTime(deltas.getTime(number));
        if (writer.table().cells().pages().find(startTime) == null) {
          newStartTimes.add(startTime);
        }
      }
      long width = layout.accumulatorCount() + 2L;
      collectedBytes =
          deltas.size() * 2L * width * Long.BYTES
              + newStartTimes.size() * width * PAGE_BYTES_PER_ACCUMULATOR;
      updateSize();
    }
  }

  /** Makes a slice whose base is complete readable, from the current {@code newestId} on. */
  void activate(AtomicLong newestId) {
    long snapshotId = newestId.get();
    writer.applyChanges(snapshotId);
    Table table = writer.table();
    shard =
        new Shard(
            schema,
            SHARD_ID,
            snapshotId,
            snapshotId,
            other -> other.tableId() == layout.tableId() ? table : null);
    shard.shareSnapshotId(newestId);
    // The old writer's arrays have the size of the base.
    writer = new TableWriter(table);
    hasChanges = false;
    collectedBytes = 0;
    state = State.READABLE;
    releaseSnapshots(snapshotId);
  }

  /** Applies the collected changes of a readable slice, before the snapshot is published. */
  void applySnapshot(long snapshotId) {
    writer.applyChanges(snapshotId);
    hasChanges = false;
    appliedBytes += collectedBytes;
    collectedBytes = 0;
  }

  /** Called once the applied {@code snapshotId} is published. */
  void releaseIfDue(long snapshotId) {
    if (appliedBytes >= MIN_RELEASED_BYTES
        && snapshotId - releaseSnapshotId >= RETAINED_SNAPSHOT_COUNT) {
      releaseSnapshots(snapshotId);
    }
  }

  boolean isRemoved() {
    return state == State.REMOVED;
  }

  void markRemoved() {
    if (isReadable()) {
      getShard().unshareSnapshotId();
    }
    state = State.REMOVED;
  }

  /** It may renumber the series, so no change may be collected. */
  private void releaseSnapshots(long snapshotId) {
    getShard().release(snapshotId - RETAINED_SNAPSHOT_COUNT, new long[0]);
    Table table = getShard().getTable(layout.view(), layout.totals());
    writer.setTable(table);
    releaseSnapshotId = snapshotId;
    measuredBytes = table.estimateSizeBytes() - table.dictionary().estimateSizeBytes();
    appliedBytes = 0;
    updateSize();
  }

  private void updateSize() {
    SeriesDictionary dictionary = writer.table().dictionary();
    if (dictionary.catalog().seriesCount() != measuredSeriesCount) {
      measuredSeriesCount = dictionary.catalog().seriesCount();
      dictionaryBytes = dictionary.estimateSizeBytes();
    }
    sizeBytes = OBJECT_BYTES + measuredBytes + appliedBytes + collectedBytes + dictionaryBytes;
  }
}
