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
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Proposal;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.IndexCheckpoints;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.KeyIndex.Tier;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.InterceptedStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FileKeyIndexTest {
  private final HeapStore store = new HeapStore();
  private final Path directory;
  private final Lake lake;
  private InterceptedStore.Interceptor interceptor = (_, _) -> {};
  private FileKeyIndexFactory factory;

  FileKeyIndexTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    lake =
        MergeModel.createLake(
            new InterceptedStore(store, (operation, key) -> interceptor.intercept(operation, key)));
    factory = new FileKeyIndexFactory(directory, lake);
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @Test
  void reopensLocalIndexUntilDestroyed() throws IOException {
    write(factory.open(0), 1);
    restart(lake);
    assertContent(factory.open(0), 1);
    factory.destroy(0);
    assertContent(factory.open(0), 0);
  }

  @Test
  void removesTheKeysOfADroppedTableFromAllRuns() throws IOException {
    // The keys of a row, a text dictionary and a view's overflow.
    Map<String, String> keptRows = Map.of("\1kept", "a", "\0\0\1", "e", "\0\1", "f");
    KeyIndex index = factory.open(0);
    Map<String, String> rows = new HashMap<>(keptRows);
    rows.putAll(Map.of("\2dropped", "b", "\0\1\1", "h"));
    List<String> keys = List.copyOf(rows.keySet());
    // A run of this size is not merged with a small one otherwise.
    Random random = new Random(1);
    random.longs(100_000).forEach(number -> rows.put("\2" + number, "c"));
    index.write(1, createOverlay(rows));
    LakeState state = new CommitLog(lake).loadManifestState();
    SchemaDefinition drop = SchemaDefinition.capture(lake.schema(), "DROP TABLE refunds CASCADE");
    for (Command command :
        List.of(new Command.Barrier(), Command.ChangeSchema.create(lake.schema(), drop, 1))) {
      long id = state.getLatest().id() + 1;
      var _ = state.apply(new LogEntry(id, id, id, List.of(new Proposal(id, id - 1, command))));
    }
    index.write(2, createOverlay(Map.of("\1later", "d")));
    compact(index);
    assertValues(index, keys, keptRows);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1_000})
  void scansEachKeyInOnePartWithItsNewestValue(int partCount) throws IOException {
    KeyIndex index = createCheckpoints(3);
    Map<String, String> scanned = new HashMap<>();
    for (int i = 0; i < partCount; i++) {
      Map<String, String> part =
          IndexScans.readTexts(index, IndexScans.selectParts(i, i + 1, partCount));
      part.forEach((key, value) -> assertThat(scanned.put(key, value)).isNull());
    }
    assertThat(scanned).isEqualTo(createRows(0, 3));
  }

  /** Among 400,000 keys, about 18 pairs have the same rank. Their directories take 1 MB. */
  @ParameterizedTest
  @ValueSource(longs = {200_000, Long.MAX_VALUE})
  void matchesMapDuringConcurrentCompactionsAndCheckpoints(long directoryCacheBytes)
      throws IOException, InterruptedException, ExecutionException {
    factory = new FileKeyIndexFactory(directory, lake, directoryCacheBytes);
    Random random = new Random(1);
    KeyIndex index = factory.open(0);
    Map<String, String> expected = new HashMap<>();
    List<Future<?>> tasks = new ArrayList<>();
    try (ExecutorService compactor = Executors.newFixedThreadPool(2);
        ExecutorService uploader = Executors.newSingleThreadExecutor()) {
      for (int snapshotId = 1; snapshotId <= 50; snapshotId++) {
        Map<String, String> rows = new HashMap<>();
        for (int i = random.nextInt(4) == 0 ? 3 : 20_000; i > 0; i--) {
          String padding = "x".repeat(random.nextInt(5_000) == 0 ? 70_000 : 0);
          rows.put("k" + random.nextInt(600_000) + padding, snapshotId + padding);
        }
        assertValues(index, List.copyOf(rows.keySet()), expected);
        expected.putAll(rows);
        index.write(snapshotId, createOverlay(rows));
        tasks.add(compactor.submit(() -> compact(index)));
        if (snapshotId % 10 == 0) {
          tasks.add(uploader.submit(() -> checkpoint(index)));
        }
      }
    }
    for (Future<?> task : tasks) {
      task.get();
    }
    index.compact(Tier.SMALL);
    assertThat(listLocalFiles()).hasSizeLessThan(15);
    assertValues(restore(50), List.copyOf(expected.keySet()), expected);
  }

  /** Where the page cache cannot be dropped, as on tmpfs or macOS, this repeats cached reads. */
  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, Long.MAX_VALUE})
  void findsNewestValuesOutsideThePageCache(long directoryCacheBytes)
      throws IOException, InterruptedException {
    factory = new FileKeyIndexFactory(directory, lake, directoryCacheBytes);
    KeyIndex index = factory.open(0);
    for (int snapshotId : new int[] {40, 50, 51, 53, 54}) {
      write(index, snapshotId);
    }
    for (Path file : listLocalFiles()) {
      new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0").start().waitFor();
    }
    assertContent(index, 54);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void reportsTruncationOfAnOpenRunAsDamage(long directoryCacheBytes) throws IOException {
    factory = new FileKeyIndexFactory(directory, lake, directoryCacheBytes);
    KeyIndex index = createCheckpoints(2);
    try (FileChannel file =
        FileChannel.open(listLocalFiles().getFirst(), StandardOpenOption.WRITE)) {
      file.truncate(0);
    }
    assertThatThrownBy(() -> assertContent(index, 2)).isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(() -> index.compact(Tier.SMALL)).isInstanceOf(CorruptDataException.class);
    assertContent(restore(2), 2);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void reportsTruncationOfAMappedRunAsDamageAndUnmapsIt() throws IOException {
    KeyIndex index = factory.open(0);
    Map<String, String> rows = new HashMap<>();
    for (int i = 0; i < 20_000; i++) {
      rows.put("k" + i, "v" + i);
    }
    index.write(1, createOverlay(rows));
    index.compact(Tier.SMALL);
    List<String> keys = List.copyOf(rows.keySet());
    assertValues(index, keys, rows);
    Path run = listLocalFiles().getFirst().toRealPath();
    assertThat(Files.readString(Path.of("/proc/self/maps"))).contains(run.toString());

    try (FileChannel file = FileChannel.open(run, StandardOpenOption.WRITE)) {
      file.truncate(0);
    }

    assertThatThrownBy(() -> assertValues(index, keys, rows))
        .isInstanceOf(CorruptDataException.class);
    factory.destroy(0);
    assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(run.toString());
  }

  @Test
  void cancelledCompactionLeavesItsInputs() throws IOException {
    KeyIndex index = createCheckpoints(3);
    index.cancelScans();
    assertThatThrownBy(() -> index.compact(Tier.SMALL)).isInstanceOf(InterruptedIOException.class);
    assertThat(listLocalFiles()).hasSize(3);
    assertContent(index, 3);
  }

  @Test
  void cancelledRestoreKeepsTheRunsBeforeTheCurrentOne() throws IOException {
    createCheckpoints(3);
    factory.destroy(0);
    KeyIndex index = factory.open(0);
    String secondKey = listRunKeys().get(1);
    interceptor =
        (_, key) -> {
          if (key.equals(secondKey)) {
            index.cancelScans();
          }
        };
    assertThatThrownBy(() -> index.restore(9, Long.MAX_VALUE))
        .isInstanceOf(InterruptedIOException.class);
    assertContent(factory.open(0), 1);
    assertContent(restore(9), 3);
  }

  @Test
  void uploadsEachRunOnceAndRestoresEitherCheckpoint() throws IOException {
    createCheckpoints(2);
    restart(lake);
    KeyIndex index = factory.open(0);
    write(index, 3);
    index.checkpoint();
    assertThat(listRunKeys()).hasSize(3);
    IndexCheckpoints.listExpiredKeys(lake).forEach(store::delete);
    assertThat(store.list("index/0/manifests/")).hasSize(2);
    assertContent(restore(9), 3);
    assertContent(restore(2), 2);
    assertContent(restore(1), 0);
  }

  @Test
  void expiresRunsThatCompactionReplaced() throws IOException {
    KeyIndex index = createCheckpoints(3);
    for (int snapshotId = 4; snapshotId <= 5; snapshotId++) {
      write(index, snapshotId);
      index.compact(Tier.SMALL);
      index.checkpoint();
    }
    IndexCheckpoints.listExpiredKeys(lake).forEach(store::delete);
    assertThat(listRunKeys()).hasSize(2);
    assertContent(restore(4), 4);
  }

  @Test
  void downloadsOnlyWhatAnOldDiskLacks() throws IOException {
    KeyIndex otherReplica = factory.open(0);
    for (int snapshotId : new int[] {2, 5, 6}) {
      write(otherReplica, snapshotId);
    }
    otherReplica.checkpoint();
    factory.destroy(0);
    KeyIndex index = factory.open(0);
    write(index, 1);
    write(index, 3);
    index.restore(9, 1_000);
    assertContent(index, 3);

    List<String> readKeys = new ArrayList<>();
    interceptor = (_, key) -> readKeys.add(key);
    index.restore(9, Long.MAX_VALUE);
    assertThat(readKeys).filteredOn(key -> key.endsWith(".run")).hasSize(2);
    assertContent(index, 6);
    assertContent(factory.open(0), 6);
    index = factory.open(0);
    index.compact(Tier.SMALL);
    assertContent(index, 6);
  }

  @Test
  void continuesTheCheckpointOfAnotherReplica() throws IOException {
    KeyIndex otherReplica = factory.open(0);
    write(otherReplica, 10);
    write(otherReplica, 12);
    otherReplica.checkpoint();
    factory.destroy(0);
    KeyIndex index = factory.open(0);
    for (int snapshotId : new int[] {11, 13, 14}) {
      write(index, snapshotId);
    }
    index.checkpoint();
    assertThat(listRunKeys()).hasSize(4);
    assertContent(restore(99), 14);

    store.delete(listRunKeys().getFirst());
    index = factory.open(0);
    write(index, 15);
    index.checkpoint();
    assertContent(restore(99), 15);
  }

  @Test
  void fallsBackFromDamagedCheckpoints() throws IOException {
    createCheckpoints(3);
    store.put(store.list("index/0/manifests/").getLast(), new byte[30]);
    byte[] content = requireNonNull(store.get(listRunKeys().get(1)));
    content[content.length / 3] ^= 1;
    assertContent(restore(9), 1);
    assertThat(store.list("index/0/manifests/")).hasSize(1);
    store.delete(listRunKeys().getFirst());
    assertContent(restore(9), 0);
  }

  @Test
  void keepsCheckpointAndProgressWhenDownloadFails() throws IOException {
    createCheckpoints(2);
    String secondKey = listRunKeys().getLast();
    interceptor =
        (_, key) -> {
          if (key.equals(secondKey)) {
            throw new IOException("injected failure");
          }
        };
    assertThatThrownBy(() -> restore(9)).hasMessage("injected failure");
    assertContent(factory.open(0), 1);
    interceptor = (_, _) -> {};
    assertContent(restore(9), 2);
  }

  @Test
  void keepsFilesOfRunningUploadFromExpiry() throws IOException {
    KeyIndex index = createCheckpoints(1);
    write(index, 4);
    interceptor =
        (operation, key) -> {
          if (operation.equals("put") && key.contains("/manifests/")) {
            interceptor = (_, _) -> {};
            IndexCheckpoints otherReplica = new IndexCheckpoints(lake, 0);
            otherReplica.upload(2, 0, 0, _ -> List.of(), _ -> {});
            otherReplica.upload(3, 0, 0, _ -> List.of(), _ -> {});
            IndexCheckpoints.listExpiredKeys(lake).forEach(store::delete);
          }
        };
    index.checkpoint();
    assertContent(restore(9), 4);
  }

  @Test
  void rejectsIndexOfAnotherLakeOrBucket() throws IOException {
    write(factory.open(0), 1);
    write(factory.open(1), 1);
    LakeConfig config = lake.config();
    LakeConfig otherConfig = new LakeConfig("other", 0, config.schema(), 1, 1, 3, 1, 0, "UTC", 0);
    restart(new Lake(store, otherConfig, lake.schema()));
    assertContent(factory.open(0), 0);
    restart(lake);
    Files.move(directory.resolve("index/1"), directory.resolve("index/2"));
    assertContent(factory.open(2), 0);
  }

  @Test
  void detectsAnyFlippedBitAndNeverUploadsIt() throws IOException {
    write(factory.open(0), 1);
    Path file = listLocalFiles().getFirst();
    byte[] content = Files.readAllBytes(file);
    for (int offset = content.length - 1; offset >= 0; offset -= 67) {
      restart(lake);
      byte[] damaged = content.clone();
      damaged[offset] ^= (byte) (1 << (offset % Byte.SIZE));
      Files.write(file, damaged);
      KeyIndex index = factory.open(0);
      if (index.getSnapshotId() > 0) {
        assertThatThrownBy(() -> assertContent(index, 1)).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(index::checkpoint).isInstanceOf(CorruptDataException.class);
      }
    }
    assertThat(store.list("index/")).allMatch(key -> key.contains("/uploads/"));
  }

  @Test
  void opensTheRunsBeforeATruncatedOrMissingOne() throws IOException {
    for (int fileIndex = 0; fileIndex < 3; fileIndex++) {
      for (boolean deletes : List.of(false, true)) {
        factory.destroy(0);
        createCheckpoints(3);
        restart(lake);
        Path file = listLocalFiles().get(fileIndex);
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length * 3 / 4));
        if (deletes) {
          Files.delete(file);
        }
        assertContent(factory.open(0), fileIndex);
        assertThat(listLocalFiles()).hasSize(fileIndex);
      }
    }
  }

  @Test
  void deletesTheLeftoversOfAnInterruptedCompaction() throws IOException {
    KeyIndex index = createCheckpoints(3);
    Map<Path, byte[]> leftovers = new HashMap<>();
    for (Path file : listLocalFiles()) {
      leftovers.put(file, Files.readAllBytes(file));
      leftovers.put(file.resolveSibling(file.getFileName() + ".tmp"), new byte[5]);
    }
    index.compact(Tier.SMALL);
    for (Map.Entry<Path, byte[]> leftover : leftovers.entrySet()) {
      Files.write(leftover.getKey(), leftover.getValue());
    }
    assertContent(factory.open(0), 3);
    assertThat(listLocalFiles()).hasSize(1);
  }

  @Test
  void keepsForeignFilesInItsDirectory() throws IOException {
    createCheckpoints(1);
    Path bucketDirectory = listLocalFiles().getFirst().getParent();
    Path file = Files.createDirectory(bucketDirectory.resolve("drafts")).resolve("report.txt");
    Files.writeString(file, "foreign");
    assertContent(factory.open(0), 1);
    factory.destroy(0);
    assertThat(bucketDirectory.toFile().list()).containsExactly("drafts");
    assertThat(file).exists();
  }

  @Test
  void indexThatIsBuiltAfterAnErasureHasAppliedIt() throws IOException {
    LakeState state = new CommitLog(lake).loadLatestState();
    Erasure erasure = new Erasure(0, List.of(), List.of());
    List<Proposal> proposals =
        List.of(
            new Proposal(1, 0, new Command.StartErasure(erasure, 0)),
            new Proposal(2, 0, new Command.ReportErasedBuckets(1, lake.config().bucketCount())));
    var _ = state.apply(new LogEntry(1, 1, 1, proposals));

    write(factory.open(0), 1);

    assertThat(factory.open(0).getErasureCount()).isEqualTo(1);
  }

  private KeyIndex createCheckpoints(int count) throws IOException {
    KeyIndex index = factory.open(0);
    for (int snapshotId = 1; snapshotId <= count; snapshotId++) {
      write(index, snapshotId);
      index.checkpoint();
    }
    return index;
  }

  private KeyIndex restore(long maxSnapshotId) throws IOException {
    factory.destroy(0);
    KeyIndex index = factory.open(0);
    index.restore(maxSnapshotId, Long.MAX_VALUE);
    return index;
  }

  private void restart(Lake newLake) {
    factory.close();
    factory = new FileKeyIndexFactory(directory, newLake);
  }

  private List<String> listRunKeys() {
    return store.list("index/0/files/");
  }

  private List<Path> listLocalFiles() throws IOException {
    return MoreFiles.listFiles(directory.resolve("index/0")).stream().sorted().toList();
  }

  private static KeyIndex compact(KeyIndex index) throws IOException {
    index.compact(Tier.SMALL);
    return index;
  }

  private static KeyIndex checkpoint(KeyIndex index) throws IOException {
    index.checkpoint();
    return index;
  }
}
