package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loads what exporters write by default. The files are from {@code write_exports.py}, except those
 * of BigQuery, ClickHouse, Shopify and Stripe, which were written from descriptions of the formats.
 */
class ExportedFilesTest {
  private static final Path EXPORTS =
      Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/resources/exports");
  private static final String SCHEMA =
      """
      CREATE TABLE items (source VARCHAR NOT NULL, %1$s, PRIMARY KEY (source, id)) WITH (version_column = 'v');
      CREATE TABLE posted (%1$s, PRIMARY KEY (id)) WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW posted_rows AS SELECT id, placed, due, paid, amount, cents, note, COUNT(*) AS n
      FROM posted GROUP BY 1, 2, 3, 4, 5, 6, 7;
      CREATE TABLE orders (order_id VARCHAR NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        order_time TIMESTAMPTZ NOT NULL, currency VARCHAR NOT NULL, status VARCHAR NOT NULL,
        amount_cents BIGINT NOT NULL, refund_cents BIGINT NOT NULL) WITH (version_column = 'version');
      """
          .formatted(
              "id VARCHAR NOT NULL, v BIGINT NOT NULL, placed TIMESTAMPTZ, due DATE, paid BOOLEAN,"
                  + " amount DECIMAL(12,2), cents BIGINT, note VARCHAR");
  private static final String NO_HEADER = "--columns=id,v,placed,due,paid,amount,cents,note";
  private static final String BERLIN = "--time-zone=Europe/Berlin";
  private static final String REQUEST_BODIES =
      "pandas.csv polars.csv polars.jsonl pyarrow.csv duckdb.csv duckdb.json spark.json"
          + " postgres-header.csv bigquery.csv bigquery.json";

