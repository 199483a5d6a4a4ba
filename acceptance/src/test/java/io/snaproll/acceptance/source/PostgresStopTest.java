package io.snaproll.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.source.PostgresFixture.Table;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source stops only for a cause, and a command that waits for it reports that cause. */
final class PostgresStopTest {
  @AutoClose private static PostgresFixture fixture;

  @BeforeAll
  static void startFixture() throws IOException {
    fixture = new PostgresFixture("postgres-stop");
  }

  /** A rewrite clears {@code pg_attribute.atthasmissing}, although no value changes. */
  @Test
  @ExpectedFailure("rewritten.*not to be equal to.*stopped")
  void vacuumFullKeepsTheSourceOfAColumnThatWasAddedWithADefault() {
    Table table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY); INSERT INTO @ VALUES (1);
            ALTER TABLE @ ADD cents bigint NOT NULL DEFAULT 30
            """);
    table.createSource("id BIGINT NOT NULL PRIMARY KEY, cents BIGINT");

    table.executeSql("VACUUM FULL @");
    table.executeSql("INSERT INTO @ (id) VALUES (2)");

    table.waitForRows(List.of("1,30", "2,30"));
  }

  @Test
  @ExpectedFailure("rewritten.*not to be equal to.*stopped")
  void largerScaleKeepsTheSourceOfANumeric() {
    Table table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY, price numeric(10, 2));
            INSERT INTO @ VALUES (1, 1.25)
            """);
    table.createSource("id BIGINT NOT NULL PRIMARY KEY, price DECIMAL(18,4)");

    table.executeSql("ALTER TABLE @ ALTER price TYPE numeric(12, 4)");
    table.executeSql("INSERT INTO @ VALUES (2, 1.2345)");

    table.waitForRows(List.of("1,1.2500", "2,1.2345"));
  }

  @Test
  @ExpectedFailure("the command has exited or named the cause")
  void schemaApplyReportsTheStopOfTheSourceThatItWaitsFor(@TempDir Path directory)
      throws Exception {
    Table table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY, day date, labels text[]);
            INSERT INTO @ VALUES (1, '2027-01-05', '{gift}')
            """);
    table.declareSource(
        """
        CREATE TABLE %s (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, day DATE)
          WITH (version_column = 'version', time_column = 'day', sort_columns = 'id');
        """
                .formatted(table.name)
            + fixture.cluster.formatSource(table.name, table.name));
    String rowsPath = "/v1/tables/%s/rows?id=1".formatted(table.name);
    fixture.cluster.waitUntilStreaming(table.name);
    fixture.cluster.waitUnlessStopped(
        table.name, () -> fixture.cluster.queryView(rowsPath).isPresent(), () -> true);
    Path ddlFile = directory.resolve("change.sql");
    Files.writeString(ddlFile, "ALTER TABLE %s ADD labels VARCHAR".formatted(table.name));
    Path logFile = directory.resolve("apply.log");

    Process command =
        Launcher.startCommand(
            Launcher.SMALL_JVM_OPTIONS,
            logFile,
            List.of("schema", "--url", fixture.cluster.getClient().getUrl(), "--apply", ddlFile));
    try {
      table.assertStops("text[]");

      assertThat(
              command.waitFor(Duration.ofSeconds(5))
                  || Files.readString(logFile).contains("text[]"))
          .as(
              "the command has exited or named the cause; its output: %s",
              Files.readString(logFile))
          .isTrue();
    } finally {
      Launcher.killProcessTree(command);
    }
  }
}
