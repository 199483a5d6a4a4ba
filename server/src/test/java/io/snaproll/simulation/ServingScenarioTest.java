package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.simulation.HoldClients.Grant;
import io.snaproll.simulation.ReadClients.Request;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Past defects of reads and of visibility. */
class ServingScenarioTest {
  private static final String VIEW_NAME = "orders_daily";
  private static final String ADDED_VIEW_DDL = new ViewModel("added", 0, 0).formatDdl();

  @ScriptedTest
  void readOfASnapshotDoesNotShareThe404OfADeletedTag(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, 1, 60_000)) {
      Machine node = cluster.getNode(0);
      long snapshotId = cluster.commitRequest(node);
      cluster.commitCommand(node, new Command.CreateTag("close", snapshotId));
      Grant tag = new Grant("close", true, snapshotId, 0, 0);
      // Without half of the shards, the shared scan keeps selecting its snapshot.
      cluster.getNode(1).crash();
      cluster.scheduler.runFor(2 * SECOND);
      Request request = createRequest(VIEW_NAME, 0, snapshotId);
      CompletableFuture<Reply> tagReply =
          cluster.sendRead(node, new Request(request.questions(), 0, snapshotId, tag, null));
      cluster.scheduler.runFor(10 * MILLISECOND);
      CompletableFuture<Reply> snapshotReply = cluster.sendRead(node, request);
      cluster.scheduler.runFor(10 * MILLISECOND);

      tag.deleted = true;
      cluster.commitCommand(node, new Command.DeleteTag("close"));

      assertThat(cluster.awaitResult(tagReply).refusal().code()).isEqualTo(ErrorCode.NOT_FOUND);
      assertThat(cluster.awaitResult(snapshotReply).refusal().code())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void scanSurvivesALostReplyOfTheOnlyReplica() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 2, 1, 60_000)) {
      Machine node = cluster.getNode(0);
      long snapshotId = cluster.commitRequest(node);
      cluster.scheduler.runFor(30 * SECOND);
      cluster.simulation.network.cutLink(
          cluster.getNode(1).getNodeId(),
          node.getNodeId(),
          cluster.scheduler.getNowMicros() + 100 * MILLISECOND);

      Reply reply =
          cluster.awaitResult(cluster.sendRead(node, createRequest(VIEW_NAME, 0, snapshotId)));

      assertThat(reply.refusal()).isNull();
    }
  }

  @Test
  void exportWhoseLongScanLosesItsSnapshotScansAgain() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitRequest(node);
      node.slowDownExecutor("scan", 300 * MILLISECOND);
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      node.<Answer>call(
          (process, loop) -> {
            Query query = process.getServe().parse(Caller.LOCAL, VIEW_NAME + "?format=csv");
            RequestContext context =
                new RequestContext(
                    process.getCluster().environment(),
                    process.getCluster().memory(),
                    MemoryPool.QUERIES,
                    "client");
            return process.getServe().read(List.of(query), query.options(), loop, context);
          },
          (answer, refusal) -> reply.complete(new Reply(answer, refusal)));
      // The scan stalls only once it has passed the check of its time in the queue.
      cluster.scheduler.runFor(450 * MILLISECOND);
      node.slowDownExecutor("scan", 60 * SECOND);
      cluster.scheduler.runFor(SECOND);
      node.slowDownExecutor("scan", 0);
      for (int i = 0; i < 12; i++) {
        cluster.commitRequest(node);
        cluster.scheduler.runFor(5 * SECOND);
      }

      assertThat(cluster.awaitResult(reply).refusal()).isNull();
    }
  }

  @Test
  void scanWhoseTaggedSnapshotLeavesTheHeapReadsItsCheckpoint() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      cluster.waitUntil(
          "the first checkpoint", () -> !cluster.simulation.storage.list("checkpoints/").isEmpty());
      long snapshotId = cluster.commitRequest(node);
      cluster.commitCommand(node, new Command.CreateTag("close", snapshotId));
      cluster.commitRequest(node);
      // The next checkpoint, 30 s after the first, covers the tag, which the shards then release.
      cluster.scheduler.runFor(27 * SECOND);
      node.slowDownExecutor("scan", 300 * MILLISECOND);
      CompletableFuture<Reply> reply =
          cluster.sendRead(node, createRequest(VIEW_NAME, 0, snapshotId));
      // The scan stalls only once it has passed the check of its time in the queue.
      cluster.scheduler.runFor(450 * MILLISECOND);
      node.slowDownExecutor("scan", 8 * SECOND);
      cluster.scheduler.runFor(SECOND);
      node.slowDownExecutor("scan", 0);

      assertThat(cluster.awaitResult(reply).refusal()).isNull();
    }
  }

  @ScriptedTest
  void reportedProgressIsNeverBehindAnAnswer(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      node.slowDownExecutor("apply", 10 * MILLISECOND);
      for (int i = 0; i < 5; i++) {
        long snapshotId = cluster.commitRequest(node);

        Answer answer = cluster.readAnswer(node, createRequest(VIEW_NAME, snapshotId, null));
        assertThat(node.getServedSnapshotId()).isGreaterThanOrEqualTo(answer.snapshotId());
      }
    }
  }

  @ScriptedTest
  void slowApplyOfFewRowsHoldsIngest(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      Machine ingestNode = cluster.addNode(Role.INGEST);
      node.slowDownExecutor("apply", 30 * MILLISECOND);
      List<Long> acknowledgedIds = new ArrayList<>();
      for (int i = 0; i < 600; i++) {
        cluster.simulation.writes.sendRequestTo(ingestNode, acknowledgedIds::add);
        cluster.assertInvariant(
            "every commit is visible within 10 s",
            50 * MILLISECOND,
            () ->
                cluster.simulation.history.getStalenessMillis(node.getServedSnapshotId()) < 10_000);
      }
      assertThat(acknowledgedIds).hasSizeGreaterThan(300);
    }
  }

  @ScriptedTest
  void laggingNodeForwardsReadsOnlyToAMuchFresherPeer(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine peer = cluster.getNode(0);
      Machine lagging = cluster.addNode(Role.SERVE);
      Request request = createRequest(VIEW_NAME, 0, null);
      stallApply(cluster, lagging);
      long peerSnapshotId = cluster.commitRequest(peer);
      cluster.scheduler.runFor(1_100 * MILLISECOND);
      assertThat(cluster.readAnswer(lagging, request).snapshotId()).isEqualTo(peerSnapshotId);

      stallApply(cluster, peer);
      cluster.commitRequest(peer);
      cluster.scheduler.runFor(3 * SECOND);
      assertThat(cluster.readAnswer(lagging, request).snapshotId())
          .isEqualTo(lagging.getServedSnapshotId())
          .isLessThan(peerSnapshotId);
    }
  }

  @ScriptedTest
  void restartedClusterTakesEventsOnlyOnceEveryNodeHasItsShards(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 60_000)) {
      List<Machine> nodes = cluster.simulation.machines;
      nodes.forEach(Machine::crash);
      nodes.forEach(Machine::start);
      nodes.getFirst().slowDownExecutor("apply", 3 * SECOND);
      nodes.getLast().slowDownExecutor("apply", 6 * SECOND);
      cluster.scheduler.runFor(2 * SECOND);
      nodes.forEach(node -> node.slowDownExecutor("apply", 0));

      List<Long> acknowledgedIds = new ArrayList<>();
      for (int i = 0; i < 30; i++) {
        cluster.simulation.writes.sendRequestTo(nodes.getFirst(), acknowledgedIds::add);
        cluster.scheduler.runFor(100 * MILLISECOND);
      }
      assertThat(nodes.getFirst().getServedSnapshotId()).isNotNegative();
      assertThat(nodes.getLast().getServedSnapshotId()).isNegative();
      assertThat(acknowledgedIds).isEmpty();
      cluster.waitUntilReady();
      cluster.commitRequest(nodes.getFirst());
    }
  }

  @ScriptedTest
  void laggingNodeFindsAnAddedView(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      assertReadableOnLaggingNode(cluster, ADDED_VIEW_DDL);
    }
  }

  @ScriptedTest
  void laggingNodeFindsAReplacedView(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      changeSchema(cluster, ADDED_VIEW_DDL);
      assertReadableOnLaggingNode(cluster, "DROP MATERIALIZED VIEW added;" + ADDED_VIEW_DDL);
    }
  }

  private static void assertReadableOnLaggingNode(ScriptedCluster cluster, String ddl) {
    Machine lagging = cluster.addNode(Role.SERVE);
    cluster.commitRequest(cluster.getNode(0));
    long endMicros = cluster.scheduler.getNowMicros() + 5 * SECOND;
    cluster.partitionFromPeers(lagging, 5 * SECOND);
    lagging.cutStore(endMicros);
    changeSchema(cluster, ddl);
    Answer first = cluster.readAnswer(cluster.getNode(0), createRequest("added", 0, null));
    Request request = createRequest("added", first.snapshotId(), null);

    Reply reply = cluster.awaitResult(cluster.sendRead(lagging, request));
    assertThat(reply.refusal().code()).isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.scheduler.runFor(endMicros - cluster.scheduler.getNowMicros());
    // The node catches up between parsing the query and reading it.
    lagging.slowDownExecutor("http", 2 * SECOND);
    CompletableFuture<Reply> laterReply = cluster.sendRead(lagging, request);
    cluster.scheduler.runFor(SECOND);
    lagging.slowDownExecutor("http", 0);
    assertThat(cluster.awaitResult(laterReply).refusal()).isNull();
  }

  private static void stallApply(ScriptedCluster cluster, Machine node) {
    node.slowDownExecutor("apply", 60 * SECOND);
    cluster.scheduler.runFor(200 * MILLISECOND);
  }

  private static void changeSchema(ScriptedCluster cluster, String ddl) {
    SchemaCatalog catalog = cluster.getNode(0).getCluster().lake().catalog();
    Schema base = catalog.getVersions().getLatest();
    cluster.commitCommand(
        cluster.getNode(0),
        Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1));
    cluster.waitUntil(
        "the backfill ends", () -> catalog.getVersions().listActiveBackfills().isEmpty());
  }
}
