package io.snaproll.bench;

import static io.snaproll.bench.CommandOutcome.runMain;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.bench.MockServer.Defect;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributedRunTest {
  private static final String ALL_FILES = "@events1 @events2 @tiles1 @tiles2";

  @TempDir Path directory;

  @Test
  void addsUpAndChecksTheRecordingsOfFourProcesses() throws IOException {
    try (MockServer server = new MockServer(Defect.NONE)) {
      recordRun(server, "seller-series");
      CommandOutcome outcome = runBench("report --url " + server.getUrl() + " " + ALL_FILES);
      assertThat(outcome.exitCode()).as(outcome.output()).isZero();
      assertThat(outcome.output())
          .contains("240 queries/s for 3 s")
          .containsPattern("tiles +(1[5-9]|2[0-9]|3[0-3])[0-9]/s answered")
          .containsPattern("lag p99 .* generator\\R +[0-9.]+ .*tiles1\\R +[0-9.]+ .*tiles2")
          .containsPattern("samples: all [1-9][0-9]* answers")
          .containsPattern("final state: all [0-9,]+ groups");
    }
    assertThat(runBench("report @events1 @events2 @tiles1").output())
        .contains("recorded by 1 of 2 generators", "highest passing rate: 0");
    assertFails(runBench("report @events1 @tiles1 @tiles2"), "wrong answer");
    assertFails(runBench("report @tiles1 @tiles2"), "without a recording of bench events");

    byte[] bytes = Files.readAllBytes(directory.resolve("events1"));
    Files.write(directory.resolve("events1"), Arrays.copyOf(bytes, bytes.length - 4));
    assertFails(runBench("report " + ALL_FILES), "events1 is not a finished recording");
  }

  @Test
  void catchesALostEventThatNoTileReads() throws IOException {
    try (MockServer server = new MockServer(Defect.LOSES_A_REFUND)) {
      recordRun(server, "standard");
      assertFails(
          runBench("report --url " + server.getUrl() + " " + ALL_FILES),
          "wrong answer to the export of seller_daily_refunds");
    }
  }

  @Test
  void countsADenseHistoryOnce() throws IOException {
    try (MockServer server = new MockServer(Defect.NONE)) {
      String url = " --url " + server.getUrl();
      assertThat(
              runBench(
                      "events --workload production --seed 7 --sellers 300 --days 5"
                          + " --history-events 100 --event-rate 0 --output @events"
                          + url)
                  .output())
          .contains("history: 1,600 events");
      assertThat(runBench("report @events" + url).output())
          .containsPattern("final state: all 1,5[0-9]{2} groups");
    }
  }

  @Test
  void checksTheNormalizedEventsOfTwoProcessesOnARealNode() throws Exception {
    var options = new BenchCluster.Options();
    options.nodeCount = 1;
    options.nodeJavaOptions = "-Xmx1g";
    options.firstPort = ReferenceServerTest.findFreePort();
    options.coresPerNode = 9999;
    try (ProcessGroup processes = new ProcessGroup(new RunMonitor());
        ExecutorService executor = Executors.newCachedThreadPool()) {
      var _ =
          BenchCluster.start(
              options,
              Dataset.readNormalizedSchema(),
              false,
              null,
              null,
              Path.of("../bin/snaproll").toAbsolutePath(),
              processes,
              new PrintWriter(Writer.nullWriter()));
      String url = " --url http://127.0.0.1:" + options.firstPort;
      String events =
          "events --workload normalized --hot-seller --seed 7 --sellers 50 --products 200 --days 5"
              + " --event-rate 1000 --request-rate 10 --duration 4s"
              + url;
      var first =
          executor.submit(() -> runBench(events + " --output @events1 --history-events 900"));
      CommandOutcome second = runBench(events + " --output @events2");
      assertThat(second.exitCode()).as(second.output()).isZero();
      assertThat(first.get().output()).contains("history: 1,170 events");

      assertThat(runBench("report --warm-up 1s @events2 @events1" + url).output())
          .containsPattern("final state: all [0-9,]+ groups")
          .containsPattern("highest passing rate: (0|2000) events/s");
      assertFails(runBench("report @events1" + url), "wrong answer");
    }
  }

  @Test
  void refusesOptionsOnWhichProcessesWouldDisagree() {
    String tiles = "tiles --url http://127.0.0.1:1 --output @tiles --query-rate 1 --start-at ";
    assertThat(runBench(tiles + "2999-01-01T00:00:00Z").output()).contains("--seed is required");
    assertThat(runBench(tiles + "2001-01-01T00:00:00Z").output()).contains("is in the past");
    assertThat(runBench(tiles + "2999-01-01T00:00:00.5Z").output()).contains("whole seconds");
  }

  private void recordRun(MockServer server, String tileMix) {
    String common = " --seed 7 --sellers 100 --days 40 --url " + server.getUrl();
    String events = "events --event-rate 200 --request-rate 10 --duration 5s" + common;
    String tiles =
        "tiles --generators 2 --query-rate 240 --duration 3s --connections 16"
            + " --routing least-requests --tiles %s --start-at %s%s"
                .formatted(
                    tileMix, Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(4), common);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<CompletableFuture<CommandOutcome>> processes =
          Stream.of(
                  events + " --output @events1 --history-events 500",
                  events + " --output @events2",
                  tiles + " --output @tiles1",
                  tiles + " --output @tiles2")
              .map(command -> CompletableFuture.supplyAsync(() -> runBench(command), executor))
              .toList();
      for (CompletableFuture<CommandOutcome> process : processes) {
        assertThat(process.join().exitCode()).as(process.join().output()).isZero();
      }
    }
  }

  /** Replaces each {@code @} with the temporary directory. */
  private CommandOutcome runBench(String command) {
    return runMain(("bench " + command.replace("@", directory + "/")).split(" "));
  }

  private static void assertFails(CommandOutcome outcome, String expectedMessage) {
    assertThat(outcome.output()).contains(expectedMessage).doesNotContain("highest ");
    assertThat(outcome.exitCode()).isEqualTo(1);
  }
}
