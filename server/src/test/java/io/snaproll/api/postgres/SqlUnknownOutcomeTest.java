package io.snaproll.api.postgres;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;

import io.snaproll.cluster.StoreGate;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlUnknownOutcomeTest {
  @Test
  void reportsTheOutcomeOfAStalledSchemaChangeAsUnknown(@TempDir Path directory) throws Exception {
    try (SqlNode node = new SqlNode(directory, 600_000, 1);
        Connection connection = node.connect()) {
      StoreGate gate = new StoreGate("putIfAbsent", "log/");
      node.node.setInterceptor(gate);

      SqlNode.assertRefused(connection, "DROP VIEW revenue", "40003", "base_version=0");

      gate.open();
      waitUntil(() -> node.getCluster().lake().schema().version() == 1, TIMEOUT);
    }
  }
}
