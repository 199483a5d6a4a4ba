package io.snaproll.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.source.PostgresFixture.Table;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The event trigger that partitioned tables need. A database has one, so the tests are serial. */
@Execution(ExecutionMode.SAME_THREAD)
final class PostgresTriggerTest {
  private static final String LAKE_COLUMNS = "id BIGINT NOT NULL PRIMARY KEY, amount BIGINT";
  private static final String TABLE = "CREATE TABLE @ (id bigint PRIMARY KEY, amount integer)";
  private static final String PARTITIONED_TABLE =
      TABLE
          + " PARTITION BY LIST (id); CREATE TABLE @_a PARTITION OF @ DEFAULT; INSERT INTO @ VALUES"
          + " (1, 1)";
  private static final String DROP_TRIGGER = "DROP SCHEMA snaproll_source CASCADE";
  private static final String DISABLE_TRIGGER = "ALTER EVENT TRIGGER snaproll_attach DISABLE";

  @AutoClose private static PostgresFixture fixture;
  @AutoClose private Table table;

  @BeforeAll
  static void startFixture() throws IOException {
    fixture = new PostgresFixture("postgres-trigger", "-Xmx1g");
  }

  @BeforeEach
  void resetDatabase() {
    fixture.database.executeSql("ALTER ROLE snaproll NOSUPERUSER");
    fixture.database.installAttachTrigger();
  }

  @ParameterizedTest
  @ValueSource(strings = {DROP_TRIGGER, DISABLE_TRIGGER})
  void refusesPartitionedTableUntilSuperuserRunsStatementsOfError(String sql) {
    table = fixture.createTable(PARTITIONED_TABLE + ";" + sql);
    table.declareSource(LAKE_COLUMNS, "");
    String error = fixture.cluster.waitUntilStopped(table.name);
    assertThat(error).contains("as a superuser, run CREATE SCHEMA");

    table.executeSql(
        error.substring(
            error.indexOf("CREATE SCHEMA"), error.lastIndexOf("ALWAYS;") + "ALWAYS;".length()));
    fixture.cluster.resync(table.name);
    table.waitUntilEqual();
  }

  @Test
  void installsTriggerIfUserIsSuperuser() {
    table =
        fixture.createTable(PARTITIONED_TABLE + "; ALTER ROLE snaproll SUPERUSER;" + DROP_TRIGGER);
    table.createSource(LAKE_COLUMNS);
    table.executeSql(
        "CREATE TABLE @_b (LIKE @); ALTER TABLE @ ATTACH PARTITION @_b FOR VALUES IN (2); DROP"
            + " TABLE @_b");
    table.assertStops("removed before its rows were copied");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DISABLE_TRIGGER,
        DISABLE_TRIGGER + "; ALTER EVENT TRIGGER snaproll_attach ENABLE ALWAYS",
        "ALTER FUNCTION snaproll_source.log_attach SECURITY INVOKER; ALTER FUNCTION"
            + " snaproll_source.log_attach SECURITY DEFINER"
      })
  void stopsWhenTriggerIsChanged(String sql) {
    table = fixture.createTable(PARTITIONED_TABLE);
    table.createSource(LAKE_COLUMNS);
    table.executeSql(sql + "; INSERT INTO @ VALUES (2, 2)");
    table.assertStops("event trigger snaproll_attach");
    assertThat(table.readLakeRows()).containsExactly("1,1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SYSTEM", "DATABASE postgres", "ROLE postgres"})
  void stopsWhileSettingDisablesEventTriggers(String scope) {
    table = fixture.createTable(PARTITIONED_TABLE);
    table.createSource(LAKE_COLUMNS);
    try {
      table.executeSql("ALTER %s SET event_triggers = off".formatted(scope));
      waitForEventTriggers("off");
      table.executeSql(
          """
          CREATE TABLE @_b (LIKE @); INSERT INTO @_b VALUES (2, 2);
          ALTER TABLE @ ATTACH PARTITION @_b FOR VALUES IN (2); DROP TABLE @_b;
          INSERT INTO @ VALUES (3, 3)
          """);
      table.assertStops("event_triggers");
      assertThat(table.readLakeRows()).containsExactly("1,1");
    } finally {
      table.executeSql("ALTER %s RESET event_triggers".formatted(scope));
      waitForEventTriggers("on");
    }
    fixture.cluster.resync(table.name);
    table.waitUntilEqual();
  }

  private void waitForEventTriggers(String value) {
    table.executeSql("SELECT pg_reload_conf()");
    Waiting.waitUntil(
        "event_triggers=" + value, () -> table.executeSql("SHOW event_triggers").equals(value));
  }

  @Test
  void copiesAgainAfterFailureMessageOfTrigger() {
    table = fixture.createTable(PARTITIONED_TABLE);
    table.createSource(LAKE_COLUMNS);
    String slotName = table.fetchSlotName();
    table.executeSql(
        "SELECT pg_logical_emit_message(true, 'snaproll_attach', ''); INSERT INTO @ VALUES (2, 2)");
    table.waitUntilEqual();
    assertThat(table.fetchSlotName()).isNotEqualTo(slotName);
  }

  @Test
  void followsOrdinaryTableWithoutTrigger() {
    table = fixture.createTable(TABLE + ";" + DISABLE_TRIGGER);
    table.createSource(LAKE_COLUMNS);
    table.executeSql(DROP_TRIGGER + "; INSERT INTO @ VALUES (2, 2)");
    table.waitUntilEqual();
  }
}
