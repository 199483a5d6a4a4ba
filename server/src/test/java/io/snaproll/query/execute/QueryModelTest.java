package io.snaproll.query.execute;

import static io.snaproll.runtime.WorkLimits.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.RuleViews;
import io.snaproll.query.execute.RollupModel.Fact;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.PreparedTables;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardEviction;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.replica.CheckpointFixture;
import io.snaproll.schema.View;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories of changes, releases and restores, compared with {@link RollupModel}. */
final class QueryModelTest {
  @TempDir private static Path spillDirectory;

  private static final String DDL =
      """
      CREATE TABLE t (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller BIGINT, sold_at TIMESTAMPTZ,
        unit VARCHAR, label VARCHAR, amount BIGINT NOT NULL, fee DECIMAL(18,2)
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW daily WITH (shard_column = 'seller', unit_column = 'unit') AS
      SELECT seller, CAST(sold_at AT TIME ZONE 'UTC' AS DATE) AS day, unit,
             COUNT(*) AS n, SUM(amount) AS total, SUM(fee) AS fees FROM t GROUP BY 1, 2, 3;
      CREATE MATERIALIZED VIEW monthly WITH (shard_column = 'label') AS
      SELECT date_trunc('month', sold_at) AS month_start, unit, label, seller, SUM(amount) AS total
      FROM t GROUP BY 1, 2, 3, 4;
      CREATE MATERIALIZED VIEW instants WITH (shard_column = 'unit') AS
      SELECT unit, sold_at, SUM(fee) AS fees FROM t GROUP BY 1, 2;
      CREATE MATERIALIZED VIEW hourly WITH (shard_column = 'seller') AS
      SELECT label, date_trunc('hour', sold_at) AS hour_start, seller, SUM(amount) AS total,
             COUNT(*) AS n FROM t GROUP BY 1, 2, 3;
      CREATE MATERIALIZED VIEW sellers WITH (shard_column = 'seller') AS
      SELECT seller, SUM(amount) AS total, COUNT(*) AS n FROM t GROUP BY 1;
      CREATE MATERIALIZED VIEW days WITH (shard_column = 'day', unit_column = 'label') AS
      SELECT CAST(sold_at AT TIME ZONE 'UTC' AS DATE) AS day, label, COUNT(*) AS n
      FROM t GROUP BY 1, 2;
      """;
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final String[] UNITS = {"USD", "USD", "USD", "EUR", "", null};
  private static final String[] LABELS = {
    "a", "a,b", "q\"\\\n", "é", "\uFFFD", "😀", "1+1 &=%", "longer than a cached text", null
  };
  private static final long[] EXTREME_AMOUNTS = {
    Long.MAX_VALUE, Long.MIN_VALUE, -Long.MAX_VALUE, 1L << 56, -(1L << 56), (1L << 56) - 1
  };

  private Random random;
  private RollupFixture fixture;

  /** Null for the views of sums. */
  private RuleViews ruleViews;

