package io.snaproll.schema;

import java.util.List;

/**
 * A reason, which follows from one version of the schema alone, why a named view must not answer at
 * the snapshots of that version.
 *
 * @param message names the view and the repair
 * @param isTemporary whether the switch of a pending replacement ends it
 * @param dimensionIndexes for a DROPPED_COLUMN, the only dimensions that must not be read
 */
public record ViewDefect(
    int viewId, Kind kind, String message, boolean isTemporary, List<Integer> dimensionIndexes) {
  ViewDefect(int viewId, Kind kind, String message, boolean isTemporary) {
    this(viewId, kind, message, isTemporary, List.of());
  }

  /** What is wrong with the view. */
  public enum Kind {
    /** Release 4 stored the plan of another view under its id. */
    FOREIGN_PLAN,
    /** It contains a definition of another view that has failed, or that the name does not have. */
    OBSOLETE_PARENT,
    /** It has a table's current rows with a column that is dropped, and NULL in later events. */
    DROPPED_COLUMN,
    /** Its grant refuses the tokens that it is meant for. Other callers may read it. */
    LOST_ISOLATION
  }
}
