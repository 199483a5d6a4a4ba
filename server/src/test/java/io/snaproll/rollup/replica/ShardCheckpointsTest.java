package io.snaproll.rollup.replica;

import static io.snaproll.rollup.replica.CheckpointFixture.createRetention;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.ErasurePhases;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.Restoration;
import io.snaproll.lake.Retention;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.query.RollupFixture;
import io.snaproll.rollup.PreparedTables;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardEviction;
import io.snaproll.rollup.ShardLoader;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.TableReader;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.PageFaultException;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.InterceptedStore;
import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardCheckpointsTest {
  private static final String TOTAL = "daily?group_by=currency&seller_id.gte=0";
  private static final int SELLER_COUNT = 500;
  private static final int DAY_COUNT = 384;

  private final RollupFixture rollups = new RollupFixture(RollupFixture.SALES_DDL, 1);
  private final List<String> totalsBySnapshot = new ArrayList<>(List.of("[]"));
  private final Random random = new Random(1);
  @TempDir private Path directory;
  private CheckpointFixture fixture;

  @BeforeEach
  void createLake() throws IOException {
    fixture = new CheckpointFixture(rollups, directory);
  }

  @Test
  void checkpointsAndPinsCostWhatChanged() throws IOException {
    fixture.writeCheckpoints(commitHistory(), 1);
    long fullBytes = fixture.takeTraffic().writtenBytes();
    long[] pinnedIds = LongStream.rangeClosed(2, 151).toArray();
    for (int i = 0; i < 8; i++) {
      long id = commitAmendments(30);
      fixture.writeCheckpoints(id, id, pinnedIds);
      fixture.separateHolds(id, pinnedIds);
    }

    assertThat(fixture.takeTraffic().writtenBytes()).isLessThan(fullBytes / 10);
    deleteGarbage(createRetention(rollups.shards[0].snapshotId(), pinnedIds));
    fixture.replaceDisk();
    for (long id : pinnedIds) {
      assertArchivedTotal(id);
    }
  }

  @Test
  void pinsCostWhatChangedAfterAListingThatOverlappedAnEviction() throws IOException {
    fixture.writeCheckpoints(commitHistory(), 1);
    long fullBytes = fixture.takeTraffic().writtenBytes();
    fixture.runAfterNextListing(
        () -> {
          long evictedId = commitAmendments(1);
          fixture.writeCheckpoints(evictedId, evictedId);
          fixture.evictShards(evictedId, 0);
        });
    fixture.checkpoints.listAllShards();
    long[] pinnedIds = LongStream.range(0, 20).map(_ -> commitAmendments(1)).toArray();
    long lastId = commitAmendments(1);

    fixture.writeCheckpoints(lastId, lastId, pinnedIds);
    for (Shard shard : rollups.shards) {
      assertThat(fixture.writer.coverHolds(shard, createRetention(lastId, pinnedIds))).isEmpty();
    }

    assertThat(fixture.takeTraffic().writtenBytes()).isLessThan(fullBytes / 10);
    for (long id : pinnedIds) {
      assertArchivedTotal(id);
    }
  }

  @Test
  void checkpointOfAPinThatAnEvictionHasPassedHidesNoEarlierPin() throws IOException {
    fixture.writeCheckpoints(commitHistory(), 1);
    long[] pinnedIds = LongStream.range(0, 5).map(_ -> commitAmendments(1)).toArray();
    long evictedId = commitAmendments(1);
    fixture.writeCheckpoints(evictedId, evictedId, pinnedIds);
    fixture.evictShards(evictedId, Long.MAX_VALUE, pinnedIds);

    assertThatThrownBy(() -> fixture.writeCheckpoints(pinnedIds[4], evictedId, pinnedIds))
        .isInstanceOf(SnapshotUnavailableException.class);

    assertThat(fixture.checkpoints.isCovered(0, pinnedIds[0])).isTrue();
  }

  @Test
  void emptyShardWritesNoCheckpointOfASnapshotBeforeItsRestore() {
    long snapshotId = commitAmendments(1);
    Shard restored =
        ShardLoader.mapShard(rollups.schema, 0, snapshotId + 1, snapshotId + 1, List.of());

    assertThatThrownBy(() -> fixture.writer.writeChanges(restored, snapshotId, createRetention(0)))
        .isInstanceOf(SnapshotUnavailableException.class);
  }

  @Test
  void successorExtendsItsPreviousSnapshotAlthoughTheShardHasAdvanced() throws IOException {
    long previousId = commitAmendments(3);
    RollupFixture changes = new RollupFixture(rollups.schema, 1);
    changes.addRow(1, 0, "USD", 999);
    changes.commitSnapshot();
    rollups.addRow(1, 0, "USD", 999);
    long snapshotId = commitSnapshot();
    commitAmendments(2);

    fixture.writer.writeSuccessor(
        rollups.shards[0],
        previousId,
        snapshotId,
        fixture.writer.writeLocalSegment(changes.shards[0], snapshotId),
        createRetention(0));

    fixture.replaceDisk();
    assertArchivedTotal(snapshotId);
  }

  @Test
  void publishesNoChainThatHasALaterSnapshot() throws IOException {
    writeEveryTenthCheckpoint(10);
    Checkpoint later = fixture.checkpoints.findKnown(0, 10);
    Checkpoint invalid =
        new Checkpoint(later.lakeId(), 0, 9, 9, later.schemaVersion(), later.segments());

    assertThatThrownBy(() -> fixture.checkpoints.write(invalid, ChangeFeed.END_OF_LOG))
        .hasMessageContaining("overlap");
    assertThat(listIds()).containsExactly(0L, 10L);
  }

  @Test
  void secondWriterWithOtherCellsFailsAndLeavesNoCheckpoint() throws IOException {
    CheckpointWriter firstWriter = fixture.writer;
    fixture.replaceDisk();
    RollupFixture diverged = new RollupFixture(rollups.schema, 1);
    diverged.addRow(2, 0, "USD", 999);
    diverged.commitSnapshot();
    rollups.addRow(1, 0, "USD", 999);
    firstWriter.writeChanges(diverged.shards[0], commitSnapshot(), createRetention(0));

    assertThatThrownBy(() -> fixture.writeCheckpoints(1, 0))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("disagree on the cells of shard_id=0 at snapshot=1");
    assertThat(listIds()).containsExactly(0L);
  }

  @Test
  void secondWriterWithAnotherChainOfTheSameCellsSucceeds() throws IOException {
    CheckpointWriter secondWriter = fixture.writer;
    fixture.replaceDisk();
    for (int i = 0; i < 5; i++) {
      rollups.addRow(1, 0, "USD", Long.MAX_VALUE / 100);
      fixture.writeCheckpoints(commitAmendments(4), 0);
    }

    secondWriter.writeChanges(rollups.shards[0], 20, createRetention(0));

    assertArchivedTotal(20);
  }

  @Test
  void deletesACheckpointOfAnotherHistory() throws IOException {
    writeEveryTenthCheckpoint(20);
    LakeConfig config = fixture.lake.config();

    ShardCheckpoints restored =
        openCheckpoints(
            config.addRestoration("restored", new Restoration(config.lakeId(), 15, 1_000)));
    assertThat(restored.read(0, 20)).isNull();
    assertThat(restored.read(0, 10)).isNotNull();
    assertThat(
            openCheckpoints(config.addRestoration("other", new Restoration("source", 15, 1_000)))
                .read(0, 10))
        .isNull();
    assertThat(listIds()).containsExactly(0L);
  }

  @Test
  void holdJustAfterALoadDoesNotRewriteIt() throws IOException {
    long heldId = commitHistory();
    long lastId = commitAmendments(2);
    fixture.writeCheckpoints(lastId, lastId, heldId);
    long fullBytes = fixture.takeTraffic().writtenBytes();

    fixture.separateHolds(lastId + 1, heldId);

    assertThat(fixture.takeTraffic().writtenBytes()).isLessThan(fullBytes / 10);
    assertArchivedTotal(heldId);
  }

  @Test
  void queryAtATagFetchesOnlyItsPages() throws IOException {
    long id = commitHistory();
    fixture.writeCheckpoints(id, id);
    long fullBytes = fixture.takeTraffic().writtenBytes();
    fixture.replaceDisk();

    String text = "daily?seller_id=7&day.gte=1970-02-02&day.lte=1970-03-03";
    assertThat(fixture.readArchived(text, id)).isEqualTo(rollups.readRows(text, id));
    CheckpointFixture.Traffic traffic = fixture.takeTraffic();
    assertThat(traffic.readBytes()).isLessThan(fullBytes / 6);
    assertThat(traffic.requestCount()).isLessThanOrEqualTo(5);
  }

  /** Months are no whole number of buckets apart, so their pages are not in the order of time. */
  @Test
  void listOfMonthsAtATagFetchesAllItsPages() throws IOException {
    RollupFixture monthly =
        new RollupFixture(
            RollupFixture.SALES_DDL.replace(
                "seller_id, day, currency, COUNT",
                "seller_id, date_trunc('month', day) AS month, currency, COUNT"),
            1);
    List<LocalDate> months =
        LocalDate.of(2026, 1, 1).datesUntil(LocalDate.of(2027, 1, 1), Period.ofMonths(1)).toList();
    for (int seller = 0; seller < 5_000; seller++) {
      for (LocalDate month : months) {
        monthly.addRow(seller, month.toEpochDay(), "USD", month.getMonthValue());
      }
    }
    CheckpointFixture lake = new CheckpointFixture(monthly, directory.resolve("monthly"));
    lake.writeCheckpoints(monthly.commitSnapshot(), 1);

    for (int i = 1; i < months.size(); i++) {
      lake.replaceDisk();
      String text =
          "%s&month=%sT00:00:00&month=%sT00:00:00"
              .formatted(TOTAL, months.get(i - 1), months.get(i));
      assertThat(lake.readArchived(text, 1)).isEqualTo("[[\"USD\",10000,%d]]", 5_000 * (2 * i + 1));
    }
  }

  /**
   * The repeats let the compiler take over, whose code reports a fault later than the interpreter.
   */
  @Test
  void truncatedLocalSegmentIsFetchedAgainInsteadOfRead() throws IOException {
    long id = commitHistory();
    fixture.writeCheckpoints(id, id);
    RollupFixture archived = fixture.openArchived(id);
    SeriesFilter filter = rollups.parser.parse(TOTAL).createSeriesFilter();
    archived.shards[0].loadPages(filter, id);
    for (int i = 0; i < 50; i++) {
      try (FileChannel file =
          FileChannel.open(MoreFiles.listFiles(fixture.localDirectory).getFirst(), WRITE)) {
        file.truncate(i % 2 == 0 ? 0 : file.size() / 2);
      }

      assertThatThrownBy(() -> archived.readRows(TOTAL, id))
          .isInstanceOf(MissingExtentException.class);
      archived.shards[0].loadPages(filter, id);

      assertThat(archived.readRows(TOTAL, id)).isEqualTo(totalsBySnapshot.getLast());
    }
  }

  @Test
  void mappedShardThatLostItsCheckpointFetchesItsSegmentsToWriteAnother() throws IOException {
    long id = commitHistory();
    fixture.writeCheckpoints(id, id);
    fixture.replaceDisk();
    Shard mapped = fixture.openArchived(id).shards[0];
    fixture.lake.store().delete(ShardCheckpoints.getKey(0, id));

    fixture.writer.writeChanges(mapped, id, createRetention(id));

    assertArchivedTotal(id);
  }

  @Test
  void separatesNoHoldFromACheckpointThatLostASegment() throws IOException {
    fixture.writeCheckpoints(commitHistory(), 0);
    writeEveryTenthCheckpoint(30);
    fixture.lake.store().delete(fixture.checkpoints.findKnown(0, 21).segments().getFirst().key());

    fixture.separateHolds(30, 15);

    assertThat(listIds()).doesNotContain(15L, 21L);
  }

  @Test
  void separatesNoHoldFromACheckpointWithAnExpiredSegment() throws IOException {
    fixture.writeCheckpoints(commitHistory(), 0);
    writeEveryTenthCheckpoint(30);
    fixture.expiredSegmentKeys.add(
        fixture.checkpoints.findKnown(0, 21).segments().getFirst().key());

    fixture.separateHolds(30, 15);

    assertThat(listIds()).doesNotContain(15L);
  }

  @Test
  void inheritsNoExpiredSegment() throws IOException {
    long parentId = commitHistory();
    fixture.writeCheckpoints(parentId, 0);
    String expiredKey = fixture.checkpoints.findKnown(0, parentId).segments().getFirst().key();
    fixture.expiredSegmentKeys.add(expiredKey);
    long id = commitAmendments(10);

    fixture.writeCheckpoints(id, 0);

    assertThat(fixture.checkpoints.findKnown(0, id).hasSegment(expiredKey)).isFalse();
    fixture.lake.store().delete(expiredKey);
    fixture.replaceDisk();
    assertArchivedTotal(id);
  }

  @Test
  void restoreCopiesATableThatFitsHoweverManyLayersRepeatItsSeries() throws IOException {
    long id = 0;
    for (int i = 1; i <= 70; i++) {
      for (int seller = 0; seller < 2_000; seller++) {
        rollups.addRow(seller, 0, "USD", 100);
      }
      id = rollups.commitSnapshot();
      if (i % 10 == 0) {
        fixture.writeCheckpoints(id, 0);
      }
    }
    fixture.restoreShards(id, Long.MAX_VALUE);
    long heapBytes = rollups.estimateSizeBytes();

    fixture.restoreShards(id, heapBytes * 11 / 10);
    assertThat(rollups.shards[0].listSegments()).isEmpty();
    fixture.restoreShards(id, heapBytes * 9 / 10);
    assertThat(rollups.estimateSizeBytes()).isLessThan(heapBytes / 2);
  }

  @Test
  void eventLoopDoesNotReadOutsideThePageCache() throws Exception {
    long id = commitHistory();
    fixture.writeCheckpoints(id, id);
    String text = "daily?seller_id=7";
    RollupFixture archived = fixture.openArchived(id);
    Callable<String> read = () -> archived.readRows(text, id);
    assumeThat(Files.getFileStore(directory).type()).isNotEqualTo("tmpfs");
    try (Stream<Path> paths = Files.list(fixture.localDirectory)) {
      for (Path path : paths.toList()) {
        String[] command = {
          "dd", "of=" + path, "oflag=nocache", "conv=notrunc,fdatasync", "count=0"
        };
        assumeThat(new ProcessBuilder(command).start().waitFor()).isZero();
      }
    }

    try (ExecutorService eventLoop =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("event-loop"))) {
      assertThatThrownBy(eventLoop.submit(read)::get).hasCauseInstanceOf(PageFaultException.class);
      assertThat(read.call()).isEqualTo(rollups.readRows(text, id));
      assertThat(eventLoop.submit(read).get()).isEqualTo(rollups.readRows(text, id));
    }
  }

  @Test
  void keepsTheWindowItsSpareAndWhatCoversAHeldSnapshot() throws IOException {
    writeEveryTenthCheckpoint(60);

    deleteGarbage(createRetention(55, 10, 15));
    assertThat(listIds()).containsExactly(0L, 10L, 20L, 40L, 50L, 60L);

    fixture.separateHolds(55, 10, 15);
    deleteGarbage(createRetention(55, 10, 15));
    assertThat(listIds()).containsExactly(0L, 10L, 15L, 40L, 50L, 60L);
    List<String> usedKeys = new ArrayList<>();
    for (long id : listIds()) {
      fixture
          .checkpoints
          .findOrRead(0, id)
          .segments()
          .forEach(segment -> usedKeys.add(segment.key()));
    }
    assertThat(fixture.lake.store().list("rollups/")).hasSameElementsAs(usedKeys);
    fixture.replaceDisk();
    for (long id : List.of(10L, 15L, 55L, 60L)) {
      assertArchivedTotal(id);
    }
  }

  @Test
  void keepsTheCheckpointsBeforeALostPinUntilItIsWrittenAgain() throws IOException {
    writeEveryTenthCheckpoint(70);
    fixture.lake.store().delete(ShardCheckpoints.getKey(0, 40));
    Retention retention = createRetention(70, 35);

    deleteGarbage(retention);
    assertThat(listIds()).containsExactly(0L, 20L, 30L, 50L, 60L, 70L);

    rollups.release(70, 35);
    assertThat(fixture.writer.coverHolds(rollups.shards[0], createRetention(70, 35, 36)))
        .containsExactly(36L);
    deleteGarbage(retention);
    assertThat(listIds()).containsExactly(0L, 35L, 60L, 70L);
    assertArchivedTotal(35);
  }

  @Test
  void keepsTheSegmentsOfASecondWriterOfOneCheckpoint() throws IOException {
    CheckpointWriter firstWriter = fixture.writer;
    fixture.replaceDisk();
    CheckpointGarbage garbage = new CheckpointGarbage(fixture.lake);
    firstWriter.writeChanges(rollups.shards[0], commitAmendments(10), createRetention(0));
    assertThat(garbage.listExpiredKeys(createRetention(0), Set.of(), Long.MAX_VALUE)).isEmpty();
    String replacedKey = fixture.lake.store().list("rollups/").getFirst();
    fixture.lake.store().delete(ShardCheckpoints.getKey(0, 10));
    fixture.writeCheckpoints(10, 0);
    writeEveryTenthCheckpoint(60);

    assertThat(garbage.listExpiredKeys(createRetention(60, 10), Set.of(), Long.MAX_VALUE))
        .filteredOn(key -> key.startsWith("rollups/"))
        .containsExactly(replacedKey);
  }

  @Test
  void erasureExpiresTheSegmentsOfACheckpointThatAnEmptyOneReplaced() throws IOException {
    Checkpoint replaced =
        fixture.writer.writeChanges(rollups.shards[0], commitAmendments(10), createRetention(0));
    CheckpointGarbage garbage = new CheckpointGarbage(fixture.lake);
    assertThat(garbage.listExpiredKeys(createRetention(0), Set.of(), Long.MAX_VALUE)).isEmpty();
    fixture.lake.store().delete(ShardCheckpoints.getKey(0, 10));
    for (long id = 10; id <= 40; id += 10) {
      fixture.checkpoints.write(
          new Checkpoint(replaced.lakeId(), 0, id, id, replaced.schemaVersion(), List.of()),
          ChangeFeed.END_OF_LOG);
    }
    ErasurePhases.setPhase(fixture.lake, Erasures.Phase.REPLACED_FILES);

    assertThat(garbage.listExpiredKeys(createRetention(40, 10), Set.of(), Long.MAX_VALUE))
        .contains(replaced.segments().getFirst().key());
  }

  @Test
  void keepsTheInheritedSegmentsOfACheckpointThatWasReplacedToCoverAHold() throws IOException {
    writeEveryTenthCheckpoint(60);
    Checkpoint covering = fixture.checkpoints.findKnown(0, 20);
    List<SegmentReference> ownSegments =
        covering.segments().stream()
            .filter(segment -> SegmentKey.tryParse(segment.key()).checkpointId() == 20)
            .toList();
    assertThat(ownSegments).hasSizeLessThan(covering.segments().size());
    for (long id = 10; id <= 40; id += 10) {
      fixture.lake.store().delete(ShardCheckpoints.getKey(0, id));
    }
    fixture.checkpoints.write(
        new Checkpoint(covering.lakeId(), 0, 20, 20, covering.schemaVersion(), ownSegments, null),
        ChangeFeed.END_OF_LOG);
    CheckpointGarbage garbage = new CheckpointGarbage(fixture.lake);
    Retention retention = createRetention(60, 15);
    assertThat(garbage.listExpiredKeys(retention, Set.of(), Long.MAX_VALUE)).isEmpty();

    fixture.lake.store().delete(ShardCheckpoints.getKey(0, 20));
    fixture.checkpoints.write(covering, ChangeFeed.END_OF_LOG);

    assertThat(garbage.listExpiredKeys(retention, Set.of(), Long.MAX_VALUE))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(Lists.transform(covering.segments(), SegmentReference::key));
  }

  @Test
  void startsANewChainAfterASegmentIsLostFromTheLake() throws IOException {
    writeEveryTenthCheckpoint(20);
    fixture.evictShards(20, 0);
    fixture.lake.store().delete(fixture.lake.store().list("rollups/").getFirst());

    deleteGarbage(createRetention(20));
    assertThat(listIds()).containsExactly(0L);
    fixture.writeCheckpoints(commitAmendments(1), 20);
    fixture.replaceDisk();
    assertArchivedTotal(21);
  }

  /** Snapshot ids are reused after a backup is restored and its checkpoints are deleted. */
  @Test
  void segmentsOfALostHistoryAreIgnoredAndExpire() throws IOException {
    RollupFixture lost = new RollupFixture(rollups.schema, 1);
    for (int i = 0; i < 10; i++) {
      lost.addRow(1, 0, "USD", 999);
      lost.commitSnapshot();
    }
    fixture.writer.writeChanges(lost.shards[0], 10, createRetention(0));
    String lostKey = fixture.lake.store().list("rollups/").getFirst();
    fixture.lake.store().delete(ShardCheckpoints.getKey(0, 10));
    assertThat(listIds()).containsExactly(0L);

    writeEveryTenthCheckpoint(30);

    assertArchivedTotal(10);
    deleteGarbage(createRetention(30));
    assertThat(fixture.lake.store().list("rollups/")).doesNotContain(lostKey);
  }

  /** Each byte of a file is flipped in turn while the file is mapped and has passed its checks. */
  @Test
  void corruptLocalSegmentIsFetchedAgainInsteadOfRead() throws IOException {
    writeEveryTenthCheckpoint(10);
    String expected = rollups.readRows("daily", 5);
    RollupFixture archived = fixture.openArchived(5);
    SeriesFilter filter = rollups.parser.parse("daily").createSeriesFilter();
    archived.shards[0].loadPages(filter, 5);
    Path file;
    try (Stream<Path> files = Files.list(fixture.localDirectory)) {
      file = files.findFirst().orElseThrow();
    }
    byte[] intact = Files.readAllBytes(file);
    int detectedCount = 0;
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] corrupt = intact.clone();
      corrupt[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(file, corrupt, WRITE);
      try {
        assertThat(archived.readRows("daily", 5)).isEqualTo(expected);
      } catch (MissingExtentException e) {
        detectedCount++;
        assertThat(archived.shards[0].isLoaded(filter)).isFalse();
        archived.shards[0].loadPages(filter, 5);
        assertThat(archived.readRows("daily", 5)).isEqualTo(expected);
      }
    }
    assertThat(detectedCount).isGreaterThan(intact.length / 3);
  }

  @Test
  void keepsLocalSegmentsUntilASlowCheckpointIsWritten() throws IOException {
    long idleMillis = 30_000;
    AtomicLong clockMillis = new AtomicLong();
    InterceptedStore slowStore =
        new InterceptedStore(
            fixture.lake.store(),
            (_, _) -> {
              fixture.segments.deleteIdleFiles(idleMillis);
              clockMillis.addAndGet(idleMillis + 1);
              fixture.segments.deleteIdleFiles(idleMillis);
            });
    fixture.segments =
        new SegmentCache(fixture.localDirectory, slowStore, fixture.checkpoints, clockMillis::get);
    fixture.writer =
        new CheckpointWriter(
            fixture.lake,
            fixture.checkpoints,
            fixture.segments,
            () -> 0,
            random::nextLong,
            _ -> false);

    writeEveryTenthCheckpoint(30);

    clockMillis.addAndGet(idleMillis + 1);
    fixture.segments.deleteIdleFiles(idleMillis);
    assertThat(fixture.localDirectory).isEmptyDirectory();
    fixture.replaceDisk();
    assertArchivedTotal(30);
  }

  @Test
  void deletesReplacedSegmentsWhileFilesAreRetained() throws IOException {
    AtomicLong clockMillis = new AtomicLong();
    fixture.segments =
        new SegmentCache(
            fixture.localDirectory, fixture.lake.store(), fixture.checkpoints, clockMillis::get);
    fixture.writer =
        new CheckpointWriter(
            fixture.lake,
            fixture.checkpoints,
            fixture.segments,
            () -> 0,
            random::nextLong,
            _ -> false);
    try (var _ = fixture.segments.retainFiles()) {
      writeEveryTenthCheckpoint(100);
      fixture.evictShards(100, 0);
      List<SegmentReference> unpublished = fixture.writer.writeLocalSegment(rollups.shards[0], 100);
      long cutoffMillis = clockMillis.incrementAndGet();
      List<SegmentReference> newest =
          fixture.checkpoints.listNewestKnown().stream()
              .flatMap(checkpoint -> checkpoint.segments().stream())
              .toList();
      newest.forEach(fixture.segments::recordUse);
      int keptCount = newest.size() + unpublished.size();
      assertThat(MoreFiles.listFiles(fixture.localDirectory)).hasSizeGreaterThan(2 * keptCount);

      fixture.segments.deleteCompleteFiles(cutoffMillis);
      assertThat(MoreFiles.listFiles(fixture.localDirectory)).hasSize(keptCount);

      // Even the files that are in use are dispensable.
      fixture.segments.deleteCompleteFiles(Long.MAX_VALUE);
      assertThat(MoreFiles.listFiles(fixture.localDirectory)).hasSize(1);
      assertThat(rollups.readRows(TOTAL, 100)).isEqualTo(totalsBySnapshot.get(100));
      writeEveryTenthCheckpoint(150);
      assertArchivedTotal(150);
    }
  }

  @Test
  void evictionLeavesAShardWithOneChainOfSegments() throws IOException {
    fixture.writeCheckpoints(commitHistory(), 1);
    fixture.evictShards(1, 0);
    long lastId = commitAmendments(10);
    fixture.writeCheckpoints(lastId, lastId);
    fixture.evictShards(lastId, 0);
    for (int round = 0; round < 8; round++) {
      lastId = commitAmendments(10);
      fixture.writeCheckpoints(lastId, lastId);
      fixture.evictShards(lastId, Long.MAX_VALUE);
      // The eviction of the largest table would be enough.
      fixture.evictShards(lastId, rollups.shards[0].estimateSizeBytes() - 1);

      assertThat(rollups.shards[0].listSegments())
          .map(Segment::reference)
          .isSubsetOf(fixture.checkpoints.findKnown(0, lastId).segments());
    }
    assertThat(rollups.readRows(TOTAL, lastId)).isEqualTo(totalsBySnapshot.get((int) lastId));
  }

  @Test
  void publishesNoCheckpointOfASegmentThatTheLocalDiskCorrupted() throws IOException {
    AtomicBoolean corrupts = new AtomicBoolean(true);
    InterceptedStore store =
        new InterceptedStore(
            fixture.lake.store(),
            (_, _) -> {
              if (corrupts.getAndSet(false)) {
                for (Path file : MoreFiles.listFiles(fixture.localDirectory)) {
                  byte[] content = Files.readAllBytes(file);
                  content[0] ^= 1;
                  Files.write(file, content);
                }
              }
            });
    fixture.segments =
        new SegmentCache(fixture.localDirectory, store, fixture.checkpoints, () -> 0);
    fixture.writer =
        new CheckpointWriter(
            fixture.lake,
            fixture.checkpoints,
            fixture.segments,
            () -> 0,
            random::nextLong,
            _ -> false);
    long id = commitHistory();

    assertThatThrownBy(() -> fixture.writeCheckpoints(id, id))
        .isInstanceOf(CorruptDataException.class);
    assertThat(listIds()).doesNotContain(id);

    fixture.writeCheckpoints(id, id);
    fixture.replaceDisk();
    assertArchivedTotal(id);
  }

  @Test
  void lateCheckpointWithoutItsSegmentsReplacesNoIntactOne() throws IOException {
    long id = commitHistory();
    fixture.writeCheckpoints(id, id);
    Checkpoint late = fixture.checkpoints.findKnown(0, id);
    fixture.lake.store().delete(ShardCheckpoints.getKey(0, id));
    fixture.lake.store().delete(late.segments().getFirst().key());
    fixture.writeCheckpoints(id, id);

    fixture.checkpoints.write(late, ChangeFeed.END_OF_LOG);

    fixture.replaceDisk();
    assertArchivedTotal(id);
  }

  @Test
  void lateCheckpointWhoseSegmentAwaitsDeletionDisplacesNoIntactOne() throws IOException {
    writeEveryTenthCheckpoint(30);
    fixture.separateHolds(30, 15);
    Checkpoint late = fixture.checkpoints.findKnown(0, 15);
    fixture.lake.store().delete(ShardCheckpoints.getKey(0, 15));
    writeEveryTenthCheckpoint(60);
    Retention retention = createRetention(60, 15);
    List<String> keys =
        new ArrayList<>(
            new CheckpointGarbage(fixture.lake)
                .listExpiredKeys(retention, Set.of(), Long.MAX_VALUE));
    String segmentKey = late.segments().getLast().key();
    assertThat(keys).contains(segmentKey);

    fixture.checkpoints.write(late, ChangeFeed.END_OF_LOG);
    keys.addAll(
        new CheckpointGarbage(fixture.lake)
            .listExpiredKeys(retention, Set.of(segmentKey), Long.MAX_VALUE));
    for (String key : keys) {
      fixture.lake.store().delete(key);
    }

    assertThat(listIds()).containsExactly(0L, 20L, 50L, 60L);
    fixture.replaceDisk();
    assertArchivedTotal(15);
  }

  @Test
  void deletesACheckpointWhoseSegmentIsCorruptInTheLake() throws IOException {
    writeEveryTenthCheckpoint(10);
    String key = fixture.lake.store().list("rollups/").getFirst();
    byte[] content = fixture.lake.store().get(key);
    content[0] ^= 1;
    fixture.lake.store().put(key, content);
    fixture.replaceDisk();

    assertThatThrownBy(() -> fixture.readArchived("daily", 10))
        .isInstanceOf(CorruptDataException.class);
    assertThat(listIds()).containsExactly(0L);
  }

  @Test
  void deletesACorruptOrMisplacedCheckpointInsteadOfLoadingIt() throws IOException {
    writeEveryTenthCheckpoint(10);
    String key = ShardCheckpoints.getKey(0, 10);
    byte[] content = fixture.lake.store().get(key);
    fixture.lake.store().put(ShardCheckpoints.getKey(0, 9), content);
    content[content.length - 6] ^= 1;
    fixture.lake.store().put(key, content);

    assertThat(fixture.writer.readAndMigrate(0, 9)).isNull();
    assertThat(fixture.writer.readAndMigrate(0, 10)).isNull();
    assertThat(fixture.lake.store().list("checkpoints/")).isEmpty();
  }

  @Test
  void evictionFreesTheHeapAndSparesAnOpenReaderOfAPin() throws IOException {
    long pinnedId = commitHistory();
    long lastId = commitAmendments(10);
    SeriesFilter filter = rollups.parser.parse(TOTAL).createSeriesFilter();
    TableReader reader = TableReader.openAll(List.of(rollups.shards), filter, pinnedId)[0];
    long heapBytes = rollups.estimateSizeBytes();
    fixture.writeCheckpoints(commitAmendments(10), lastId, pinnedId);

    fixture.evictShards(lastId + 10, heapBytes / 10, pinnedId);
    rollups.release(commitAmendments(1), pinnedId);

    assertThat(rollups.estimateSizeBytes()).isLessThan(heapBytes / 50);
    assertThat(rollups.readRows(TOTAL, lastId + 11)).isEqualTo(totalsBySnapshot.getLast());
    AtomicLong rowCount = new AtomicLong();
    reader.scan(
        reader.selectSeries(filter),
        false,
        (_, _, _, addends, _) -> rowCount.addAndGet(addends[0]));
    assertThat(rowCount).hasValue(SELLER_COUNT * DAY_COUNT);
    assertThat(rollups.shards[0].canRead(pinnedId)).isFalse();
    assertArchivedTotal(pinnedId);
  }

  @Test
  void evictionToACheckpointWithoutADroppedViewLeavesThatViewUnreadable() {
    long snapshotId = commitAmendments(1);
    Schema changed =
        SchemaDefinition.capture(rollups.schema, "DROP MATERIALIZED VIEW daily")
            .compileChange(rollups.schema);

    ShardEviction.evictCells(
        rollups.shards[0],
        changed,
        new PreparedTables(snapshotId, List.of()),
        new long[0],
        0,
        Long.MAX_VALUE);

    assertThatThrownBy(() -> rollups.readRows(TOTAL, snapshotId))
        .isInstanceOf(SnapshotUnavailableException.class);
  }

  @Test
  void loadsACheckpointOfALaterSchemaOnlyAfterReadingThatSchema() throws IOException {
    LakeBuilder builder =
        new LakeBuilder(
            directory.resolve("changed"),
"""
CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v');
CREATE MATERIALIZED VIEW counts AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1;
""");
    Shard shard = new Shard(builder.lake.schema(), 0);
    Shard.apply(new Shard[] {shard}, 1, List.of());
    builder.commit(List.of());
    builder.commitChange("DROP MATERIALIZED VIEW counts");
    shard.updateSchema(builder.lake.schema());
    CheckpointFixture.writeCheckpoint(builder.lake, shard, fixture.localDirectory);

    Lake lagging = Lake.open(builder.lake.store());
    CheckpointWriter reader = CheckpointFixture.createWriter(lagging, fixture.localDirectory);
    assertThatThrownBy(() -> reader.readAndMigrate(0, 1)).isInstanceOf(IOException.class);
    new CommitLog(lagging).loadLatestState();
    assertThat(reader.readAndMigrate(0, 1).snapshotId()).isEqualTo(1);
  }

  private ShardCheckpoints openCheckpoints(LakeConfig config) {
    return new ShardCheckpoints(new Lake(fixture.lake.store(), config, rollups.schema), _ -> false);
  }

  private long commitHistory() {
    for (int group = 0; group < SELLER_COUNT * DAY_COUNT; group++) {
      rollups.addRow(group % SELLER_COUNT, group / SELLER_COUNT, "USD", random.nextInt(10_000));
    }
    return commitSnapshot();
  }

  /** Each snapshot changes three groups of any day. */
  private long commitAmendments(int snapshotCount) {
    long id = 0;
    for (int i = 0; i < snapshotCount; i++) {
      for (int row = 0; row < 3; row++) {
        rollups.addRow(
            random.nextInt(SELLER_COUNT), random.nextInt(DAY_COUNT), "USD", random.nextInt(10_000));
      }
      id = commitSnapshot();
    }
    return id;
  }

  private long commitSnapshot() {
    long id = rollups.commitSnapshot();
    totalsBySnapshot.add(rollups.readRows(TOTAL, id));
    return id;
  }

  private void writeEveryTenthCheckpoint(long lastId) throws IOException {
    while (rollups.shards[0].snapshotId() < lastId) {
      fixture.writeCheckpoints(commitAmendments(10), 0);
    }
  }

  /** A segment expires in the round after its last checkpoint. */
  private void deleteGarbage(Retention retention) throws IOException {
    CheckpointGarbage garbage = new CheckpointGarbage(fixture.lake);
    for (int round = 0; round < 2; round++) {
      for (String key : garbage.listExpiredKeys(retention, Set.of(), Long.MAX_VALUE)) {
        fixture.lake.store().delete(key);
      }
    }
  }

  private List<Long> listIds() throws IOException {
    fixture.checkpoints.listShard(0);
    return List.copyOf(fixture.checkpoints.getIds(0));
  }

  private void assertArchivedTotal(long snapshotId) throws IOException {
    assertThat(fixture.readArchived(TOTAL, snapshotId))
        .as("snapshot %d", snapshotId)
        .isEqualTo(totalsBySnapshot.get((int) snapshotId));
  }
}
