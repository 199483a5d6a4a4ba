package io.snaproll.merge;

import static io.snaproll.merge.MergeFixture.ALL_SHARD_IDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.merge.ChangeMessages.RegenerateChunks;
import io.snaproll.merge.MergeFixture.Subscriber;
import io.snaproll.merge.MergeModel.Row;
import io.snaproll.merge.TestCluster.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual. */
final class MergeServiceTest {
  private static final long TAIL_EXPIRY_MILLIS = 20_000;

  /** Shorter than every timer of the merge and the feed. */
  private static final long LIVE_TIMEOUT_MILLIS = 40;

  @Test
  void countsStaleEventsAndKeepsTombstonesThroughRestore() throws IOException {
    MergeFixture fixture = new MergeFixture(1, "a");
    Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, 1);
    fixture.commit(List.of(createRow(5, false), createRow(5, true)));
    fixture.cluster.waitUntil(() -> !listManifestKeys(fixture).isEmpty());
    fixture.disks.clear();
    Node node = fixture.start("a");
    fixture.commit(List.of(createRow(4, false), createRow(5, false), createRow(6, false)));
    subscriber.waitForLatest(5_000);
    assertThat(requireNonNull(node.merge).getStaleEventCount()).isEqualTo(2);
  }

  @Test
  void discardsAnIndexFromAnotherHistoryOfTheSameLake() throws IOException {
    MergeFixture abandoned = new MergeFixture(1, "a");
    MergeFixture restored = new MergeFixture(2, "b");
    for (int i = 0; i < 30; i++) {
      abandoned.commitRandomRows(10);
    }
    abandoned.cluster.runFor(10_000);
    for (int i = 0; i < 35; i++) {
      restored.commitRandomRows(10);
    }
    restored.cluster.runFor(10_000);
    // A newer checkpoint would replace the abandoned index, with or without the check.
    restored.deleteAll("index/");
    restored.disks.put("a", abandoned.disks.get("a"));
    restored.cluster.waitUntil(restored.start("a")::isCaughtUp);
    restored.cluster.kill("b");

    Subscriber subscriber = restored.new Subscriber(ALL_SHARD_IDS, 1);
    long snapshotId = restored.commitRandomRows(100);
    subscriber.waitForLatest(TAIL_EXPIRY_MILLIS);
    assertThat(subscriber.getSnapshotId()).isGreaterThanOrEqualTo(snapshotId);
  }

  @Test
  void deliversWithoutTimersAlsoAfterReplicaFails() throws IOException {
    MergeFixture fixture = new MergeFixture(2, "a", "b", "c");
    Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, 1);
    fixture.cluster.runFor(1_000);
    for (int i = 0; i < 20; i++) {
      if (i == 10) {
        fixture.cluster.kill("b");
      }
      fixture.commitRandomRows(10);
      subscriber.waitForLatest(LIVE_TIMEOUT_MILLIS);
    }
  }

  @Test
  void readsChangeLogWithoutMergeNodes() throws IOException {
    MergeFixture fixture = createHistory("a");
    long snapshotId = fixture.commit(createDistinctRows(5_000));
    fixture.cluster.runFor(TAIL_EXPIRY_MILLIS);
    fixture.cluster.kill("a");
    Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, 1);
    fixture.cluster.waitUntil(() -> subscriber.getSnapshotId() == snapshotId);
    fixture.commitRandomRows(10);
    fixture.cluster.runFor(3_000);
    assertThat(subscriber.getSnapshotId()).isEqualTo(snapshotId);
    assertThat(subscriber.subscription.hasGap()).isFalse();
  }

  @Test
  void replicasTakeTurnsInWritingTheChangeLog() throws IOException {
    MergeFixture fixture = new MergeFixture(4, "a", "b");
    List<Long> snapshotIds = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      snapshotIds.add(fixture.commitRandomRows(20));
      fixture.cluster.runFor(500);
    }
    fixture.cluster.runFor(TAIL_EXPIRY_MILLIS);

    List<String> keys = fixture.store.list("changelog/0/");
    assertThat(snapshotIds.subList(0, snapshotIds.size() - 1))
        .allSatisfy(id -> assertThat(keys).filteredOn(key -> hasSnapshot(key, id)).hasSize(1));
    fixture.cluster.kill("a");
    fixture.cluster.kill("b");
    Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, 1);
    fixture.cluster.waitUntil(() -> subscriber.getSnapshotId() >= snapshotIds.getLast());
  }

  @Test
  void replicaWritesTheChangesThatAnAnnouncedSegmentDoesNotContinue() throws IOException {
    MergeFixture fixture = new MergeFixture(4, "a");
    long skippedId = fixture.commitRandomRows(20);
    long snapshotId = fixture.commitRandomRows(20);
    fixture.client.send(
        getNode(fixture, "a").cluster.self(),
        new ChangeMessages.SegmentWritten(
            0, ChangePosition.startOf(snapshotId), ChangePosition.startOf(snapshotId + 1)));
    fixture.cluster.runFor(TAIL_EXPIRY_MILLIS);
    assertThat(new ChangeLog(fixture.lake, 0).hasSnapshot(skippedId)).isTrue();
  }

  @Test
  void listsNoChangeLogWhileAllOwnersLackTheSnapshot() throws IOException {
    MergeFixture fixture = createHistory("a", "b");
    Node merger = getNode(fixture, "a");
    List<String> changeLogKeys = new ArrayList<>();
    fixture.cluster.mergeStoreInterceptor =
        (_, key) -> {
          failIf(key.startsWith("data/"));
          if (key.startsWith("changelog/")) {
            changeLogKeys.add(key);
          }
        };
    ChangeFeed.Subscription subscription =
        merger.feed.subscribe(
            ALL_SHARD_IDS,
            fixture.getLatestSnapshotId() + 1,
            merger.createExecutor("subscriber", 1),
            () -> {});
    fixture.commitRandomRows(20);
    fixture.cluster.runFor(3_000);
    assertThat(changeLogKeys).isEmpty();

    fixture.cluster.kill("b");
    fixture.cluster.waitUntil(() -> !changeLogKeys.isEmpty());
    fixture.cluster.mergeStoreInterceptor = (_, _) -> {};
    fixture.cluster.waitUntil(subscription::canPoll);
  }

  @Test
  void reportsGapAndRewindsOneReplicaOnce() throws IOException {
    MergeFixture fixture = createHistory("a", "b");
    fixture.store.list("changelog/1/").forEach(key -> fixture.store.put(key, new byte[20]));
    Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, 1);
    subscriber.regenerates = false;
    fixture.cluster.waitUntil(subscriber.subscription::hasGap);
    assertThat(subscriber.getSnapshotId()).isZero();
    assertThat(fixture.store.list("changelog/1/"))
        .noneMatch(key -> key.endsWith("-" + SnapshotKeys.format(1)));

    List<String> readKeys = recordEventReads(fixture);
    for (int i = 0; i < 200; i++) {
      subscriber.subscription.requestRegeneration(ChangeFeed.END_OF_LOG);
      fixture.cluster.runFor(2);
    }
    subscriber.waitForLatest(5_000);
    assertThat(subscriber.subscription.hasGap()).isFalse();
    assertThat(readKeys).containsExactlyInAnyOrderElementsOf(fixture.store.list("data/"));
  }

  @Test
  void ignoresRegenerationRequestForExistingSegment() throws IOException {
    MergeFixture fixture = createHistory("a");
    List<String> readKeys = recordEventReads(fixture);
    fixture.client.send(
        getNode(fixture, "a").cluster.self(),
        new RegenerateChunks(0, ChangePosition.startOf(1), ChangeFeed.END_OF_LOG));
    fixture.cluster.runFor(2_000);
    assertThat(readKeys).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildsFromPackedEventsAlone(boolean keepsDisks) throws IOException {
    MergeFixture fixture = createHistory("a", "b");
    fixture.pack();
    fixture.deleteAll("changelog/");
    fixture.deleteAll("index/");
    if (!keepsDisks) {
      fixture.disks.clear();
    }
    fixture.start("a");
    fixture.start("b");
    fixture.commitRandomRows(20);
    fixture.new Subscriber(ALL_SHARD_IDS, 1).waitForLatest(5_000);
  }

  @Test
  void keepsLiveBucketsAdvancingWhileOneReplays() throws IOException {
    MergeFixture fixture = createHistory("a");
    List<String> oldKeys = fixture.store.list("data/");
    fixture.cluster.mergeStoreInterceptor = (_, key) -> failIf(oldKeys.contains(key));
    fixture.deleteAll("changelog/0/");
    Node node = getNode(fixture, "a");
    fixture.client.send(
        node.cluster.self(),
        new RegenerateChunks(0, ChangePosition.startOf(1), ChangeFeed.END_OF_LOG));
    fixture.cluster.waitUntil(() -> !node.isCaughtUp());
    long snapshotId = fixture.commitRandomRows(10);
    fixture.cluster.waitUntil(() -> node.getMergedSnapshotId(1) == snapshotId, LIVE_TIMEOUT_MILLIS);
    assertThat(node.getMergedSnapshotId(0)).isLessThan(snapshotId);

    List<String> readKeys = recordEventReads(fixture);
    fixture.cluster.waitUntil(node::isCaughtUp);
    fixture.cluster.runFor(100);
    readKeys.clear();
    fixture.commit(List.of(createRow(1, false)));
    fixture.cluster.runFor(100);
    assertThat(readKeys).as("reads after the buckets are level again").hasSize(1);
  }

  @Test
  void liveBucketsNeverWaitForBackgroundThreads() throws IOException {
    MergeFixture fixture = createHistory("a", "b", "c");
    Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, 1);
    subscriber.waitForLatest(5_000);
    fixture.cluster.backgroundDelayMillis = 700;
    fixture.cluster.kill("c");
    for (int i = 0; i < 80; i++) {
      fixture.commitRandomRows(5);
      subscriber.waitForLatest(LIVE_TIMEOUT_MILLIS);
      fixture.cluster.runFor(i % 4 == 0 ? 1_100 : 100);
    }
    assertThat(countLocalIndexes(fixture)).containsEntry("a", 3).containsEntry("b", 3);
    assertThat(getNode(fixture, "a").isCaughtUp()).isTrue();
  }

  @Test
  void replaysOnceAndInTheForegroundAfterARestart() throws IOException {
    MergeFixture fixture = createHistory("a");
    fixture.disks.clear();
    fixture.deleteAll("index/");
    fixture.cluster.backgroundDelayMillis = 2_000;
    List<String> readKeys = recordEventReads(fixture);
    fixture.cluster.waitUntil(fixture.start("a")::isCaughtUp, 3_000);
    assertThat(readKeys).containsExactlyInAnyOrderElementsOf(fixture.store.list("data/"));
  }

  @Test
  void downloadsInsteadOfReplayingOntoAnOldDisk() throws IOException {
    MergeFixture fixture = createHistory("a", "b");
    fixture.cluster.kill("b");
    fixture.commit(createDistinctRows(5_000));
    fixture.cluster.runFor(8_000);
    List<String> readKeys = recordEventReads(fixture);
    fixture.cluster.waitUntil(fixture.start("b")::isCaughtUp);
    assertThat(readKeys).isEmpty();

    fixture.cluster.kill("b");
    fixture.commitRandomRows(3);
    fixture.cluster.runFor(8_000);
    readKeys.clear();
    fixture.cluster.waitUntil(fixture.start("b")::isCaughtUp);
    assertThat(readKeys).as("a few events are replayed instead").isNotEmpty();

    fixture.cluster.kill("a");
    fixture.commitRandomRows(100);
    fixture.new Subscriber(ALL_SHARD_IDS, 1).waitForLatest(5_000);
  }

  @Test
  void stopsMergingAtBoundWhileChangeLogIsUnwritable() throws IOException {
    MergeFixture fixture = new MergeFixture(3, "a");
    Node node = getNode(fixture, "a");
    fixture.cluster.mergeStoreInterceptor = (_, key) -> failIf(key.startsWith("changelog/"));
    // Each commit rewrites one key of 1 MB five times, and its changes repeat the key.
    String id = "x".repeat(1 << 20);
    for (int i = 0; i < 4; i++) {
      int base = i * 5;
      fixture.commit(
          IntStream.range(0, 5).mapToObj(j -> new Row(0, id, 0, base + j, false, 1L)).toList());
      fixture.cluster.runFor(4_000);
    }
    assertThat(node.isCaughtUp()).isFalse();
    assertThat(listManifestKeys(fixture)).as("checkpoints ahead of the change log").isEmpty();
    fixture.cluster.mergeStoreInterceptor = (_, _) -> {};
    fixture.new Subscriber(ALL_SHARD_IDS, 1).waitForLatest(10_000);
  }

  @Test
  void stopsFlushingAtBoundWhileCompactionLags() throws IOException {
    MergeFixture fixture = new MergeFixture(3, "a");
    fixture.cluster.delayMillisByExecutorName.put("index-compaction", 150_000L);
    for (int version = 1; version <= 40; version++) {
      fixture.commit(List.of(createRow(version, false)));
      fixture.cluster.runFor(3_100);
    }
    assertThat(fixture.store.list("changelog/")).hasSize(32);
    fixture.cluster.waitUntil(() -> fixture.store.list("changelog/").size() == 33);
  }

  @Test
  void neitherFlushesNorRebuildsWaitForLargeCompaction() throws IOException {
    MergeFixture fixture = new MergeFixture(3, "a");
    fixture.cluster.delayMillisByExecutorName.put("index-large-compaction", 3_600_000L);
    for (int version = 1; version <= 40; version++) {
      fixture.commit(List.of(createRow(version, false)));
      fixture.cluster.runFor(3_100);
    }
    assertThat(fixture.store.list("changelog/")).hasSizeGreaterThan(33);
    fixture.disks.values().forEach(disk -> disk.corrupt());
    fixture.commitRandomRows(50);
    fixture.new Subscriber(ALL_SHARD_IDS, 1).waitForLatest(5_000);
  }

  @Test
  void writesNothingForEmptySnapshots() throws IOException {
    MergeFixture fixture = createHistory("a", "b");
    List<String> segmentKeys = fixture.store.list("changelog/");
    List<String> indexKeys = fixture.store.list("index/");
    for (int i = 0; i < 5; i++) {
      fixture.propose(new Command.CreateTag("tag" + i, null));
      fixture.cluster.runFor(6_000);
    }
    assertThat(fixture.store.list("changelog/")).isEqualTo(segmentKeys);
    assertThat(fixture.store.list("index/")).isEqualTo(indexKeys);
    fixture.new Subscriber(ALL_SHARD_IDS, 1).waitForLatest(5_000);
  }

  @Test
  void destroysMovedBucketOnlyAfterNewOwnerCaughtUp() throws IOException {
    MergeFixture fixture = createHistory("a", "b");
    fixture.cluster.mergeStoreInterceptor = (_, key) -> failIf(key.startsWith("index/"));
    Node node = fixture.start("c");
    fixture.cluster.runFor(5_000);
    assertThat(node.cluster.ownMembership().isMember()).isTrue();
    assertThat(countLocalIndexes(fixture)).isEqualTo(Map.of("a", 3, "b", 3, "c", 0));
    fixture.cluster.mergeStoreInterceptor = (_, _) -> {};
    fixture.cluster.waitUntil(
        () -> countLocalIndexes(fixture).equals(Map.of("a", 2, "b", 2, "c", 2)));
  }

  @Test
  void stopsALaggingSubstituteWhenTheOwnerReturns() throws IOException {
    MergeFixture fixture = createHistory("a", "b", "c");
    List<String> oldKeys = fixture.store.list("data/");
    fixture.cluster.mergeStoreInterceptor = (_, key) -> failIf(oldKeys.contains(key));
    fixture.cluster.delayMillisByExecutorName.put("index-checkpoint", 3_600_000L);
    fixture.deleteAll("index/");
    Node survivor = getNode(fixture, "a");
    fixture.cluster.kill("c");
    fixture.cluster.runFor(15_000);
    assertThat(countRunningReplicas(survivor)).isEqualTo(3);

    fixture.disks.remove("c");
    Node owner = fixture.start("c");
    fixture.cluster.waitUntil(() -> countRunningReplicas(survivor) == 2);
    assertThat(owner.isCaughtUp()).isFalse();
  }

  @Test
  void expiresOnlySegmentsThatEndByTheSnapshot() throws IOException {
    MergeFixture fixture = createHistory("a");
    long snapshotId = fixture.getLatestSnapshotId() / 2;
    assertThat(ChangeLog.listExpiredKeys(fixture.lake, snapshotId)).isNotEmpty();
    ChangeLog.listExpiredKeys(fixture.lake, snapshotId).forEach(fixture.store::delete);
    Subscriber subscriber = fixture.new Subscriber(ALL_SHARD_IDS, snapshotId + 1);
    subscriber.regenerates = false;
    subscriber.waitForLatest(5_000);
  }

  /** Returns a lake whose changes are in several segments and in no tail. */
  private static MergeFixture createHistory(String... nodeIds) throws IOException {
    MergeFixture fixture = new MergeFixture(4, nodeIds);
    for (int i = 0; i < 12; i++) {
      fixture.commitRandomRows(20);
      fixture.cluster.runFor(1_000);
    }
    fixture.cluster.runFor(TAIL_EXPIRY_MILLIS);
    return fixture;
  }

  private static boolean hasSnapshot(String segmentKey, long snapshotId) {
    String[] bounds = segmentKey.substring(segmentKey.lastIndexOf('/') + 1).split("[.-]", -1);
    return Long.parseLong(bounds[2]) <= snapshotId && snapshotId <= Long.parseLong(bounds[0]);
  }

  private static Row createRow(long version, boolean deleted) {
    return new Row(0, "key", 0, version, deleted, version);
  }

  private static List<Row> createDistinctRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(i -> new Row(0, "k" + i, 0, 1, false, 1L))
        .toList();
  }

  private static List<String> recordEventReads(MergeFixture fixture) {
    List<String> keys = new ArrayList<>();
    fixture.cluster.mergeStoreInterceptor =
        (_, key) -> {
          if (key.startsWith("data/")) {
            keys.add(key);
          }
        };
    return keys;
  }

  private static List<String> listManifestKeys(MergeFixture fixture) {
    return fixture.store.list("index/").stream()
        .filter(key -> key.contains("/manifests/"))
        .toList();
  }

  private static Map<String, Integer> countLocalIndexes(MergeFixture fixture) {
    Map<String, Integer> counts = new TreeMap<>();
    fixture.disks.forEach((nodeId, disk) -> counts.put(nodeId, disk.listBucketIds().size()));
    return counts;
  }

  private static long countRunningReplicas(Node node) {
    return IntStream.range(0, 3).filter(id -> node.getMergedSnapshotId(id) >= 0).count();
  }

  private static Node getNode(MergeFixture fixture, String nodeId) {
    return requireNonNull(fixture.cluster.nodes.get(nodeId));
  }

  private static void failIf(boolean condition) throws IOException {
    if (condition) {
      throw new IOException("injected failure");
    }
  }
}
