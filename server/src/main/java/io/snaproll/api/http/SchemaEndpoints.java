package io.snaproll.api.http;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.lake.FeatureLevel;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.OperatorReport;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.SchemaHistory;
import io.snaproll.query.coordinate.ViewExplainer;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.CheckConstraint;
import io.snaproll.schema.Column;
import io.snaproll.schema.DdlLimits;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.SchemaException;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewDefect;
import io.snaproll.sql.WritePath;
import io.snaproll.tool.verify.Recompute;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** {@code GET} and {@code POST /v1/schema}, and the plans of views. Any node serves them. */
final class SchemaEndpoints {
  /** Above the largest of the platforms' libraries. */
  private static final long DUCKDB_LIBRARY_BYTES = 112L << 20;

  private static final long LIST_ELEMENT_BYTES = 64;

  record SchemaBody(
      int version,
      List<TableBody> tables,
      List<ViewBody> views,
      List<CheckBody> checks,
      List<String> sellerViews,
      List<ChangeBody> changes,
      List<String> warnings) {}

  record TableBody(String name, List<ColumnBody> columns) {}

  /**
   * {@code state} is valid, not_valid, validating or failed. A failed one is listed until another
   * takes its name.
   *
   * @param schemaVersion the version that started its validation, if that is running or has failed
   */
  record CheckBody(
      String table,
      String name,
      @Nullable String condition,
      String state,
      @Nullable Integer schemaVersion,
      int backfillPercent,
      @Nullable String failure) {}

  record ColumnBody(String name, String type, boolean nullable) {}

  /** {@code rule} is the name of a {@link Measure.Rule} in lower case. */
  record MeasureBody(String name, String type, boolean nullable, String rule) {}

  /**
   * {@code state} is ready, backfilling, restating or failed. A dropped view has no columns.
   *
   * @param replacement the view that is being built to take this one's name, or the last that
   *     failed
   */
  record ViewBody(
      String name,
      int schemaVersion,
      String state,
      int backfillPercent,
      @Nullable Long backfillRemainingMs,
      @Nullable Long firstSnapshotId,
      @Nullable String failure,
      List<ColumnBody> dimensions,
      List<MeasureBody> measures,
      @Nullable ViewBody replacement) {
    ViewBody withState(String newState, @Nullable String newFailure) {
      return new ViewBody(
          name,
          schemaVersion,
          newState,
          backfillPercent,
          backfillRemainingMs,
          firstSnapshotId,
          newFailure,
          dimensions,
          measures,
          replacement);
    }
  }

  record ChangeBody(int version, long snapshotId, String ddl) {}

  record PlanBody(List<String> lines) {}

  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Member self;

  /** Compiles a change and runs its views in DuckDB. */
  private final Executor executor;

  private boolean isDuckDbLoaded;

  SchemaEndpoints(
      Environment environment, Lake lake, LogFollower log, Proposer proposer, Member self) {
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.self = self;
    executor = environment.createExecutor("schema", 1);
  }

  ApiResponse getSchema(WorkLimits limits) {
    return describeSchema(List.of(), limits);
  }

  CompletableFuture<ApiResponse> getPlan(
      ApiRequest request, String viewName, ViewExplainer explainer) {
    Schema schema = lake.schema();
    View view =
        schema
            .findView(viewName)
            .orElseThrow(
                () ->
                    new RequestException(
                        ErrorCode.NOT_FOUND,
                        "view=%s does not exist".formatted(ValueText.quote(viewName))));
    WorkLimits limits = request.context().get();
    return explainer
        .explainView(schema, view)
        .thenApply(
            lines -> {
              long textBytes = 2 * lines.stream().mapToLong(String::length).sum();
              return ApiResponse.ofUnboundedJson(new PlanBody(lines), textBytes, limits);
            });
  }

  CompletableFuture<ApiResponse> changeSchema(ApiRequest request) {
    JsonNode body = request.readObject(Set.of("base_version", "ddl"));
    Long baseVersion = ApiRequest.readInteger(body, "base_version", 0, Integer.MAX_VALUE);
    if (baseVersion == null || !body.path("ddl").isString()) {
      throw RequestException.invalid(
          "the body needs ddl, a string, and base_version, the version that GET /v1/schema"
              + " returns");
    }
    WorkLimits limits = request.context().get();
    ApiResponse.reserveStream(limits);
    limits.reserve(estimateRetainedBytes(lake.schema()));
    return log.syncOrFail()
        .thenComposeAsync(
            _ -> propose(baseVersion.intValue(), body.path("ddl").asString()), executor)
        .thenApply(warnings -> describeSchema(warnings, WorkLimits.NONE));
  }

  /** Applies {@code ddl} to the newest version, and to the next one if another change is first. */
  CompletableFuture<WritePath.SchemaChange> changeNewestSchema(String ddl) {
    return log.syncOrFail().thenComposeAsync(_ -> proposeAtNewestVersion(ddl), executor);
  }

