package io.snaproll.ingest.source;

import io.snaproll.schema.ColumnType;

/**
 * A column of a table in the database.
 *
 * @param typeName the database's name of the type, for error messages
 */
public record SourceColumn(String name, String typeName, Kind kind) {
  /** What the values are, which decides the lake's types that can hold them. */
  public enum Kind {
    BOOLEAN,
    INTEGER,
    /** Any other number. A value that its column would have to round stops the source. */
    DECIMAL,
    DATE,
    /** With or without a time zone. One without is taken as UTC. */
    TIMESTAMP,
    /** Anything else that has one exact text, such as a UUID, an enum or JSON. */
    TEXT,
    /** The connector cannot read it, so the lake's table must not have the column. */
    UNSUPPORTED;

    boolean isConvertibleTo(ColumnType type) {
      return switch (this) {
        case BOOLEAN -> type.equals(ColumnType.BOOLEAN);
        case INTEGER -> type.isNumeric() || type.isVarchar() || type.equals(ColumnType.BOOLEAN);
        case DECIMAL -> type.isNumeric() || type.isVarchar();
        case DATE -> type.equals(ColumnType.DATE) || type.isVarchar();
        case TIMESTAMP -> type.equals(ColumnType.TIMESTAMPTZ) || type.isVarchar();
        case TEXT -> type.isVarchar();
        case UNSUPPORTED -> false;
      };
    }
  }
}
