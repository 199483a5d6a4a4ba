package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

class HeldCursorSnapshotTest {
  private static final String SELECT = "SELECT SUM(sale_count) FROM revenue";

  @Test
  void fetchReportsTheSnapshotOfItsRows(@TempDir Path directory) throws Exception {
    try (SqlNode node = new SqlNode(directory, 600_000, 1);
        Connection connection = node.connect()) {
      query(connection, "DECLARE held CURSOR WITH HOLD FOR " + SELECT);
      long declaredId = getSnapshotId(connection);
      long laterId = node.addSales(1);
      assertThat(query(connection, SELECT)).containsExactly("2");

      assertThat(query(connection, "FETCH ALL FROM held")).containsExactly("1");
      assertThat(getSnapshotId(connection)).isEqualTo(declaredId);

      assertThat(query(connection, SELECT)).containsExactly("2");
      assertThat(getSnapshotId(connection)).isGreaterThanOrEqualTo(laterId);
    }
  }

  private static long getSnapshotId(Connection connection) throws SQLException {
    return Long.parseLong(
        connection.unwrap(PGConnection.class).getParameterStatus("snaproll.snapshot_id"));
  }
}
