package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.base.Splitter;
import io.snaproll.acceptance.source.PostgresFixture.Table;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * DDL on a source's table. The statements of a case are one transaction, so the node sees only
 * their result, as it does when it was down meanwhile.
 */
@Order(2)
@Execution(ExecutionMode.CONCURRENT)
final class PostgresCatalogTest {
  private static final String LAKE_COLUMNS =
      "id BIGINT NOT NULL PRIMARY KEY, amount BIGINT, status VARCHAR";
  private static final String PARTITIONED_TABLE =
      """
      CREATE TYPE @_status AS ENUM ('open', 'paid');
      CREATE TABLE @ (id bigint PRIMARY KEY, amount integer, status @_status, extra integer)
        PARTITION BY RANGE (id);
      CREATE TABLE @_a PARTITION OF @ FOR VALUES FROM (0) TO (100);
      CREATE TABLE @_b PARTITION OF @ FOR VALUES FROM (100) TO (200);
      INSERT INTO @ SELECT id, 10, 'open', 7 FROM generate_series(90, 109) id
      """;
  private static final String LAST_INSERT = "; INSERT INTO @ (id, amount) VALUES (150, 1)";
  private static final String ATTACH_FILLED_TABLE =
      """
      CREATE TABLE @_c (LIKE @ INCLUDING ALL);
      INSERT INTO @_c SELECT id, 10 FROM generate_series(200, 204) id;
      ALTER TABLE @ ATTACH PARTITION @_c FOR VALUES FROM (200) TO (300)
      """;
  private static final String UPDATE_UNDER_SWAPPED_NAME =
      "ALTER TABLE @ RENAME c TO old; ALTER TABLE @ RENAME x TO c; UPDATE @ SET old = 5;";
  private static final String RESTORE_NAMES =
      "ALTER TABLE @ RENAME c TO x; ALTER TABLE @ RENAME old TO c";

  @AutoClose private static PostgresFixture fixture;
  @AutoClose private Table table;

  @BeforeAll
  static void startFixture() throws IOException {
    fixture = new PostgresFixture("postgres-catalog", "-Xmx2g");
  }

  /** {@code NAME} is the table's unqualified name, and {@code SLOT} that of the publication. */
  static List<Arguments> listUnloggedChanges() {
    return List.of(
        arguments("TRUNCATE @_a", "@_a was truncated"),
        arguments("TRUNCATE @", "was truncated"),
        arguments("ALTER TABLE @ ALTER status TYPE text USING 'other'", "another type"),
        arguments("DROP TABLE @_a; ALTER TABLE @ ALTER amount TYPE bigint", "dropped_partitions"),
        arguments("ALTER TABLE @ ALTER amount TYPE integer USING amount * 100", "rewritten"),
        arguments("ALTER TABLE @ DROP amount; ALTER TABLE @ ADD amount integer", "was dropped"),
        arguments(
            "ALTER TABLE @ RENAME amount TO old; ALTER TABLE @ RENAME extra TO amount", "renamed"),
        arguments(
            """
            ALTER TABLE @ RENAME amount TO old; ALTER TABLE @ RENAME extra TO amount;
            UPDATE @ SET status = 'paid';
            ALTER TABLE @ RENAME amount TO extra; ALTER TABLE @ RENAME old TO amount
            """,
            "renamed"),
        arguments("ALTER TYPE @_status RENAME VALUE 'open' TO 'new'", "enum label"),
        arguments(
            """
            ALTER TYPE @_status RENAME VALUE 'paid' TO 'sent'; UPDATE @ SET status = 'sent';
            ALTER TYPE @_status RENAME VALUE 'sent' TO 'paid'
            """,
            "enum label"),
        arguments("DROP TABLE @_a", "dropped_partitions"),
        arguments("ALTER TABLE @ DETACH PARTITION @_a", "dropped_partitions"),
        arguments(
            """
            ALTER TABLE @ DETACH PARTITION @_a; UPDATE @_a SET amount = 0;
            ALTER TABLE @ ATTACH PARTITION @_a FOR VALUES FROM (0) TO (100)
            """,
            "attached again"),
        arguments(
            """
            ALTER PUBLICATION SLOT DROP TABLE @; UPDATE @ SET amount = 0;
            ALTER PUBLICATION SLOT ADD TABLE @
            """,
            "publication"),
        arguments(
            """
            ALTER PUBLICATION SLOT SET (publish = 'insert'); UPDATE @ SET amount = 0;
            ALTER PUBLICATION SLOT SET (publish = 'insert, update, delete, truncate')
            """,
            "publication"),
        arguments(
            """
            ALTER PUBLICATION SLOT_guard DROP TABLE @_a; ALTER TABLE @_a SET UNLOGGED;
            UPDATE @_a SET amount = 0; ALTER TABLE @_a SET LOGGED
            """,
            "@_a"),
        arguments(
            """
            ALTER TABLE @_a ALTER extra SET NOT NULL; UPDATE @_a SET extra = id;
            CREATE UNIQUE INDEX NAME_extra ON @_a (extra);
            ALTER TABLE @_a REPLICA IDENTITY USING INDEX NAME_extra; UPDATE @_a SET id = id - 50;
            ALTER TABLE @_a REPLICA IDENTITY DEFAULT
            """,
            "REPLICA IDENTITY FULL"),
        arguments(
            "ALTER TABLE @ RENAME TO NAME_old; CREATE TABLE @ (LIKE @_old INCLUDING ALL)",
            "replaced"),
        arguments(
            "TRUNCATE @_a;"
                + ATTACH_FILLED_TABLE
                + "; ALTER TABLE @ ALTER amount TYPE integer USING amount * 100",
            "@"));
  }

