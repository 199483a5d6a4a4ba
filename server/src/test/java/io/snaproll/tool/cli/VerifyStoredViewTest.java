package io.snaproll.tool.cli;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static io.snaproll.tool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.access.Caller;
import io.snaproll.api.http.ApiRouter;
import io.snaproll.api.http.HttpServer;
import io.snaproll.api.http.NodeMetrics;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Command;
import io.snaproll.node.TestNode;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plants the wrong views that release 4 could store, and runs {@code verify} against a real node.
 * New DDL cannot declare them, so each is its text with the plans of another, equivalent, text.
 */
final class VerifyStoredViewTest {
  private static final String DDL =
      """
      CREATE TABLE sales (id INT PRIMARY KEY, version INT NOT NULL, seller_id INT NOT NULL, currency TEXT NOT NULL,
        cents INT NOT NULL, fee INT NOT NULL) WITH (version_column = 'version');
      CREATE VIEW revenue AS SELECT seller_id, SUM(cents) AS cents FROM sales GROUP BY 1;
      CREATE VIEW plain AS SELECT id, currency, cents FROM sales;
      CREATE VIEW lines WITH (unit_column = 'currency') AS SELECT id, currency, cents FROM sales;
      """;

  @TempDir private Path lakeDirectory;
  private TestNode node;
  private Cluster cluster;
  private HttpServer server;

  @BeforeEach
  void startNode() throws Exception {
    node = new TestNode(lakeDirectory, SchemaDefinition.capture(DDL), 600_000, (_, _) -> {});
    waitUntil(node.getNode()::isReady, TIMEOUT);
    cluster = node.getNode().getCluster();
    var metrics = new NodeMetrics(node.getNode(), lakeDirectory, new PrometheusRegistry());
    server =
        new HttpServer(
            new ApiRouter(node.getNode(), metrics, _ -> Caller.LOCAL),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            cluster.environment());
    node.commitLines(
        """
        {"id": 1, "version": 1, "seller_id": 1, "currency": "USD", "cents": 1001, "fee": 30}
        {"id": 2, "version": 1, "seller_id": 2, "currency": "JPY", "cents": 500000, "fee": 5000}
        """);
  }

