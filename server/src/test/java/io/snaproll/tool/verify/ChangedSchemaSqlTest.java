package io.snaproll.tool.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Lake;
import io.snaproll.schema.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The recompute over files from before and after a schema change. */
class ChangedSchemaSqlTest {
  private static final String DDL =
      """
      CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER NOT NULL, x INTEGER) WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW by_alias AS SELECT x + 1 AS file_index, COUNT(*) AS n FROM t GROUP BY file_index;
      """;

  @Test
  void readsEachSnapshotWithItsOwnColumnsFromSmallFilesAndPacks(@TempDir Path directory)
      throws IOException {
    LakeBuilder builder = new LakeBuilder(directory, DDL);
    builder.commitEvents("{\"id\":1,\"v\":1,\"x\":5}");
    builder.commitPack();
    long beforeId = builder.commitEvents("{\"id\":2,\"v\":1,\"x\":5}");
    Command parsedEarlier = builder.writeFile(List.of("{\"id\":3,\"v\":1,\"x\":6}"), Set.of());
    builder.commitChange("ALTER TABLE t ADD COLUMN file_index VARCHAR");
    builder.commitEvents("{\"id\":2,\"v\":1,\"x\":5,\"file_index\":\"a\"}");
    long afterId = builder.commit(List.of(parsedEarlier));
    for (int stage = 0; stage < 3; stage++) {
      assertThat(listRows(builder.lake, beforeId)).containsExactly("1,1,5", "2,1,5");
      assertThat(listRows(builder.lake, afterId)).containsExactly("1,1,5,-", "2,1,5,a", "3,1,6,-");
      assertThat(listGroups(builder.lake, "by_alias")).containsExactly("6,2", "7,1");
      if (stage == 0) {
        builder.commitPack();
      } else if (stage == 1) {
        builder.commitMerge();
      }
    }
  }

  @Test
  void evaluatesANewViewOnlyOnLiveRows(@TempDir Path directory) throws IOException {
    LakeBuilder builder = new LakeBuilder(directory, DDL);
    builder.commitEvents("{\"id\":1,\"v\":1,\"x\":2000000000}\n{\"id\":2,\"v\":1,\"x\":3}");
    builder.commitEvents("{\"id\":1,\"v\":2,\"x\":3}");
    builder.commitChange(
        "CREATE MATERIALIZED VIEW squares AS SELECT x, SUM(x * x) AS n FROM t WHERE x * x > 0 GROUP"
            + " BY 1");
    assertThat(listGroups(builder.lake, "squares")).containsExactly("3,18");
  }

  @Test
  void refreshKeepsTheColumnAliasesOfAViewAfterADrop(@TempDir Path directory) throws IOException {
    LakeBuilder builder = new LakeBuilder(directory, DDL);
    builder.commitChange(
        "ALTER TABLE t ADD y INT, ADD z INT; CREATE MATERIALIZED VIEW aliased AS"
            + " SELECT d, COUNT(*) AS n FROM t AS u(a, b, c, d) GROUP BY 1");
    builder.commitEvents("{\"id\":1,\"v\":1,\"x\":5,\"y\":6,\"z\":7}");
    builder.commitChange("ALTER TABLE t DROP x CASCADE; REFRESH MATERIALIZED VIEW aliased");

    View replacement = builder.lake.schema().views().getLast();

    assertThat(builder.lake.schema().isReplacement(replacement.id())).isTrue();
    assertThat(IntStream.range(2, 5).filter(index -> replacement.readsColumn(0, index)))
        .containsExactly(3);
    assertThat(listGroups(builder.lake, replacement)).containsExactly("6,1");
  }

  /** A replay stores the first row before it has the column, and so gives it the DEFAULT. */
  @Test
  void erasesAnAddedColumnToItsDefault(@TempDir Path directory) throws IOException {
    LakeBuilder builder = new LakeBuilder(directory, DDL);
    builder.commitEvents("{\"id\":1,\"v\":1}");
    builder.commitPack();
    builder.commitChange("ALTER TABLE t ADD email TEXT DEFAULT 'none', ADD phone INT");
    long snapshotId = builder.commitEvents("{\"id\":2,\"v\":1,\"email\":\"a\",\"phone\":5}");

    builder.commitErasure(new Erasure(0, List.of(3, 4), List.of(List.of("1"), List.of("2"))));

    assertThat(listRows(builder.lake, snapshotId)).containsExactly("1,1,-,none,-", "2,1,-,none,-");
  }

  @Test
  void erasureOfAColumnWithOnlyNullsChangesNoOtherColumn(@TempDir Path directory)
      throws IOException {
    LakeBuilder builder =
        new LakeBuilder(
            directory,
            "CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL, x INT, phone INT NOT NULL)"
                + " WITH (version_column = 'v')");
    builder.commitChange("ALTER TABLE t ALTER phone DROP NOT NULL");
    long snapshotId = builder.commitEvents("{\"id\":1,\"v\":1}\n{\"id\":2,\"v\":1}");

    builder.commitErasure(new Erasure(0, List.of(3), List.of(List.of("1"))));

    assertThat(listRows(builder.lake, snapshotId)).containsExactly("1,1,-,0", "2,1,-,-");
  }

  private static List<String> listRows(Lake lake, long snapshotId) throws IOException {
    SnapshotSql sql = SnapshotSql.load(Lake.open(lake.store()), snapshotId);
    try (DuckDb database = new DuckDb()) {
      database.execute(sql.formatCreateView(sql.getSchema().tables().getFirst()));
      return selectRows(database, "t");
    }
  }

  private static List<String> listGroups(Lake lake, String viewName) throws IOException {
    return listGroups(lake, lake.schema().findView(viewName).orElseThrow());
  }

  private static List<String> listGroups(Lake lake, View view) throws IOException {
    SnapshotSql sql = SnapshotSql.load(lake, null);
    try (DuckDb database = new DuckDb()) {
      new Recompute(
              database,
              sql.selectTable(sql.getSchema().tables().getFirst(), lake.store()::locate),
              1_000)
          .evaluateView(view);
      return selectRows(database, "_groups");
    }
  }

  private static List<String> selectRows(DuckDb database, String relation) throws IOException {
    return database.queryStrings(
        "SELECT concat_ws(',', *COLUMNS(*)) FROM (SELECT coalesce(CAST(COLUMNS(*) AS VARCHAR), '-')"
            + " FROM "
            + relation
            + ") ORDER BY 1");
  }
}
