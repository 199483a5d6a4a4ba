package io.snaproll.tool.verify;

import com.google.common.collect.Maps;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import io.snaproll.schema.ZoneDefinition;
import io.snaproll.schema.ZoneOffsets;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Compares the time zone rules of a schema's views with this release's and with DuckDB's. */
final class ZoneWarnings {
  private static final long START_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
  private static final long END_DAY = LocalDate.of(2050, 1, 1).toEpochDay();

  /** DuckDB would take many seconds to convert each day in each zone. */
  private static final int ALL_ZONES_STEP_DAYS = 30;

  private ZoneWarnings() {}

  /** {@code database} has the {@link StoredZones} of {@code schema}. */
  static List<String> listWarnings(DuckDb database, Schema schema) throws IOException {
    Set<String> names = new TreeSet<>();
    schema.views().stream().map(View::getZoneUsage).forEach(usage -> names.addAll(usage.names()));
    Map<String, ZoneDefinition> zones =
        new TreeMap<>(Maps.filterKeys(schema.zones(), names::contains));
    Set<String> disputedNames = new TreeSet<>();
    for (String name : names) {
      disputedNames.addAll(queryDisputedNames(database, "timezone", List.of(name), 1));
    }
    if (schema.views().stream().anyMatch(view -> view.getZoneUsage().hasColumn())) {
      zones.putAll(schema.findZoneDatabase().orElseThrow().getZones());
      disputedNames.addAll(
          queryDisputedNames(
              database,
              StoredZones.ANY_ZONE_FUNCTION,
              List.copyOf(zones.keySet()),
              ALL_ZONES_STEP_DAYS));
    }
    zones.keySet().retainAll(ZoneId.getAvailableZoneIds());
    zones.entrySet().removeIf(zone -> isCurrent(zone.getKey(), zone.getValue()));
    disputedNames.removeAll(zones.keySet());
    List<String> warnings = new ArrayList<>();
    if (!zones.isEmpty()) {
      warnings.add(
          "the lake has outdated rules for the time zones %s; to replace them, drop all views that can use such a zone and create them again, in one change"
              .formatted(zones.keySet()));
    }
    if (!disputedNames.isEmpty()) {
      warnings.add(
          "the bundled DuckDB has other rules for the time zones %s; a query over duckdb-view follows those, and the views and verify follow the lake's"
              .formatted(disputedNames));
    }
    return warnings;
  }

  private static boolean isCurrent(String name, ZoneDefinition stored) {
    ZoneDefinition current = ZoneDefinition.capture(name);
    if (current.equals(stored)) {
      return true;
    }
    ZoneOffsets storedOffsets = new ZoneOffsets(stored);
    ZoneOffsets currentOffsets = new ZoneOffsets(current);
    return LongStream.range(START_DAY, END_DAY)
        .map(TimeUnit.DAYS::toMicros)
        .allMatch(
            micros -> storedOffsets.toLocalMicros(micros) == currentOffsets.toLocalMicros(micros));
  }

  /** Returns the zones in which {@code macro} differs from DuckDB within ten years of now. */
  private static List<String> queryDisputedNames(
      DuckDb database, String macro, List<String> names, int stepDays) throws IOException {
    return database.queryStrings(
        """
        SELECT DISTINCT _name
        FROM (SELECT name AS _name FROM pg_timezone_names() WHERE name IN (%s)),
          range(now() - INTERVAL 10 YEAR, now() + INTERVAL 10 YEAR, INTERVAL %d DAY) AS _times(_time)
        WHERE %s(_name, _time) <> system.main.timezone(_name, _time)
        """
            .formatted(Sql.joinList(names, Sql::quoteText), stepDays, macro));
  }
}
