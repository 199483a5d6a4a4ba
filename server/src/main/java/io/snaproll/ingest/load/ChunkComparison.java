package io.snaproll.ingest.load;

import static java.util.Objects.requireNonNull;

import io.snaproll.cluster.LogFollower;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.ComparedRows;
import io.snaproll.lake.CommitCondition;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.EventReader;
import io.snaproll.merge.DistinctKeys;
import io.snaproll.merge.RowVersion;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The comparison of a chunk with its table at one snapshot. It advances by applying the events of
 * the later snapshots to the stored versions, and so does not wait for the merge. A stored version
 * may already include some of those events: applying them again, in order, gives the same winner.
 */
final class ChunkComparison implements ComparedRows {
  private record KeyEvent(int keyIndex, RowVersion version) {}

  private final Lake lake;
  private final LogFollower log;
  private final Executor readExecutor;
  private final LoadChunk chunk;
  private final DistinctKeys keys;
  private final @Nullable RowVersion[] storedVersions;
  private final Set<Long> disjointSnapshotIds;
  private long snapshotId;
  private @Nullable RowComparison comparison;

  /**
   * The other methods need a completed {@link #updateComparison}.
   *
   * @param storedVersions by key index, each of {@code snapshotId} or later
   * @param disjointSnapshotIds each has a file of the table that has none of {@code keys}
   */
  ChunkComparison(
      Lake lake,
      LogFollower log,
      Executor readExecutor,
      LoadChunk chunk,
      DistinctKeys keys,
      @Nullable RowVersion[] storedVersions,
      long snapshotId,
      Set<Long> disjointSnapshotIds) {
    this.lake = lake;
    this.log = log;
    this.readExecutor = readExecutor;
    this.chunk = chunk;
    this.keys = keys;
    this.storedVersions = storedVersions;
    this.snapshotId = snapshotId;
    this.disjointSnapshotIds = disjointSnapshotIds;
  }

  /** Throws UNAVAILABLE unless the chunk's text has the same meaning at {@code snapshotId}. */
  static void checkTable(Lake lake, LoadChunk chunk, long snapshotId) {
    Table parsed = chunk.rows().table();
    Table table = lake.catalog().getVersions().findUnchangedTable(parsed, snapshotId);
    if (table == null || table.columns().size() != parsed.columns().size()) {
      throw RequestException.unavailable(
          "table %s was altered or dropped after the rows were validated; retry".formatted(parsed));
    }
  }

  @Override
  public RowBatch getRows() {
    return requireNonNull(comparison).writtenRows();
  }

  LoadCounts getCounts() {
    return requireNonNull(comparison).counts();
  }

  /** A chunk that writes nothing can be ordered before any later write. */
  @Override
  public CommitCondition getCondition() {
    return new CommitCondition(snapshotId, getRows().rowCount() == 0 ? null : keys.getTableId());
  }

  @Override
  public CompletableFuture<Void> updateComparison() {
    LakeState state = log.getState();
    long latestId = state.getLatest().id();
    List<CompletableFuture<List<KeyEvent>>> reads = new ArrayList<>();
    for (long id = snapshotId + 1; id <= latestId; id++) {
      Snapshot snapshot = state.findSnapshot(id);
      int disjointFileCount = disjointSnapshotIds.contains(id) ? 1 : 0;
      if (snapshot == null || snapshot.countFiles(keys.getTableId()) > disjointFileCount) {
        long readId = id;
        reads.add(CompletableFuture.supplyAsync(() -> readKeyEvents(readId), readExecutor));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenRunAsync(
            () -> {
              checkTable(lake, chunk, latestId);
              reads.forEach(read -> read.join().forEach(this::applyEvent));
              snapshotId = latestId;
              if (comparison == null) {
                comparison = RowComparison.compareRows(chunk, keys, storedVersions);
              }
            },
            readExecutor);
  }

  private void applyEvent(KeyEvent event) {
    RowVersion stored = storedVersions[event.keyIndex];
    if (stored == null || (event.version.replaces(stored) && !event.version.equals(stored))) {
      storedVersions[event.keyIndex] = event.version;
      comparison = null;
    }
  }

  /** Returns the events of a snapshot that have one of the chunk's keys, in event order. */
  private List<KeyEvent> readKeyEvents(long readId) {
    List<KeyEvent> events = new ArrayList<>();
    try {
      new EventReader(lake, log::getState)
          .read(
              readId,
              rows ->
                  keys.forEachMatch(
                      rows,
                      (rowIndex, keyIndex) ->
                          events.add(new KeyEvent(keyIndex, RowVersion.of(rows, rowIndex)))));
    } catch (IOException _) {
      throw RequestException.unavailable(
          "cannot read the events of snapshot=%d from the lake; retry".formatted(readId));
    }
    return events;
  }
}
