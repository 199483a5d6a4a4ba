package io.snaproll.schema;

import com.google.common.collect.Lists;
import io.snaproll.schema.migration.Release1Statements;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.SyntaxException;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the statements of a DDL script in order, into a lake's first schema or the successor of
 * a schema. A view follows its table.
 */
final class SchemaCompiler {
  private enum Origin {
    /** The DDL is validated, and must be within the {@link DdlLimits}. */
    USER,
    /** The DDL is known to be valid, so a view is parsed only when it is needed. */
    LAKE
  }

  private final Origin origin;
  private final int version;
  private final int ddlVersion;
  private final List<Table> tables = new ArrayList<>();
  private final List<DeclaredView> views = new ArrayList<>();

  private final GrantCompiler grants;
  private final SourceCompiler sources;
  private final ZoneResolver zones;

  /** By view id. New DDL has the final ones only after its last statement. */
  private final Map<Integer, ViewPlan> plans;

  private final Map<Integer, ViewPlan.Output> plannedOutputs = new HashMap<>();
  private final ArrangementPool arrangements;

  private final Schema.Dataflow baseDataflow;
  private int nextViewId;

  private SchemaCompiler(
      Origin origin,
      @Nullable Schema base,
      int ddlVersion,
      ZoneResolver zones,
      Map<Integer, ViewPlan> plans) {
    this.plans = plans;
    baseDataflow = base == null ? Schema.Dataflow.EMPTY : base.dataflow();
    arrangements = new ArrangementPool(baseDataflow.nextArrangementId());
    this.origin = origin;
    this.ddlVersion = ddlVersion;
    version = base == null ? 0 : base.version() + 1;
    this.zones = zones;
    sources =
        new SourceCompiler(version, base == null ? List.of() : base.sources(), this::getTable);
    grants =
        new GrantCompiler(
            base == null ? Map.of() : base.declaredGrants(),
            tables,
            this::getView,
            origin == Origin.USER);
    if (base != null) {
      tables.addAll(base.declaredTables());
      views.addAll(base.declaredViews());
      nextViewId = base.nextViewId();
    }
  }

