package io.snaproll.lake;

import org.jspecify.annotations.Nullable;

/**
 * Moves a cursor, the position up to which a source's events are in the lake, if it is still at
 * {@code expectedPosition}. The lake does not interpret a position. The field names are part of the
 * lake format.
 *
 * @param expectedPosition null if the cursor must not exist yet. Of the load cursors of one commit,
 *     only the first is compared.
 */
public record CursorUpdate(String name, @Nullable String expectedPosition, String position) {
  /** Begins the name of a file load's cursor, which the lake may forget. */
  public static final String LOAD_PREFIX = "load/";

  /** Begins the load id of a single file's cursor. These have their own limit from level 3. */
  public static final String FILE_ID_PREFIX = "file.";
}
