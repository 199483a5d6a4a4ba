package io.snaproll.lake.maintenance;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static io.snaproll.lake.datafile.EventFixtures.formatRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalCluster;
import io.snaproll.cluster.StoreGate;
import io.snaproll.common.ErrorCode;
import io.snaproll.ingest.IngestService;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Manifest;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.lake.datafile.DataKeys;
import io.snaproll.lake.datafile.EventFixtures;
import io.snaproll.lake.datafile.EventReader;
import io.snaproll.lake.datafile.MergedPackWriter;
import io.snaproll.lake.datafile.PackWriter;
import io.snaproll.lake.datafile.SmallFiles;
import io.snaproll.schema.RowBatch;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MaintenanceTest {
  private static final long INTERVAL_MILLIS = 50;
  private static final long GRACE_MILLIS = 300;

  private final Random random = new Random(1);
  private final LocalCluster nodes = new LocalCluster();
  private final Map<Long, List<String>> expectedRows = new TreeMap<>();
  private final AtomicInteger runCount = new AtomicInteger();
  private volatile InterceptedStore.Interceptor interceptor = (_, _) -> {};
  private ObjectStore store;
  private Lake lake;
  private Cluster node;
  private IngestService ingest;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    store = DirectoryStore.create(directory);
    lake =
        EventFixtures.createLake(
            new InterceptedStore(store, (operation, key) -> interceptor.intercept(operation, key)),
            60_000,
            GRACE_MILLIS);
    node = nodes.startNode(lake);
    ingest = new IngestService(node);
  }

  @AfterEach
  void stopNodes() {
    nodes.close();
  }

  @Test
  void competingRunsOnAFailingStoreKeepEveryEventAndOnlyReferencedFiles() throws Exception {
    Random failures = new Random(2);
    interceptor =
        (operation, key) -> {
          boolean isIngest = operation.equals("put") && key.contains("/small/");
          boolean isEligible = key.startsWith("data/") || operation.equals("delete");
          if (isEligible && !isIngest && failures.nextInt(40) == 0) {
            throw new IOException("injected failure");
          }
        };
    startMaintenance(node);
    startMaintenance(node);
    commitUntil(() -> hasPackOfLevel(Pack.MAX_FILE_LEVEL + 1));
    interceptor = (_, _) -> {};

    waitUntil(this::holdsOnlyReferencedFiles, TIMEOUT);
    waitUntil(() -> store.list("log/").size() < expectedRows.size(), TIMEOUT);
    assertEventsAreIntact(new CommitLog(lake).loadLatestState());
  }

  @Test
  void rejectedRequestInASharedFileStaysOutOfThePack() throws Exception {
    List<RowBatch> first = createBatches();
    expectedRows.put(ingest.submit(first, "key", 1).join(), formatRows(first));
    // A retry that shares a group with an accepted request leaves its rows in a committed file.
    waitUntil(
        () -> {
          Stream.of(
                  ingest.submit(List.of(), null, 0),
                  ingest.submit(first, "key", 1),
                  ingest.submit(List.of(), null, 0))
              .forEach(CompletableFuture::join);
          return node.state().getLatest().totalRowCount() > formatRows(first).size();
        },
        TIMEOUT);
    long lastId = node.state().getLatest().id();

    startMaintenance(node);
    commitUntil(() -> node.state().getPackedSnapshotId() >= lastId);
    assertEventsAreIntact(node.state());
  }

  @Test
  void pausedIngestCannotCommitAFileThatWasCleanedUp() throws Exception {
    long baseSnapshotId = node.state().getLatest().id();
    SmallFiles.RequestBatch batch = new SmallFiles.RequestBatch(0, createBatches().getFirst());
    EventFile file = SmallFiles.write(lake, List.of(batch), baseSnapshotId, 1);
    startMaintenance(node);
    commitUntil(() -> store.get(file.key()) == null);

    Command command = new Command.CommitEvents(List.of(file), 1, List.of());
    assertThat(Job.propose(node.proposer(), baseSnapshotId, command).join())
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertEventsAreIntact(node.state());
  }

  @Test
  void pinKeepsTheFilesOfAStateLoadedAfterItButNotOlderGarbage() throws Exception {
    commitUntil(() -> expectedRows.size() >= 3);
    commit(node, new Command.CreatePin("first", null, 600_000, Caller.LOCAL.getPrincipal()));
    LakeState pinnedState = new CommitLog(lake).loadLatestState();
    Set<String> pinnedKeys = listReferencedKeys(pinnedState);
    startMaintenance(node);
    commitUntil(() -> hasPackOfLevel(1));
    waitForRuns(4 * GRACE_MILLIS / INTERVAL_MILLIS);
    assertEventsAreIntact(pinnedState);

    commit(node, new Command.CreatePin("second", null, 600_000, Caller.LOCAL.getPrincipal()));
    commit(node, new Command.DeletePin("first", Caller.LOCAL.getPrincipal()));
    waitUntil(() -> store.list(DataKeys.PREFIX).stream().noneMatch(pinnedKeys::contains), TIMEOUT);
  }

  @Test
  void replacedFilesOutliveTheirPackByTheGracePeriod() throws Exception {
    commitUntil(() -> expectedRows.size() >= 20);
    LakeState oldState = new CommitLog(lake).loadLatestState();
    List<Long> deleteTimes = new CopyOnWriteArrayList<>();
    StoreGate gate = new StoreGate("put", "_index");
    interceptor =
        (operation, key) -> {
          gate.intercept(operation, key);
          if (operation.equals("delete") && key.startsWith(DataKeys.PREFIX)) {
            deleteTimes.add(node.environment().monotonicMillis());
          }
        };
    startMaintenance(node);
    waitUntil(gate::isReached, TIMEOUT);
    waitForRuns(3 * GRACE_MILLIS / INTERVAL_MILLIS);
    assertEventsAreIntact(oldState);

    long openMillis = node.environment().monotonicMillis();
    gate.open();
    waitUntil(() -> !deleteTimes.isEmpty(), TIMEOUT);
    assertThat(deleteTimes.getFirst()).isGreaterThanOrEqualTo(openMillis + GRACE_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"put,0", "putParts,1"})
  void slowPackCommitsAndDoesNotStarveOtherJobs(String operation, int level) throws Exception {
    StoreGate gate = new StoreGate(operation, "/packed/");
    interceptor = gate;
    startMaintenance(node);
    commitUntil(gate::isReached);
    int startRunCount = runCount.get();
    commitUntil(() -> runCount.get() - startRunCount > 3 * GRACE_MILLIS / INTERVAL_MILLIS);
    waitUntil(() -> store.get("log/0000000000000001") == null, TIMEOUT);
    long openSnapshotId = node.state().getLatest().id();

    CompletableFuture<Pack> firstPack = new CompletableFuture<>();
    node.log()
        .addListener(
            () -> {
              if (hasPackOfLevel(level)) {
                firstPack.complete(node.state().findPack(1));
              }
            });
    gate.open();
    assertThat(SnapshotKeys.parse(firstPack.join().indexKey())).isLessThan(openSnapshotId);
  }

  @Test
  void pinKeepsThePacksOfAStateLoadedAfterItThroughTwoMerges() throws Exception {
    startMaintenance(node);
    commitUntil(() -> node.state().getPackedSnapshotId() > 0);
    long pinnedId = node.state().getLatest().id();
    commit(node, new Command.CreatePin("pin", pinnedId, 600_000, Caller.LOCAL.getPrincipal()));
    List<LakeState> states = new ArrayList<>();
    commitUntil(
        () -> {
          states.add(new LakeState(lake.config(), lake.catalog(), node.state().toManifest()));
          return hasPackOfLevel(Pack.MAX_FILE_LEVEL + 1);
        });
    waitForRuns(4 * GRACE_MILLIS / INTERVAL_MILLIS);

    for (LakeState state : states) {
      assertEventsAreIntact(state, pinnedId);
    }
    commit(node, new Command.DeletePin("pin", Caller.LOCAL.getPrincipal()));
    waitUntil(this::holdsOnlyReferencedFiles, TIMEOUT);
  }

  /** Such a file may be one that an erasure has replaced. */
  @Test
  void replacedPackSparesNoOtherFileOfItsBaseSnapshot() throws Exception {
    commitUntil(() -> expectedRows.size() >= 2);
    long lastId = node.state().getLatest().id();
    commit(node, new Command.CreatePin("pin", lastId, 600_000, Caller.LOCAL.getPrincipal()));
    List<Pack> sources = List.of(writePack(1, lastId - 1), writePack(lastId, lastId));
    Pack unreferenced = writePack(1, lastId);
    for (Pack source : sources) {
      commit(node, new Command.AddPack(source));
    }
    commit(
        node,
        new Command.MergePacks(MergedPackWriter.write(lake, sources, lastId, 0, () -> false)));
    commit(node, new Command.RaiseOrphanBoundary(lastId));

    new DataCleaner(
            node.environment(),
            node.lake(),
            node.log(),
            new StorePool(node.environment(), "delete"))
        .run()
        .join();

    assertThat(store.list(DataKeys.PREFIX))
        .containsAll(sources.getFirst().listKeys())
        .doesNotContainAnyElementsOf(unreferenced.listKeys());
  }

  @Test
  void countOfErasedBucketsCommitsEvenIfItOutlastsTheGracePeriod() throws Exception {
    commit(node, new Command.StartErasure(new Erasure(0, List.of(), List.of()), 0));
    Eraser.BucketCounter slowCounter =
        _ -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5 * GRACE_MILLIS));
          return lake.config().bucketCount();
        };
    new Maintenance(node, INTERVAL_MILLIS, List.of(), slowCounter, () -> false, (_, _) -> List.of())
        .start();

    commitUntil(() -> node.state().getErasures().countRequired() > 0);
  }

  @Test
  void followerPacksInsteadOfTheLeaderUntilItStops() throws Exception {
    AtomicInteger followerPackCount = new AtomicInteger();
    ObjectStore followerStore =
        new InterceptedStore(
            store,
            (operation, key) -> {
              if (operation.equals("put") && key.startsWith("data/_index/0/")) {
                followerPackCount.incrementAndGet();
              }
            });
    Cluster follower = nodes.startNode(new Lake(followerStore, lake.config(), lake.schema()));
    startMaintenance(node);
    startMaintenance(follower);
    commitUntil(() -> followerPackCount.get() >= 2);

    nodes.stopNode(follower);
    long stopSnapshotId = node.state().getLatest().id();
    commitUntil(() -> node.state().getPackedSnapshotId() > stopSnapshotId);
    assertEventsAreIntact(node.state());
  }

  @Test
  void packMergeSurvivesAChangeOfTheMaintainerAndIsNotRepeated() throws Exception {
    StoreGate gate = new StoreGate("putParts", "/packed/");
    interceptor = gate;
    startMaintenance(node);
    commitUntil(gate::isReached);
    AtomicInteger followerPackCount = new AtomicInteger();
    ObjectStore followerStore =
        new InterceptedStore(
            store,
            (operation, key) -> {
              if (operation.equals("put") && key.startsWith("data/_index/0/")) {
                followerPackCount.incrementAndGet();
              }
            });
    Cluster follower = nodes.startNode(new Lake(followerStore, lake.config(), lake.schema()));
    waitUntil(() -> follower.peers().canLead(node.self()), TIMEOUT);
    startMaintenance(follower);
    commitUntil(() -> followerPackCount.get() >= 2);
    waitForRuns(6 * GRACE_MILLIS / INTERVAL_MILLIS);
    assertThat(hasPackOfLevel(1)).as("the new maintainer repeated the merge").isFalse();

    gate.open();

    waitUntil(() -> hasPackOfLevel(1), TIMEOUT);
    assertEventsAreIntact(node.state());
  }

  @Test
  void burstPostponesPackingUntilItEndsOrItsEventsAreOld() throws Exception {
    Packer packer =
        new Packer(
            node.environment(),
            node.lake(),
            node.log(),
            node.proposer(),
            Runnable::run,
            1,
            3_600_000);
    Packer packerWithoutDelay =
        new Packer(
            node.environment(), node.lake(), node.log(), node.proposer(), Runnable::run, 1, 0);
    EventFile missing = new EventFile(0, "data/samples/small/missing", 1_000_000_000, 1, 0, 1);
    commit(node, new Command.CommitEvents(List.of(missing), 1, List.of()));
    packer.run().join();
    packerWithoutDelay.run().join();
    commit(node, new Command.CommitEvents(List.of(missing), 1, List.of()));

    assertThat(packer.run()).isCompleted();
    assertThatThrownBy(packerWithoutDelay.run()::join)
        .hasMessageContaining("missing does not exist");
    assertThatThrownBy(packer.run()::join).hasMessageContaining("missing does not exist");
  }

  @Test
  void newLeaderFinishesTheCleanup() throws Exception {
    Cluster successor = nodes.startNode(lake);
    interceptor =
        (operation, _) -> {
          if (operation.equals("delete")) {
            throw new IOException("injected failure");
          }
        };
    startMaintenance(node);
    startMaintenance(successor);
    commitUntil(() -> node.state().getPackedSnapshotId() > 0);
    nodes.stopNode(node);
    node = successor;
    interceptor = (_, _) -> {};

    waitUntil(() -> node.ownMembership().isLeader() && holdsOnlyReferencedFiles(), TIMEOUT);
    assertEventsAreIntact(node.state());
  }

  @Test
  void idleLakeStopsChangingAndGarbageSourcesAreEmptied() throws Exception {
    store.put("checkpoints/expired", new byte[1]);
    startMaintenance(node);
    commitUntil(() -> node.state().getPackedSnapshotId() > 0);
    waitUntil(() -> store.list("checkpoints/").isEmpty(), TIMEOUT);

    AtomicInteger operationCount = new AtomicInteger();
    interceptor =
        (operation, key) -> {
          if (operation.startsWith("put") || key.startsWith(DataKeys.PREFIX)) {
            operationCount.incrementAndGet();
          }
        };
    waitUntil(
        () -> {
          operationCount.set(0);
          waitForRuns(3 * GRACE_MILLIS / INTERVAL_MILLIS);
          return operationCount.get() == 0;
        },
        TIMEOUT);
    assertThat(holdsOnlyReferencedFiles()).isTrue();
  }

  private Pack writePack(long firstId, long lastId) throws IOException {
    return PackWriter.write(
        lake,
        LongStream.rangeClosed(firstId, lastId).mapToObj(node.state()::findSnapshot).toList(),
        file -> SmallFiles.fetch(lake, file),
        0,
        random.nextLong());
  }

  private void startMaintenance(Cluster cluster) {
    GarbageSource source =
        () -> {
          runCount.incrementAndGet();
          return store.list("checkpoints/");
        };
    new Maintenance(
            cluster, INTERVAL_MILLIS, List.of(source), _ -> 0, () -> false, (_, _) -> List.of())
        .start();
  }

  private void waitForRuns(long count) throws Exception {
    long expectedCount = runCount.get() + count;
    waitUntil(() -> runCount.get() >= expectedCount, TIMEOUT);
  }

  private List<RowBatch> createBatches() {
    return lake.schema().tables().stream()
        .map(table -> EventFixtures.createRows(table, 1 + random.nextInt(9), 0.1, random))
        .toList();
  }

  /** A request that is slower than the short grace period is refused, and adds no events. */
  private void commitUntil(Callable<Boolean> condition) throws Exception {
    waitUntil(
        () -> {
          List<RowBatch> batches = createBatches();
          Long snapshotId = ingest.submit(batches, null, 0).exceptionally(_ -> null).join();
          if (snapshotId != null) {
            expectedRows.put(snapshotId, formatRows(batches));
          }
          return condition.call();
        },
        TIMEOUT);
  }

  private void assertEventsAreIntact(LakeState state) throws IOException {
    assertEventsAreIntact(state, state.getLatest().id());
  }

  private void assertEventsAreIntact(LakeState state, long lastSnapshotId) throws IOException {
    EventReader reader = new EventReader(lake, () -> state);
    for (long id = 0; id <= lastSnapshotId; id++) {
      assertThat(formatRows(reader.read(id))).isEqualTo(expectedRows.getOrDefault(id, List.of()));
    }
  }

  private boolean hasPackOfLevel(int minLevel) {
    return node.state().listPacks().stream().anyMatch(pack -> pack.level() >= minLevel);
  }

  private boolean holdsOnlyReferencedFiles() throws IOException {
    return Set.copyOf(store.list(DataKeys.PREFIX)).equals(listReferencedKeys(node.state()));
  }

  private Set<String> listReferencedKeys(LakeState state) throws IOException {
    Manifest manifest = state.toManifest();
    Set<String> keys = new HashSet<>();
    manifest
        .listUnpackedSnapshots()
        .forEach(snapshot -> snapshot.files().forEach(file -> keys.add(file.file().key())));
    PackIndex.listRecursively(store, manifest.packs(), Long.MAX_VALUE)
        .forEach(pack -> keys.addAll(pack.listKeys()));
    return keys;
  }
}
