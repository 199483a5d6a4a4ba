package io.snaproll.dataflow;

import static io.snaproll.schema.HandwrittenPlans.createField;
import static io.snaproll.schema.HandwrittenPlans.parseScalar;
import static io.snaproll.schema.HandwrittenPlans.parseScalars;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.change.ViewError;
import io.snaproll.common.Json;
import io.snaproll.dataflow.DataflowRunner.RowChange;
import io.snaproll.dataflow.PlanModel.Special;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.HandwrittenPlans;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Schema;
import io.snaproll.schema.ViewPlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StageTest {
  private static final Stage.Sizes USUAL_SIZES = new Stage.Sizes(256, 1 << 20, 0);
  private static final List<Object> TEXTS =
      List.of("", "a", "b", new UUID(1, 2).toString(), "c".repeat(252), "d".repeat(5_000));
  private static final List<Object> RARE_NUMBERS =
      List.of(
          Long.MAX_VALUE,
          Long.MIN_VALUE,
          1L << 62,
          -(1L << 62),
          -257L,
          63L,
          64L,
          1L << 15,
          1L << 28);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("snaproll.dataflow.seeds", 210));
  }

  /**
   * A snapshot's changes are shuffled and batches end anywhere, so weights are often negative for a
   * while. The second runner differs in all that may differ between two replicas, and the third in
   * all that an erasure may change. With odd seeds, the joins have budgets of a few pairs. The last
   * seeds draw ranks.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsARecomputeAtEverySnapshot(int seed) throws IOException {
    Random random = new Random(seed * 1_000_003L);
    ViewPlan[] plans =
        new PlanGenerator(random, seed % 2 == 0 ? 1 << 20 : 6, seed % 210 >= 150).drawPlans();
    Schema schema = compileSchema(plans);
    int pageBytes = random.nextInt(1, 30);
    int batchBytes = random.nextBoolean() ? 1 : random.nextInt(4_000);
    int chunkBytes = random.nextBoolean() ? 1 : random.nextInt(200);
    DataflowRunner runner =
        new DataflowRunner(
            schema, new Stage.Sizes(pageBytes, batchBytes, 1 << 20), chunkBytes, 1024, () -> false);
    DataflowRunner replica =
        new DataflowRunner(
            schema,
            new Stage.Sizes(pageBytes, batchBytes, random.nextInt(2_000)),
            chunkBytes,
            12,
            () -> random.nextInt(3) == 0);
    DataflowRunner reordered =
        new DataflowRunner(
            schema, new Stage.Sizes(pageBytes, random.nextInt(500), 0), 50, 1024, () -> false);
    List<Map<Long, List<Object>>> tables = List.of(new TreeMap<>(), new TreeMap<>());
    for (int snapshot = 0; snapshot < 24; snapshot++) {
      List<RowChange> changes = drawChanges(random, tables, seed % 3 == 0);
      boolean isScanning = seed % 2 == 1 && snapshot < seed % 7;
      long stepPairCount = random.nextInt(7);
      for (DataflowRunner each : List.of(runner, replica, reordered)) {
        each.isScanning = isScanning;
        each.stepPairCount = stepPairCount;
      }
      runner.calls.clear();
      replica.calls.clear();
      runner.applySnapshot(changes);
      replica.applySnapshot(changes);
      reordered.applySnapshot(changes.reversed());
      if (random.nextBoolean()) {
        replica.restartStages();
      }

      List<Collection<List<Object>>> rows = tables.stream().map(Map::values).toList();
      for (int viewId = 0; viewId < plans.length; viewId++) {
        assertThat(runner.isRestating(viewId) && seed % 2 == 0).isFalse();
        if (!runner.isRestating(viewId)) {
          assertThat(runner.getResult(viewId))
              .as("snapshot=%d view=%d", snapshot, viewId)
              .isEqualTo(PlanModel.computeView(plans[viewId], rows));
          if (runner.countErrors(viewId, ViewError.RANK_LIMIT) == 0
              && runner.countErrors(viewId, ViewError.RANK_LIMIT_OF_SHARD_VALUE) != 0) {
            PlanModel.Result unlimited = PlanModel.computeView(plans[viewId], rows, false);
            assertThat(runner.filterReadableCells(viewId, runner.getResult(viewId)))
                .isEqualTo(runner.filterReadableCells(viewId, unlimited));
          }
        }
        assertThat(reordered.getResult(viewId)).isEqualTo(runner.getResult(viewId));
      }
      assertThat(replica.calls).isEqualTo(runner.calls);
      assertThat(listPages(reordered)).isEqualTo(listPages(replica)).isEqualTo(listPages(runner));
    }

    runner.finishRestatements();
    for (int viewId = 0; viewId < plans.length; viewId++) {
      assertThat(runner.getResult(viewId))
          .isEqualTo(
              PlanModel.computeView(plans[viewId], tables.stream().map(Map::values).toList()));
    }
    DataflowRunner rebuilt =
        new DataflowRunner(
            schema, new Stage.Sizes(pageBytes, 1 << 20, 0), 1 << 20, 99, () -> false);
    rebuilt.applySnapshot(listRows(tables, 1));
    assertThat(listPages(runner)).isEqualTo(listPages(rebuilt));
    runner.applySnapshot(listRows(tables, -1));
    runner.finishRestatements();
    assertThat(listPages(runner)).allMatch(Map::isEmpty);
  }

  @Test
  void readsAFewPagesToRemoveTheMaximumOfManyRows() throws IOException {
    ViewPlan plan = createPlan(new ViewPlan.Extreme(1, true), "c1", createArrangement(1, 0));
    DataflowRunner runner =
        new DataflowRunner(compileSchema(plan), USUAL_SIZES, 1 << 20, 1024, () -> false);
    runner.applySnapshot(createRows(0, 0, 50_000, 1));
    long readCount = runner.countReads();

    runner.applySnapshot(createRows(0, 49_999, 50_000, -1));

    assertThat(runner.getResult(0).cells()).containsOnlyKeys(List.of(List.of(49_998L)));
    assertThat(runner.countReads() - readCount).isLessThan(12);
  }

  @Test
  void yieldsWithinAKeyOfManyRows() throws IOException {
    ViewPlan.Join join = createJoin(ViewPlan.JoinType.LEFT, 1 << 20, 0);
    ViewPlan plan = createPlan(join, "c3", createArrangement(1, 0), createArrangement(2, 1));
    int[] checkCount = {0};
    DataflowRunner runner =
        new DataflowRunner(
            compileSchema(plan), USUAL_SIZES, 1 << 20, 1024, () -> ++checkCount[0] % 100 == 0);
    runner.applySnapshot(createRows(0, 0, 20_000, 1));

    runner.applySnapshot(createRows(1, 7, 8, 1));

    assertThat(runner.getResult(0).cells()).containsOnlyKeys(List.of(List.of(7L)));
    assertThat(runner.maxCallCountPerResume).isLessThan(100);
  }

  @Test
  void failsOnlyTheViewsOfAJoinThatExceedsItsBudgetInOneSnapshot() throws IOException {
    ViewPlan.Join join = createJoin(ViewPlan.JoinType.INNER, 1 << 20, 400);
    ViewPlan joined = createPlan(join, "c0", createArrangement(1, 0), createArrangement(2, 1));
    ViewPlan maximum = createPlan(new ViewPlan.Extreme(1, true), "c1", createArrangement(1, 0));
    DataflowRunner runner =
        new DataflowRunner(
            compileSchema(joined, joined, maximum), USUAL_SIZES, 1 << 20, 1024, () -> false);
    runner.applySnapshot(createRows(1, 0, 10, 1));
    runner.applySnapshot(createRows(0, 0, 10, 1));
    runner.applySnapshot(createRows(0, 10, 20, 1));
    assertThat(runner.countErrors(0, ViewError.JOIN_BUDGET)).isZero();

    runner.applySnapshot(createRows(0, 20, 31, 1));
    runner.restartStages();
    runner.calls.clear();
    runner.applySnapshot(createRows(0, 31, 99, 1));

    assertThat(List.of(0, 1, 2))
        .map(viewId -> runner.countErrors(viewId, ViewError.JOIN_BUDGET))
        .containsExactly(1L, 1L, 0L);
    assertThat(runner.calls).noneMatch(call -> call.startsWith("v1"));
    assertThat(runner.getResult(2).cells()).containsOnlyKeys(List.of(List.of(98L)));
  }

  /** The commit has about 100 batches, each of which changes the only group. */
  @Test
  void pairsAGroupWithItsRowsOnceInASnapshotOfManyBatches() throws IOException {
    long rowCount = 1_000;
    ViewPlan.Join join = createJoin(ViewPlan.JoinType.INNER, 1 << 20, 20 * rowCount);
    ViewPlan plan = createPlan(join, "c3", createArrangement(1, 0), createCountArrangement(2, 0));
    DataflowRunner runner =
        new DataflowRunner(
            compileSchema(plan), new Stage.Sizes(256, 1_000, 0), 1, 1024, () -> false);
    runner.applySnapshot(createRows(0, 0, rowCount, 1));

    runner.applySnapshot(createRows(0, rowCount, 2 * rowCount, 1));

    assertThat(runner.countErrors(0, ViewError.JOIN_BUDGET)).isZero();
    assertThat(runner.getResult(0).cells()).containsOnlyKeys(List.of(List.of(2 * rowCount)));
  }

  @Test
  void restatesAKeyInStepsBeyondTheBudget() throws IOException {
    ViewPlan joined =
        createPlan(
            createJoin(ViewPlan.JoinType.INNER, 2_000, 0),
            "c3",
            createArrangement(1, 0),
            createArrangement(2, 1));
    ViewPlan maximum = createPlan(new ViewPlan.Extreme(1, true), "c1", createArrangement(1, 0));
    DataflowRunner runner =
        new DataflowRunner(compileSchema(joined, maximum), USUAL_SIZES, 1 << 20, 1024, () -> false);
    runner.applySnapshot(createRows(1, 7, 8, 1));
    runner.applySnapshot(createRows(0, 0, 5_000, 1));
    runner.stepPairCount = 500;

    int snapshotCount = 0;
    List<RowChange> changes = new ArrayList<>(createRows(1, 7, 8, -1));
    changes.addAll(createRows(1, 8, 9, 1));
    do {
      // The first of these rows precedes the cursor, and the second follows it.
      changes.addAll(createRows(0, snapshotCount, snapshotCount + 1, -1));
      changes.addAll(createRows(0, 5_000 + snapshotCount, 5_001 + snapshotCount, 1));
      runner.restartStages();
      runner.calls.clear();
      runner.applySnapshot(changes);
      changes.clear();
      assertThat(runner.calls).hasSizeLessThan(snapshotCount == 0 ? 2_020 : 520);
      assertThat(runner.isRestating(1)).isFalse();
      assertThat(runner.getResult(1).cells())
          .containsOnlyKeys(List.of(List.of(5_000L + snapshotCount)));
      snapshotCount++;
    } while (runner.isRestating(0));

    assertThat(snapshotCount).isEqualTo(18);
    assertThat(runner.sumSizes(1))
        .extracting(ArrangementSize::keyCount, ArrangementSize::rowCount)
        .containsExactly(1L, 5_000L);
    assertThat(runner.getResult(0).cells()).containsOnlyKeys(List.of(List.of(8L)));
    assertThat(runner.getResult(0).cells().get(List.of(8L)).getFirst()).isEqualTo(5_000);
  }

  @Test
  void pairsEachRowOfABackfillWithAnAggregateAboutThreeTimes() throws IOException {
    DataflowRunner runner = createAggregateRunner(1 << 20);
    runner.isScanning = true;
    for (long id = 0; id < 10_000; id += 200) {
      runner.applySnapshot(createRows(0, id, id + 200, 1));
    }

    runner.finishRestatements();

    assertThat(runner.getResult(0).cells()).containsOnlyKeys(List.of(List.of(10_000L)));
    // The scans make two calls for a row. Pairing the aggregate in each step would make 50.
    assertThat(runner.calls.size() - 20_000).isBetween(10_000, 35_000);
  }

  @Test
  void finishesAKeyThatEachSnapshotChangesIfItFitsTheBudget() throws IOException {
    DataflowRunner runner = createAggregateRunner(5_000);
    runner.isScanning = true;
    runner.applySnapshot(createRows(0, 0, 1_000, 1));
    runner.applySnapshot(createRows(0, 1_000, 2_000, 1));
    runner.isScanning = false;
    runner.stepPairCount = 500;

    long rowCount = 2_000;
    for (; runner.isRestating(0) && rowCount < 2_100; rowCount++) {
      runner.applySnapshot(createRows(0, rowCount, rowCount + 1, 1));
    }

    assertThat(rowCount).isEqualTo(2_009);
    assertThat(runner.getResult(0).cells()).containsOnlyKeys(List.of(List.of(rowCount)));
  }

  /** Its view joins each row to the count of all rows. */
  private static DataflowRunner createAggregateRunner(long restatedPairCount) {
    ViewPlan.Join join = createJoin(ViewPlan.JoinType.INNER, restatedPairCount, 0);
    ViewPlan plan = createPlan(join, "c3", createArrangement(1, 0), createCountArrangement(2, 0));
    return new DataflowRunner(compileSchema(plan), USUAL_SIZES, 1 << 20, 1024, () -> false);
  }

  private static ViewPlan.Join createJoin(
      ViewPlan.JoinType type, long restatedPairCount, long maxPairCount) {
    return new ViewPlan.Join(
        type,
        1,
        2,
        parseScalar("TRUE"),
        0,
        new ViewPlan.Budgets(restatedPairCount, maxPairCount, true));
  }

  /** Uses the plans as a node reads them from the log. */
  private static Schema compileSchema(ViewPlan... plans) {
    return HandwrittenPlans.compileSchema(
        PlanGenerator.TABLE_DDL,
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(plans), ViewPlan[].class));
  }

  /** Has the ids of a table's rows, under the key x. */
  private static ViewPlan.Arrangement createArrangement(int id, int tableId) {
    return new ViewPlan.Arrangement(
        id,
        1,
        1,
        List.of(),
        List.of(createField("x", ColumnType.BIGINT), createField("id", ColumnType.BIGINT)),
        false,
        List.of(),
        List.of(createFlow(new ViewPlan.Scan(tableId), "c2", "c0")),
        ViewPlan.Distribution.BY_KEY);
  }

  /** Has the count of a table's rows, under the key x. */
  private static ViewPlan.Arrangement createCountArrangement(int id, int tableId) {
    return new ViewPlan.Arrangement(
        id,
        1,
        1,
        List.of(),
        List.of(createField("x", ColumnType.BIGINT)),
        true,
        List.of(new Measure("count", ColumnType.BIGINT, Measure.Rule.SUM, 0, -1, true)),
        List.of(createFlow(new ViewPlan.Scan(tableId), "c2")),
        ViewPlan.Distribution.BY_KEY);
  }

  private static ViewPlan createPlan(
      ViewPlan.Source source, String dimension, ViewPlan.Arrangement... arrangements) {
    return new ViewPlan(
        ViewPlan.CURRENT_VERSION,
        List.of(arrangements),
        new ViewPlan.Output(
            List.of(createField("d", ColumnType.BIGINT)),
            1,
            List.of(),
            List.of(createFlow(source, dimension)),
            0,
            -1,
            -1,
            false,
            List.of()));
  }

  private static ViewPlan.Flow createFlow(ViewPlan.Source source, String... columns) {
    return new ViewPlan.Flow(source, parseScalar("TRUE"), parseScalars(columns), List.of());
  }

  /** The rows have one value of x. */
  private static List<RowChange> createRows(int tableId, long startId, long endId, int weight) {
    return LongStream.range(startId, endId)
        .mapToObj(id -> new RowChange(tableId, List.of(id, 1L, 5L), weight))
        .toList();
  }

  private static List<RowChange> drawChanges(
      Random random, List<Map<Long, List<Object>>> tables, boolean hasRareNumbers) {
    List<RowChange> changes = new ArrayList<>();
    for (int count = random.nextInt(14); count > 0; count--) {
      int tableId = random.nextInt(PlanGenerator.TABLE_COUNT);
      long id = random.nextInt(12);
      List<Object> oldRow = tables.get(tableId).remove(id);
      if (oldRow != null) {
        changes.add(new RowChange(tableId, oldRow, -1));
      }
      if (random.nextInt(4) > 0) {
        List<Object> row = new ArrayList<>(List.of(id, random.nextLong(3)));
        for (int range : List.of(3, 5, 40)) {
          row.add(
              hasRareNumbers && random.nextInt(8) == 0
                  ? RARE_NUMBERS.get(random.nextInt(RARE_NUMBERS.size()))
                  : (Object) (random.nextLong(range) - 1));
        }
        row.add(TEXTS.get(random.nextInt(TEXTS.size())));
        if (random.nextInt(3) == 0) {
          row.set(random.nextInt(2, row.size()), Special.NULL);
        }
        tables.get(tableId).put(id, row);
        changes.add(new RowChange(tableId, row, 1));
      }
    }
    Collections.shuffle(changes, random);
    return changes;
  }

  private static List<RowChange> listRows(List<Map<Long, List<Object>>> tables, int weight) {
    List<RowChange> changes = new ArrayList<>();
    for (int tableId = 0; tableId < tables.size(); tableId++) {
      for (List<Object> row : tables.get(tableId).values()) {
        changes.add(new RowChange(tableId, row, weight));
      }
    }
    return changes;
  }

  private static List<Map<String, String>> listPages(DataflowRunner runner) {
    return runner.stores.stream().map(store -> store.valuesByKey).toList();
  }
}
