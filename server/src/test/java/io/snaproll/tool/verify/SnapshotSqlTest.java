package io.snaproll.tool.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SnapshotSqlTest {
  /** The column names are those of DuckDB's virtual columns and of the generated aliases. */
  private static final String DDL =
      """
      CREATE TABLE "order" (
        file_row_number VARCHAR NOT NULL, file_index INTEGER NOT NULL, c0 BIGINT NOT NULL,
        filename BIGINT, PRIMARY KEY (file_row_number, file_index)
      ) WITH (version_column = 'c0');
      CREATE TABLE unused (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW counts AS SELECT file_index, COUNT(*) AS n, SUM(filename) AS total FROM "order" GROUP BY 1;
      """;

  private record Event(String name, int number, int version, boolean deleted, int value) {
    String formatJson() {
      return "{\"file_row_number\":\"%s\",\"file_index\":%d,\"c0\":%d,\"filename\":%d,\"_deleted\":%b}\n"
          .formatted(name, number, version, value, deleted);
    }

    boolean supersedes(Event earlier) {
      return version > earlier.version
          || (version == earlier.version && (deleted || !earlier.deleted));
    }
  }

  @TempDir Path directory;
  private final Map<String, Event> winners = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"1,0", "2,1", "3,3"})
  void everySnapshotEqualsTheModel(int seed, int mergeCount) throws IOException {
    Random random = new Random(seed);
    LakeBuilder builder = new LakeBuilder(directory, DDL);
    List<List<String>> expectedBySnapshot = new ArrayList<>(List.of(List.of()));
    for (int snapshotId = 1; snapshotId <= 20; snapshotId++) {
      if (snapshotId == 6 || snapshotId == 12) {
        builder.commitPack();
      } else if (snapshotId >= 13 && snapshotId < 13 + mergeCount) {
        builder.commitMerge();
      } else {
        List<Command> commands = new ArrayList<>();
        for (int count = random.nextInt(4); count > 0; count--) {
          commands.add(writeRandomFile(builder, random));
        }
        builder.commit(commands);
      }
      expectedBySnapshot.add(
          winners.values().stream()
              .filter(event -> !event.deleted)
              .map(
                  event ->
                      "%s %d %d %d".formatted(event.name, event.number, event.version, event.value))
              .toList());
    }
    for (int snapshotId = 0; snapshotId < expectedBySnapshot.size(); snapshotId++) {
      assertThat(readRows(builder.lake, 0, snapshotId))
          .as("snapshot %d", snapshotId)
          .containsExactlyInAnyOrderElementsOf(expectedBySnapshot.get(snapshotId));
    }
    assertThat(readRows(builder.lake, 1, 20)).isEmpty();
    for (long snapshotId : new long[] {9, 20}) {
      for (long maxBatchRowCount : new long[] {1, 100, 1_000}) {
        checkBatchedRecompute(builder.lake, snapshotId, maxBatchRowCount);
      }
    }
  }

  private void checkBatchedRecompute(Lake lake, long snapshotId, long maxBatchRowCount)
      throws IOException {
    View view = lake.schema().views().getFirst();
    TableSql table =
        SnapshotSql.load(lake, snapshotId)
            .selectTable(view.tables().getFirst(), lake.store()::locate);
    String select = "SELECT concat_ws(' ', *COLUMNS(*)) FROM ";
    try (DuckDb database = new DuckDb()) {
      database.limitMemory(1024, directory.resolve("spill"));
      new Recompute(database, table, maxBatchRowCount).evaluateView(view);
      database.execute(table.formatCreateView());
      assertThat(database.queryStrings(select + "_groups"))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              database.queryStrings(select + "(" + view.selectSql() + ")"));
    }
  }

  private Command writeRandomFile(LakeBuilder builder, Random random) throws IOException {
    List<String> requests = new ArrayList<>();
    Set<Integer> rejectedIndexes = new HashSet<>();
    for (int index = 0; index < 3; index++) {
      boolean isRejected = index > 0 && random.nextInt(3) == 0;
      StringBuilder body = new StringBuilder();
      for (int row = 0; row < 5; row++) {
        int number = random.nextInt(1 + random.nextInt(60));
        String name = random.nextBoolean() ? "k" : "K";
        var event =
            new Event(name, number, random.nextInt(3), random.nextInt(10) == 0, random.nextInt());
        body.append(event.formatJson());
        if (isRejected) {
          rejectedIndexes.add(index);
        } else {
          winners.merge(name + number, event, (old, next) -> next.supersedes(old) ? next : old);
        }
      }
      requests.add(body.toString());
    }
    return builder.writeFile(requests, rejectedIndexes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"it's \"a\" 100%s", "x[1]*?{a,b}", "filename=7/c0=1", "a\\b", "a\\[b]"})
  void readsAnyDirectory(String name) throws IOException {
    LakeBuilder builder = new LakeBuilder(directory.resolve(name), DDL);
    builder.commitEvents(new Event("k", 1, 2, false, 3).formatJson());
    assertThat(readRows(builder.lake, 0, 1)).containsExactly("k 1 2 3");
  }

  @Test
  void viewHasExactlyTheColumnsAndTypesOfTheTable() throws IOException {
    LakeBuilder builder =
        new LakeBuilder(
            directory,
            """
            CREATE TABLE t (a SMALLINT PRIMARY KEY, b TIMESTAMPTZ NOT NULL, c DECIMAL(4,2), d DATE,
              e BOOLEAN, f VARCHAR(9), g INTEGER, h BIGINT) WITH (version_column = 'b');
            CREATE MATERIALIZED VIEW v AS SELECT a, COUNT(*) AS n FROM t GROUP BY 1;
            """);
    builder.commitEvents(
        """
        {"a":-1,"b":"2027-01-05T10:15:00.000001Z","c":-0.05,"d":"0001-01-01","e":true,"f":"é","g":7}
        """);
    Table table = builder.lake.schema().tables().getFirst();
    for (long snapshotId = 0; snapshotId <= 1; snapshotId++) {
      try (DuckDb database = new DuckDb()) {
        database.execute(SnapshotSql.load(builder.lake, snapshotId).formatCreateView(table));
        assertThat(
                database.queryStrings("SELECT column_name || ' ' || column_type FROM (DESCRIBE t)"))
            .containsExactly(
                "a SMALLINT",
                "b TIMESTAMP WITH TIME ZONE",
                "c DECIMAL(4,2)",
                "d DATE",
                "e BOOLEAN",
                "f VARCHAR",
                "g INTEGER",
                "h BIGINT");
      }
    }
    assertThat(readRows(builder.lake, 0, 1))
        .containsExactly("-1 2027-01-05 10:15:00.000001+00 -0.05 0001-01-01 true é 7");
  }

  @Test
  void refusesAFutureSnapshot() throws IOException {
    Lake lake = new LakeBuilder(directory, DDL).lake;
    assertThatThrownBy(() -> SnapshotSql.load(lake, 1L))
        .hasMessageContainingAll("snapshot 1 does not exist", "the newest is 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "glob*"})
  void missingFileIsAnError(String name) throws IOException {
    LakeBuilder builder = new LakeBuilder(directory.resolve(name), DDL);
    builder.commitEvents(new Event("k", 1, 1, false, 1).formatJson());
    builder.commitEvents(new Event("k", 2, 1, false, 1).formatJson());
    builder.lake.store().delete(builder.lake.store().list("data/").getLast());
    assertThatThrownBy(() -> readRows(builder.lake, 0, 2))
        .isInstanceOf(IOException.class)
        .hasMessageStartingWith("DuckDB: IO Error");
  }

  private static List<String> readRows(Lake lake, int tableId, long snapshotId) throws IOException {
    Table table = lake.schema().tables().get(tableId);
    try (DuckDb database = new DuckDb()) {
      database.execute(SnapshotSql.load(lake, snapshotId).formatCreateView(table));
      return database.queryStrings(
          "SELECT concat_ws(' ', *COLUMNS(*)) FROM " + Sql.quoteName(table.name()));
    }
  }
}
