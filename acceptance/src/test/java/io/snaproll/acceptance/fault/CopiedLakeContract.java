package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.IndependentNodes;
import io.snaproll.acceptance.harness.IndependentNodes.LakeLocation;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes run on a lake, and a copy of it must get none of the events that they acknowledge. */
public abstract class CopiedLakeContract {
  private static final long SELLER_ID = 1;

  protected final Path directory = Launcher.createRunDirectory("copied-lake");
  private final IndependentNodes processes = new IndependentNodes(directory);
  private final List<Node> nodes = new ArrayList<>();
  private int orderCount;
  private long lastSnapshotId;

  /** The two stores. */
  protected enum Store {
    ORIGINAL,
    COPY
  }

  /** Returns the directory that holds the files of {@code store}. */
  protected abstract Path getVolume(Store store);

  /** Makes the location {@code name} lead to {@code store}, also for a process that uses it. */
  protected abstract LakeLocation pointLocation(String name, Store store) throws IOException;

  @BeforeEach
  void startNodes() throws IOException {
    pointLocation("init", Store.ORIGINAL)
        .runCommand("init", "--schema", Launcher.MARKETPLACE_SCHEMA);
    for (String id : List.of("n0", "n1")) {
      nodes.add(processes.startNode(id, pointLocation(id, Store.ORIGINAL)));
    }
    nodes.forEach(Node::waitUntilReady);
    commitOrder(nodes.getFirst());
    copyNewFiles();
  }

  @AfterEach
  void killNodes() {
    processes.close();
  }

  @Test
  void nodeOnACopyStaysOutOfTheClusterAndStopsIfTheCopyIsAReplica() throws IOException {
    Node backup = processes.startNode("backup", pointLocation("backup", Store.COPY));
    long copySnapshotId = commitOrders(backup.getClient(), formatOrder("copy", 1, SELLER_ID, 500));
    for (Node node : nodes) {
      assertThat(node.getClient().getPath("/v1/status").body()).doesNotContain("backup");
      node.terminateProcess();
      node.startProcess();
      node.waitUntilReady();
      commitOrder(node);
    }
    assertTotal(
        querySellerTotal(backup.getClient(), SELLER_ID, "min_snapshot=" + copySnapshotId), 2, 501);
    assertEraseIsRefused(pointLocation("erase", Store.COPY), nodes.getFirst());
    assertEraseIsRefused(pointLocation("erase", Store.ORIGINAL), backup);

    Waiting.waitUntil(
        "the node on the replica exits",
        () -> {
          copyNewFiles();
          return catchThrowable(backup::requireRunning) != null;
        });
    assertThat(directory.resolve("backup.log")).content().contains("is a replica of the lake");
    assertOriginalHasEveryOrder();
  }

  @Test
  void repointedFollowerAndLeaderAcknowledgeNothingUntilPointedBack() throws IOException {
    String leaderId = getLeaderId(nodes.getFirst());
    List<Node> leaderLast = nodes.getLast().getId().equals(leaderId) ? nodes : nodes.reversed();
    for (int index = 0; index < leaderLast.size(); index++) {
      Node repointed = leaderLast.get(index);
      waitForNewSentinels();
      pointLocation(repointed.getId(), Store.COPY);

      assertProblem(sendOrderOnce(repointed), 503);
      commitOrder(leaderLast.get(1 - index));
      assertThat(directory.resolve(repointed.getId() + ".log"))
          .content()
          .contains("is no longer the store on which this node started");

      pointLocation(repointed.getId(), Store.ORIGINAL);
      commitOrder(repointed);
    }
    assertOriginalHasEveryOrder();
  }

  @Test
  void leaderThatResumesOnACloneOfItsPauseAcknowledgesNothing() throws IOException {
    String leaderId = getLeaderId(nodes.getFirst());
    List<Node> leaderLast = nodes.getLast().getId().equals(leaderId) ? nodes : nodes.reversed();
    Node paused = leaderLast.getLast();
    paused.pauseProcess();
    copyNewFiles();
    commitOrder(leaderLast.getFirst());
    waitForNewSentinels();
    pointLocation(paused.getId(), Store.COPY);
    CompletableFuture<Response> response =
        CompletableFuture.supplyAsync(() -> sendOrderOnce(paused));

    paused.resumeProcess();

    assertProblem(response.join(), 503);
    pointLocation(paused.getId(), Store.ORIGINAL);
    commitOrder(paused);
    assertOriginalHasEveryOrder();
  }

  /** A clone of a server's volume differs from the original once the nodes renewed these. */
  private void waitForNewSentinels() {
    Path original = getVolume(Store.ORIGINAL);
    Waiting.waitUntil(
        "each node has written sentinels that the copy lacks",
        () ->
            Directories.listFiles(original).stream()
                    .map(file -> getVolume(Store.COPY).resolve(original.relativize(file)))
                    .filter(file -> file.toString().contains("/sentinel-") && !Files.exists(file))
                    .count()
                >= 3L * nodes.size());
  }

  private void assertOriginalHasEveryOrder() throws IOException {
    nodes.forEach(Node::requireRunning);
    nodes.forEach(Node::killProcess);
    nodes.forEach(Node::startProcess);
    nodes.forEach(Node::waitUntilReady);
    ApiClient client = nodes.getFirst().getClient();
    assertTotal(
        querySellerTotal(client, SELLER_ID, "min_snapshot=" + lastSnapshotId),
        orderCount,
        orderCount);
    pointLocation("verify", Store.ORIGINAL).runCommand("verify", "--url", client.getUrl());
  }

  private static void assertEraseIsRefused(LakeLocation lake, Node node) {
    assertThatThrownBy(
            () ->
                lake.runCommand(
                    "erase",
                    "--url=" + node.getClient().getUrl(),
                    "--table=orders",
                    "--where=seller_id=1",
                    "--columns=status"))
        .hasMessageContaining("serves another copy of the lake");
  }

  private void commitOrder(Node node) {
    orderCount++;
    lastSnapshotId = commitOrders(node.getClient(), formatOrder("o" + orderCount, 1, SELLER_ID, 1));
  }

  private static Response sendOrderOnce(Node node) {
    return node.getClient()
        .sendRequest(
            "POST",
            ORDERS_PATH,
            BodyPublishers.ofString(formatOrder("refused", 1, SELLER_ID, 500)),
            Map.of("Content-Type", ApiClient.JSON_LINES),
            Waiting.DEFAULT_TIMEOUT);
  }

  private static String getLeaderId(Node node) {
    return node.getClient().getPath("/v1/status").getField("leader_id").asString("");
  }

  /** Replicates in one direction, and deletes nothing. */
  private void copyNewFiles() {
    Path original = getVolume(Store.ORIGINAL);
    Path partialFile = directory.resolve("partial");
    for (Path file : Directories.listFiles(original)) {
      Path target = getVolume(Store.COPY).resolve(original.relativize(file));
      try {
        if (!Files.exists(target)) {
          MoreFiles.createParentDirectories(target);
          Files.move(Files.copy(file, partialFile, REPLACE_EXISTING), target, REPLACE_EXISTING);
        }
      } catch (NoSuchFileException _) {
        // The file was deleted after the listing.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
