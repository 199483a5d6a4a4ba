package io.snaproll.tool.cli;

import com.google.common.primitives.Longs;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.schema.Table;
import io.snaproll.tool.verify.RowHistory;
import io.snaproll.tool.verify.SnapshotSql;
import io.snaproll.tool.verify.Workspace;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "diff", description = "Prints the rows that changed between two snapshots as CSV.")
@SuppressWarnings("NullAway.Init")
final class DiffCommand extends BaseCommand {
  @Mixin private final LakeOption lakeOption = new LakeOption();
  @Mixin private final RowOptions rowOptions = new RowOptions();

  @Option(
      names = "--from",
      paramLabel = "S|TAG",
      required = true,
      description = "The earlier snapshot id or tag.")
  private String from;

  @Option(names = "--to", paramLabel = "S|TAG", description = "The later one. Default: the newest.")
  private @Nullable String to;

  @Mixin private final WorkspaceOptions workspaceOptions = new WorkspaceOptions();

  @Override
  public Integer call() throws IOException {
    Lake lake = lakeOption.openLake();
    LakeState state = new CommitLog(lake).loadLatestState();
    long fromId = resolveSnapshotId(lake, state, "--from", from);
    long toId = to == null ? state.getLatest().id() : resolveSnapshotId(lake, state, "--to", to);
    if (fromId > toId) {
      throw new IllegalArgumentException(
          "--from is snapshot %d, after --to at %d".formatted(fromId, toId));
    }
    SnapshotSql snapshot = SnapshotSql.load(lake, toId);
    Table table = rowOptions.getTable(snapshot.getSchema());
    checkSameTable(lake.catalog().getVersions(), table, fromId);
    snapshot.checkComplete(table, fromId);
    snapshot.checkComplete(table, toId);
    Map<Integer, List<String>> filter = rowOptions.parseFilter(table);
    try (Workspace workspace = workspaceOptions.createWorkspace(getErr())) {
      long rowCount =
          new RowHistory(lake, snapshot, table, workspace, getErr())
              .writeChanges(fromId, filter, getOut());
      getErr().printf("%,d rows changed from snapshot %d to %d%n", rowCount, fromId, toId);
    }
    return 0;
  }

  /** The two tables of a reused name may have other keys and columns, so no rows describe it. */
  private static void checkSameTable(SchemaCatalog.Versions versions, Table table, long fromId) {
    Table earlier = versions.findSchema(fromId).findTable(table.name()).orElse(table);
    if (earlier.id() != table.id()) {
      int dropVersion = versions.getLatest().tables().get(earlier.id()).getDropVersion();
      long dropId = versions.history().getFirstSnapshotId(dropVersion);
      throw new IllegalArgumentException(
          ("the table %s of --from was dropped at snapshot %d, and --to has another of that name;"
                  + " run diff with --to %d, and with --from %d")
              .formatted(table, dropId, dropId - 1, dropId));
    }
  }

  private static long resolveSnapshotId(Lake lake, LakeState state, String option, String text) {
    Hold tag = state.findTag(text);
    if (tag != null) {
      return tag.snapshotId();
    }
    Long snapshotId = Longs.tryParse(text);
    if (snapshotId == null
        || snapshotId < 0
        || snapshotId > state.getLatest().id()
        || lake.config().findLoss(snapshotId) != null) {
      throw new IllegalArgumentException(
          "%s '%s' is neither a tag nor a snapshot of this lake, whose newest is %d"
              .formatted(option, text, state.getLatest().id()));
    }
    return snapshotId;
  }
}
