package io.snaproll.schema;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.statement.Statement;
import net.sf.jsqlparser.statement.create.table.CreateTable;
import net.sf.jsqlparser.statement.create.view.CreateView;
import net.sf.jsqlparser.statement.grant.Grant;
import net.sf.jsqlparser.statement.grant.PrivilegeClause;
import net.sf.jsqlparser.statement.grant.Revoke;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the statements of a DDL script in order, into a lake's first schema or the successor of
 * a schema. A view follows its table.
 */
final class SchemaCompiler {
  private static final String NAME = "(\\w+|\"\\w+\")";
  private static final Pattern ADD_COLUMN =
      Pattern.compile(
          "ALTER TABLE " + NAME + " ADD COLUMN (.+)", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  /** Matches the start of a second action, such as {@code , ADD}, but not {@code DECIMAL(9,2)}. */
  private static final Pattern NEXT_ACTION =
      Pattern.compile(", ?(ADD|ALTER|DROP|RENAME) ", Pattern.CASE_INSENSITIVE);

  private static final Pattern DROP_VIEW =
      Pattern.compile("DROP MATERIALIZED VIEW " + NAME, Pattern.CASE_INSENSITIVE);

  private static final Pattern CREATE_VIEW =
      Pattern.compile("CREATE MATERIALIZED VIEW ?" + NAME, Pattern.CASE_INSENSITIVE);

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

  /** Holds instances, not names, so a view that takes a dropped view's name has no grant. */
  private final Set<DeclaredView> sellerViews = new HashSet<>();

  private final Map<String, ZoneDefinition> zonesByName = new TreeMap<>();
  private final Function<String, ZoneDefinition> zones;
  private int nextViewId;

  /** {@code newZones} gives the rules of the zones that {@code base} does not have. */
  private SchemaCompiler(
      Origin origin,
      @Nullable Schema base,
      int ddlVersion,
      Function<String, ZoneDefinition> newZones) {
    this.origin = origin;
    this.ddlVersion = ddlVersion;
    version = base == null ? 0 : base.version() + 1;
    zones = name -> zonesByName.computeIfAbsent(name, newZones);
    if (base != null) {
      tables.addAll(base.tables());
      views.addAll(base.declaredViews());
      sellerViews.addAll(base.declaredSellerViews());
      zonesByName.putAll(base.zones());
      nextViewId = base.nextViewId();
    }
  }

  static void validateDdl(
      @Nullable Schema base, String ddl, Function<String, ZoneDefinition> newZones) {
    SchemaCompiler compiler =
        new SchemaCompiler(Origin.USER, base, SchemaDefinition.CURRENT_DDL_VERSION, newZones);
    CompilerThread.runCompiler(() -> compiler.compileScript(ddl));
  }

  static Schema compile(@Nullable Schema base, SchemaDefinition definition) {
    int ddlVersion = definition.ddlVersion();
    if (ddlVersion > SchemaDefinition.CURRENT_DDL_VERSION) {
      throw new SchemaException(
          "ddl_version=%d is above this release's %d; use a newer release"
              .formatted(ddlVersion, SchemaDefinition.CURRENT_DDL_VERSION));
    }
    SchemaCompiler compiler =
        new SchemaCompiler(Origin.LAKE, base, ddlVersion, definition::findZone);
    definition.zones().forEach(compiler.zonesByName::putIfAbsent);
    return CompilerThread.runCompiler(() -> compiler.compileScript(definition.ddl()));
  }

  private Schema compileScript(String ddl) {
    List<SqlScript.Statement> statements = SqlScript.split(ddl);
    if (origin == Origin.USER) {
      DdlLimits.checkScript(ddl, statements.size());
    }
    for (SqlScript.Statement statement : statements) {
      try {
        if (origin == Origin.USER) {
          validateStatement(statement.sql());
        } else {
          declareStatement(statement.sql());
        }
      } catch (SchemaException e) {
        throw new SchemaException(
            "statement at line " + statement.lineNumber() + ": " + e.getMessage());
      }
    }
    if (tables.isEmpty()) {
      throw new SchemaException("the schema has no CREATE TABLE statement");
    }
    if (statements.isEmpty()) {
      throw new SchemaException("the schema change has no statement");
    }
    tables.replaceAll(table -> table.withSchemaVersion(version));
    return new Schema(version, tables, views, sellerViews, nextViewId, zonesByName);
  }

  private void validateStatement(String sql) {
    DdlLimits.checkStatement(sql);
    compileStatement(sql);
    SqlSyntax.requireDistinct(
        Stream.concat(tables.stream().map(Table::name), views.stream().map(DeclaredView::name)));
  }

  private void declareStatement(String sql) {
    Matcher createView = CREATE_VIEW.matcher(sql);
    if (!createView.lookingAt()) {
      compileStatement(sql);
      return;
    }
    int viewId = nextViewId++;
    List<Table> visibleTables = List.copyOf(tables);
    Supplier<View> compiler =
        () ->
            ViewCompiler.compile(
                viewId, (CreateView) SqlSyntax.parseStatement(sql), sql, visibleTables, zones);
    addView(
        new DeclaredView(
            SqlSyntax.parseName(createView.group(1)), () -> CompilerThread.runCompiler(compiler)));
  }

  private void compileStatement(String sql) {
    Matcher addColumn = ADD_COLUMN.matcher(sql);
    Matcher dropView = DROP_VIEW.matcher(sql);
    if (version > 0 && addColumn.matches()) {
      addColumn(SqlSyntax.parseName(addColumn.group(1)), addColumn.group(2));
    } else if (version > 0 && dropView.matches()) {
      views.remove(getView(SqlSyntax.parseName(dropView.group(1))));
    } else {
      switch (SqlSyntax.parseStatement(sql)) {
        case CreateTable table -> tables.add(TableCompiler.compile(tables.size(), table, zones));
        case CreateView statement -> {
          View view = ViewCompiler.compile(nextViewId++, statement, sql, tables, zones);
          addView(new DeclaredView(view.name(), () -> view));
        }
        case Grant grant ->
            sellerViews.addAll(resolveGrantedViews(grant, grant.getClause(), "GRANT", "TO"));
        case Revoke revoke ->
            resolveGrantedViews(revoke, revoke.getClause(), "REVOKE", "FROM")
                .forEach(sellerViews::remove);
        default ->
            throw new SchemaException(
                ValueText.quote(sql)
                    + " is not supported; use CREATE TABLE"
                    + (version == 0
                        ? ""
                        : ", ALTER TABLE name ADD COLUMN, DROP MATERIALIZED VIEW name")
                    + ", CREATE MATERIALIZED VIEW, GRANT or REVOKE");
      }
    }
  }

  private void addView(DeclaredView view) {
    views.add(view);
    if (ddlVersion == SchemaDefinition.IMPLICIT_GRANT_DDL_VERSION) {
      sellerViews.add(view);
    }
  }

  /** Refuses any privilege but SELECT, any role but seller, and any option. */
  private List<DeclaredView> resolveGrantedViews(
      Statement statement, PrivilegeClause clause, String keyword, String preposition) {
    List<String> names =
        clause.getTarget() == null
            ? List.of()
            : clause.getTarget().getNames().stream().map(parts -> String.join(".", parts)).toList();
    String expectedSql =
        "%s SELECT ON %s %s seller".formatted(keyword, String.join(", ", names), preposition);
    String sql = statement.toString();
    if (!sql.replace(" ON TABLE ", " ON ")
        .replaceFirst("\"seller\"$", "seller")
        .equalsIgnoreCase(expectedSql)) {
      throw new SchemaException(
          "%s is not supported; use %s SELECT ON view %s seller. Admins and analysts read every view"
              .formatted(ValueText.quote(sql), keyword, preposition));
    }
    return names.stream().map(SqlSyntax::parseName).map(this::getView).toList();
  }

  private DeclaredView getView(String name) {
    return views.stream()
        .filter(view -> view.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () -> new SchemaException("view " + name + " does not exist; the views are " + views));
  }

  private void addColumn(String tableName, String columnSql) {
    if (NEXT_ACTION.matcher(columnSql).find()) {
      throw new SchemaException(
          "ALTER TABLE %s has more than one action in %s; use one statement for each column"
              .formatted(tableName, ValueText.quote("ADD COLUMN " + columnSql)));
    }
    Table table =
        tables.stream()
            .filter(candidate -> candidate.name().equalsIgnoreCase(tableName))
            .findFirst()
            .orElseThrow(
                () ->
                    new SchemaException(
                        "table " + tableName + " does not exist; the tables are " + tables));
    tables.set(table.id(), TableCompiler.compileAddedColumn(table, columnSql));
  }
}
