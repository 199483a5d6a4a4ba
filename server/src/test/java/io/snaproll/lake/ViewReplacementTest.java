package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.Grant;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import io.snaproll.tool.verify.Recompute;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewReplacementTest {
  private static final String REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW ";
  private static final String NEW_PARENT =
      REPLACE
          + "parent AS SELECT seller_id, day, SUM(cents) AS total FROM t WHERE cents > 0"
          + " GROUP BY 1, 2;";

  private final SchemaLog log =
      new SchemaLog(
          """
          CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL, seller_id INT NOT NULL,
            day INT NOT NULL, cents INT NOT NULL) WITH (version_column = 'v');
          CREATE MATERIALIZED VIEW parent AS
            SELECT seller_id, day, SUM(cents) AS total FROM t GROUP BY 1, 2;
          CREATE MATERIALIZED VIEW child AS
            SELECT seller_id, MAX(total) AS best FROM parent GROUP BY 1;
          CREATE MATERIALIZED VIEW other AS SELECT day, COUNT(*) AS n FROM t GROUP BY 1;
          GRANT SELECT ON parent TO seller;
          """);

  @Test
  void switchesAViewAndItsDependantAtOneSnapshotAndKeepsTheGrant() throws IOException {
    log.changeSchema(NEW_PARENT);
    assertThat(listIds(log.getSchema().views())).containsExactly(0, 1, 2, 3, 4);
    log.finishBackfill(3);
    assertThat(listIds(log.getSchema().namedViews())).containsExactly(0, 1, 2);
    long lastOldId = log.getSnapshotId();

    log.finishBackfill(4);
    assertThat(listIds(log.getSchema().namedViews())).containsExactly(2, 3, 4);
    assertThat(log.getSchema().sellerViews()).containsExactly(log.getView("parent"));
    assertThat(log.catalog.getVersions().history().getFirstNamedSnapshotId(log.getView("parent")))
        .isEqualTo(lastOldId + 1);
    assertThat(log.getView("child").declaration().parents().getFirst().selectSql())
        .contains("cents > 0");
    assertThat(Recompute.checkViews(log.getSchema())).isEmpty();
    Schema held = log.catalog.findReadSchema(lastOldId, true);
    assertThat(listIds(held.namedViews())).containsExactly(0, 1, 2);
    assertThat(listIds(held.sellerViews())).containsExactly(0);
  }

  @Test
  void maintainsAReplacedViewUntilItsSnapshotsExpire() {
    long oldId = log.getSnapshotId();
    log.changeSchema("REFRESH MATERIALIZED VIEW parent");
    log.finishBackfills();
    log.changeSchema("REFRESH MATERIALIZED VIEW parent");
    log.finishBackfills();
    assertThat(listIds(log.getSchema().views())).containsExactly(0, 1, 2, 3, 4);
    assertThat(listIds(log.catalog.findReadSchema(oldId, false).sellerViews())).containsExactly(0);
    log.changeSchema("REVOKE SELECT ON parent FROM seller");
    assertThat(log.catalog.findReadSchema(oldId, false).sellerViews()).isEmpty();

    log.expireSnapshots();
    int version = log.getSchema().version();
    log.expireSnapshots();

    assertThat(listIds(log.getSchema().views())).containsExactly(1, 2, 4);
    assertThat(log.getSchema().version()).isEqualTo(version);
  }

  @Test
  void dropsAReplacedViewAtAChangeOfAColumnsType() {
    log.changeSchema("REFRESH MATERIALIZED VIEW other");
    log.finishBackfills();
    log.changeSchema("ALTER TABLE t ADD COLUMN note INT");
    assertThat(log.getSchema().isRetired(2)).isTrue();
    log.changeSchema("ALTER TABLE t ALTER note TYPE BIGINT");

    assertThat(listIds(log.getSchema().views())).containsExactly(0, 1, 3);
  }

  @Test
  void keepsAllOldViewsIfOneReplacementFails() {
    log.changeSchema(NEW_PARENT);
    log.finishBackfill(3);
    log.applyCommand(new Command.ReportBackfill(4, 0, "overflow"));

    assertThat(listIds(log.getSchema().views())).containsExactly(0, 1, 2);
    assertThat(log.catalog.getVersions().history().backfills().values())
        .extracting(Backfill::failure)
        .containsExactly("the backfill of child in the same change failed", "overflow");
  }

  @Test
  void refusesADefinitionThatBreaksAGrantOrADependant() {
    assertRefused(
        REPLACE + "parent AS SELECT day, SUM(cents) AS total FROM t GROUP BY 1",
        "view parent is granted to sellers by its dimension seller_id");
    assertRefused(
        REPLACE
            + "parent AS SELECT a.seller_id, SUM(b.cents) AS total FROM t a JOIN t b USING (day)"
            + " GROUP BY 1",
        "reach the groups of several sellers");
    assertRefused(NEW_PARENT.replace("total", "net"), "would break the dependent view child");
    assertRefused(
        REPLACE + "parent AS SELECT seller_id, SUM(best) AS total FROM child GROUP BY 1",
        "depend on itself");
    assertRefused(REPLACE + "t AS SELECT day, COUNT(*) AS n FROM t GROUP BY 1", "used twice");
  }

  @Test
  void takesADependantsOwnReplacementInEitherOrder() {
    String child =
        REPLACE + "child AS SELECT seller_id, MIN(total) AS worst FROM parent GROUP BY 1;";
    for (String ddl : List.of(child + NEW_PARENT, (NEW_PARENT + child).replace("total", "net"))) {
      log.changeSchema(ddl);
      assertThat(log.getSchema().views()).hasSize(5);
      log.finishBackfills();
      log.expireSnapshots();
      assertThat(log.getView("child").measures().getFirst().name()).isEqualTo("worst");
      assertThat(log.getView("child").declaration().parents().getFirst().selectSql())
          .isEqualTo(log.getView("parent").selectSql());
    }
  }

  @Test
  void supersedesAReplacementOnlyTogetherWithItsParent() {
    log.changeSchema(NEW_PARENT);
    assertRefused(
        REPLACE + "child AS SELECT day, COUNT(*) AS n FROM t GROUP BY 1",
        "view parent is being replaced");
    assertRefused(
        "CREATE MATERIALIZED VIEW late AS SELECT day, MAX(total) AS m FROM parent GROUP BY 1",
        "view parent is being replaced");
    assertRefused("REFRESH MATERIALIZED VIEW child", "view child is being replaced");

    log.changeSchema(NEW_PARENT.replace("> 0", "> 1"));
    assertThat(listIds(log.getSchema().views())).containsExactly(0, 1, 2, 5, 6);
    log.finishBackfills();
    assertThat(listIds(log.getSchema().namedViews())).containsExactly(2, 5, 6);
  }

  @Test
  void appliesARevokeARenameAndADropToTheReplacementToo() {
    log.changeSchema(NEW_PARENT + "REFRESH MATERIALIZED VIEW other");
    log.changeSchema(
        "REVOKE SELECT ON parent FROM seller; ALTER MATERIALIZED VIEW parent RENAME TO renamed;"
            + " DROP MATERIALIZED VIEW other");
    log.finishBackfills();

    assertThat(log.getSchema().namedViews()).hasToString("[renamed, child]");
    assertThat(log.getView("renamed").id()).isEqualTo(3);
    assertThat(log.getSchema().sellerViews()).isEmpty();
    assertThat(log.catalog.findReadSchema(1, true).sellerViews()).isEmpty();
  }

  @Test
  void grantsNoMoreOfTheOldDefinitionInTheChangeThatReplacesIt() {
    log.changeSchema(
        REPLACE
            + "other AS SELECT day, COUNT(*) AS n FROM t WHERE cents = 0 GROUP BY 1;"
            + " GRANT SELECT ON other TO seller WITH ALL ROWS");
    assertThat(log.getSchema().getGrant(log.getView("other"))).isEqualTo(Grant.NONE);
    log.finishBackfills();
    assertThat(log.getSchema().getGrant(log.getView("other"))).isEqualTo(Grant.ALL_ROWS);
    assertThat(log.catalog.findReadSchema(1, true).sellerViews()).hasToString("[parent]");
  }

  @Test
  void refreshKeepsTheDependants() {
    log.changeSchema("REFRESH MATERIALIZED VIEW CONCURRENTLY parent");
    log.finishBackfills();
    assertThat(listIds(log.getSchema().namedViews())).containsExactly(1, 2, 3);
    assertRefused("DROP MATERIALIZED VIEW parent", "the views [child] read it");
  }

  @Test
  void renameKeepsTheIdTheGrantTheDependantsAndTheNamesOfEarlierSnapshots() throws IOException {
    log.changeSchema("ALTER MATERIALIZED VIEW parent RENAME TO daily");
    assertThat(listIds(log.getSchema().sellerViews())).containsExactly(0);
    assertThat(log.catalog.getVersions().listActiveBackfills()).isEmpty();
    assertThat(log.catalog.findReadSchema(1, false).sellerViews()).hasToString("[parent]");
    assertRefused("ALTER MATERIALIZED VIEW daily RENAME TO other", "used twice");
    assertRefused("DROP MATERIALIZED VIEW daily", "the views [child] read it");

    log.changeSchema(NEW_PARENT.replace("parent", "daily"));
    log.finishBackfills();
    assertThat(log.getView("child").declaration().parents().getFirst().selectSql())
        .contains("cents > 0");
    assertThat(Recompute.checkViews(log.getSchema())).isEmpty();
  }

  @Test
  void failureDropsAViewThatWasRenamedDuringItsBackfill() {
    log.changeSchema("CREATE MATERIALIZED VIEW a AS SELECT day, SUM(v) AS n FROM t GROUP BY 1");
    log.changeSchema(
        "ALTER MATERIALIZED VIEW a RENAME TO b; ALTER MATERIALIZED VIEW other RENAME TO a");
    log.applyCommand(new Command.ReportBackfill(3, 0, "overflow"));
    assertThat(listIds(log.getSchema().views())).containsExactly(0, 1, 2);
  }

  @Test
  void skipsWhatExistsOrIsMissingAndCascades() {
    log.changeSchema(
        """
        CREATE MATERIALIZED VIEW IF NOT EXISTS other AS SELECT v, COUNT(*) AS n FROM t GROUP BY 1;
        CREATE TABLE IF NOT EXISTS t (k INT PRIMARY KEY, w INT NOT NULL) WITH (version_column = 'w');
        ALTER MATERIALIZED VIEW IF EXISTS absent RENAME TO present;
        DROP MATERIALIZED VIEW IF EXISTS absent, parent CASCADE
        """);
    assertThat(listIds(log.getSchema().views())).containsExactly(2);
    assertThat(log.getSchema().tables()).hasSize(1);
  }

  private void assertRefused(String ddl, String expectedMessage) {
    assertThatThrownBy(() -> log.changeSchema(ddl)).hasMessageContaining(expectedMessage);
  }

  private static List<Integer> listIds(List<View> views) {
    return views.stream().map(View::id).toList();
  }
}
