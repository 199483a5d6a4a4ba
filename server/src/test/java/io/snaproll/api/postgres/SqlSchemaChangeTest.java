package io.snaproll.api.postgres;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.access.Caller;
import io.snaproll.access.TestCredentials;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.plan.Query;
import io.snaproll.sql.Prepared;
import io.snaproll.sql.SqlRequest;
import io.snaproll.sql.SqlService;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlSchemaChangeTest {
  @Test
  void preparedStatementFollowsAReplacedView(@TempDir Path directory) throws Exception {
    try (SqlNode node = new SqlNode(directory, 60_000, 100);
        Connection connection = SqlNode.connect(node.port, "prepareThreshold=1");
        PreparedStatement statement =
            connection.prepareStatement("SELECT SUM(sale_count) FROM revenue GROUP BY currency")) {
      assertThat(sumRows(statement)).isEqualTo(100);

      node.changeSchema("DROP MATERIALIZED VIEW revenue");
      assertThatThrownBy(statement::executeQuery).hasMessageContaining("revenue");

      node.changeSchema(
          "CREATE MATERIALIZED VIEW revenue AS SELECT currency, SUM(version * 2) AS sale_count FROM"
              + " sales GROUP BY 1");
      assertThat(sumRows(statement)).isEqualTo(200);

      // The driver prepares the statement again, because its result has another column.
      assertThat(SqlNode.query(connection, "SELECT * FROM revenue")).isNotEmpty();
      node.changeSchema("CREATE OR REPLACE VIEW revenue AS SELECT COUNT(*) AS n FROM sales");
      assertThat(SqlNode.query(connection, "SELECT * FROM revenue")).containsExactly("100");
    }
  }

  /**
   * A read that waits for its min_snapshot, or a bound portal, is planned before it is answered.
   */
  @Test
  void aRevokeAppliesToReadsThatWerePlannedBeforeIt(@TempDir Path directory) throws Exception {
    try (SqlNode node = new SqlNode(directory, 60_000, 100)) {
      Caller seller = TestCredentials.createSeller("seller_id=3");
      Executor executor = node.getCluster().environment().createExecutor("caller", 1);
      ServeService serve = node.node.getNode().getServe();
      SqlService sql = new SqlService(node.getCluster(), () -> serve, null);
      Query query = serve.parse(seller, "revenue");
      SqlRequest request =
          new SqlRequest(seller, query.options(), executor, sql.startTimer(seller));
      Prepared listing =
          sql.prepare(request, "SELECT table_name FROM information_schema.tables", List.of())
              .join()
              .getFirst();
      Supplier<Integer> rowCounter =
          () ->
              completedFuture(query)
                  .thenComposeAsync(
                      _ ->
                          serve.read(
                              List.of(query), query.options(), executor, node.node.createContext()),
                      executor)
                  .join()
                  .results()
                  .getFirst()
                  .rowCount();
      Supplier<Integer> viewCounter =
          () ->
              completedFuture(listing)
                  .thenComposeAsync(
                      _ ->
                          sql.select(
                              new SqlRequest(
                                  seller, query.options(), executor, sql.startTimer(seller)),
                              listing,
                              List.of(),
                              new boolean[0],
                              0,
                              node.node.createContext(),
                              _ -> {}),
                      executor)
                  .join()
                  .rows()
                  .rowCount();
      waitUntil(() -> rowCounter.get() > 0, TIMEOUT);
      assertThat(viewCounter.get()).isEqualTo(2);

      node.changeSchema("REVOKE SELECT ON revenue FROM seller");
      assertThatThrownBy(rowCounter::get).hasMessageContaining("the granted views are [shipments]");
      assertThat(viewCounter.get()).isEqualTo(1);
    }
  }

  private static int sumRows(PreparedStatement statement) throws SQLException {
    return SqlNode.readRows(statement.executeQuery()).stream().mapToInt(Integer::parseInt).sum();
  }
}
