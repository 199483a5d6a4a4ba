package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.formatSlowQuery;
import static io.snaproll.api.postgres.SqlNode.query;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.access.Secrets;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.sql.engine.EnginePool;
import io.snaproll.sql.engine.StatementTimer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The memory of plans, and the time of every wait. */
class SqlLimitsTest {
  /** The cache of plans, and whatever else the node allocates meanwhile. */
  private static final long SLACK_BYTES = Runtime.getRuntime().maxMemory() / 128 + (24 << 20);

  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory.resolve("lake"), 60_000, 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,", "1e9,", "1+1*1,"})
  void theAccountCoversStatementsAndPortals(String element) throws IOException {
    MemoryAccount memory = new MemoryAccount(512 << 20);
    try (RawPostgresClient client =
        RawPostgresClient.logIn(node.listenWithLimits(memory, TIMEOUT))) {
      long initialBytes = measureHeapBytes();
      for (int i = 0; i < 30; i++) {
        client.sendParse(
            "s" + i,
            "SELECT day FROM revenue WHERE seller_id IN (%s%d)"
                .formatted(element.repeat(32_000 / element.length()), i));
        assertThat(client.sync()).isEqualTo("1 Z");
      }
      assertThat(measureHeapBytes() - initialBytes).isLessThan(SLACK_BYTES);

      client.queryText("BEGIN");
      for (int i = 0; i < 15; i++) {
        client.sendBind("p" + i, "s" + i);
      }
      assertThat(client.sync()).isEqualTo("2 ".repeat(15) + "Z");
      long reservedBytes = memory.getReservedBytes(MemoryPool.QUERIES);
      assertThat(reservedBytes).isGreaterThan(15 << 20);
      assertThat(measureHeapBytes() - initialBytes).isLessThan(reservedBytes + SLACK_BYTES);

      try (MemoryAccount.Reservation filler = memory.openReservation(MemoryPool.QUERIES, this)) {
        filler.setSizeBytes(memory.getAvailableBytes(MemoryPool.QUERIES));
        client.sendBind("q", "s0");
        assertThat(client.sync()).isEqualTo("E53000 Z");
      }
      client.queryText("ROLLBACK");
      assertThat(memory.getReservedBytes(MemoryPool.QUERIES)).isZero();
      client.sendBind("", "s29");
      client.send('E', "", 1);
      assertThat(client.sync()).matches("2 (D [sC]|C) Z");
    }
  }

  /** A seller gets one engine at a time, and its statement ends by itself after 10 s. */
  @Test
  void aNewStatementThatWaitsForAnEngineObeysItsTimeoutAndACancelRequest() throws Exception {
    Secrets secrets = TestCredentials.createSecrets(directory, "sql");
    int port =
        node.listen(new TokenAuthenticator(secrets, "lake", System::currentTimeMillis), null);
    String password =
        "password="
            + new Tokens(secrets)
                .issue(
                    TestCredentials.createSeller("seller_id=3"),
                    null,
                    Instant.now().plusSeconds(600));
    try (var executor = Executors.newCachedThreadPool();
        Connection slow = SqlNode.connect(port, password);
        Connection waiting = SqlNode.connect(port, password)) {
      SqlNode.assertRefused(
          slow,
          "SELECT COUNT(*) FROM (TABLE revenue) t WHERE seller_id = 2 + 2",
          "42501",
          "seller_id=3");
      Future<String> slowOutcome = executor.submit(() -> findError(slow, formatSlowQuery(60)));
      query(waiting, "SET statement_timeout = 200");
      waitUntil(() -> findError(waiting, createNewSql()).contains("statement timeout"), TIMEOUT);
      query(waiting, "RESET statement_timeout");
      waitUntil(
          () ->
              cancel(waiting, executor.submit(() -> findError(waiting, createNewSql())))
                  .contains("user request"),
          TIMEOUT);
      assertThat(cancel(slow, slowOutcome)).contains("user request");
    }
  }

  @Test
  void theTimeLimitEndsATaskThatIsBlockedOrQueued() {
    Environment environment = node.getCluster().environment();
    EnginePool pool = new EnginePool(environment, "test-engine", 1);
    CountDownLatch release = new CountDownLatch(1);
    try {
      for (String _ : List.of("blocked", "queued")) {
        CompletableFuture<Boolean> result =
            pool.submit(
                node.node.createContext(),
                new StatementTimer(environment, 500),
                _ -> Uninterruptibles.awaitUninterruptibly(release, TIMEOUT));
        assertThat(result).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("500 ms");
      }
    } finally {
      release.countDown();
    }
  }

  private static String createNewSql() {
    return "SELECT COUNT(*) FROM revenue -- " + System.nanoTime();
  }

  private static String cancel(Connection connection, Future<String> outcome) throws Exception {
    waitUntil(
        () -> {
          connection.unwrap(PGConnection.class).cancelQuery();
          return outcome.isDone();
        },
        TIMEOUT);
    return outcome.get();
  }

  private static String findError(Connection connection, String sql) {
    try {
      query(connection, sql);
      return "";
    } catch (SQLException e) {
      return e.getMessage();
    }
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
