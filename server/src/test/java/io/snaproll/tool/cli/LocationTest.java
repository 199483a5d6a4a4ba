package io.snaproll.tool.cli;

import static io.snaproll.tool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.lake.Backup;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Manifest;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.StoreKeys;
import io.snaproll.tool.backup.BackupWriter;
import io.snaproll.tool.backup.Restorer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command deletes or adopts a file that it did not write for the same lake or backup. */
class LocationTest {
  private static final Path MARKETPLACE = Path.of("../examples/marketplace.sql");
  private static final PrintWriter NO_LOG = new PrintWriter(Writer.nullWriter());
  private static final String SMALL_FILE =
      "data/orders/small/0000000000000000-0123456789abcdef.parquet";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"data", "tmp/lake", "lake"})
  void backupRefusesAParentOfTheLake(String lakePath) throws IOException {
    Path lake = createLake(lakePath);
    List<Path> files = listFiles(directory);
    runCommand("backup", "--lake", lake, "--to", directory).requireError("--to must be empty");
    assertThat(listFiles(directory)).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tmp/report.txt", "report.txt", SMALL_FILE})
  void backupRefusesALocationWithAFile(String name) throws IOException {
    Path file = writeOldFile("backup/" + name);
    runCommand("backup", "--lake", createLake("lake"), "--to", directory.resolve("backup"))
        .requireError(file.toString(), "--to must be empty");
    assertThat(file).exists();
  }

  @Test
  void backupAcceptsTheRootOfAFileSystem() throws IOException {
    writeOldFile("backup/lost+found/#12");
    runCommand("backup", "--lake", createLake("lake"), "--to", directory.resolve("backup"))
        .requireSuccess();
  }

  @Test
  void laterBackupKeepsForeignFilesAndNestedLakes() throws IOException {
    Path lake = createLake("lake");
    Path backup = directory.resolve("backup");
    runCommand("backup", "--lake", lake, "--to", backup).requireSuccess();
    Path restored = directory.resolve("restored");
    runCommand("restore", "--from", backup, "--lake", restored).requireSuccess();
    Path target = directory.resolve("target");
    runCommand("backup", "--lake", restored, "--to", target).requireSuccess();
    List<Path> files = new ArrayList<>();
    for (String name : List.of("data/nested", "tmp/nested", "index/nested", "backups/nested")) {
      files.addAll(listFiles(createLake("target/" + name)));
    }
    files.add(writeOldFile("target/tmp/report.txt"));
    files.add(writeOldFile("target/data/0000000000000001.csv"));
    Path obsoleteFile = writeOldFile("target/" + SMALL_FILE);
    Path interruptedWrite = writeOldFile("target/tmp/" + UUID.randomUUID() + "-7");

    runCommand("backup", "--lake", restored, "--to", target).requireSuccess();

    assertThat(listFiles(target)).containsAll(files).doesNotContain(obsoleteFile, interruptedWrite);
  }

  @Test
  void backupRefusesALinkToOtherData() throws IOException {
    Path lake = createLake("lake");
    Path backup = directory.resolve("backup");
    runCommand("backup", "--lake", lake, "--to", backup).requireSuccess();
    Files.createSymbolicLink(backup.resolve("data/refunds"), lake.resolve("data/orders"));
    runCommand("backup", "--lake", lake, "--to", backup).requireError("data/refunds is a link");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"tmp/report.txt", "data/config", "index", "checkpoints/0/0000000000000009"})
  void initAndRestoreRefuseAFileWhereALakeHasItsOwn(String name) throws IOException {
    Path backup = createBackup();
    Path file = writeOldFile("new/" + name);
    Path target = directory.resolve("new");
    runCommand("init", "--lake", target, "--schema", MARKETPLACE).requireError(file + " exists");
    runCommand("restore", "--from", backup, "--lake", target).requireError(file + " exists");
    assertThat(listFiles(target)).containsExactly(file);
  }

  @Test
  void cleanupOfALakeSeesOnlyItsOwnKeys() throws IOException {
    Path lake = createLake("lake");
    ObjectStore store = DirectoryStore.open(lake);
    List<String> dataKeys = SnapshotKeys.list(store, "data/");
    assertThat(store.list("")).allMatch(StoreKeys::isOwned);
    createLake("lake/data/nested");
    Path report = writeOldFile("lake/tmp/report.txt");
    writeOldFile("lake/log/0000000000000001.bak");

    store.discardStalledPuts(Duration.ZERO);

    assertThat(report).exists();
    assertThat(SnapshotKeys.list(store, "data/")).isNotEmpty().isEqualTo(dataKeys);
    assertThat(SnapshotKeys.list(store, "log/")).hasSize(3);
  }

  @Test
  void onlyTheSameCommandContinuesAnInterruptedCopy() throws IOException {
    Path backup = createBackup();
    Path lake = directory.resolve("lake");
    Path target = directory.resolve("target");
    assertThatThrownBy(() -> createRestorer(backup, failAt(target, "manifests/")).restoreLake())
        .hasMessage("interrupted");
    runCommand("init", "--lake", target, "--schema", MARKETPLACE)
        .requireError("unfinished restore");
    runCommand("backup", "--lake", lake, "--to", target).requireError("unfinished restore");
    runCommand("restore", "--from", backup, "--lake", target).requireSuccess();
    assertConsistent(target);

    Path unfinished = directory.resolve("unfinished");
    Lake source = Lake.open(DirectoryStore.open(lake));
    assertThatThrownBy(
            () -> new BackupWriter(source, failAt(unfinished, "backups/"), NO_LOG).writeBackup())
        .hasMessage("interrupted");
    runCommand("backup", "--lake", target, "--to", unfinished).requireError("unfinished backup");
    runCommand("backup", "--lake", lake, "--to", unfinished).requireSuccess();
  }

  @Test
  void concurrentRestoresPublishOneConfigWithItsState() throws IOException {
    Path backup = createBackup();
    Path target = directory.resolve("target");
    AtomicBoolean hasOverlapped = new AtomicBoolean();
    ObjectStore overtaken =
        new InterceptedStore(
            DirectoryStore.create(target),
            (operation, key) -> {
              if (operation.equals("putIfAbsent")
                  && key.equals("config")
                  && !hasOverlapped.getAndSet(true)) {
                // The second restore has a later first id, and stops before its config.
                assertThatThrownBy(
                        () -> createRestorer(backup, failAt(target, "config")).restoreLake())
                    .hasMessage("interrupted");
              }
            });
    createRestorer(backup, overtaken).restoreLake();
    assertThat(hasOverlapped).isTrue();
    assertConsistent(target);
  }

  @Test
  void eventFilesOfAnOvertakenRestoreAreBelowTheOrphanBoundary() throws IOException {
    Path backup = createBackup();
    Path target = directory.resolve("target");
    AtomicBoolean hasOverlapped = new AtomicBoolean();
    ObjectStore store =
        new InterceptedStore(
            DirectoryStore.create(target),
            (operation, key) -> {
              if (key.startsWith("data/_index/")
                  && operation.equals("put")
                  && !hasOverlapped.getAndSet(true)) {
                // The second restore has a later first id, and publishes nothing.
                assertThatThrownBy(
                        () -> createRestorer(backup, failAt(target, "restoration")).restoreLake())
                    .hasMessage("interrupted");
              }
            });
    createRestorer(backup, store).restoreLake();

    long firstId = assertConsistent(target);
    assertThat(SnapshotKeys.list(store, "data/orders/"))
        .hasSizeGreaterThan(1)
        .allSatisfy(key -> assertThat(SnapshotKeys.parse(key)).isLessThan(firstId));
  }

  @Test
  void restoreRefusesALocationToWhichAnotherBackupIsRestored() throws IOException {
    Path earlierBackup = createBackup();
    Path lake = directory.resolve("lake");
    CommitLog log = new CommitLog(Lake.open(DirectoryStore.open(lake)));
    assertThat(log.tryAppend(new LogEntry(4, 4_000, 4_000, List.of()))).isTrue();
    Path laterBackup = directory.resolve("later-backup");
    runCommand("backup", "--lake", lake, "--to", laterBackup).requireSuccess();
    Path target = directory.resolve("target");
    List<CommandResult> results = new CopyOnWriteArrayList<>();
    ObjectStore overtaken =
        new InterceptedStore(
            DirectoryStore.create(target),
            (operation, key) -> {
              if (operation.equals("put") && key.startsWith("data/_index/")) {
                results.add(runCommand("restore", "--from", earlierBackup, "--lake", target));
              }
            });

    assertThat(createRestorer(laterBackup, overtaken).restoreLake()).contains("snapshot 4");

    assertThat(results).isNotEmpty().allSatisfy(r -> r.requireError("unfinished restore"));
  }

  @Test
  void everyRestoreContinuesAboveTheEarlierOnes() throws IOException {
    Path backup = createBackup();
    long firstId = restoreLake(backup, "first");
    Path secondBackup = directory.resolve("second-backup");
    runCommand("backup", "--lake", directory.resolve("first"), "--to", secondBackup)
        .requireSuccess();
    long secondId = restoreLake(secondBackup, "second");
    assertThat(List.of(firstId, secondId, restoreLake(backup, "third")))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void restoresOfABackupThatIsAheadOfTheClockHaveAscendingIds() throws IOException {
    Path backup = createBackup();
    ObjectStore store = DirectoryStore.open(backup);
    Backup original = Backup.readNewest(store);
    long aheadId = 101 * System.currentTimeMillis();
    Manifest ahead = original.createRestoredState(aheadId, List.of());
    new Backup(original.config(), ahead, List.of()).write(store);

    assertThat(List.of(aheadId, restoreLake(backup, "first"), restoreLake(backup, "second")))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  private long restoreLake(Path backup, String name) throws IOException {
    runCommand("restore", "--from", backup, "--lake", directory.resolve(name)).requireSuccess();
    return assertConsistent(directory.resolve(name));
  }

  /** Returns the first snapshot id of a restored lake. */
  private static long assertConsistent(Path restored) throws IOException {
    Lake lake = Lake.open(DirectoryStore.open(restored));
    long firstId = lake.config().restorations().getLast().firstSnapshotId();
    assertThat(new CommitLog(lake).loadLatestState().getLatest().id()).isEqualTo(firstId);
    return firstId;
  }

  private static Restorer createRestorer(Path backup, ObjectStore target) {
    return new Restorer(DirectoryStore.open(backup), target, NO_LOG);
  }

  private static ObjectStore failAt(Path root, String keyPrefix) throws IOException {
    return new InterceptedStore(
        DirectoryStore.create(root),
        (operation, key) -> {
          if (operation.startsWith("put") && key.startsWith(keyPrefix)) {
            throw new IOException("interrupted");
          }
        });
  }

  private Path createBackup() throws IOException {
    Path backup = directory.resolve("backup");
    runCommand("backup", "--lake", createLake("lake"), "--to", backup).requireSuccess();
    return backup;
  }

  private Path createLake(String name) throws IOException {
    return OrderLake.createLake(directory.resolve(name));
  }

  private Path writeOldFile(String name) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.setLastModifiedTime(Files.writeString(file, "foreign"), FileTime.fromMillis(0));
  }

  static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
