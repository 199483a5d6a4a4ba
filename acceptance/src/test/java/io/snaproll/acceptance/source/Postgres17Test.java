package io.snaproll.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.source.PostgresFixture.Table;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before version 18, the log omits a generated column until DROP EXPRESSION. */
@Execution(ExecutionMode.CONCURRENT)
final class Postgres17Test {
  @AutoClose private static PostgresFixture fixture;
  @AutoClose private Table table;

  @BeforeAll
  static void startFixture() throws IOException {
    String directory = System.getenv("POSTGRES_17_BIN");
    assumeTrue(directory != null, "needs PostgreSQL 17 in POSTGRES_17_BIN");
    fixture = new PostgresFixture(new PostgresDatabase(directory + "/"), "postgres-17", "-Xmx1g");
  }

  /** Without {@code g}, the log has {@code x} at the index that {@code c} has afterwards. */
  @Test
  void copiesAgainAfterNameSwapBeforeDropExpression() {
    createSource();
    table.executeSql(
        """
        ALTER TABLE @ RENAME c TO old; ALTER TABLE @ RENAME x TO c; UPDATE @ SET old = 5;
        ALTER TABLE @ RENAME c TO x; ALTER TABLE @ RENAME old TO c;
        ALTER TABLE @ ALTER g DROP EXPRESSION
        """);
    table.waitUntilEqual();
    assertThat(table.readLakeRows()).containsExactly("1,5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"g DROP EXPRESSION", "id SET DEFAULT 1, ALTER c SET DEFAULT 1"})
  void continuesWithoutCopyAfterAlterColumn(String clause) {
    createSource();
    String slotName = table.fetchSlotName();
    table.executeSql(
        "UPDATE @ SET c = 5; ALTER TABLE @ ALTER %s; INSERT INTO @ (id, c) VALUES (2, 2)"
            .formatted(clause));
    table.waitUntilEqual();
    assertThat(table.fetchSlotName()).isEqualTo(slotName);
  }

  private void createSource() {
    table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY, g bigint GENERATED ALWAYS AS (id) STORED,
              c integer, x integer);
            INSERT INTO @ (id, c, x) VALUES (1, -1, 7)
            """);
    table.createSource("id BIGINT NOT NULL PRIMARY KEY, c BIGINT");
  }
}
