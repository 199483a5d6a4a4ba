package io.snaproll.api.postgres;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The order of messages, and the limits of a connection. */
class PostgresProtocolTest {
  /** About 30 MB on the wire, more than the sockets hold, from 200 KB of rows. */
  private static final String LARGE_SQL = "SELECT '" + "x".repeat(16_000) + "' FROM shipments";

  @TempDir private static Path directory;
  private static SqlNode node;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 2_000);
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @Test
  void closesAConnectionThatDoesNotBeginWithAStartupMessage() throws IOException {
    for (String start :
        List.of("POST / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\n\r\n", "\u0016\u0003\u0001\u0002")) {
      try (RawPostgresClient client = new RawPostgresClient(node.port)) {
        client.sendBytes(start.getBytes(UTF_8), 16, 3 << 16, "user", "u", "");
        assertThat(client.readUntilReady()).isEqualTo("closed");
      }
    }
    try (RawPostgresClient client = new RawPostgresClient(node.port)) {
      client.sendBytes(8, 80_877_103, 16, 3 << 16, "user", "u", "");
      assertThat(client.readUntilReady()).as("data after SSLRequest").isEqualTo("E08P01 closed");
    }
    try (RawPostgresClient silent =
        new RawPostgresClient(
            node.listenWithLimits(new MemoryAccount(1 << 30), Duration.ofMillis(100)))) {
      assertThat(silent.readUntilReady()).isEqualTo("closed");
    }
  }

  @Test
  void negotiatesTheVersionAndIgnoresAnUnknownCancelKey() throws IOException {
    try (RawPostgresClient client = new RawPostgresClient(node.port);
        RawPostgresClient canceller = new RawPostgresClient(node.port)) {
      client.sendStartup((3 << 16) + 2);
      assertThat(client.readUntilReady()).isEqualTo("v R K Z");
      client.send('Q', LARGE_SQL);
      canceller.sendBytes(16, 80_877_102, 1, 0);
      assertThat(canceller.readUntilReady()).isEqualTo("closed");
      assertThat(client.readUntilReady()).endsWith("D C Z");
    }
  }

  @Test
  void suspendsAPortalAndSkipsToSyncAfterAnError() throws IOException {
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port)) {
      client.sendParse("s", "SELECT DISTINCT currency FROM revenue");
      client.send('D', 'S', "s");
      client.sendBind("p", "s");
      client.send('E', "p", 2);
      client.send('E', "p", 2);
      assertThat(client.sync()).isEqualTo("1 t T 2 D D s D C Z");
      client.send('E', "p", 0);
      client.sendBind("", "s");
      assertThat(client.sync()).as("a portal ends with its transaction").isEqualTo("E34000 Z");
      client.sendParse("s", "");
      assertThat(client.sync()).isEqualTo("E42P05 Z");
      client.send('Q', "SELECT 1; SELECT 1 / 0; SELECT 2");
      assertThat(client.readUntilReady()).isEqualTo("T D C E22012 Z");
      client.send('Q', " ; -- nothing");
      assertThat(client.readUntilReady()).isEqualTo("I Z");
      client.send('Q', new byte[] {-1, 0});
      assertThat(client.readUntilReady()).isEqualTo("E22021 Z");
    }
  }

  @Test
  void boundsMessagesStatementsAndPortals() throws IOException {
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port)) {
      for (int i = 0; i <= 1_024; i++) {
        client.sendParse("s" + i, "SELECT 1");
      }
      assertThat(client.sync()).isEqualTo("1 ".repeat(1_024) + "E54000 Z");
      for (int i = 0; i <= 64; i++) {
        client.sendBind("p" + i, "s0");
      }
      assertThat(client.sync()).isEqualTo("2 ".repeat(64) + "E54000 Z");
      client.send('Q', "DEALLOCATE ALL");
      client.readUntilReady();
      for (int i = 0; i < 70; i++) {
        client.sendParse("s" + i, LARGE_SQL);
      }
      assertThat(client.sync()).isEqualTo("1 ".repeat(65) + "E54000 Z");
      client.sendBytes('Q', 256 * 1024);
      assertThat(client.readUntilReady()).isEqualTo("E08P01 closed");
    }
  }

  @Test
  void refusesDamagedMessagesWithoutAnInternalError() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] array =
        RawPostgresClient.encode(
            1, 0, 1_700, 1, 1, 10, (short) 1, (short) 0, (short) 0, (short) 0, (short) 5);
    byte[] bind =
        RawPostgresClient.encode(
            "",
            "s",
            (short) 1,
            (short) 1,
            (short) 2,
            array.length,
            array,
            4,
            9_890,
            (short) 1,
            (short) 1);
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port)) {
      client.sendParse(
          "s", "SELECT day FROM revenue WHERE sale_count = ANY($1) AND day = $2 LIMIT 1");
      client.send('B', bind);
      assertThat(client.sync()).isEqualTo("1 2 Z");
      for (int i = 0; i < 1_000; i++) {
        byte[] damaged =
            Arrays.copyOf(
                bind, random.nextInt(4) == 0 ? random.nextInt(1, bind.length) : bind.length);
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
        client.send('B', damaged);
        client.send('E', "", 0);
        assertThat(client.sync())
            .as(Arrays.toString(damaged))
            .doesNotContain("XX000")
            .endsWith("Z");
      }
    }
  }

  @Test
  void aReaderThatStallsHoldsBoundedMemoryAndIsDisconnected() throws Exception {
    MemoryAccount memory = new MemoryAccount(3 << 20);
    int port = node.listenWithLimits(memory, Duration.ofSeconds(3));
    try (RawPostgresClient stalled = RawPostgresClient.logIn(port);
        RawPostgresClient other = RawPostgresClient.logIn(port)) {
      stalled.send('Q', "BEGIN");
      stalled.readUntilReady();
      stalled.sendParse("", LARGE_SQL);
      stalled.sendBind("p", "");
      stalled.send('E', "p", 1);
      assertThat(stalled.sync()).isEqualTo("1 2 D s Z");
      assertThat(memory.getReservedBytes(MemoryPool.QUERIES)).isPositive();
      try (MemoryAccount.Reservation filler = memory.openReservation(MemoryPool.QUERIES, this)) {
        filler.setSizeBytes(memory.getAvailableBytes(MemoryPool.QUERIES));
        assertThat(queryLarge(other)).isEqualTo("E53000 Z");
      }
      stalled.send('E', "p", 0);
      waitUntil(() -> memory.getReservedBytes(MemoryPool.QUERIES) == 0, TIMEOUT);
      assertThat(queryLarge(other)).endsWith("C Z");
      assertThat(stalled.readUntilReady()).endsWith("closed");
    }
  }

  private static String queryLarge(RawPostgresClient client) throws IOException {
    client.send('Q', LARGE_SQL);
    return client.readUntilReady();
  }
}
