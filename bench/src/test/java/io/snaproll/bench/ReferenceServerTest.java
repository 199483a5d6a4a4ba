package io.snaproll.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each reference at a tiny size. {@code .ci/run} installs PostgreSQL. */
@EnabledOnOs(OS.LINUX)
class ReferenceServerTest {
  // No machine has this many cores, so the test's process is not pinned.
  private static final String SMALL_RUN =
      "--seed 7 --sellers 300 --days 40 --history-events 5000 --cores-per-node 9999"
          + " --warm-up 300ms --duration 1500ms ";
  private static final String EQUAL_FINAL_STATE =
      "final state: all [0-9,]+ groups .* equal the model";

  @Test
  void postgresAnswersEveryTileTypeLikeTheModel() {
    String output = runPostgres("--event-rate 2000 --query-rate 1500");
    for (TileType type : TileType.STANDARD) {
      assertThat(output).containsPattern(formatCheckedRowPattern(type));
    }
  }

  @Test
  void postgresComputesTopSellersOfAnyWeek() {
    assertThat(runPostgres("--tiles weekly-top-sellers --event-rate 0 --query-rate 100"))
        .containsPattern(formatCheckedRowPattern(TileType.TOP_SELLERS));
  }

  @Test
  void postgresKeepsItsRollupsExactUnderConcurrentWriters() {
    assertThat(runPostgres("--ingest 20,500"))
        .containsPattern("rate: [1-9][0-9]* events/s in requests of 20, [1-9][0-9]* events/s");
  }

  @Test
  void nettyReturnsABodyOfTheModelsMeanLength() {
    String output =
        runBench("--server netty --tiles seller-series --query-rate 300 --connections 8");
    assertThat(output)
        .containsPattern("(?s)fixed body: ([1-9][0-9,]{2,}) bytes.*mean body \\1 bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http2", "http2 --workload production", "pages --workload production"})
  void nettyAnswersEveryTileOfEachProtocol(String options) {
    assertThat(
            runBench(
                "--server netty --tiles seller-series --query-rate 300 --connections 8 --protocol "
                    + options))
        .containsPattern("tiles +[1-9][0-9]*/s answered, 0 refused, 0 failed, mean body [1-9]");
  }

  @Test
  @EnabledIfSystemProperty(
      named = "snaproll.pinot",
      matches = "true",
      disabledReason = "downloads 300 MB")
  void pinotEndsInTheModelsState() {
    assertThat(
            runBench("--server pinot --launcher ../bin/snaproll --event-rate 1000 --query-rate 20"))
        .containsPattern(EQUAL_FINAL_STATE);
  }

  @Test
  @EnabledIfSystemProperty(
      named = "snaproll.flink",
      matches = "true",
      disabledReason = "downloads 200 MB")
  void flinkEndsInTheModelsState() {
    assertThat(
            runBench(
                "--server flink --launcher ../bin/snaproll --workload normalized --products 3000"
                    + " --ingest 500 --flink-option parallelism.default=2"))
        .containsPattern(EQUAL_FINAL_STATE);
  }

  private static String formatCheckedRowPattern(TileType type) {
    return type.getLabel() + " .* [1-9][0-9]*\\R";
  }

  private static String runPostgres(String options) {
    assumeTrue(PostgresProcess.isInstalled(), "PostgreSQL 18 is not on the PATH");
    String output = runBench("--server postgres " + options);
    assertThat(output).containsPattern(EQUAL_FINAL_STATE);
    return output;
  }

  private static String runBench(String options) {
    String arguments = "bench " + SMALL_RUN + options + " --port " + findFreePort();
    CommandOutcome outcome = CommandOutcome.runMain(arguments.split(" "));
    assertThat(outcome.exitCode()).as(outcome.output()).isZero();
    return outcome.output();
  }

  /** Below the ephemeral ports, which any client connection may take. */
  static int findFreePort() {
    for (int port = 20_000 + (int) (ProcessHandle.current().pid() % 200) * 30; ; port += 30) {
      try {
        return ProcessGroup.listFreeNodeUrls(port, 3).getFirst().getPort();
      } catch (RunFailedException e) {
        assertThat(port).as(e.getMessage()).isLessThan(30_000);
      }
    }
  }
}
