package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import java.util.List;

/**
 * The declaration of a CHECK. Immutable.
 *
 * @param columns the table's at that time, whose names {@code condition} uses
 * @param validationViewId in a state of validation, the view whose backfill checks the rows
 */
public record CheckConstraint(
    String name,
    Expression condition,
    List<Column> columns,
    int ddlVersion,
    State state,
    int validationViewId) {
  static final int NO_VIEW_ID = -1;

  /** What is known of the rows that precede the constraint. New events pass it in every state. */
  public enum State {
    VALID,
    NOT_VALID,
    /** It is being validated, and is dropped if a row fails it. */
    ADDING,
    /** It is being validated, and is NOT_VALID again if a row fails it. */
    VALIDATING
  }

  /** Returns the name of the view that validates it, which no statement can spell. */
  public static String formatViewName(String tableName, String constraintName) {
    return tableName + "." + constraintName;
  }

  public static boolean isValidationName(String viewName) {
    return viewName.contains(".");
  }

  CheckConstraint withState(State newState, int viewId) {
    return new CheckConstraint(name, condition, columns, ddlVersion, newState, viewId);
  }
}
