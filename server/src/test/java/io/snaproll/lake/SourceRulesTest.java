package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.Json;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each entry is applied to a state that was reloaded from its manifest. */
final class SourceRulesTest {
  private static final String SOURCE_ID = "shop@0";
  private static final long RETENTION_MILLIS = 1_000;
  private static final SchemaDefinition SCHEMA =
      SchemaDefinition.capture(
          """
          CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');
          CREATE SOURCE shop FROM POSTGRES CONNECTION db FOR TABLES (t)
          """);
  private static final LakeConfig CONFIG =
      new LakeConfig("lake", 0, SCHEMA, 2, 1, 2, RETENTION_MILLIS, 600_000, "UTC", 0);
  private static final Member OWNER = new Member("a", 1, "host", 1, List.of(Member.Role.INGEST));

  private final SchemaCatalog catalog = new SchemaCatalog(SCHEMA.compile());
  private LakeState state = new LakeState(CONFIG, catalog, Manifest.createInitial(CONFIG));

  @Test
  void refusesEveryWriterButTheOwnerAtTheCommittedPosition() {
    apply(new Command.UpdateSource(SOURCE_ID, new SourceStep.Acquire(0, OWNER)));

    assertThat(commit(null)).isInstanceOf(Outcome.Refused.class);
    assertThat(commit(createCommit(0, 0, "p"))).isInstanceOf(Outcome.Refused.class);
    assertThat(commit(createCommit(1, 0, "p"))).isInstanceOf(Outcome.EventsCommitted.class);
    assertThat(commit(createCommit(1, 0, "q"))).isInstanceOf(Outcome.Refused.class);
    assertThat(commit(createCommit(1, 0, null))).isInstanceOf(Outcome.Refused.class);
    assertThat(apply(new Command.UpdateSource(SOURCE_ID, new SourceStep.Stop(0, "stale"))))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(state.getLatest().totalRowCount()).isOne();
  }

  @Test
  void gapsStayBoundedAndMergingHidesNoTagAndRevealsNoPart() {
    List<Long> partIds = new ArrayList<>();
    List<Long> taggedIds = new ArrayList<>();
    for (int i = 0; i < 2 * SourceRules.MAX_GAP_COUNT; i++) {
      commit(createCommit(0, i, null));
      partIds.add(state.getLatest().id());
      commit(createCommit(0, i, "p"));
      if (i % 10 == 0) {
        taggedIds.add(state.getLatest().id());
        apply(new Command.CreateTag("tag" + i, null));
      }
    }

    Sources sources = state.getSources();
    assertThat(sources.gaps()).hasSize(SourceRules.MAX_GAP_COUNT);
    assertThat(partIds).allMatch(id -> sources.findTableGap(0, id) != null);
    assertThat(taggedIds).allMatch(id -> sources.findTableGap(0, id) == null);
    assertThat(sources.findTableGap(0, state.getLatest().id())).isNull();
  }

  @Test
  void erasedTableGetsNoNewSourceUntilItIsRewritten() {
    Schema base = catalog.getVersions().getLatest();
    apply(new Command.StartErasure(new Erasure(0, List.of(), List.of(List.of("1"))), 0));
    String ddl = "DROP SOURCE shop; CREATE SOURCE shop FROM MYSQL CONNECTION db FOR TABLES (t)";

    assertThat(apply(Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1)))
        .asString()
        .contains("erasure 1 is running");
  }

  /** A replacement waits for the end of a gap, and the copy may need the replacement's type. */
  @Test
  void onlyAnAddedColumnOpensAGap() {
    commit(createCommit(0, 0, "p"));
    changeSchema("ALTER TABLE t ADD amount INT");
    assertThat(state.getSources().gaps()).anyMatch(gap -> !gap.hasEnded());
    commit(createCommit(getEpoch(), 1, "q"));

    changeSchema("ALTER TABLE t ALTER amount TYPE BIGINT");

    assertThat(state.getSources().states().getFirst().phase()).isEqualTo(SourceState.Phase.COPYING);
    assertThat(state.getSources().gaps()).allMatch(SourceGap::hasEnded);
  }

  /** Otherwise each resync stops again at the value that needs the new type. */
  @Test
  void stoppedCopyOfAnAddedColumnDoesNotDelayAWiderType() {
    backfillDuringCopy("ALTER TABLE t ADD note TEXT, ALTER amount TYPE BIGINT");
    assertThat(catalog.getVersions().history().replacedIdsById()).hasSize(1);
    stopSource();
    assertThat(catalog.getVersions().history().replacedIdsById()).isEmpty();
    assertThat(state.getSources().gaps()).anyMatch(gap -> !gap.hasEnded());
  }

  @Test
  void viewStaysReadableWhileAStoppedSourceDoesNotNeedItsReplacement() {
    backfillDuringCopy("ALTER TABLE t ADD note TEXT; REFRESH MATERIALIZED VIEW totals");
    stopSource();
    assertThat(catalog.getVersions().history().replacedIdsById()).hasSize(1);
  }

  private void stopSource() {
    apply(new Command.UpdateSource(SOURCE_ID, new SourceStep.Stop(getEpoch(), "out of range")));
    apply(new Command.UpdateSource(SOURCE_ID, new SourceStep.FinishCleanup(getEpoch())));
  }

  private void backfillDuringCopy(String ddl) {
    apply(new Command.SetRules(LogRules.CURRENT));
    changeSchema("ALTER TABLE t ADD amount INT");
    changeSchema("CREATE VIEW totals AS SELECT id, SUM(amount) AS total FROM t GROUP BY 1");
    commit(createCommit(getEpoch(), 0, "p"));
    assertThat(state.getSources().gaps()).allMatch(SourceGap::hasEnded);
    changeSchema(ddl);

    for (Backfill backfill : catalog.getVersions().listActiveBackfills()) {
      for (int bucketId = 0; bucketId < CONFIG.bucketCount(); bucketId++) {
        apply(new Command.ReportBackfill(backfill.viewId(), bucketId, null));
      }
    }

    assertThat(catalog.getVersions().listActiveBackfills()).isEmpty();
  }

  private long getEpoch() {
    return state.getSources().states().getFirst().claim().epoch();
  }

  private void changeSchema(String ddl) {
    Schema base = catalog.getVersions().getLatest();
    assertThat(apply(Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1)))
        .isEqualTo(new Outcome.Applied());
  }

  private static SourceCommit createCommit(
      long epoch, long commitCount, @Nullable String position) {
    return new SourceCommit(SOURCE_ID, epoch, commitCount, 1, position, null, 0, 0);
  }

  private Outcome commit(@Nullable SourceCommit source) {
    List<EventFile> files = List.of(new EventFile(0, "data/t/small/file", 1, 1, 0, 2));
    return apply(new Command.CommitEvents(files, 1, List.of(), List.of(), 0, source));
  }

  private Outcome apply(Command command) {
    Snapshot latest = state.getLatest();
    long id = latest.id() + 1;
    long timeMillis = id * RETENTION_MILLIS;
    List<Proposal> proposals = List.of(new Proposal(id, latest.id(), command));
    Outcome outcome =
        state
            .apply(new LogEntry(id, timeMillis, timeMillis, proposals, latest.commitTimeMillis()))
            .get(id);
    byte[] manifest = Json.MAPPER.writeValueAsBytes(state.toManifest());
    state = new LakeState(CONFIG, catalog, Json.MAPPER.readValue(manifest, Manifest.class));
    return Objects.requireNonNull(outcome);
  }
}
