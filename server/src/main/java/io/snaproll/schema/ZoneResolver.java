package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The time zone rules for one DDL script. New DDL copies the current rules of each zone that no
 * view uses; stored DDL gets only stored rules. A zone has the same rules as a literal and as a
 * column's value. One thread uses it for new DDL; for stored DDL it is immutable.
 */
final class ZoneResolver {
  static final String AMBIGUITY_MESSAGE =
      "is a fixed offset in SQL queries, but has daylight saving time in IANA's rules; use a name"
          + " such as 'Europe/Paris' or 'Etc/GMT-1'";

  private static final Set<String> AMBIGUOUS_NAMES = Set.of("CET", "EET", "MET", "WET");

  private final boolean canCapture;
  private final Map<String, ZoneDefinition> zones = new TreeMap<>();
  private final Map<String, ZoneDefinition> baseZones;
  private final Optional<ZoneDatabase> baseDatabase;

  private @Nullable ZoneDatabase database;

  /** No view uses {@link #database}, which may be outdated. */
  private boolean isDatabaseUnused;

  /** {@code stored} is null for new DDL. */
  ZoneResolver(@Nullable Schema base, @Nullable SchemaDefinition stored) {
    canCapture = stored == null;
    baseZones = base == null ? Map.of() : base.zones();
    baseDatabase = base == null ? Optional.empty() : base.findZoneDatabase();
    zones.putAll(baseZones);
    database = baseDatabase.orElse(null);
    if (stored != null) {
      zones.putAll(stored.zones());
      database = stored.zoneDatabase() == null ? database : new ZoneDatabase(stored.zoneDatabase());
    }
  }

  /** {@code name} is UTF-8. */
  static boolean isAmbiguous(byte[] name) {
    return name.length == 3 && AMBIGUOUS_NAMES.contains(new String(name, UTF_8));
  }

  /** Lets the next view of new DDL have current rules where none of {@code views} has others. */
  void releaseUnusedRules(List<View> views) {
    List<View.ZoneUsage> usages = Lists.transform(views, View::getZoneUsage);
    if (usages.stream().noneMatch(View.ZoneUsage::hasColumn)) {
      Set<String> usedNames =
          usages.stream().flatMap(usage -> usage.names().stream()).collect(toSet());
      zones.keySet().stream()
          .filter(name -> !usedNames.contains(name))
          .toList()
          .forEach(name -> zones.put(name, ZoneDefinition.capture(name)));
      isDatabaseUnused = true;
    }
  }

  ZoneDefinition resolveZone(String name) {
    if (canCapture && AMBIGUOUS_NAMES.contains(name)) {
      throw new SchemaException("time zone '" + name + "' " + AMBIGUITY_MESSAGE);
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
            .filter(_ -> !isDatabaseUnused)
            .map(all -> all.getZones().get(name))
            .orElseGet(() -> ZoneDefinition.capture(name));
    zones.put(name, zone);
    return zone;
  }

  ZoneDatabase resolveDatabase() {
    if (database == null || isDatabaseUnused) {
      if (!canCapture) {
        throw new SchemaException("the stored schema has no time zone database");
      }
      database = ZoneDatabase.capture(zones);
      isDatabaseUnused = false;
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
  SchemaDefinition createDefinition(String ddl, int ddlVersion, Map<Integer, ViewPlan> plans) {
    return new SchemaDefinition(
        ddl,
        new TreeMap<>(
            Maps.filterEntries(
                zones, zone -> !zone.getValue().equals(baseZones.get(zone.getKey())))),
        ddlVersion,
        findDatabase()
            .map(ZoneDatabase::getEncoded)
            .filter(
                encoded -> !baseDatabase.map(ZoneDatabase::getEncoded).equals(Optional.of(encoded)))
            .orElse(null),
        plans);
  }
}
