package io.snaproll.schema;

import java.util.List;
import java.util.Set;

/**
 * A materialized view: a filter, a grouping and sums over one table. Each row adds one {@link
 * Contribution} to one group, and that contribution depends on the row alone, so a retraction
 * reaches the group that the addition reached. Immutable and thread-safe.
 */
public final class View {
  /**
   * The session settings under which DuckDB evaluates a view exactly as {@link #evaluate} does. Its
   * expression rewriter turns {@code 2 * x * 3} into {@code 6 * x}, and such a reordering can
   * overflow on a row for which the written expression does not.
   */
  public static final String DUCKDB_SETTINGS_SQL =
      "SET TimeZone = 'UTC'; SET disabled_optimizers = 'expression_rewriter'";

  /** The zones that a view names, and whether it takes one from a column. */
  public record ZoneUsage(Set<String> names, boolean hasColumn) {}

  /** The compiled SELECT. {@code accumulators} omits accumulator 0, the row count. */
  record Query(
      String sql,
      ViewFormula formula,
      Table table,
      Set<Integer> readColumnIndexes,
      ZoneUsage zoneUsage,
      Evaluator filter,
      List<Column> dimensions,
      List<TypedExpression> dimensionExpressions,
      List<TextType> dimensionTextTypes,
      List<Measure> measures,
      List<Evaluator> accumulators) {}

  private final int id;
  private final String name;
  private final Query query;
  private final int shardDimensionIndex;
  private final int unitDimensionIndex;
  private final int timeDimensionIndex;
  private final boolean hasGroupLimit;
  private final Evaluator[] dimensionEvaluators;
  private final Evaluator[] accumulatorEvaluators;

  View(
      int id,
      String name,
      Query query,
      int shardDimensionIndex,
      int unitDimensionIndex,
      boolean hasGroupLimit) {
    this.id = id;
    this.name = name;
    this.query = query;
    this.hasGroupLimit = hasGroupLimit;
    this.shardDimensionIndex = shardDimensionIndex;
    this.unitDimensionIndex = unitDimensionIndex;
    this.timeDimensionIndex = findTimeDimension(query.dimensions(), shardDimensionIndex);
    this.dimensionEvaluators =
        query.dimensionExpressions().stream()
            .map(TypedExpression::evaluator)
            .toArray(Evaluator[]::new);
    this.accumulatorEvaluators = query.accumulators().toArray(Evaluator[]::new);
  }

  private static int findTimeDimension(List<Column> dimensions, int shardDimensionIndex) {
    for (int i = 0; i < dimensions.size(); i++) {
      if (i != shardDimensionIndex && dimensions.get(i).type().isTemporal()) {
        return i;
      }
    }
    return -1;
  }

  /** Returns a number that no other view of the lake has, even after this one is dropped. */
  public int id() {
    return id;
  }

  public String name() {
    return name;
  }

  /** Returns {@code text} without trailing spaces if the dimension is a CHAR. */
  public String toStoredText(int dimensionIndex, String text) {
    return getTextType(dimensionIndex).isChar() ? TextFunctions.trimPadding(text) : text;
  }

  public TextType getTextType(int dimensionIndex) {
    return query.dimensionTextTypes().get(dimensionIndex);
  }

  /** Returns false if the view may have rows that precede {@link Contribution#checkTextSize}. */
  public boolean hasGroupLimit() {
    return hasGroupLimit;
  }

  public ZoneUsage getZoneUsage() {
    return query.zoneUsage();
  }

  /** Returns the table as it was when the view was created. */
  public Table table() {
    return query.table();
  }

  /** Returns the grouping columns in SELECT order; there is at least one. */
  public List<Column> dimensions() {
    return query.dimensions();
  }

  /** Returns whether the filter, a dimension or a measure reads that column of the table. */
  public boolean readsColumn(int columnIndex) {
    return query.readColumnIndexes().contains(columnIndex);
  }

  public List<Measure> measures() {
    return query.measures();
  }

  /** Returns the number of sums kept for a group, including accumulator 0, the row count. */
  public int accumulatorCount() {
    return accumulatorEvaluators.length + 1;
  }

  public int shardDimensionIndex() {
    return shardDimensionIndex;
  }

  /** Returns the dimension across which measures must not be added, or -1. */
  public int unitDimensionIndex() {
    return unitDimensionIndex;
  }

  /** Returns the first date or timestamp dimension other than the shard dimension, or -1. */
  public int timeDimensionIndex() {
    return timeDimensionIndex;
  }

  /**
   * Returns a positive hint of the distance between consecutive values of the time dimension, in
   * that dimension's unit. Values need not be multiples of it.
   */
  public long timeBucketWidth() {
    return timeDimensionIndex < 0
        ? 1
        : query.dimensionExpressions().get(timeDimensionIndex).bucketWidth();
  }

  /** Returns the index of the dimension, or -1. */
  public int findDimensionIndex(String dimensionName) {
    return Column.findIndex(query.dimensions(), dimensionName);
  }

  /**
   * Returns the SELECT as written, without comments. Its output names are dimension and measure
   * names.
   */
  public String selectSql() {
    return query.sql();
  }

  public ViewFormula formula() {
    return query.formula();
  }

  /**
   * Computes the contribution of a row that is not deleted. Only a change of case, a zone from a
   * column and a quotient of over 64 bits allocate.
   *
   * @return false if the WHERE clause drops the row, in which case {@code result} is unspecified
   * @throws ArithmeticException on overflow; ingestion refuses such rows
   */
  public boolean evaluate(RowBatch rows, int rowIndex, Contribution result) {
    Register register = result.register;
    if (!query.filter().evaluate(rows, rowIndex, register) || register.number == 0) {
      return false;
    }
    for (int i = 0; i < dimensionEvaluators.length; i++) {
      result.setDimension(i, dimensionEvaluators[i].evaluate(rows, rowIndex, register));
    }
    long[] accumulators = result.accumulators();
    accumulators[0] = 1;
    for (int i = 0; i < accumulatorEvaluators.length; i++) {
      accumulators[i + 1] =
          accumulatorEvaluators[i].evaluate(rows, rowIndex, register) ? register.number : 0;
    }
    return true;
  }

  @Override
  public String toString() {
    return name;
  }
}