  @AfterEach
  void stopNode() {
    server.close();
    node.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cents NOT IN (SELECT MAX(fee) FROM sales HAVING COUNT(*) > 2) | NOT cents = (SELECT MAX(fee) FROM sales HAVING COUNT(*) > 2)
          (SELECT TRUE FROM sales WHERE id = 3 HAVING COUNT(*) = 0) | (SELECT MAX(id) > 0 FROM sales WHERE id = 3 HAVING COUNT(*) = 0)
          cents / 1 NOT IN ((SELECT fee FROM sales WHERE id = 3)) | NOT cents = (SELECT fee FROM sales WHERE id = 3)
          """)
  void subqueryWithAFormerMeaningIsAMismatchUntilItIsReplaced(String condition, String equivalent)
      throws Exception {
    String ddl =
        "CREATE OR REPLACE VIEW wrong AS SELECT seller_id, SUM(cents) FROM sales WHERE %s GROUP BY"
            + " 1";
    assertThatThrownBy(() -> captureAtLevel4(ddl.formatted(condition)))
        .hasMessageContaining("snaproll upgrade");
    plantDdl(ddl.formatted(condition), ddl.formatted(equivalent));
    applyChange(captureAtLevel4("REFRESH MATERIALIZED VIEW wrong"));

    CommandResult result = runVerify();

    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    assertThat(result.out()).contains("wrong: computes", "CREATE OR REPLACE", "500000", "MISMATCH");
    applyChange(SchemaDefinition.capture(getSchema(), ddl.formatted(condition)));
    assertThat(runVerify().requireSuccess()).startsWith("OK: ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM(cents) FROM lines | SUM(cents) FROM plain | different units
          SUM(ROUND(cents / NULLIF(2, 0.0))) FROM sales | SUM(ROUND(cents / 2)) FROM sales | divides decimals
          SUM(ROUND(FLOOR(cents) / 2)) FROM sales | SUM(ROUND(cents / 2.0)) FROM sales | floating-point
          """)
  void textThatIsNowRefusedIsNamedAndCanBeRefreshed(String select, String equivalent, String reason)
      throws Exception {
    String ddl = "CREATE VIEW wrong AS SELECT ";
    assertThatThrownBy(() -> SchemaDefinition.capture(getSchema(), ddl + select))
        .hasMessageContaining(reason);
    plantDdl(ddl + select, ddl + equivalent);
    applyChange(SchemaDefinition.capture(getSchema(), "REFRESH MATERIALIZED VIEW wrong"));

    CommandResult result = runVerify();

    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.out()).contains("wrong: not compared", reason, "INCOMPLETE");
  }

  @Test
  void viewsWithEachOthersPlansAreAMismatch() throws Exception {
    String ddl =
        "CREATE VIEW a AS SELECT MAX(%s) AS x FROM sales; CREATE VIEW b AS SELECT MAX(%s) AS x FROM"
            + " sales";
    plantDdl(ddl.formatted("cents", "fee"), ddl.formatted("fee", "cents"));

    CommandResult result = runVerify();

    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
  }

  @Test
  void childOfAFailedReplacementIsAMismatch() throws Exception {
    String ddl =
        """
        CREATE OR REPLACE VIEW %1$s AS SELECT seller_id, SUM(cents - fee) AS cents, SUM(cents * fee) AS overflow FROM sales GROUP BY 1;
        CREATE VIEW total AS SELECT SUM(cents) AS cents FROM %1$s\
        """;
    plantDdl(ddl.formatted("revenue"), ddl.formatted("other"));

    CommandResult result = runVerify();

    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    assertThat(result.out()).contains("total");
  }

  @Test
  void viewThatIsNotReadyMakesTheResultIncomplete() throws Exception {
    applyChange(SchemaDefinition.capture(getSchema(), "CREATE VIEW late AS SELECT id FROM sales"));
    long changeId = cluster.lake().catalog().getVersions().history().getFirstSnapshotId(1);

    CommandResult result = runVerify("--snapshot", changeId);

    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.out()).contains("late: not compared", "INCOMPLETE");
  }

  @Test
  void currentRowsWhoseReplacementFailedMakeTheResultIncomplete() throws Exception {
    applyChange(
        SchemaDefinition.capture(
            getSchema(),
            "CREATE TABLE visits (id INT PRIMARY KEY, version INT NOT NULL, seller_id INT NOT NULL,"
                + " day DATE NOT NULL, note TEXT) WITH (version_column = 'version',"
                + " time_column = 'day', sort_columns = 'seller_id')"));
    Schema schema = getSchema();
    var change = SchemaDefinition.capture(schema, "ALTER TABLE visits DROP note");
    int replacementId = schema.views().getLast().id() + 1;
    cluster.proposer().propose(Command.ChangeSchema.create(schema, change, 2), _ -> {});
    commit(cluster, new Command.ReportBackfill(replacementId, 0, "the disk is full"));
    long snapshotId = node.commitLines("{\"id\": 3, \"version\": 2, \"_deleted\": true}");
    node.waitUntilVisible(snapshotId);

    CommandResult result = runVerify("--snapshot", snapshotId);

    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.out()).contains("visits: not compared", "apply REFRESH", "INCOMPLETE");
  }

  @Test
  void namesOnlyTheViewsThatNeedATranslation() throws Exception {
    applyChange(
        SchemaDefinition.capture(
            getSchema(),
            """
            CREATE VIEW unnamed AS SELECT seller_id, AVG(cents) FROM sales GROUP BY 1 HAVING MIN(fee) > 30;
            CREATE VIEW halves AS SELECT seller_id, MAX(cents / 2) AS x FROM sales GROUP BY 1\
            """));

    CommandResult result = runVerify();

    assertThat(result.requireSuccess()).contains("1 views recomputed from a translation");
    assertThat(result.err())
        .contains("halves: recomputed from")
        .doesNotContain("unnamed: recomputed");
  }

  @Test
  @ExpectedFailure("products: not compared")
  void comparesTheOtherSellersOfAViewWithAnOverflow() throws Exception {
    applyChange(
        SchemaDefinition.capture(
            getSchema(),
            "CREATE VIEW products AS SELECT a.seller_id, SUM(a.cents * b.cents) AS x FROM sales a"
                + " JOIN sales b USING (fee) WHERE a.id <> 2 GROUP BY 1"));
    node.waitUntilVisible(
        node.commitLines(
            """
            {"id": 4, "version": 1, "seller_id": 4, "currency": "JPY", "cents": 500000, "fee": 1}
            """));

    assertThat(runVerify().out()).doesNotContain("products: not compared");
  }

  private Schema getSchema() {
    return cluster.lake().schema();
  }

  private SchemaDefinition captureAtLevel4(String ddl) {
    return SchemaDefinition.capture(getSchema(), ddl, SchemaDefinition.RELEASE_4_DDL_VERSION);
  }

  private void plantDdl(String ddl, String plannedDdl) throws Exception {
    applyChange(
        new SchemaDefinition(
            ddl,
            Map.of(),
            SchemaDefinition.RELEASE_4_DDL_VERSION,
            null,
            captureAtLevel4(plannedDdl).plans()));
  }

  private void applyChange(SchemaDefinition definition) throws Exception {
    commit(cluster, Command.ChangeSchema.create(getSchema(), definition, 2));
    waitUntil(
        () -> cluster.lake().catalog().getVersions().listActiveBackfills().isEmpty(), TIMEOUT);
    node.waitUntilVisible(node.commitLines("{\"id\": 3, \"version\": 1, \"_deleted\": true}"));
  }

  private CommandResult runVerify(Object... options) {
    Object[] arguments = {
      "verify", "--lake", lakeDirectory, "--url", "http://127.0.0.1:" + server.getPort()
    };
    return runCommand(ObjectArrays.concat(arguments, options, Object.class));
  }
}
