package io.snaproll.lake;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.Json;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class SchemaChangesTest {
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW counts AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1";
  private static final LakeConfig CONFIG =
      new LakeConfig(
          "lake",
          0,
          SchemaDefinition.capture(
              "CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v')"),
          1,
          1,
          2,
          1_000,
          1_000,
          "UTC",
          0);

  private final SchemaCatalog catalog = new SchemaCatalog(CONFIG.schema().compile());
  private final LakeState state = new LakeState(CONFIG, catalog, Manifest.createInitial(CONFIG));
  private final Command createView =
      Command.ChangeSchema.create(
          CONFIG.schema().compile(), new SchemaDefinition(VIEW_DDL, Map.of()), 2);
  private long nextProposalId;

  @Test
  void appliesARepeatedChangeOnceAndRefusesAnotherOfTheSameBase() {
    apply(createView);
    apply(
        Command.ChangeSchema.create(
            catalog.getVersions().getLatest(),
            new SchemaDefinition("DROP MATERIALIZED VIEW counts", Map.of()),
            1));
    assertThat(apply(createView)).isEqualTo(new Outcome.Applied());
    assertThat(
            apply(
                Command.ChangeSchema.create(
                    CONFIG.schema().compile(), new SchemaDefinition(VIEW_DDL + ";", Map.of()), 1)))
        .isEqualTo(
            new Outcome.Refused(
                ErrorCode.CONFLICT, "base_version=0 is not the schema's version, which is 2"));
    assertThat(catalog.getVersions().getLatest().version()).isEqualTo(2);
    assertThat(catalog.getVersions().getLatest().views()).isEmpty();
  }

  @Test
  void refusesEventsOfAnOlderSchemaAfterTheLastStep() {
    apply(createView);
    apply(new Command.AdvanceBackfill(0, 0), new Command.AdvanceBackfill(0, 1));
    apply(new Command.AdvanceBackfill(0, 0));
    assertThat(apply(createEvents(0))).isInstanceOf(Outcome.EventsCommitted.class);
    apply(new Command.AdvanceBackfill(0, 1));
    assertThat(apply(createEvents(0))).isInstanceOf(Outcome.Refused.class);
    assertThat(apply(createEvents(1))).isInstanceOf(Outcome.EventsCommitted.class);
  }

  @Test
  void makesAViewReadyOnceEveryBucketHasConfirmed() {
    apply(createView);
    apply(new Command.AdvanceBackfill(0, 0));
    apply(new Command.AdvanceBackfill(0, 1));
    apply(new Command.ReportBackfill(0, 1, null), new Command.ReportBackfill(0, 1, null));
    assertThat(catalog.getVersions().listReadyViews(catalog.getVersions().getLatest(), 4))
        .isEmpty();
    apply(new Command.ReportBackfill(0, 0, null));
    assertThat(catalog.getVersions().listReadyViews(catalog.getVersions().getLatest(), 4))
        .isEmpty();
    List<View> views = catalog.getVersions().listReadyViews(catalog.getVersions().getLatest(), 5);
    assertThat(views).hasSize(1);

    Manifest manifest =
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(state.toManifest()), Manifest.class);
    assertThat(new LakeState(CONFIG, catalog, manifest).toManifest().schemaHistory())
        .isEqualTo(catalog.getVersions().history());
    assertThat(catalog.getVersions().listReadyViews(catalog.getVersions().getLatest(), 5))
        .as("the same instances")
        .isEqualTo(views);
  }

  @Test
  void givesAllViewsOfAChangeEachStepOnce() {
    apply(createTwoViews(), new Command.SetRules(LogRules.CURRENT));
    apply(new Command.TakeBackfillStep(1, 0, 10), new Command.TakeBackfillStep(1, 10, 20));
    assertThat(state.getLatest().backfillStep())
        .isEqualTo(new BackfillStep(2, List.of(0, 1), 0, 10));
    apply(
        new Command.TakeBackfillStep(1, 0, 10),
        new Command.TakeBackfillStep(1, 10, 10),
        new Command.TakeBackfillStep(1, 10, Backfill.END_POSITION + 1),
        new Command.TakeBackfillStep(2, 10, 20),
        new Command.AdvanceBackfill(0, 0));
    assertThat(state.getLatest().backfillStep()).isNull();
    assertThat(apply(createEvents(0))).isInstanceOf(Outcome.EventsCommitted.class);

    apply(
        new Command.ReportBackfill(0, 0, "overflow"),
        new Command.TakeBackfillStep(1, 10, Backfill.END_POSITION));
    assertThat(state.getLatest().backfillStep())
        .isEqualTo(new BackfillStep(5, List.of(1), 10, Backfill.END_POSITION));
    assertThat(apply(createEvents(0))).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void continuesEachViewFromTheEndOfItsListedSteps() {
    apply(createTwoViews(), new Command.AdvanceBackfill(0, 0));
    apply(new Command.SetRules(LogRules.CURRENT));
    long middle = Backfill.PHASE_LENGTH / 2;

    apply(new Command.TakeBackfillStep(1, 0, 10));
    assertThat(state.getLatest().backfillStep()).isEqualTo(new BackfillStep(3, List.of(1), 0, 10));
    apply(new Command.TakeBackfillStep(1, middle, middle + 10));
    assertThat(state.getLatest().backfillStep())
        .isEqualTo(new BackfillStep(4, List.of(0), middle, middle + 10));
  }

  @Test
  void estimatesTheRemainingTimeFromTheStepsSoFar() {
    long quarter = Backfill.PHASE_LENGTH / 4;
    Backfill backfill =
        Backfill.create(0, "counts", 1, 1_000).addStep(1, new LogEntry(2, 0, 5_000, List.of()));
    assertThat(backfill.estimateRemainingMillis()).isNull();

    backfill = backfill.addStep(quarter, new LogEntry(9, 0, 65_000, List.of()));
    assertThat(backfill.estimateRemainingMillis()).isBetween(180_000L, 240_000L);
    assertThat(backfill.confirm(0, new BucketLayout(1, List.of()), 0, 10).estimateRemainingMillis())
        .isNull();
  }

  @Test
  void dropsAViewThatOverflows() {
    apply(createView);
    apply(new Command.ReportBackfill(0, 1, "overflow"), new Command.ReportBackfill(0, 0, "other"));
    assertThat(catalog.getVersions().getLatest().views()).isEmpty();
    assertThat(catalog.getVersions().history().backfills().values())
        .extracting(Backfill::failure)
        .containsExactly("overflow");
  }

  @Test
  void takesTheViewsFromTheCommandAndNotFromItsDdl() {
    ViewChanges views = new ViewChanges(Map.of(7, "recorded"), List.of());
    apply(new Command.ChangeSchema(0, new SchemaDefinition(VIEW_DDL, Map.of()), 1, views));
    apply(new Command.AdvanceBackfill(7, 0));

    assertThat(state.toManifest().schemaHistory().backfills().values())
        .singleElement()
        .matches(backfill -> backfill.viewName().equals("recorded") && backfill.hasAllSteps(2));
  }

  @Test
  void recoversTheViewsOfLevel1EntriesAndManifests() {
    String ddl =
        """
        -- it's; CREATE MATERIALIZED VIEW in_comment
        create/* ; */materialized view"First"AS SELECT id, COUNT(*) AS n FROM t
          WHERE 'a''; DROP MATERIALIZED VIEW first; --' <> '"' GROUP BY 1;
        %s; DROP MATERIALIZED VIEW "COUNTS"; %1$s
        """
            .formatted(VIEW_DDL);
    apply(new Command.ChangeSchema(0, new SchemaDefinition(ddl, Map.of()), 1, null));
    assertThat(state.toManifest().schemaHistory().backfills().values())
        .extracting(backfill -> backfill.viewId() + backfill.viewName())
        .containsExactly("0First", "2counts");
    assertThat(catalog.getVersions().getLatest().views())
        .extracting(view -> view.id() + view.name())
        .containsExactly("0First", "2counts");

    SchemaDefinition drop = new SchemaDefinition("DROP MATERIALIZED VIEW first", Map.of());
    apply(new Command.ChangeSchema(1, drop, 1, null), new Command.AdvanceBackfill(0, 0));
    SchemaHistory history = state.toManifest().schemaHistory();
    assertThat(history.droppedViewIds()).containsExactly(0);
    assertThat(history.backfills().values())
        .allMatch(backfill -> backfill.stepSnapshotIds().isEmpty());

    ObjectNode json = Json.MAPPER.valueToTree(state.toManifest());
    json.remove("rules");
    json.withObjectProperty("schema_history").remove("dropped_view_ids");
    Manifest level1 = Json.MAPPER.treeToValue(json, Manifest.class);
    assertThat(new LakeState(CONFIG, catalog, level1).toManifest().schemaHistory())
        .isEqualTo(history);
  }

  private static Command createTwoViews() {
    String ddl = VIEW_DDL + ";" + VIEW_DDL.replace("counts", "others");
    return Command.ChangeSchema.create(
        CONFIG.schema().compile(), new SchemaDefinition(ddl, Map.of()), 2);
  }

  private static Command createEvents(int schemaVersion) {
    return new Command.CommitEvents(List.of(), 1, List.of(), List.of(), schemaVersion);
  }

  /** Applies one entry, and returns the outcome of its last command. */
  private Outcome apply(Command... commands) {
    List<Proposal> proposals =
        Stream.of(commands).map(command -> new Proposal(nextProposalId++, 0, command)).toList();
    return requireNonNull(
        state
            .apply(new LogEntry(state.getLatest().id() + 1, 0, 0, proposals))
            .get(proposals.getLast().id()));
  }
}
