package io.snaproll.schema;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** A table of keyed, versioned rows. Key and version columns are NOT NULL. Immutable. */
public final class Table {
  /** The CHECKs, and each column's text type. */
  record Constraints(List<Check> checks, List<TextType> textTypes) {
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

  Table(
      int id,
      String name,
      int schemaVersion,
      List<Column> columns,
      int initialColumnCount,
      List<Integer> keyColumnIndexes,
      int versionColumnIndex,
      Constraints constraints) {
    this.id = id;
    this.name = name;
    this.schemaVersion = schemaVersion;
    this.columns = List.copyOf(columns);
    this.initialColumnCount = initialColumnCount;
    this.keyColumnIndexes = List.copyOf(keyColumnIndexes);
    this.versionColumnIndex = versionColumnIndex;
    this.constraints = constraints;
  }

  /** Returns the shape of a {@link RowBatch} of joined rows, which have no key and no version. */
  static Table describeRows(Scope scope) {
    return new Table(
        -1,
        "join",
        0,
        scope.columns(),
        scope.columns().size(),
        List.of(),
        -1,
        new Constraints(List.of(), scope.textTypes()));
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
    return new Table(
        id,
        name,
        version,
        columns,
        initialColumnCount,
        keyColumnIndexes,
        versionColumnIndex,
        constraints);
  }

  /** Returns the columns. A later schema only appends to them. */
  public List<Column> columns() {
    return columns;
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
    return Column.findIndex(columns, columnName);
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
