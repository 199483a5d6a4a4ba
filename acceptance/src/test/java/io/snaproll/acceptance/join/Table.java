package io.snaproll.acceptance.join;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/**
 * A table and the values that its events draw from. {@code columns} has every column but {@code
 * version}, and starts with those of the primary key.
 */
record Table(String name, Key key, List<Column> columns, List<ForeignKey> foreignKeys) {
  record Column(String name, ColumnType type, boolean isNullable, List<?> values) {
    String formatDeclaration() {
      return name + " " + type.getDeclaration() + (isNullable ? "" : " NOT NULL");
    }
  }

  /** The columns of a primary key, and all its values that events use. */
  record Key(List<Column> columns, List<List<Object>> values) {}

  /** No constraint: a row may name no parent, or an absent one. */
  record ForeignKey(List<Column> columns, String parentName, Key parentKey) {}

  String formatDdl() {
    return "CREATE TABLE %s (%s, version BIGINT NOT NULL, PRIMARY KEY (%s))"
            .formatted(name, formatColumns(), joinNames(key.columns().stream()))
        + " WITH (version_column = 'version');\n";
  }

  String formatColumns() {
    return columns.stream().map(Column::formatDeclaration).collect(joining(", "));
  }

  static String joinNames(Stream<Column> columns) {
    return columns.map(Column::name).collect(joining(", "));
  }
}
