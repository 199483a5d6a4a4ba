package io.snaproll.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.CheckConstraint;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import io.snaproll.tool.verify.Recompute;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableChangeTest {
  private static final String SOURCE_DDL =
      "CREATE SOURCE shop FROM POSTGRES CONNECTION db FOR TABLES (t);";

  private final SchemaLog log =
      new SchemaLog(
          """
          CREATE TABLE t (id INT PRIMARY KEY, v BIGINT NOT NULL, note VARCHAR(2),
            cents INT DEFAULT 7 NOT NULL CHECK (cents >= 0), CHECK (cents < 1000),
            CHECK (id <> cents), CONSTRAINT Named CHECK (note <> 'x')) WITH (version_column = 'v');
          CREATE MATERIALIZED VIEW sums AS SELECT id, SUM(cents) AS total FROM t GROUP BY 1;
          CREATE MATERIALIZED VIEW best AS SELECT id, MAX(total) AS m FROM sums GROUP BY 1;
          """);

  @Test
  void namesAndDropsConstraintsAsPostgresDoes() throws IOException {
    assertThat(listChecks())
        .containsExactly(
            "t_cents_check VALID", "t_cents_check1 VALID", "t_check VALID", "named VALID");
    assertThatThrownBy(() -> parseJson("'cents':-1")).hasMessageContaining("cents >= 0");

    log.changeSchema(
        "ALTER TABLE t DROP CONSTRAINT t_cents_check, DROP CONSTRAINT IF EXISTS absent, DROP note,"
            + " DROP CONSTRAINT t_cents_not_null");
    assertThat(listChecks()).containsExactly("t_cents_check1 VALID", "t_check VALID");
    assertThat(parseJson("'cents':-1")).isEqualTo("1,1,-1");
    assertThat(getTable().listVisibleColumns().getLast().nullable()).isTrue();
  }

  @Test
  void shortensALongGeneratedName() {
    String tableName = "t".repeat(40);
    log.changeSchema(
        "CREATE TABLE %s (%s INT PRIMARY KEY CHECK (%2$s > 0), v INT NOT NULL) WITH (version_column = 'v')"
            .formatted(tableName, "c".repeat(40)));
    assertThat(log.getSchema().findTable(tableName).orElseThrow().listCheckConstraints())
        .extracting(CheckConstraint::name)
        .containsExactly("t".repeat(28) + "_" + "c".repeat(28) + "_check");
  }

  @Test
  void keepsTheCheckOfAnAddedColumn() throws IOException {
    log.changeSchema("ALTER TABLE t ADD COLUMN c BIGINT CHECK (c > 0)");
    log.finishBackfills();
    assertThat(listChecks()).endsWith("t_c_check VALID");
  }

  @Test
  void validatesAnAddedCheckAndDropsItIfARowFails() throws IOException {
    log.changeSchema("ALTER TABLE t ADD CHECK (id > 0), ADD CHECK (v > 0) NOT VALID");
    assertThat(listChecks()).endsWith("t_id_check ADDING", "t_v_check NOT_VALID");
    assertThat(log.getSchema().namedViews()).hasToString("[sums, best]");
    assertThat(Recompute.checkViews(log.getSchema())).isEmpty();
    log.finishBackfills();
    assertThat(listChecks()).endsWith("t_id_check VALID", "t_v_check NOT_VALID");
    assertThat(log.getSchema().views()).hasSize(2);

    log.changeSchema("ALTER TABLE t ADD CHECK (id > 5), VALIDATE CONSTRAINT t_v_check");
    assertThat(listChecks()).endsWith("t_v_check VALIDATING", "t_id_check1 ADDING");
    log.applyCommand(new Command.ReportBackfill(3, 0, "fails"));
    assertThat(listChecks()).endsWith("t_id_check VALID", "t_v_check NOT_VALID");
  }

  @Test
  void givesOnlyAnOmittedColumnItsDefault() throws IOException {
    log.changeSchema("ALTER TABLE t ALTER note SET DEFAULT 'é', ADD due DATE DEFAULT '2027-01-05'");
    assertThat(parseJson("'note':null")).isEqualTo("1,1,null,7,2027-01-05");
    assertThat(parseJson("'_deleted':true")).isEqualTo("1,1,null,null,null");
    assertThat(parseEvent("id,v,due\n1,1,\n", EventFormat.CSV)).isEqualTo("1,1,é,7,null");
    log.changeSchema("ALTER TABLE t ALTER cents DROP DEFAULT");
    assertThatThrownBy(() -> parseJson("'note':null")).hasMessageContaining("cents is NOT NULL");
  }

  @Test
  void keepsTheFormerTypeAndNotNullUntilTheViewsAreReplaced() throws IOException {
    log.changeSchema(
        "ALTER TABLE t DROP CONSTRAINT t_cents_check1, ALTER cents TYPE BIGINT,"
            + " ALTER cents DROP NOT NULL, ALTER note TYPE VARCHAR(3)");
    assertThat(parseJson("'note':'abc'")).isEqualTo("1,1,abc,7");
    assertThatThrownBy(() -> parseJson("'cents':null")).hasMessageContaining("view sums needs");
    assertThatThrownBy(() -> parseJson("'cents':5000000000")).hasMessageContaining("former type");

    log.finishBackfills();
    assertThat(log.getSchema().views()).hasToString("[sums, best]");
    assertThat(log.getView("sums").measures().getFirst().nonNullCountIndex()).isPositive();
    assertThat(parseJson("'cents':null")).isEqualTo("1,1,null,null");
    assertThat(parseJson("'cents':5000000000")).isEqualTo("1,1,null,5000000000");
  }

  @Test
  void viewKeepsItsColumnsThroughASwapOfTheirNames() throws IOException {
    log.changeSchema(
        "ALTER TABLE t RENAME id TO x; ALTER TABLE t RENAME cents TO id; ALTER TABLE t RENAME"
            + " COLUMN x TO cents");
    assertThat(log.catalog.getVersions().listActiveBackfills()).isEmpty();
    log.changeSchema("ALTER TABLE t ALTER cents TYPE BIGINT");
    log.finishBackfills();
    assertThat(log.getView("sums").dimensions())
        .extracting(column -> column.name() + " " + column.type())
        .containsExactly("id BIGINT");
    assertThat(Recompute.checkViews(log.getSchema())).isEmpty();
  }

  /** Without the column, each name resolves to another one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a, COUNT(c) AS n FROM u AS x(a, b, c) GROUP BY 1",
        "SELECT a, MAX(b) AS n FROM (SELECT * FROM u) x(a, b, c) WHERE c IS NOT NULL GROUP BY 1",
        "WITH x(a, b, c) AS (SELECT * FROM u) SELECT a, AVG(b) AS m, COUNT(c) AS n FROM x GROUP BY"
            + " 1",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.id = t.id AND cents IS NOT NULL)",
        "SELECT id FROM t WHERE id NOT IN (SELECT c FROM u AS x(a, b, c))"
      })
  void replacesAViewThatReliesOnlyOnAColumnsNotNull(String query) {
    log.changeSchema(
        "CREATE TABLE u (id INT PRIMARY KEY, v INT NOT NULL, cents INT NOT NULL, fee INT NOT NULL)"
            + " WITH (version_column = 'v'); CREATE VIEW reliant AS "
            + query);
    log.finishBackfills();
    refusesByName("ALTER TABLE u DROP cents", "the views [reliant] read it");

    log.changeSchema("ALTER TABLE u ALTER cents DROP NOT NULL, DROP fee");
    log.finishBackfills();

    assertThat(log.getView("reliant").readsColumn(1, 2)).isTrue();
  }

  @Test
  void dropOfAColumnSparesAViewThatOnlySharesAnArrangementWithItsReader() {
    log.changeSchema(
        """
        CREATE TABLE u (id INT PRIMARY KEY, v INT NOT NULL, fee INT NOT NULL, tip INT, tax INT)
          WITH (version_column = 'v');
        CREATE VIEW fees AS SELECT note, SUM(fee) AS n FROM t JOIN u USING (id) GROUP BY 1;
        CREATE VIEW tips AS SELECT note, SUM(tip) AS n FROM t JOIN u USING (id) GROUP BY 1;
        CREATE VIEW taxes AS SELECT note, SUM(tax) AS n FROM t JOIN u USING (id) GROUP BY 1
        """);
    log.finishBackfills();
    assertThat(log.getView("taxes").readsColumn(1, 2)).isTrue();
    refusesByName("ALTER TABLE u DROP tip", "the views [tips] read it");

    log.changeSchema("ALTER TABLE u DROP tip CASCADE");
    refusesByName("ALTER TABLE u DROP fee CASCADE", "the views [taxes] share");
    log.changeSchema("REFRESH MATERIALIZED VIEW taxes");
    log.finishBackfills();
    log.changeSchema("ALTER TABLE u DROP fee CASCADE");

    assertThat(log.getSchema().views()).hasToString("[sums, best, taxes]");
  }

  @Test
  void hidesADroppedColumnAndGivesItsNameToANewOne() throws IOException {
    log.changeSchema("ALTER TABLE t DROP COLUMN note");
    assertThatThrownBy(() -> parseJson("'note':'a'")).hasMessageContaining("is unknown");
    assertThatThrownBy(() -> parseJson("'_dropped_2':'a'")).hasMessageContaining("is unknown");
    log.changeSchema(
        "ALTER TABLE t ADD note INT, ADD IF NOT EXISTS note TEXT, DROP IF EXISTS absent;"
            + " CREATE MATERIALIZED VIEW everything AS SELECT * FROM t AS u(a, b, c)");
    assertThat(parseEvent("note,id,v\n3,1,1\n", EventFormat.CSV)).isEqualTo("1,1,7,3");
    assertThat(log.getView("everything").dimensions())
        .extracting(Column::name)
        .containsExactly("a", "b", "c", "note");
    assertThat(getTable().listIndexesEverNamed("note")).containsExactly(2, 4);
    assertThat(Recompute.checkViews(log.getSchema())).isEmpty();
  }

  @Test
  void refreshAfterAFailedReplacementGivesDependantsTheNewColumn() {
    log.changeSchema("CREATE VIEW sizes AS SELECT id, cents FROM t");
    log.finishBackfills();
    int replacementId = log.getSchema().nextViewId();
    log.changeSchema("ALTER TABLE t ALTER cents DROP NOT NULL");
    log.applyCommand(new Command.ReportBackfill(replacementId, 0, "fails"));
    log.changeSchema("CREATE VIEW late AS SELECT id, cents FROM sizes");
    log.finishBackfills();
    assertThat(log.getView("late").dimensions().getLast().nullable()).isFalse();

    log.changeSchema("REFRESH MATERIALIZED VIEW sizes");
    log.finishBackfills();

    assertThat(log.getView("late").dimensions().getLast().nullable()).isTrue();
  }

  @Test
  void currentRowsFollowTheirTable() throws IOException {
    log.changeSchema(
        "ALTER TABLE t ADD at_time DATE, ADD fee INT NOT NULL DEFAULT 1;"
            + " ALTER TABLE t SET (time_column = 'at_time', sort_columns = 'id')");
    log.finishBackfills();
    refusesByName("ALTER TABLE t DROP at_time", "are ordered by it");
    refusesByName("ALTER TABLE t ALTER fee DROP NOT NULL, DROP fee", "as a change of its own");
    log.changeSchema("ALTER TABLE t ALTER fee DROP NOT NULL, DROP note, RENAME v TO revision");
    assertThatThrownBy(() -> parseEvent("id,revision,fee\n1,1,\n", EventFormat.CSV))
        .hasMessageContaining("needs the former NOT NULL");
    log.finishBackfills();
    log.changeSchema("ALTER TABLE t DROP fee");
    log.finishBackfills();
    assertThat(log.getView("t").dimensions())
        .extracting(Column::name)
        .containsExactly("id", "revision", "cents", "at_time");
    assertThat(Recompute.checkViews(log.getSchema())).isEmpty();
    log.changeSchema("DROP MATERIALIZED VIEW best, sums; DROP TABLE t");
    assertThat(log.getSchema().views()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fee", "charge"})
  void refreshAfterAFailedReplacementGivesCurrentRowsTheNewColumns(String newName)
      throws IOException {
    log.changeSchema(
        "ALTER TABLE t ADD sold DATE, ADD fee INT NOT NULL DEFAULT 1,"
            + " SET (time_column = 'sold', sort_columns = 'id')");
    log.finishBackfills();
    int replacementId = log.getSchema().nextViewId();
    log.changeSchema(
        "ALTER TABLE t ALTER fee TYPE BIGINT, ALTER fee DROP NOT NULL, RENAME fee TO " + newName);
    log.applyCommand(new Command.ReportBackfill(replacementId, 0, "fails"));
    assertThat(log.getView("t").dimensions())
        .endsWith(new Column("fee", ColumnType.INTEGER, false));

    log.changeSchema("REFRESH MATERIALIZED VIEW t");
    log.finishBackfills();

    assertThat(log.getView("t").dimensions())
        .endsWith(new Column(newName, ColumnType.BIGINT, true));
    assertThat(Recompute.checkViews(log.getSchema())).isEmpty();
  }

  /** An erasure is refused for any other view that reads its column. */
  @Test
  void countsARetiredViewAmongTheCurrentRows() {
    log.changeSchema(
        "ALTER TABLE t ADD sold DATE; ALTER TABLE t SET (time_column = 'sold', sort_columns ="
            + " 'id')");
    log.finishBackfills();
    int retiredId = log.getView("t").id();

    log.changeSchema("REFRESH MATERIALIZED VIEW t");
    log.finishBackfills();

    assertThat(log.getSchema().findView(retiredId)).isPresent();
    assertThat(log.getSchema().listRowViewIds(getTable().id()))
        .contains(retiredId, log.getView("t").id());
  }

  @Test
  void erasesAColumnThatWasNotNullToAValueThatItsEarlierSchemaCanHold() {
    log.changeSchema("ALTER TABLE t ALTER cents DROP NOT NULL");
    RowBatch rows = RowText.parseKey(getTable(), List.of("1"));
    rows.setLong(3, 0, 5);
    new Erasure(0, List.of(3), List.of(List.of("1"))).createMask(getTable()).eraseRow(rows, 0);
    assertThat(RowText.formatValue(rows, 3, 0)).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE t DROP cents                      | the views [sums, best] read it
          ALTER TABLE t DROP id CASCADE                 | in the PRIMARY KEY
          ALTER TABLE t ALTER v DROP NOT NULL           | is the version_column
          ALTER TABLE t ALTER v TYPE INT                | can only be widened
          ALTER TABLE t ALTER note TYPE VARCHAR(1)      | can only be widened
          ALTER TABLE t ALTER note TYPE CHAR(9)         | can only be widened
          ALTER TABLE t ALTER cents TYPE DECIMAL(18,2)  | can only be widened
          ALTER TABLE t ALTER note SET NOT NULL         | use ADD CHECK (note IS NOT NULL)
          ALTER TABLE t ALTER note SET DEFAULT 'abc'    | longer than its 2 characters
          ALTER TABLE t ALTER cents SET DEFAULT 1.5     | must be a constant of type INTEGER
          ALTER TABLE t ALTER cents SET DEFAULT id      | must be a constant of type INTEGER
          ALTER TABLE t ADD t TIMESTAMPTZ DEFAULT now()  | now
          ALTER TABLE t RENAME note TO CENTS            | used twice
          ALTER TABLE t RENAME TO u                     | unsupported SQL at 'RENAME TO u'
          ALTER TABLE t ADD CONSTRAINT named CHECK (v > 0) | already exists
          ALTER TABLE t DROP CONSTRAINT absent          | its CHECKs are [t_cents_check,
          ALTER TABLE t DROP CONSTRAINT t_pkey          | PRIMARY KEY of table t cannot be changed
          DROP TABLE t                                  | the views [sums, best] read it
          SOURCE DROP TABLE t CASCADE                   | source shop writes it
          SOURCE ALTER TABLE t RENAME note TO memo      | follows source shop
          SOURCE ALTER TABLE t ADD n INT DEFAULT 1      | follows source shop
          """)
  void refusesByName(String ddl, String expectedMessage) {
    assertThatThrownBy(() -> log.changeSchema(ddl.replace("SOURCE ", SOURCE_DDL)))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesEventsThatWereParsedBeforeTheirMeaningChanged() {
    log.changeSchema("ALTER TABLE t ADD memo TEXT");
    assertThat(commitEvents(0, List.of())).isInstanceOf(Outcome.EventsCommitted.class);
    log.changeSchema("ALTER TABLE t RENAME memo TO remark");
    assertThat(commitEvents(1, List.of())).isInstanceOf(Outcome.Refused.class);
    assertThat(commitEvents(2, List.of())).isInstanceOf(Outcome.EventsCommitted.class);
  }

  @Test
  void newTableOfADroppedNameHasANewIdAndNoKafkaPosition() {
    var _ = commitEvents(0, List.of(new CursorUpdate("kafka/t/topic/0", null, "5")));
    log.changeSchema(
        "DROP TABLE IF EXISTS absent, t CASCADE;"
            + " CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v')");
    assertThat(getTable().id()).isEqualTo(1);
    assertThat(log.getSchema().views()).isEmpty();
    assertThat(log.getState().findCursorPositions("kafka/")).isEmpty();
    assertThat(commitEvents(0, List.of())).isInstanceOf(Outcome.Refused.class);
  }

  private Outcome commitEvents(int schemaVersion, List<CursorUpdate> cursorUpdates) {
    EventFile file = new EventFile(0, "data/t/small/0000000000000000-0.parquet", 1, 1, 0, 4);
    return log.applyCommand(
        new Command.CommitEvents(List.of(file), 1, List.of(), cursorUpdates, schemaVersion));
  }

  private Table getTable() {
    return log.getSchema().findTable("t").orElseThrow();
  }

  private List<String> listChecks() {
    return getTable().listCheckConstraints().stream()
        .map(check -> check.name() + " " + check.state())
        .toList();
  }

  private String parseJson(String fields) throws IOException {
    return parseEvent(
        ("{'id':1,'v':1," + fields + "}\n").replace('\'', '"'), EventFormat.JSON_LINES);
  }

  private String parseEvent(String body, EventFormat format) throws IOException {
    RowBatch rows =
        new EventParser(log.getSchema(), WorkLimits.NONE)
            .parse(new ByteArrayInputStream(body.getBytes(UTF_8)), format, getTable())
            .getFirst();
    return getTable().listVisibleColumnIndexes().stream()
        .map(index -> String.valueOf(RowText.formatValue(rows, index, 0)))
        .collect(Collectors.joining(","));
  }
}
