package io.snaproll.lake;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.Json;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import java.util.List;

/** A state of one bucket to which a test applies schema changes, and the ends of backfills. */
final class SchemaLog {
  final SchemaCatalog catalog;
  private final LakeConfig config;
  private final int ddlVersion;
  private LakeState state;
  private long nextProposalId;
  private long timeMillis;

  SchemaLog(String ddl) {
    this(ddl, LogRules.CURRENT.featureLevel());
  }

  SchemaLog(String ddl, int featureLevel) {
    ddlVersion = FeatureLevel.getDdlVersion(featureLevel);
    SchemaDefinition definition = SchemaDefinition.capture(null, ddl, ddlVersion);
    config = new LakeConfig("lake", 0, definition, 1, 1, 1, 1_000, 1_000, "UTC", 0);
    catalog = new SchemaCatalog(config.schema().compile());
    state = new LakeState(config, catalog, Manifest.createInitial(config));
    applyCommand(new Command.SetRules(LogRules.CURRENT.withFeatureLevel(featureLevel)));
  }

  Schema getSchema() {
    return catalog.getVersions().getLatest();
  }

  View getView(String name) {
    return getSchema().findView(name).orElseThrow();
  }

  LakeState getState() {
    return state;
  }

  long getSnapshotId() {
    return state.getLatest().id();
  }

  void changeSchema(String ddl) {
    SchemaDefinition definition = SchemaDefinition.capture(getSchema(), ddl, ddlVersion);
    assertThat(applyCommand(Command.ChangeSchema.create(getSchema(), definition, 1)))
        .isEqualTo(new Outcome.Applied());
  }

  void finishBackfill(int viewId) {
    applyCommand(new Command.ReportBackfill(viewId, 0, null));
  }

  void finishBackfills() {
    catalog.getVersions().listActiveBackfills().forEach(active -> finishBackfill(active.viewId()));
  }

  void expireSnapshots() {
    timeMillis += 2 * config.snapshotRetentionMillis();
    applyCommand(new Command.Barrier());
  }

  /** Passes the command and the state through their stored forms. */
  Outcome applyCommand(Command command) {
    Proposal proposal = new Proposal(nextProposalId++, 0, command);
    LogEntry entry = new LogEntry(getSnapshotId() + 1, timeMillis, timeMillis, List.of(proposal));
    Outcome outcome = state.apply(copyAsJson(entry, LogEntry.class)).get(proposal.id());
    state = new LakeState(config, catalog, copyAsJson(state.toManifest(), Manifest.class));
    return requireNonNull(outcome);
  }

  private static <T> T copyAsJson(T value, Class<T> type) {
    return Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(value), type);
  }
}
