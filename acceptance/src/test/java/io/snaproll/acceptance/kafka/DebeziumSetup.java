package io.snaproll.acceptance.kafka;

import io.snaproll.acceptance.source.PostgresDatabase;
import io.snaproll.acceptance.source.SourceDatabase;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** What Debezium's connectors need of a {@link SourceDatabase}. */
final class DebeziumSetup {
  private DebeziumSetup() {}

  static void startServers(SourceDatabase database) throws IOException {
    database.startServers();
    if (database instanceof PostgresDatabase postgres) {
      postgres.executeSql("CREATE PUBLICATION dbz_publication FOR ALL TABLES");
      postgres.executeSql(
          "SELECT pg_create_logical_replication_slot('debezium', 'pgoutput', failover => true)");
      postgres.waitUntilSlotsAreSynchronized(
          "SELECT pg_replication_slot_advance('debezium', pg_current_wal_lsn())");
    }
  }

  static void createTable(SourceDatabase database, String name, String columns) {
    database.executeSql("CREATE TABLE shop.%s (%s)".formatted(name, columns));
    if (database instanceof PostgresDatabase) {
      database.executeSql("ALTER TABLE shop." + name + " REPLICA IDENTITY FULL");
    }
  }

  static Map<String, String> createConnectionSettings(SourceDatabase database, KafkaBroker broker) {
    if (database instanceof PostgresDatabase) {
      return Map.of("database.user", "postgres", "database.dbname", "postgres");
    }
    String prefix = "schema.history.internal.";
    Map<String, String> settings =
        broker.createPrefixedProperties(
            prefix + "kafka.", prefix + "producer.", prefix + "consumer.");
    settings.put("database.user", "root");
    return settings;
  }

  /** Compresses the log if possible, and returns the settings for records without schemas. */
  static Map<String, String> enableCompactEncoding(SourceDatabase database) {
    if (database instanceof PostgresDatabase) {
      return Map.of("time.precision.mode", "isostring");
    }
    for (int serverIndex : List.of(SourceDatabase.PRIMARY, SourceDatabase.REPLICA)) {
      database.executeSql(serverIndex, "SET GLOBAL binlog_transaction_compression = ON");
    }
    return Map.of();
  }
}
