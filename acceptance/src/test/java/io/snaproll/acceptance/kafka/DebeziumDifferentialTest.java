package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static io.snaproll.acceptance.kafka.SourceWorkload.COLUMNS;
import static io.snaproll.acceptance.kafka.SourceWorkload.TABLES;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Sets;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.source.MySqlDatabase;
import io.snaproll.acceptance.source.PostgresDatabase;
import io.snaproll.acceptance.source.SourceDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Replicates real databases through Debezium, configured by the examples, and compares the lake
 * with the topics and the source after each fault. {@code -Ddebezium.rounds} repeats the faults
 * other than the failover, and {@code -Ddebezium.seed} selects their order and the transactions. An
 * even seed uses no schemas, and a compressed binlog.
 */
class DebeziumDifferentialTest {
  private static final int ROUND_COUNT = Integer.getInteger("debezium.rounds", 1);
  private static final long SEED = Long.getLong("debezium.seed", 1);
  private static final int PAGE_ID_COUNT = 1_000;
  private static final int COMMITS_AROUND_FAULT = 150;
  private static final long VERSION_BASE_STEP = 1L << 44;
  private static final int LOST_RESPONSE_COUNT = 30;

  private enum Fault {
    CONNECTOR_CRASH,
    NODE_PAUSE,
    NODE_CRASH,
    INCREMENTAL_SNAPSHOT,
    BLOCKING_SNAPSHOT,
    FAILOVER
  }

  @AutoClose private static KafkaBroker broker;
  @AutoClose private static ConnectWorker worker;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final AtomicLong commitCount = new AtomicLong();
  private final Map<String, String> connectorOverrides = new HashMap<>();
  private List<String> lakeTables = TABLES;
  private boolean usesOffsetVersions = true;
  private String topicPrefix = "";
  private int connectorRestartCount;
  @TempDir private Path directory;
  @AutoClose private SourceDatabase database;
  @AutoClose private Cluster cluster;

  @BeforeAll
  static void startKafka() throws IOException {
    assumeTrue(
        SourceDatabase.isInstalled("initdb", "(PostgreSQL) 18")
            && SourceDatabase.isInstalled("mysqld", "Ver 9"),
        "PostgreSQL 18 and MySQL 9 must be on the PATH");
    broker = new KafkaBroker(null, true);
    worker = new ConnectWorker(broker);
  }

  @AfterEach
  void deleteConnectors() {
    worker.deleteConnectors();
  }

  @Test
  void lakeEqualsPostgres() throws IOException {
    database = new PostgresDatabase();
    replicateThroughFaults();
  }

  @Test
  void lakeEqualsMySql() throws IOException {
    database = new MySqlDatabase();
    replicateThroughFaults();
  }

  @Test
  void lakeEqualsMySqlAfterLostResponsesAndAPausedWorker() throws IOException {
    String name = "resent";
    database = new MySqlDatabase();
    lakeTables = List.of("payments");
    try (ProduceProxy proxy = broker.startProxy()) {
      connectorOverrides.put("producer.override.bootstrap.servers", proxy.getAddress());
      connectorOverrides.put("producer.override.security.protocol", "PLAINTEXT");
      connectorOverrides.put("schema.history.internal.kafka.topic", name + "-schema-history");
      startReplication(name);
      worker.waitForStreamingOffset(name);

      try (SourceWorkload _ = new SourceWorkload(database, random, commitCount)) {
        requestSnapshot("incremental");
        proxy.dropResponses(LOST_RESPONSE_COUNT);
      }
      assertLakeEqualsSource("lost Produce responses");

      sendStaleReads(proxy);
      try (SourceWorkload workload = new SourceWorkload(database, random, commitCount)) {
        workload.waitForCommits(COMMITS_AROUND_FAULT);
      }
      assertLakeEqualsSource("a paused worker's reads");
      worker.deleteConnectors();
    }
  }

