package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A value of a file is in the lake exactly, or the file is refused. */
@Order(3)
class LoadedValuesTest {
  private static final String PYTHON = System.getenv("PYICEBERG_PYTHON");
  private static final int SEED_COUNT = Integer.getInteger("snaproll.parquet.seeds", 1);
  private static final String SCHEMA =
      """
      CREATE TABLE items (
        id VARCHAR NOT NULL PRIMARY KEY, v BIGINT NOT NULL, label VARCHAR, flag BOOLEAN, whole BIGINT,
        amount DECIMAL(18,2), day DATE, moment TIMESTAMPTZ, note VARCHAR) WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW counts AS SELECT v, COUNT(*) AS item_count FROM items GROUP BY 1;
      """;

  @AutoClose private static Cluster cluster;
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path schemaDirectory) throws IOException {
    Path schema = Files.writeString(schemaDirectory.resolve("schema.sql"), SCHEMA);
    cluster = Cluster.builder("loaded-values").setSchema(schema).addNodes(1).startCluster();
  }

  @Test
  void everyParquetTypeLoadsAsPyarrowReadsIt() throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Path cases = directory.resolve("seed-" + seed);
      List<String> expected = writeParquetCases(cases, seed).lines().sorted().toList();
      assertLoaded(cases.resolve("valid"), "--skip=year");

      List<String> actual =
          queryLake(
                  "SELECT id, hex(label), hex(coalesce(flag::text, whole::text, amount::text,"
                      + " day::text, epoch_us(moment)::text, note)) FROM items WHERE id < 'a'")
              .stream()
              .sorted()
              .toList();
      assertThat(actual.size()).isEqualTo(expected.size()).isGreaterThan(50_000);
      for (int i = 0; i < expected.size(); i++) {
        assertThat(actual.get(i)).as("seed=%d", seed).isEqualTo(expected.get(i));
      }
    }
  }

  @Test
  void refusesParquetValuesThatTheirColumnCannotHold() throws IOException {
    writeParquetCases(directory, 0);
    try (Stream<Path> files = Files.list(directory.resolve("refused"))) {
      assertThat(files).hasSize(16).allSatisfy(file -> assertRefused(file, file + ": "));
    }
  }

  @Test
  void textFilesTakeColumnsFromTheirDirectories() throws Exception {
    Path partition = Files.createDirectories(directory.resolve("label=a%22b/WHOLE=7"));
    Files.writeString(partition.resolve("a.csv"), "id;v\r\ntext-1;1\r\n;\r\ntext-2;1");
    Files.writeString(partition.resolve("b.csv"), "id,v,Label\ntext-3,1,own\n");
    Files.writeString(
        partition.resolve("c.json"),
        " {\"id\":\"text-4\",\"v\":1}\n\n{\"id\":\"text-5\",\"v\":1,\"whole\":null}\n");
    Files.writeString(partition.resolve("_SUCCESS"), "not rows");
    queryDuckDb(
        "COPY (SELECT 'text-2' AS id, 2::UINTEGER AS v, true AS _deleted) TO '%s'"
            .formatted(partition.resolve("d.parquet")),
        "SELECT 1");
    assertLoaded(directory);

    assertThat(queryLake("SELECT id, label, whole FROM items WHERE id LIKE 'text%' ORDER BY 1"))
        .containsExactly("text-1,a\"b,7", "text-3,own,7", "text-4,a\"b,7", "text-5,a\"b,null");
  }

  @Test
  void judgesTotalsByTheWholeFileInsteadOfItsLastChunk() throws IOException {
    String rows = "id,v,note,whole\n" + "fuel,1,Total,7\nfuel,1,Shell,9\n".repeat(20_000);
    Path file = directory.resolve("a.csv");
    assertRefused(Files.writeString(file, rows + "fuel,1,Total,320000\n"), "may hold totals");
    Files.writeString(file, rows + "fuel,1,Shell,20\nfuel,1,Shell,30\nfuel,1,Total,50\n");
    assertLoaded(file, "--on-conflict=replace");
  }

  @Test
  void refusesTextThatHasTwoReadings() throws Exception {
    Path file = directory.resolve("a.tsv");
    String header = "id\tv\tnote\twhole\n";
    assertRefused(
        Files.writeString(file, header + "a\t1\t\"Big\t5\nb\t1\tscreen 24\"\t7\n"),
        "line 2: a quoted field spans");
    assertRefused(
        Files.writeString(file, "id|v|note\r\na|1|\"Big\r\n\r\nb|1|x\r\nc|1|24\"\r\n"),
        "line 2: a quoted field spans");
    assertRefused(Files.writeString(file, header + "a\t1\t\"Big\" screen\t5\n"), "line 2: ");
    assertRefused(Files.writeString(file, header + "a\t1\t\\N\t5\n"), "may mean NULL");

    assertLoaded(Files.writeString(file, header + "quoted\t1\t\"two\nlines\"\t5\n"));
    assertThat(queryLake("SELECT note FROM items WHERE id IN ('a', 'b', 'quoted')"))
        .containsExactly("two\nlines");
  }

  private static String writeParquetCases(Path outputDirectory, int seed) {
    assumeTrue(PYTHON != null, "PYICEBERG_PYTHON is not set");
    Path script =
        Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/python/write_parquet_cases.py");
    Launcher.Result result =
        Launcher.runToCompletion(
            new ProcessBuilder(PYTHON, script.toString(), outputDirectory.toString(), "" + seed));
    assertThat(result.exitCode()).as("%s", result.standardError()).isZero();
    return result.standardOutput();
  }

  private static void assertLoaded(Path path, String... options) {
    Launcher.Result result = runLoad(path, "UTC", options);
    assertThat(result.exitCode()).as("%s", result.getOutput()).isZero();
  }

  private static void assertRefused(Path file, String message) {
    Launcher.Result result = runLoad(file, "Europe/Berlin");
    assertThat(result.getOutput()).contains(message, "no rows were loaded");
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private static Launcher.Result runLoad(Path path, String timeZone, String... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "load",
                "--url",
                cluster.getClient(0).getUrl(),
                "--table",
                "items",
                "--parquet-time-zone",
                timeZone,
                path));
    arguments.addAll(List.of(options));
    return Launcher.runCommand(arguments.toArray());
  }

  private static List<String> queryLake(String query) throws SQLException {
    return queryDuckDb(
        Launcher.runCommand("duckdb-view", "--lake", cluster.getLakeDirectory(), "--table", "items")
            .standardOutput(),
        query);
  }
}
