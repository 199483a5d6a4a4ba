package io.snaproll.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.change.ViewError;
import io.snaproll.dataflow.DataflowRunner.RowChange;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A join by primary key receives large weights, and the output takes each in parts. */
class WeightPartsTest {
  private static final int EQUAL_ROW_COUNT = 200_000;
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW pairs AS SELECT a.y, SUM(b.y) AS total FROM a"
          + " JOIN a other ON a.x = other.x LEFT JOIN b ON b.id = a.y + other.y GROUP BY 1;";

  private int stepCount;
  private final DataflowRunner runner =
      new DataflowRunner(
          SchemaDefinition.capture(PlanGenerator.TABLE_DDL + VIEW_DDL).compile(),
          new Stage.Sizes(32, 1 << 20, 1 << 20),
          1 << 20,
          1024,
          () -> {
            assertThat(++stepCount).as("the steps of all operators").isLessThan(10_000);
            return false;
          });

  @Test
  void tooManyPartsFailTheViewOnceWithoutBeingEmitted() throws IOException {
    runner.applySnapshot(List.of(new RowChange(0, List.of(1L, 1L, 1L, 1L), EQUAL_ROW_COUNT)));
    assertThat(runner.countErrors(0, ViewError.JOIN_BUDGET)).isZero();
    runner.maxPartWeight = 10;

    runner.applySnapshot(List.of(new RowChange(1, List.of(2L, 1L, 1L, 7L), 1)));
    assertThat(runner.countErrors(0, ViewError.JOIN_BUDGET)).isOne();

    runner.restartStages();
    runner.applySnapshot(List.of(new RowChange(1, List.of(2L, 1L, 1L, 7L), -1)));
    assertThat(runner.countErrors(0, ViewError.JOIN_BUDGET)).isOne();
  }

  @Test
  void fewPartsGiveTheExactSum() throws IOException {
    runner.maxPartWeight = 999_999_999;

    runner.applySnapshot(List.of(new RowChange(0, List.of(1L, 1L, 1L, 1L), EQUAL_ROW_COUNT)));
    runner.applySnapshot(List.of(new RowChange(1, List.of(2L, 1L, 1L, 7L), 1)));

    assertThat(runner.countErrors(0, ViewError.JOIN_BUDGET)).isZero();
    assertThat(runner.getResult(0).cells().get(List.of(1L)))
        .contains(BigInteger.valueOf(7L * EQUAL_ROW_COUNT * EQUAL_ROW_COUNT));
  }
}
