package io.snaproll.store;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys that any release writes. Every other object in a store is foreign, and so is every
 * object of a lake or backup in a subdirectory, because each pattern has a fixed depth. Code that
 * deletes what it has listed must check {@link #isOwned}.
 */
public final class StoreKeys {
  /** The first segment of every key. */
  public static final List<String> ROOT_NAMES =
      List.of(
          "config",
          "claim",
          "restoration",
          "log",
          "manifests",
          "boundary",
          "backups",
          "data",
          "changelog",
          "index",
          "checkpoints",
          "rollups",
          "iceberg",
          "iceberg-current",
          "processes",
          "tmp");

  private static final Pattern KEY =
      Pattern.compile(
          """
          config | claim | restoration | boundary/last
          | (log|manifests|boundary|backups)/%1$s
          | data/_index/\\d+/%1$s-%2$s
          | data/%4$s/(small|packed/\\d+)/%1$s-%2$s\\.parquet
          | (changelog|checkpoints|rollups)/\\d+/%1$s([-.]\\p{XDigit}+)*
          | index/(generation-%1$s/)?\\d+/
            ((manifests|uploads)/%1$s | files/%1$s-\\p{XDigit}{8}-%1$s-%1$s\\.run)
          | iceberg-current/%4$s/data/[-\\w]+\\.parquet
          | iceberg(-current)?/%4$s/metadata/(version-hint\\.text | v\\d+(\\.metadata\\.json|-[^/]+))
          | processes/(sentinel-%3$s | challenge-%2$s-%2$s(-missing)?)
          | tmp/(probe-)?%3$s(-\\d+)?
          """
              .formatted(
                  "\\d{16}",
                  "\\p{XDigit}{16}",
                  "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}",
                  "\\w+"),
          Pattern.COMMENTS);

  private static final List<String> DERIVED_PREFIXES =
      List.of("changelog/", "index/", "checkpoints/", "rollups/");

  public static final String ENTRY_PREFIX = "log/";
  public static final String BOUNDARY_PREFIX = "boundary/";

  private StoreKeys() {}

  /**
   * Returns whether cleanup may have deleted a log entry, given the last marker of the boundary.
   */
  static boolean isExpiredEntry(String entryKey, String markerKey) {
    return markerKey.compareTo(BOUNDARY_PREFIX + entryKey.substring(ENTRY_PREFIX.length())) >= 0;
  }

  /** Returns whether the object is regenerated from the events if it is lost. */
  static boolean isDerived(String key) {
    return DERIVED_PREFIXES.stream().anyMatch(key::startsWith);
  }

  public static boolean isOwned(String key) {
    return KEY.matcher(key).matches();
  }

  /** Returns whether an owned key may start with {@code prefix}, which ends with a slash. */
  @SuppressWarnings("JdkObsolete") // Only hitEnd reports a partial match.
  public static boolean isOwnedPrefix(String prefix) {
    Matcher matcher = KEY.matcher(prefix);
    return !matcher.matches() && matcher.hitEnd();
  }
}
