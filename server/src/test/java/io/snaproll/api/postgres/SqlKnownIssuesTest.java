package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements of the README's known issues. */
class SqlKnownIssuesTest {
  private static final String UNIT_ERROR = "the error of a sum of several units";

  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 60);
    connection = node.connect();
  }

  @Test
  @ExpectedFailure(UNIT_ERROR + ".*not to be null")
  void refusesAConvertedSumMinusAnUnconvertedSum() {
    assertUnitError(
        "SELECT currency, SUM(gross_cents * rate) - SUM(refund_cents) FROM revenue"
            + " JOIN (VALUES ('USD', 1), ('EUR', 2), ('JPY', 0.01)) r(currency, rate)"
            + " USING (currency) GROUP BY 1");
  }

  @Test
  @ExpectedFailure(UNIT_ERROR + ".*not to be null")
  void refusesOneFactorForSeveralUnits() {
    assertUnitError(
        "SELECT SUM(gross_cents * CASE WHEN currency IN ('USD', 'JPY') THEN -1 ELSE 0 END)"
            + " FROM revenue");
  }

  private static void assertUnitError(String sql) {
    assertThat(catchThrowable(() -> query(connection, sql)))
        .as(UNIT_ERROR)
        .isNotNull()
        .hasMessageContaining("different units");
  }
}
