package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.Outcome;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaLakeTest {
  /** Until the second replication, the replica equals a copy that a node must accept. */
  @Test
  @ExpectedFailure("the acknowledged tag")
  void commitToAReplicaSurvivesTheNextReplication(@TempDir Path directory) throws Exception {
    ObjectStore original = DirectoryStore.create(directory.resolve("original"));
    ObjectStore replica = DirectoryStore.create(directory.resolve("replica"));
    Lake.create(original, LakeConfigs.create(1));
    copyObjects(original, replica);
    createTag(replica, "replica");
    // The original gets more entries than the replica.
    createTag(original, "first");
    createTag(original, "second");

    copyObjects(original, replica);

    assertThat(new CommitLog(Lake.open(replica)).loadLatestState().findTag("replica"))
        .as("the acknowledged tag")
        .isNotNull();
  }

  private static void createTag(ObjectStore store, String name) throws Exception {
    try (LocalCluster cluster = new LocalCluster()) {
      Cluster node = cluster.startNode(Lake.open(store));
      assertThat(LocalCluster.commit(node, new Command.CreateTag(name, null)))
          .isInstanceOf(Outcome.Held.class);
    }
  }

  private static void copyObjects(ObjectStore source, ObjectStore target) throws IOException {
    for (String key : source.list("")) {
      target.putFile(key, Path.of(source.locate(key)));
    }
  }
}