  static SchemaDefinition validateDdl(@Nullable Schema base, String ddl) {
    ZoneResolver zones = new ZoneResolver(base, null);
    SchemaCompiler compiler =
        new SchemaCompiler(
            Origin.USER, base, SchemaDefinition.CURRENT_DDL_VERSION, zones, new TreeMap<>());
    Schema schema = CompilerThread.runCompiler(() -> compiler.compileScript(ddl));
    DdlLimits.checkTableSizes(
        base == null ? List.of() : base.declaredTables(), schema.declaredTables());
    return zones.createDefinition(ddl, compiler.plans);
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
            Origin.LAKE, base, ddlVersion, new ZoneResolver(base, definition), definition.plans());
    return CompilerThread.runCompiler(() -> compiler.compileScript(definition.ddl()));
  }

  private Schema compileScript(String ddl) {
    List<StatementText> statements =
        isFromRelease1() ? Release1Statements.split(ddl) : Lexer.split(ddl);
    if (origin == Origin.USER) {
      DdlLimits.checkScript(ddl, statements.size());
    }
    for (StatementText statement : statements) {
      try {
        if (origin == Origin.USER) {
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
    plannedOutputs.forEach((viewId, output) -> plans.put(viewId, arrangements.createPlan(output)));
    if (tables.isEmpty()) {
      throw new SchemaException("the schema has no CREATE TABLE statement");
    }
    if (statements.isEmpty()) {
      throw new SchemaException("the schema change has no statement");
    }
    return new Schema(
        version,
        tables,
        views,
        grants.getGrants(),
        sources.listSources(),
        nextViewId,
        describeDataflow(),
        zones);
  }

  private Schema.Dataflow describeDataflow() {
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
    DdlReader.requireDistinct(
        Stream.concat(tables.stream().map(Table::name), views.stream().map(DeclaredView::name)));
  }

  private void compileStatement(StatementText statement) {
    DdlReader reader = new DdlReader(statement);
    TokenReader tokens = reader.tokens;
    if (sources.tryCompileStatement(reader) || grants.tryCompileStatement(reader)) {
      return;
    }
    if (acceptCreateView(tokens)) {
      addView(reader.readName(), statement);
      return;
    }
    if (tokens.acceptAll("create", "table")) {
      tables.add(compileInGrammar(statement, this::compileTable));
      return;
    }
    if (version > 0 && tokens.peek(3).is("add") && tokens.acceptAll("alter", "table")) {
      Table table = compileInGrammar(statement, this::compileAddedColumn);
      tables.set(table.id(), table);
      // An earlier view could not read the new column from a shared arrangement's table.
      arrangements.stopSharing();
      return;
    }
    if (version > 0 && tokens.acceptAll("drop", "materialized", "view")) {
      dropView(getView(reader.readName()));
    } else {
      throw new SchemaException(
          ValueText.quote(statement.toString())
              + " is not supported; use CREATE TABLE"
              + (version == 0 ? "" : ", ALTER TABLE name ADD COLUMN, DROP MATERIALIZED VIEW name")
              + ", CREATE MATERIALIZED VIEW, CREATE SOURCE, DROP SOURCE, GRANT or REVOKE");
    }
    tokens.expectEnd();
  }

  private boolean isFromRelease1() {
    return ddlVersion == SchemaDefinition.IMPLICIT_GRANT_DDL_VERSION;
  }

  /** A statement of release 1 is translated only if it is outside the current grammar. */
  private <T> T compileInGrammar(StatementText statement, Function<DdlReader, T> compiler) {
    try {
      return compiler.apply(new DdlReader(statement));
    } catch (SyntaxException | SchemaException e) {
      if (!isFromRelease1()) {
        throw e;
      }
      return compiler.apply(new DdlReader(Release1Statements.translate(statement)));
    }
  }

  private Table compileTable(DdlReader reader) {
    reader.tokens.acceptAll("create", "table");
    return new TableCompiler(reader).compileTable(tables.size(), zones, ddlVersion);
  }

  private Table compileAddedColumn(DdlReader reader) {
    reader.tokens.acceptAll("alter", "table");
    Table table = getTable(reader.readName());
    reader.tokens.expect("add");
    reader.tokens.expect("column");
    Table changed = new TableCompiler(reader).compileAddedColumn(table);
    reader.tokens.expectEnd();
    return changed;
  }

  private static boolean acceptCreateView(TokenReader tokens) {
    return tokens.acceptAll("create", "materialized", "view");
  }

  private void addView(String name, StatementText statement) {
    if (origin == Origin.USER) {
      zones.releaseUnusedRules(Lists.transform(views, DeclaredView::compileView));
    }
    int viewId = nextViewId++;
    // The text takes less memory than its tokens until the view is needed.
    String sql = statement.toString();
    ViewInputs inputs = ViewInputs.find(sql, tables, views);
    Supplier<ViewDeclaration> binder =
        () ->
            parseView(
                sql,
                reader ->
                    RelationBinder.bindView(
                        name,
                        ViewStatement.parse(reader),
                        inputs,
                        new TermCompiler(zones, ddlVersion)));
    if (origin == Origin.USER
        && parseView(sql, ViewStatement::parse).findSummedTable(inputs) == null) {
      planView(viewId, binder.get());
    }
    ViewPlan plan = plans.get(viewId);
    Function<Supplier<ViewDeclaration>, View> compiler =
        declaration ->
            plan == null
                ? parseView(sql, reader -> compileSums(reader, inputs))
                    .createView(viewId, name, declaration)
                : new PlanBinder(inputs.tables(), zones, ddlVersion)
                    .bindView(
                        viewId,
                        name,
                        plan,
                        parseView(sql, ViewStatement.Header::parse).sql(),
                        declaration);
    View validated = origin == Origin.USER ? compiler.apply(binder) : null;
    DeclaredView view =
        new DeclaredView(
            name,
            ddlVersion,
            plan,
            inputs,
            binder,
            declaration ->
                validated != null
                    ? validated
                    : CompilerThread.runCompiler(() -> compiler.apply(declaration)));
    views.add(view);
    if (isFromRelease1()) {
      grants.grantOwnRows(view);
    }
  }

  /** {@code parser} starts behind the view's name. */
  private <T> T parseView(String sql, Function<DdlReader, T> parser) {
    return compileInGrammar(
        Lexer.split(sql).getFirst(),
        reader -> {
          acceptCreateView(reader.tokens);
          var _ = reader.readName();
          return parser.apply(reader);
        });
  }

  private void planView(int viewId, ViewDeclaration declaration) {
    TermCompiler terms = new TermCompiler(zones, ddlVersion);
    ViewPlan.Output output = ViewPlanner.planView(declaration, tables, arrangements, terms);
    ViewPlan plan = arrangements.createPlan(output);
    PlanValidator.validatePlan(plan, terms);
    plannedOutputs.put(viewId, output);
    plans.put(viewId, plan);
  }

  private ViewCompiler compileSums(DdlReader reader, ViewInputs inputs) {
    ViewStatement statement = ViewStatement.parse(reader);
    Table table = statement.findSummedTable(inputs);
    if (table == null) {
      throw new SchemaException("the view has no stored plan");
    }
    return new ViewCompiler(statement, table, zones, ddlVersion);
  }

  /** The log itself drops a view whose build fails. A plan needs nothing of its parents. */
  private void dropView(DeclaredView view) {
    List<DeclaredView> dependants =
        views.stream().filter(other -> origin == Origin.USER && other.readsView(view)).toList();
    if (!dependants.isEmpty()) {
      throw new SchemaException(
          "view %s cannot be dropped, because the views %s read it; drop them first"
              .formatted(view, dependants));
    }
    views.remove(view);
    grants.removeView(view);
  }

  private DeclaredView getView(String name) {
    return views.stream()
        .filter(view -> view.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () -> new SchemaException("view " + name + " does not exist; the views are " + views));
  }

  private Table getTable(String tableName) {
    return tables.stream()
        .filter(candidate -> candidate.name().equalsIgnoreCase(tableName))
        .findFirst()
        .orElseThrow(
            () ->
                new SchemaException(
                    "table " + tableName + " does not exist; the tables are " + tables));
  }
}
