package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Ascii;
import io.snaproll.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the statements of {@link RandomStatement} with PostgreSQL. */
class PostgresStructureTest {
  private static final long SEED = Long.getLong("snaproll.sql.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("snaproll.sql.queries", 200);

  @TempDir private static Path lakeDirectory;
  @TempDir private static Path postgresDirectory;
  @AutoClose private static SqlNode node;
  private static ReferencePostgres postgres;

  @BeforeAll
  static void startServers() throws Exception {
    assumeTrue(ReferencePostgres.isInstalled(), "PostgreSQL 18 is not first on the PATH");
    node = new SqlNode(lakeDirectory.resolve("lake"), 60_000, 60);
    node.changeSchema("CREATE MATERIALIZED VIEW Returns AS " + RandomStatement.MIXED_CASE_SELECT);
    node.addSales(60, RandomStatement.NOTES);
    postgres = new ReferencePostgres(postgresDirectory);
    try (Connection reference = postgres.connect("")) {
      ReferencePostgres.copyViews(node, reference);
      query(
          reference,
          "CREATE VIEW Returns AS "
              + RandomStatement.MIXED_CASE_SELECT.replace("COUNT(*)", "COUNT(*)::numeric"));
      createInventory(reference);
    }
  }

  private static void createInventory(Connection reference) throws Exception {
    String table = "CREATE TABLE stock (" + RandomStatement.STOCK_COLUMNS + ")";
    node.changeSchema(
        table
            + " WITH (version_column = 'version'); CREATE MATERIALIZED VIEW inventory WITH"
            + " (unit_column = 'code') AS "
            + RandomStatement.PADDED_SELECT);
    SplittableRandom random = new SplittableRandom(SEED);
    List<String> lines = new ArrayList<>();
    for (int id = 0; id < 200; id++) {
      Map<String, Object> row = new HashMap<>(Map.of("id", id, "version", 1));
      for (String column : List.of("code", "bin", "label", "note")) {
        int index = random.nextInt(-1, RandomStatement.CODES.size());
        row.put(column, index < 0 ? null : RandomStatement.CODES.get(index));
      }
      lines.add(Json.MAPPER.writeValueAsString(row));
    }
    node.commitEvents("stock", String.join("\n", lines));
    query(reference, table);
    query(
        reference,
        "INSERT INTO stock SELECT * FROM json_populate_recordset(NULL::stock, ?::json)",
        lines.toString());
    query(
        reference,
        "CREATE TABLE inventory AS SELECT code, label, slot, label_count::numeric, note_count::numeric, units FROM (%s)"
            .formatted(RandomStatement.PADDED_SELECT));
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    if (postgres != null) {
      postgres.stopServer();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"subqueries", "joins", "text", "names", "parameters", "derivations", "padding"})
  void answersWhatPostgresAnswers(String rule) throws IOException {
    SplittableRandom random = new SplittableRandom(SEED);
    List<String> differences = new ArrayList<>();
    int answeredCount = 0;
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port);
        RawPostgresClient reference = RawPostgresClient.logIn(postgres.port)) {
      for (String setting : List.of("SET TimeZone = 'UTC'", "SET DateStyle = 'ISO, DMY'")) {
        if (client.queryText(setting).isEmpty()) {
          reference.queryText(setting);
        }
      }
      for (int i = 0; i < QUERY_COUNT; i++) {
        RandomStatement statement = new RandomStatement(random, rule);
        List<String> expected = readSortedRows(reference, statement);
        if (!expected.getFirst().startsWith(RawPostgresClient.ERROR_PREFIX)) {
          answeredCount++;
          List<String> actual = readSortedRows(client, statement);
          if (!actual.equals(expected)) {
            differences.add(
                "%s %s %s%n  expected %s%n  actual %s%n"
                    .formatted(
                        statement.sql,
                        statement.parameters,
                        statement.parameterOids,
                        expected,
                        actual));
          }
        }
      }
    }
    assertThat(differences).as("seed=%d differences=%d", SEED, differences.size()).isEmpty();
    assertThat(answeredCount).isGreaterThan(QUERY_COUNT * 2 / 3);
  }

  /** A result spells a view's column as the schema does, and PostgreSQL in lower case. */
  private static List<String> readSortedRows(RawPostgresClient client, RandomStatement statement)
      throws IOException {
    List<String> lines =
        client.queryText(statement.sql, statement.parameterOids, statement.parameters);
    if (!lines.getFirst().startsWith(RawPostgresClient.ERROR_PREFIX)) {
      lines.set(0, Ascii.toLowerCase(lines.getFirst()));
      lines.subList(1, lines.size()).sort(null);
    }
    return lines;
  }
}