  @AutoClose private static Cluster cluster;
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path schemaDirectory) throws IOException {
    Path schema = Files.writeString(schemaDirectory.resolve("schema.sql"), SCHEMA);
    cluster = Cluster.builder("exported-files").setSchema(schema).addNodes(1).startCluster();
  }

  @Test
  void everyExportLoadsAsTheSameRows() throws Exception {
    Map<List<String>, String> namesByOptions =
        Map.of(
            List.of(),
            REQUEST_BODIES
                + " pandas.csv.zip pandas.csv.zst pandas.parquet pandas-filtered.parquet"
                + " polars.json polars.parquet pyarrow.parquet duckdb.parquet spark.parquet",
            List.of("--epoch-unit=milliseconds"),
            "pandas.json pandas-records.json pandas.jsonl",
            List.of(NO_HEADER, BERLIN, "--null=\\N"),
            "postgres.csv clickhouse.csv clickhouse.json",
            List.of(NO_HEADER, BERLIN, "--dialect=escaped"),
            "postgres.txt clickhouse.tsv",
            List.of(NO_HEADER, "--dialect=spark"),
            "spark.csv");
    List<String> expected = new ArrayList<>();
    for (Map.Entry<List<String>, String> group : namesByOptions.entrySet()) {
      Path dataSet = Files.createTempDirectory(directory, "group");
      for (String name : Splitter.on(' ').split(group.getValue())) {
        Path partition = Files.createDirectory(dataSet.resolve("source=" + name));
        Files.copy(EXPORTS.resolve(name), partition.resolve(name));
        expected.add(name + ",o-1,1799162100000000,2027-02-01,true,19.99,1999,a \"b\", c\\d");
        expected.add(name + ",o-2,1814860801250000,null,false,-1234.50,null,null");
        expected.add(name + ",o-3,1799280000000000,2027-02-13,true,12345.90,123456789012,é\tx 'y'");
      }
      assertLoaded("items", dataSet, group.getKey());
    }
    assertThat(
            queryLake(
                "items",
                "SELECT source, id, epoch_us(placed), due, paid, amount, cents, note FROM items"
                    + " WHERE id LIKE 'o-%'"))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void unambiguousExportsAreValidRequests() throws IOException {
    for (String name : Splitter.on(' ').split(REQUEST_BODIES)) {
      long snapshotId =
          cluster
              .getClient(0)
              .postBody(
                  "/v1/tables/posted/events",
                  BodyPublishers.ofFile(EXPORTS.resolve(name)),
                  name.endsWith("csv") ? Map.of("Content-Type", "text/csv") : Map.of())
              .requireStatus(200)
              .getSnapshotId();
      String query = "posted_rows?group_by=id,placed,due,paid,amount,cents&min_snapshot=";
      assertThat(cluster.getClient(0).queryRollup(query + snapshotId).getRows().replace("\"", ""))
          .as(name)
          .isEqualTo(
              "[[o-1,2027-01-05T15:15:00Z,2027-02-01,true,19.99,1999,1],"
                  + "[o-2,2027-07-06T08:00:01.250Z,null,false,-1234.50,null,1],"
                  + "[o-3,2027-01-07T00:00:00Z,2027-02-13,true,12345.90,123456789012,1]]");
    }
  }

  @Test
  void shopifyAndStripeExportsLoadAsOrders() throws SQLException {
    assertLoaded(
        "orders",
        EXPORTS.resolve("shopify.csv"),
        List.of(
            "--skip-unknown",
            "--rename=Name=order_id",
            "--rename=Created at=order_time",
            "--rename=Total=amount_cents",
            "--rename=Refunded Amount=refund_cents",
            "--minor-units=amount_cents=currency",
            "--minor-units=refund_cents=currency",
            "--skip-rows-without=amount_cents",
            "--set=version=1",
            "--set=seller_id=7",
            "--set=status=placed"));
    assertLoaded(
        "orders",
        EXPORTS.resolve("stripe.csv"),
        List.of(
            "--skip=Captured",
            "--skip=Fee",
            "--time-zone=UTC",
            "--rename=id=order_id",
            "--rename=Created date (UTC)=order_time",
            "--rename=Created date (UTC)=version",
            "--rename=Amount=amount_cents",
            "--rename=Amount Refunded=refund_cents",
            "--rename=seller (metadata)=seller_id",
            "--minor-units=amount_cents=2",
            "--minor-units=refund_cents=2",
            "--replace=currency:eur=EUR",
            "--replace=status:Paid=placed",
            "--replace=status:Failed=cancelled"));

    assertThat(
            queryLake(
                "orders",
                "SELECT order_id, version, seller_id, epoch_ms(order_time), currency, status,"
                    + " amount_cents, refund_cents FROM orders ORDER BY 1"))
        .containsExactly(
            "#1001,1,7,1799162100000,USD,placed,6424,0",
            "#1002,1,7,1799195400000,JPY,placed,1500,200",
            "ch_1,1799162100000000,8,1799162100000,EUR,placed,123456,25",
            "ch_2,1799195400000000,8,1799195400000,EUR,cancelled,500,0");
  }

  @Test
  void eachRefusalNamesTheOptionThatRemovesIt() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("a.csv"),
            "Title\nsource;id;Extra;placed;amount;cents\na;local;x;05.01.2027 10:15;1.234;NULL\n");
    List<String> options = new ArrayList<>();
    for (String option :
        List.of(
            "--skip=extra",
            "--decimal-separator=comma",
            "--date-order=dmy",
            BERLIN,
            "--null=NULL",
            "--set=v=1")) {
      assertThat(runLoad("items", file, options).getOutput())
          .contains(
              file + ": line " + (options.isEmpty() ? 2 : 3),
              option.substring(0, option.indexOf('=')),
              "no rows were loaded");
      options.add(option);
    }
    assertLoaded("items", file, options);
    assertThat(
            queryLake(
                "items", "SELECT epoch_ms(placed), amount, cents FROM items WHERE id = 'local'"))
        .containsExactly("1799140500000,1234.00,null");
  }

  @Test
  void refusesAWorkbook() throws IOException {
    Path file = directory.resolve("a.xlsx");
    try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(file))) {
      archive.putNextEntry(new ZipEntry("[Content_Types].xml"));
    }
    assertThat(runLoad("items", file, List.of()).getOutput()).contains("is a workbook");
  }

  private static void assertLoaded(String table, Path path, List<String> options) {
    Launcher.Result result = runLoad(table, path, options);
    assertThat(result.exitCode()).as("%s", result.getOutput()).isZero();
  }

  private static Launcher.Result runLoad(String table, Path path, List<String> options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of("load", "--url", cluster.getClient(0).getUrl(), "--table", table, path));
    arguments.addAll(options);
    return Launcher.runCommand(arguments.toArray());
  }

  private static List<String> queryLake(String table, String query) throws SQLException {
    return queryDuckDb(
        Launcher.runCommand("duckdb-view", "--lake", cluster.getLakeDirectory(), "--table", table)
            .standardOutput(),
        query);
  }
}
