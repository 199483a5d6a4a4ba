package io.snaproll.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Triggers, cascades and columns for which the binlog or a copy does not give the table's rows. In
 * SQL, {@code @} stands for the test's table.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Order(3)
final class MySqlTriggerTest {
  private MySqlDatabase database;
  private SourceCluster cluster;
  private int tableCount;
  private String name;

  @BeforeAll
  void startCluster() throws IOException {
    database = MySqlDatabase.createIfInstalled();
    database.startServers();
    cluster = new SourceCluster(database, Cluster.builder("mysql-triggers").addNodes(1));
  }

  @AfterEach
  void dropSource() {
    cluster.changeSchema("DROP SOURCE " + name).requireStatus(200);
    executeSql("DROP TABLE @, @_carts");
  }

  @AfterAll
  void stopCluster() throws IOException {
    try (SourceDatabase _ = database;
        SourceCluster _ = cluster) {
      // Either may be null if the start failed or was skipped.
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          ON DELETE SET NULL ~ DELETE FROM @_carts WHERE id = OLD.cart_id ~ 1,null,7
          ON UPDATE CASCADE  ~ UPDATE @_carts SET id = 11 WHERE id = OLD.cart_id ~ 1,11,7
          """)
  void copiesAfterACascadeIntoTheRowThatIsBeingUpdated(
      String action, String statement, String expectedRow) {
    followTable(action);
    executeSql("CREATE TRIGGER @_trigger BEFORE UPDATE ON @ FOR EACH ROW " + statement);

    executeSql("UPDATE @ SET cents = 7 WHERE id = 1");

    assertThat(database.queryRows(formatQuery())).contains(expectedRow);
    waitUntilEqual();
  }

  @Test
  void continuesAfterADeletionThatIsLoggedTwice() {
    followTable("ON DELETE CASCADE");
    long copyCount = countCopies();

    executeSql("USE shop; DELETE c, o FROM @_carts c JOIN @ o ON o.cart_id = c.id WHERE c.id = 10");
    executeSql("UPDATE @ SET cents = 8; UPDATE @ SET cents = 9");

    waitUntilEqual();
    assertThat(countCopies()).isEqualTo(copyCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN SAVEPOINT s; DELETE FROM @_carts WHERE id = 0; ROLLBACK TO SAVEPOINT s; END",
        "BEGIN SAVEPOINT s; rollback /* all */ work to s; END"
      })
  void stopsAtATriggerThatRollsBackToASavepoint(String body) {
    followTable("");

    executeSql("CREATE TRIGGER @_trigger AFTER INSERT ON @ FOR EACH ROW " + body);

    assertThat(cluster.waitUntilStopped(name)).contains(name + "_trigger", "ROLLBACK TO SAVEPOINT");
    executeSql("DROP TRIGGER @_trigger; INSERT INTO @ (id, cents) VALUES (3, 30)");
    cluster.resync(name);
    waitUntilEqual();
  }

  @Test
  void continuesBesideATriggerWhoseMessageMentionsARollback() {
    followTable("");
    executeSql(
        "CREATE TRIGGER @_trigger BEFORE DELETE ON @ FOR EACH ROW BEGIN -- no rollback to an old"
            + " cart\n"
            + " SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'cannot rollback to draft'; END");

    cluster.resync(name);

    executeSql("UPDATE @ SET cents = 7");
    waitUntilEqual();
  }

  @Test
  void resyncKeepsTheValuesOfAnAddedColumnThatTheDatabaseRenamed() {
    followTable("");
    Optional<List<String>> expected = Optional.of(List.of("1,3", "2,4"));
    cluster
        .changeSchema(
            ("ALTER TABLE %1$s ADD COLUMN fee BIGINT; CREATE MATERIALIZED VIEW %1$s_fees_rows AS"
                    + " SELECT id, fee, COUNT(*) AS row_count FROM %1$s GROUP BY 1, 2")
                .formatted(name))
        .requireStatus(200);
    cluster.waitUnlessStopped(name, () -> cluster.readRows(name + "_fees"), () -> expected);
    executeSql("ALTER TABLE @ RENAME COLUMN fee TO fee_cents");
    cluster.waitUntilStopped(name);

    Launcher.Result resync = cluster.runResync(name);

    assertThat(resync.exitCode()).isNotZero();
    assertThat(resync.getOutput()).contains("has no column fee");
    assertThat(cluster.readRows(name + "_fees")).isEqualTo(expected);
    executeSql("ALTER TABLE @ RENAME COLUMN fee_cents TO fee");
    cluster.resync(name);
  }

  @Test
  void resyncRefusesARenamedColumnThatHadNoValue() {
    followTable("");
    cluster
        .changeSchema("ALTER TABLE %s ADD COLUMN note VARCHAR".formatted(name))
        .requireStatus(200);
    cluster.resync(name);
    executeSql("ALTER TABLE @ RENAME COLUMN note TO remark; UPDATE @ SET remark = 'x'");
    cluster.waitUntilStopped(name);

    assertThat(cluster.runResync(name).exitCode()).as("the exit code of resync").isNotZero();
  }

  @Test
  void stopsAtARowBeyondTheLimitOfAnEvent() {
    followTable("");
    cluster
        .changeSchema("ALTER TABLE %s ADD COLUMN note VARCHAR".formatted(name))
        .requireStatus(200);

    executeSql("UPDATE @ SET note = REPEAT('x', 9000000) WHERE id = 1");

    assertThat(cluster.waitUntilStopped(name)).contains("an event has at most 8388608");
    executeSql("UPDATE @ SET note = REPEAT('x', 8000000), cents = 7 WHERE id = 1");
    cluster.resync(name);
    waitUntilEqual();
  }

  private void followTable(String foreignKeyAction) {
    name = "t" + ++tableCount;
    executeSql(
        """
        CREATE TABLE @_carts (id BIGINT PRIMARY KEY); INSERT INTO @_carts VALUES (10), (20);
        CREATE TABLE @ (id BIGINT PRIMARY KEY, cart_id BIGINT, cents BIGINT, fee BIGINT,
          note LONGTEXT, FOREIGN KEY (cart_id) REFERENCES @_carts (id) %s);
        INSERT INTO @ VALUES (1, 10, 500, 3, NULL), (2, 20, 70, 4, NULL)\
        """
            .formatted(foreignKeyAction));
    cluster.createSource(name, "id BIGINT NOT NULL PRIMARY KEY, cart_id BIGINT, cents BIGINT");
  }

  private long countCopies() {
    return cluster
        .getCluster()
        .getNode(0)
        .readLog()
        .lines()
        .filter(line -> line.contains("Copying a source again"))
        .count();
  }

  private void executeSql(String sql) {
    database.executeSql(sql.replace("@", "shop." + name));
  }

  private String formatQuery() {
    return "SELECT id, cart_id, cents FROM shop." + name;
  }

  private void waitUntilEqual() {
    cluster.waitUntilEqual(name, formatQuery());
  }
}
