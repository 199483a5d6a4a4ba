package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The erasures in the log, and the progress of the last. The key index is rewritten before the
 * events, because a replay of rewritten events could not continue an index that has the old values.
 * Immutable.
 *
 * @param count the erasures that were started, which numbers the last
 * @param last loses its keys when the events are rewritten
 * @param startSnapshotId from this snapshot on, the merge stores no value that is to be erased
 * @param cutoffSnapshotId the snapshot at which the last erasure past {@link Phase#KEY_INDEX} ended
 *     that phase. No later event or index checkpoint has its values.
 * @param progress the buckets that are rewritten, or in later phases the last snapshot that is
 * @param updateSnapshotId the last entry that changed this record
 * @param rewriteSnapshotId the last entry that rewrote a pack
 * @param columnIndexesByTableId the columns of all erasures past {@link Phase#KEY_INDEX}
 * @param readableSchemaVersions those of the retained, pinned and tagged snapshots when the last
 *     erasure started, or when the lake reached feature level 5; empty below that level
 * @param laterEventSnapshotId the first after {@link Erasure#maxSnapshotId} with events of the
 *     table
 */
public record Erasures(
    int count,
    Erasure last,
    Phase phase,
    long startSnapshotId,
    long cutoffSnapshotId,
    long progress,
    long updateSnapshotId,
    long rewriteSnapshotId,
    Map<Integer, List<Integer>> columnIndexesByTableId,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> readableSchemaVersions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long laterEventSnapshotId) {
  public static final Erasures NONE =
      new Erasures(
          0,
          new Erasure(0, List.of(), List.of()),
          Phase.COMPLETE,
          0,
          0,
          0,
          0,
          0,
          Map.of(),
          List.of(),
          null);

  /** What the last erasure is removing the values from. */
  public enum Phase {
    KEY_INDEX,
    EVENT_FILES,
    REPLACED_FILES,
    COMPLETE
  }

  public Erasures {
    readableSchemaVersions = Objects.requireNonNullElse(readableSchemaVersions, List.of());
  }

  /** Counts the erasures whose values have left the lake. */
  public int countCompleted() {
    return phase == Phase.COMPLETE ? count : count - 1;
  }

  /** Counts the erasures that every key index must have applied to be used. */
  public int countRequired() {
    return phase == Phase.KEY_INDEX ? count - 1 : count;
  }

  /** Returns whether the key index and the events may differ. */
  public boolean rewritesData() {
    return phase == Phase.KEY_INDEX || phase == Phase.EVENT_FILES;
  }

  /** The current rows that an erasure discards are not built while it changes their values. */
  public boolean delaysBackfill(SchemaHistory history, int schemaVersion) {
    return rewritesData()
        && schemaVersion >= 1
        && schemaVersion <= history.changes().size()
        && history.changes().get(schemaVersion - 1).definition().discardsRows();
  }

  /** Returns whether the last erasure waits for the deletion of {@code files}. */
  public boolean awaitsDeletion(ReplacedFiles files) {
    return phase == Phase.REPLACED_FILES
        && (files.replaceSnapshotId() <= rewriteSnapshotId
            || (files.isSmall() && files.minBaseSnapshotId() < cutoffSnapshotId));
  }

  /**
   * Returns whether {@code view}, of a schema before the last erasure, may have had values that an
   * erasure has since changed. An erasure is refused while a readable snapshot has a view of its
   * columns, other than current rows, and no snapshot with such a view becomes readable again. So
   * the views of {@link #readableSchemaVersions} were created after every erasure of their columns.
   */
  public boolean affects(View view, SchemaCatalog.Versions versions) {
    return last.isReadBy(view)
        || (hasColumnOf(view)
            && (versions.schemas().stream()
                    .filter(schema -> schema.findView(view.id()).isPresent())
                    .noneMatch(schema -> readableSchemaVersions.contains(schema.version()))
                || versions.listDiscardedViewIds().contains(view.id())));
  }

  /** Returns whether {@code view} reads a column of an erasure past {@link Phase#KEY_INDEX}. */
  public boolean hasColumnOf(View view) {
    return findColumnOf(view) != null;
  }

  /** Returns the name of a column for which {@link #hasColumnOf} is true, or null. */
  public @Nullable String findColumnOf(View view) {
    for (Table table : view.tables()) {
      for (int index : columnIndexesByTableId.getOrDefault(table.id(), List.of())) {
        if (view.readsColumn(table.id(), index)) {
          return table.columns().get(index).name();
        }
      }
    }
    return null;
  }

  Erasures start(Erasure erasure, List<Integer> readableVersions, long entryId) {
    return new Erasures(
        count + 1,
        erasure,
        Phase.KEY_INDEX,
        entryId,
        cutoffSnapshotId,
        0,
        entryId,
        rewriteSnapshotId,
        columnIndexesByTableId,
        readableVersions,
        erasure.precedesSnapshot(entryId) ? laterEventSnapshotId : null);
  }

  Erasures recordLaterEvent(long entryId) {
    return new Erasures(
        count,
        last,
        phase,
        startSnapshotId,
        cutoffSnapshotId,
        progress,
        updateSnapshotId,
        rewriteSnapshotId,
        columnIndexesByTableId,
        readableSchemaVersions,
        entryId);
  }

  public Erasures withReadableSchemaVersions(List<Integer> versions, long entryId) {
    return new Erasures(
        count,
        last,
        phase,
        startSnapshotId,
        cutoffSnapshotId,
        progress,
        entryId,
        rewriteSnapshotId,
        columnIndexesByTableId,
        versions,
        laterEventSnapshotId);
  }

  Erasures recordBuckets(int erasedCount, int bucketCount, long entryId) {
    if (erasedCount < bucketCount) {
      return update(last, phase, erasedCount, entryId, rewriteSnapshotId);
    }
    Map<Integer, List<Integer>> columns = new TreeMap<>(columnIndexesByTableId);
    columns.merge(
        last.tableId(),
        last.columnIndexes(),
        (earlier, added) -> Stream.concat(earlier.stream(), added.stream()).distinct().toList());
    return new Erasures(
        count,
        last,
        Phase.EVENT_FILES,
        startSnapshotId,
        entryId,
        0,
        entryId,
        rewriteSnapshotId,
        columns,
        readableSchemaVersions,
        laterEventSnapshotId);
  }

  Erasures recordRewrite(long lastSnapshotId, long entryId) {
    return lastSnapshotId < cutoffSnapshotId
        ? update(last, phase, lastSnapshotId, entryId, entryId)
        : update(
            new Erasure(
                last.tableId(), last.columnIndexes(), List.of(), null, last.maxSnapshotId()),
            Phase.REPLACED_FILES,
            lastSnapshotId,
            entryId,
            entryId);
  }

  Erasures complete(long entryId) {
    return update(last, Phase.COMPLETE, progress, entryId, rewriteSnapshotId);
  }

  private Erasures update(
      Erasure erasure, Phase newPhase, long newProgress, long entryId, long rewriteId) {
    return new Erasures(
        count,
        erasure,
        newPhase,
        startSnapshotId,
        cutoffSnapshotId,
        newProgress,
        entryId,
        rewriteId,
        columnIndexesByTableId,
        readableSchemaVersions,
        laterEventSnapshotId);
  }
}
