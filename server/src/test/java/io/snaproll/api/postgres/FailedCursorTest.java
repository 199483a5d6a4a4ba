package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;

import io.snaproll.node.process.PostgresListener;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedCursorTest {
  @Test
  void refusesEveryFetchAfterAFailedOne(@TempDir Path directory) throws Exception {
    try (SqlNode node = new SqlNode(directory, 600_000, 200);
        Connection connection =
            SqlNode.connect(
                node.listenWithService(node.createShardedService(), PostgresListener.TIMEOUT),
                "")) {
      String lastSellerId = query(connection, "SELECT seller_id FROM revenue").getLast();
      connection.setAutoCommit(false);
      query(
          connection,
          "DECLARE c CURSOR FOR SELECT 1 / (seller_id - %s) FROM revenue".formatted(lastSellerId));
      query(connection, "SAVEPOINT s");
      assertRefused(connection, "FETCH ALL c", "22012", "division by zero");
      query(connection, "ROLLBACK TO s");

      assertRefused(connection, "FETCH 1 c", "55000", "an earlier fetch");
    }
  }
}
