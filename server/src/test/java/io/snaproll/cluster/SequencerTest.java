package io.snaproll.cluster;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfigs;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Proposal;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each failure happens once, at the first write of an entry after the node has joined. */
class SequencerTest {
  private static final Command CREATE_TAG = new Command.CreateTag("tag", null);

  /** Replaces one put-if-absent; {@code write} performs the real one. */
  private interface WriteFault {
    boolean apply(Callable<Boolean> write) throws Exception;
  }

  private final LocalCluster nodes = new LocalCluster();
  private final AtomicReference<WriteFault> nextFault = new AtomicReference<>();
  private Lake lake;
  private Cluster node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    ObjectStore store = DirectoryStore.create(directory);
    ObjectStore faulty =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              WriteFault fault =
                  method.getName().equals("putIfAbsent") ? nextFault.getAndSet(null) : null;
              return fault == null
                  ? method.invoke(store, arguments)
                  : fault.apply(() -> (Boolean) method.invoke(store, arguments));
            });
    lake = Lake.create(faulty, LakeConfigs.create(1));
    node = nodes.startNode(lake);
    // The claim of the leadership makes it a member while its own AddMember may still be queued.
    LocalCluster.commit(node, new Command.CreateTag("joined", null));
  }

  @AfterEach
  void stopNodes() {
    nodes.close();
  }

  @Test
  void writeThatTimesOutAfterItSucceededIsCommitted() throws IOException {
    nextFault.set(
        write -> {
          write.call();
          throw new IOException("injected timeout");
        });

    assertCommittedOnce();
  }

  @Test
  void writeThatConflictsWithItsOwnRetryIsCommitted() throws IOException {
    nextFault.set(
        write -> {
          write.call();
          return write.call();
        });

    assertCommittedOnce();
  }

  @Test
  void writeThatTimesOutWithoutEffectIsRepeated() throws IOException {
    nextFault.set(
        _ -> {
          throw new IOException("injected timeout");
        });

    assertCommittedOnce();
  }

  @Test
  void queueDropsProposalsBeyondItsLimitDuringASlowWrite() throws Exception {
    CountDownLatch writeAllowed = new CountDownLatch(1);
    nextFault.set(write -> writeAllowed.await(1, TimeUnit.MINUTES) && write.call());
    long snapshotId = node.state().getLatest().id();
    for (int id = 0; id < 12_000; id++) {
      node.transport()
          .send(node.self(), new Proposer.Propose(new Proposal(id, 0, CREATE_TAG), 0, 0));
    }
    // The log executor runs the sync after it has taken every proposal.
    node.log().sync(_ -> writeAllowed.countDown());
    waitUntil(() -> node.state().getLatest().id() >= snapshotId + 2, TIMEOUT);

    LogEntry entry = new CommitLog(lake).read(snapshotId + 2, 1).entries().getFirst();
    assertThat(entry.proposals().size()).isEqualTo(10_000);
  }

  @Test
  void largeCommitsThatWaitTogetherGetAnEntryEach() throws Exception {
    CountDownLatch writeAllowed = new CountDownLatch(1);
    nextFault.set(write -> writeAllowed.await(1, TimeUnit.MINUTES) && write.call());
    long snapshotId = node.state().getLatest().id();
    EventFile file = new EventFile(0, "data/file", 1, 1, 0, 1, node.environment().heapBytes() / 8);
    Command commit = new Command.CommitEvents(List.of(file), 1, List.of());
    for (int id = 0; id < 4; id++) {
      node.transport().send(node.self(), new Proposer.Propose(new Proposal(id, 0, commit), 0, 0));
    }
    node.log().sync(_ -> writeAllowed.countDown());
    waitUntil(() -> node.state().getLatest().id() >= snapshotId + 4, TIMEOUT);

    assertThat(new CommitLog(lake).read(snapshotId + 1, 4).entries())
        .extracting(entry -> entry.proposals().stream().map(Proposal::id).toList())
        .containsExactly(List.of(0L), List.of(1L), List.of(2L), List.of(3L));
  }

  @Test
  void drainedLeaderNamesItsSuccessor() throws Exception {
    Cluster other = nodes.startNode(lake);
    LocalCluster.commit(other, new Command.DrainMember(node.self()));
    waitUntil(other.ownMembership()::isLeader, TIMEOUT);
    assertCommittedOnce();
  }

  /** A second application would refuse the tag, and a lost one would be missing from the lake. */
  private void assertCommittedOnce() throws IOException {
    Outcome outcome = LocalCluster.commit(node, CREATE_TAG);

    assertThat(nextFault.get()).isNull();
    Hold storedTag = new CommitLog(lake).loadLatestState().findTag("tag");
    assertThat(outcome).isEqualTo(new Outcome.Held(storedTag, true));
  }
}