  private CompletableFuture<WritePath.SchemaChange> proposeAtNewestVersion(String ddl) {
    int baseVersion = lake.schema().version();
    return propose(baseVersion, ddl)
        .thenApply(warnings -> new WritePath.SchemaChange(baseVersion + 1, warnings))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof RequestException refusal
                        && refusal.code() == ErrorCode.CONFLICT
                    ? log.syncOrFail()
                        .thenComposeAsync(
                            _ ->
                                lake.schema().version() > baseVersion
                                    ? proposeAtNewestVersion(ddl)
                                    : CompletableFuture.failedFuture(refusal),
                            executor)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns the warnings. */
  private CompletableFuture<List<String>> propose(int baseVersion, String ddl) {
    List<Schema> schemas = lake.catalog().getVersions().schemas();
    if (baseVersion >= schemas.size()) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "base_version=%d is ahead of the schema's version, which is %d"
              .formatted(baseVersion, schemas.size() - 1));
    }
    SchemaDefinition definition;
    List<String> warnings;
    try {
      DdlLimits.checkHistory(lake.catalog().getVersions().history().sumDdlLength(baseVersion), ddl);
      int ddlVersion = FeatureLevel.getDdlVersion(log.getState().getFeatureLevel());
      definition = SchemaDefinition.capture(schemas.get(baseVersion), ddl, ddlVersion);
      Schema changed = definition.compileChange(schemas.get(baseVersion));
      DdlLimits.checkViewCount(
          schemas.get(baseVersion).views().size(), changed, lake.config().shardCount());
      DdlLimits.checkViewSizes(schemas.get(baseVersion).views(), changed);
      DdlLimits.checkConstraintSizes(schemas.get(baseVersion).tables(), changed);
      checkSpaceForDuckDb();
      warnings = Recompute.checkViews(changed);
      isDuckDbLoaded = true;
    } catch (SchemaException | IOException e) {
      throw RequestException.invalid(String.valueOf(e.getMessage()));
    }
    int stepCount = Backfill.computeStepCount(log.getState().getLatest().totalRowCount());
    CompletableFuture<Outcome> decided = new CompletableFuture<>();
    proposer.propose(
        Command.ChangeSchema.create(schemas.get(baseVersion), definition, stepCount),
        decided::complete);
    return decided.thenApplyAsync(
        outcome ->
            switch (outcome) {
              case Outcome.Refused(ErrorCode code, String detail) ->
                  throw new RequestException(code, detail);
              case Outcome.Unknown(String detail) ->
                  throw RequestException.unknownOutcome(
                      ("%s. POST /v1/schema with the same ddl and base_version=%d applies the"
                              + " change at most once; a repeated SQL statement may apply it twice")
                          .formatted(detail, baseVersion));
              default -> warnings;
            },
        executor);
  }

  /** DuckDB extracts its library at its first use, and the JVM never repeats a failed attempt. */
  private void checkSpaceForDuckDb() {
    File directory = new File(System.getProperty("java.io.tmpdir"));
    if (!isDuckDbLoaded && directory.getUsableSpace() < DUCKDB_LIBRARY_BYTES) {
      throw RequestException.unavailable(
          "a schema change needs %d MiB of free space in java.io.tmpdir=%s on node %s"
              .formatted(DUCKDB_LIBRARY_BYTES >> 20, directory, self.nodeId()));
    }
  }

  private ApiResponse describeSchema(List<String> warnings, WorkLimits limits) {
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    Schema schema = versions.getLatest();
    List<ChangeBody> changes = new ArrayList<>();
    changes.add(new ChangeBody(0, 0, lake.config().schema().ddl()));
    for (SchemaHistory.Change change : versions.history().changes()) {
      changes.add(new ChangeBody(changes.size(), change.snapshotId(), change.definition().ddl()));
    }
    return ApiResponse.ofUnboundedJson(
        new SchemaBody(
            schema.version(),
            Lists.transform(schema.namedTables(), SchemaEndpoints::describeTable),
            describeViews(versions),
            describeChecks(versions),
            schema.sellerViews().stream().map(View::name).toList(),
            changes,
            warnings),
        estimateRetainedBytes(schema),
        limits);
  }

  /** The columns are described lazily, and the DDL is shared with the catalog. */
  private static long estimateRetainedBytes(Schema schema) {
    return (schema.views().size() + schema.version()) * LIST_ELEMENT_BYTES;
  }

  private static TableBody describeTable(Table table) {
    return new TableBody(table.name(), describeColumns(table.listVisibleColumns()));
  }

  private static List<CheckBody> describeChecks(SchemaCatalog.Versions versions) {
    Map<String, Backfill> lastBackfillsByName = findLastBackfills(versions);
    List<CheckBody> checks = new ArrayList<>();
    for (Table table : versions.getLatest().namedTables()) {
      for (CheckConstraint check : table.listCheckConstraints()) {
        Backfill last =
            lastBackfillsByName.remove(CheckConstraint.formatViewName(table.name(), check.name()));
        String state =
            switch (check.state()) {
              case VALID -> "valid";
              case NOT_VALID -> "not_valid";
              case ADDING, VALIDATING -> "validating";
            };
        boolean isValid = check.state() == CheckConstraint.State.VALID;
        checks.add(
            new CheckBody(
                table.name(),
                check.name(),
                check.condition().getSource().toString(),
                state,
                last == null || isValid ? null : last.schemaVersion(),
                isValid ? 100 : last == null ? 0 : last.computePercent(),
                last == null || isValid ? null : last.failure()));
      }
    }
    lastBackfillsByName.forEach(
        (name, last) -> {
          if (CheckConstraint.isValidationName(name) && last.failure() != null) {
            List<String> names = Splitter.on('.').limit(2).splitToList(name);
            checks.add(
                new CheckBody(
                    names.getFirst(),
                    names.getLast(),
                    null,
                    "failed",
                    last.schemaVersion(),
                    last.computePercent(),
                    last.failure()));
          }
        });
    return checks;
  }

  private static Map<String, Backfill> findLastBackfills(SchemaCatalog.Versions versions) {
    Map<String, Backfill> lastBackfillsByName = new TreeMap<>();
    new TreeMap<>(versions.history().backfills())
        .values()
        .forEach(last -> lastBackfillsByName.put(last.viewName(), last));
    return lastBackfillsByName;
  }

  private static List<ColumnBody> describeColumns(List<Column> columns) {
    return Lists.transform(
        columns,
        column -> new ColumnBody(column.name(), column.type().toString(), column.nullable()));
  }

  private static List<MeasureBody> describeMeasures(View view) {
    return Lists.transform(
        view.measures(),
        measure ->
            new MeasureBody(
                measure.name(),
                measure.type().toString(),
                measure.nonNullCountIndex() >= 0,
                Ascii.toLowerCase(measure.rule().name())));
  }

  /**
   * A view that failed is dropped, but is listed until another one takes its name. A replacement
   * that failed is listed only with its view.
   */
  private static List<ViewBody> describeViews(SchemaCatalog.Versions versions) {
    Schema schema = versions.getLatest();
    Map<Integer, Backfill> backfills = versions.history().backfills();
    Map<String, ViewBody> viewsByName = new TreeMap<>();
    for (Backfill last : findLastBackfills(versions).values()) {
      if (last.failure() != null
          && (schema.findView(last.viewName()).isPresent()
              || !versions.schemas().get(last.schemaVersion()).isReplacement(last.viewId()))) {
        viewsByName.put(last.viewName(), describeView(last.viewName(), last, null, false, null));
      }
    }
    for (View view : schema.views()) {
      if (schema.isReplacement(view.id()) && view.isListed()) {
        viewsByName.put(
            view.name(), describeView(view.name(), backfills.get(view.id()), view, false, null));
      }
    }
    Set<Integer> restatingIds = versions.history().listRestatingViewIds();
    for (View view : schema.namedViews()) {
      Backfill backfill = backfills.get(view.id());
      boolean isReady = backfill == null || backfill.isReady();
      ViewBody replacement = viewsByName.get(view.name());
      if (replacement != null
          && replacement.failure() != null
          && replacement.schemaVersion() < view.getRenameVersion()) {
        replacement = null;
      }
      ViewBody body = describeView(view.name(), backfill, view, isReady, replacement);
      ViewDefect defect = schema.findDefect(view);
      if (versions.history().hasFailedJoin(view.id())) {
        body = body.withState("failed", OperatorReport.JOIN_FAILURE);
      } else if (defect != null && !defect.isTemporary()) {
        body = body.withState("failed", defect.message());
      } else if (isReady && restatingIds.contains(view.id())) {
        body = body.withState("restating", null);
      }
      viewsByName.put(view.name(), body);
    }
    viewsByName.keySet().removeIf(CheckConstraint::isValidationName);
    viewsByName.keySet().removeIf(View::isDayDigestsName);
    return List.copyOf(viewsByName.values());
  }

  /** {@code backfill} is null for a view of the first schema, and {@code view} for a failed one. */
  private static ViewBody describeView(
      String name,
      @Nullable Backfill backfill,
      @Nullable View view,
      boolean isReady,
      @Nullable ViewBody replacement) {
    List<ColumnBody> dimensions = view == null ? List.of() : describeColumns(view.dimensions());
    List<MeasureBody> measures = view == null ? List.of() : describeMeasures(view);
    if (backfill == null) {
      return new ViewBody(name, 0, "ready", 100, null, 0L, null, dimensions, measures, replacement);
    }
    return new ViewBody(
        name,
        backfill.schemaVersion(),
        isReady ? "ready" : backfill.failure() == null ? "backfilling" : "failed",
        backfill.computePercent(),
        backfill.estimateRemainingMillis(),
        isReady ? backfill.readySnapshotId() : null,
        backfill.failure(),
        dimensions,
        measures,
        replacement);
  }
}
