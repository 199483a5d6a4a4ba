package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The lake has one key bucket, and so one operator bucket for each stage. */
class BackfillConfirmationTest {
  private static final int FIRST_OPERATOR_ID = BucketLayout.MAX_BUCKET_COUNT;
  private static final int STAGE_COUNT = 2;

  private final SchemaLog log =
      new SchemaLog(
          """
          CREATE TABLE visits (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, page BIGINT NOT NULL)
            WITH (version_column = 'version');
          CREATE MATERIALIZED VIEW pairs AS
          SELECT page, MAX(a.id + b.id) AS id FROM visits a JOIN visits b USING (page) GROUP BY 1;
          CREATE MATERIALIZED VIEW counts AS SELECT page, COUNT(*) AS n FROM visits GROUP BY 1;
          """);

  @Test
  void replacementSwitchesAfterEveryBucketOfEveryStageHasConfirmed() {
    log.changeSchema("REFRESH MATERIALIZED VIEW pairs");

    confirmView(2, 0, FIRST_OPERATOR_ID + 1, FIRST_OPERATOR_ID + 1);
    assertThat(log.getView("pairs").id()).isZero();

    confirmView(2, FIRST_OPERATOR_ID);
    assertThat(log.getView("pairs").id()).isEqualTo(2);
  }

  @Test
  void replacementThatFailsWhileItAwaitsAnotherDoesNotSwitch() {
    log.changeSchema("REFRESH MATERIALIZED VIEW pairs; REFRESH MATERIALIZED VIEW counts");
    confirmView(2, 0, FIRST_OPERATOR_ID, FIRST_OPERATOR_ID + 1);

    log.applyCommand(new Command.ReportBackfill(2, FIRST_OPERATOR_ID, OperatorReport.JOIN_FAILURE));
    log.finishBackfill(3);

    assertThat(log.getSchema().views()).map(view -> view.id()).containsExactly(0, 1);
  }

  @Test
  void level4CountsOnlyTheKeyBuckets() {
    log.applyCommand(new Command.SetRules(LogRules.CURRENT.withFeatureLevel(4)));
    log.changeSchema("REFRESH MATERIALIZED VIEW pairs");

    confirmView(2, 0);

    assertThat(log.getView("pairs").id()).isEqualTo(2);
  }

  private void confirmView(int viewId, int... bucketIds) {
    for (int bucketId : bucketIds) {
      log.applyCommand(new Command.ReportBackfill(viewId, bucketId, null, STAGE_COUNT));
    }
  }
}
