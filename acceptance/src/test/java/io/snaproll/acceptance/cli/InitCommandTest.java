package io.snaproll.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitCommandTest {
  private static final String TABLE =
      """
      CREATE TABLE t (id BIGINT NOT NULL PRIMARY KEY, v BIGINT NOT NULL, g BIGINT NOT NULL,
        amount BIGINT NOT NULL) WITH (version_column = 'v');
      """;
  private static final String VIEW_PREFIX =
      "CREATE MATERIALIZED VIEW s WITH (shard_column = 'g') AS ";

  @TempDir private Path directory;

  @Test
  void refusesALocationThatHoldsALake() throws IOException {
    String schema = TABLE + VIEW_PREFIX + "SELECT g, SUM(amount) AS total FROM t GROUP BY g;";
    Launcher.Result first = runInit(schema);
    assertThat(first.exitCode()).as("%s", first).isZero();
    List<Path> files = Directories.listFiles(directory.resolve("lake"));
    assertRefusal(runInit(schema), "already");
    assertThat(Directories.listFiles(directory.resolve("lake"))).isEqualTo(files);
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT g, STDDEV(amount) AS x FROM t GROUP BY g | STDDEV
          SELECT g, SUM(DISTINCT amount) AS x FROM t GROUP BY g | DISTINCT
          SELECT t.g, COUNT(*) AS x FROM t NATURAL JOIN t u GROUP BY 1 | NATURAL JOIN
          SELECT g, SUM(amount) AS x FROM t GROUP BY ROLLUP (g) | ROLLUP
          SELECT g, SUM(amount) AS x FROM t GROUP BY g LIMIT 5 | LIMIT
          SELECT g, SUM(amount) AS x FROM t WHERE random() > 0 GROUP BY g | random
          SELECT g, SUM(price) AS x FROM t GROUP BY g | price
          SELECT g, SUM(amount) AS x FROM missing GROUP BY g | missing
          """)
  void refusesAnUnsupportedViewByName(String query, String name) throws IOException {
    assertRefusal(runInit(TABLE + VIEW_PREFIX + query + ";"), name);
    assertThat(Directories.listFiles(directory.resolve("lake"))).isEmpty();
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          amount BIGINT | amount DOUBLE | DOUBLE
          PRIMARY KEY | `` | primary key
          = 'v' | = 'revision' | revision
          """)
  void refusesAnUnsupportedTableByName(String original, String replacement, String name)
      throws IOException {
    String view = VIEW_PREFIX + "SELECT g, SUM(amount) AS total FROM t GROUP BY g;";
    assertRefusal(runInit(TABLE.replace(original, replacement) + view), name);
  }

  @ParameterizedTest
  @CsvSource({"--replicas, 0", "--replicas, some", "--shards, 0", "--snapshot-retention, soon"})
  void refusesAnInvalidOption(String option, String value) {
    Launcher.Result result =
        Launcher.runCommand(
            "init",
            "--lake",
            directory.resolve("lake"),
            "--schema",
            Launcher.MARKETPLACE_SCHEMA,
            option,
            value);
    assertRefusal(result, value);
    assertThat(Directories.listFiles(directory.resolve("lake"))).isEmpty();
  }

  @Test
  void refusesToStartANodeWithoutALake() {
    try (PortRange ports = PortRange.reserveRange()) {
      Path lake = directory.resolve("absent");
      assertRefusal(
          Launcher.runCommand(
              "node",
              "--lake",
              lake,
              "--node-id",
              "a",
              "--data-dir",
              directory.resolve("a"),
              "--port",
              ports.getHttpPort(0)),
          lake.toString());
    }
  }

  private Launcher.Result runInit(String schema) throws IOException {
    Path schemaFile = Files.writeString(directory.resolve("schema.sql"), schema);
    return Launcher.runCommand("init", "--lake", directory.resolve("lake"), "--schema", schemaFile);
  }

  private static void assertRefusal(Launcher.Result result, String messageFragment) {
    assertThat(result.exitCode()).as("%s", result).isNotZero();
    assertThat(result.standardError())
        .containsIgnoringCase(messageFragment)
        .doesNotContain("\tat ");
  }
}
