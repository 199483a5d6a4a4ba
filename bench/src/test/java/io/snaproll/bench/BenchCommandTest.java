package io.snaproll.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.bench.MockServer.Defect;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BenchCommandTest {
  private static final String SMALL_RUN =
      "--seed 7 --sellers 4500 --days 40 --history-events 500 --event-rate 600 --request-rate 30"
          + " --query-rate 200 --warm-up 200ms --duration 1500ms --connections 16";

  private record Outcome(int exitCode, String output) {}

  @Test
  void scoresACorrectServerThatAnswersStaleAndFailsWrites() throws IOException {
    try (MockServer server = new MockServer(Defect.NONE)) {
      Outcome outcome = runBench(server);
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
      assertFails(runBench(server), "wrong answer to /v1/rollups/", "order_by=-net_cents");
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
    assertThat(runMain("bench", "--sellers", "9").output()).contains("--sellers=9");
    assertThat(runMain("bench", "--drills", "flood").output()).contains("'flood'", "kill-leader");
    assertThat(runMain("bench", "--drills", "lake-full").output()).contains("--lake", "tmpfs");
  }

  private static void assertFails(Outcome outcome, String... expectedParts) {
    assertThat(outcome.output()).contains(expectedParts).doesNotContain("highest passing rate");
    assertThat(outcome.exitCode()).isEqualTo(1);
  }

  private static Outcome runBench(MockServer server) {
    return runMain(
        Stream.concat(
                Stream.of("bench", "--url", server.getUrl().toString()),
                Stream.of(SMALL_RUN.split(" ")))
            .toArray(String[]::new));
  }

  private static Outcome runMain(String... args) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(args);
    return new Outcome(exitCode, output.toString());
  }
}
