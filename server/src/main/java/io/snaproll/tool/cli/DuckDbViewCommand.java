package io.snaproll.tool.cli;

import io.snaproll.lake.Lake;
import io.snaproll.schema.Table;
import io.snaproll.tool.verify.SnapshotSql;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "duckdb-view", description = "Prints a DuckDB view of a table at any snapshot.")
@SuppressWarnings("NullAway.Init")
final class DuckDbViewCommand extends BaseCommand {
  @Mixin private final LakeOption lakeOption = new LakeOption();

  @Option(names = "--table", paramLabel = "T", required = true, description = "Table name.")
  private String tableName;

  @Mixin private final SnapshotOptions snapshotOptions = new SnapshotOptions();

  @Override
  public Integer call() throws IOException {
    Lake lake = lakeOption.openLake();
    SnapshotSql sql = SnapshotSql.load(lake, snapshotOptions.resolveSnapshotId(lake));
    Table table = sql.getSchema().findTable(tableName).orElse(null);
    if (table == null) {
      throw new IllegalArgumentException(
          "--table '%s' does not exist; the tables are %s"
              .formatted(tableName, sql.getSchema().namedTables()));
    }

    sql.checkFiles(table);
    getOut().println(sql.formatCreateView(table));
    return 0;
  }
}
