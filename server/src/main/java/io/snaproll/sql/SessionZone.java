package io.snaproll.sql;

import static java.util.Objects.requireNonNull;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The time zone of a session. Its offsets from 1900 to 2100 are read from an engine when a
 * statement first needs one, so a tile and the engine cannot disagree. A conversion for which it
 * has no offset throws DATETIME_FIELD_OVERFLOW, which passes a tile to the engine. Times are in
 * microseconds. Thread-safe.
 */
public final class SessionZone {
  public static final SessionZone UTC = createUtcAlias("UTC");

  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long FIRST_SECOND = Instant.parse("1900-01-01T00:00:00Z").getEpochSecond();
  private static final long LAST_SECOND = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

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
          .formatted(FIRST_SECOND - MARGIN_SECONDS, LAST_SECOND + MARGIN_SECONDS);

  /**
   * The periods of constant offset, in order.
   *
   * @param localStarts each start plus its own offset. A skipped local time is thus in the period
   *     before a transition, and a repeated one in the period after it, as in PostgreSQL.
   */
  private record Periods(long[] starts, long[] localStarts, long[] offsets) {}

  private final String name;
  private final boolean isUtc;
  private volatile @Nullable Periods periods;

  private SessionZone(String name, boolean isUtc) {
    this.name = name;
    this.isUtc = isUtc;
  }

  /** {@code name} is spelled as SHOW returns it. */
  static SessionZone create(String name) {
    return new SessionZone(name, false);
  }

  static SessionZone createUtcAlias(String name) {
    return new SessionZone(name, true);
  }

  public String name() {
    return name;
  }

  /** Returns the statement that gives an engine's session this zone. */
  String formatAssignment() {
    Matcher offset = NAME_WITH_SECONDS.matcher(name);
    return Setting.TIME_ZONE.formatAssignment(
        offset.matches() ? "INTERVAL '" + offset.group(1) + "'" : name);
  }

  boolean isUtc() {
    return isUtc;
  }

  /**
   * Returns whether {@link #loadOffsets} is due. A POSIX rule, which follows a comma, can change
   * the offset twice between two samples, so only the engine applies it.
   */
  boolean needsOffsets() {
    return !isUtc && periods == null && name.indexOf(',') < 0;
  }

  void loadOffsets(EngineConnection connection, WorkLimits limits) throws IOException {
    if (!needsOffsets()) {
      return;
    }
    connection.runScript(formatAssignment());
    List<List<@Nullable String>> rows =
        connection.queryText(
            new EngineConnection.Binding(TRANSITIONS_SQL, List.of(), List.of()), limits);
    long[] starts = readMicros(rows, 0);
    long[] offsets = readMicros(rows, 1);
    long[] localStarts = new long[starts.length];
    Arrays.setAll(localStarts, i -> starts[i] + offsets[i]);
    periods = new Periods(starts, localStarts, offsets);
  }

  long getOffset(long instant) {
    if (isUtc) {
      return 0;
    }
    Periods known = getPeriods(instant);
    return known.offsets[findPeriodIndex(known.starts, instant)];
  }

  long toLocalTime(long instant) {
    return instant + getOffset(instant);
  }

  long toInstant(long localTime) {
    if (isUtc) {
      return localTime;
    }
    Periods known = getPeriods(localTime);
    return localTime - known.offsets[findPeriodIndex(known.localStarts, localTime)];
  }

  /**
   * Returns the local time with which every other compares as its instant does with {@code
   * instant}. Beside a transition there is none: two local times have that instant, or none has.
   */
  long toComparableLocalTime(long instant) {
    if (isUtc) {
      return instant;
    }
    Periods known = getPeriods(instant);
    int index = findPeriodIndex(known.starts, instant);
    for (int i = Math.max(1, index); i <= index + 1 && i < known.starts.length; i++) {
      if (Math.abs(instant - known.starts[i])
          <= Math.abs(known.offsets[i] - known.offsets[i - 1])) {
        throw createEngineOnlyError();
      }
    }
    return instant + known.offsets[index];
  }

  private Periods getPeriods(long time) {
    Periods known = periods;
    if (known == null
        || time < FIRST_SECOND * MICROS_PER_SECOND
        || time > LAST_SECOND * MICROS_PER_SECOND) {
      throw createEngineOnlyError();
    }
    return known;
  }

  private SqlException createEngineOnlyError() {
    return SqlState.DATETIME_FIELD_OVERFLOW.createError(
        "only the engine can convert this time in TimeZone=" + name);
  }

  private static int findPeriodIndex(long[] starts, long time) {
    int index = Arrays.binarySearch(starts, time);
    return index >= 0 ? index : -index - 2;
  }

  private static long[] readMicros(List<List<@Nullable String>> rows, int column) {
    return rows.stream()
        .mapToLong(row -> Long.parseLong(requireNonNull(row.get(column))) * MICROS_PER_SECOND)
        .toArray();
  }
}
