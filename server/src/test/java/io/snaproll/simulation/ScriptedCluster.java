package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.Outcome;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.simulation.EventModel.Question;
import io.snaproll.simulation.ReadClients.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A simulation whose requests and faults a test orders one by one. The seed draws only latencies
 * and row values, and every check of the random runs applies.
 */
final class ScriptedCluster implements AutoCloseable {
  private static final long TIMEOUT_MICROS = 30 * SECOND;

  /** Exactly one of the fields is null. */
  record Reply(Answer answer, RequestException refusal) {}

  final Simulation simulation;
  final Scheduler scheduler;

  /** Starts {@code nodeCount} nodes with all roles, of which node 0 leads. */
  ScriptedCluster(long seed, int nodeCount, int replicaCount, long retentionMillis) {
    this(seed, nodeCount, Scenario.createFaultFree(replicaCount, 2, retentionMillis));
  }

  ScriptedCluster(long seed, int nodeCount, Scenario scenario) {
    scheduler = new Scheduler(seed, false);
    simulation = new Simulation(scheduler, scenario);
    for (int i = 0; i < nodeCount; i++) {
      addNode(Role.values());
    }
  }

  /** Returns a read of the whole of a view; {@code snapshotId} is null for the newest. */
  static Request createRequest(String viewName, long minSnapshotId, Long snapshotId) {
    Question question = new Question(viewName, null, true, true);
    return new Request(List.of(question), minSnapshotId, snapshotId, null, null);
  }

  /** Returns once every node is ready, and has had time to drop the replicas that moved. */
  Machine addNode(Role... roles) {
    simulation.addMachine(List.of(roles));
    waitUntilReady();
    scheduler.runFor(500 * MILLISECOND);
    return simulation.machines.getLast();
  }

  Machine getNode(int index) {
    return simulation.machines.get(index);
  }

  Member getLeader() {
    return simulation.history.getState().getLeader();
  }

  boolean isMember(Machine machine) {
    return simulation.history.getState().getMembership().findMember(machine.getNodeId()) != null;
  }

  long commitRequest(Machine machine) {
    CompletableFuture<Long> snapshotId = new CompletableFuture<>();
    simulation.writes.sendRequestTo(machine, snapshotId::complete);
    return awaitResult(snapshotId);
  }

  Outcome commitCommand(Machine machine, Command command) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    machine.propose(command, outcome::complete);
    return awaitResult(outcome);
  }

  CompletableFuture<Reply> sendRead(Machine machine, Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    simulation.reads.send(
        machine, request, (answer, refusal) -> reply.complete(new Reply(answer, refusal)));
    return reply;
  }

  CompletableFuture<Reply> sendExport(Machine machine, String viewName) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    machine.<Answer>call(
        (node, loop) -> {
          Cluster cluster = node.getCluster();
          Query query = node.getServe().parse(Caller.LOCAL, viewName + "?format=csv");
          RequestContext context =
              new RequestContext(
                  cluster.environment(), cluster.memory(), MemoryPool.QUERIES, "client");
          return node.getServe().read(List.of(query), query.options(), loop, context);
        },
        (answer, refusal) -> reply.complete(new Reply(answer, refusal)));
    return reply;
  }

  Answer readAnswer(Machine machine, Request request) {
    Reply reply = awaitResult(sendRead(machine, request));
    assertThat(reply.refusal()).isNull();
    return reply.answer();
  }

  void restartNode(Machine machine) {
    machine.crash();
    machine.start();
    waitUntilReady();
  }

  void partitionFromPeers(Machine machine, long durationMicros) {
    long endMicros = scheduler.getNowMicros() + durationMicros;
    for (Machine peer : simulation.machines) {
      simulation.network.cutLink(machine.getNodeId(), peer.getNodeId(), endMicros);
      simulation.network.cutLink(peer.getNodeId(), machine.getNodeId(), endMicros);
    }
  }

  <T> T awaitResult(CompletableFuture<T> result) {
    waitUntil("the request succeeds or the reply arrives", result::isDone);
    return result.join();
  }

  void waitUntilReady() {
    waitUntil("every node is ready", () -> simulation.machines.stream().allMatch(Machine::isReady));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT_MICROS)).as(description).isTrue();
  }

  /** Checks {@code condition} after every event of the next {@code durationMicros}. */
  void assertInvariant(String description, long durationMicros, BooleanSupplier condition) {
    boolean isViolated = scheduler.runUntil(() -> !condition.getAsBoolean(), durationMicros);
    assertThat(isViolated).as("violation of: %s", description).isFalse();
  }

  @Override
  public void close() {
    simulation.close();
  }
}
