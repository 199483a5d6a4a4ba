package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.change.ChangeReader;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.lake.TablePurges;
import io.snaproll.lake.datafile.PackWriter;
import io.snaproll.merge.index.IndexCheckpoints;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.MemoryKeyIndexFactory;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.InterceptedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replays of a snapshot whose views, of the first schema, read a column that is erased later. */
final class ErasedViewsTest {
  private static final int ROW_COUNT = 400;
  private static final int ERASED_ROW_COUNT = 30;
  private static final int KEPT_VIEW_ID = 0;
  private static final int ADDRESS_INDEX = 2;
  private static final SchemaDefinition SCHEMA =
      SchemaDefinition.capture(
          """
          CREATE TABLE orders (
            id BIGINT PRIMARY KEY, version BIGINT NOT NULL, address VARCHAR, amount BIGINT
          ) WITH (version_column = 'version');
          CREATE MATERIALIZED VIEW kept AS SELECT id, COUNT(*) AS n FROM orders GROUP BY 1;
          CREATE MATERIALIZED VIEW by_address AS
          SELECT address, COUNT(*) AS n FROM orders GROUP BY 1;
          """);

  private final HeapStore store = new HeapStore();
  private Lake lake;
  private LakeState state;

  @BeforeEach
  void createLake() throws IOException {
    createLake(SCHEMA);
  }

  @Test
  void segmentsFromBeforeAPurgeNeverContinueLaterOnes() throws IOException {
    createLake(
        SchemaDefinition.capture(
            SCHEMA.ddl()
                + """
                CREATE TABLE notes (id BIGINT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v');
                CREATE MATERIALIZED VIEW noted AS
                SELECT address, COUNT(*) AS n FROM orders JOIN notes USING (id) GROUP BY 1;
                """));
    List<ChangeRange> original = mergeFirstSnapshot(_ -> false);
    SchemaDefinition drop = SchemaDefinition.capture(lake.schema(), "DROP TABLE notes CASCADE");
    apply(Command.ChangeSchema.create(lake.schema(), drop, 1));
    apply(new Command.PurgeTable(new TablePurges.Purge(1, 0, 0, 0)));
    List<ChangeRange> regenerated = mergeFirstSnapshot(_ -> false);

    assertThat(regenerated.size()).isBetween(2, original.size() - 1);
    for (int switchIndex = 1; switchIndex < original.size(); switchIndex++) {
      ChangePosition position = original.get(switchIndex - 1).end();
      assertThat(regenerated).noneMatch(range -> range.continues(position));
    }
  }

  @Test
  void originalSegmentsNeverContinueRegeneratedOnes() throws IOException {
    List<ChangeRange> original = mergeFirstSnapshot(_ -> false);
    startErasure();
    List<ChangeRange> partlyErased = mergeFirstSnapshot(id -> id < ERASED_ROW_COUNT / 2);
    List<ChangeRange> fullyErased = mergeFirstSnapshot(id -> id < ERASED_ROW_COUNT);
    finishRewrite();
    List<ChangeRange> regenerated = mergeFirstSnapshot(id -> id < ERASED_ROW_COUNT);

    List<List<ChangeRange>> merges = List.of(original, partlyErased, fullyErased, regenerated);
    assertThat(original).hasSizeGreaterThan(3);
    for (List<ChangeRange> first : merges) {
      for (List<ChangeRange> second : merges) {
        for (int switchIndex = 1; switchIndex < first.size(); switchIndex++) {
          assertExactOrIncomplete(first.subList(0, switchIndex), second);
        }
      }
    }

    ChangeLog log = new ChangeLog(lake, 0);
    for (ChangeRange range : original) {
      log.write(range);
    }
    assertThat(log.read(ChangePosition.startOf(1))).as("an obsolete segment").isNull();
    assertThat(ErasedViews.fromCatalog(lake.catalog()).isObsolete(original.getFirst().end()))
        .isTrue();
    for (ChangeRange range : regenerated) {
      log.write(range);
    }
    List<ChangeRange> read = new ArrayList<>();
    for (ChangePosition position = ChangePosition.startOf(1);
        position.snapshotId() == 1;
        position = read.getLast().end()) {
      read.add(Objects.requireNonNull(log.read(position)));
    }
    assertThat(countKeptRows(read)).isEqualTo(ROW_COUNT);
  }

  @Test
  void replaySurvivesAnOverflowOnAnErasedValue() throws IOException {
    createLake(
        SchemaDefinition.capture(
            SCHEMA
                .ddl()
                .replace(
                    "address, COUNT(*)",
                    "address, SUM(amount * CASE WHEN address IS NULL THEN 9223372036854775807"
                        + " ELSE 1 END)")));
    startErasure();
    assertThat(countKeptRows(mergeFirstSnapshot(id -> id == 0))).isEqualTo(ROW_COUNT);
    finishRewrite();
    assertThat(countKeptRows(mergeFirstSnapshot(id -> id == 0))).isEqualTo(ROW_COUNT);
  }

  @Test
  void overflowEntryStaysReadableWithoutItsValues() throws IOException {
    startErasure();
    ByteWriter entry = new ByteWriter();
    entry.writeBytes(("x".repeat(200) + " overflows INTEGER for address='a'").getBytes(UTF_8));
    KeyIndex index = new MemoryKeyIndexFactory(new MemoryKeyIndexFactory.Disk(), lake).open(0);

    byte[] rewritten =
        BucketEraser.createRewriter(lake.schema().tables().getFirst(), state.getErasures(), index)
            .rewriteValue(new byte[] {0, 1}, entry.toByteArray());

    assertThat(new String(new ByteReader(rewritten).readBytes(), UTF_8))
        .isEqualTo("x".repeat(200) + " overflows INTEGER");
  }

