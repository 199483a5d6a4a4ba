package io.snaproll.bench;

import static io.snaproll.bench.CommandOutcome.runMain;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.bench.MockServer.Defect;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class BenchCommandTest {
  private static final String SMALL_RUN =
      " --seed 7 --sellers 4500 --days 40 --history-events 500 --warm-up 200ms --duration 1500ms ";
  private static final String TILE_LOAD =
      "--event-rate 600 --request-rate 30 --query-rate 200 --connections 16";

  @Test
  void scoresACorrectServerThatAnswersStaleAndFailsWrites() throws IOException {
    try (MockServer server = new MockServer(Defect.NONE)) {
      CommandOutcome outcome = runBench(server);
      assertThat(outcome.exitCode()).as(outcome.output()).isZero();
      assertThat(outcome.output()).containsPattern("seller series .* [1-9][0-9]*\\R");
      assertThat(outcome.output()).containsPattern("final state: all [0-9,]+ groups");
      assertThat(outcome.output().lines().toList().getLast())
          .matches("highest passing rate: (200|0) queries/s");

      assertFails(runBench(server), "already has rows in seller_daily_revenue");
    }
  }

  @Test
  void catchesATileThatIsOffByOneCent() throws IOException {
    try (MockServer server = new MockServer(Defect.TOP_SELLERS_OFF_BY_ONE_CENT)) {
      assertFails(
          runBench(server, TILE_LOAD + " --tiles weekly-top-sellers"),
          "wrong answer to /v1/rollups/",
          "order_by=-net_cents");
    }
  }

  @Test
  void catchesASessionThatGoesBackward() throws IOException {
    try (MockServer server = new MockServer(Defect.IGNORES_MIN_SNAPSHOT)) {
      assertFails(runBench(server), "a session went backward");
    }
  }

  @Test
  void catchesALostEventThatNoTileReads() throws IOException {
    try (MockServer server = new MockServer(Defect.LOSES_A_REFUND)) {
      assertFails(runBench(server), "wrong answer to the export of seller_daily_refunds");
    }
  }

  @Test
  void ingestGivesARateOnlyIfNoEventIsLost() throws IOException {
    try (MockServer server = new MockServer(Defect.NONE)) {
      assertThat(runBench(server, "--ingest 30 --writers 3").output())
          .containsPattern("highest ingest rate: [1-9][0-9]* events/s in requests of 30");
    }
    try (MockServer server = new MockServer(Defect.LOSES_A_REFUND)) {
      assertFails(runBench(server, "--ingest 30 --writers 3"), "seller_daily_refunds");
    }
  }

  @Test
  void eventsOnlyGivesARateOnlyIfNoEventIsLost() throws IOException {
    String options = "--events-only hold --event-rate 600 --request-rate 30";
    try (MockServer server = new MockServer(Defect.NONE)) {
      assertThat(runBench(server, options).output())
          .containsPattern("highest passing rate: (600|0) events/s");
    }
    try (MockServer server = new MockServer(Defect.LOSES_A_REFUND)) {
      assertFails(runBench(server, options), "seller_daily_refunds");
    }
  }

  @Test
  void refusesAPortThatIsInUse() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String port = Integer.toString(socket.getLocalPort());
      assertFails(runMain("bench", "--launcher", "/bin/sh", "--port", port), "needs port " + port);
      assertFails(runMain("demo", "--port", port), "needs port " + port);
    }
  }

  @Test
  void namesAnInvalidOptionAndItsValue() {
    assertThat(runMain("bench", "--duration", "soon").output()).contains("--duration", "'soon'");
    assertThat(runMain("bench", "--event-rate", "-1").output()).contains("--event-rate=-1");
    assertThat(runMain("bench", "--ingest", "950001").output()).contains("--ingest=[950001]");
    assertThat(runMain("bench", "--bulk", "export").output()).contains("needs --query-rate");
    assertThat(runMain("bench", "--floods", "mixed").output()).contains("needs --query-rate");
    assertThat(runMain("bench", "--products", "9").output()).contains("--workload=normalized");
    assertThat(runMain("bench", "--sellers", "9").output()).contains("--sellers=9");
    assertThat(runMain("bench", "--drills", "flood").output()).contains("'flood'", "kill-leader");
    assertThat(runMain("bench", "--drills", "lake-full").output()).contains("--lake", "tmpfs");
    assertThat(runMain("bench", "--tail-drills", "old-tag").output())
        .contains("needs --workload=production");
  }

  private static void assertFails(CommandOutcome outcome, String... expectedParts) {
    assertThat(outcome.output()).contains(expectedParts).doesNotContain("highest ");
    assertThat(outcome.exitCode()).isEqualTo(1);
  }

  private static CommandOutcome runBench(MockServer server) {
    return runBench(server, TILE_LOAD);
  }

  private static CommandOutcome runBench(MockServer server, String options) {
    return runMain(("bench --url " + server.getUrl() + SMALL_RUN + options).split(" "));
  }
}
