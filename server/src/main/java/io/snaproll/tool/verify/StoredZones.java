package io.snaproll.tool.verify;

import io.snaproll.schema.Schema;
import io.snaproll.schema.ZoneDefinition;
import io.snaproll.schema.ZoneOffsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Makes {@code AT TIME ZONE} in DuckDB follow the rules that the lake stores. They define the
 * views, and DuckDB's own time zone data differs from them whenever a government has changed a zone
 * between the two releases.
 */
final class StoredZones {
  /** Planning time grows with the binary search, so later instants scan a list instead. */
  private static final long SEARCHED_CYCLE_MICROS = ZoneOffsets.CYCLE_MICROS / 8;

  /** About 36 years. A join on this range of instants leaves few periods to compare. */
  private static final long JOINED_RANGE_MICROS = 1L << 50;

  /** Like {@code timezone}, for any zone of the lake's database. */
  static final String ANY_ZONE_FUNCTION = "_convert_to_any_zone";

  private StoredZones() {}

  static List<String> listStatements(Schema schema) {
    List<String> statements = new ArrayList<>();
    if (!schema.zones().isEmpty()) {
      statements.add(formatNamedZoneMacro(schema.zones()));
    }
    schema.findZoneDatabase().ifPresent(all -> statements.add(formatAnyZoneMacro(all.getZones())));
    return statements;
  }

  /** A search in an expression would be too large for 600 zones, so the macro joins two tables. */
  private static String formatAnyZoneMacro(Map<String, ZoneDefinition> zones) {
    Map<ZoneDefinition, Integer> idsByRules = new HashMap<>();
    StringJoiner names = new StringJoiner(", ");
    StringJoiner periods = new StringJoiner(", ");
    zones.forEach(
        (name, zone) -> {
          ZoneOffsets offsets = new ZoneOffsets(zone);
          if (idsByRules.putIfAbsent(zone, idsByRules.size()) == null) {
            periods.add(
                "(%d, %s, %s)"
                    .formatted(
                        idsByRules.get(zone),
                        formatList(offsets, offsets::getStartMicros),
                        formatList(offsets, offsets::getOffsetMicros)));
          }
          names.add(
              "(%s, %d, %d)"
                  .formatted(
                      Sql.quoteText(name), idsByRules.get(zone), offsets.getCycleStartMicros()));
        });
    return """
    CREATE TABLE _zones AS FROM (VALUES %1$s) AS _rows(_zone_name, _rules_id, _cycle_start);
    CREATE TABLE _periods AS
      SELECT *, unnest(generate_series(greatest(_start, -(1::BIGINT << 56)) // %3$d, _end // %3$d)) AS _range
      FROM (SELECT *, lead(_start, 1, 1::BIGINT << 58) OVER (PARTITION BY _id ORDER BY _start) AS _end
        FROM (SELECT _id, unnest(_starts) AS _start, unnest(_offsets) AS _offset
          FROM (VALUES %2$s) AS _rows(_id, _starts, _offsets)));
    CREATE MACRO %4$s(_zone, _instant) AS make_timestamp(epoch_us(_instant) + (
      SELECT _offset
      FROM (SELECT _rules_id, CASE WHEN epoch_us(_instant) < _cycle_start THEN epoch_us(_instant)
          ELSE _cycle_start + (epoch_us(_instant) - _cycle_start) %% %5$d END AS _micros
        FROM main._zones WHERE _zone_name = _zone)
      JOIN main._periods ON _id = _rules_id AND _range = _micros // %3$d
        AND _start <= _micros AND _micros < _end))
    """
        .formatted(
            names, periods, JOINED_RANGE_MICROS, ANY_ZONE_FUNCTION, ZoneOffsets.CYCLE_MICROS);
  }

  /** Shadows DuckDB's {@code timezone} function, which implements {@code AT TIME ZONE}. */
  private static String formatNamedZoneMacro(Map<String, ZoneDefinition> zones) {
    StringBuilder offset = new StringBuilder("CASE zone_name");
    new TreeMap<>(zones)
        .forEach(
            (name, zone) ->
                offset.append(
                    " WHEN %s THEN %s".formatted(Sql.quoteText(name), formatOffset(zone))));
    return "CREATE MACRO timezone(zone_name, instant) AS make_timestamp(epoch_us(instant) + %s END)"
        .formatted(offset);
  }

  private static String formatOffset(ZoneDefinition zone) {
    ZoneOffsets offsets = new ZoneOffsets(zone);
    String micros = "epoch_us(instant)";
    long cycleStart = offsets.getCycleStartMicros();
    if (cycleStart == Long.MAX_VALUE) {
      return formatSearch(offsets, micros, 0, offsets.getPeriodCount());
    }
    long searchEnd = cycleStart + SEARCHED_CYCLE_MICROS;
    int searchedCount =
        (int)
            IntStream.range(0, offsets.getPeriodCount())
                .filter(index -> offsets.getStartMicros(index) < searchEnd)
                .count();
    String folded =
        "(%1$d + (%2$s - %1$d) %% %3$d)".formatted(cycleStart, micros, ZoneOffsets.CYCLE_MICROS);
    return "CASE WHEN %s < %d THEN %s ELSE %s[len(list_filter(%s, lambda _start: _start <= %s))] END"
        .formatted(
            micros,
            searchEnd,
            formatSearch(offsets, micros, 0, searchedCount),
            formatList(offsets, offsets::getOffsetMicros),
            formatList(offsets, offsets::getStartMicros),
            folded);
  }

  /** Returns one value for each period as a single constant, which is cheap to plan. */
  private static String formatList(ZoneOffsets offsets, IntToLongFunction valueByIndex) {
    long[] values = IntStream.range(0, offsets.getPeriodCount()).mapToLong(valueByIndex).toArray();
    return "CAST('" + Arrays.toString(values) + "' AS BIGINT[])";
  }

  /** Returns a binary search over the periods from {@code fromIndex} up to {@code toIndex}. */
  private static String formatSearch(
      ZoneOffsets offsets, String micros, int fromIndex, int toIndex) {
    if (toIndex - fromIndex == 1) {
      return Long.toString(offsets.getOffsetMicros(fromIndex));
    }
    int middle = (fromIndex + toIndex) >>> 1;
    return "CASE WHEN %s < %d THEN %s ELSE %s END"
        .formatted(
            micros,
            offsets.getStartMicros(middle),
            formatSearch(offsets, micros, fromIndex, middle),
            formatSearch(offsets, micros, middle, toIndex));
  }
}
