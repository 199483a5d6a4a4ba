package io.snaproll.ingest;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static io.snaproll.lake.datafile.EventFixtures.formatRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalCluster;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.cluster.StoreGate;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.datafile.DataKeys;
import io.snaproll.lake.datafile.EventFixtures;
import io.snaproll.lake.datafile.EventReader;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.schema.RowBatch;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import io.snaproll.store.ObjectCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IngestServiceTest {
  private final Random random = new Random(1);
  private final LocalCluster nodes = new LocalCluster();
  private volatile InterceptedStore.Interceptor interceptor = (_, _) -> {};
  private Lake lake;
  private Cluster node;
  private IngestService ingest;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    InterceptedStore store =
        new InterceptedStore(
            DirectoryStore.create(directory),
            (operation, key) -> interceptor.intercept(operation, key));
    lake = EventFixtures.createLake(store, 60_000);
    node = nodes.startNode(lake);
    ingest = new IngestService(node);
  }

  @AfterEach
  void stopNodes() {
    nodes.close();
  }

  @Test
  void waitingRequestsShareFilesAndEachIsInItsSnapshot() throws Exception {
    List<List<RowBatch>> requests = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      requests.add(List.of(createRows(i % 2, 1 + i % 5), createRows(1 - i % 2, i % 3)));
    }
    List<CompletableFuture<Long>> results =
        requests.stream().map(batches -> ingest.submit(batches, null, 0)).toList();

    Map<Long, List<RowBatch>> expected = new TreeMap<>();
    for (int i = 0; i < requests.size(); i++) {
      expected
          .computeIfAbsent(results.get(i).join(), _ -> new ArrayList<>())
          .addAll(requests.get(i));
    }
    for (Map.Entry<Long, List<RowBatch>> entry : expected.entrySet()) {
      assertThat(readRows(entry.getKey()))
          .containsExactlyInAnyOrderElementsOf(formatRows(entry.getValue()));
    }
    assertThat(lake.store().list(DataKeys.PREFIX)).hasSizeLessThan(requests.size());
  }

  @Test
  void lingeringGroupStartsAlthoughNoOtherRequestArrives() {
    for (int requestCount : new int[] {50, 1, 20, 1}) {
      Stream.generate(() -> ingest.submit(List.of(createRows(0, 1)), null, 0))
          .limit(requestCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertThat(node.state().getLatest().totalRowCount()).isEqualTo(72);
  }

  @Test
  void committedFileReachesTheCacheOfAnotherMergeNode() throws Exception {
    Cluster writer = startNodeWithCache();
    Cluster merger = startNodeWithCache();
    LocalCluster.waitUntil(
        () ->
            writer.state().getMembership().members().size() == 3
                && merger.peers().isLive(writer.self()),
        LocalCluster.TIMEOUT);

    long snapshotId = new IngestService(writer).submit(List.of(createRows(0, 4)), null, 0).join();

    String key = writer.state().findSnapshot(snapshotId).files().getFirst().file().key();
    ObjectCache cache = merger.lake().smallFileCache();
    LocalCluster.waitUntil(() -> cache.findObject(key) != null, LocalCluster.TIMEOUT);
    assertThat(cache.findObject(key)).isEqualTo(lake.store().get(key));
  }

  private Cluster startNodeWithCache() throws Exception {
    SchemaCatalog catalog = new SchemaCatalog(lake.schema());
    return nodes.startNode(
        new Lake(lake.store(), lake.config(), catalog, new ObjectCache(1 << 20)));
  }

  @Test
  void emptyRequestCommitsAnEmptySnapshot() throws IOException {
    long previousId = node.state().getLatest().id();
    long snapshotId = ingest.submit(List.of(), null, 0).join();
    assertThat(snapshotId).isGreaterThan(previousId);
    assertThat(readRows(snapshotId)).isEmpty();
  }

  @Test
  void idempotencyKeyCommitsOnceAcrossNodes() throws Exception {
    IngestService otherIngest = new IngestService(nodes.startNode(lake));
    List<RowBatch> batches = List.of(createRows(0, 4));
    List<CompletableFuture<Long>> results = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      results.add((i % 2 == 0 ? ingest : otherIngest).submit(batches, "key", 7));
    }
    long snapshotId = results.getFirst().join();
    assertThat(results).allMatch(result -> result.join() == snapshotId);
    assertRefused(ingest.submit(batches, "key", 8), ErrorCode.UNPROCESSABLE, "'key'");

    for (long id = 1; id <= node.state().getLatest().id(); id++) {
      assertThat(readRows(id)).isEqualTo(id == snapshotId ? formatRows(batches) : List.of());
    }
  }

  @Test
  void failedWriteOfOneTableCommitsNeither() {
    interceptor =
        (_, key) -> {
          if (key.startsWith("data/counters/")) {
            throw new IOException("injected failure");
          }
        };
    List<RowBatch> batches = List.of(createRows(0, 2), createRows(1, 3));
    assertRefused(ingest.submit(batches, "key", 1), ErrorCode.UNAVAILABLE, "cannot write");

    interceptor = (_, _) -> {};
    ingest.submit(batches, "key", 1).join();
    assertThat(node.state().getLatest().totalRowCount()).isEqualTo(5);
  }

  @Test
  void stalledWriteTimesOutAloneAndItsRetryCommitsOnce() throws Exception {
    MemoryAccount memory = new MemoryAccount(50_000);
    IngestService bounded = new IngestService(node, memory);
    StoreGate gate = blockFileWrites();
    List<RowBatch> batches = List.of(createRows(0, 3));
    CompletableFuture<Long> stalled = bounded.submit(batches, "key", 1);
    waitUntil(gate::isReached, TIMEOUT);

    long snapshotId = bounded.submit(batches, "key", 1).join();
    assertThat(stalled).isNotDone();
    assertRefused(stalled, ErrorCode.UNAVAILABLE, "may still commit");

    gate.open();
    waitUntil(() -> node.state().getLatest().id() > snapshotId, TIMEOUT);
    assertThat(node.state().getLatest().totalRowCount()).isEqualTo(3);

    waitUntil(() -> memory.getReservedBytes(MemoryPool.WRITES) == 0, TIMEOUT);
  }

  @Test
  void fullQueueRefusesUntilItsRequestsHaveCommitted() throws Exception {
    List<RowBatch> batches = List.of(createRows(0, 1_000));
    IngestService bounded =
        new IngestService(node, new MemoryAccount(6 * batches.getFirst().estimateSizeBytes()));
    StoreGate gate = blockFileWrites();
    CompletableFuture<Long> first = bounded.submit(batches, null, 0);
    assertRefused(bounded.submit(batches, null, 0), ErrorCode.OVERLOADED, "has no memory");

    gate.open();
    assertThat(first.join()).isLessThan(bounded.submit(batches, null, 0).join());
  }

  @Test
  void oneLargeCommitHoldsNothing() throws Exception {
    node.peers().setServeProgress(new ServeProgress(new long[] {0b11}, 0));
    long largeId = commitUnreadFile(1_000_000);
    assertThat(ingest.submit(List.of(createRows(0, 1)), null, 0).join()).isGreaterThan(largeId);
  }

  @Test
  void visibilityLagHoldsRequestsUntilTheSlowestReplicaCatchesUp() throws Exception {
    Cluster other = nodes.startNode(lake);
    long startId = node.state().getLatest().id();
    node.peers().setServeProgress(new ServeProgress(new long[] {0b11}, startId));
    commitUnreadFile(100_000);
    long latestId = commitUnreadFile(100_000);
    assertRefused(ingest.submit(List.of(), null, 0), ErrorCode.OVERLOADED, "behind");

    other.peers().setServeProgress(new ServeProgress(new long[] {0b11}, latestId));
    waitUntil(() -> node.peers().getServeProgress(other.self()).snapshotId() > 0, TIMEOUT);
    ingest.checkBacklog();
    CompletableFuture<Long> held = ingest.submit(List.of(createRows(1, 150_000)), null, 0);
    var _ = ingest.submit(List.of(createRows(0, 1)), null, 0);
    waitUntil(() -> catchThrowable(ingest::checkBacklog) != null, TIMEOUT);
    node.peers().setServeProgress(new ServeProgress(new long[] {0b11}, latestId));
    assertThat(held.join()).isGreaterThan(latestId);
    waitUntil(() -> catchThrowable(ingest::checkBacklog) == null, TIMEOUT);
  }

  @Test
  void replicaThatIsFarBehindHoldsNothingUnlessItAloneHasAShard() throws Exception {
    Cluster other = nodes.startNode(lake);
    node.peers().setServeProgress(new ServeProgress(new long[] {0b11}, 0));
    commitUnreadFile(100_000);
    long logTimeMillis = node.state().getLatest().logTimeMillis();
    waitUntil(
        () -> {
          LocalCluster.commit(node, new Command.CommitEvents(List.of(), 1, List.of()));
          return node.state().getLatest().logTimeMillis() > logTimeMillis + 2_000;
        },
        TIMEOUT);
    long latestId = commitUnreadFile(100_000);

    VisibilityLag lag =
        new VisibilityLag(node.environment(), node.lake(), node.log(), node.peers());
    other.peers().setServeProgress(new ServeProgress(new long[] {0b01}, latestId));
    waitUntil(() -> node.peers().getServeProgress(other.self()).hasShard(0), TIMEOUT);
    assertThat(lag.computeFreeRowCount()).isNegative();
    other.peers().setServeProgress(new ServeProgress(new long[] {0b11}, latestId));
    waitUntil(() -> lag.computeFreeRowCount() > 0, TIMEOUT);
  }

  @Test
  void replicaThatStopsAdvancingHoldsRequestsOnlyBriefly() throws Exception {
    Cluster other = nodes.startNode(lake);
    long startId = node.state().getLatest().id();
    other.peers().setServeProgress(new ServeProgress(new long[] {0b11}, startId));
    waitUntil(() -> node.peers().getServeProgress(other.self()).hasShard(0), TIMEOUT);
    commitUnreadFile(100_000);
    long latestId = commitUnreadFile(100_000);
    node.peers().setServeProgress(new ServeProgress(new long[] {0b11}, latestId));

    assertThat(ingest.submit(List.of(createRows(0, 1)), null, 0).join()).isGreaterThan(latestId);
  }

  /** Commits a reference to a file that does not exist, and returns its snapshot id. */
  private long commitUnreadFile(long rowCount) {
    EventFile file = new EventFile(0, "data/samples/small/" + random.nextLong(), rowCount, 1, 0, 1);
    LocalCluster.commit(node, new Command.CommitEvents(List.of(file), 1, List.of()));
    return node.state().getLatest().id();
  }

  private StoreGate blockFileWrites() {
    StoreGate gate = new StoreGate("put", "/small/");
    interceptor = gate;
    return gate;
  }

  private RowBatch createRows(int tableId, int rowCount) {
    return EventFixtures.createRows(lake.schema().tables().get(tableId), rowCount, 0.1, random);
  }

  private List<String> readRows(long snapshotId) throws IOException {
    return formatRows(new EventReader(lake, node::state).read(snapshotId));
  }

  private static void assertRefused(CompletableFuture<Long> result, ErrorCode code, String detail) {
    assertThatThrownBy(result::join)
        .cause()
        .hasMessageContaining(detail)
        .isInstanceOfSatisfying(RequestException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
