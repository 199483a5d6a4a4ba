package io.snaproll.ingest.source.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.shyiko.mysql.binlog.network.ServerException;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.schema.DroppedPartitionPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each statement either keeps the stream equal to the table, starts a copy, or stops with its
 * cause.
 */
final class MySqlStatementsTest extends SharedServerTest {
  private static final String RANGES =
      "PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (2), PARTITION p1 VALUES LESS THAN"
          + " (100))";
  private static final String OTHER_TABLES =
      "CREATE TABLE other (%s, note JSON); CREATE TABLE audit (n TEXT) ENGINE=MyISAM"
          .formatted(COLUMNS);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE orders ADD COLUMN a INT NOT NULL DEFAULT 5 FIRST, ADD (b TEXT, c INT)",
        "ALTER TABLE orders ADD engine ENUM('a,b', 'cents') COMMENT 'it\\'s, DROP cents',"
            + " ALGORITHM=COPY",
        "ALTER TABLE orders MODIFY note TEXT; ALTER TABLE orders RENAME COLUMN note TO n; ALTER"
            + " TABLE orders DROP n",
        "ALTER TABLE orders ADD INDEX cents (cents), ALTER cents SET DEFAULT 1; ALTER TABLE orders"
            + " DROP INDEX cents",
        "ALTER TABLE orders ENGINE = InnoDB COMMENT 'x', AUTO_INCREMENT = 9; OPTIMIZE TABLE orders;"
            + " ANALYZE TABLE orders",
        "ALTER TABLE orders ADD PARTITION (PARTITION p2 VALUES LESS THAN MAXVALUE)",
        "ALTER TABLE orders REORGANIZE PARTITION p0, p1 INTO (PARTITION p VALUES LESS THAN (200))",
        "ALTER TABLE orders REMOVE PARTITIONING; ALTER TABLE orders PARTITION BY HASH (id)",
        "CREATE TABLE IF NOT EXISTS orders (id INT); CREATE TABLE copied SELECT * FROM orders",
        "CREATE DATABASE IF NOT EXISTS d; USE d; CREATE TABLE orders LIKE shop.orders; TRUNCATE"
            + " orders; DROP DATABASE d",
        "TRUNCATE other /* orders */; RENAME TABLE other TO Orders; DROP TABLE Orders, audit",
        "CREATE VIEW v AS SELECT * FROM orders; UPDATE v SET cents = 1; DROP VIEW v",
        "CREATE TRIGGER x AFTER INSERT ON other FOR EACH ROW DELETE FROM orders WHERE id = 1;"
            + " INSERT INTO other (id) VALUES (1)",
        "CREATE USER u; ALTER USER u IDENTIFIED BY 'p'; SET PASSWORD FOR u = 'q'; GRANT SELECT ON"
            + " orders TO u; DROP USER u; FLUSH PRIVILEGES",
        "UPDATE orders SET cents = 1; FLUSH BINARY LOGS; UPDATE orders SET cents = 2; FLUSH BINARY"
            + " LOGS",
        "SET GLOBAL binlog_checksum = NONE; UPDATE orders SET cents = 1; SET GLOBAL binlog_checksum"
            + " = CRC32",
        "SET binlog_rows_query_log_events = ON; UPDATE orders SET id = id + 10",
        "SET gtid_next = 'AUTOMATIC:batch'; UPDATE orders SET cents = 1",
        "SET gtid_next = 'aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:7'; BEGIN; COMMIT",
        "SET binlog_row_image = MINIMAL; DELETE FROM orders WHERE id = 1; INSERT INTO other (id)"
            + " VALUES (1)",
        "SET binlog_transaction_compression = ON; BEGIN; UPDATE orders SET cents = 1; DELETE FROM"
            + " orders WHERE id = 1; COMMIT",
        "XA START 'x'; UPDATE orders SET cents = 1; XA END 'x'; XA COMMIT 'x' ONE PHASE",
        "XA START 'x'; INSERT INTO other (id) VALUES (1); XA END 'x'; XA PREPARE 'x'; XA COMMIT"
            + " 'x'",
        "BEGIN; UPDATE orders SET cents = 1; SAVEPOINT a; DELETE FROM orders; ROLLBACK TO a;"
            + " COMMIT",
        "BEGIN; INSERT INTO audit VALUES (1); DELETE FROM orders; ROLLBACK",
        "BEGIN; INSERT INTO audit VALUES (1); SAVEPOINT `a b`; DELETE FROM orders; ROLLBACK TO `A"
            + " B`; UPDATE orders SET cents = 1; COMMIT",
        "BEGIN; SAVEPOINT a; INSERT INTO audit VALUES (1); DELETE FROM orders; ROLLBACK TO a;"
            + " UPDATE orders SET cents = 1; COMMIT",
        "BEGIN; UPDATE orders SET cents = 1; SAVEPOINT a; CREATE TEMPORARY TABLE x (n INT); DELETE"
            + " FROM orders; ROLLBACK TO a; COMMIT",
        "BEGIN; SAVEPOINT a; CREATE TEMPORARY TABLE x (n INT); DELETE FROM orders; ROLLBACK TO a;"
            + " UPDATE orders SET cents = 1; COMMIT",
        "BEGIN; CREATE TEMPORARY TABLE x (n INT); DELETE FROM orders; ROLLBACK",
        "SET NAMES latin1; ALTER TABLE orders COMMENT 'é'",
        "ALTER TABLE orders ADD `备注` TEXT COMMENT '说明', ADD `примечание` INT; TRUNCATE other -- é",
        "CREATE PROCEDURE p() BEGIN CREATE TEMPORARY TABLE x (n INT);DELETE FROM orders WHERE id ="
            + " 1;END; CALL p",
        "CREATE TABLE x (n INT) COMMENT 'it\\'s a table, isn\\'t it'",
      })
  void continuesAfter(String script) throws Exception {
    server.executeSql(OTHER_TABLES);
    Follower follower = followOrders(RANGES);
    server.executeSql(script);
    follower.assertStreamEqualsCopy();
    server.executeSql("INSERT INTO orders (id, cents) VALUES (50, 500)");
    assertThat(follower.assertStreamEqualsCopy())
        .isEqualTo(server.queryRows("SELECT id, cents FROM shop.orders"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '^',
      textBlock =
          """
          TRUNCATE ~ /* other */ truncate `shop` . /* x */ orders
          TRUNCATE ~ USE mysql; SET sql_mode = 'ANSI_QUOTES'; TRUNCATE TABLE "shop"."orders"
          TRUNCATE ~ /*!80000 TRUNCATE */ /*!99999 other */ orders
          TRUNCATE ~ SET NAMES latin1; SET @s = CONCAT('TRUNCATE TABLE', _latin1 X'A0', 'orders'); PREPARE s FROM @s; EXECUTE s
          TRUNCATE PARTITION ~ ALTER TABLE orders TRUNCATE PARTITION p0, p1
          dropped_partitions ~ ALTER TABLE orders ALGORITHM=INPLACE, DROP PARTITION p0
          EXCHANGE PARTITION ~ ALTER TABLE orders EXCHANGE PARTITION p0 WITH TABLE other
          EXCHANGE PARTITION ~ ALTER TABLE orders REMOVE PARTITIONING; ALTER TABLE other PARTITION BY HASH (id); ALTER TABLE other EXCHANGE PARTITION p0 WITH TABLE orders
          REORGANIZE PARTITION ~ ALTER TABLE orders PARTITION BY LIST (id) (PARTITION p VALUES IN (1,2,3)); ALTER TABLE orders REORGANIZE PARTITION p INTO (PARTITION p VALUES IN (1))
          CHANGE CENTS ~ ALTER TABLE orders CHANGE CENTS old BIGINT, ADD cents BIGINT
          DROP cents ~ ALTER TABLE orders MODIFY id INT, DROP cents
          DROP cents ~ ALTER TABLE orders DROP COLUMN cents, ADD cents BIGINT
          RENAME cents ~ ALTER TABLE orders RENAME COLUMN cents TO old
          PRIMARY KEY ~ ALTER TABLE orders DROP PRIMARY KEY
          PRIMARY KEY ~ ALTER TABLE orders DROP INDEX `PRIMARY`
          PRIMARY KEY ~ DROP INDEX `PRIMARY` ON orders
          ENGINE ~ ALTER TABLE orders REMOVE PARTITIONING; ALTER TABLE orders COMMENT 'x' ENGINE=MyISAM
          RENAME ~ ALTER TABLE orders RENAME TO old
          RENAME TABLE ~ RENAME TABLE audit TO a, orders TO old, other TO orders
          DROP TABLE ~ DROP TABLE IF EXISTS other, orders
          DROP DATABASE ~ DROP DATABASE shop; CREATE DATABASE shop
          binlog_format ~ SET binlog_format = STATEMENT; UPDATE orders SET cents = 1
          binlog_format ~ CREATE VIEW v AS SELECT * FROM orders; SET binlog_format = MIXED; DELETE FROM v
          binlog_row_image ~ SET binlog_row_image = MINIMAL; UPDATE orders SET cents = 1
          binlog_row_metadata ~ SET GLOBAL binlog_row_metadata = MINIMAL; UPDATE orders SET cents = 1; SET GLOBAL binlog_row_metadata = FULL
          binlog_row_value_options ~ UPDATE orders SET note = JSON_ARRAY(1, REPEAT('x', 99)); SET binlog_row_value_options = PARTIAL_JSON; UPDATE orders SET note = JSON_SET(note, '$[0]', 2)
          XA PREPARE ~ XA START 'x'; DELETE FROM orders; XA END 'x'; XA PREPARE 'x'; XA ROLLBACK 'x'
          """)
  void stopsAt(String expectedCause, String script) throws Exception {
    server.executeSql(OTHER_TABLES);
    Follower follower = followOrders(RANGES);
    server.executeSql(script);
    follower.assertStreamStops(expectedCause);
  }

  @Test
  void stopsAtIncidentUntilNextCopy() throws Exception {
    server.executeSql(OTHER_TABLES);
    Follower follower = followOrders("");
    server.executeSql(
        "SET GLOBAL max_binlog_stmt_cache_size = 4096, GLOBAL binlog_stmt_cache_size = 4096");
    assertThatThrownBy(
            () -> server.executeSql("INSERT INTO audit SELECT REPEAT('x', 60000) FROM orders"))
        .isInstanceOf(ServerException.class);
    server.executeSql("SET GLOBAL max_binlog_stmt_cache_size = DEFAULT");
    follower.assertStreamStops("incident");
    follower.copyTable();
    server.executeSql("DELETE FROM orders WHERE id < 3");
    assertThat(follower.assertStreamEqualsCopy()).containsExactly("3|30");
  }

  @Test
  void followsPolicyForDroppedPartition() throws Exception {
    Follower follower = followOrders(RANGES);
    server.executeSql("ALTER TABLE orders DROP PARTITION p0; DELETE FROM orders WHERE id = 2");
    follower.partitionPolicy = DroppedPartitionPolicy.RESYNC;
    assertThatThrownBy(follower::catchUp).isInstanceOf(CopyRequiredException.class);
    follower.partitionPolicy = DroppedPartitionPolicy.KEEP;
    follower.catchUp();
    assertThat(follower.listRows()).containsExactly("1|10", "3|30");
  }

  @Test
  void copiesAgainIfXaTransactionFromBeforeCopyCommits() throws Exception {
    Follower follower = followOrders("");
    server.executeSql("XA START 'x'; DELETE FROM orders; XA END 'x'; XA PREPARE 'x'");
    assertThat(follower.copyTable().listRows()).hasSize(3);
    server.executeSql("XA COMMIT 'x'");
    assertThatThrownBy(follower::catchUp).isInstanceOf(CopyRequiredException.class);
    assertThat(follower.copyTable().assertStreamEqualsCopy()).isEmpty();
  }

  @Test
  void remembersHarmlessXaTransactionAcrossConnections() throws Exception {
    server.executeSql(OTHER_TABLES);
    Follower follower = followOrders("");
    server.executeSql(
        "XA START 'y'; INSERT INTO other (id) VALUES (1); XA END 'y'; XA PREPARE 'y'; DELETE FROM"
            + " orders WHERE id = 1");
    follower.catchUp();
    server.executeSql("XA COMMIT 'y'; DELETE FROM orders WHERE id = 2");
    assertThat(follower.assertStreamEqualsCopy()).containsExactly("3|30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET sql_mode = ''; ALTER TABLE orders COMMENT 'x', MODIFY cents DECIMAL(1,0)",
        "SET sql_mode = 'NO_BACKSLASH_ESCAPES'; ALTER TABLE orders COMMENT '\\', MODIFY cents INT",
        "ALTER TABLE orders MODIFY id INT",
        "ALTER TABLE orders CHANGE COLUMN cents `CENTS` INT",
        "ALTER TABLE orders CONVERT TO CHARACTER SET latin1",
        "ALTER TABLE orders COMMENT 'x', CONVERT TO CHARACTER SET latin1",
        "SET sql_mode = 'NO_BACKSLASH_ESCAPES'; PREPARE s FROM 'ALTER TABLE orders COMMENT ''\\'',"
            + " DROP cents, ADD cents INT'; SET sql_mode = ''; EXECUTE s",
      })
  void copiesAgainAfter(String script) throws Exception {
    Follower follower = followOrders("");
    server.executeSql(script);
    assertCopyRepairs(follower, "SELECT id, cents FROM shop.orders");
  }

  @Test
  void copiesAgainIfCharacterSetChangedAfterPrepare() throws Exception {
    server.executeSql("CREATE TABLE café (%s); INSERT INTO café VALUES (1, 1)".formatted(COLUMNS));
    Follower follower = new Follower(server, "café", COLUMNS).copyTable();
    server.executeSql("PREPARE s FROM 'TRUNCATE café'; SET NAMES latin1; EXECUTE s");
    assertCopyRepairs(follower, "SELECT id, cents FROM shop.café");
  }

  @ParameterizedTest
  @CsvSource({
    "cp1251, заказы, latin1",
    "koi8r, заказы, cp1251",
    "gbk, 订单, latin1",
    "sjis, 表, latin1",
    "ujis, 注文, latin1",
    "eucjpms, 注文, latin1",
    "gb18030, 订单, latin1",
    "swe7, räkning, utf8mb4"
  })
  void copiesAgainAfterDdlThatWasPreparedInAnyCharacterSet(
      String preparedSet, String name, String executedSet) throws Exception {
    server.executeSql(
        "CREATE TABLE %1$s (%2$s); INSERT INTO %1$s VALUES (1, 1)".formatted(name, COLUMNS));
    Follower follower = new Follower(server, name, COLUMNS).copyTable();
    server.executeSql(
        """
        SET @name = '%s'; SET NAMES %s; SET @s = CONCAT('TRUNCATE `', @name, '`');
        PREPARE s FROM @s; SET NAMES %s; EXECUTE s\
        """
            .formatted(name, preparedSet, executedSet));
    assertCopyRepairs(follower, "SELECT id, cents FROM shop." + name);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD CHECK (id > 0)",
        "ALTER TABLE t PARTITION BY HASH (id)",
        "ALTER TABLE t MODIFY placed_at DATETIME",
        "ALTER TABLE t ALGORITHM = INPLACE, ALGORITHM = COPY, FORCE",
        "CREATE UNIQUE INDEX j ON shop.t (placed_at) ALGORITHM = COPY",
        "DROP INDEX i ON t ALGORITHM COPY",
        "SET old_alter_table = ON; OPTIMIZE TABLE other, t",
      })
  void copiesAgainIfRebuildRecomputesGeneratedColumn(String script) throws Exception {
    Follower follower = followLocalDays();
    server.executeSql(script);
    assertCopyRepairs(follower, "SELECT id, day FROM shop.t");
    assertThat(follower.listRows()).containsExactly("1|2027-01-01");
  }

  @Test
  void keepsGeneratedColumnThroughDdlInPlace() throws Exception {
    Follower follower = followLocalDays();
    server.executeSql(
        """
        ALTER TABLE t ADD n INT, ALGORITHM = INSTANT; ALTER TABLE t FORCE, ALGORITHM = INPLACE;
        CREATE INDEX j ON t (n) ALGORITHM INPLACE; CREATE INDEX j ON other (cents); OPTIMIZE TABLE other\
        """);
    assertThat(follower.assertStreamEqualsCopy()).containsExactly("1|2027-01-02");
  }

  @Test
  void copiesAgainIfRebuildZeroesInvalidDate() throws Exception {
    server.executeSql(
        """
        SET sql_mode = 'ALLOW_INVALID_DATES'; CREATE TABLE t (id INT PRIMARY KEY, day DATE);
        INSERT INTO t VALUES (1, '2027-02-31')\
        """);
    Follower follower =
        new Follower(server, "t", "id BIGINT NOT NULL PRIMARY KEY, day VARCHAR").copyTable();
    server.executeSql("SET sql_mode = 'NO_ZERO_DATE'; ALTER TABLE t ADD CHECK (id > 0)");
    assertCopyRepairs(follower, "SELECT id, day FROM shop.t");
    assertThat(follower.listRows()).containsExactly("1|0000-00-00");
  }

  /** MySQL logs the undone DELETE exactly like a committed one, so its own replicas differ too. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          function shop.f ~ CREATE FUNCTION f() RETURNS INT DETERMINISTIC BEGIN CREATE TEMPORARY TABLE x (n INT);RETURN 1;END ~ DO 1
          function shop.f ~ CREATE FUNCTION f() RETURNS INT DETERMINISTIC BEGIN DROP /*!50000 TEMPORARY */ TABLE IF EXISTS x;RETURN 1;END ~ DO 1
          trigger shop.t ~ CREATE TRIGGER t AFTER DELETE ON orders FOR EACH ROW CREATE TEMPORARY TABLE x (n INT) ~ CREATE FUNCTION f() RETURNS INT DETERMINISTIC RETURN 1
          function shop.f ~ CREATE PROCEDURE q() create temporary table x (n INT) ~ CREATE PROCEDURE p() CALL Q; CREATE FUNCTION f() RETURNS INT DETERMINISTIC BEGIN CALL /* c */ `shop` . `P`();RETURN 1;END
          """)
  void refusesProgramWhoseFailedStatementStaysInBinlog(
      String expectedProgram, String laterScript, String earlierScript) throws Exception {
    server.executeSql(earlierScript);
    Follower follower = followOrders("");
    server.executeSql(
        laterScript
            + "; CREATE FUNCTION fail() RETURNS INT DETERMINISTIC BEGIN DELETE FROM orders WHERE id"
            + " = 1;INSERT INTO orders (id) VALUES (f() + 1);RETURN 1;END");
    try (MySqlConnection connection = server.openAdminConnection()) {
      connection.executeSql("BEGIN");
      connection.executeSql("UPDATE shop.orders SET cents = 7");
      assertThatThrownBy(() -> connection.executeSql("SELECT shop.fail()"))
          .hasMessageContaining("Duplicate entry");
      connection.executeSql("COMMIT");
    }

    assertThatThrownBy(() -> follower.streamUntil(_ -> follower.listRows().contains("2|7")))
        .as("rows %s", follower.listRows())
        .isInstanceOf(CopyRequiredException.class);
    assertThat(follower.listRows()).containsExactly("1|10", "2|20", "3|30");
    assertThatThrownBy(follower::copyTable)
        .isInstanceOf(SourceStoppedException.class)
        .hasMessageContainingAll(expectedProgram, "temporary table");
  }

  /** The event of one row exceeds a packet, and so does the compressed transaction. */
  @ParameterizedTest
  @ValueSource(strings = {"OFF", "ON"})
  void followsLargeTransactionWithSavepoints(String compression) throws Exception {
    server.executeSql(OTHER_TABLES + "; CREATE TABLE t (%s, data LONGBLOB)".formatted(COLUMNS));
    Follower follower = new Follower(server, "t", COLUMNS).copyTable();
    String insert =
        """
        INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
          SELECT i + %d, i, IF(i = 1, REPEAT('x', 17000000), CONCAT(%s)) FROM n\
        """;
    String randomBytes = "RANDOM_BYTES(1024),".repeat(20) + "''";
    server.executeSql(
        String.join(
            "; ",
            "SET binlog_transaction_compression = " + compression,
            "BEGIN; INSERT INTO t VALUES (0, 0, ''); SAVEPOINT a",
            insert.formatted(0, randomBytes),
            "SAVEPOINT b; CREATE TEMPORARY TABLE x (n INT)",
            insert.formatted(1000, "''"),
            "ROLLBACK TO b; DELETE FROM t WHERE id = 2; COMMIT"));
    assertThat(follower.assertStreamEqualsCopy()).hasSize(900);
  }

  /** The stored day is that of a session whose time zone is ahead of the server's. */
  private Follower followLocalDays() throws Exception {
    server.executeSql(
        """
        %s; CREATE TABLE t (id INT PRIMARY KEY, placed_at TIMESTAMP, day DATE AS (DATE(placed_at)) STORED, INDEX i (day));
        SET time_zone = '+09:00'; INSERT INTO t (id, placed_at) VALUES (1, '2027-01-02 01:00')\
        """
            .formatted(OTHER_TABLES));
    return new Follower(server, "t", "id BIGINT NOT NULL PRIMARY KEY, day DATE").copyTable();
  }

  private void assertCopyRepairs(Follower follower, String query) throws Exception {
    assertThatThrownBy(follower::catchUp).isInstanceOf(CopyRequiredException.class);
    assertThat(follower.copyTable().assertStreamEqualsCopy()).isEqualTo(server.queryRows(query));
  }
}
