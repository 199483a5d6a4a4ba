package io.snaproll.api.http;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.Principal;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Command;
import io.snaproll.lake.Hold;
import io.snaproll.node.TestNode;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.sql.RequestPin;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a request needs a pin of its own. */
class RequestPinTest {
  private final Executor executor = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
  @AutoClose private TestNode node;
  private Cluster cluster;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    SchemaDefinition schema =
        SchemaDefinition.capture(
            """
            CREATE TABLE sales (
              id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR NOT NULL
            ) WITH (version_column = 'version');
            CREATE MATERIALIZED VIEW labels AS
            SELECT label, COUNT(*) AS row_count FROM sales GROUP BY 1;
            """);
    node = new TestNode(directory, schema, 400, (_, _) -> {});
    waitUntil(node.getNode()::isReady, TIMEOUT);
    cluster = node.getNode().getCluster();
    node.waitUntilVisible(node.commitRows(3, 1));
  }

  @Test
  void aRequestPinsASnapshotThatAnotherPrincipalHasPinned() throws Exception {
    Principal owner = new Principal(AccessRole.ANALYST, "other");
    commit(cluster, new Command.CreatePin("other", null, 600_000, owner));
    long snapshotId = cluster.state().getRetention().listHeldSnapshotIds()[0];
    var options =
        new ReadOptions(
            0, OptionalLong.of(snapshotId), Optional.empty(), OptionalLong.empty(), false);

    CompletableFuture<Boolean> read =
        new RequestPin(
                cluster.environment(),
                cluster.lake(),
                cluster.log(),
                cluster.proposer(),
                cluster.peers(),
                Caller.LOCAL,
                options,
                executor)
            .runRead(
                listener -> {
                  executor.execute(() -> listener.accept(snapshotId));
                  return new CompletableFuture<>();
                });
    waitUntil(this::hasCallerPin, TIMEOUT);
    commit(cluster, new Command.DeletePin("other", owner));

    assertThat(cluster.state().isHeld(snapshotId)).isTrue();
    read.complete(true);
    waitUntil(() -> !hasCallerPin(), TIMEOUT);
  }

  private boolean hasCallerPin() {
    return cluster.state().getRetention().pins().stream()
        .map(Hold::owner)
        .anyMatch(Caller.LOCAL.getPrincipal()::equals);
  }
}
