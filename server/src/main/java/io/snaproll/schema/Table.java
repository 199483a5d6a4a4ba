package io.snaproll.schema;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of keyed, versioned rows. Key and version columns are NOT NULL. A dropped table keeps its
 * id, and a dropped column its index. Immutable.
 */
public final class Table {
  /** A condition that events must pass for as long as a view exists that is being replaced. */
  record ViewCheck(int viewId, Check check) {}

  /** The versions of the schema that created, last fenced and dropped it, the last or else 0. */
  private record Lifetime(int createVersion, int fenceVersion, int dropVersion) {}

  /** The CHECKs, and each column's text type and details. */
  record Constraints(
      List<Check> checks,
      List<TextType> textTypes,
      List<ColumnDetails> details,
      List<ViewCheck> viewChecks) {
    static Constraints ofTransientColumns(List<Column> columns, List<TextType> textTypes) {
      return new Constraints(
          List.of(),
          textTypes,
          Lists.transform(columns, ColumnDetails::ofTransientColumn),
          List.of());
    }

    /** Returns the CHAR(n) columns, whose trailing spaces are no part of the value. */
    List<Integer> paddedColumnIndexes() {
      return IntStream.range(0, textTypes.size())
          .filter(index -> textTypes.get(index).isChar())
          .boxed()
          .toList();
    }
  }

  private final int id;
  private final String name;
  private final int schemaVersion;
  private final List<Column> columns;
  private final int initialColumnCount;
  private final List<Integer> keyColumnIndexes;
  private final int versionColumnIndex;
  private final Constraints constraints;

  private final Lifetime lifetime;

  Table(
      int id,
      String name,
      int createVersion,
      List<Column> columns,
      List<Integer> keyColumnIndexes,
      int versionColumnIndex,
      Constraints constraints) {
    this.id = id;
    this.name = name;
    this.columns = List.copyOf(columns);
    this.keyColumnIndexes = List.copyOf(keyColumnIndexes);
    this.versionColumnIndex = versionColumnIndex;
    this.constraints = constraints;
    schemaVersion = 0;
    initialColumnCount = columns.size();
    lifetime = new Lifetime(createVersion, 0, 0);
  }

  private Table(
      Table other,
      int schemaVersion,
      List<Column> columns,
      Constraints constraints,
      Lifetime lifetime) {
    this.schemaVersion = schemaVersion;
    this.columns = List.copyOf(columns);
    this.constraints = constraints;
    this.lifetime = lifetime;
    id = other.id;
    name = other.name;
    initialColumnCount = other.initialColumnCount;
    keyColumnIndexes = other.keyColumnIndexes;
    versionColumnIndex = other.versionColumnIndex;
  }

  /** Returns the shape of a {@link RowBatch} of joined rows, which have no key and no version. */
  static Table describeRows(Scope scope) {
    return new Table(
        -1,
        "join",
        0,
        scope.columns(),
        List.of(),
        -1,
        Constraints.ofTransientColumns(scope.columns(), scope.textTypes()));
  }

  /** Returns the index in {@link Schema#tables()}. */
  public int id() {
    return id;
  }

  public String name() {
    return name;
  }

  /** Returns the version of the schema that has this instance, and so validates its batches. */
  public int schemaVersion() {
    return schemaVersion;
  }

  Table withSchemaVersion(int version) {
    return new Table(this, version, columns, constraints, lifetime);
  }

  Table withColumns(List<Column> newColumns, Constraints newConstraints, int fenceVersion) {
    var newLifetime = new Lifetime(lifetime.createVersion, fenceVersion, lifetime.dropVersion);
    return new Table(this, schemaVersion, newColumns, newConstraints, newLifetime);
  }

  /** Returns the table as {@code version} drops it. */
  Table markDropped(int version) {
    var unchecked =
        new Constraints(List.of(), constraints.textTypes, constraints.details, List.of());
    var newLifetime = new Lifetime(lifetime.createVersion, version, version);
    return new Table(this, schemaVersion, columns, unchecked, newLifetime);
  }

  /**
   * Returns this table with the columns of an {@code earlier} version, under those names. It
   * includes those that were dropped since, because a list of column aliases counts them.
   */
  Table withNamesOf(Table earlier) {
    int count = earlier.columns.size();
    var narrowed =
        new Constraints(
            List.of(),
            constraints.textTypes.subList(0, count),
            IntStream.range(0, count)
                .mapToObj(i -> (isColumnDropped(i) ? earlier : this).getDetails(i))
                .toList(),
            List.of());
    return new Table(this, schemaVersion, applyNames(columns, earlier.columns), narrowed, lifetime);
  }

