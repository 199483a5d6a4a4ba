package io.snaproll.schema;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The time zone rules for one DDL script. New DDL copies what the lake lacks from the JDK; stored
 * DDL gets only stored rules. A zone has the same rules as a literal and as a column's value. One
 * thread uses it for new DDL; for stored DDL it is immutable.
 */
final class ZoneResolver {
  private static final Set<String> AMBIGUOUS_NAMES = Set.of("CET", "EET", "MET", "WET");

  private final boolean canCapture;
  private final Map<String, ZoneDefinition> zones = new TreeMap<>();
  private final Map<String, ZoneDefinition> capturedZones = new TreeMap<>();
  private @Nullable ZoneDatabase database;
  private @Nullable String capturedDatabase;

  /** {@code stored} is null for new DDL. */
  ZoneResolver(@Nullable Schema base, @Nullable SchemaDefinition stored) {
    canCapture = stored == null;
    if (stored != null) {
      zones.putAll(stored.zones());
      database = stored.zoneDatabase() == null ? null : new ZoneDatabase(stored.zoneDatabase());
    }
    if (base != null) {
      zones.putAll(base.zones());
      database = base.findZoneDatabase().orElse(database);
    }
  }

  ZoneDefinition resolveZone(String name) {
    if (canCapture && AMBIGUOUS_NAMES.contains(name)) {
      throw new SchemaException(
          "time zone '%s' is a fixed offset in SQL queries, but has daylight saving time in IANA's rules; use a name such as 'Europe/Paris' or 'Etc/GMT-1'"
              .formatted(name));
    }
    ZoneDefinition zone = zones.get(name);
    if (zone != null) {
      return zone;
    }
    if (!canCapture) {
      throw new SchemaException("the stored schema has no rules for time zone '" + name + "'");
    }
    zone =
        findDatabase()
            .map(all -> all.getZones().get(name))
            .orElseGet(() -> ZoneDefinition.capture(name));
    zones.put(name, zone);
    capturedZones.put(name, zone);
    return zone;
  }

  ZoneDatabase resolveDatabase() {
    if (database == null) {
      if (!canCapture) {
        throw new SchemaException("the stored schema has no time zone database");
      }
      database = ZoneDatabase.capture(zones);
      capturedDatabase = database.getEncoded();
    }
    return database;
  }

  Map<String, ZoneDefinition> getZones() {
    return zones;
  }

  Optional<ZoneDatabase> findDatabase() {
    return Optional.ofNullable(database);
  }

  /** Returns the stored form of {@code ddl}, which has been compiled with this resolver. */
  SchemaDefinition createDefinition(String ddl) {
    return new SchemaDefinition(
        ddl, capturedZones, SchemaDefinition.CURRENT_DDL_VERSION, capturedDatabase);
  }
}
