package io.snaproll.ingest.source.mysql;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The tests of a subclass share one server, and each begins with an empty database. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedServerTest {
  static final String COLUMNS = "id BIGINT NOT NULL PRIMARY KEY, cents BIGINT";

  MySqlServer server;

  @BeforeAll
  void startServer(@TempDir Path directory) throws Exception {
    server = new MySqlServer(directory);
    server.createShop();
  }

  @BeforeEach
  void clearDatabase() throws Exception {
    server.executeSql("DROP DATABASE shop; CREATE DATABASE shop");
  }

  @AfterAll
  void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  /** Creates and copies {@code orders}, with three rows and a column that the lake lacks. */
  Follower followOrders(String tableOptions) throws Exception {
    server.executeSql(
        "CREATE TABLE orders (%s, note JSON) %s; INSERT INTO orders (id, cents) VALUES (1, 10), (2, 20), (3, 30)"
            .formatted(COLUMNS, tableOptions));
    return new Follower(server, "orders", COLUMNS).copyTable();
  }
}
