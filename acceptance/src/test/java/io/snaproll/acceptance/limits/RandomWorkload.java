package io.snaproll.acceptance.limits;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.limits.RandomSizes.drawSize;
import static io.snaproll.acceptance.limits.RandomTable.joinTerms;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Work other than large requests that takes heap. The reads go to node 0, which has the least. */
final class RandomWorkload {
  private static final int MAX_VIEW_COUNT = 10;
  private static final int MAX_SIDE_TABLE_COUNT = 60;
  private static final int MAX_SIDE_COLUMN_COUNT = 120;
  private static final int MAX_SIDE_ROW_COUNT = 4_000;
  private static final int MAX_ADDED_COLUMN_COUNT = 200;
  private static final int MAX_REPLACEMENT_COUNT = 4;
  private static final int MAX_LIST_LENGTH = 30_000;
  private static final int MAX_EXPORT_COUNT = 8;
  private static final int MAX_CONNECTION_COUNT = 8;
  private static final int STATEMENTS_PER_CONNECTION = 15;
  private static final int POSTGRES_PORT_OFFSET = 2;

  /** Its first dimension, by which it is sharded, has one value. */
  private static final String SKEWED_VIEW_DDL =
      "CREATE MATERIALIZED VIEW skewed AS SELECT version >= 0 AS is_valid, c0, c2, COUNT(*) AS n"
          + " FROM t GROUP BY 1, 2, 3;\n";

  enum Step {
    WRITE_SIDE_TABLES,
    ADD_COLUMNS,
    REPLACE_VIEWS,
    STALL_EXPORTS,
    PREPARE_STATEMENTS
  }

  private final RandomGenerator random;
  private final RandomTable table;
  private final int sideTableCount;

  RandomWorkload(RandomGenerator random, RandomTable table) {
    this.random = random;
    this.table = table;
    sideTableCount = drawSize(random, MAX_SIDE_TABLE_COUNT);
  }

  String drawDdl() {
    String sideTable =
        "CREATE TABLE side%d (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, "
            + joinTerms(drawSize(random, MAX_SIDE_COLUMN_COUNT), ", ", "c%d VARCHAR"::formatted)
            + ") WITH (version_column = 'version');\n";
    return table.formatDdl()
        + joinTerms(sideTableCount, "", sideTable::formatted)
        + RandomTable.CONTROL_VIEW_DDL
        + SKEWED_VIEW_DDL
        + joinTerms(drawSize(random, MAX_VIEW_COUNT), "", i -> table.drawViewDdl(random, "v" + i));
  }

  void runStep(Step step, Cluster cluster) throws IOException {
    ApiClient client = cluster.getClient(0);
    switch (step) {
      case WRITE_SIDE_TABLES -> {
        for (int i = 0; i < sideTableCount; i++) {
          writeSideTable(client, i);
        }
      }
      case ADD_COLUMNS ->
          changeSchema(
              client,
              joinTerms(
                  drawSize(random, MAX_ADDED_COLUMN_COUNT),
                  "",
                  "ALTER TABLE t ADD COLUMN x%d VARCHAR;"::formatted));
      case REPLACE_VIEWS -> replaceViews(client);
      case STALL_EXPORTS -> stallExports(client);
      case PREPARE_STATEMENTS -> prepareStatements(client);
    }
  }

  private void writeSideTable(ApiClient client, int tableIndex) {
    String body =
        "id,version,c0\n" + joinTerms(drawSize(random, MAX_SIDE_ROW_COUNT), "\n", i -> i + ",1,a");
    Response response =
        client.sendRequest(
            "POST",
            "/v1/tables/side" + tableIndex + "/events",
            BodyPublishers.ofString(body),
            Map.of("Content-Type", "text/csv"),
            Waiting.DEFAULT_TIMEOUT);
    assertThat(response.status()).as("%s", response).isIn(200, 429, 503);
  }

  private void replaceViews(ApiClient client) {
    for (int count = drawSize(random, MAX_REPLACEMENT_COUNT); count > 0; count--) {
      changeSchema(
          client,
          "CREATE MATERIALIZED VIEW listed AS SELECT c0, COUNT(*) AS n FROM side0 WHERE id IN (%s) GROUP BY 1"
              .formatted(joinTerms(drawSize(random, MAX_LIST_LENGTH), ",", Integer::toString)));
      changeSchema(client, "DROP MATERIALIZED VIEW listed");
    }
  }

  /** Each export is of another snapshot, and its client reads only the first byte. */
  private void stallExports(ApiClient client) throws IOException {
    try (Closer closer = Closer.create()) {
      for (int count = drawSize(random, MAX_EXPORT_COUNT); count > 0; count--) {
        Socket socket =
            closer.register(new Socket(InetAddress.getLoopbackAddress(), getPort(client)));
        socket
            .getOutputStream()
            .write(
                "GET /v1/rollups/skewed?format=csv HTTP/1.1\r\nHost: localhost\r\n\r\n"
                    .getBytes(US_ASCII));
        assertThat(socket.getInputStream().read()).isEqualTo('H');
        writeSideTable(client, 0);
      }
    }
  }

  private void prepareStatements(ApiClient client) throws IOException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/snaproll?user=u&prepareThreshold=-1"
            .formatted(getPort(client) + POSTGRES_PORT_OFFSET);
    String list = joinTerms(drawSize(random, MAX_LIST_LENGTH), ",", _ -> "1");
    try (Closer closer = Closer.create()) {
      for (int count = drawSize(random, MAX_CONNECTION_COUNT); count > 0; count--) {
        Connection connection = DriverManager.getConnection(url);
        closer.register(() -> closeConnection(connection));
        for (int i = 0; i < STATEMENTS_PER_CONNECTION; i++) {
          tryPrepare(
              connection, "SELECT n FROM skewed WHERE c0 IN (%s,%d%d)".formatted(list, count, i));
        }
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** The driver keeps the statement prepared on the server until the connection ends. */
  private static void tryPrepare(Connection connection, String sql) {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.execute();
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s", e).doesNotStartWith("XX").doesNotStartWith("42");
    }
  }

  private static void closeConnection(Connection connection) throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private static int getPort(ApiClient client) {
    return URI.create(client.getUrl()).getPort();
  }
}
