package io.snaproll.sql;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.engine.EngineConnection;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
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

  private SessionZone getZone(String name) {
    return zonesBySpelling.get(
        name,
        _ ->
            UTC_NAME.matcher(name).matches()
                ? SessionZone.createUtcAlias(name)
                : SessionZone.create(name));
  }
}
