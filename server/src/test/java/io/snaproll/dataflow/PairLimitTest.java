package io.snaproll.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.snaproll.change.ViewError;
import io.snaproll.common.Json;
import io.snaproll.dataflow.DataflowRunner.RowChange;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.ViewPlan;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each plan version counts toward the budgets of a join of many rows to many rows. */
class PairLimitTest {
  private static final int MAX_STORED_PAIR_COUNT = 2_000;
  private static final String LABEL_VIEW_DDL =
      "CREATE MATERIALIZED VIEW labels AS SELECT b.y, SUM(a.y) AS total FROM a %s b USING (x)"
          + " GROUP BY 1;";
  private static final String COUNT_VIEW_DDL =
      "CREATE MATERIALIZED VIEW counts AS SELECT x, COUNT(*) AS n FROM a JOIN b USING (x)"
          + " GROUP BY 1;";

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN"})
  void smallSideOutgrowsItsPageOneRowAtATime(String joinType) throws IOException {
    DataflowRunner current =
        createRunner(ViewPlan.CURRENT_VERSION, LABEL_VIEW_DDL.formatted(joinType));
    DataflowRunner former =
        createRunner(ViewPlan.RELEASE_4_VERSION, LABEL_VIEW_DDL.formatted(joinType));
    for (DataflowRunner runner : List.of(current, former)) {
      runner.applySnapshot(createRows(0, 0, 500));
      for (int id = 0; id < 100; id++) {
        runner.applySnapshot(createRows(1, id, id + 1));
      }
    }

    assertThat(hasFailed(former, 0)).isTrue();
    assertThat(hasFailed(current, 0)).isFalse();
    assertThat(current.getResult(0).cells().values())
        .hasSize(100)
        .allMatch(sums -> sums.contains(BigInteger.valueOf(499 * 500 / 2)));
  }

  @Test
  void pairsOnlyTheNewRowWhenTheSmallSideOutgrowsItsPage() throws IOException {
    DataflowRunner runner =
        createRunner(ViewPlan.CURRENT_VERSION, LABEL_VIEW_DDL.formatted("JOIN"));
    runner.applySnapshot(createRows(0, 0, 500));
    for (int id = 0; id < 100; id++) {
      runner.calls.clear();
      runner.applySnapshot(createRows(1, id, id + 1));
      assertThat(runner.calls).hasSize(501);
    }
  }

  @Test
  void equalRowsCountOnce() throws IOException {
    DataflowRunner current = createRunner(ViewPlan.CURRENT_VERSION, COUNT_VIEW_DDL);
    DataflowRunner former = createRunner(ViewPlan.RELEASE_4_VERSION, COUNT_VIEW_DDL);
    for (DataflowRunner runner : List.of(current, former)) {
      runner.applySnapshot(createRows(0, 0, 5 * MAX_STORED_PAIR_COUNT));
      runner.applySnapshot(createRows(1, 0, 1));
    }

    assertThat(hasFailed(former, 0)).isTrue();
    assertThat(hasFailed(current, 0)).isFalse();
    assertThat(current.getResult(0).cells().get(List.of(1L)).getFirst())
        .isEqualTo(5 * MAX_STORED_PAIR_COUNT);
  }

  @Test
  void failsBeforeAWeightOverflows() throws IOException {
    DataflowRunner runner = createRunner(ViewPlan.CURRENT_VERSION, COUNT_VIEW_DDL);

    runner.applySnapshot(
        List.of(
            new RowChange(0, List.of(1L, 1L, 1L), Integer.MAX_VALUE),
            new RowChange(1, List.of(1L, 1L, 1L), Integer.MAX_VALUE)));

    assertThat(hasFailed(runner, 0)).isTrue();
  }

  @Test
  void eachJoinOfTwoArrangementsHasItsOwnLimit() throws IOException {
    String template =
        "CREATE MATERIALIZED VIEW %s AS SELECT a.x, COUNT(b.y) AS n FROM a"
            + " LEFT JOIN b ON a.x = b.x AND a.y + b.y > %d GROUP BY 1;";
    String ddl = template.formatted("first", -1) + template.formatted("second", -2);
    DataflowRunner current = createRunner(ViewPlan.CURRENT_VERSION, ddl);
    DataflowRunner former = createRunner(ViewPlan.RELEASE_4_VERSION, ddl);
    for (DataflowRunner runner : List.of(current, former)) {
      runner.applySnapshot(createRows(1, 0, 400));
      runner.applySnapshot(createRows(0, 0, 400));
      runner.finishRestatements();
    }
    assertThat(List.of(hasFailed(former, 0), hasFailed(former, 1))).containsOnly(true);

    current.applySnapshot(createRows(0, 400, 404));
    assertThat(List.of(hasFailed(current, 0), hasFailed(current, 1))).containsOnly(false);

    current.applySnapshot(createRows(0, 404, 410));
    assertThat(List.of(hasFailed(current, 0), hasFailed(current, 1))).containsOnly(true);
  }

  @Test
  void stepOfABackfillMayExceedTheLimitOfACommit() throws IOException {
    List<RowChange> rows = new ArrayList<>(createRows(0, 0, 100));
    rows.addAll(createRows(1, 0, 100));
    DataflowRunner step = createRunner(ViewPlan.CURRENT_VERSION, LABEL_VIEW_DDL.formatted("JOIN"));
    DataflowRunner commit =
        createRunner(ViewPlan.CURRENT_VERSION, LABEL_VIEW_DDL.formatted("JOIN"));
    step.hasBackfillStep = true;

    step.applySnapshot(rows);
    commit.applySnapshot(rows);

    assertThat(hasFailed(step, 0)).isFalse();
    assertThat(hasFailed(commit, 0)).isTrue();
  }

