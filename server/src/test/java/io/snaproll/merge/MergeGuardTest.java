package io.snaproll.merge;

import static io.snaproll.merge.MergeFixture.ALL_SHARD_IDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.snaproll.lake.Member;
import io.snaproll.merge.MergeFixture.Subscriber;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MergeGuardTest {
  @Test
  void discardsALocalIndexThatIsAheadOfTheLog() throws IOException {
    MergeFixture original = new MergeFixture(1, "a");
    for (int i = 0; i < 30; i++) {
      original.commitRandomRows(10);
    }
    original.cluster.runFor(10_000);
    MergeFixture restored = new MergeFixture(2);
    restored.disks.putAll(original.disks);

    restored.cluster.waitUntil(restored.start("a")::isCaughtUp);
    MergeFixture.Subscriber subscriber = restored.new Subscriber(ALL_SHARD_IDS, 1);
    subscriber.regenerates = false;
    for (int i = 0; i < 40; i++) {
      restored.commitRandomRows(10);
    }

    subscriber.waitForLatest(10_000);
  }

  @Test
  void bufferOfASlowSubscriberStopsGrowingAndResumesWithoutAHole() throws IOException {
    MergeFixture fixture = new MergeFixture(1);
    BucketBuffer buffer = new BucketBuffer(createContext(fixture), 0, 1, () -> {});
    byte[] changes = new byte[1 << 20];

    for (long snapshotId = 1; snapshotId <= 100; snapshotId++) {
      buffer.add(createRange(snapshotId, changes));
    }

    long nextSnapshotId = buffer.getEnd().snapshotId();
    assertThat(nextSnapshotId).isBetween(2L, 49L);
    assertThat(buffer.takeChunk()).isSameAs(changes);
    buffer.add(createRange(nextSnapshotId + 1, changes));
    assertThat(buffer.getEnd().snapshotId()).isEqualTo(nextSnapshotId);
    buffer.add(createRange(nextSnapshotId, changes));
    assertThat(buffer.getEnd().snapshotId()).isEqualTo(nextSnapshotId + 1);
  }

  @Test
  void subscriptionStopsAtReplicasThatDisagree() throws IOException {
    MergeFixture fixture = new MergeFixture(1);
    ChangeRange first = createRange(1, new byte[] {1});
    ChangeRange omitted = new ChangeRange(0, first.start(), first.end(), List.of());

    deliverRanges(fixture, first, createRange(2, new byte[] {2}), first);

    for (List<ChangeRange> ranges :
        List.of(
            List.of(first, createRange(1, new byte[] {2})),
            List.of(first, omitted),
            List.of(omitted, first))) {
      assertThatIllegalStateException()
          .isThrownBy(() -> deliverRanges(fixture, ranges.getFirst(), ranges.getLast()))
          .withMessageContaining("different changes for bucket_id=0 at snapshot=1");
    }
  }

  @Test
  void unadmittedProcessGetsOnlyTheChangesOfItsOwnLog() throws IOException {
    MergeFixture fixture = new MergeFixture(1, "a");
    long commonId = fixture.commitRandomRows(10);
    fixture.commitRandomRows(10);
    fixture.cluster.runFor(1_000);
    long timeMillis = fixture.client.cluster.state().findSnapshot(commonId).commitTimeMillis();

    assertThat(fetchCommonChunks(fixture, commonId, timeMillis))
        .extracting(ChangeRange::end)
        .containsExactly(ChangePosition.startOf(commonId + 1));
    assertThat(fetchCommonChunks(fixture, commonId, timeMillis + 1)).isEmpty();
  }

  @Test
  void unadmittedProcessGetsOnlyTheRowsOfItsOwnLog() throws IOException {
    MergeFixture fixture = new MergeFixture(1, "a");
    fixture.commitRandomRows(10);
    fixture.cluster.runFor(1_000);
    long commonId = fixture.getLatestSnapshotId();
    long timeMillis = fixture.client.cluster.state().findSnapshot(commonId).commitTimeMillis();
    Member leader = fixture.client.cluster.state().getLeader();
    Member leaderOfCopy =
        new Member(
            leader.nodeId(),
            leader.incarnation() + 1,
            leader.host(),
            leader.port(),
            leader.roles());

    assertThat(lookUpCommonRow(fixture, commonId, timeMillis, leader)).containsExactly(commonId);
    assertThat(lookUpCommonRow(fixture, commonId, timeMillis + 1, leader)).isEmpty();
    assertThat(lookUpCommonRow(fixture, commonId, timeMillis, leaderOfCopy)).isEmpty();
    fixture.commitRandomRows(10);
    fixture.cluster.runFor(1_000);
    assertThat(lookUpCommonRow(fixture, commonId, timeMillis, leader)).isEmpty();
  }

  @Test
  void timerOfAFinishedLookupRetainsNoRow() throws IOException {
    MergeFixture fixture = new MergeFixture(1, "a");
    Table table = fixture.lake.schema().tables().getFirst();
    RowBatch key =
        RowText.parseKey(table, Collections.nCopies(table.keyColumnIndexes().size(), "1"));
    var result =
        new RowLookups(
                fixture.client.cluster.environment(),
                fixture.client.cluster.lake(),
                fixture.client.cluster.log(),
                fixture.client.cluster.transport(),
                fixture.client.cluster.peers(),
                fixture.client.cluster.self(),
                fixture.client.cluster.bucketOwners())
            .lookUpRow(key, 0)
            .thenApply(WeakReference::new);
    fixture.cluster.waitUntil(result::isDone);

    System.gc();

    assertThat(result.join().get()).isNull();
    fixture.cluster.runFor(1_000);
  }

  /** Returns the snapshot id of each reply. */
  private static List<Long> lookUpCommonRow(
      MergeFixture fixture, long snapshotId, long commitTimeMillis, Member leader) {
    List<Long> snapshotIds = new ArrayList<>();
    fixture.cluster.messageListener =
        message -> {
          if (message instanceof RowLookups.FoundCommonRow found) {
            snapshotIds.add(found.row().snapshotId());
          }
        };
    fixture.client.send(
        fixture.cluster.nodes.get("a").cluster.self(),
        new RowLookups.LookUpCommonRow(
            new RowLookups.LookUpRow(1, 0, new byte[] {0, 1}, 0),
            snapshotId,
            commitTimeMillis,
            leader));
    fixture.cluster.runFor(300);
    return snapshotIds;
  }

  private static List<ChangeRange> fetchCommonChunks(
      MergeFixture fixture, long snapshotId, long commitTimeMillis) {
    List<ChangeRange> ranges = new ArrayList<>();
    fixture.cluster.messageListener =
        message -> {
          if (message instanceof ChangeMessages.CommonChunksFetched common) {
            ranges.addAll(common.reply().ranges());
          }
        };
    ChangeMessages.BucketRequest bucket =
        new ChangeMessages.BucketRequest(0, ChangePosition.startOf(snapshotId), false);
    fixture.client.send(
        fixture.cluster.nodes.get("a").cluster.self(),
        new ChangeMessages.FetchCommonChunks(
            new ChangeMessages.FetchChunks(1, 1, ALL_SHARD_IDS.toLongArray(), List.of(bucket)),
            snapshotId,
            commitTimeMillis));
    fixture.cluster.runFor(100);
    return ranges;
  }

  /** Each range comes from another merge node. */
  private static void deliverRanges(MergeFixture fixture, ChangeRange... ranges) {
    ChangeSubscription subscription =
        new ChangeSubscription(createContext(fixture), 1, () -> {}, () -> {});
    for (int i = 0; i < ranges.length; i++) {
      subscription.deliver(
          new Member("node" + i, i, "local", i, List.of(Member.Role.MERGE)),
          new ChangeMessages.ChunksFetched(1, 1, List.of(ranges[i]), List.of(), false));
    }
  }

  private static ChangeSubscription.Context createContext(MergeFixture fixture) {
    return new ChangeSubscription.Context(
        fixture.client.cluster.environment(),
        fixture.client.cluster.lake(),
        fixture.client.cluster.log(),
        fixture.client.cluster.transport(),
        fixture.client.cluster.peers(),
        fixture.client.cluster.self(),
        fixture.client.cluster.ownMembership(),
        fixture.client.cluster.bucketOwners(),
        1,
        ALL_SHARD_IDS,
        ChangeFeed.LAST_STAGE,
        () -> null,
        Runnable::run,
        Runnable::run,
        new FailureLog(fixture.client));
  }

  private static ChangeRange createRange(long snapshotId, byte[] changes) {
    ChangePosition start = ChangePosition.startOf(snapshotId);
    return new ChangeRange(
        0, start, start.advance(true), List.of(new ChangeChunk(start, true, changes)));
  }
}
