package io.snaproll.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.cluster.Cluster;
import io.snaproll.node.TestNode;
import io.snaproll.runtime.FailureLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BulkBuildTest {
  @Test
  void waitsForASnapshotThatTheStateHasNotReached(@TempDir Path directory) throws Exception {
    try (TestNode node = new TestNode(directory, 60_000)) {
      Cluster cluster = node.getNode().getCluster();
      long snapshotId = node.commitRows(1, 1) + 20;
      CompletableFuture<Optional<IOException>> failure = new CompletableFuture<>();
      // The first task runs before start() returns, so no commit can precede it.
      new BulkBuild(
              new BulkBuild.Context(
                  cluster.environment(),
                  cluster.lake(),
                  cluster.log(),
                  new FailureLog(cluster.environment()),
                  Runnable::run,
                  Runnable::run),
              snapshotId,
              _ -> true,
              List.of(0),
              (_, _, _) -> {},
              cause -> failure.complete(Optional.ofNullable(cause)))
          .start();
      assertThat(failure).isNotDone();

      while (cluster.state().getLatest().id() < snapshotId) {
        var _ = node.commitRows(1, 1);
      }

      assertThat(failure.get(1, TimeUnit.MINUTES)).isEmpty();
    }
  }
}
