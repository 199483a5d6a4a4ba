package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The lake that release 4 wrote; the README beside {@link #ARCHIVE} lists its content. */
class Release4LakeTest {
  private static final Path ARCHIVE =
      Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/lakes/release-4/lake.zip");
  private static final String ERASURE =
      formatJson("{'table':'orders','columns':['channel'],'keys':[['0']]}");

  @Test
  void keepsEveryAnswerThroughTheUpgradeAndAnOfflineRebuild() throws IOException {
    try (Cluster cluster =
        Cluster.builder("release-4")
            .setArchive(ARCHIVE)
            .enableFrequentMaintenance()
            .addNodes(2)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      List<String> answers = readAnswers(cluster.getDirectory());
      cluster.getNodes().forEach(node -> assertAnswers(node.getClient(), answers));
      waitUntil(
          "the interrupted replacement ends",
          () -> !client.getPath("/v1/schema").body().contains("backfilling"));
      assertProblem(
          client.sendWithRetries("POST", "/v1/erasure", ERASURE),
          422,
          "view buyers",
          "snaproll upgrade");

      assertThat(Launcher.runCommand("upgrade", "--url", client.getUrl()).standardOutput())
          .contains("from 4 to 5");
      assertAnswers(client, answers);
      rebuildOffline(cluster);
      assertAnswers(client, answers);

      client.sendWithRetries("POST", "/v1/erasure", ERASURE).requireStatus(200);
      waitUntil(
          "the events are rewritten",
          () -> client.getPath("/v1/erasure").body().matches(".*(replaced_files|complete).*"));
      rebuildOffline(cluster);
      assertAnswers(client, answers);
      assertThat(
              Stream.of("between_erasures", "past", "replaced", "last")
                  .parallel()
                  .map(tag -> cluster.runVerify("--tag=" + tag))
                  .toList())
          .allMatch(result -> result.exitCode() == 0);
    }
  }

  @Test
  void restoresItsBackup() throws IOException {
    Path directory = Launcher.createRunDirectory("release-4-backup");
    Directories.extractArchive(ARCHIVE, directory);
    Path lake = directory.resolve("restored");
    Launcher.Result result =
        Launcher.runCommand("restore", "--from=" + directory.resolve("backup"), "--lake=" + lake);
    assertThat(result.exitCode()).as("%s", result).isZero();
    try (Cluster cluster =
        Cluster.builder("release-4-restored")
            .useExistingLake(lake.toString())
            .addNodes(1)
            .startCluster()) {
      assertAnswers(
          cluster.getClient(0),
          readAnswers(directory).stream().filter(line -> line.contains("?")).toList());
      assertThat(cluster.runVerify().exitCode()).isZero();
    }
  }

  private static void rebuildOffline(Cluster cluster) {
    cluster.killAllNodes();
    cluster.getNodes().forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
    Stream.of("changelog", "index", "checkpoints")
        .map(cluster.getLakeDirectory()::resolve)
        .forEach(Directories::deleteDirectory);
    cluster.startAllNodes();
  }

  private static List<String> readAnswers(Path directory) throws IOException {
    List<String> lines = Files.readAllLines(directory.resolve("answers.tsv"));
    assertThat(lines).hasSize(38);
    return lines;
  }

  private static void assertAnswers(ApiClient client, List<String> lines) {
    for (String line : lines) {
      String[] fields = line.split("\t", 3);
      Response answer = client.queryRollup(fields[0]);
      assertThat(answer.getRows()).as(fields[0]).isEqualTo(fields[2]);
      assertThat(answer.getField("columns")).as(fields[0]).hasToString(fields[1]);
    }
    assertThat(client.getPath("/v1/schema").getField("seller_views"))
        .map(JsonNode::asString)
        .containsExactly("revenue");
  }
}
