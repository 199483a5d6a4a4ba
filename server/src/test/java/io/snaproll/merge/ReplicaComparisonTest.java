package io.snaproll.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Member;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.Snapshot;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas that send different changes for a snapshot that may have expired. */
class ReplicaComparisonTest {
  private final MergeFixture fixture = new MergeFixture(1);
  private final Cluster subscriber;

  ReplicaComparisonTest() throws IOException {
    fixture.propose(new Command.Barrier());
    subscriber = fixture.cluster.startServeNode("subscriber").cluster;
    fixture.cluster.waitUntil(subscriber.ownMembership()::isMember);
  }

  @Test
  void differenceStopsTheNodeIfTheLogHasNoErasure() {
    assertThatIllegalStateException()
        .isThrownBy(this::deliverDifferentChanges)
        .withMessageContaining("different changes for bucket_id=0 at snapshot=1");
  }

  @Test
  void differenceStopsNoNodeThatHasNotReadTheErasureYet() throws IOException {
    Schema base = fixture.lake.schema();
    SchemaDefinition drop = SchemaDefinition.capture(base, "DROP MATERIALIZED VIEW refunded");
    appendCommand(Command.ChangeSchema.create(base, drop, 1));
    appendCommand(
        new Command.StartErasure(new Erasure(1, List.of(4), List.of(List.of("a", "1"))), 1));
    assertThat(subscriber.lake().catalog().getErasures().count()).isZero();

    deliverDifferentChanges();

    assertThat(subscriber.state().getErasures().count()).isOne();
  }

  private void deliverDifferentChanges() {
    ChangeSubscription subscription =
        new ChangeSubscription(
            new ChangeSubscription.Context(
                subscriber.environment(),
                subscriber.lake(),
                subscriber.log(),
                subscriber.transport(),
                subscriber.peers(),
                subscriber.self(),
                subscriber.ownMembership(),
                subscriber.bucketOwners(),
                1,
                MergeFixture.ALL_SHARD_IDS,
                ChangeFeed.LAST_STAGE,
                () -> null,
                Runnable::run,
                Runnable::run,
                new FailureLog(fixture.client)),
            1,
            () -> {},
            () -> {});
    ChangePosition start = ChangePosition.startOf(1);
    for (byte i = 0; i < 2; i++) {
      ChangeRange range =
          new ChangeRange(
              0, start, start.advance(true), List.of(new ChangeChunk(start, true, new byte[] {i})));
      subscription.deliver(
          new Member("node" + i, i, "local", i, List.of(Member.Role.MERGE)),
          new ChangeMessages.ChunksFetched(1, 1, List.of(range), List.of(), false));
    }
    fixture.cluster.runFor(2_000);
  }

  /** Writes to the log as another leader would. */
  private void appendCommand(Command command) throws IOException {
    CommitLog log = new CommitLog(Lake.open(fixture.store));
    Snapshot latest = log.loadLatestState().getLatest();
    List<Proposal> proposals = List.of(new Proposal(latest.id(), latest.id(), command));
    assertThat(
            log.tryAppend(
                new LogEntry(
                    latest.id() + 1, latest.commitTimeMillis(), latest.logTimeMillis(), proposals)))
        .isTrue();
  }
}
