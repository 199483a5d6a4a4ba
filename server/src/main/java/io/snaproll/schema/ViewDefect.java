package io.snaproll.schema;

/**
 * A reason, which follows from one version of the schema alone, why a named view must not answer at
 * the snapshots of that version.
 *
 * @param message names the view and the repair
 * @param isTemporary whether the switch of a pending replacement ends it
 */
public record ViewDefect(int viewId, Kind kind, String message, boolean isTemporary) {
  /** What is wrong with the view. */
  public enum Kind {
    /** Release 4 stored the plan of another view under its id. */
    FOREIGN_PLAN,
    /** It contains a definition of another view that has failed, or that the name does not have. */
    OBSOLETE_PARENT,
    /** It no longer keeps the sellers apart. Only reads of a seller's own rows are refused. */
    LOST_ISOLATION
  }
}
