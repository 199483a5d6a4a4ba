package io.snaproll.lake.datafile;

import static io.snaproll.lake.datafile.EventFixtures.CREATE_TIME_MILLIS;
import static io.snaproll.lake.datafile.EventFixtures.createRows;
import static io.snaproll.lake.datafile.EventFixtures.formatRow;
import static io.snaproll.lake.datafile.EventFixtures.formatRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.hardwood.metadata.RowGroup;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.lake.SnapshotTimeline.Commit;
import io.snaproll.lake.datafile.SmallFiles.RequestBatch;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.ObjectCache;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventFilesTest {
  /** Gives the lines of {@link EventFixtures#formatRows}, from the logical types. */
  private static final String SAMPLE_LINE_SQL =
      """
      concat_ws('|', id, version, n(flag::INTEGER), n(tiny), n(medium), n(large),
        n(replace(price::VARCHAR, '.', '')::BIGINT), n(replace(total::VARCHAR, '.', '')::BIGINT),
        n(due - DATE '1970-01-01'), n(epoch_us(moment)), coalesce(note, 'null:'), _deleted)
      """;

  private final Random random = new Random(1);
  private Lake lake;
  private LakeState state;
  private Table samples;
  private Table counters;
  private EventReader reader;

  @BeforeEach
  void createLake(@TempDir Path directory) throws IOException {
    lake = EventFixtures.createLake(DirectoryStore.create(directory), 20);
    state = new CommitLog(lake).loadLatestState();
    samples = lake.schema().tables().get(0);
    counters = lake.schema().tables().get(1);
    reader = new EventReader(lake, () -> state);
  }

  @ParameterizedTest
  @CsvSource({"1,0", "1,1", "63,0.3", "64,1", "65,0", "2000,0.01", "16385,0.999", "45000,0.3"})
  void bothLayoutsKeepEveryValueForBothReaders(int rowCount, double nullFraction) throws Exception {
    RowBatch rows = createRows(samples, rowCount, nullFraction, random);
    RowBatch otherRows = createRows(counters, rowCount, nullFraction, random);
    EventFile file = writeFile(rows);
    append(commitFiles(file, writeFile(otherRows)));
    List<String> expected = formatRows(List.of(rows, otherRows));

    assertThat(formatRows(reader.read(1))).isEqualTo(expected);
    assertThat(queryDuckDb("SELECT " + SAMPLE_LINE_SQL + " FROM %s", file))
        .isEqualTo(formatRows(List.of(rows)));

    EventFile packed = packThrough(1).files().getFirst();
    assertThat(formatRows(reader.read(1))).isEqualTo(expected);
    assertThat(queryDuckDb("SELECT " + SAMPLE_LINE_SQL + " FROM %s ORDER BY _ordinal", packed))
        .isEqualTo(formatRows(List.of(rows)));
  }

  @ParameterizedTest
  @CsvSource({"40,1,0", "5000,3,5", "5000,700,30", "3000,2,20000"})
  void repeatedStringsUseADictionary(int rowCount, int distinctCount, int length) throws Exception {
    RowBatch rows = createRows(samples, rowCount, 0.2, random);
    int noteIndex = samples.findColumnIndex("note");
    for (int i = 0; i < rowCount; i++) {
      if (!rows.isNull(noteIndex, i)) {
        int valueIndex = random.nextInt(Math.min(distinctCount, 1 + i / 6));
        rows.setBytes(noteIndex, i, ("x".repeat(length) + valueIndex).getBytes(UTF_8));
      }
    }
    EventFile file = writeFile(rows);
    append(commitFiles(file));
    List<String> expected = formatRows(List.of(rows));

    RowGroup firstGroup =
        new EventFileReader(lake, file, FileContent.fetchSmallFile(lake, file))
            .getRowGroups()
            .getFirst();
    assertThat(firstGroup.columns().get(noteIndex).metaData().dictionaryPageOffset()).isNotNull();
    assertThat(formatRows(reader.read(1))).isEqualTo(expected);
    assertThat(queryDuckDb("SELECT " + SAMPLE_LINE_SQL + " FROM %s", file)).isEqualTo(expected);
  }

  @Test
  void packedFileHasIcebergsFieldIdsAndPhysicalTypes() throws Exception {
    append(commitFiles(writeFile(createRows(samples, 1, 0, random))));
    String path = lake.store().locate(packThrough(1).files().getFirst().key());

    assertThat(
            queryDuckDb(
                "SELECT concat_ws(' ', field_id, name, type) FROM parquet_schema('%s') OFFSET 1"
                    .formatted(path)))
        .containsExactly(
            "4 id BYTE_ARRAY",
            "5 version INT64",
            "6 flag BOOLEAN",
            "7 tiny INT32",
            "8 medium INT32",
            "9 large INT64",
            "10 price INT32",
            "11 total INT64",
            "12 due INT32",
            "13 moment INT64",
            "14 note BYTE_ARRAY",
            "3 _deleted BOOLEAN",
            "1 _snapshot_id INT64",
            "2 _ordinal INT64");
  }

  @Test
  void concatenationEndsBeforeAFileOfAnotherParquetSchema(@TempDir Path directory)
      throws Exception {
    append(commitFiles(writeFile(createRows(samples, 10, 0.2, random))));
    EventFile current = packThrough(1).files().getFirst();
    Path path = directory.resolve("earlier.parquet");
    queryDuckDb(
        "COPY (SELECT * REPLACE (price::DECIMAL(18,2) AS price) FROM %s) TO '" + path + "'",
        current);
    byte[] content = Files.readAllBytes(path);
    String earlierKey = DataKeys.formatPacked(samples, 0, 0, 1);
    lake.store().put(earlierKey, content);
    int checksum = EventFileWriter.computeChecksum(content);
    EventFile earlier =
        new EventFile(
            samples.id(), earlierKey, 10, content.length, checksum, current.columnCount());
    List<PackIndex.Slice> copied = new ArrayList<>();

    EventFile merged =
        ParquetConcatenation.write(
            lake.store(),
            Stream.of(earlier, earlier, current).map(file -> new PackIndex.Slice(0, file)).toList(),
            DataKeys.formatPacked(samples, 1, 0, 2),
            (source, _) -> copied.add(source),
            () -> false);

    assertThat(copied).extracting(PackIndex.Slice::file).containsExactly(earlier, earlier);
    assertThat(queryDuckDb("SELECT sum(price) FROM %s", merged))
        .isEqualTo(queryDuckDb("SELECT 2 * sum(price) FROM %s", current));
  }

  @Test
  void duckDbSeesTheDeclaredTypes() throws Exception {
    EventFile file = writeFile(createRows(samples, 1, 0, random));
    append(commitFiles(file));
    String sql = "SELECT column_name || ' ' || column_type FROM (DESCRIBE FROM %s)";
    String common =
        "id VARCHAR, version BIGINT, flag BOOLEAN, tiny SMALLINT, medium INTEGER, large BIGINT,"
            + " price DECIMAL(4,2), total DECIMAL(18,3), due DATE,"
            + " moment TIMESTAMP WITH TIME ZONE, note VARCHAR, _deleted BOOLEAN, ";

    assertThat(String.join(", ", queryDuckDb(sql, file))).isEqualTo(common + "_request INTEGER");
    assertThat(String.join(", ", queryDuckDb(sql, packThrough(1).files().getFirst())))
        .isEqualTo(common + "_snapshot_id BIGINT, _ordinal BIGINT");
  }

  @Test
  void millionRowSnapshotSpansRowGroupsBetweenItsNeighbors() throws Exception {
    List<RowBatch> batches = new ArrayList<>();
    for (int rowCount : new int[] {5, 1_000_000, 7}) {
      batches.add(createRows(samples, rowCount, 0.1, random));
      append(commitFiles(writeFile(batches.getLast())));
    }
    assertSameRows(readJoined(2), batches.get(1));

    EventFile packed = packThrough(3).files().getFirst();
    for (int snapshotId : new int[] {1, 2, 3, 1}) {
      assertSameRows(readJoined(snapshotId), batches.get(snapshotId - 1));
    }
    String sql =
        "SELECT " + SAMPLE_LINE_SQL + " FROM %s WHERE _ordinal = 999004 AND _snapshot_id = 2";
    assertThat(queryDuckDb(sql, packed)).containsExactly(formatRow(batches.get(1), 998_999));
  }

  @Test
  void rejectedRequestsAreSkippedAndStayOutOfThePack() throws Exception {
    append(new Command.CommitEvents(List.of(), 1, List.of(new Command.KeyedRequest(0, 7, 7, 7))));
    List<RequestBatch> requests = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      requests.add(new RequestBatch(i, createRows(samples, 10, 0.1, random)));
    }
    RequestBatch onlyRejected = new RequestBatch(1, createRows(counters, 3, 0, random));
    List<EventFile> files =
        List.of(
            SmallFiles.write(lake, requests, 1, 1),
            SmallFiles.write(lake, List.of(onlyRejected), 1, 2));
    append(new Command.CommitEvents(files, 3, List.of(new Command.KeyedRequest(1, 7, 7, 7))));
    List<String> expected = formatRows(List.of(requests.get(0).rows(), requests.get(2).rows()));

    assertThat(reader.read(2)).hasSize(1);
    assertThat(formatRows(reader.read(2))).isEqualTo(expected);
    assertThat(packThrough(2).files()).extracting(EventFile::rowCount).containsExactly(20L);
    assertThat(formatRows(reader.read(2))).isEqualTo(expected);
    assertThat(reader.read(1)).isEmpty();
    assertThat(reader.read(0)).isEmpty();
  }

  @Test
  void corruptOrMissingFileIsAnError() throws IOException {
    EventFile file = writeFile(createRows(samples, 10, 0, random));
    append(commitFiles(file));
    byte[] content = lake.store().get(file.key());
    content[content.length / 2] ^= 1;
    lake.store().put(file.key(), content);
    assertThatThrownBy(() -> reader.read(1))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageEndingWith(file.key() + " failed its checksum");

    lake.store().delete(file.key());
    assertThatThrownBy(() -> reader.read(1)).hasMessageEndingWith(file.key() + " does not exist");
  }

  @Test
  void mergedPacksKeepEveryValueForBothReaders() throws Exception {
    Map<Long, List<String>> expectedRows = new TreeMap<>();
    List<String> sampleLines = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      RowBatch rows = createRows(samples, i == 2 ? 140_000 : 1 + i * 50, 0.2, random);
      RowBatch otherRows = createRows(counters, 10, 0.2, random);
      // Only some packs have a file of the second table.
      List<RowBatch> batches = i % 3 == 0 ? List.of(rows, otherRows) : List.of(rows);
      append(
          i % 3 == 0
              ? commitFiles(writeFile(rows), writeFile(otherRows))
              : commitFiles(writeFile(rows)));
      expectedRows.put(state.getLatest().id(), formatRows(batches));
      sampleLines.addAll(formatRows(List.of(rows)));
      packThrough(state.getLatest().id());
      mergePairs();
    }

    assertThat(state.listPacks()).extracting(Pack::level).containsExactly(3);
    for (long id = 0; id <= state.getLatest().id(); id++) {
      assertThat(formatRows(reader.read(id))).isEqualTo(expectedRows.getOrDefault(id, List.of()));
    }
    List<String> actualLines = new ArrayList<>();
    for (Pack child : PackIndex.read(lake.store(), state.findPack(1)).children()) {
      EventFile file = child.files().getFirst();
      assertThat(EventFileWriter.computeChecksum(lake.store().get(file.key())))
          .isEqualTo(file.checksum());
      actualLines.addAll(
          queryDuckDb(
              "SELECT " + SAMPLE_LINE_SQL + " FROM %s ORDER BY _snapshot_id, _ordinal", file));
    }
    assertThat(actualLines).isEqualTo(sampleLines);
  }

  @Test
  void mergeRefusesATruncatedSource() throws IOException {
    append(commitFiles(writeFile(createRows(samples, 10, 0, random))));
    String key = packThrough(1).files().getFirst().key();
    packThrough(2);
    lake.store().put(key, Arrays.copyOf(lake.store().get(key), 100));

    assertThatThrownBy(this::mergePairs)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageEndingWith(key + " failed its checksum");
    assertThat(lake.store().list("data/samples/packed/")).containsExactly(key);
  }

  @ParameterizedTest
  @CsvSource({"packed/0/,10", "_index/0/,10", "packed/1/,10", "packed/1/,-20", "_index/1/,10"})
  void packThatTheStoreCorruptedIsNotCommitted(String keyPart, int byteIndex) throws IOException {
    ObjectStore store = lake.store();
    ObjectStore corrupting =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              String key = (String) arguments[0];
              if (method.getName().startsWith("put") && key.contains(keyPart)) {
                byte[] content = store.get(key);
                content[Math.floorMod(byteIndex, content.length)] ^= 1;
                store.put(key, content);
              }
              return result;
            });
    lake = new Lake(corrupting, lake.config(), lake.catalog());
    append(commitFiles(writeFile(createRows(samples, 10, 0, random))));

    assertThatThrownBy(this::packAndMerge)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(keyPart);
  }

  /** The open row group shares its strings, so changing one has the effect of an encoder bug. */
  @Test
  void packThatDecodesToOtherRowsIsNotCommitted() throws IOException {
    RowBatch rows = createRows(samples, 10, 0, random);
    append(commitFiles(writeFile(rows)));
    byte[] note = {'a'};
    rows.setBytes(samples.columns().size() - 1, 9, note);
    PackWriter writer = new PackWriter(lake);
    writer.append(1, rows);
    note[0] = 'b';

    assertThatThrownBy(() -> writer.finish(List.of(state.getLatest()), 0, 1))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageEndingWith("does not decode to the rows that were packed");
  }

  @Test
  void findAsOfCoversPackedAndRetainedSnapshots() throws IOException {
    while (state.getLatest().id() < 100) {
      append(commitFiles());
      if (state.getLatest().id() % 11 == 0) {
        packThrough(state.getLatest().id() - 2);
        mergePairs();
      }
    }
    assertThat(state.findSnapshot(50)).isNull();
    assertThat(state.findPack(1).level()).isGreaterThan(Pack.MAX_FILE_LEVEL);

    assertThat(SnapshotTimeline.findAsOf(lake, state, CREATE_TIME_MILLIS - 1)).isNull();
    for (long timeMillis = CREATE_TIME_MILLIS; timeMillis < getCommitTime(110); timeMillis++) {
      long expectedId = state.getLatest().id();
      while (getCommitTime(expectedId) > timeMillis) {
        expectedId--;
      }
      assertThat(SnapshotTimeline.findAsOf(lake, state, timeMillis))
          .isEqualTo(new Commit(expectedId, getCommitTime(expectedId)));
    }
  }

  /** Three snapshots share each commit time. */
  private static long getCommitTime(long snapshotId) {
    return CREATE_TIME_MILLIS + (snapshotId + 2) / 3 * 4;
  }

  private RowBatch readJoined(long snapshotId) throws IOException {
    RowBatch joined = new RowBatch(samples);
    reader.read(snapshotId, rows -> joined.appendRows(rows, 0, rows.rowCount()));
    return joined;
  }

  private static void assertSameRows(RowBatch actual, RowBatch expected) {
    int count = expected.rowCount();
    assertThat(actual.rowCount()).isEqualTo(count);
    assertThat(Arrays.mismatch(actual.deletedArray(), 0, count, expected.deletedArray(), 0, count))
        .isEqualTo(-1);
    for (int i = 0; i < expected.table().columns().size(); i++) {
      assertThat(Arrays.mismatch(actual.nullArray(i), 0, count, expected.nullArray(i), 0, count))
          .isEqualTo(-1);
      int mismatchIndex =
          expected.table().columns().get(i).type().isVarchar()
              ? Arrays.mismatch(
                  actual.bytesArray(i), 0, count, expected.bytesArray(i), 0, count, Arrays::compare)
              : Arrays.mismatch(actual.longArray(i), 0, count, expected.longArray(i), 0, count);
      assertThat(mismatchIndex).isEqualTo(-1);
    }
  }

  @Test
  void newestSmallFilesAreReadFromTheCache() throws IOException {
    RowBatch rows = EventFixtures.createRows(lake.schema().tables().getFirst(), 100, 0.1, random);
    ObjectCache cache = new ObjectCache(writeFile(rows).sizeBytes() * 3 / 2);
    lake = new Lake(lake.store(), lake.config(), lake.catalog(), cache);
    for (EventFile file : List.of(writeFile(rows), writeFile(rows))) {
      append(commitFiles(file));
      lake.store().delete(file.key());
    }
    EventReader reader = new EventReader(lake, () -> state);

    assertThatThrownBy(() -> reader.read(1)).hasMessageContaining("does not exist");
    assertThat(EventFixtures.formatRows(reader.read(2)))
        .isEqualTo(EventFixtures.formatRows(List.of(rows)));
  }

  @Test
  void cachedFileWithAnotherChecksumIsReadFromTheStore() throws IOException {
    RowBatch rows = EventFixtures.createRows(lake.schema().tables().getFirst(), 100, 0.1, random);
    EventFile file = writeFile(rows);
    append(commitFiles(file));
    lake = new Lake(lake.store(), lake.config(), lake.catalog(), new ObjectCache(1 << 20));
    lake.smallFileCache().addObject(file.key(), new byte[(int) file.sizeBytes()]);

    assertThat(EventFixtures.formatRows(new EventReader(lake, () -> state).read(1)))
        .isEqualTo(EventFixtures.formatRows(List.of(rows)));
  }

  private EventFile writeFile(RowBatch rows) throws IOException {
    return SmallFiles.write(lake, List.of(new RequestBatch(0, rows)), 0, random.nextLong());
  }

  private static Command commitFiles(EventFile... files) {
    return new Command.CommitEvents(List.of(files), 1, List.of());
  }

  @Test
  void erasureRewritesOnlyItsValuesAtEveryLevelAndRefusesAnEarlierMerge() throws IOException {
    int noteIndex = samples.findColumnIndex("note");
    Erasure erasure = new Erasure(samples.id(), List.of(noteIndex), List.of(List.of("buyer")));
    Map<Long, List<String>> expectedById = new TreeMap<>();
    for (int i = 0; i < 22; i++) {
      RowBatch rows = createRows(samples, 20, 0, random);
      RowBatch otherRows = createRows(counters, 20, 0, random);
      rows.setBytes(0, 7, (i % 5 == 0 ? "buyer" : "other").getBytes(UTF_8));
      append(commitFiles(writeFile(rows), writeFile(otherRows)));
      if (i % 5 == 0) {
        rows.setNull(noteIndex, 7);
      }
      expectedById.put(state.getLatest().id(), formatRows(List.of(rows, otherRows)));
      packThrough(state.getLatest().id());
      mergePairs();
    }
    append(new Command.StartErasure(erasure, 0));
    Pack previous = packThrough(state.getLatest().id());
    append(new Command.ReportErasedBuckets(1, lake.config().bucketCount()));
    Pack merged =
        MergedPackWriter.write(
            lake, List.of(previous, packThrough(state.getLatest().id())), 0, 1, () -> false);

    while (state.getErasures().rewritesData()) {
      Erasures erasures = state.getErasures();
      Command.RewritePack step =
          new PackEraser(lake, erasures, state.getLatest().id(), random::nextLong)
              .rewriteNextPack(state.findPack(erasures.progress() + 1));
      append(step);
      for (String key : step.replacedKeys()) {
        lake.store().delete(key);
      }
    }
    append(new Command.MergePacks(merged));

    assertThat(state.listPacks()).extracting(Pack::level).containsExactly(4, 2, 1, 0, 0);
    for (Map.Entry<Long, List<String>> expected : expectedById.entrySet()) {
      assertThat(formatRows(reader.read(expected.getKey()))).isEqualTo(expected.getValue());
    }
  }

  private void append(Command command) {
    long id = state.getLatest().id() + 1;
    state.apply(new LogEntry(id, getCommitTime(id), id, List.of(new Proposal(id, 0, command))));
  }

  private Pack packThrough(long lastSnapshotId) throws IOException {
    List<Snapshot> snapshots =
        LongStream.rangeClosed(state.getPackedSnapshotId() + 1, lastSnapshotId)
            .mapToObj(state::findSnapshot)
            .toList();
    PackWriter writer = new PackWriter(lake);
    for (Snapshot snapshot : snapshots) {
      for (Snapshot.CommittedFile file : snapshot.files()) {
        writer.append(snapshot.id(), SmallFiles.fetch(lake, file).decode());
        lake.store().delete(file.file().key());
      }
    }
    Pack pack = writer.finish(snapshots, 0, random.nextLong());
    append(new Command.AddPack(pack));
    return pack;
  }

  @Test
  void cancelledMergeWritesNothing() throws IOException {
    append(commitFiles(writeFile(createRows(counters, 20, 0, random))));
    append(commitFiles(writeFile(createRows(counters, 20, 0, random))));
    List<Pack> packs = List.of(packThrough(1), packThrough(2));
    List<String> expectedKeys = lake.store().list("data/");

    assertThatThrownBy(() -> MergedPackWriter.write(lake, packs, 0, 1, () -> true))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cancelled");
    assertThat(lake.store().list("data/")).isEqualTo(expectedKeys);
  }

  private void packAndMerge() throws IOException {
    packThrough(1);
    packThrough(2);
    mergePairs();
  }

  /** Merges the last two packs while they have the same level, and deletes the replaced files. */
  private void mergePairs() throws IOException {
    List<Pack> packs = state.listPacks();
    if (packs.size() < 2 || packs.getLast().level() != packs.get(packs.size() - 2).level()) {
      return;
    }
    List<Pack> sources = packs.subList(packs.size() - 2, packs.size());
    Pack merged = MergedPackWriter.write(lake, sources, 0, random.nextLong(), () -> false);
    append(new Command.MergePacks(merged));
    if (merged.level() <= Pack.MAX_FILE_LEVEL) {
      for (String key : sources.stream().flatMap(pack -> pack.listKeys().stream()).toList()) {
        lake.store().delete(key);
      }
    }
    mergePairs();
  }

  private List<String> queryDuckDb(String sqlFormat, EventFile file) throws SQLException {
    return queryDuckDb(
        sqlFormat.formatted("read_parquet('" + lake.store().locate(file.key()) + "')"));
  }

  private static List<String> queryDuckDb(String sql) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("autoload_known_extensions", "false");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE MACRO n(value) AS coalesce(value::VARCHAR, 'null:0')");
      if (!statement.execute(sql)) {
        return List.of();
      }
      ResultSet result = statement.getResultSet();
      List<String> lines = new ArrayList<>();
      while (result.next()) {
        lines.add(result.getString(1));
      }
      return lines;
    }
  }
}
