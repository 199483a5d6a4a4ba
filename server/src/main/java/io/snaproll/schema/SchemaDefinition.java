package io.snaproll.schema;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a schema or of a change: its DDL and the rules of every time zone that it is
 * the first to name. Compiling uses only these rules, so a row stays in its bucket when a node's
 * time zone database changes.
 */
public record SchemaDefinition(String ddl, Map<String, ZoneDefinition> zones) {
  /**
   * Validates the DDL and copies its zones from the running JDK.
   *
   * @throws SchemaException if the DDL is invalid or uses an unsupported feature
   */
  public static SchemaDefinition capture(String ddl) {
    return capture(null, ddl);
  }

  /** Like {@link #capture(String)}, for a change of {@code base} unless that is null. */
  public static SchemaDefinition capture(@Nullable Schema base, String ddl) {
    Map<String, ZoneDefinition> zones = new TreeMap<>();
    SchemaCompiler.compile(base, ddl, name -> zones.computeIfAbsent(name, ZoneDefinition::capture));
    return new SchemaDefinition(ddl, zones);
  }

  public Schema compile() {
    return SchemaCompiler.compile(null, ddl, this::findZone);
  }

  /** Returns the schema that follows {@code base}, for which this change was captured. */
  public Schema compileChange(Schema base) {
    return SchemaCompiler.compile(base, ddl, this::findZone);
  }

  private ZoneDefinition findZone(String name) {
    ZoneDefinition zone = zones.get(name);
    if (zone == null) {
      throw new SchemaException("the stored schema has no rules for time zone '" + name + "'");
    }
    return zone;
  }
}
