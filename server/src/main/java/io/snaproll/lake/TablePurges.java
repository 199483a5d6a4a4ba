package io.snaproll.lake;

import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The dropped tables whose events leave the lake. From the entry that lists a table, no reader may
 * rely on any of its files, and no replay maintains a view of it. The field names are part of the
 * lake format, from feature level 4. Immutable.
 *
 * @param rewriteSnapshotId the last entry that removed files from a pack
 */
public record TablePurges(List<Purge> tables, long rewriteSnapshotId) {
  static final TablePurges NONE = new TablePurges(List.of(), 0);

  /**
   * The snapshots of one table, which end before {@code dropSnapshotId}.
   *
   * @param firstViewSnapshotId the first at which a view read it, or else {@code dropSnapshotId}
   */
  public record Purge(
      int tableId, long createSnapshotId, long firstViewSnapshotId, long dropSnapshotId) {
    /** It compiles the views of the table's lifetime, up to the first that reads it. */
    public static Purge create(Table table, SchemaCatalog.Versions versions) {
      int firstViewVersion =
          IntStream.range(table.getCreateVersion(), table.getDropVersion())
              .filter(version -> versions.schemas().get(version).hasViewOfTable(table.id()))
              .findFirst()
              .orElse(table.getDropVersion());
      SchemaHistory history = versions.history();
      return new Purge(
          table.id(),
          history.getFirstSnapshotId(table.getCreateVersion()),
          history.getFirstSnapshotId(firstViewVersion),
          history.getFirstSnapshotId(table.getDropVersion()));
    }
  }

  /** Returns whether a retained, pinned or tagged snapshot is in the range of a table's life. */
  public static boolean isNeeded(long createSnapshotId, long dropSnapshotId, Retention retention) {
    return retention.oldestSnapshotId() < dropSnapshotId
        || Arrays.stream(retention.listHeldSnapshotIds())
            .anyMatch(id -> createSnapshotId <= id && id < dropSnapshotId);
  }

  public boolean contains(int tableId) {
    return tables.stream().anyMatch(purge -> purge.tableId == tableId);
  }

  public boolean isReadBy(View view) {
    return !tables.isEmpty() && view.tables().stream().anyMatch(table -> contains(table.id()));
  }

  /** Returns whether {@code schema} has a table that is purged now. */
  public boolean hasTableOf(Schema schema) {
    return tables.stream()
        .anyMatch(
            purge ->
                purge.tableId < schema.tables().size()
                    && !schema.tables().get(purge.tableId).isDropped());
  }

  /** Returns whether a view of a snapshot can no longer be rebuilt. */
  boolean hasViewAt(long snapshotId) {
    return tables.stream()
        .anyMatch(
            purge -> purge.firstViewSnapshotId <= snapshotId && snapshotId < purge.dropSnapshotId);
  }

  TablePurges addTable(Purge purge) {
    return new TablePurges(
        Stream.concat(tables.stream(), Stream.of(purge)).toList(), rewriteSnapshotId);
  }
}
