package io.snaproll.sql.value;

import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.time.Instant;
import java.util.Arrays;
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
  public static final long FIRST_SECOND = Instant.parse("1900-01-01T00:00:00Z").getEpochSecond();
  public static final long LAST_SECOND = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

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
  public static SessionZone create(String name) {
    return new SessionZone(name, false);
  }

  public static SessionZone createUtcAlias(String name) {
    return new SessionZone(name, true);
  }

  public String name() {
    return name;
  }

  /** Returns the zone of a type's calendar; that of a TIMESTAMP has no transitions. */
  public SessionZone selectForType(SqlType type) {
    return type == SqlType.TIMESTAMPTZ ? this : UTC;
  }

  public boolean isUtc() {
    return isUtc;
  }

  /**
   * Returns whether {@link #assignOffsets} is due. A POSIX rule, which follows a comma, can change
   * the offset twice between two samples, so only the engine applies it.
   */
  public boolean needsOffsets() {
    return !isUtc && periods == null && name.indexOf(',') < 0;
  }

  /** Takes the start of each period of constant offset, in order, and that offset. */
  public void assignOffsets(long[] starts, long[] offsets) {
    long[] localStarts = new long[starts.length];
    Arrays.setAll(localStarts, i -> starts[i] + offsets[i]);
    periods = new Periods(starts, localStarts, offsets);
  }

  public long getOffset(long instant) {
    if (isUtc) {
      return 0;
    }
    Periods known = getPeriods(instant);
    return known.offsets[findPeriodIndex(known.starts, instant)];
  }

  public long toLocalTime(long instant) {
    return instant + getOffset(instant);
  }

  public long toInstant(long localTime) {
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
  public long toComparableLocalTime(long instant) {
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
}
