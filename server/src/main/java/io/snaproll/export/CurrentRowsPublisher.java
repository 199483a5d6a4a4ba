package io.snaproll.export;

import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.iceberg.CurrentTable;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps an Iceberg table of each table's current rows. A snapshot of it has, for each day, the
 * files whose key has the count and the digest that the shards report for that day at the lake's
 * snapshot of the same id. So only changed days are written, and tags share the others. The files
 * are derived, and no node reads them. Calls do not overlap on one node.
 */
public final class CurrentRowsPublisher {
  /** Two minutes by default. */
  private static final int MAINTENANCE_INTERVALS_PER_VERSION = 12;

  private final TablePublisher.Context context;
  private final Map<View, TablePublisher> publishers = new HashMap<>();
  private int cleanedSchemaVersion = -1;
  private long nextCleaningMillis = Long.MIN_VALUE;

  public CurrentRowsPublisher(
      Environment environment,
      Lake lake,
      Supplier<LakeState> states,
      Proposer proposer,
      MemoryAccount memory,
      ServeService serve,
      long maintenanceIntervalMillis) {
    context =
        new TablePublisher.Context(
            environment,
            lake,
            states,
            proposer,
            new RowReader(environment, memory, serve),
            maintenanceIntervalMillis * MAINTENANCE_INTERVALS_PER_VERSION);
  }

  /** Blocks on the store and on the shards. A table that fails does not keep the others waiting. */
  public void publishIfDue() throws IOException {
    if (!CurrentTable.mayExist(context.lake())) {
      return;
    }
    SchemaCatalog.Versions versions = context.lake().catalog().getVersions();
    List<View> views =
        versions.getLatest().namedViews().stream()
            .filter(view -> view.findRowKey() != null)
            .toList();
    publishers.keySet().retainAll(views);
    deleteOtherTables(versions.getLatest().version(), views);
    IOException failure = null;
    for (View rows : views) {
      try {
        if (versions.getLatest().findDefect(rows) == null
            && versions.history().getReadySnapshotId(rows)
                <= context.states().get().getLatest().id()) {
          publishers.computeIfAbsent(rows, _ -> new TablePublisher(context, rows)).publishIfDue();
        }
      } catch (IOException | RuntimeException e) {
        // Unchecked, it would stop every serving node in turn.
        failure = new IOException("cannot publish the current rows of " + rows + ": " + e, e);
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** It is repeated, because a paused node may write to a table after its deletion. */
  private void deleteOtherTables(int schemaVersion, List<View> views) throws IOException {
    long nowMillis = context.environment().monotonicMillis();
    if (schemaVersion != cleanedSchemaVersion || nowMillis >= nextCleaningMillis) {
      CurrentTable.deleteOtherTables(
          context.lake().store(), views.stream().map(View::name).collect(Collectors.toSet()));
      cleanedSchemaVersion = schemaVersion;
      nextCleaningMillis = nowMillis + context.intervalMillis();
    }
  }
}