  /** The proxy keeps a request of the paused worker, so that at least its reads arrive late. */
  private void sendStaleReads(ProduceProxy proxy) throws IOException {
    proxy.holdRequests("\"snapshot\":\"incremental\"");
    requestSnapshot("incremental");
    proxy.waitForHeldRequest();
    worker.pauseProcess();
    connectorRestartCount += 2;
    try (ConnectWorker _ = new ConnectWorker(broker)) {
      proxy.stopHoldingRequests();
      database.executeSql("UPDATE shop.payments SET fee_cents = 7");
      assertLakeEqualsSource("the worker's replacement");
      worker.resumeProcess();
      proxy.sendHeldRequests();
      try (SourceWorkload workload = new SourceWorkload(database, random, commitCount)) {
        workload.waitForCommits(COMMITS_AROUND_FAULT);
      }
    } finally {
      // Two tasks with one database.server.id may disconnect each other and fail.
      worker.killProcess();
      worker.startProcess();
    }
  }

  @Test
  void lakeEqualsAPartitionedPostgresTable() throws IOException {
    database = new PostgresDatabase();
    DebeziumSetup.startServers(database);
    lakeTables = List.of("payments");
    database.executeSql(
        """
        CREATE TABLE shop.payments (%s, note TEXT) PARTITION BY LIST (id);
        CREATE TABLE shop.first PARTITION OF shop.payments FOR VALUES IN (1);
        CREATE TABLE shop.other PARTITION OF shop.payments DEFAULT;
        INSERT INTO shop.payments VALUES (1, 1, 1.25, '2027-01-05', '2027-01-06', 5, 'a')
        """
            .formatted(COLUMNS.formatted("TIMESTAMP(6)")));
    // The connector creates its own slot and publication.
    connectorOverrides.put("slot.name", "partitioned");
    connectorOverrides.put("publication.name", "partitioned");
    connectorOverrides.put("table.include.list", "shop.payments");
    broker.createTopic("partitioned.shop.payments", 1, Map.of());
    putConnector("partitioned");
    startCluster("partitioned", lakeTables, formatWorkloadDdl("payments"));
    assertLakeEqualsSource("the initial snapshot");
    database.executeSql("UPDATE shop.payments SET id = 2");
    assertLakeEqualsSource("a move between partitions");
  }

  @Test
  void versionColumnOrdersRowsAndADeleteWithoutItStops() throws IOException {
    database = new PostgresDatabase();
    DebeziumSetup.startServers(database);
    database.executeSql(
        """
        CREATE TABLE shop.counted (id BIGINT PRIMARY KEY, x BIGINT NOT NULL, version BIGINT NOT NULL DEFAULT 1);
        ALTER TABLE shop.counted REPLICA IDENTITY FULL;
        INSERT INTO shop.counted VALUES (1, 10), (2, 20), (3, 30);
        UPDATE shop.counted SET x = x + 1, version = 2 WHERE id > 1;
        DELETE FROM shop.counted WHERE id < 3;
        ALTER TABLE shop.counted REPLICA IDENTITY DEFAULT;
        DELETE FROM shop.counted
        """);
    broker.createTopic("counted.shop.counted", 1, Map.of());
    connectorOverrides.put("snapshot.mode", "no_data");
    putConnector("counted");
    usesOffsetVersions = false;
    startCluster(
        "counted",
        List.of("counted"),
        formatLakeDdl("counted", "id BIGINT PRIMARY KEY, x BIGINT", "id, x"));
    waitUntil(
        "the partition stops",
        () ->
            readStops().stream().anyMatch(line -> line.contains("may lack the value of version")));
    waitUntil(
        "the table has only row 3",
        () -> cluster.getClient(0).queryRollup("counted_rows").getRows().equals("[[3,31,1]]"));
  }

