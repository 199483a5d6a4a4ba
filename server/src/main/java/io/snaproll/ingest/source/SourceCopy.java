package io.snaproll.ingest.source;

import io.snaproll.lake.SourceState;
import io.snaproll.lake.SourceState.AbsentRows;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.IOException;
import java.sql.SQLException;

/**
 * Makes the tables equal to a new snapshot of the database, whatever they contain. It writes only
 * the rows that differ, after it has found them all, so the tables stay readable until then.
 */
record SourceCopy(SourceTask task, SourceConnector connector) {
  void copyTables() throws IOException, SQLException {
    SourceState state = task.claimedState();
    connector.validate();
    connector.dropResources(state.claim().generation());
    try (TableComparison comparison = new TableComparison(task);
        RecordBuffer events = task.createBuffer()) {
      boolean hasEvents = comparison.readLake(task.lake().getState().getLatest().id());
      SourceWriter writer = new SourceWriter(task, comparison.getHighestVersion());
      long startMillis = task.environment().monotonicMillis();
      String position;
      AbsentColumns absentColumns;
      try (SourceSnapshot snapshot = connector.openSnapshot(state.claim().generation())) {
        absentColumns = new AbsentColumns(task, snapshot);
        // Tables that were never complete and have no event need no comparison, and so no disk.
        position =
            SnapshotReader.readRows(
                task,
                snapshot,
                hasEvents || state.progress().position() != null
                    ? comparison::addDatabaseRows
                    : part -> writer.commitPart(part, null));
      }
      comparison.drainDifferences(
          (key, databaseRow, lakeRow) -> {
            if (databaseRow != null) {
              if (lakeRow != null) {
                absentColumns.requireNull(lakeRow);
              }
              events.addRecord(databaseRow);
            } else if (deletesAbsentRow(key)) {
              events.addRecord(key.replaceRow(KeyedRecord.Kind.REMOVED_KEY, KeyedRecord.NO_VALUES));
            }
          });
      long lagMillis = task.environment().monotonicMillis() - startMillis;
      writer.commitPosition(events, position, null, new ChangeStream.Lag(lagMillis, 0));
    }
  }

  private boolean deletesAbsentRow(KeyedRecord key) {
    SourceState state = task.claimedState();
    if (state.claim().absentRows() == AbsentRows.DEFAULT
        && task.settings().droppedPartitionPolicy() == DroppedPartitionPolicy.KEEP
        && !isRestartOfFirstCopy(state.progress())) {
      throw new SourceStoppedException(
          "the database lacks %s, and a copy cannot tell a deleted row from one of a dropped partition; choose with `source resync --absent-rows delete` or `keep`"
              .formatted(task.createCodec().describeKey(key)));
    }
    return state.claim().absentRows() != AbsentRows.KEEP;
  }

  /**
   * Even a new source may find rows that an earlier one kept. But it writes a part only once it has
   * found none, so a row that is absent afterwards was removed during its first copy.
   */
  private static boolean isRestartOfFirstCopy(SourceState.Progress progress) {
    return progress.position() == null && progress.snapshotId() > 0;
  }
}
