package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import com.google.common.util.concurrent.RateLimiter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Concurrent writers that run the transactions of their {@link WriterModel}s through any fault.
 * Each transaction also updates the writer's row of {@code counters}: its own number, and the total
 * of all counters that it saw, which orders it after those of other writers.
 */
final class ShopWorkload implements AutoCloseable {
  static final int WRITER_COUNT = 4;
  static final String ROW_COLUMNS = "id BIGINT NOT NULL PRIMARY KEY, cents BIGINT NOT NULL";
  static final String COUNTER_COLUMNS =
      "id BIGINT NOT NULL PRIMARY KEY, commit_count BIGINT NOT NULL, seen_count BIGINT NOT NULL";

  private static final int TRANSACTIONS_PER_SECOND = 200;
  private static final int ROLLBACK_INTERVAL = 17;

  private final ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT);
  private final RateLimiter limiter = RateLimiter.create(TRANSACTIONS_PER_SECOND);
  private final AtomicLong attemptCount = new AtomicLong();
  private final AtomicLong commitCount = new AtomicLong();
  private final SourceDatabase database;

  ShopWorkload(SourceDatabase database) {
    this.database = database;
    for (int i = 0; i < WRITER_COUNT; i++) {
      int writerId = i;
      executor.execute(() -> runWriter(writerId));
    }
  }

  static void createTables(SourceDatabase database) {
    database.executeSql("CREATE TABLE shop.purchases (%s)".formatted(ROW_COLUMNS));
    database.executeSql("CREATE TABLE shop.items (%s)".formatted(ROW_COLUMNS));
    database.executeSql("CREATE TABLE shop.counters (%s)".formatted(COUNTER_COLUMNS));
    for (int writerId = 0; writerId < WRITER_COUNT; writerId++) {
      database.executeSql("INSERT INTO shop.counters VALUES (%d, 0, 0)".formatted(writerId));
    }
  }

  void waitForCommits(int additionalCount) {
    long targetCount = commitCount.get() + additionalCount;
    waitUntil("commitCount=" + targetCount, () -> commitCount.get() >= targetCount);
  }

  private void runWriter(int writerId) {
    WriterModel model = new WriterModel(writerId);
    while (!executor.isShutdown()) {
      limiter.acquire();
      try (Connection connection = database.openConnection();
          Statement statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        while (!executor.isShutdown()) {
          limiter.acquire();
          String ownCount =
              "SELECT commit_count FROM shop.counters WHERE id = %d FOR UPDATE".formatted(writerId);
          model = model.seek(queryLong(statement, ownCount));
          long seenCount = queryLong(statement, "SELECT SUM(commit_count) FROM shop.counters");
          for (String sql : model.applyTransaction()) {
            statement.execute(sql);
          }
          statement.execute(
              "UPDATE shop.counters SET commit_count = %d, seen_count = %d WHERE id = %d"
                  .formatted(model.getTransactionCount(), seenCount, writerId));
          if (attemptCount.incrementAndGet() % ROLLBACK_INTERVAL == 0) {
            connection.rollback();
          } else {
            connection.commit();
            commitCount.incrementAndGet();
          }
        }
      } catch (SQLException _) {
        // A fault has closed the connection. The counter says whether the commit took effect.
      }
    }
  }

  private static long queryLong(Statement statement, String sql) throws SQLException {
    try (ResultSet result = statement.executeQuery(sql)) {
      result.next();
      return result.getLong(1);
    }
  }

  @Override
  public void close() {
    executor.close();
  }
}
