package io.snaproll.ingest.source.postgres;

import io.snaproll.ingest.source.ConnectionSettings;
import io.snaproll.ingest.source.SourceStoppedException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * Opens the connections of one connector, and closes them all from any thread. Each gets the same
 * settings, whatever the server, database or role has, so a copy and a stream format values alike.
 */
final class Sessions implements AutoCloseable {
  /** The longest silence of a server. A stream gets a keepalive after a third of it. */
  static final int TIMEOUT_SECONDS = 30;

  private static final String REPLICATION_OPTIONS = "&replication=database&preferQueryMode=simple";

  /** The join skips what an older server does not know. */
  private static final String SETTINGS_SQL =
      """
      SELECT set_config(name, value, false) FROM pg_settings JOIN (VALUES
        ('DateStyle', 'ISO'), ('TimeZone', 'UTC'), ('IntervalStyle', 'postgres'),
        ('extra_float_digits', '3'), ('bytea_output', 'hex'), ('row_security', 'off'),
        ('statement_timeout', '0'), ('transaction_timeout', '0'), ('idle_session_timeout', '0'),
        ('idle_in_transaction_session_timeout', '0'), ('lock_timeout', '10s'),
        ('wal_sender_timeout', '20s'), ('tcp_keepalives_idle', '60'),
        ('synchronous_commit', 'local'), ('default_transaction_read_only', 'off'),
        ('default_transaction_isolation', 'read committed'), ('jit', 'off'),
        ('quote_all_identifiers', 'off'),
        ('max_parallel_workers_per_gather', '0')) AS expected (name, value) USING (name)
      """;

  private final ConnectionSettings settings;
  private final Set<Session> openSessions = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  Sessions(ConnectionSettings settings) {
    this.settings = settings;
  }

  /** {@code applicationName} lets a later reader find the session, and end it. */
  Session openSession(String applicationName) throws SQLException {
    return connect(applicationName, "");
  }

  Session openReplicationSession(String applicationName) throws SQLException {
    return connect(applicationName, REPLICATION_OPTIONS);
  }

  /** The receive buffer is fixed, instead of growing with the traffic. */
  Session openReplicationSession(String applicationName, int receiveBufferBytes)
      throws SQLException {
    return connect(
        applicationName, REPLICATION_OPTIONS + "&receiveBufferSize=" + receiveBufferBytes);
  }

  /** The options that the connector needs go last in the URL, where they override the user's. */
  private Session connect(String applicationName, String options) throws SQLException {
    String url =
        "%s%sApplicationName=%s&binaryTransfer=false&prepareThreshold=5&readOnly=false%s"
            .formatted(
                settings.url(), settings.url().contains("?") ? "&" : "?", applicationName, options);
    Properties properties = new Properties();
    PGProperty.USER.set(properties, settings.user());
    PGProperty.PASSWORD.set(properties, settings.password());
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "10");
    PGProperty.TARGET_SERVER_TYPE.set(properties, settings.url().contains(",") ? "primary" : "any");
    PGProperty.SOCKET_TIMEOUT.set(properties, TIMEOUT_SECONDS);
    Driver driver = new Driver();
    // The driver's own error for a malformed URL would show a password in it.
    Connection connection = driver.acceptsURL(url) ? driver.connect(url, properties) : null;
    if (connection == null) {
      throw new SourceStoppedException(
          "the connection's url must have the form jdbc:postgresql://HOST:PORT/DATABASE");
    }
    Session session = new Session(connection, openSessions::remove);
    openSessions.add(session);
    try {
      if (isClosed) {
        throw new SQLException("the connector is closed");
      }
      session.setTimeout(TIMEOUT_SECONDS * 1000);
      session.execute(SETTINGS_SQL);
      return session;
    } catch (SQLException e) {
      session.close();
      throw e;
    }
  }

  @Override
  public void close() {
    isClosed = true;
    openSessions.forEach(Session::close);
  }
}