  @Test
  void lossySourceSettingsStopTheirPartitions() throws IOException {
    record Case(String table, String sourceType, String lakeType, String value, String reason) {}
    List<Case> cases =
        List.of(
            new Case("indexed", "BIGINT NOT NULL UNIQUE", "BIGINT", "7", "key column id is '0'"),
            new Case(
                "computed",
                "BIGINT GENERATED ALWAYS AS (id * 2) STORED",
                "BIGINT",
                "DEFAULT",
                "column x is absent"),
            new Case(
                "rounded",
                "DECIMAL(18,2)",
                "DECIMAL(18,2)",
                "1234567890123456.78",
                "decimal.handling.mode"),
            new Case(
                "timed",
                "TIMESTAMP(6)",
                "TIMESTAMPTZ",
                "'2027-01-05 10:15:00.000001'",
                "time.precision.mode"),
            new Case(
                "defaulted", "BIGINT DEFAULT 250", "BIGINT", "NULL", "replace.null.with.default"),
            new Case(
                "toasted",
                "TEXT STORAGE EXTERNAL",
                "VARCHAR",
                "repeat('x', 9000)",
                "omitted the value"));
    database = new PostgresDatabase();
    DebeziumSetup.startServers(database);
    StringBuilder ddl = new StringBuilder();
    for (Case lossy : cases) {
      database.executeSql(
          "CREATE TABLE shop.%s (id BIGINT PRIMARY KEY, x %s)"
              .formatted(lossy.table, lossy.sourceType));
      database.executeSql("INSERT INTO shop.%s VALUES (1, %s)".formatted(lossy.table, lossy.value));
      broker.createTopic("lossy.shop." + lossy.table, 1, Map.of());
      ddl.append(formatLakeDdl(lossy.table, "id BIGINT PRIMARY KEY, x " + lossy.lakeType, "id"));
    }
    database.executeSql(
        "ALTER TABLE shop.indexed REPLICA IDENTITY USING INDEX indexed_x_key; DELETE FROM"
            + " shop.indexed; UPDATE shop.toasted SET id = 1");
    connectorOverrides.putAll(
        Map.of(
            "snapshot.mode",
            "no_data",
            "decimal.handling.mode",
            "double",
            "time.precision.mode",
            "connect",
            "transforms",
            "",
            "value.converter.replace.null.with.default",
            "true"));
    putConnector("lossy");
    startCluster("lossy", cases.stream().map(Case::table).toList(), ddl);
    for (Case lossy : cases) {
      waitUntil(
          "the partition stops: " + lossy,
          () ->
              readStops().stream()
                  .anyMatch(line -> line.contains(lossy.table) && line.contains(lossy.reason)));
    }
    // PostgreSQL would refuse this if the connector had set REPLICA IDENTITY FULL.
    database.executeSql("UPDATE shop.computed SET id = 2");
  }

  private void startReplication(String name) throws IOException {
    DebeziumSetup.startServers(database);
    if (SEED % 2 == 0) {
      connectorOverrides.putAll(DebeziumSetup.enableCompactEncoding(database));
      connectorOverrides.put("key.converter.schemas.enable", "false");
      connectorOverrides.put("value.converter.schemas.enable", "false");
      connectorOverrides.put("value.converter.decimal.format", "NUMERIC");
    }
    DebeziumSetup.createTable(
        database, "signals", "id VARCHAR(64) PRIMARY KEY, type VARCHAR(32), data VARCHAR(2048)");
    StringBuilder ddl = new StringBuilder();
    for (String table : TABLES) {
      DebeziumSetup.createTable(
          database, table, COLUMNS.formatted("TIMESTAMP(6)") + " DEFAULT 250, note TEXT");
      ddl.append(formatWorkloadDdl(table));
    }
    broker.createTopic(name + ".shop.signals", 1, Map.of());
    // PostgreSQL's failover writes logical messages, which the connector sends to this topic.
    broker.createTopic(name + ".message", 1, Map.of());
    broker.createTopic(name + ".shop.payments", 3, Map.of());
    broker.createTopic(
        name + ".shop.compacted",
        2,
        Map.of("cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0"));
    try (SourceWorkload workload = new SourceWorkload(database, random, commitCount)) {
      workload.waitForCommits(COMMITS_AROUND_FAULT);
      putConnector(name);
      startCluster(name, lakeTables, ddl);
      waitUntil("the snapshot begins", () -> readEventCount() > 0);
      workload.waitForCommits(COMMITS_AROUND_FAULT);
    }
    assertLakeEqualsSource("the initial snapshot");
  }

  private void replicateThroughFaults() throws IOException {
    startReplication(database.getName());
    List<Fault> faults = new ArrayList<>();
    for (Fault fault : Fault.values()) {
      faults.addAll(Collections.nCopies(fault == Fault.FAILOVER ? 1 : ROUND_COUNT, fault));
    }
    Collections.shuffle(faults, random);
    for (Fault fault : faults) {
      try (SourceWorkload workload = new SourceWorkload(database, random, commitCount)) {
        workload.waitForCommits(COMMITS_AROUND_FAULT);
        injectFault(fault);
        workload.waitForCommits(COMMITS_AROUND_FAULT);
      }
      assertLakeEqualsSource(fault.name());
    }
    assertThat(cluster.runVerify().exitCode()).isZero();
  }

