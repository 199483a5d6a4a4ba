package io.snaproll.lake.maintenance;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.SchemaHistory;
import io.snaproll.lake.TablePurges;
import io.snaproll.lake.datafile.PackPurger;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the next step that frees the event files of a dropped table, once no readable snapshot has
 * the table. Its progress is in the packs, so any node can continue it.
 */
final class TablePurger implements Job {
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;

  /** Valid for the first {@link #cleanTableCount} purges. */
  private final Set<String> cleanIndexKeys = new HashSet<>();

  private int cleanTableCount;
  private volatile long activeBaseSnapshotId = Long.MAX_VALUE;

  TablePurger(Environment environment, Lake lake, LogFollower log, Proposer proposer) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
  }

  /** Returns the base snapshot of the step that is running, or {@code Long.MAX_VALUE}. */
  long getActiveBaseSnapshotId() {
    return activeBaseSnapshotId;
  }

  @Override
  public CompletableFuture<?> run() {
    LakeState state = log.getState();
    long baseId = state.getLatest().id();
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    SchemaHistory history = versions.history();
    for (Table table : versions.getLatest().tables()) {
      if (table.isDropped()
          && !history.purges().contains(table.id())
          && !TablePurges.isNeeded(
              history.getFirstSnapshotId(table.getCreateVersion()),
              history.getFirstSnapshotId(table.getDropVersion()),
              state.getRetention())) {
        return Job.propose(
            proposer, baseId, new Command.PurgeTable(TablePurges.Purge.create(table, versions)));
      }
    }
    if (history.purges().tables().isEmpty()) {
      return Job.done();
    }
    activeBaseSnapshotId = baseId;
    return removeFiles(state, history.purges(), baseId)
        .whenComplete((_, _) -> activeBaseSnapshotId = Long.MAX_VALUE);
  }

  private CompletableFuture<?> removeFiles(LakeState state, TablePurges purges, long baseId) {
    if (cleanTableCount != purges.tables().size()) {
      cleanTableCount = purges.tables().size();
      cleanIndexKeys.clear();
    }
    try {
      Command command =
          new PackPurger(lake.store(), purges, cleanIndexKeys, baseId, environment::nextRandomLong)
              .rewriteNextPack(state.listPacks());
      return command == null ? Job.done() : Job.propose(proposer, baseId, command);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
