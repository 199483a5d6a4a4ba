package io.snaproll.rollup;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard of every view, at a range of snapshots.
 *
 * <p>The writer changes the newest cells in place, and one volatile write publishes the snapshot. A
 * reader takes no lock and never waits: it detects the blocks that have changed since its snapshot,
 * and takes their earlier cells from the {@link UndoLog}.
 *
 * <p>One writer thread calls {@link #apply}, {@link #updateSchema} and {@link #release}; any thread
 * may call the rest.
 */
public final class Shard {
  private static final int TABLES_PER_VIEW = 2;
  private static final int COMBINED_SHARD_ID = -1;

  /**
   * @param heldSnapshotIds the readable snapshots that are held, ascending
   */
  private record State(long snapshotId, long oldestSnapshotId, long[] heldSnapshotIds) {
    boolean canRead(long id) {
      return id <= snapshotId
          && (id >= oldestSnapshotId || Arrays.binarySearch(heldSnapshotIds, id) >= 0);
    }
  }

  private final int shardId;

  /** It changes before the tables do. */
  private volatile Schema schema;

  private volatile State state;

  /**
   * For each view id, its groups and then its totals; null if it is dropped. A reader takes them
   * after the state.
   */
  private volatile @Nullable Table[] tables;

  private boolean applying;

  /** Creates an empty shard at snapshot 0. */
  public Shard(Schema schema, int shardId) {
    this(schema, shardId, 0, layout -> Table.createEmpty(layout, 0));
  }

  private Shard(
      Schema schema, int shardId, long snapshotId, Function<TableLayout, Table> tableLoader) {
    this.shardId = shardId;
    this.schema = schema;
    tables = loadTables(schema, tableLoader);
    state = new State(snapshotId, snapshotId, new long[0]);
  }

  private static @Nullable Table[] loadTables(
      Schema schema, Function<TableLayout, Table> tableLoader) {
    @Nullable Table[] loaded = new Table[TABLES_PER_VIEW * schema.nextViewId()];
    for (View view : schema.views()) {
      loaded[getTableIndex(view, false)] = tableLoader.apply(TableLayout.of(view, false));
      loaded[getTableIndex(view, true)] = tableLoader.apply(TableLayout.of(view, true));
    }
    return loaded;
  }

  /** Returns the schema version that {@link #restore} needs at least for {@code payload}. */
  public static int readSchemaVersion(byte[] payload) {
    return new ByteReader(payload).readUnsignedInt();
  }

  /**
   * Creates a shard from the result of {@link #writeCheckpoint} at {@code snapshotId}. A view that
   * the checkpoint lacks was created after that snapshot, so it is empty.
   */
  public static Shard restore(Schema schema, int shardId, long snapshotId, byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    checkArgument(
        reader.readUnsignedInt() <= schema.version(), "the checkpoint is of a later schema");
    long storedShardId = reader.readUnsigned();
    long storedSnapshotId = reader.readUnsigned();
    if (storedShardId != shardId || storedSnapshotId != snapshotId) {
      throw new IllegalArgumentException(
          "the checkpoint is of shard_id=%d at snapshot=%d; expected shard_id=%d at snapshot=%d"
              .formatted(storedShardId, storedSnapshotId, shardId, snapshotId));
    }
    Map<Integer, Integer> offsetsByTableIndex = new HashMap<>();
    while (reader.hasRemaining()) {
      int tableIndex = reader.readUnsignedInt();
      int length = reader.readUnsignedInt();
      offsetsByTableIndex.put(tableIndex, reader.position());
      reader.skip(length);
    }
    return new Shard(
        schema,
        shardId,
        snapshotId,
        layout -> {
          Integer offset = offsetsByTableIndex.get(getTableIndex(layout.view(), layout.totals()));
          if (offset == null) {
            return Table.createEmpty(layout, snapshotId);
          }
          reader.seek(offset);
          return TableCheckpoint.read(reader, layout, snapshotId);
        });
  }

  /**
   * Creates the combined totals: a shard without groups whose totals are the sum of those of {@code
   * shards}, from their snapshot on. The writer thread of {@code shards} calls it.
   *
   * @throws IllegalArgumentException if {@code shards} are not all at one snapshot
   */
  public static Shard combineTotals(Schema schema, List<Shard> shards) {
    long snapshotId = shards.getFirst().snapshotId();
    for (Shard shard : shards) {
      if (shard.snapshotId() != snapshotId) {
        throw new IllegalArgumentException(
            "shard_id=%d is at snapshot=%d; expected snapshot=%d"
                .formatted(shard.shardId, shard.snapshotId(), snapshotId));
      }
    }
    return new Shard(
        schema,
        COMBINED_SHARD_ID,
        snapshotId,
        layout -> {
          TableWriter sum = new TableWriter(Table.createEmpty(layout, snapshotId));
          if (layout.totals()) {
            for (Shard shard : shards) {
              sum.addTable(shard.openReader(layout.view(), true, TimeRanges.of(null), snapshotId));
            }
          }
          sum.applyChanges(snapshotId);
          return sum.table();
        });
  }

  /** Applies one snapshot to shards that have no combined totals. */
  public static void apply(@Nullable Shard[] shardsById, long snapshotId, List<byte[]> changes) {
    apply(shardsById, null, snapshotId, changes);
  }

  /**
   * Applies all changes of one snapshot, in any order, to the shards that are at the snapshot
   * before it. Shards at or past {@code snapshotId} are skipped.
   *
   * @param shardsById has one element for each shard id, null for a shard that is not held
   * @param combinedTotals null, or the result of {@link #combineTotals} for these shards, which has
   *     been passed to each of their applies since
   * @throws IllegalStateException if a shard is further behind, in which case no shard changes, or
   *     if a row count would be negative, after which that shard stays at its snapshot for good
   */
  public static void apply(
      @Nullable Shard[] shardsById,
      @Nullable Shard combinedTotals,
      long snapshotId,
      List<byte[]> changes) {
    apply(shardsById, combinedTotals, snapshotId, new StagedChanges(), changes);
  }

  /**
   * Applies a snapshot whose changes are {@code staged}, which this consumes, and {@code changes}.
   */
  public static void apply(
      @Nullable Shard[] shardsById,
      @Nullable Shard combinedTotals,
      long snapshotId,
      StagedChanges staged,
      List<byte[]> changes) {
    SnapshotApplier.apply(
        selectPreceding(shardsById, snapshotId),
        selectIfPreceding(combinedTotals, snapshotId),
        snapshotId,
        staged,
        changes);
  }

  /** Adds some of the changes of a snapshot to {@code staged}, for its {@link #apply}. */
  public static void stage(
      @Nullable Shard[] shardsById, long snapshotId, StagedChanges staged, List<byte[]> changes) {
    staged.add(selectPreceding(shardsById, snapshotId), changes);
  }

  /**
   * Adds the new views of {@code latest}, which are empty at every applied snapshot, and frees the
   * dropped ones, whose changes are skipped from now on. Before a snapshot is applied, all shards
   * of the apply get one schema, which is at least that snapshot's.
   */
  public void updateSchema(Schema latest) {
    if (latest.version() > schema.version()) {
      schema = latest;
      tables =
          loadTables(
              latest,
              layout ->
                  Objects.requireNonNullElseGet(
                      findTable(layout.view(), layout.totals()),
                      () -> Table.createEmpty(layout, snapshotId())));
    }
  }

  public int shardId() {
    return shardId;
  }

  /** Returns the newest snapshot. */
  public long snapshotId() {
    return state.snapshotId;
  }

  public boolean canRead(long snapshotId) {
    return state.canRead(snapshotId);
  }

  /**
   * Frees every snapshot before {@code oldestRetainedSnapshotId} that is neither held nor the
   * newest. A snapshot that is not readable stays so.
   */
  public void release(long oldestRetainedSnapshotId, long[] heldSnapshotIds) {
    State current = state;
    long oldestId =
        Math.clamp(oldestRetainedSnapshotId, current.oldestSnapshotId, current.snapshotId);
    LongStream stillRetainedIds =
        Arrays.stream(current.heldSnapshotIds)
            .filter(id -> id >= oldestRetainedSnapshotId && id < oldestId);
    long[] heldIds =
        LongStream.concat(Arrays.stream(heldSnapshotIds), stillRetainedIds)
            .filter(current::canRead)
            .sorted()
            .distinct()
            .toArray();
    // A reader checks its snapshot after it takes an undo log, so the state changes first.
    state = new State(current.snapshotId, oldestId, heldIds);
    @Nullable Table[] released = tables.clone();
    for (int i = 0; i < released.length; i++) {
      Table table = released[i];
      released[i] = table == null ? null : table.release(oldestId, heldIds);
    }
    tables = released;
  }

  /**
   * Opens a view at a snapshot. With {@code totals}, the cells are summed over the shard dimension,
   * which the reader then lacks.
   *
   * @throws SnapshotUnavailableException if the snapshot is not readable
   */
  public TableReader openReader(View view, boolean totals, TimeRanges timeRanges, long snapshotId) {
    State current = getReadableState(snapshotId);
    return new TableReader(
        this, getTable(view, totals), snapshotId, current.snapshotId, timeRanges);
  }

  /**
   * Encodes every view at a snapshot, for {@link #restore}.
   *
   * @throws SnapshotUnavailableException if the snapshot is not readable
   */
  public byte[] writeCheckpoint(long snapshotId) {
    State current = getReadableState(snapshotId);
    List<TableReader> readers =
        Arrays.stream(tables)
            .filter(Objects::nonNull)
            .map(
                table ->
                    new TableReader(
                        this, table, snapshotId, current.snapshotId, TimeRanges.of(null)))
            .toList();
    ByteWriter writer = new ByteWriter();
    writer.writeUnsigned(schema.version());
    writer.writeUnsigned(shardId);
    writer.writeUnsigned(snapshotId);
    ByteWriter tableWriter = new ByteWriter();
    for (TableReader reader : readers) {
      tableWriter.clear();
      TableCheckpoint.write(reader, tableWriter);
      TableLayout layout = reader.table().layout();
      writer.writeUnsigned(getTableIndex(layout.view(), layout.totals()));
      writer.writeUnsigned(tableWriter.size());
      writer.writeRaw(tableWriter.array(), 0, tableWriter.size());
    }
    return writer.toByteArray();
  }

  /** Counts the groups of {@code view}; during an apply, some of its changes may be included. */
  public long countGroups(View view) {
    Table table = findTable(view, false);
    return table == null
        ? 0
        : table.cells().pages().listPages().stream().mapToLong(Page::cellCount).sum();
  }

  /** Estimates the heap that all readable snapshots occupy. */
  public long estimateSizeBytes() {
    return Arrays.stream(tables).filter(Objects::nonNull).mapToLong(Table::estimateSizeBytes).sum();
  }

  Table getTable(View view, boolean totals) {
    Table table = findTable(view, totals);
    if (table == null) {
      throw new SnapshotUnavailableException(shardId, view);
    }
    return table;
  }

  Schema schema() {
    return schema;
  }

  void startApply() {
    if (applying) {
      throw new IllegalStateException(
          "shard_id=%d stopped at snapshot=%d after a failed apply"
              .formatted(shardId, snapshotId()));
    }
    applying = true;
  }

  /** Publishes the next snapshot. */
  void finishApply() {
    applying = false;
    State current = state;
    state = new State(current.snapshotId + 1, current.oldestSnapshotId, current.heldSnapshotIds);
  }

  void checkReadable(long snapshotId) {
    var _ = getReadableState(snapshotId);
  }

  private @Nullable Table findTable(View view, boolean totals) {
    @Nullable Table[] current = tables;
    int index = getTableIndex(view, totals);
    return index < current.length ? current[index] : null;
  }

  private static int getTableIndex(View view, boolean totals) {
    return TABLES_PER_VIEW * view.id() + (totals ? 1 : 0);
  }

  private static @Nullable Shard[] selectPreceding(@Nullable Shard[] shardsById, long snapshotId) {
    @Nullable Shard[] selected = new Shard[shardsById.length];
    for (int i = 0; i < selected.length; i++) {
      selected[i] = selectIfPreceding(shardsById[i], snapshotId);
    }
    return selected;
  }

  /** Returns {@code shard} if {@code snapshotId} is its next snapshot, and null if it has it. */
  private static @Nullable Shard selectIfPreceding(@Nullable Shard shard, long snapshotId) {
    if (shard != null && shard.snapshotId() < snapshotId - 1) {
      throw new IllegalStateException(
          "cannot apply snapshot=%d to shard_id=%d, which is at snapshot=%d"
              .formatted(snapshotId, shard.shardId, shard.snapshotId()));
    }
    return shard != null && shard.snapshotId() < snapshotId ? shard : null;
  }

  private State getReadableState(long snapshotId) {
    State current = state;
    if (!current.canRead(snapshotId)) {
      throw new SnapshotUnavailableException(shardId, snapshotId, current.snapshotId);
    }
    return current;
  }
}