  private void injectFault(Fault fault) throws IOException {
    switch (fault) {
      case CONNECTOR_CRASH -> {
        connectorRestartCount++;
        worker.killProcess();
        worker.startProcess();
      }
      case NODE_PAUSE -> {
        cluster.getNode(0).pauseProcess();
        long targetCount = commitCount.get() + COMMITS_AROUND_FAULT;
        waitUntil("commitCount=" + targetCount, () -> commitCount.get() >= targetCount);
        cluster.getNode(0).resumeProcess();
      }
      case NODE_CRASH -> {
        cluster.killAllNodes();
        cluster.startAllNodes();
      }
      case INCREMENTAL_SNAPSHOT -> requestSnapshot("incremental");
      case BLOCKING_SNAPSHOT -> requestSnapshot("blocking");
      case FAILOVER -> {
        connectorRestartCount++;
        database.failOver();
        putConnector(database.getName());
      }
    }
  }

  private void requestSnapshot(String type) {
    String tables = lakeTables.stream().map(table -> "\"shop." + table + '"').collect(joining(","));
    database.executeSql(
        "INSERT INTO shop.signals VALUES ('%s', 'execute-snapshot', '%s')"
            .formatted(
                UUID.randomUUID(),
                formatJson("{'type':'%s','data-collections':[%s]}", type, tables)));
  }

  private void putConnector(String name) {
    Map<String, String> settings =
        new HashMap<>(DebeziumSetup.createConnectionSettings(database, broker));
    settings.putAll(
        Map.of(
            "database.hostname", "127.0.0.1",
            "database.port", Integer.toString(database.getActivePort()),
            "database.password", "",
            "topic.prefix", name,
            "table.include.list", "shop\\..*",
            "signal.data.collection", "shop.signals",
            "include.schema.changes", "false",
            "poll.interval.ms", "20"));
    settings.putAll(connectorOverrides);
    worker.putConnector(name, database.getName(), settings);
  }

  private static String formatWorkloadDdl(String table) {
    return formatLakeDdl(
        table,
        COLUMNS.formatted("TIMESTAMPTZ") + ", note VARCHAR",
        "id, seller_id, amount, paid_at, due, fee_cents, note, version");
  }

  private static String formatLakeDdl(String table, String columns, String dimensions) {
    return """
    CREATE TABLE %1$s (%2$s, version BIGINT NOT NULL) WITH (version_column = 'version');
    CREATE MATERIALIZED VIEW %1$s_rows AS SELECT %3$s, COUNT(*) AS n FROM %1$s GROUP BY %3$s;
    """
        .formatted(table, columns, dimensions);
  }

  private void startCluster(String name, List<String> tables, CharSequence ddl) throws IOException {
    Cluster.Builder builder =
        Cluster.builder("debezium-" + name)
            .setSchema(Files.writeString(directory.resolve("schema.sql"), ddl))
            .addNodes(1)
            .addNodeArguments("--kafka-config", broker.writeClientConfig(Map.of()));
    topicPrefix = name + ".shop.";
    for (String table : tables) {
      builder.addNodeArguments("--kafka-debezium", topicPrefix + table + "=" + table);
      if (usesOffsetVersions) {
        builder.addNodeArguments("--kafka-offset-versions", topicPrefix + table);
      }
    }
    cluster = builder.startCluster();
  }

  private void assertLakeEqualsSource(String phase) {
    Set<String> expectedRows = readSourceRows();
    assertThat(expectedRows).isNotEmpty();
    try {
      waitUntil(
          "the lake equals the topics and the source",
          () -> {
            skipUnverifiedPositions();
            return !readStops().isEmpty()
                || (hasSourceRows(expectedRows) && readLakeOffsets().equals(readTopicOffsets()));
          });
    } catch (IllegalStateException e) {
      Set<String> lakeRows = readLakeRows();
      throw new AssertionError(
          "seed=%d, after %s: missing %.2000s, unexpected %.2000s"
              .formatted(
                  SEED,
                  phase,
                  Sets.difference(expectedRows, lakeRows),
                  Sets.difference(lakeRows, expectedRows)),
          e);
    }
    assertThat(readStops()).as("seed=%d, after %s", SEED, phase).isEmpty();
    System.out.printf(
        "%s %s after %s: commitCount=%d eventCount=%d rowCount=%d%n",
        Instant.now(),
        database.getName(),
        phase,
        commitCount.get(),
        readEventCount(),
        expectedRows.size());
  }

