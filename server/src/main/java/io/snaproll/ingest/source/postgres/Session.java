package io.snaproll.ingest.source.postgres;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;

/** One connection, whose results are text. One thread uses it, and any thread may close it. */
final class Session implements AutoCloseable {
  /** A row of a result, in which NULL is empty text. */
  record Row(List<String> values) {
    String getText(int index) {
      return values.get(index);
    }

    long getLong(int index) {
      return Long.parseLong(values.get(index));
    }

    int getInt(int index) {
      return Integer.parseInt(values.get(index));
    }

    /** Returns the 32 bits of an OID or a transaction id, or 0 for NULL. */
    int getId(int index) {
      return values.get(index).isEmpty() ? 0 : Integer.parseUnsignedInt(values.get(index));
    }

    boolean getBoolean(int index) {
      return values.get(index).startsWith("t");
    }
  }

  private final Connection connection;
  private final Consumer<Session> closeListener;

  Session(Connection connection, Consumer<Session> closeListener) {
    this.connection = connection;
    this.closeListener = closeListener;
  }

  static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  int getServerVersion() throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion();
  }

  int getProcessId() throws SQLException {
    // A proxy may replace the id of the connection's startup.
    return queryRow("SELECT pg_backend_pid()").getInt(0);
  }

  /** Returns the shortest of a few round trips. */
  long measureRoundTripMicros() throws SQLException {
    long minNanos = Long.MAX_VALUE;
    for (int i = 0; i < 5; i++) {
      long startNanos = System.nanoTime();
      execute("SELECT");
      minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
    }
    return TimeUnit.NANOSECONDS.toMicros(minNanos);
  }

  CopyManager getCopyManager() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  CopyReader createReader(CopyOut copy) throws SQLException {
    return new CopyReader(connection.unwrap(BaseConnection.class), copy);
  }

  void setTimeout(int timeoutMillis) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, timeoutMillis);
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  Row queryRow(String sql, Object... parameters) throws SQLException {
    return queryRows(sql, parameters).getFirst();
  }

  List<Row> queryRows(String sql, Object... parameters) throws SQLException {
    return queryResults(sql, parameters).getFirst();
  }

  /** Sends all statements of {@code sql} in one round trip, and returns the rows of its queries. */
  List<List<Row>> queryResults(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      List<List<Row>> results = new ArrayList<>();
      for (boolean hasRows = statement.execute();
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        if (hasRows) {
          results.add(readRows(requireNonNull(statement.getResultSet())));
        }
      }
      return results;
    }
  }

  private static List<Row> readRows(ResultSet result) throws SQLException {
    int columnCount = result.getMetaData().getColumnCount();
    List<Row> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>(columnCount);
      for (int column = 1; column <= columnCount; column++) {
        String value = result.getString(column);
        values.add(value == null ? "" : value);
      }
      rows.add(new Row(values));
    }
    return rows;
  }

  /** Closes the socket without waiting for the server, which rolls back. */
  @Override
  public void close() {
    closeListener.accept(this);
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close a connection", e);
    }
  }
}
