package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.simulation.EventModel.Question;
import io.snaproll.simulation.ReadClients.Request;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads of partitioned shards. The simulation compares every answer with a recompute. */
class PlacementScenarioTest {
  private static final String VIEW_NAME = "orders_daily";

  @ScriptedTest
  void popularQueriesNeedNoOtherNode(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, 1, 60_000)) {
      Machine node = cluster.getNode(0);
      long oldId = cluster.commitRequest(node);
      commitAndRead(cluster, node, 12);
      long shardReadCount = cluster.simulation.network.getShardReadCount();
      assertThat(shardReadCount).isPositive();

      commitAndRead(cluster, node, 5);
      assertThat(cluster.simulation.network.getShardReadCount()).isEqualTo(shardReadCount);

      cluster.readAnswer(node, new Request(listQuestions(), 0, oldId, null, null));
      assertThat(cluster.simulation.network.getShardReadCount()).isGreaterThan(shardReadCount);
    }
  }

  @ScriptedTest
  void readOfAPausedOwnerIsHedged(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 4, 2, 60_000)) {
      long snapshotId = cluster.commitRequest(cluster.getNode(0));
      cluster.scheduler.runFor(SECOND);
      cluster.getNode(1).pause(SECOND);
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      for (int index : new int[] {0, 2, 3}) {
        for (Question question : listQuestions()) {
          Request request = new Request(List.of(question), snapshotId, null, null, null);
          replies.add(cluster.sendRead(cluster.getNode(index), request));
        }
      }
      cluster.scheduler.runFor(200 * MILLISECOND);

      assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().answer() != null);
    }
  }

  /** Reads each commit's tiles one by one, and as a page. */
  private static void commitAndRead(ScriptedCluster cluster, Machine node, int commitCount) {
    for (int i = 0; i < commitCount; i++) {
      long snapshotId = cluster.commitRequest(node);
      cluster.readAnswer(node, new Request(listQuestions(), snapshotId, null, null, null));
      for (Question question : listQuestions()) {
        cluster.readAnswer(node, new Request(List.of(question), snapshotId, null, null, null));
      }
      cluster.scheduler.runFor(100 * MILLISECOND);
    }
  }

  /** Returns the totals and each seller's series. */
  private static List<Question> listQuestions() {
    List<Question> questions = new ArrayList<>();
    questions.add(new Question(VIEW_NAME, null, false, true));
    for (long sellerId = 0; sellerId < EventModel.SELLER_COUNT; sellerId++) {
      questions.add(new Question(VIEW_NAME, sellerId, false, true));
    }
    return questions;
  }
}
