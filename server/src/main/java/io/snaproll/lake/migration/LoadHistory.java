package io.snaproll.lake.migration;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The state and the rules by which feature level 3 decided the commits of loads. It is empty at
 * every other level. The field name is part of the lake format.
 *
 * @param onlyWriters by table id, the cursor of the load that has written all of the table's events
 *     since that load's last start
 */
public record LoadHistory(Map<Integer, String> onlyWriters) {
  public static final int FEATURE_LEVEL = 3;
  public static final LoadHistory EMPTY = new LoadHistory(Map.of());
  public static final String OTHER_WRITE_DETAIL =
      "the table has had other writes than those of Load-Only-Writer and Load-Id";

  private static final String START_POSITION_PREFIX = "0-";

  /** Follows the name of a load that took over from the only writer behind its own start. */
  private static final String SUCCESSOR_SUFFIX = "+";

  private static final Pattern FILE_IDENTITY_NAME =
      Pattern.compile("load/.*/(command|content|file(\\.[a-z]+)?)\\.[0-9a-f]{32}", Pattern.DOTALL);

  /** Returns whether release 3's {@code load} created the cursor, in order to recognize a file. */
  public static boolean isFileIdentity(String cursorName) {
    return FILE_IDENTITY_NAME.matcher(cursorName).matches();
  }

  /** Such cursors had a limit of their own, which {@link #computeCursorLimit} returns. */
  public static boolean isFileCursor(String cursorName) {
    return cursorName.startsWith("file.", cursorName.lastIndexOf('/') + 1);
  }

  public static int computeCursorLimit(String cursorName, int maxLoadCursorCount) {
    return isFileCursor(cursorName) ? maxLoadCursorCount * 7 / 2 : maxLoadCursorCount;
  }

  /** Returns whether a load's commit meets its condition that {@code onlyWriter} is one. */
  public boolean allowsCommit(String loadName, String onlyWriter) {
    return !Collections.disjoint(
        onlyWriters.values(), List.of(onlyWriter, loadName, loadName + SUCCESSOR_SUFFIX));
  }

  public LoadHistory recordLoadWrite(
      int tableId, String loadName, @Nullable String expectedPosition, boolean isConditional) {
    if (loadName.equals(onlyWriters.get(tableId))
        || (expectedPosition != null && expectedPosition.startsWith(START_POSITION_PREFIX))) {
      return withOnlyWriter(tableId, loadName);
    }
    return withOnlyWriter(tableId, isConditional ? loadName + SUCCESSOR_SUFFIX : null);
  }

  public LoadHistory recordOtherWrite(int tableId) {
    return withOnlyWriter(tableId, null);
  }

  private LoadHistory withOnlyWriter(int tableId, @Nullable String loadName) {
    Map<Integer, String> writers = new TreeMap<>(onlyWriters);
    writers.compute(tableId, (_, _) -> loadName);
    return new LoadHistory(writers);
  }
}
