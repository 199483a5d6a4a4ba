package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.runtime.SystemEnvironment;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaLakeTest {
  private static final String FIRST_ENTRY_KEY = CommitLog.getDefiningKey(1);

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

  @Test
  void logThatMixesTwoCopiesIsRefused(@TempDir Path directory) throws Exception {
    ObjectStore original = DirectoryStore.create(directory.resolve("original"));
    ObjectStore replica = DirectoryStore.create(directory.resolve("replica"));
    Lake.create(original, LakeConfigs.create(1));
    copyObjects(original, replica);
    createTag(replica, "replica");
    createTag(original, "original");

    replica.put(FIRST_ENTRY_KEY, original.get(FIRST_ENTRY_KEY));

    assertThatIOException()
        .isThrownBy(() -> new CommitLog(Lake.open(replica)).loadLatestState())
        .withMessageContaining("log entries 1 and 2 are of different copies");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeStopsWhenReplicationReplacesOrDeletesItsEntry(boolean deletes, @TempDir Path directory)
      throws Exception {
    ObjectStore original = DirectoryStore.create(directory.resolve("original"));
    ObjectStore replica = DirectoryStore.create(directory.resolve("replica"));
    Lake.create(original, LakeConfigs.create(1));
    copyObjects(original, replica);
    createTag(original, "original");
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    try (SystemEnvironment environment = new SystemEnvironment(failure::complete)) {
      startNode(environment, replica);

      if (deletes) {
        replica.delete(FIRST_ENTRY_KEY);
      } else {
        replica.put(FIRST_ENTRY_KEY, original.get(FIRST_ENTRY_KEY));
      }

      assertThat(failure.get(30, TimeUnit.SECONDS))
          .hasMessageContaining("log entry 1 was replaced or deleted");
    }
  }

  /** The source's manifests replace the entry in which the two logs first differ. */
  @ParameterizedTest(name = "the source has {0} entries")
  @ValueSource(ints = {10, 40})
  void nodeStopsWhenReplicationBringsATrimmedLog(int entryCount, @TempDir Path directory)
      throws Exception {
    ObjectStore original = DirectoryStore.create(directory.resolve("original"));
    ObjectStore replica = DirectoryStore.create(directory.resolve("replica"));
    Lake.create(original, LakeConfigs.create(1));
    copyObjects(original, replica);
    CommitLog log = new CommitLog(Lake.open(original));
    LakeState state = log.loadLatestState();
    for (long id = 1; id <= entryCount; id++) {
      LogEntry entry = new LogEntry(id, id, id, List.of());
      assertThat(log.tryAppend(entry)).isTrue();
      state.apply(entry);
      log.writeManifest(state.toManifest());
    }
    for (String key : log.raiseBoundary()) {
      original.delete(key);
    }
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    try (SystemEnvironment environment = new SystemEnvironment(failure::complete)) {
      Cluster node = startNode(environment, replica);
      while (node.state().getLatest().id() < 20) {
        LocalCluster.commit(node, new Command.Barrier());
      }

      for (String prefix : List.of("manifests/", "boundary/", "log/")) {
        for (String key : original.list(prefix)) {
          replica.put(key, original.get(key));
        }
      }

      assertThat(failure.get(30, TimeUnit.SECONDS)).hasMessageContaining("end its replication");
    }
  }

  private static Cluster startNode(SystemEnvironment environment, ObjectStore store)
      throws Exception {
    Member self = new Member("node", 1, "local", 0, List.of(Member.Role.values()));
    Cluster node =
        new Cluster(
            environment, new LocalTransport.Network().connect(self), Lake.open(store), self);
    node.start();
    LocalCluster.waitUntil(node.ownMembership()::isMember, LocalCluster.TIMEOUT);
    return node;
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
