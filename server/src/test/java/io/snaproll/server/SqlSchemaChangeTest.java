package io.snaproll.server;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.lake.Command;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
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

      changeSchema(node, "DROP MATERIALIZED VIEW revenue");
      assertThatThrownBy(statement::executeQuery).hasMessageContaining("revenue");

      changeSchema(
          node,
          "CREATE MATERIALIZED VIEW revenue AS SELECT currency, SUM(version * 2) AS sale_count FROM"
              + " sales GROUP BY 1");
      SchemaCatalog catalog = node.getCluster().lake().catalog();
      waitUntil(() -> catalog.getVersions().listActiveBackfills().isEmpty(), TIMEOUT);
      assertThat(sumRows(statement)).isEqualTo(200);
    }
  }

  private static int sumRows(PreparedStatement statement) throws SQLException {
    return SqlNode.readRows(statement.executeQuery()).stream().mapToInt(Integer::parseInt).sum();
  }

  private static void changeSchema(SqlNode node, String ddl) throws Exception {
    Schema base = node.getCluster().lake().schema();
    commit(
        node.getCluster(),
        new Command.ChangeSchema(base.version(), SchemaDefinition.capture(base, ddl), 3));
  }
}
