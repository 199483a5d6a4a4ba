package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import com.google.common.util.concurrent.RateLimiter;
import io.snaproll.acceptance.source.SourceDatabase;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Seeded transactions on several connections. They contend for a few ids, which move on with the
 * commit count, so that a later change does not repair a wrong row.
 */
final class SourceWorkload implements AutoCloseable {
  static final List<String> TABLES = List.of("payments", "compacted");

  /** The parameter is the type of a timestamp. */
  static final String COLUMNS =
      "id BIGINT NOT NULL PRIMARY KEY, seller_id BIGINT NOT NULL, amount DECIMAL(18,2) NOT NULL,"
          + " paid_at %s, due DATE, fee_cents BIGINT";

  private static final int CONNECTION_COUNT = 6;
  private static final int ACTIVE_ID_COUNT = 6;
  private static final int COMMITS_PER_ID = 2;
  private static final long MAX_THINK_TIME_NANOS = 6_000_000;
  private static final int TRANSACTIONS_PER_SECOND = 300;

  private final ExecutorService executor = Executors.newFixedThreadPool(CONNECTION_COUNT);
  private final RateLimiter limiter = RateLimiter.create(TRANSACTIONS_PER_SECOND);
  private final SourceDatabase database;
  private final AtomicLong commitCount;

  SourceWorkload(SourceDatabase database, SplittableRandom random, AtomicLong commitCount) {
    this.database = database;
    this.commitCount = commitCount;
    random
        .splits(CONNECTION_COUNT)
        .forEach(split -> executor.execute(() -> runTransactions(split)));
  }

  static long computeIdLimit(long commitCount) {
    return 1 + commitCount / COMMITS_PER_ID + ACTIVE_ID_COUNT;
  }

  void waitForCommits(int additionalCount) {
    long targetCount = commitCount.get() + additionalCount;
    waitUntil("commitCount=" + targetCount, () -> commitCount.get() >= targetCount);
  }

  private void runTransactions(RandomGenerator random) {
    while (!executor.isShutdown()) {
      try (Connection connection = database.openConnection();
          Statement statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        while (!executor.isShutdown()) {
          limiter.acquire();
          runTransaction(connection, statement, random);
        }
      } catch (SQLException _) {
        // The failover has closed the connection.
        limiter.acquire();
      }
    }
  }

  private void runTransaction(Connection connection, Statement statement, RandomGenerator random)
      throws SQLException {
    String table = "shop." + TABLES.get(random.nextInt(TABLES.size()));
    try {
      for (int i = random.nextInt(5); i >= 0; i--) {
        statement.execute(createStatement(table, random));
        LockSupport.parkNanos(random.nextLong(MAX_THINK_TIME_NANOS));
      }
      connection.commit();
      commitCount.incrementAndGet();
    } catch (SQLException _) {
      // Duplicate keys and deadlocks are part of the workload.
      connection.rollback();
    }
  }

  private String createStatement(String table, RandomGenerator random) {
    long id = drawId(random);
    long sellerId = random.nextInt(1, 5);
    BigDecimal amount =
        BigDecimal.valueOf(random.nextLong() % Math.powExact(10L, random.nextInt(1, 19)), 2);
    return switch (random.nextInt(8)) {
      case 0 -> "DELETE FROM %s WHERE id = %d".formatted(table, id);
      case 1 -> "UPDATE %s SET id = %d WHERE id = %d".formatted(table, drawId(random), id);
      case 2 -> "UPDATE %s SET seller_id = %d WHERE id >= %d".formatted(table, sellerId, id);
      case 3, 4 -> "UPDATE %s SET amount = %s WHERE id = %d".formatted(table, amount, id);
      case 5 ->
          "UPDATE %s SET fee_cents = %s WHERE id >= %d"
              .formatted(table, random.nextBoolean() ? "NULL" : "DEFAULT", id);
      default -> {
        // PostgreSQL stores the long notes out of line (TOAST).
        byte[] note = new byte[random.nextInt(20) == 0 ? 2_000 : 2];
        random.nextBytes(note);
        LocalDate day = LocalDate.ofEpochDay(random.nextInt(1, 24_000));
        yield "INSERT INTO %s VALUES (%d, %d, %s, '%s', '%s', DEFAULT, 'é%s')"
            .formatted(
                table,
                id,
                sellerId,
                amount,
                day.atTime(0, 0, 1).plus(random.nextLong(86_000_000_000L), ChronoUnit.MICROS),
                day,
                HexFormat.of().formatHex(note));
      }
    };
  }

  private long drawId(RandomGenerator random) {
    return computeIdLimit(commitCount.get()) - 1 - random.nextInt(ACTIVE_ID_COUNT);
  }

  @Override
  public void close() {
    executor.close();
  }
}