  private boolean drawsErrors;
  private int answerCount;
  private int errorCount;
  private int sellerCount;
  @TempDir private Path directory;
  private boolean extremeAmounts;
  private int combinedReadCount;
  private int formattedRowCount;
  private int streamedExportCount;
  private final List<Object[]> liveRows = new ArrayList<>();
  private final NavigableMap<Long, List<Object[]>> readableSnapshots = new TreeMap<>();
  private final List<Long> heldIds = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("snaproll.test.seeds", 16));
  }

  static IntStream listRuleSeeds() {
    return IntStream.range(0, Integer.getInteger("snaproll.test.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersEqualTheModel(int seed) throws IOException {
    createShards(seed, false);
    checkHistory(60);
  }

  @ParameterizedTest
  @MethodSource("listRuleSeeds")
  void measuresOfEveryRuleEqualTheModel(int seed) throws IOException {
    createShards(seed, true);
    checkHistory(40);
    assertThat(answerCount).isGreaterThan(500);
    assertThat(errorCount > 0).isEqualTo(drawsErrors);
  }

  @ParameterizedTest
  @MethodSource("listRuleSeeds")
  void measuresOfEveryRuleFromSegmentsEqualTheModel(int seed) throws IOException {
    createShards(seed, true);
    checkHistoryWithSegments(20);
    assertThat(answerCount).isGreaterThan(300);
  }

  private void checkHistory(int snapshotCount) throws IOException {
    for (long snapshotId = 1; snapshotId <= snapshotCount; snapshotId++) {
      applyRandomChanges(snapshotId);
      if (random.nextInt(3) == 0) {
        releaseSnapshots(snapshotId);
      }
      if (random.nextInt(25) == 0) {
        restoreShards(snapshotId);
      }
      if (random.nextInt(fixture.combinedTotals == null ? 3 : 20) == 0) {
        fixture.combineTotals();
      } else if (random.nextInt(20) == 0) {
        fixture.combinedTotals = null;
      }
      long checkedId = random.nextBoolean() ? snapshotId : drawReadableSnapshot();
      checkQueries(checkedId);
      for (long id = 0; id <= snapshotId + 1; id++) {
        assertThat(fixture.shards[0].canRead(id)).isEqualTo(readableSnapshots.containsKey(id));
      }
    }
    assertThat(combinedReadCount).isPositive();
    assertThat(streamedExportCount).isPositive();
    assertThat(formattedRowCount).as("rows formatted straight from cells").isGreaterThan(50);
  }

  /** Every snapshot is retained, so the checkpoints must serve each that they have passed. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersFromSegmentsEqualTheModel(int seed) throws IOException {
    createShards(seed, false);
    checkHistoryWithSegments(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void answersEqualTheModelWhileTablesLeaveAndEnterTheHeap(int seed) throws IOException {
    createShards(seed, seed > 4);
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    checkpoints.enableLoads();
    List<PreparedTables> prepared = new ArrayList<>();
    for (long snapshotId = 1; snapshotId <= 27; snapshotId++) {
      applyRandomChanges(snapshotId);
      long oldestId = fixture.shards[0].oldestSnapshotId();
      // Two evictions, of which the second rebases overlays, and then a load.
      long maxHeapBytes = (snapshotId - 1) % 9 < 6 ? 0 : Integer.MAX_VALUE;
      if (snapshotId % 3 == 2) {
        long checkpointId = random.nextLong(oldestId + 1, snapshotId + 1);
        checkpoints.writeCheckpoints(checkpointId, 0);
        for (Shard shard : fixture.shards) {
          prepared.add(
              checkpoints.prepareEviction(shard, checkpointId, maxHeapBytes, Long.MAX_VALUE));
        }
      } else if (snapshotId % 3 == 0) {
        for (Shard shard : fixture.shards) {
          ShardEviction.evictCells(
              shard,
              fixture.schema,
              prepared.removeFirst(),
              new long[0],
              maxHeapBytes,
              Long.MAX_VALUE);
        }
        oldestId = fixture.shards[0].oldestSnapshotId();
      }
      checkQueries(random.nextLong(oldestId, snapshotId + 1));
    }
  }

  private void checkHistoryWithSegments(int snapshotCount) throws IOException {
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    for (long snapshotId = 1; snapshotId <= snapshotCount; snapshotId++) {
      applyRandomChanges(snapshotId);
      long oldestId = fixture.shards[0].oldestSnapshotId();
      if (random.nextInt(3) == 0) {
        oldestId = random.nextInt(3) == 0 ? snapshotId : random.nextLong(oldestId, snapshotId + 1);
        checkpoints.writeCheckpoints(oldestId, 0);
        long maxHeapBytes = List.of(0, 0, 30_000, Integer.MAX_VALUE).get(random.nextInt(4));
        if (oldestId == snapshotId && random.nextBoolean()) {
          checkpoints.restoreShards(snapshotId, maxHeapBytes);
          fixture.combineTotals();
        } else {
          checkpoints.evictShards(oldestId, maxHeapBytes);
        }
        RollupFixture served = fixture;
        long archivedId = random.nextLong(oldestId + 1);
        fixture = checkpoints.openArchived(archivedId);
        checkQueries(archivedId);
        fixture = served;
      }
      checkQueries(random.nextLong(oldestId, snapshotId + 1));
    }
  }

  private void createShards(int seed, boolean hasAllRules) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    int shardCount = 1 + random.nextInt(4);
    fixture =
        hasAllRules
            ? new RollupFixture(RuleViews.compileSchema(), shardCount)
            : new RollupFixture(DDL, shardCount);
    ruleViews = hasAllRules ? new RuleViews(fixture) : null;
    drawsErrors = hasAllRules && seed % 3 != 0;
    sellerCount = seed % 2 == 0 ? 6 : 400;
    extremeAmounts = seed % 4 >= 2;
    readableSnapshots.put(0L, List.of());
  }

  private void applyRandomChanges(long snapshotId) {
    List<byte[]> changes = new ArrayList<>();
    boolean shrinks = random.nextInt(12) == 0;
    int changeCount = shrinks ? liveRows.size() : List.of(0, 3, 30, 150).get(random.nextInt(4));
    for (int i = 0; i < changeCount; i++) {
      if (!liveRows.isEmpty() && random.nextInt(20) < (shrinks ? 19 : 6)) {
        fixture.retractRow(liveRows.remove(random.nextInt(liveRows.size())));
      } else {
        liveRows.add(drawRow());
        fixture.addRow(liveRows.getLast());
      }
      changes.add(fixture.takeChanges());
    }
    if (ruleViews != null) {
      changeFailedRows();
      changes = new ArrayList<>(List.of(ruleViews.computeChanges(liveRows)));
    }
    Collections.shuffle(changes, random);
    Shard.apply(fixture.shards, fixture.combinedTotals, snapshotId, changes);
    readableSnapshots.put(snapshotId, List.copyOf(liveRows));
  }

  private void changeFailedRows() {
    for (long amount :
        List.of(
            RuleViews.CELL_ERROR_AMOUNT,
            RuleViews.VIEW_OVERFLOW_AMOUNT,
            RuleViews.JOIN_BUDGET_AMOUNT,
            RuleViews.RANK_LIMIT_AMOUNT)) {
      liveRows.removeIf(row -> RuleViews.hasAmount(row, amount) && random.nextInt(3) > 0);
      int interval =
          amount == RuleViews.CELL_ERROR_AMOUNT
              ? 2
              : amount == RuleViews.RANK_LIMIT_AMOUNT ? 4 : 16;
      if (drawsErrors && random.nextInt(interval) == 0) {
        Object[] row =
            liveRows.isEmpty() ? drawRow() : liveRows.get(random.nextInt(liveRows.size())).clone();
        row[4] = amount;
        liveRows.add(row);
      }
    }
  }

  private Object[] drawRow() {
    long day =
        switch (random.nextInt(10)) {
          case 0 -> random.nextLong(FIRST_DAY, LAST_DAY + 1);
          case 1, 2, 3 -> random.nextLong(-2, 2);
          default -> random.nextLong(-40, 70);
        };
    return new Object[] {
      drawOrNull((long) random.nextInt(-1, sellerCount) << 32),
      drawOrNull(day * MICROS_PER_DAY + random.nextInt(3) * 31L),
      UNITS[random.nextInt(UNITS.length)],
      LABELS[random.nextInt(LABELS.length)],
      extremeAmounts && random.nextInt(4) == 0
          ? EXTREME_AMOUNTS[random.nextInt(EXTREME_AMOUNTS.length)]
          : random.nextLong(-3, 1 + (1L << random.nextInt(12))),
      random.nextBoolean()
          ? null
          : (Object) (random.nextLong(-99, 100) * (extremeAmounts ? 9_999_999_999_999_999L : 1))
    };
  }

  private Long drawOrNull(long value) {
    return random.nextInt(15) == 0 ? null : value;
  }

  private void releaseSnapshots(long snapshotId) {
    heldIds.removeIf(_ -> random.nextInt(8) == 0);
    heldIds.add(Math.max(0, snapshotId - random.nextInt(-2, 10)));
    long oldestId = snapshotId - random.nextInt(-2, 8);
    fixture.release(oldestId, heldIds.stream().mapToLong(Long::longValue).toArray());
    readableSnapshots
        .keySet()
        .removeIf(id -> id < Math.min(oldestId, snapshotId) && !heldIds.contains(id));
  }

  /** Restores an arbitrary snapshot and checks it, then continues from the newest. */
  private void restoreShards(long newestId) throws IOException {
    Shard[] originals = fixture.shards.clone();
    fixture.combinedTotals = null;
    for (long id : List.of(drawReadableSnapshot(), newestId)) {
      for (int i = 0; i < originals.length; i++) {
        fixture.shards[i] =
            CheckpointFixture.copyShard(
                fixture.schema,
                originals[i],
                id,
                directory,
                random.nextBoolean() ? 0 : Long.MAX_VALUE);
      }
      checkQueries(id);
    }
    readableSnapshots.headMap(newestId).clear();
    assertThatThrownBy(
            () -> fixture.runQuery(fixture.schema.views().getFirst().name(), newestId - 1))
        .isInstanceOf(SnapshotUnavailableException.class);
  }

  private long drawReadableSnapshot() {
    return List.copyOf(readableSnapshots.keySet()).get(random.nextInt(readableSnapshots.size()));
  }

  private void checkQueries(long snapshotId) {
    for (View view : fixture.schema.views()) {
      List<Fact> facts = new ArrayList<>();
      for (Object[] row : readableSnapshots.get(snapshotId)) {
        facts.add(Fact.of(fixture, view, row));
      }
      List<Fact> samples = new ArrayList<>(facts);
      samples.add(Fact.of(fixture, view, drawRow()));
      for (int i = view.id() == 0 ? 24 : 6; i > 0; i--) {
        RollupModel model = new RollupModel(view, samples, random, i % 2 == 0);
        if (ruleViews != null && checkRefusal(model, facts, snapshotId)) {
          continue;
        }
        answerCount++;
        String expected = model.computeJson(facts);
        assertThat(runDistributed(model.getText(), snapshotId))
            .as("%s at snapshot %d", model.getText(), snapshotId)
            .isEqualTo(expected);
        Query query = fixture.parser.parse(model.getText());
        assertThat(RollupFixture.formatJson(fixture.runQuery(query, snapshotId)))
            .as("%s at snapshot %d of one node", model.getText(), snapshotId)
            .isEqualTo(expected);
        countPaths(query, snapshotId);
        checkExport(model.getText(), snapshotId);
        if (i % 4 == 0) {
          checkPartitionedExport(model.getText(), snapshotId);
        }
      }
    }
  }

  /** Returns whether the query is refused, which every path must then do for the model's reason. */
  private boolean checkRefusal(RollupModel model, List<Fact> facts, long snapshotId) {
    String text = model.getText();
    Query query;
    try {
      query = fixture.parser.parse(text);
    } catch (RequestException e) {
      assertThat(model.mustBeAccepted()).as("%s: %s", text, e.detail()).isFalse();
      return true;
    }
    ErrorCode expected = model.findError(facts);
    if (expected == null) {
      return false;
    }
    if (!fixture.selectShards(query).isEmpty()) {
      errorCount++;
      for (ThrowingCallable read :
          List.<ThrowingCallable>of(
              () -> runDistributed(text, snapshotId),
              () -> fixture.runQuery(query, snapshotId),
              () -> checkExport(text, snapshotId))) {
        assertThatThrownBy(read, "%s at snapshot %d", text, snapshotId)
            .isInstanceOfSatisfying(
                RequestException.class, e -> assertThat(e.code()).isEqualTo(expected));
      }
    }
    return true;
  }

  /** Streams every export that can be streamed, whatever its size. */
  private void checkExport(String text, long snapshotId) {
    Query query = fixture.parser.parse(text + "&format=csv");
    PartialResult streamed =
        QueryExecutor.execute(query, fixture.selectShards(query), snapshotId, NONE, 0);
    if (streamed.stream() != null) {
      streamedExportCount++;
      assertThat(List.of(streamed, PartialResult.decode(query, streamed.encode(NONE), NONE)))
          .map(partial -> RollupFixture.formatCsv(QueryResult.merge(query, List.of(partial), NONE)))
          .as("%s at snapshot %d", text, snapshotId)
          .containsOnly(RollupFixture.formatCsv(fixture.runQuery(query, snapshotId)));
    }
  }

  private void checkPartitionedExport(String text, long snapshotId) {
    Query query = fixture.parser.parse(text + "&format=csv");
    int splitDepth = text.length() % 4 == 0 ? 6 : 1;
    try (SpillFile file = new SpillFile(query, spillDirectory, NONE)) {
      for (Query part : splitRecursively(query, snapshotId, splitDepth)) {
        file.appendRun(fixture.runQuery(part, snapshotId).getOrderedRows());
      }
      assertThat(RollupFixture.formatCsv(QueryResult.ofSource(query, file)))
          .as("%s at snapshot %d", text, snapshotId)
          .isEqualTo(RollupFixture.formatCsv(fixture.runQuery(query, snapshotId)));
    }
  }

  /** Splits {@code query}, and then its first nonempty part, {@code depth} times in all. */
  private List<Query> splitRecursively(Query query, long snapshotId, int depth) {
    List<Query> parts = new ArrayList<>();
    boolean splitsAgain = depth > 1 && query.isByTime();
    for (Query part : query.splitExport(fixture.shards.length)) {
      if (splitsAgain && fixture.runQuery(part, snapshotId).rowCount() > 0) {
        parts.addAll(splitRecursively(part, snapshotId, depth - 1));
        splitsAgain = false;
      } else {
        parts.add(part);
      }
    }
    return parts;
  }

  private void countPaths(Query query, long snapshotId) {
    combinedReadCount +=
        fixture.getShardSet().findCombinedTotals(query, snapshotId) == null ? 0 : 1;
    PointQuery plan = PointQuery.plan(query, fixture.getShardSet(), snapshotId);
    OrderedRows formatted = plan == null ? null : plan.tryReadInOrder(new Rows(query, NONE));
    formattedRowCount += formatted == null ? 0 : formatted.order().length;
  }

  private String runDistributed(String text, long snapshotId) {
    Query query = fixture.parser.parse(text);
    assertThat(fixture.parser.parse(query.text()).cacheKey()).as(text).isEqualTo(query.cacheKey());
    List<Shard> shards = fixture.selectShards(query);
    Collections.shuffle(shards, random);
    List<PartialResult> partials = new ArrayList<>();
    for (int start = 0, end; start < shards.size(); start = end) {
      end = random.nextInt(start, shards.size()) + 1;
      PartialResult partial =
          QueryExecutor.execute(
              fixture.parser.parse(query.text()), shards.subList(start, end), snapshotId, NONE);
      partials.add(
          random.nextBoolean() ? partial : PartialResult.decode(query, partial.encode(NONE), NONE));
    }
    return RollupFixture.formatJson(QueryResult.merge(query, partials, NONE));
  }
}