  @Test
  void restatementCountsTheBytesOfALongText() throws IOException {
    String ddl =
        "CREATE MATERIALIZED VIEW names WITH (restatement_budget = '4096') AS"
            + " SELECT b.t, SUM(a.y) AS total FROM a JOIN b ON a.x = b.id GROUP BY 1;";
    DataflowRunner current = createRunner(ViewPlan.CURRENT_VERSION, ddl);
    DataflowRunner former = createRunner(ViewPlan.RELEASE_4_VERSION, ddl);
    String text = "t".repeat(6_400);
    for (DataflowRunner runner : List.of(current, former)) {
      runner.applySnapshot(createRows(0, 0, 500));
      runner.calls.clear();
      runner.applySnapshot(List.of(new RowChange(1, List.of(1L, 1L, 1L, 1L, 1L, text), 1)));
    }

    assertThat(former.calls).hasSize(501);
    assertThat(current.calls).hasSizeLessThan(50);
    current.finishRestatements();
    assertThat(current.getResult(0)).isEqualTo(former.getResult(0));
  }

  /** An erasure can move the ends of a snapshot's batches, so a replay may have other ones. */
  @Test
  @ExpectedFailure("the failure in one batch and in many")
  void failureDoesNotDependOnTheBatches() throws IOException {
    List<RowChange> changes = new ArrayList<>(createRows(0, 400, 410));
    createRows(0, 400, 410).forEach(row -> changes.add(new RowChange(0, row.row(), -1)));
    List<Boolean> outcomes = new ArrayList<>();
    for (int batchBytes : List.of(1 << 20, 1)) {
      DataflowRunner runner =
          createRunner(ViewPlan.CURRENT_VERSION, LABEL_VIEW_DDL.formatted("JOIN"), batchBytes);
      runner.applySnapshot(createRows(1, 0, 400));
      runner.applySnapshot(createRows(0, 0, 400));
      runner.applySnapshot(changes);
      outcomes.add(hasFailed(runner, 0));
    }

    assertThat(outcomes).as("the failure in one batch and in many").containsOnly(false);
  }

  @Test
  @ExpectedFailure("the failure after a correction of 4 rows")
  void correctionOfFewLongRowsIsRestated() throws IOException {
    DataflowRunner runner = createRunnerWithLongLabels();
    List<RowChange> changes = new ArrayList<>();
    for (long id = 0; id < 4; id++) {
      changes.add(createLabel(id, "t".repeat(70), -1));
      changes.add(createLabel(id, "u".repeat(70), 1));
    }

    runner.applySnapshot(changes);

    assertThat(hasFailed(runner, 0)).as("the failure after a correction of 4 rows").isFalse();
  }

  @Test
  @ExpectedFailure("the pairs of one snapshot")
  void longTextBesideSeveralRowsIsRestatedInSteps() throws IOException {
    DataflowRunner runner = createRunnerWithLongLabels();
    runner.calls.clear();

    runner.applySnapshot(List.of(createLabel(16, "t".repeat(6_400), 1)));

    assertThat(runner.calls.size()).as("the pairs of one snapshot").isLessThan(50);
  }

  /** One key has 16 rows of b, which fill several pages, and 500 rows of a. */
  private static DataflowRunner createRunnerWithLongLabels() throws IOException {
    DataflowRunner runner =
        createRunner(
            ViewPlan.CURRENT_VERSION,
            "CREATE MATERIALIZED VIEW names WITH (restatement_budget = '4096') AS"
                + " SELECT b.t, SUM(a.y) AS total FROM a JOIN b USING (x) GROUP BY 1;");
    runner.applySnapshot(
        LongStream.range(0, 16).mapToObj(id -> createLabel(id, "t".repeat(70), 1)).toList());
    for (int id = 0; id < 500; id += 100) {
      runner.applySnapshot(createRows(0, id, id + 100));
    }
    runner.finishRestatements();
    assertThat(hasFailed(runner, 0)).isFalse();
    return runner;
  }

  private static RowChange createLabel(long id, String prefix, int weight) {
    return new RowChange(1, List.of(id, 1L, 1L, 1L, 1L, prefix + id), weight);
  }

  private static boolean hasFailed(DataflowRunner runner, int viewId) {
    return runner.countErrors(viewId, ViewError.JOIN_BUDGET) != 0;
  }

  private static DataflowRunner createRunner(int planVersion, String viewDdl) {
    return createRunner(planVersion, viewDdl, 1 << 20);
  }

  /** Uses the planner's plans, with {@code planVersion} and a low limit. */
  private static DataflowRunner createRunner(int planVersion, String viewDdl, int batchBytes) {
    SchemaDefinition planned = SchemaDefinition.capture(PlanGenerator.TABLE_DDL + viewDdl);
    Map<Integer, ViewPlan> plans =
        Maps.transformValues(
            planned.plans(),
            plan ->
                Json.MAPPER.readValue(
                    Json.MAPPER
                        .writeValueAsString(
                            new ViewPlan(planVersion, plan.arrangements(), plan.output()))
                        .replace(":" + (1 << 25), ":" + 4 * MAX_STORED_PAIR_COUNT),
                    ViewPlan.class));
    SchemaDefinition definition =
        new SchemaDefinition(
            planned.ddl(), Map.of(), planned.ddlVersion(), null, Map.copyOf(plans));
    return new DataflowRunner(
        definition.compile(),
        new Stage.Sizes(32, batchBytes, 1 << 20),
        batchBytes,
        1024,
        () -> false);
  }

  /** The rows have one value of x, and their id as y. */
  private static List<RowChange> createRows(int tableId, long startId, long endId) {
    return LongStream.range(startId, endId)
        .mapToObj(id -> new RowChange(tableId, List.of(id, 1L, 1L, id), 1))
        .toList();
  }
}
