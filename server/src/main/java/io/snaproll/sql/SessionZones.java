package io.snaproll.sql;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.value.SessionZone;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the spellings of time zones. An engine decides each one once, except those that a JVM
 * sends for its own zone, so that connecting starts no engine. Thread-safe.
 */
final class SessionZones {
  private static final int MAX_SPELLING_COUNT = 1_024;

  /** The JDK's SystemV zones are not IANA's. */
  private static final Map<String, String> IANA_NAMES_BY_UPPER_CASE =
      ZoneId.getAvailableZoneIds().stream()
          .filter(name -> !name.startsWith("SystemV/"))
          .collect(toUnmodifiableMap(Ascii::toUpperCase, name -> name));

  private static final Pattern UTC_NAME = Pattern.compile("(Etc/)?(UTC|GMT)");
  private static final Pattern JDBC_OFFSET = Pattern.compile("GMT[+-][0-2]\\d:[0-5]\\d");

  /** The fields of an interval are syntax, which a quoted value cannot have. */
  private static final Pattern INTERVAL = Pattern.compile("INTERVAL '[^']*'( (hour|to|minute))*");

  /** Exceeds the largest offset that PostgreSQL accepts, which is one week. */
  private static final long MARGIN_SECONDS = 8 * 86_400;

  /** PostgreSQL gives this name to an offset with seconds, but refuses it as a value. */
  private static final Pattern NAME_WITH_SECONDS =
      Pattern.compile("<([+-](\\d+:\\d\\d:(?!00)\\d\\d))>[+-]\\2");

  /** Samples each day, and bisects the days in which the offset changes. */
  private static final String TRANSITIONS_SQL =
      """
      WITH RECURSIVE ranges(low, high) AS (
        SELECT low, low + 86400 FROM generate_series(%1$d::bigint, %2$d, 86400) low
        WHERE date_part('timezone', to_timestamp(low)) <> date_part('timezone', to_timestamp(low + 86400))
        UNION ALL
        SELECT CASE WHEN is_before THEN middle ELSE low END, CASE WHEN is_before THEN high ELSE middle END
        FROM ranges, LATERAL (SELECT (low + high) >> 1) m(middle), LATERAL (
          SELECT date_part('timezone', to_timestamp(middle)) = date_part('timezone', to_timestamp(low))) b(is_before)
        WHERE high - low > 1)
      SELECT second, date_part('timezone', to_timestamp(second))::bigint
      FROM (SELECT %1$d UNION ALL SELECT high FROM ranges WHERE high - low = 1) t(second) ORDER BY 1\
      """
          .formatted(
              SessionZone.FIRST_SECOND - MARGIN_SECONDS, SessionZone.LAST_SECOND + MARGIN_SECONDS);

  private final Cache<String, SessionZone> zonesBySpelling =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SPELLING_COUNT).build();

  /** Returns null if an engine must resolve {@code spelling}. */
  @Nullable SessionZone findZone(String spelling) {
    String upperCase = Ascii.toUpperCase(spelling);
    String name =
        JDBC_OFFSET.matcher(upperCase).matches()
            ? upperCase
            : IANA_NAMES_BY_UPPER_CASE.get(upperCase);
    return name == null ? zonesBySpelling.getIfPresent(spelling) : getZone(name);
  }

  /** Throws PostgreSQL's error for an invalid {@code spelling}. */
  SessionZone resolveZone(String spelling, EngineConnection connection, WorkLimits limits)
      throws IOException {
    connection.runScript(
        INTERVAL.matcher(spelling).matches()
            ? "SET TIME ZONE " + spelling
            : Setting.TIME_ZONE.formatAssignment(spelling));
    var show = new EngineConnection.Binding("SHOW TimeZone", List.of(), List.of());
    SessionZone zone =
        getZone(requireNonNull(connection.queryText(show, limits).getFirst().getFirst()));
    zonesBySpelling.put(spelling, zone);
    return zone;
  }

  /** Returns the statement that gives an engine's session {@code zone}. */
  static String formatAssignment(SessionZone zone) {
    Matcher offset = NAME_WITH_SECONDS.matcher(zone.name());
    return Setting.TIME_ZONE.formatAssignment(
        offset.matches() ? "INTERVAL '" + offset.group(1) + "'" : zone.name());
  }

  static void loadOffsets(SessionZone zone, EngineConnection connection, WorkLimits limits)
      throws IOException {
    if (zone.needsOffsets()) {
      connection.runScript(formatAssignment(zone));
      List<List<@Nullable String>> rows =
          connection.queryText(
              new EngineConnection.Binding(TRANSITIONS_SQL, List.of(), List.of()), limits);
      zone.assignOffsets(readMicros(rows, 0), readMicros(rows, 1));
    }
  }

  private static long[] readMicros(List<List<@Nullable String>> rows, int column) {
    return rows.stream()
        .mapToLong(
            row -> TimeUnit.SECONDS.toMicros(Long.parseLong(requireNonNull(row.get(column)))))
        .toArray();
  }

  private SessionZone getZone(String name) {
    return zonesBySpelling.get(
        name,
        _ ->
            UTC_NAME.matcher(name).matches()
                ? SessionZone.createUtcAlias(name)
                : SessionZone.create(name));
  }
}
