package io.snaproll.lake;

import org.jspecify.annotations.Nullable;

/**
 * Moves a cursor, the position up to which a source's events are in the lake, if it is still at
 * {@code expectedPosition}. The lake does not interpret a position. The field names are part of the
 * lake format.
 *
 * @param expectedPosition null if the cursor must not exist yet
 */
public record CursorUpdate(String name, @Nullable String expectedPosition, String position) {
  /** Begins the name of a file load's cursor, which the lake may forget. */
  public static final String LOAD_PREFIX = "load/";
}
