package io.snaproll.lake;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A pin or a tag, which keeps a snapshot queryable.
 *
 * @param name the pin id or the tag name
 * @param commitTimeMillis the commit time of {@code snapshotId}
 * @param createSnapshotId the log entry that created the hold
 * @param expiryLogTimeMillis the log time at which a pin ends; {@code Long.MAX_VALUE} for a tag
 * @param expiryTimeMillis the same moment by the wall clock, for display
 * @param owner the creator of a pin; null for a tag
 */
public record Hold(
    String name,
    long snapshotId,
    long commitTimeMillis,
    long createSnapshotId,
    long expiryLogTimeMillis,
    long expiryTimeMillis,
    @Nullable Principal owner) {
  public static final String SQL_PIN_PREFIX = "sql-";
  public static final long SQL_PIN_TTL_MILLIS = 600_000;
  public static final String DAILY_TAG_PREFIX = "daily-";
  private static final Pattern DAILY_TAG_NAME =
      Pattern.compile(DAILY_TAG_PREFIX + "\\d{4}-\\d{2}-\\d{2}");

  public boolean hasDailyName() {
    return DAILY_TAG_NAME.matcher(name).matches();
  }

  /** A SQL transaction and a seller read only rollups. */
  boolean protectsEventFiles() {
    return !name.startsWith(SQL_PIN_PREFIX) && (owner == null || owner.role() != AccessRole.SELLER);
  }
}