  /** Returns as many of {@code columns} as {@code earlier} has, under its names. */
  static List<Column> applyNames(List<Column> columns, List<Column> earlier) {
    return IntStream.range(0, earlier.size())
        .mapToObj(
            i ->
                new Column(earlier.get(i).name(), columns.get(i).type(), columns.get(i).nullable()))
        .toList();
  }

  /** Returns whether a view of an {@code earlier} version of the table can read this one's rows. */
  public boolean keepsColumnTypesOf(Table earlier) {
    return equals(earlier)
        || (!isDropped()
            && IntStream.range(0, earlier.columns.size())
                .allMatch(
                    i ->
                        columns.get(i).type().equals(earlier.columns.get(i).type())
                            && columns.get(i).nullable() == earlier.columns.get(i).nullable()
                            && constraints
                                .textTypes
                                .get(i)
                                .equals(earlier.constraints.textTypes.get(i))));
  }

  /**
   * Returns the rules that ingestion keeps for views of {@code schema} that await a replacement.
   */
  Stream<Check> streamViewChecks(Schema schema) {
    return constraints.viewChecks.stream()
        .filter(held -> schema.findView(held.viewId).isPresent())
        .map(ViewCheck::check);
  }

  /** Returns whether a view of {@code schema} needs a former type or NOT NULL of a column. */
  public boolean hasViewChecks(Schema schema) {
    return streamViewChecks(schema).findAny().isPresent();
  }

  boolean hasViewCheck(int viewId) {
    return constraints.viewChecks.stream().anyMatch(held -> held.viewId == viewId);
  }

  public int getCreateVersion() {
    return lifetime.createVersion;
  }

  /** Returns the last version after which an event that an earlier one parsed must not commit. */
  public int getFenceVersion() {
    return lifetime.fenceVersion;
  }

  /** Returns the version that dropped the table, or 0. */
  public int getDropVersion() {
    return lifetime.dropVersion;
  }

  public boolean isDropped() {
    return lifetime.dropVersion > 0;
  }

  /**
   * Returns the columns, the dropped ones included, which are nullable and have a name that no
   * statement can spell. A later schema keeps every index.
   */
  public List<Column> columns() {
    return columns;
  }

  /** Returns the indexes of the columns that are not dropped. */
  public List<Integer> listVisibleColumnIndexes() {
    return IntStream.range(0, columns.size()).filter(i -> !isColumnDropped(i)).boxed().toList();
  }

  public List<Column> listVisibleColumns() {
    return listVisibleColumnIndexes().stream().map(columns::get).toList();
  }

  /** Returns the column that has a name, and the dropped ones that had it last. */
  public List<Integer> listIndexesEverNamed(String columnName) {
    return IntStream.range(0, columns.size())
        .filter(
            i ->
                columnName.equals(
                    Objects.requireNonNullElse(getDetails(i).droppedName(), columns.get(i).name())))
        .boxed()
        .toList();
  }

  public boolean isColumnDropped(int columnIndex) {
    return getDetails(columnIndex).isDropped();
  }

  public ColumnDetails getDetails(int columnIndex) {
    return constraints.details.get(columnIndex);
  }

  /** Returns a column's value in the rows that precede it, or null if that is NULL. */
  public @Nullable ColumnDefault findMissingValue(int columnIndex) {
    return getDetails(columnIndex).origin().missingValue();
  }

  public List<CheckConstraint> listCheckConstraints() {
    return constraints.checks.stream().map(Check::constraint).filter(Objects::nonNull).toList();
  }

  /** Returns the number of columns in CREATE TABLE. */
  public int initialColumnCount() {
    return initialColumnCount;
  }

  /** Returns the primary key's columns in declaration order; there is at least one. */
  public List<Integer> keyColumnIndexes() {
    return keyColumnIndexes;
  }

  /** Returns the version column, which is an integer or a TIMESTAMPTZ. */
  public int versionColumnIndex() {
    return versionColumnIndex;
  }

  /** Returns {@code text} as the column stores it: without trailing spaces, if it is a CHAR(n). */
  public String toStoredText(int columnIndex, String text) {
    return isPadded(columnIndex) ? TextFunctions.trimPadding(text) : text;
  }

  /** Returns whether the column is a CHAR(n). */
  public boolean isPadded(int columnIndex) {
    return constraints.textTypes().get(columnIndex).isChar();
  }

  Constraints constraints() {
    return constraints;
  }

  /** Returns the index of the column, or -1. */
  public int findColumnIndex(String columnName) {
    return ColumnDetails.isDroppedName(columnName) ? -1 : Column.findIndex(columns, columnName);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Only the copies of one declaration share the instance.
  public boolean equals(Object other) {
    return other instanceof Table table
        && id == table.id
        && constraints == table.constraints
        && schemaVersion == table.schemaVersion;
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, schemaVersion);
  }

  @Override
  public String toString() {
    return name;
  }
}
