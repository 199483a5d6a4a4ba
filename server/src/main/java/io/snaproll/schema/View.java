package io.snaproll.schema;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view: a filter, a grouping and sums over one table or a join of several. The key
 * buckets apply its {@link #scans} to the rows of tables, and the operator buckets its {@link
 * #operators}. Thread-safe, and immutable but for {@link #allowNegativeRowCounts}.
 */
public final class View {
  /**
   * The session settings under which DuckDB evaluates a view exactly as its projections do. Its
   * expression rewriter turns {@code 2 * x * 3} into {@code 6 * x}, and such a reordering can
   * overflow on a row for which the written expression does not.
   */
  public static final String DUCKDB_SETTINGS_SQL =
      "SET TimeZone = 'UTC'; SET disabled_optimizers = 'expression_rewriter'";

  /** The zones that a view names, and whether it takes one from a column. */
  public record ZoneUsage(Set<String> names, boolean hasColumn) {}

  /**
   * The compiled SELECT.
   *
   * @param textShareCount its tables, and the texts that its joins compute or repeat
   */
  record Query(
      String sql,
      Supplier<ViewDeclaration> declaration,
      ZoneUsage zoneUsage,
      List<Projection> scans,
      List<BoundOperator> operators,
      Aggregation aggregation,
      List<String> isolatingDimensions,
      int textShareCount) {}

  /**
   * The roles of the stored dimensions and accumulators, each of which has an accessor in {@link
   * View}.
   */
  record Layout(
      int declaredDimensionCount,
      int shardDimensionIndex,
      int unitDimensionIndex,
      int rangeDimensionIndex,
      int errorCountIndex,
      boolean hasDuplicates,
      @Nullable RowKey rowKey) {}

  private final int id;
  private final String name;
  private final Query query;
  private final Layout layout;
  private final List<Column> dimensions;
  private final int timeDimensionIndex;
  private final boolean hasGroupLimit;
  private final Projection output;
  private final Supplier<DeclaredColumns> declaredColumns =
      Suppliers.memoize(() -> DeclaredColumns.describe(this));
  private volatile boolean allowsNegativeRowCounts;

  private final int renameVersion;

  /** Keeps a view from being compiled again while it is in use under another name. */
  @SuppressWarnings("UnusedVariable")
  private final @Nullable View original;

  View(int id, String name, Query query, Layout layout, boolean hasGroupLimit) {
    this(id, name, query, layout, hasGroupLimit, 0, null);
  }

  private View(
      int id,
      String name,
      Query query,
      Layout layout,
      boolean hasGroupLimit,
      int renameVersion,
      @Nullable View original) {
    this.renameVersion = renameVersion;
    this.original = original;
    this.id = id;
    this.name = name;
    this.query = query;
    this.layout = layout;
    this.hasGroupLimit = hasGroupLimit;
    output = query.aggregation().projection();
    dimensions = List.copyOf(storedDimensions().subList(0, layout.declaredDimensionCount()));
    timeDimensionIndex =
        layout.rowKey() != null ? -1 : findTimeDimension(dimensions, layout.shardDimensionIndex());
  }

  private static int findTimeDimension(List<Column> dimensions, int shardDimensionIndex) {
    for (int i = 0; i < dimensions.size(); i++) {
      if (i != shardDimensionIndex && dimensions.get(i).type().isTemporal()) {
        return i;
      }
    }
    return -1;
  }

  void allowNegativeRowCounts() {
    allowsNegativeRowCounts = true;
  }

  /** See {@link Schema#allowNegativeRowCounts}. */
  public boolean allowsNegativeRowCounts() {
    return allowsNegativeRowCounts;
  }

  /** Returns a number that no other view of the lake has, even after this one is dropped. */
  public int id() {
    return id;
  }

  public String name() {
    return name;
  }

  /** Returns the version of the schema that renamed the view to {@link #name}, or 0. */
  public int getRenameVersion() {
    return renameVersion;
  }

  View withName(String newName, int schemaVersion) {
    return new View(id, newName, query, layout, hasGroupLimit, schemaVersion, this);
  }

  /** Returns {@code text} without trailing spaces if the dimension is a CHAR. */
  public String toStoredText(int dimensionIndex, String text) {
    return getTextType(dimensionIndex).isChar() ? TextFunctions.trimPadding(text) : text;
  }

  public TextType getTextType(int dimensionIndex) {
    return query.aggregation().textTypes().get(dimensionIndex);
  }

  /** Returns false if the view may have rows that precede {@link Contribution#checkTextSize}. */
  public boolean hasGroupLimit() {
    return hasGroupLimit;
  }

  int countTextShares() {
    return query.textShareCount();
  }

  public ZoneUsage getZoneUsage() {
    return query.zoneUsage();
  }

  /** Returns the flows that read a table. */
  public List<Projection> scans() {
    return query.scans();
  }

  public List<Projection> listScans(int tableId) {
    return query.scans().stream().filter(scan -> scan.input().id() == tableId).toList();
  }

  /** Returns the plan's operators, each after those that fill its inputs. */
  public List<BoundOperator> operators() {
    return query.operators();
  }

  /** Returns whether a join of many rows to many rows can fail the view by its limit of pairs. */
  public boolean hasPairLimit() {
    return operators().stream()
        .anyMatch(
            operator ->
                operator.source() instanceof ViewPlan.Join join
                    && join.budgets().maxPairCount() > 0);
  }

  /** Returns the distinct tables that the view reads, as they were when it was created. */
  public List<Table> tables() {
    return query.scans().stream().map(Projection::input).distinct().toList();
  }

  /** Returns whether no two values of the dimension share a row of any table. */
  public boolean isIsolatedBy(String dimensionName) {
    return query.isolatingDimensions().contains(dimensionName);
  }

  /** Returns the declared grouping columns in SELECT order; none without a GROUP BY. */
  public List<Column> dimensions() {
    return dimensions;
  }

  /**
   * Returns the dimensions of a cell: the declared ones, and then the hidden ones, which no query
   * names. There is at least one: a view without a GROUP BY has the hidden INTEGER 0.
   */
  public List<Column> storedDimensions() {
    return output.columns();
  }

  /** Returns whether a condition, a dimension or a measure reads that column of a table. */
  public boolean readsColumn(int tableId, int columnIndex) {
    return listScans(tableId).stream().anyMatch(scan -> scan.readsColumn(columnIndex));
  }

  public List<Measure> measures() {
    return query.aggregation().measures();
  }

  /**
   * Returns whether the view may have equal rows. It then has no measure, and a cell stands for as
   * many rows as accumulator 0 counts.
   */
  public boolean hasDuplicates() {
    return layout.hasDuplicates();
  }

  /** Returns the number of sums kept for a group, including accumulator 0, the row count. */
  public int accumulatorCount() {
    return output.accumulatorCount();
  }

  /**
   * Returns the accumulator that counts a cell's rows that overflowed, or -1. A read that covers a
   * cell in which it is not 0 is refused. Only a view that has one can have a view-wide error.
   */
  public int errorCountIndex() {
    return layout.errorCountIndex();
  }

  /** Returns an index of {@link #storedDimensions}. */
  public int shardDimensionIndex() {
    return layout.shardDimensionIndex();
  }

  /**
   * Returns the declared date or time dimension over whose ranges distinct counts are exact, or -1.
   * With one, the last stored dimension is the <em>previous time</em>, which is NULL in ordinary
   * cells. A value that occurs at time t, and last before that at time p, subtracts 1 from the
   * distinct count of the cell (t, p). So the count over [a, b] is the sum of the cells with t in
   * that range whose previous time is NULL or at least a.
   */
  public int rangeDimensionIndex() {
    return layout.rangeDimensionIndex();
  }

  /** Returns the dimension across which measures must not be added, or -1. */
  public int unitDimensionIndex() {
    return layout.unitDimensionIndex();
  }

  /**
   * Returns the name of the view that has each day's count and digest of a table's current rows.
   */
  public static String formatDayDigestsName(String tableName) {
    return tableName + CurrentRows.DAYS_SUFFIX;
  }

  /** Returns false for the day digests of current rows, which are no concern of a user. */
  public boolean isListed() {
    return !isDayDigestsName(name);
  }

  public static boolean isDayDigestsName(String name) {
    return name.endsWith(CurrentRows.DAYS_SUFFIX);
  }

  /** Returns null unless the view has the current rows of the table of its name. */
  public @Nullable RowKey findRowKey() {
    return layout.rowKey();
  }

  /**
   * Returns the first date or timestamp dimension other than the shard dimension, or -1. Current
   * rows have none, because their times are not buckets.
   */
  public int timeDimensionIndex() {
    return timeDimensionIndex;
  }

  /**
   * Returns a positive hint of the distance between consecutive values of the time dimension, in
   * that dimension's unit. Values need not be multiples of it.
   */
  public long timeBucketWidth() {
    return timeDimensionIndex < 0 ? 1 : query.aggregation().bucketWidths().get(timeDimensionIndex);
  }

  /**
   * Returns the query parameter that compares a dimension for equality. A table's column may have
   * the name of another parameter, and then has a suffix.
   */
  public String formatEqualityFilter(String dimensionName) {
    return findRowKey() != null && ViewStatement.isQueryParameter(dimensionName)
        ? dimensionName + ".eq"
        : dimensionName;
  }

  /** Returns the index of the dimension, or -1. */
  public int findDimensionIndex(String dimensionName) {
    return Column.findIndex(dimensions(), dimensionName);
  }

  /**
   * Returns the SELECT as written, without comments. Its output names are dimension and measure
   * names.
   */
  public String selectSql() {
    return query.sql();
  }

  /** Returns the view as it was declared, which owes nothing to a plan. */
  public ViewDeclaration declaration() {
    return query.declaration().get();
  }

  /** Returns the declared relation, with the {@link #dimensions} and then the {@link #measures}. */
  public Relation relation() {
    return Relation.Select.ofNames(declaration().relation(), listColumnNames());
  }

  /** Returns the names of the dimensions, and then those of the measures. */
  List<String> listColumnNames() {
    return Expressions.concat(
        Lists.transform(dimensions, Column::name), Lists.transform(measures(), Measure::name));
  }

  /** The first call binds the view's text, and blocks for a thread of its own. */
  public DeclaredColumns getDeclaredColumns() {
    return declaredColumns.get();
  }

  /** Returns a copy for a recompute, which has another {@link #declaration}. */
  View withDeclaration(ViewDeclaration declaration) {
    Query copy =
        new Query(
            query.sql(),
            () -> declaration,
            query.zoneUsage(),
            query.scans(),
            query.operators(),
            query.aggregation(),
            query.isolatingDimensions(),
            query.textShareCount());
    return new View(id, name, copy, layout, hasGroupLimit, renameVersion, this);
  }

  /** Returns the first flow into the shards. A view without a plan has no other. */
  public Projection output() {
    return output;
  }

  @Override
  public String toString() {
    return name;
  }
}
