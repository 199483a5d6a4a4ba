package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import io.snaproll.bench.Orders.Order;
import io.snaproll.bench.Orders.Refund;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * JDBC calls to PostgreSQL, for everything but the tile load. A batch of events is one call of
 * {@code commit_events} with an array for each column, so the server parses no JSON. Thread-safe.
 */
final class PostgresClient implements EventSink, AutoCloseable {
  private static final String COMMIT_QUERY = "SELECT commit_events(?" + ", ?".repeat(14) + ")";

  private interface Call<T> {
    T run(Connection connection) throws SQLException;
  }

  private final String jdbcUrl;
  private final Semaphore connectionPermits;
  private final ConcurrentLinkedDeque<Connection> idleConnections = new ConcurrentLinkedDeque<>();

  PostgresClient(URI url, int maxConnectionCount) {
    connectionPermits = new Semaphore(maxConnectionCount, true);
    jdbcUrl =
        "jdbc:postgresql://%s/?user=%s&prepareThreshold=1"
            .formatted(url.getAuthority(), PostgresProcess.USER);
  }

  boolean isReady() {
    try (Connection _ = DriverManager.getConnection(jdbcUrl)) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  void executeScript(String sql) throws InterruptedException {
    runCall(
        connection -> {
          try (Statement statement = connection.createStatement()) {
            return statement.execute(sql);
          }
        });
  }

  /** Runs a query whose columns are integers. */
  List<long[]> queryRows(String sql, Object... parameters) throws InterruptedException {
    return runCall(
        connection -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
              statement.setObject(index + 1, parameters[index]);
            }
            ResultSet result = statement.executeQuery();
            List<long[]> rows = new ArrayList<>();
            while (result.next()) {
              long[] row = new long[result.getMetaData().getColumnCount()];
              for (int index = 0; index < row.length; index++) {
                row[index] = result.getLong(index + 1);
              }
              rows.add(row);
            }
            return rows;
          }
        });
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // The state column stores the ordinal.
  public Request encodeEvents(EventEncoder encoder, long[] events) {
    Orders orders = (Orders) encoder;
    record Event(long packedEvent, UUID orderId, Order order) {
      Refund getRefund() {
        return requireNonNull(order.refund());
      }
    }
    List<Event> rows =
        Arrays.stream(events)
            .mapToObj(
                event ->
                    new Event(
                        event,
                        orders.computeOrderId(event),
                        orders.computeOrder(Orders.getOrderIndex(event), Orders.getVersion(event))))
            .toList();
    List<Event> refunds = rows.stream().filter(row -> row.order().refund() != null).toList();
    Object[] columns = {
      rows.stream().map(Event::orderId).toArray(UUID[]::new),
      rows.stream().mapToLong(row -> row.order().epochSecond()).toArray(),
      rows.stream().mapToLong(row -> row.order().amountCents()).toArray(),
      rows.stream().mapToLong(row -> row.order().refundCents()).toArray(),
      rows.stream().mapToInt(row -> row.order().sellerId()).toArray(),
      rows.stream().mapToInt(row -> Orders.getVersion(row.packedEvent())).toArray(),
      rows.stream().mapToInt(row -> row.order().currency()).toArray(),
      rows.stream().mapToInt(row -> row.order().state().ordinal()).toArray(),
      refunds.stream().map(row -> orders.computeRefundId(row.packedEvent())).toArray(UUID[]::new),
      refunds.stream().map(Event::orderId).toArray(UUID[]::new),
      refunds.stream().mapToLong(row -> row.getRefund().epochSecond()).toArray(),
      refunds.stream().mapToLong(row -> row.getRefund().amountCents()).toArray(),
      refunds.stream().mapToInt(row -> row.order().sellerId()).toArray(),
      refunds.stream().mapToInt(row -> row.order().currency()).toArray(),
      refunds.stream().mapToInt(row -> row.getRefund().reason()).toArray()
    };
    return _ -> new Commit(queryRows(COMMIT_QUERY, columns).getFirst()[0], 0);
  }

  private <T> T runCall(Call<T> call) throws InterruptedException {
    connectionPermits.acquire();
    try {
      Connection idle = idleConnections.pollLast();
      Connection connection = idle == null ? DriverManager.getConnection(jdbcUrl) : idle;
      try {
        return call.run(connection);
      } finally {
        idleConnections.add(connection);
      }
    } catch (SQLException e) {
      throw new RunFailedException("PostgreSQL failed: " + e.getMessage());
    } finally {
      connectionPermits.release();
    }
  }

  @Override
  public void close() {
    try {
      for (Connection connection : idleConnections) {
        connection.close();
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