  /** A connector that restarts within a key update may omit its create from the topic. */
  private boolean hasSourceRows(Set<String> sourceRows) {
    Set<String> lakeRows = readLakeRows();
    return sourceRows.containsAll(lakeRows)
        && sourceRows.size() - lakeRows.size() <= connectorRestartCount;
  }

  /** Returns the offset of each live key's last record. */
  private Map<String, Long> readTopicOffsets() {
    Map<String, Long> offsets = new TreeMap<>();
    for (String table : lakeTables) {
      for (ConsumerRecord<String, String> record : broker.readRecords(topicPrefix + table)) {
        String key = table + " " + record.key().replaceAll(".*\"id\":(\\d+)}+$", "$1");
        if (record.value() == null || record.value().contains("\"op\":\"d\"")) {
          offsets.remove(key);
        } else {
          offsets.put(key, record.offset());
        }
      }
    }
    return offsets;
  }

  private Map<String, Long> readLakeOffsets() {
    Map<String, Long> offsets = new TreeMap<>();
    for (String table : lakeTables) {
      String query = table + "_rows?group_by=id,version&limit=10000";
      for (JsonNode row :
          cluster.getClient(0).queryRollup(query).requireStatus(200).getField("rows")) {
        offsets.put(table + " " + row.get(0).asString(), row.get(1).asLong() % VERSION_BASE_STEP);
      }
    }
    return offsets;
  }

  private Set<String> readSourceRows() {
    Set<String> rows = new TreeSet<>();
    for (String table : lakeTables) {
      try (Connection connection = database.openConnection();
          Statement statement = connection.createStatement();
          ResultSet result = statement.executeQuery("SELECT * FROM shop." + table)) {
        while (result.next()) {
          rows.add(
              String.join(
                  " ",
                  table,
                  result.getString(1),
                  result.getString(2),
                  result.getString(3),
                  result.getObject(4, LocalDateTime.class).toInstant(ZoneOffset.UTC).toString(),
                  result.getString(5),
                  result.getString(6),
                  result.getString(7)));
        }
      } catch (SQLException e) {
        throw new IllegalStateException("cannot read table " + table, e);
      }
    }
    return rows;
  }

  private Set<String> readLakeRows() {
    ApiClient client = cluster.getClient(0);
    Set<String> rows = new TreeSet<>();
    for (String table : lakeTables) {
      for (long id = 0;
          id < SourceWorkload.computeIdLimit(commitCount.get());
          id += PAGE_ID_COUNT) {
        String query =
            "%s_rows?group_by=id,seller_id,amount,paid_at,due,fee_cents,note&id.gte=%d&id.lt=%d&limit=%d"
                .formatted(table, id, id + PAGE_ID_COUNT, PAGE_ID_COUNT);
        for (JsonNode row : client.queryRollup(query).requireStatus(200).getField("rows")) {
          rows.add(
              String.join(
                  " ",
                  table,
                  row.get(0).asString(),
                  row.get(1).asString(),
                  row.get(2).asString(),
                  Instant.parse(row.get(3).asString()).toString(),
                  row.get(4).asString(),
                  row.get(5).toString(),
                  row.get(6).asString()));
        }
      }
    }
    return rows;
  }

  /** Compaction may remove the last record that a node has read while that node is down. */
  private void skipUnverifiedPositions() {
    ApiClient client = cluster.getClient(0);
    for (JsonNode stop : client.getPath("/v1/status").getField("stopped_kafka_partitions")) {
      if (stop.path("position").path("table").asString().equals("compacted")
          && readStops().isEmpty()) {
        client.sendWithRetries("POST", "/v1/kafka/skips", stop.path("position").toString());
      }
    }
  }

  private long readEventCount() {
    return readMetric(cluster.getClient(0), "snaproll_events_total");
  }

  private List<String> readStops() {
    try {
      return Files.readAllLines(cluster.getDirectory().resolve("node-0.log")).stream()
          .filter(line -> line.contains("Stopped a Kafka partition"))
          .filter(line -> !line.contains(".compacted") || !line.contains("the last record"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
