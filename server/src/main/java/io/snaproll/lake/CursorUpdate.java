package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Moves a cursor, the position up to which a source's events are in the lake, if it is still at
 * {@code expectedPosition}. The lake does not interpret a position. The field names are part of the
 * lake format.
 *
 * @param expectedPosition null if the cursor must not exist yet. Of the load cursors of one commit,
 *     only the first is compared.
 * @param onlyWriter null, or a load's cursor. The commit is then refused unless that load is its
 *     table's only writer, or was until this one took over, and no other write has followed. From
 *     feature level 3.
 */
public record CursorUpdate(
    String name,
    @Nullable String expectedPosition,
    String position,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String onlyWriter) {
  /** The detail of a refusal because of {@code onlyWriter}. */
  public static final String OTHER_WRITE_DETAIL =
      "the table has had other writes than those of Load-Only-Writer and Load-Id";

  /** Begins the name of a file load's cursor, which the lake may forget. */
  public static final String LOAD_PREFIX = "load/";

  /** Begins the load id of a single file's cursor. These have their own limit from level 3. */
  public static final String FILE_ID_PREFIX = "file.";

  public CursorUpdate(String name, @Nullable String expectedPosition, String position) {
    this(name, expectedPosition, position, null);
  }
}
