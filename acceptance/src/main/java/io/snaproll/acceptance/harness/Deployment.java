package io.snaproll.acceptance.harness;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The cluster that a workload runs against, whoever started its nodes. */
public interface Deployment extends AutoCloseable {
  Duration READY_TIMEOUT = Duration.ofMinutes(5);

  List<? extends Endpoint> getNodes();

  List<? extends Endpoint> getNodes(String role);

  Duration getRetention();

  void waitUntilReady();

  /** Throws if a node is known to have exited. */
  void requireRunning();

  /** Runs {@code snaproll verify}; empty if this machine has no access to the lake. */
  Optional<Launcher.Result> verifyLake();

  /** Returns the id of the leader according to the first node; empty during a failover. */
  default String getLeaderId() {
    Response status = getNodes().getFirst().getClient().getPath("/v1/status");
    return status.getField("leader_id").asString("");
  }

  @Override
  void close();
}
