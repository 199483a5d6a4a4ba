package io.snaproll.schema;

import io.snaproll.schema.migration.Release1Statements;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.SyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the statements of a DDL script in order, into a lake's first schema or the successor of
 * a schema. A view follows its table.
 */
final class SchemaCompiler {
  private final ScriptContext script;
  private final List<Table> tables = new ArrayList<>();
  private final TableStatements tableStatements;
  private final ViewStatements viewStatements;
  private final SourceCompiler sources;

  /** By view id. New DDL has the final ones only after its last statement. */
  private final Map<Integer, ViewPlan> plans;

  private final Schema.Dataflow baseDataflow;

  private SchemaCompiler(
      boolean isNew,
      @Nullable Schema base,
      int ddlVersion,
      ZoneResolver zones,
      Map<Integer, ViewPlan> plans) {
    this.plans = plans;
    script = new ScriptContext(isNew, base == null ? 0 : base.version() + 1, ddlVersion, zones);
    baseDataflow = base == null ? Schema.Dataflow.EMPTY : base.dataflow();
    if (base != null) {
      tables.addAll(base.declaredTables());
    }
    ArrangementPool arrangements =
        new ArrangementPool(
            baseDataflow.nextArrangementId(),
            script.hasRelease5Rules() ? ViewPlan.CURRENT_VERSION : ViewPlan.RELEASE_4_VERSION);
    sources =
        new SourceCompiler(
            script.version(),
            base == null ? List.of() : base.sources(),
            name -> TableStatements.getTable(tables, name));
    viewStatements = new ViewStatements(script, base, tables, plans, arrangements);
    tableStatements = new TableStatements(script, tables, viewStatements, sources);
  }

  static SchemaDefinition validateDdl(@Nullable Schema base, String ddl, int ddlVersion) {
    ZoneResolver zones = new ZoneResolver(base, null);
    SchemaCompiler compiler = new SchemaCompiler(true, base, ddlVersion, zones, new TreeMap<>());
    Schema schema = CompilerThread.runCompiler(() -> compiler.compileScript(ddl));
    DdlLimits.checkTableSizes(
        base == null ? List.of() : base.declaredTables(), schema.declaredTables());
    SchemaDefinition definition = zones.createDefinition(ddl, ddlVersion, compiler.plans);
    // The plans are stored by view id, and every node derives the ids in a replay.
    if (!compile(base, definition).viewSet().hasSameIds(schema.viewSet())) {
      throw new SchemaException(
          "a replay of the change would give its views other ids than its validation; apply its"
              + " statements as separate changes");
    }
    if (base == null || !compiler.script.hasRelease5Rules()) {
      return definition;
    }
    ViewLineages lineages =
        new ViewLineages(schema.viewSet().views(), schema.viewSet().replacementIds());
    return definition.withDependencies(
        CompilerThread.runCompiler(() -> lineages.describeDependencies(base.nextViewId())));
  }

  static Schema compile(@Nullable Schema base, SchemaDefinition definition) {
    int ddlVersion = definition.ddlVersion();
    if (ddlVersion > SchemaDefinition.CURRENT_DDL_VERSION) {
      throw new SchemaException(
          "ddl_version=%d is above this release's %d; use a newer release"
              .formatted(ddlVersion, SchemaDefinition.CURRENT_DDL_VERSION));
    }
    SchemaCompiler compiler =
        new SchemaCompiler(
            false, base, ddlVersion, new ZoneResolver(base, definition), definition.plans());
    ViewSwitch viewSwitch = definition.viewSwitch();
    if (viewSwitch != null) {
      compiler.viewStatements.applySwitch(viewSwitch);
      compiler.tableStatements.applySwitch(viewSwitch);
      return compiler.createSchema();
    }
    return CompilerThread.runCompiler(() -> compiler.compileScript(definition.ddl()));
  }

  private Schema compileScript(String ddl) {
    List<StatementText> statements =
        script.ddlVersion() == SchemaDefinition.IMPLICIT_GRANT_DDL_VERSION
            ? Release1Statements.split(ddl)
            : Lexer.split(ddl);
    if (script.isNew()) {
      DdlLimits.checkScript(ddl, statements.size());
    }
    for (StatementText statement : statements) {
      try {
        if (script.isNew()) {
          validateStatement(statement);
        } else {
          compileStatement(statement);
        }
      } catch (SyntaxException e) {
        throw addLineNumber(statement, DdlReader.convertError(e));
      } catch (SchemaException e) {
        throw addLineNumber(statement, e);
      }
    }

    if (tables.isEmpty()) {
      throw new SchemaException("the schema has no CREATE TABLE statement");
    }
    if (statements.isEmpty()) {
      throw new SchemaException("the schema change has no statement");
    }
    tableStatements.finishScript();
    viewStatements.finishStatements();
    return createSchema();
  }

  private Schema createSchema() {
    ViewSet views = viewStatements.finishScript();
    return new Schema(
        script.version(),
        tables,
        views,
        sources.listSources(),
        describeDataflow(views.listMaintainedViews()),
        script.zones());
  }

  private Schema.Dataflow describeDataflow(List<DeclaredView> views) {
    int stageCount = baseDataflow.stageCount();
    int nextId = baseDataflow.nextArrangementId();
    for (ViewPlan plan : plans.values()) {
      if (plan.version() > ViewPlan.CURRENT_VERSION) {
        throw new SchemaException(
            "a plan has version=%d, above this release's %d; use a newer release"
                .formatted(plan.version(), ViewPlan.CURRENT_VERSION));
      }
      for (ViewPlan.Arrangement arrangement : plan.arrangements()) {
        stageCount = Math.max(stageCount, arrangement.stage());
        nextId = Math.max(nextId, arrangement.id() + 1);
      }
    }
    Set<Integer> arrangementIds =
        views.stream()
            .flatMap(view -> Stream.ofNullable(view.findPlan()))
            .flatMap(plan -> plan.arrangements().stream().map(ViewPlan.Arrangement::id))
            .collect(Collectors.toUnmodifiableSet());
    return new Schema.Dataflow(arrangementIds, nextId, stageCount);
  }

  private static SchemaException addLineNumber(StatementText statement, SchemaException error) {
    return new SchemaException(
        "statement at line " + statement.findLineNumber() + ": " + error.getMessage());
  }

  private void validateStatement(StatementText statement) {
    DdlLimits.checkStatement(statement);
    compileStatement(statement);
    DdlReader.requireNoValueKeyword(statement);
    DdlReader.requireDistinct(
        Stream.concat(
            tables.stream().filter(table -> !table.isDropped()).map(Table::name),
            viewStatements.streamNames()));
  }

  private void compileStatement(StatementText statement) {
    DdlReader reader = new DdlReader(statement);
    if (!sources.tryCompileStatement(reader)
        && !viewStatements.tryCompileStatement(statement, reader)
        && !tableStatements.tryCompileStatement(statement, reader)) {
      throw new SchemaException(
          ValueText.quote(statement.toString())
              + " is not supported; use CREATE TABLE"
              + (script.version() == 0
                  ? ""
                  : ", ALTER TABLE, DROP TABLE, ALTER, REFRESH or DROP MATERIALIZED VIEW")
              + ", CREATE MATERIALIZED VIEW, CREATE SOURCE, DROP SOURCE, GRANT or REVOKE");
    }
  }
}
