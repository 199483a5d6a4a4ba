package io.snaproll.rollup;

import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentTable;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard of every view, at a range of snapshots.
 *
 * <p>The writer changes the newest cells in place, and one volatile write publishes the snapshot. A
 * reader takes no lock and never waits: it detects the blocks that have changed since its snapshot,
 * and takes their earlier cells from the {@link UndoLog}.
 *
 * <p>A table that does not fit the heap has a {@link TableBase} of mapped files. An apply never
 * reads it.
 *
 * <p>One writer thread calls {@link #apply}, {@link #updateSchema} and {@link #release}; any thread
 * may call the rest.
 */
public final class Shard {
  @FunctionalInterface
  interface TableFactory {
    @Nullable TableSlot createTable(TableLayout layout);
  }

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

  /** Unless null, it holds the newest snapshot, in place of {@link #state}. */
  private volatile @Nullable AtomicLong sharedSnapshotId;

  /**
   * For each view id, its groups and then its totals; null if it is dropped. A reader takes them
   * after the state.
   */
  private volatile @Nullable TableSlot[] tables;

  /** By table id, the recent reads. Readers race for an element, so it may miss some. */
  private volatile int[] readCounts;

  private final List<TableQueue> tableQueues = new CopyOnWriteArrayList<>();
  private boolean applying;
  private long createdTableCount;

  /** Creates an empty shard at snapshot 0. */
  public Shard(Schema schema, int shardId) {
    this(schema, shardId, 0, 0, layout -> layout.emptyTable().get());
  }

  Shard(
      Schema schema,
      int shardId,
      long oldestSnapshotId,
      long snapshotId,
      TableFactory tableFactory) {
    this.shardId = shardId;
    this.schema = schema;
    tables = loadTables(schema, tableFactory);
    readCounts = new int[tables.length];
    state = new State(snapshotId, oldestSnapshotId, new long[0]);
  }

  private static @Nullable TableSlot[] loadTables(Schema schema, TableFactory tableFactory) {
    @Nullable TableSlot[] loaded = new TableSlot[TableLayout.TABLES_PER_VIEW * schema.nextViewId()];
    for (View view : schema.views()) {
      loaded[TableLayout.computeTableId(view, false)] =
          tableFactory.createTable(TableLayout.of(view, false));
      loaded[TableLayout.computeTableId(view, true)] =
          tableFactory.createTable(TableLayout.of(view, true));
    }
    return loaded;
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
   * @param combinedTotals null, or the result of {@link CombinedTotals#create} for these shards,
   *     which has been passed to each of their applies since
   * @throws IllegalStateException if a shard is further behind, in which case no shard changes, or
   *     if a row count would be negative, after which that shard stays at its snapshot for good
   */
  public static void apply(
      @Nullable Shard[] shardsById,
      @Nullable Shard combinedTotals,
      long snapshotId,
      List<byte[]> changes) {
    apply(shardsById, combinedTotals, snapshotId, new StagedChanges(), changes, ApplyThreads.NONE);
  }

  /**
   * Applies a snapshot whose changes are {@code staged}, which this consumes, and {@code changes}.
   */
  public static void apply(
      @Nullable Shard[] shardsById,
      @Nullable Shard combinedTotals,
      long snapshotId,
      StagedChanges staged,
      List<byte[]> changes,
      ApplyThreads threads) {
    SnapshotApplier.apply(
        selectPreceding(shardsById, snapshotId),
        selectIfPreceding(combinedTotals, snapshotId),
        snapshotId,
        staged,
        changes,
        threads);
  }

  /** Adds some of the changes of a snapshot to {@code staged}, for its {@link #apply}. */
  public static void stage(
      @Nullable Shard[] shardsById,
      long snapshotId,
      StagedChanges staged,
      List<byte[]> changes,
      ApplyThreads threads) {
    staged.add(selectPreceding(shardsById, snapshotId), changes, threads);
  }

  /**
   * Adds the new views of {@code latest}, which are empty at every applied snapshot, and frees the
   * dropped ones, whose changes are skipped from now on. Before a snapshot is applied, all shards
   * of the apply get one schema, which is at least that snapshot's.
   */
  public void updateSchema(Schema latest) {
    if (latest.version() > schema.version()) {
      int firstNewViewId = schema.nextViewId();
      schema = latest;
      readCounts = Arrays.copyOf(readCounts, TableLayout.TABLES_PER_VIEW * latest.nextViewId());
      tables =
          loadTables(
              latest,
              layout ->
                  layout.view().id() < firstNewViewId
                      ? findSlot(layout.view(), layout.totals())
                      : layout.emptyTable().get());
    }
  }

  /** Returns false for a dropped view, and for one that combined totals omit. */
  public boolean hasView(View view) {
    return findSlot(view, true) != null;
  }

  /** Returns the snapshot from which on all are readable. */
  public long oldestSnapshotId() {
    return state.oldestSnapshotId;
  }

  public int shardId() {
    return shardId;
  }

  /** Returns the newest snapshot. */
  public long snapshotId() {
    return getState().snapshotId;
  }

  public boolean canRead(long snapshotId) {
    return getState().canRead(snapshotId);
  }

  /**
   * Frees every snapshot before {@code oldestRetainedSnapshotId} that is neither held nor the
   * newest. A snapshot that is not readable stays so.
   */
  public void release(long oldestRetainedSnapshotId, long[] heldSnapshotIds) {
    release(oldestRetainedSnapshotId, heldSnapshotIds, Long.MAX_VALUE);
  }

  /**
   * Like {@link #release(long, long[])}, but copies at most about {@code maxCopiedBytes} of a
   * table. It therefore gives up a held snapshot after which a table has more undo records than
   * that.
   */
  public void release(long oldestRetainedSnapshotId, long[] heldSnapshotIds, long maxCopiedBytes) {
    State current = getState();
    long oldestId =
        Math.clamp(oldestRetainedSnapshotId, current.oldestSnapshotId, current.snapshotId);
    LongStream stillRetainedIds =
        Arrays.stream(current.heldSnapshotIds)
            .filter(id -> id >= oldestRetainedSnapshotId && id < oldestId);
    long[] heldIds =
        LongStream.concat(Arrays.stream(heldSnapshotIds), stillRetainedIds)
            .filter(id -> id <= current.snapshotId)
            .sorted()
            .distinct()
            .dropWhile(
                id ->
                    listTables().stream()
                        .anyMatch(table -> table.countUndoBytes(id) > maxCopiedBytes))
            .toArray();
    // A table keeps a held snapshot that another has given up, for the sake of its open readers.
    state =
        new State(
            current.snapshotId,
            oldestId,
            Arrays.stream(heldIds).filter(current::canRead).toArray());
    @Nullable TableSlot[] released = tables.clone();
    for (int i = 0; i < released.length; i++) {
      if (released[i] instanceof Table table && !table.isShared()) {
        released[i] = table.release(oldestId, heldIds, maxCopiedBytes);
      }
    }
    tables = released;
  }

  /**
   * Opens a view at a snapshot. With {@code totals}, the cells are summed over all but the {@link
   * TotalsDimensions}.
   *
   * @throws SnapshotUnavailableException if the snapshot is not readable
   */
  public TableReader openReader(View view, boolean totals, TimeRanges timeRanges, long snapshotId) {
    State current = getReadableState(snapshotId);
    Table table = getTable(view, totals);
    int[] counts = readCounts;
    counts[TableLayout.computeTableId(view, totals)]++;
    HeapReader reader = new HeapReader(this, table, snapshotId, current.snapshotId, timeRanges);
    return table.base() == null ? reader : new LayeredReader(table.base(), reader, timeRanges);
  }

  /**
   * Counts the groups of {@code view}; during an apply, some of its changes may be included. For a
   * table with a base it is an upper bound, because a group counts once in each layer.
   */
  public long countGroups(View view) {
    TableSlot slot = findSlot(view, false);
    if (slot == null) {
      return 0;
    }
    List<Page> pages = slot instanceof Table table ? table.cells().pages().listPages() : List.of();
    return pages.stream().mapToLong(Page::cellCount).sum()
        + slot.listLayers(TableLayout.computeTableId(view, false)).stream()
            .mapToLong(SegmentTable::cellCount)
            .sum();
  }

  /**
   * Returns an upper bound of the series that the table of {@code filter} has at a snapshot. It is
   * Integer.MAX_VALUE unless the table is on the heap and the snapshot is readable.
   */
  public int findMaxSeriesCount(SeriesFilter filter, long snapshotId) {
    // A snapshot that is readable before and after has all its series in the table in between.
    if (!canRead(snapshotId)) {
      return Integer.MAX_VALUE;
    }
    int seriesCount =
        findSlot(filter.view(), filter.totals()) instanceof Table table
                && table.base() == null
                && table.canUndoTo(snapshotId)
            ? table.dictionary().catalog().seriesCount()
            : Integer.MAX_VALUE;
    return canRead(snapshotId) ? seriesCount : Integer.MAX_VALUE;
  }

  /** Returns the segments that the tables map. */
  public List<Segment> listSegments() {
    return listSlots().stream()
        .flatMap(
            slot ->
                switch (slot) {
                  case Table table -> table.listLayers().stream().map(SegmentTable::segment);
                  case MappedTables mapped -> mapped.segments().stream();
                })
        .distinct()
        .toList();
  }

  /** Returns whether all that a scan with {@code filter} reads is known to be local. */
  public boolean isLoaded(SeriesFilter filter) {
    Table table = findTable(filter.view(), filter.totals());
    return table == null
        || table.base() == null
        || (table.base().isLoaded(filter)
            && (filter.view().errorCountIndex() < 0
                || table.base().isLoaded(ErrorCounts.createFilter(table.layout()))));
  }

  /** Fetches what a scan with {@code filter} reads, in few requests. */
  public void loadPages(SeriesFilter filter, long snapshotId) throws IOException {
    loadSelectedPages(filter, snapshotId);
    if (filter.view().errorCountIndex() >= 0) {
      loadSelectedPages(
          ErrorCounts.createFilter(TableLayout.of(filter.view(), filter.totals())), snapshotId);
      SeriesFilter shardValues = ErrorCounts.findShardValueFilter(filter);
      TableReader reader =
          openReader(filter.view(), filter.totals(), TimeRanges.RESERVED, snapshotId);
      if (shardValues != null && ErrorCounts.read(this, reader).failedShardValueCount() != 0) {
        loadSelectedPages(shardValues, snapshotId);
      }
    }
  }

  private void loadSelectedPages(SeriesFilter filter, long snapshotId) throws IOException {
    if (openReader(filter.view(), filter.totals(), filter.timeRanges(), snapshotId)
        instanceof LayeredReader reader) {
      reader.loadPages(filter);
    }
  }

  /** Estimates the heap that all readable snapshots occupy. */
  public long estimateSizeBytes() {
    return listSlots().stream().mapToLong(TableSlot::estimateRetainedBytes).sum();
  }

  /** Estimates the further heap that running {@link ShardEncoder}s keep reachable. */
  public long estimateEncoderBytes() {
    return tableQueues.stream().mapToLong(TableQueue::estimateRetainedBytes).sum();
  }

  /** Halves the weight that the reads so far have in {@link TableResidency}. Writer only. */
  public void decayReadCounts() {
    int[] counts = readCounts;
    Arrays.setAll(counts, tableId -> counts[tableId] >>> 1);
  }

  long getReadCount(TableLayout layout) {
    return Integer.toUnsignedLong(readCounts[layout.tableId()]);
  }

  List<TableQueue> getTableQueues() {
    return tableQueues;
  }

  @SuppressWarnings("ReferenceEquality") // Only the current instance counts as the shard's size.
  boolean hasReplaced(Table table) {
    return findSlot(table.layout().view(), table.layout().totals()) != table;
  }

  /**
   * Returns the heap that the first changes of tables have taken so far, which is far more than
   * other changes of their size take. Writer only.
   */
  public long sumCreatedTableBytes() {
    return createdTableCount * Table.OBJECT_BYTES;
  }

  Table getTable(View view, boolean totals) {
    Table table = findTable(view, totals);
    if (table == null) {
      throw new SnapshotUnavailableException(shardId, view);
    }
    return table;
  }

  /**
   * Like {@link #getTable}, but first replaces a shared or mapped table by one of its own. Writer
   * only.
   */
  Table getWritableTable(View view, boolean totals) {
    Table table = getTable(view, totals);
    if (table.isShared() || findSlot(view, totals) instanceof MappedTables) {
      State current = getState();
      createdTableCount++;
      table =
          (table.isShared() ? Table.createEmpty(table.layout(), 0) : table)
              .release(current.oldestSnapshotId, current.heldSnapshotIds);
      replaceTable(table.layout(), table);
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
    State current = getState();
    state = new State(current.snapshotId + 1, current.oldestSnapshotId, current.heldSnapshotIds);
  }

  /** Returns the distinct slots, without those of the tables that have never changed. */
  List<TableSlot> listSlots() {
    List<TableSlot> slots = new ArrayList<>();
    List<MappedTables> mappedSlots = new ArrayList<>();
    for (TableSlot slot : tables) {
      if (slot instanceof Table table && !table.isShared()) {
        slots.add(table);
      } else if (slot instanceof MappedTables mapped && !mappedSlots.contains(mapped)) {
        mappedSlots.add(mapped);
      }
    }
    slots.addAll(mappedSlots);
    return slots;
  }

  /** Omits the tables that have never changed, and the {@link MappedTables}. */
  List<Table> listTables() {
    return listSlots().stream().filter(Table.class::isInstance).map(Table.class::cast).toList();
  }

  /**
   * Returns the tables that may have changes after {@code afterId}, up to {@code lastId}.
   *
   * @throws SnapshotUnavailableException if the shard lacks some of those changes
   */
  List<Table> listChangedTables(long afterId, long lastId) {
    var _ = getReadableState(lastId);
    List<Table> changed = new ArrayList<>();
    for (TableSlot slot : listSlots()) {
      if (slot instanceof Table table) {
        changed.add(table);
      } else if (!slot.canUndoTo(afterId)) {
        throw new SnapshotUnavailableException(shardId, afterId, snapshotId());
      }
    }
    return changed;
  }

  /** Returns the tables that may have cells; throws unless {@code snapshotId} is readable. */
  List<Table> openTables(long snapshotId) {
    List<Table> opened =
        TableLayout.listLayouts(schema).stream()
            .map(layout -> findTable(layout.view(), layout.totals()))
            .filter(Objects::nonNull)
            .filter(
                table ->
                    table.dictionary().catalog().seriesCount() > 0 || !table.listLayers().isEmpty())
            .toList();
    // Checked last, because a release of the snapshot may have emptied a table meanwhile.
    var _ = getReadableState(snapshotId);
    return opened;
  }

  /**
   * Replaces a table, and gives up the held snapshots that {@code replacement} cannot read. Open
   * readers keep the old table, which no longer changes.
   */
  void replaceTable(TableLayout layout, @Nullable TableSlot replacement) {
    if (replacement != null) {
      retainHeldSnapshots(replacement);
    }
    @Nullable TableSlot[] replaced = tables.clone();
    replaced[layout.tableId()] = replacement;
    tables = replaced;
  }

  /** Like {@link #replaceTable}, for all tables of {@code previous}. */
  void replaceMappedTables(MappedTables previous, MappedTables replacement) {
    retainHeldSnapshots(replacement);
    tables =
        Arrays.stream(tables)
            .map(slot -> previous.equals(slot) ? replacement : slot)
            .toArray(TableSlot[]::new);
  }

  private void retainHeldSnapshots(TableSlot slot) {
    State current = getState();
    long[] heldIds = Arrays.stream(current.heldSnapshotIds).filter(slot::canUndoTo).toArray();
    state = new State(current.snapshotId, current.oldestSnapshotId, heldIds);
  }

  HeapReader openHeapReader(Table table, TimeRanges timeRanges, long snapshotId) {
    return new HeapReader(
        this, table, snapshotId, getReadableState(snapshotId).snapshotId, timeRanges);
  }

  @Nullable Table findTable(View view, boolean totals) {
    TableSlot slot = findSlot(view, totals);
    return slot instanceof MappedTables mapped
        ? mapped.openTable(TableLayout.of(view, totals))
        : (Table) slot;
  }

  private @Nullable TableSlot findSlot(View view, boolean totals) {
    @Nullable TableSlot[] current = tables;
    int index = TableLayout.computeTableId(view, totals);
    return index < current.length ? current[index] : null;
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

  /** Lets one write to {@code newestId} publish a snapshot in thousands of unchanged slices. */
  void shareSnapshotId(AtomicLong newestId) {
    sharedSnapshotId = newestId;
  }

  /** Keeps the current snapshot as the newest, however the shared id advances from now on. */
  void unshareSnapshotId() {
    state = getState();
    sharedSnapshotId = null;
  }

  private State getState() {
    AtomicLong shared = sharedSnapshotId;
    if (shared == null) {
      return state;
    }
    long newestId = shared.get();
    // An id counts only if it was still shared after it had been read.
    boolean isShared = sharedSnapshotId != null;
    State current = state;
    return isShared
        ? new State(newestId, current.oldestSnapshotId, current.heldSnapshotIds)
        : current;
  }

  private State getReadableState(long snapshotId) {
    State current = getState();
    if (!current.canRead(snapshotId)) {
      throw new SnapshotUnavailableException(shardId, snapshotId, current.snapshotId);
    }
    return current;
  }
}
