package io.snaproll.acceptance.join;

import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.source.PostgresDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A new database in PostgreSQL with the live rows of the events so far. A row is identified by
 * {@code _row_id}, since an index cannot hold long texts. One thread uses it.
 */
final class ReferenceDatabase implements AutoCloseable {
  private record Row(long id, Event event) {}

  private final PostgresDatabase server;
  private final String name = "reference_" + UUID.randomUUID().toString().replace('-', '_');
  private final Connection connection;
  private final List<Table> tables;
  private final Map<List<Object>, Row> rowsByKey = new HashMap<>();

  ReferenceDatabase(PostgresDatabase server, List<Table> tables) throws SQLException {
    this.server = server;
    this.tables = tables;
    server.executeSql(
        "CREATE DATABASE %s TEMPLATE template0 LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'"
            .formatted(name));
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/%s?user=postgres&reWriteBatchedInserts=true"
                .formatted(server.getActivePort(), name));
    executeSql("SET TIME ZONE 'UTC'; SET jit = off; SET enable_nestloop = off");
    executeSql("SET work_mem = '64MB'; SET max_parallel_workers_per_gather = 0");
    // PostgreSQL 18.6 can lose a condition when it reorders outer joins.
    executeSql("SET join_collapse_limit = 1");
    for (Table table : tables) {
      executeSql(
          "CREATE UNLOGGED TABLE %s (_row_id BIGINT PRIMARY KEY, version BIGINT, %s)"
              .formatted(table.name(), table.formatColumns()));
    }
  }

  /** {@code events} are in the order of their commits. */
  void applyEvents(List<Event> events) throws SQLException {
    Map<Long, Row> changedRows = new LinkedHashMap<>();
    for (Event event : events) {
      Row current = rowsByKey.get(event.getRowKey());
      if (current == null || event.supersedes(current.event())) {
        Row row = new Row(current == null ? rowsByKey.size() : current.id(), event);
        rowsByKey.put(event.getRowKey(), row);
        changedRows.put(row.id(), row);
      }
    }
    for (Table table : tables) {
      List<Row> rows =
          changedRows.values().stream()
              .filter(row -> row.event().table().name().equals(table.name()))
              .toList();
      if (!rows.isEmpty()) {
        replaceRows(table, rows);
      }
    }
  }

  /** Returns {@link RowTexts}. */
  List<String> queryRows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(View.toReferenceSql(sql))) {
      return RowTexts.formatRows(result);
    } catch (SQLException e) {
      throw new SQLException(sql, e);
    }
  }

  private void replaceRows(Table table, List<Row> rows) throws SQLException {
    String ids = rows.stream().map(row -> Long.toString(row.id())).collect(joining(","));
    executeSql("DELETE FROM %s WHERE _row_id = ANY ('{%s}')".formatted(table.name(), ids));
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO %s VALUES (?, ?%s)"
                .formatted(table.name(), ", ?".repeat(table.columns().size())))) {
      for (Row row : rows) {
        if (!row.event().isDelete()) {
          insert.setLong(1, row.id());
          insert.setLong(2, row.event().version());
          for (int i = 0; i < table.columns().size(); i++) {
            Object value = row.event().valuesByColumn().get(table.columns().get(i).name());
            insert.setObject(i + 3, value == null ? null : value.toString(), Types.OTHER);
          }
          insert.addBatch();
        }
      }
      insert.executeBatch();
    }
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
    server.executeSql("DROP DATABASE " + name + " WITH (FORCE)");
  }
}