  @Test
  void indexCheckpointThatMissedTheErasureExpiresEvenIfItIsTheNewest() throws IOException {
    startErasure();
    uploadCheckpoint(1, 1);
    uploadCheckpoint(2, 1);
    uploadCheckpoint(3, 0);

    IndexCheckpoints.listExpiredKeys(lake).forEach(store::delete);

    assertThat(store.list("index/")).map(SnapshotKeys::parse).containsExactly(2L, 2L, 2L);
  }

  @Test
  void bucketCountsAsErasedWhileOneOfItsCheckpointsExpires() throws IOException {
    for (long snapshotId = 1; snapshotId <= 3; snapshotId++) {
      uploadCheckpoint(snapshotId, 1);
    }
    List<String> expiredKeys = IndexCheckpoints.listExpiredKeys(lake);
    InterceptedStore expiringStore =
        new InterceptedStore(
            store,
            (operation, _) -> {
              if (operation.equals("get")) {
                expiredKeys.forEach(store::delete);
              }
            });

    Lake expiringLake = new Lake(expiringStore, lake.config(), lake.catalog());
    assertThat(IndexCheckpoints.countErasedBuckets(expiringLake, 1)).isOne();
  }

  private void uploadCheckpoint(long snapshotId, int erasureCount) throws IOException {
    String name = SnapshotKeys.format(0) + "-" + SnapshotKeys.format(snapshotId) + ".run";
    new IndexCheckpoints(lake, 0)
        .upload(
            snapshotId,
            erasureCount,
            0,
            _ -> List.of(new IndexCheckpoints.FileDigest(name, 1, 0)),
            file -> store.put(file.key(), new byte[1]));
  }

  private static void assertExactOrIncomplete(List<ChangeRange> prefix, List<ChangeRange> source) {
    List<ChangeRange> ranges = new ArrayList<>(prefix);
    source.stream().filter(range -> range.continues(ranges.getLast().end())).forEach(ranges::add);
    if (ranges.getLast().end().snapshotId() > 1) {
      assertThat(countKeptRows(ranges)).isEqualTo(ROW_COUNT);
    }
  }

  /** The view has one record for each row. */
  private static int countKeptRows(List<ChangeRange> ranges) {
    int rowCount = 0;
    for (ChangeChunk chunk : ranges.stream().flatMap(range -> range.chunks().stream()).toList()) {
      for (ChangeReader reader = new ChangeReader(chunk.changes()); reader.nextRecord(); ) {
        rowCount += reader.viewId() == KEPT_VIEW_ID ? 1 : 0;
      }
    }
    return rowCount;
  }

  private void createLake(SchemaDefinition schema) throws IOException {
    store.list("").forEach(store::delete);
    lake = Lake.create(store, new LakeConfig("test", 0, schema, 1, 1, 1, 1_000, 0, "UTC", 0));
    state = new CommitLog(lake).loadManifestState();
    apply(new Command.RaiseOrphanBoundary(0));
  }

  private void startErasure() {
    Schema base = lake.schema();
    SchemaDefinition drop = SchemaDefinition.capture(base, "DROP MATERIALIZED VIEW by_address");
    apply(Command.ChangeSchema.create(base, drop, 1));
    Erasure erasure = new Erasure(0, List.of(ADDRESS_INDEX), List.of(List.of("0")));
    apply(new Command.StartErasure(erasure, 1));
    apply(new Command.ReportErasedBuckets(1, 1));
  }

  private void finishRewrite() throws IOException {
    long lastId = state.getLatest().id();
    Pack pack =
        new PackWriter(lake)
            .finish(
                LongStream.rangeClosed(1, lastId)
                    .mapToObj(id -> Objects.requireNonNull(state.findSnapshot(id)))
                    .toList(),
                lastId,
                1);
    apply(new Command.AddPack(pack));
    apply(new Command.RewritePack(1, pack.indexKey(), pack, List.of(), lastId));
    assertThat(state.getErasures().phase()).isEqualTo(Erasures.Phase.REPLACED_FILES);
  }

  private void apply(Command command) {
    long id = state.getLatest().id() + 1;
    var _ = state.apply(new LogEntry(id, id, id, List.of(new Proposal(id, id - 1, command))));
  }

  /** Merges in a new replica, as a regeneration does. */
  private List<ChangeRange> mergeFirstSnapshot(IntPredicate isErased) throws IOException {
    RowBatch rows = new RowBatch(lake.schema().tables().getFirst());
    for (int id = 0; id < ROW_COUNT; id++) {
      int rowIndex = rows.addRow();
      rows.setLong(0, rowIndex, id);
      rows.setLong(1, rowIndex, 1);
      if (!isErased.test(id)) {
        rows.setBytes(ADDRESS_INDEX, rowIndex, (id + "a".repeat(5_000)).getBytes(UTF_8));
      }
      rows.setLong(3, rowIndex, 100);
    }
    MemoryKeyIndexFactory factory =
        new MemoryKeyIndexFactory(new MemoryKeyIndexFactory.Disk(), lake);
    BucketMerger.Merge merge =
        MergeModel.createMerger(lake, 0, factory.open(0), new LongAdder())
            .beginMerge(
                List.of(SnapshotEvents.partition(1, List.of(rows), lake.getBucketLayout())));
    List<ChangeRange> ranges = new ArrayList<>();
    while (!merge.isFinished()) {
      ranges.add(merge.resume());
    }
    return ranges;
  }
}
