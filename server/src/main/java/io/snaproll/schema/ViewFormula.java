package io.snaproll.schema;

import java.util.List;

/**
 * The meaning of a view's SELECT, in the order of {@link View#dimensions} and {@link
 * View#measures}. Immutable.
 *
 * @param inputs the tables of FROM. With several, a row is a combination of theirs, {@code filter}
 *     includes the conditions of the joins, and a column's name is that of {@link #qualifyName}.
 * @param isPortable whether DuckDB gives {@link View#selectSql} this meaning as it was written
 */
public record ViewFormula(
    List<Input> inputs,
    Formula filter,
    List<Formula> dimensions,
    List<Aggregate> aggregates,
    boolean isPortable) {
  /** {@code qualifier} is the table's alias, or else its name. */
  public record Input(Table table, String qualifier) {}

  public boolean hasJoin() {
    return inputs.size() > 1;
  }

  public static String qualifyName(String qualifier, String columnName) {
    return qualifier + "." + columnName;
  }

  /** COUNT or SUM of the values that are not NULL. The argument includes any FILTER. */
  public record Aggregate(boolean isCount, Formula argument) {
    /** Returns whether it counts rows, as {@code SUM(CASE WHEN c THEN 1 ELSE 0 END)} does too. */
    public boolean countsRows() {
      return isCount || isZeroOrOne(argument);
    }

    private static boolean isZeroOrOne(Formula formula) {
      return switch (formula) {
        case Formula.Constant(ColumnType type, Object value) ->
            type.isInteger() && (value == null || value.equals(0L) || value.equals(1L));
        case Formula.Choice choice ->
            isZeroOrOne(choice.elseValue())
                && choice.values().stream().allMatch(Aggregate::isZeroOrOne);
        default -> false;
      };
    }
  }
}
