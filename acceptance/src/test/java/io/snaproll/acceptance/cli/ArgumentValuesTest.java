package io.snaproll.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An argument selects the value that a writer sent, also in the C locale. */
class ArgumentValuesTest {
  private static final String SCHEMA =
      """
      CREATE TABLE items (id VARCHAR NOT NULL PRIMARY KEY, v BIGINT NOT NULL, account CHAR(8))
        WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW counts AS SELECT v, COUNT(*) AS item_count FROM items GROUP BY 1;
      """;

  @AutoClose private static Cluster cluster;

  @BeforeAll
  static void commitRow(@TempDir Path directory) throws IOException {
    Path schema = Files.writeString(directory.resolve("schema.sql"), SCHEMA);
    cluster = Cluster.builder("argument-values").setSchema(schema).addNodes(1).startCluster();
    cluster
        .getClient(0)
        .postEvents(
            "/v1/tables/items/events", "{\"id\":\"Müller\",\"v\":1,\"account\":\"A17     \"}")
        .requireStatus(200);
  }

  @Test
  void decodesUtf8InTheCLocale() {
    assertThat(runDiff("$'id=M\\xc3\\xbcller'").standardOutput()).contains("insert,Müller");
  }

  @Test
  void refusesAnUndecodableArgument() {
    Launcher.Result result = runDiff("$'id=M\\xfcller'");
    assertThat(result.standardError()).contains("cannot decode");
    assertThat(result.exitCode()).isEqualTo(2);
  }

  @Test
  void ignoresTrailingSpacesOnlyInCharColumns() {
    assertThat(runDiff("'account=A17     '").standardOutput()).contains("insert,Müller");
    assertThat(runDiff("$'id=M\\xc3\\xbcller '").standardOutput().lines()).hasSize(1);
  }

  /** Bash expands {@code quotedCondition}, so its bytes do not depend on this JVM's locale. */
  private static Launcher.Result runDiff(String quotedCondition) {
    String script =
        "LC_ALL=C JAVA_OPTS=$2 \"$0\" diff --lake \"$1\" --table items --from 0 --where "
            + quotedCondition;
    return Launcher.runToCompletion(
        new ProcessBuilder(
            "bash",
            "-c",
            script,
            Launcher.ROOT_DIRECTORY.resolve("bin/snaproll").toString(),
            String.valueOf(cluster.getLakeDirectory()),
            String.join(" ", Launcher.SMALL_JVM_OPTIONS)));
  }
}
