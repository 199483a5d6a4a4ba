package io.snaproll.cluster;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFollowerTest {
  @Test
  void syncFailsWhileAStoreReadHangsAndSucceedsAfterwards(@TempDir Path directory)
      throws Exception {
    StoreGate gate = new StoreGate("getDurable", "log/");
    AtomicBoolean gated = new AtomicBoolean();
    ObjectStore store =
        new InterceptedStore(
            DirectoryStore.create(directory),
            (operation, key) -> gate.intercept(gated.get() ? operation : "", key));
    try (LocalCluster nodes = new LocalCluster()) {
      LogFollower follower = nodes.startNode(Lake.create(store, LakeConfigs.create(1))).log();
      gated.set(true);
      CompletableFuture<Boolean> first = sync(follower);
      waitUntil(gate::isReached, TIMEOUT);
      CompletableFuture<Boolean> second = sync(follower);

      assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(false);
      assertThat(second).succeedsWithin(TIMEOUT).isEqualTo(false);

      gate.open();
      waitUntil(() -> sync(follower).join(), TIMEOUT);
    }
  }

  @Test
  void nodeWithoutTheStoreFillsAGapFromTheLeader(@TempDir Path directory) throws Exception {
    Lake lake = Lake.create(DirectoryStore.create(directory), LakeConfigs.create(1));
    AtomicBoolean unreachable = new AtomicBoolean();
    ObjectStore store =
        new InterceptedStore(
            lake.store(),
            (_, _) -> {
              if (unreachable.get()) {
                throw new IOException("injected outage");
              }
            });
    try (LocalCluster nodes = new LocalCluster()) {
      Cluster leader = nodes.startNode(lake);
      Cluster follower = nodes.startNode(new Lake(store, lake.config(), lake.schema()));
      unreachable.set(true);
      // The leader does not push the entry that removes a member.
      LocalCluster.commit(leader, new Command.RemoveMember(follower.self()));
      LocalCluster.commit(leader, new Command.AddMember(follower.self()));

      long snapshotId = leader.state().getLatest().id();
      waitUntil(() -> follower.state().getLatest().id() >= snapshotId, TIMEOUT);
    }
  }

  private static CompletableFuture<Boolean> sync(LogFollower follower) {
    CompletableFuture<Boolean> succeeded = new CompletableFuture<>();
    follower.sync(result -> assertThat(succeeded.complete(result)).as("first callback").isTrue());
    return succeeded;
  }
}
