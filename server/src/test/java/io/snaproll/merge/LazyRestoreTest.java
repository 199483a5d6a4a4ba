package io.snaproll.merge;

import static io.snaproll.merge.IndexRows.assertContent;
import static io.snaproll.merge.IndexRows.assertValues;
import static io.snaproll.merge.IndexRows.createOverlay;
import static io.snaproll.merge.IndexRows.createRows;
import static io.snaproll.merge.IndexRows.write;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Lake;
import io.snaproll.merge.index.DownloadSettings;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.IndexCheckpoints;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.KeyIndex.Tier;
import io.snaproll.merge.index.LostRunException;
import io.snaproll.merge.index.RankRange;
import io.snaproll.store.InterceptedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LazyRestoreTest {
  private static final int LAST_SNAPSHOT_ID = 60;

  private final HeapStore store = new HeapStore();
  private final ExecutorService executor = Executors.newFixedThreadPool(8);
  private final AtomicInteger rangeReadCount = new AtomicInteger();
  private final Path directory;
  private final Lake lake;
  private final FileKeyIndexFactory factory;
  private final FileKeyIndexFactory peerFactory;
  private final KeyIndex peerIndex;
  private volatile InterceptedStore.Interceptor rangeInterceptor = (_, _) -> {};

  LazyRestoreTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    lake =
        MergeModel.createLake(
            new InterceptedStore(
                store,
                (operation, key) -> {
                  if (operation.equals("getRange")) {
                    rangeReadCount.incrementAndGet();
                    rangeInterceptor.intercept(operation, key);
                  }
                }));
    factory =
        new FileKeyIndexFactory(
            directory, lake, new DownloadSettings(0, 16_384, executor, executor));
    peerFactory = new FileKeyIndexFactory(directory.resolve("peer"), lake);
    peerIndex = peerFactory.open(0);
    for (int snapshotId : new int[] {40, 55, LAST_SNAPSHOT_ID}) {
      write(peerIndex, snapshotId);
    }
    peerIndex.checkpoint();
  }

  @AfterEach
  void closeResources() {
    executor.close();
    factory.close();
    peerFactory.close();
  }

  @Test
  void readsOneBlockForAStoredKeyAndAlmostNoneForNewKeys() throws IOException {
    KeyIndex index = restoreIndex();
    rangeReadCount.set(0);
    assertValues(index, Collections.nCopies(100, "k300"), createRows(0, LAST_SNAPSHOT_ID));
    assertThat(rangeReadCount.getAndSet(0)).isEqualTo(1);
    assertValues(index, IntStream.range(0, 1_000).mapToObj(i -> "new" + i).toList(), Map.of());
    assertThat(rangeReadCount.get()).isLessThan(20);
  }

  @Test
  void overlapsTheReadsOfABatch() throws IOException {
    KeyIndex index = restoreIndex();
    CountDownLatch startedReads = new CountDownLatch(8);
    rangeInterceptor =
        (_, _) -> {
          startedReads.countDown();
          assertThat(Uninterruptibles.awaitUninterruptibly(startedReads, Duration.ofSeconds(30)))
              .isTrue();
        };
    assertContent(index, LAST_SNAPSHOT_ID);
  }

  @Test
  void keepsContentAndProgressThroughARestartAfterEachStep() throws IOException {
    KeyIndex index = restoreIndex();
    int stepCount = 0;
    for (; index.getMissingBytes() > 0; stepCount++) {
      assertContent(index, LAST_SNAPSHOT_ID);
      assertThat(scanRows(index)).isEqualTo(createRows(0, LAST_SNAPSHOT_ID));
      index.downloadNextBlocks();
      long missingBytes = index.getMissingBytes();
      index = factory.open(0);
      assertThat(index.getMissingBytes()).isEqualTo(missingBytes);
    }
    assertThat(stepCount).isGreaterThan(6);
    for (Path file : MoreFiles.listFiles(directory.resolve("peer/index/0"))) {
      assertThat(directory.resolve("index/0").resolve(file.getFileName()))
          .hasSameBinaryContentAs(file);
    }
    rangeReadCount.set(0);
    assertContent(index, LAST_SNAPSHOT_ID);
    assertThat(rangeReadCount.get()).isZero();
  }

  @Test
  void writesCompactsAndCheckpointsDuringTheDownload()
      throws IOException, InterruptedException, ExecutionException {
    KeyIndex index = restoreIndex();
    int snapshotId = LAST_SNAPSHOT_ID;
    while (index.getMissingBytes() > 0) {
      Future<KeyIndex> download =
          executor.submit(
              () -> {
                index.downloadNextBlocks();
                return index;
              });
      write(index, ++snapshotId);
      assertContent(index, snapshotId);
      index.compact(Tier.SMALL);
      index.checkpoint();
      IndexCheckpoints.listExpiredKeys(lake).forEach(store::delete);
      download.get();
    }
    factory.destroy(0);
    assertContent(restoreIndex(), snapshotId);
  }

  @Test
  void readsBlocksBeyondTheBudgetOfABatch() throws IOException {
    Map<String, String> rows = new HashMap<>();
    for (int i = 0; i < 100; i++) {
      rows.put("large" + i, i + "x".repeat(70_000));
    }
    peerIndex.write(LAST_SNAPSHOT_ID + 1, createOverlay(rows));
    peerIndex.checkpoint();
    assertValues(restoreIndex(), List.copyOf(rows.keySet()), rows);
  }

  @Test
  void continuesFromANewerCheckpointAfterItsRunsExpire() throws IOException {
    KeyIndex index = restoreIndex();
    for (int snapshotId = 61; snapshotId <= 62; snapshotId++) {
      write(peerIndex, snapshotId);
      peerIndex.compact(Tier.SMALL);
      peerIndex.checkpoint();
    }
    IndexCheckpoints.listExpiredKeys(lake).forEach(store::delete);
    assertThatThrownBy(index::downloadNextBlocks).isInstanceOf(LostRunException.class);
    assertContent(restoreIndex(), 62);
    assertThat(MoreFiles.listFiles(directory.resolve("index/0"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lookup", "scan", "download"})
  void discardsOnlyTheRunWhoseObjectIsDamaged(String operation) throws IOException {
    String key =
        store.list("index/0/files/").stream()
            .filter(name -> name.endsWith("60.run"))
            .findFirst()
            .orElseThrow();
    byte[] content = requireNonNull(store.get(key));
    content[content.length / 2] ^= 1;
    KeyIndex index = restoreIndex();
    assertThatThrownBy(
            () -> {
              switch (operation) {
                case "lookup" -> assertContent(index, LAST_SNAPSHOT_ID);
                case "scan" -> scanRows(index);
                default -> downloadAll(index);
              }
            })
        .isInstanceOf(LostRunException.class);
    assertThat(store.get(key)).isNull();
    assertContent(restoreIndex(), 55);
  }

  @Test
  void keepsTheObjectWhenADownloadedBlockIsDamagedLocally() throws IOException {
    KeyIndex index = restoreIndex();
    index.downloadNextBlocks();
    for (Path file : MoreFiles.listFiles(directory.resolve("index/0"))) {
      if (!file.toString().endsWith(".0.partial")) {
        byte[] content = Files.readAllBytes(file);
        content[10_000] ^= 1;
        Files.write(file, content);
      }
    }
    assertThatThrownBy(() -> assertContent(index, LAST_SNAPSHOT_ID))
        .isInstanceOf(CorruptDataException.class);
    assertThat(store.list("index/0/files/")).hasSize(3);
  }

  @Test
  void keepsTheObjectWhenOnlyItsDownloadIsDamaged() throws IOException {
    KeyIndex index = restoreIndex();
    AtomicInteger readCount = new AtomicInteger();
    rangeInterceptor =
        (_, key) -> {
          // The second read finds the object intact again.
          if (readCount.incrementAndGet() <= 2) {
            requireNonNull(store.get(key))[10_000] ^= 1;
          }
        };

    assertThatThrownBy(index::downloadNextBlocks).isInstanceOf(CorruptDataException.class);

    assertThat(store.list("index/0/files/")).hasSize(3);
    assertContent(restoreIndex(), LAST_SNAPSHOT_ID);
  }

  @Test
  void losesNothingWhileTheLakeIsUnreachable() throws IOException {
    KeyIndex index = restoreIndex();
    rangeInterceptor =
        (_, _) -> {
          throw new IOException("injected failure");
        };
    assertThatThrownBy(() -> assertContent(index, LAST_SNAPSHOT_ID)).hasMessage("injected failure");
    assertThatThrownBy(index::downloadNextBlocks).hasMessage("injected failure");
    rangeInterceptor = (_, _) -> {};
    downloadAll(index);
    assertContent(index, LAST_SNAPSHOT_ID);
  }

  @Test
  void erasureWaitsForAnOverlappingRunWithEarlierEntries() throws IOException {
    KeyIndex index = factory.open(0);
    write(index, 30);
    write(index, 50);
    index.restore(Long.MAX_VALUE, Long.MAX_VALUE);
    index.scheduleErasure(new KeyIndex.PendingErasure(1, 50, () -> (_, _) -> null));

    index.compact(KeyIndex.Tier.SMALL);
    assertThat(index.getErasureCount()).isZero();
    downloadAll(index);
    index.compact(KeyIndex.Tier.SMALL);

    assertThat(index.getErasureCount()).isEqualTo(1);
    assertThat(scanRows(index)).isEmpty();
  }

  private KeyIndex restoreIndex() throws IOException {
    KeyIndex index = factory.open(0);
    index.restore(Long.MAX_VALUE, Long.MAX_VALUE);
    return index;
  }

  private static void downloadAll(KeyIndex index) throws IOException {
    while (index.getMissingBytes() > 0) {
      index.downloadNextBlocks();
    }
  }

  private static Map<String, String> scanRows(KeyIndex index) throws IOException {
    return IndexScans.readTexts(index, RankRange.ALL);
  }
}