  @ParameterizedTest
  @MethodSource("listUnloggedChanges")
  void stopsBeforeChangeThatTheLogLacks(String sql, String expectedError) {
    createSource("");
    List<String> earlierRows = table.readLakeRows();
    table.executeSql(
        sql.replaceAll("\\bNAME", table.name).replace("SLOT", table.fetchSlotName()) + LAST_INSERT);

    table.assertStops(expectedError);
    assertThat(table.readLakeRows()).isEqualTo(earlierRows);
    waitUntil("the stopped source has no slot", () -> table.fetchSlotName().isEmpty());

    fixture.cluster.resync(table.name);
    table.executeSql("UPDATE @ SET amount = 2 WHERE id = 150");
    table.waitUntilEqual();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @ ADD note text DEFAULT 'none', ADD token uuid DEFAULT gen_random_uuid()",
        "ALTER TABLE @ DROP extra; UPDATE @ SET amount = 3",
        "ALTER TABLE @ ALTER extra TYPE text; ALTER TABLE @ RENAME extra TO other",
        "ALTER TABLE @ ALTER amount SET DEFAULT 5, ALTER amount SET NOT NULL; ANALYZE @",
        "VACUUM FULL @",
        "ALTER TABLE @ ALTER amount SET DEFAULT 5; CLUSTER @_a USING NAME_a_pkey",
        "REINDEX TABLE CONCURRENTLY @",
        "ALTER TYPE @_status ADD VALUE 'sent' BEFORE 'paid'",
        "ALTER TABLE @_b REPLICA IDENTITY FULL",
        "ALTER TABLE @ ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "CREATE TABLE @_c PARTITION OF @ FOR VALUES FROM (200) TO (300); INSERT INTO @ VALUES"
            + " (200)",
        ATTACH_FILLED_TABLE,
        ATTACH_FILLED_TABLE + "; UPDATE @ SET id = id + 110 WHERE id = 100; TRUNCATE @_c",
        """
        CREATE TABLE @_c (extra integer, status @_status, amount integer, id bigint NOT NULL)
          PARTITION BY HASH (id);
        CREATE TABLE @_d PARTITION OF @_c FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        INSERT INTO @_c VALUES (1, 'paid', 2, 250);
        ALTER TABLE @ ATTACH PARTITION @_c DEFAULT
        """
      })
  void continuesWithoutCopyAfterRoutineChange(String sql) {
    createSource("");
    String slotName = table.fetchSlotName();
    table.executeSql(sql.replace("NAME_", table.name + "_"));
    table.executeSql("UPDATE @ SET amount = amount + 1" + LAST_INSERT);
    table.waitUntilEqual();
    table.executeSql("UPDATE @ SET amount = amount + 1");
    table.waitUntilEqual();
    assertThat(table.fetchSlotName()).isEqualTo(slotName);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @ ALTER c TYPE bigint; UPDATE @ SET c = 5000000000",
        "UPDATE @ SET c = 3; ALTER TABLE @ ALTER c TYPE bigint USING c * 100",
        "ALTER TABLE @ ALTER c TYPE numeric(18)",
        "ALTER TABLE @ ALTER id TYPE numeric; UPDATE @ SET id = 5000000000"
      })
  void copiesAgainAfterNumberIsWidened(String sql) {
    createSourceWithColumns("c integer, x integer");
    table.executeSql(sql + "; INSERT INTO @ VALUES (2, 2, 2)");
    table.waitUntilEqual();
  }

  @Test
  void followsTheDatabaseAfterTheLakeWidensAndDropsColumns() {
    table =
        fixture.createTable(
            "CREATE TABLE @ (id bigint PRIMARY KEY, note text NOT NULL, c bigint);"
                + " INSERT INTO @ VALUES (1, 'a', 1)");
    SourceCluster cluster = fixture.cluster;
    table.createSource("id BIGINT PRIMARY KEY, note TEXT NOT NULL, c INT NOT NULL");
    cluster
        .changeSchema(
            """
            DROP MATERIALIZED VIEW %1$s_rows;
            ALTER TABLE %1$s DROP note, ALTER c TYPE BIGINT, ALTER c DROP NOT NULL;
            CREATE MATERIALIZED VIEW %1$s_rows AS SELECT id, c, COUNT(*) AS n FROM %1$s GROUP BY 1, 2
            """
                .formatted(table.name))
        .requireStatus(200);
    String query = table.expandNames("SELECT id, c FROM @");
    cluster.waitUntilEqual(table.name, query);

    table.executeSql("ALTER TABLE @ DROP note; INSERT INTO @ VALUES (2, 5000000000), (3, NULL)");
    cluster.waitUntilEqual(table.name, query);
  }

  @Test
  void copiesAgainWhenTheLakeAddsColumn() {
    createSource("");
    fixture
        .cluster
        .changeSchema(
            """
            ALTER TABLE %1$s ADD COLUMN extra BIGINT; ALTER TABLE %1$s ADD COLUMN later BIGINT;
            CREATE MATERIALIZED VIEW %1$s_new_rows AS
              SELECT id, extra, later, COUNT(*) AS row_count FROM %1$s GROUP BY id, extra, later
            """
                .formatted(table.name))
        .requireStatus(200);
    for (String later : List.of("NULL", "later")) {
      fixture.cluster.waitUnlessStopped(
          table.name,
          () -> fixture.cluster.readRows(table.name + "_new"),
          () ->
              Optional.of(
                  fixture.database.queryRows(
                      table.expandNames("SELECT id, extra, " + later + " FROM @"))));
      table.executeSql("ALTER TABLE @ ADD IF NOT EXISTS later integer DEFAULT 4");
    }
  }

  @Test
  void keepsRowsOfDetachedPartitionIfDeclared() {
    createSource(" WITH (dropped_partitions = 'keep')");
    table.executeSql(
        "CREATE TABLE @_expected AS SELECT id, 5 AS amount, status FROM @;"
            + " UPDATE @ SET amount = 5; ALTER TABLE @ DETACH PARTITION @_a; DELETE FROM @_a");
    table.executeSql(
        ATTACH_FILLED_TABLE + "; INSERT INTO @_expected SELECT id, amount, status FROM @_c");
    table.waitForRows(fixture.database.queryRows(table.expandNames("TABLE @_expected")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ATTACH_FILLED_TABLE + "; ALTER TABLE @ DETACH PARTITION @_c",
        "SET LOCAL session_replication_role = replica; SAVEPOINT nested;"
            + ATTACH_FILLED_TABLE
            + "; DROP TABLE @_c",
        """
        CREATE TABLE @_c PARTITION OF @ DEFAULT PARTITION BY RANGE (id);
        CREATE TABLE @_d (LIKE @ INCLUDING ALL); INSERT INTO @_d VALUES (200);
        SET LOCAL ROLE shop_owner; ALTER TABLE @_c ATTACH PARTITION @_d DEFAULT; DROP TABLE @_d
        """,
        """
        ALTER TABLE @ DETACH PARTITION @_a; UPDATE @_a SET amount = 0;
        ALTER TABLE @ ATTACH PARTITION @_a DEFAULT; ALTER TABLE @ DETACH PARTITION @_a
        """,
        """
        CREATE UNLOGGED TABLE @_c PARTITION OF @ DEFAULT; INSERT INTO @ VALUES (200);
        DROP TABLE @_c
        """,
        """
        CREATE TABLE @_c PARTITION OF @ DEFAULT; ALTER TABLE @_c SET UNLOGGED;
        INSERT INTO @ VALUES (200); ALTER TABLE @ DETACH PARTITION @_c
        """,
        """
        CREATE SCHEMA scratch CREATE UNLOGGED TABLE c PARTITION OF @ DEFAULT;
        INSERT INTO @ VALUES (200); DROP SCHEMA scratch CASCADE
        """
      })
  void stopsWhenPartitionWasAttachedAndDetachedBetweenTwoChecks(String sql) {
    createSource(" WITH (dropped_partitions = 'keep')");
    List<String> earlierRows = table.readLakeRows();
    table.executeSql("BEGIN;" + sql + LAST_INSERT + "; COMMIT");
    table.assertStops("removed before its rows were copied");
    assertThat(table.readLakeRows()).isEqualTo(earlierRows);
  }

  @Test
  void copiesAgainAfterAttachAndDetachIfDeclared() {
    createSource(" WITH (dropped_partitions = 'resync')");
    String slotName = table.fetchSlotName();
    table.executeSql(ATTACH_FILLED_TABLE + "; ALTER TABLE @ DETACH PARTITION @_c" + LAST_INSERT);
    table.waitUntilEqual();
    assertThat(table.fetchSlotName()).isNotEqualTo(slotName);
  }

  /** A slash ends a transaction. An open DDL holds the node's check back until after the last. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        ALTER TYPE @_status ADD VALUE 'c' / INSERT INTO @ VALUES (1, 1, 'c') /
        ALTER TYPE @_status RENAME VALUE 'c' TO 'd' / ALTER TYPE @_status ADD VALUE 'c'
        """,
        """
        ALTER TYPE @_status ADD VALUE 'c' / INSERT INTO @ VALUES (1, 1, 'c');
        ALTER TYPE @_status RENAME VALUE 'c' TO 'd'; ALTER TYPE @_status ADD VALUE 'c'
        """
      })
  void copiesAgainWhenLabelWasRenamedAndItsNameReused(String transactions) throws SQLException {
    createSource("");
    try (Connection connection = fixture.database.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute(
          "ALTER PUBLICATION %s SET (publish = 'insert')".formatted(table.fetchSlotName()));
      Splitter.on('/').split(transactions).forEach(table::executeSql);
      connection.rollback();
    }
    table.waitUntilEqual();
  }

  @Test
  void usesNewLabelsWithoutCopyOnceItHasSeenThem() {
    createSource("");
    String slotName = table.fetchSlotName();
    table.executeSql(
        "ALTER TYPE @_status ADD VALUE 'c'; ALTER TYPE @_status ADD VALUE 'd'" + LAST_INSERT);
    table.waitUntilEqual();
    table.executeSql("INSERT INTO @ VALUES (1, 1, 'c'), (2, 1, 'd')");
    table.waitUntilEqual();
    assertThat(table.fetchSlotName()).isEqualTo(slotName);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "RENAME c TO old; ALTER TABLE @ RENAME x TO c|RENAME c TO x; ALTER TABLE @ RENAME old TO"
            + " c|renamed",
        "ALTER c TYPE oid|ALTER c TYPE integer|another type"
      })
  void stopsAfterColumnChangeThatWasUndone(String change, String undo, String expectedError) {
    table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY, dropped integer, c integer, x integer);
            INSERT INTO @ VALUES (1, 0, -1, 7); ALTER TABLE @ DROP dropped
            """);
    table.createSource("id BIGINT NOT NULL PRIMARY KEY, c BIGINT");
    // Other tests' transactions may have been older than the DROP when the slot was created.
    String ageSql =
        """
        SELECT age(a.xmin) > age(catalog_xmin), pg_log_standby_snapshot()
        FROM pg_attribute a, pg_replication_slots
        WHERE attrelid = '@'::regclass AND attisdropped AND slot_name = '%s'
        """
            .formatted(table.fetchSlotName());
    waitUntil("the slot has passed the DROP", () -> table.executeSql(ageSql).equals("t"));
    table.executeSql(
        "ALTER TABLE @ %s; UPDATE @ SET id = 2; ALTER TABLE @ %s".formatted(change, undo));
    table.assertStops(expectedError);
    assertThat(table.readLakeRows()).containsExactly("1,-1");
  }

  /** The index of {@code c} in the log must not be taken for that of its neighbor {@code x}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "g bigint GENERATED ALWAYS AS (id) STORED, x integer, c integer",
        "g bigint GENERATED ALWAYS AS (id) VIRTUAL, c integer, x integer"
      })
  void stopsAfterNameSwapBehindGeneratedColumn(String columns) {
    createSourceWithColumns(columns);
    table.executeSql(UPDATE_UNDER_SWAPPED_NAME + RESTORE_NAMES);
    table.assertStops("renamed");
    assertThat(table.readLakeRows()).containsExactly("1,-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesAgainAfterNameSwapWithDroppedColumn(boolean dropsFirst) {
    createSourceWithColumns(
        dropsFirst ? "d integer, c integer, x integer" : "x integer, c integer");
    table.executeSql(
        dropsFirst
            ? "ALTER TABLE @ DROP d;" + UPDATE_UNDER_SWAPPED_NAME + RESTORE_NAMES
            : UPDATE_UNDER_SWAPPED_NAME + "ALTER TABLE @ DROP c; ALTER TABLE @ RENAME old TO c");
    table.waitUntilEqual();
  }

  /** Without its key, the table has two rows of one id, of which the delete must keep one. */
  @ParameterizedTest
  @ValueSource(strings = {"", "INSERT INTO @ VALUES (1, 99, 99); DELETE FROM @ WHERE c = 99;"})
  void equalsTheTableAfterItsKeyWasDroppedAndAddedAgain(String writesWithoutKey) {
    createSourceWithColumns("c integer, x integer");
    table.executeSql(
        """
        ALTER TABLE @ REPLICA IDENTITY FULL; ALTER TABLE @ DROP CONSTRAINT %s_pkey; %s
        ALTER TABLE @ ADD PRIMARY KEY (id); INSERT INTO @ VALUES (2, 2, 2)
        """
            .formatted(table.name, writesWithoutKey));
    table.waitUntilEqual();
    assertThat(table.readLakeRows()).containsExactly("1,-1", "2,2");
  }

  private void createSourceWithColumns(String columns) {
    table =
        fixture.createTable(
            "CREATE TABLE @ (id bigint PRIMARY KEY, %s); INSERT INTO @ (id, c, x) VALUES (1, -1, 7)"
                .formatted(columns));
    table.createSource("id BIGINT NOT NULL PRIMARY KEY, c BIGINT");
  }

  @ParameterizedTest
  @CsvSource({
    "'', @_a moved between two mapped tables",
    "ALTER TABLE @_archive DETACH PARTITION @_a, removed before its rows were copied"
  })
  void stopsWhenKeptPartitionMovesToAnotherMappedTable(String lastSql, String expectedError) {
    table =
        fixture.createTable(
            PARTITIONED_TABLE
                + "; CREATE TABLE @_archive (LIKE @ INCLUDING ALL) PARTITION BY RANGE (id)");
    String archiveName = table.name + "_archive";
    table.declareSource(
        SourceCluster.formatTable(table.name, LAKE_COLUMNS)
            + SourceCluster.formatTable(archiveName, LAKE_COLUMNS)
            + fixture.cluster.formatSource(table.name, table.name, archiveName)
            + " WITH (dropped_partitions = 'keep')");
    fixture.cluster.waitUntilStreaming(table.name);
    table.executeSql(
        """
        ALTER TABLE @ DETACH PARTITION @_a;
        ALTER TABLE @_archive ATTACH PARTITION @_a FOR VALUES FROM (0) TO (100);
        """
            + lastSql);
    table.assertStops(expectedError);
  }

  @Test
  void deletesRowsOfDroppedPartitionIfDeclared() {
    createSource(" WITH (dropped_partitions = 'resync')");
    table.executeSql("DROP TABLE @_a" + LAST_INSERT);
    table.waitUntilEqual();
  }

  /** Each transaction keeps the total, also those that attach rows or move them to a partition. */
  @Test
  void everySnapshotHasNewPartitionsWhole() {
    createSource("");
    table.executeSql("CREATE TABLE @_default PARTITION OF @ DEFAULT");
    long firstSnapshotId = fixture.cluster.fetchSnapshotId();
    String slotName = table.fetchSlotName();
    AtomicBoolean isDone = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (!isDone.get()) {
                table.executeSql(
                    """
                    SELECT pg_advisory_xact_lock(1);
                    UPDATE @ SET amount = amount + 1 WHERE id = (SELECT max(id) FROM @);
                    UPDATE @ SET amount = amount - 1 WHERE id = 90
                    """);
              }
            });
    for (int firstId = 200; firstId < 600; firstId += 100) {
      table.executeSql("INSERT INTO @ VALUES (%1$d, 3), (%1$d + 1, -3)".formatted(firstId));
      table.executeSql(
          """
          SELECT pg_advisory_xact_lock(1);
          CREATE TABLE @_%1$d (LIKE @ INCLUDING ALL);
          WITH moved AS (DELETE FROM @_default RETURNING *) INSERT INTO @_%1$d TABLE moved;
          INSERT INTO @_%1$d VALUES (%1$d + 2, 1000); UPDATE @ SET amount = amount - 1000 WHERE id = 91;
          ALTER TABLE @ ATTACH PARTITION @_%1$d FOR VALUES FROM (%1$d) TO (%1$d + 100)
          """
              .formatted(firstId));
      int rowCount = Integer.parseInt(table.executeSql("SELECT count(*) FROM @"));
      fixture.cluster.waitUnlessStopped(
          table.name, () -> table.readLakeRows().size(), () -> rowCount);
    }
    isDone.set(true);
    writer.join();
    table.waitUntilEqual();

    assertThat(table.fetchSlotName()).isEqualTo(slotName);
    for (long id = fixture.cluster.fetchSnapshotId(); id >= firstSnapshotId; id--) {
      List<String> rows = fixture.cluster.readRows(table.name, id).orElseThrow();
      assertThat(rows.stream().mapToLong(row -> Long.parseLong(row.split(",", -1)[1])).sum())
          .as("total at snapshot=%d", id)
          .isEqualTo(200);
    }
  }

  @Test
  void continuesAfterDdlIsRolledBack() throws SQLException {
    createSource("");
    try (Connection connection = fixture.database.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute(
          table.expandNames("TRUNCATE @; ALTER TYPE @_status RENAME VALUE 'open' TO 'new'"));
      connection.rollback();
    }
    table.executeSql(LAST_INSERT);
    table.waitUntilEqual();
  }

  private void createSource(String options) {
    table = fixture.createTable(PARTITIONED_TABLE);
    table.declareSource(LAKE_COLUMNS, options);
    fixture.cluster.waitUntilStreaming(table.name);
    table.waitUntilEqual();
  }

  @Test
  void dropsItsResourcesWithTheSource() {
    createSource("");
    String slotName = table.fetchSlotName();
    table.close();
    String query =
        """
        SELECT pubname FROM pg_publication WHERE pubname IN ('%1$s', '%1$s_guard')
        UNION SELECT slot_name FROM pg_replication_slots WHERE slot_name = '%1$s'
        """
            .formatted(slotName);
    waitUntil("the source's resources are gone", () -> table.executeSql(query).isEmpty());
  }
}
