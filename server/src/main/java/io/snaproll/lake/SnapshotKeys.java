package io.snaproll.lake;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.StoreKeys;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** Object names that start with a snapshot id, padded so that key order is snapshot order. */
public final class SnapshotKeys {
  private static final int DIGIT_COUNT = 16;
  private static final Pattern KEY = Pattern.compile(".*/\\d{" + DIGIT_COUNT + "}[^/]*");

  private SnapshotKeys() {}

  public static String format(long snapshotId) {
    return Strings.padStart(Long.toString(snapshotId), DIGIT_COUNT, '0');
  }

  /** Returns the snapshot id at the start of the last segment of {@code key}. */
  public static long parse(String key) {
    int start = key.lastIndexOf('/') + 1;
    return Long.parseLong(key, start, start + DIGIT_COUNT, 10);
  }

  /** Lists the keys below {@code prefix} that {@link #parse} accepts, ignoring foreign files. */
  public static List<String> list(ObjectStore store, String prefix) throws IOException {
    checkArgument(StoreKeys.isOwnedPrefix(prefix), "StoreKeys lacks prefix=%s", prefix);
    return store.list(prefix).stream()
        .filter(KEY.asMatchPredicate().and(StoreKeys::isOwned))
        .toList();
  }
}
