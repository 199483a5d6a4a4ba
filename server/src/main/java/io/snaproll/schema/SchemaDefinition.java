package io.snaproll.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a schema or of a change: its DDL and the rules of every time zone that it is
 * the first to name. Compiling uses only these rules, so a row stays in its bucket when a node's
 * time zone database changes.
 *
 * @param ddlVersion fixes the meaning of {@code ddl}. Version 1 was stored without this field; it
 *     has no GRANT, and its CREATE MATERIALIZED VIEW grants the view to sellers. Version 3 ignores
 *     trailing spaces beside a CHAR(n), refuses an ambiguous zone in a column, limits the text of a
 *     group, and may replace the rules that no view uses. Version 4 is that of feature level 5.
 * @param zoneDatabase an encoded {@link ZoneDatabase}, if {@code ddl} is the first to need one
 * @param plans by view id, for each view of {@code ddl} that has a join. From feature level 4.
 * @param viewSwitch the effect of a change that the log derived, whose {@code ddl} only describes
 *     it. From feature level 4.
 * @param dependencies by view id, for the views that a change creates. From feature level 5.
 */
public record SchemaDefinition(
    String ddl,
    Map<String, ZoneDefinition> zones,
    Integer ddlVersion,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zoneDatabase,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, ViewPlan> plans,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ViewSwitch viewSwitch,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, ViewDependencies> dependencies) {
  static final int IMPLICIT_GRANT_DDL_VERSION = 1;
  static final int EXPLICIT_GRANT_DDL_VERSION = 2;
  static final int POSTGRES_TEXT_DDL_VERSION = 3;
  static final int GROUP_LIMIT_DDL_VERSION = 3;
  public static final int RELEASE_4_DDL_VERSION = 3;
  public static final int RELEASE_5_DDL_VERSION = 4;
  static final int CURRENT_DDL_VERSION = RELEASE_5_DDL_VERSION;

  public SchemaDefinition {
    ddlVersion = Objects.requireNonNullElse(ddlVersion, IMPLICIT_GRANT_DDL_VERSION);
    plans = Objects.requireNonNullElse(plans, Map.of());
    dependencies = Objects.requireNonNullElse(dependencies, Map.of());
  }

  public SchemaDefinition(
      String ddl,
      Map<String, ZoneDefinition> zones,
      Integer ddlVersion,
      @Nullable String zoneDatabase,
      Map<Integer, ViewPlan> plans) {
    this(ddl, zones, ddlVersion, zoneDatabase, plans, null, Map.of());
  }

  SchemaDefinition withDependencies(Map<Integer, ViewDependencies> newDependencies) {
    return new SchemaDefinition(
        ddl, zones, ddlVersion, zoneDatabase, plans, viewSwitch, newDependencies);
  }

  public static SchemaDefinition ofSwitch(String description, ViewSwitch viewSwitch) {
    return new SchemaDefinition(
        description, Map.of(), EXPLICIT_GRANT_DDL_VERSION, null, Map.of(), viewSwitch, Map.of());
  }

  /** The log derives such definitions from its entries, so their version never changes. */
  public SchemaDefinition(String ddl, Map<String, ZoneDefinition> zones) {
    this(ddl, zones, EXPLICIT_GRANT_DDL_VERSION, null, Map.of());
  }

  /**
   * Validates the DDL and copies its zones' current rules.
   *
   * @throws SchemaException if the DDL is invalid or uses an unsupported feature
   */
  public static SchemaDefinition capture(String ddl) {
    return capture(null, ddl);
  }

  /** Like {@link #capture(String)}, for a change of {@code base} unless that is null. */
  public static SchemaDefinition capture(@Nullable Schema base, String ddl) {
    return capture(base, ddl, CURRENT_DDL_VERSION);
  }

  /** Like {@link #capture(Schema, String)}, for a lake whose level fixes {@code ddlVersion}. */
  public static SchemaDefinition capture(@Nullable Schema base, String ddl, int ddlVersion) {
    return SchemaCompiler.validateDdl(base, ddl, ddlVersion);
  }

  /**
   * Returns the change that discards a table's current rows at all snapshots, and rebuilds them.
   */
  public static SchemaDefinition ofDiscard(Table table) {
    return new SchemaDefinition(
        CurrentRowsStatements.formatDiscard(table),
        Map.of(),
        RELEASE_4_DDL_VERSION,
        null,
        Map.of());
  }

  /** Returns whether {@link #ofDiscard} could have returned this. It compiles nothing. */
  public boolean discardsRows() {
    return ddl.endsWith(CurrentRowsStatements.DISCARD_SUFFIX);
  }

  public Schema compile() {
    return SchemaCompiler.compile(null, this);
  }

  /** Returns the schema that follows {@code base}, for which this change was captured. */
  public Schema compileChange(Schema base) {
    return SchemaCompiler.compile(base, this);
  }
}
