package io.snaproll.ingest.source;

import io.snaproll.lake.SourceVerification.Result;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares a snapshot of the database with the lake's snapshot of the same position, once. */
final class SourceVerifier {
  private static final int MAX_LISTED_COUNT = 20;

  private final SourceTask task;
  private final RecordCodec codec;
  private final List<String> differences = new ArrayList<>();
  private long differenceCount;
  private long keptRowCount;

  SourceVerifier(SourceTask task) {
    this.task = task;
    codec = task.createCodec();
  }

  Result compareTables(SourceSnapshot snapshot, long snapshotId) throws IOException, SQLException {
    try (TableComparison comparison = new TableComparison(task)) {
      var _ = SnapshotReader.readRows(task, snapshot, comparison::addDatabaseRows);
      snapshot.close();
      comparison.readLake(snapshotId);
      comparison.drainDifferences(this::addDifference);
      return new Result(
          snapshotId,
          comparison.getDatabaseRowCount(),
          keptRowCount,
          differenceCount,
          List.copyOf(differences),
          null);
    }
  }

  private void addDifference(
      KeyedRecord key, @Nullable KeyedRecord databaseRow, @Nullable KeyedRecord lakeRow) {
    if (databaseRow == null
        && task.settings().droppedPartitionPolicy() == DroppedPartitionPolicy.KEEP) {
      keptRowCount++;
    } else if (differenceCount++ < MAX_LISTED_COUNT) {
      differences.add(codec.describeKey(key) + ": " + describeDifference(databaseRow, lakeRow));
    }
  }

  private String describeDifference(
      @Nullable KeyedRecord databaseRow, @Nullable KeyedRecord lakeRow) {
    if (databaseRow == null || lakeRow == null) {
      return "only in the " + (lakeRow == null ? "database" : "lake");
    }
    return "differs in " + String.join(", ", codec.listDifferingColumns(databaseRow, lakeRow));
  }
}
