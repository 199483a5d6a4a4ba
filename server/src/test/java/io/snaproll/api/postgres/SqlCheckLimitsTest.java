package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of a statement refuse mixed units, and accept what PostgreSQL does otherwise. */
class SqlCheckLimitsTest {
  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 600_000, 20);
    connection = node.connect();
  }

  @Test
  @ExpectedFailure("the refusal of a count over all currencies")
  void refusesAmountsOfSeveralCurrenciesAsRowCounts() {
    SqlNode.assertRefused(connection, "SELECT SUM(refund_cents) FROM revenue", "42803", "currency");
    String sql = "SELECT COUNT(*) FROM (SELECT generate_series(1, refund_cents) FROM revenue) t";

    assertThat(catchThrowable(() -> query(connection, sql)))
        .as("the refusal of a count over all currencies")
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("42803"));
  }

  @Test
  @ExpectedFailure("DEFAULT is not allowed in this context")
  void insertsADefaultBesideAFunctionOfTheEngine() throws Exception {
    node.changeSchema(
        """
        CREATE TABLE notes (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, digest VARCHAR,
          cents BIGINT DEFAULT 5) WITH (version_column = 'version')
        """);
    node.node.waitUntilVisible(node.getCluster().state().getLatest().id());
    query(connection, "INSERT INTO notes VALUES (1, 1, md5('a'), 6)");
    query(connection, "INSERT INTO notes VALUES (2, 1, 'a', DEFAULT)");

    query(connection, "INSERT INTO notes VALUES (3, 1, md5('a'), DEFAULT)");
  }
}
