package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.runtime.SystemEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Nodes on real threads in one process. Closing it fails if any of their tasks threw. */
public final class LocalCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final LocalTransport.Network network = new LocalTransport.Network();
  private final List<SystemEnvironment> environments = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  /** Starts a node with every role, and returns once it is a member. */
  public Cluster startNode(Lake lake) throws Exception {
    int index = environments.size();
    Member member =
        new Member("node" + index, index + 1, "local", index, List.of(Member.Role.values()));
    environments.add(new SystemEnvironment(failures::add));
    Cluster node = createNode(lake, member);
    node.start();
    waitUntil(node.ownMembership()::isMember, TIMEOUT);
    return node;
  }

  public void stopNode(Cluster node) {
    environments.get(node.self().port()).close();
  }

  public static Outcome commit(Cluster node, Command command) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    node.proposer().propose(command, outcome::complete);
    return outcome.join();
  }

  public static void waitUntil(Callable<Boolean> condition, Duration timeout) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(timeout);
      Thread.sleep(5);
    }
  }

  @Override
  public void close() {
    environments.forEach(SystemEnvironment::close);
    if (!failures.isEmpty()) {
      throw new AssertionError("a task failed", failures.getFirst());
    }
  }

  private Cluster createNode(Lake lake, Member member) throws IOException {
    return new Cluster(environments.getLast(), network.connect(member), lake, member);
  }
}
