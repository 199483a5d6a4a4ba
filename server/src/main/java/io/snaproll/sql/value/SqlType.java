package io.snaproll.sql.value;

import com.google.common.base.Ascii;
import io.snaproll.schema.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * The type of a SQL value. A BOOLEAN is a Boolean, a NUMERIC a BigDecimal, and TEXT a {@link
 * DimensionValue}, which is ordered by UTF-8 bytes. Integers and times are Longs, as in {@link
 * ColumnType}. NULL is null. Of two types that can be compared, the later one holds both.
 */
public enum SqlType {
  BOOLEAN("boolean", 16, 1_000, 1),
  SMALLINT("smallint", 21, 1_005, 2),
  INTEGER("integer", 23, 1_007, 4),
  BIGINT("bigint", 20, 1_016, 8),
  NUMERIC("numeric", 1_700, 1_231, -1),
  TEXT("text", 25, 1_009, -1),
  DATE("date", 1_082, 1_182, 4),
  TIMESTAMP("timestamp without time zone", 1_114, 1_115, 8),
  TIMESTAMPTZ("timestamp with time zone", 1_184, 1_185, 8),
  /** A {@link Times.SqlInterval}, which can only be added to a time or subtracted from it. */
  INTERVAL("interval", 1_186, 1_187, 16),
  /** A Long, which is a key of {@link Floats}. A parameter of this type stays ENCODED. */
  DOUBLE("double precision", 701, 1_022, 8),
  /** A quoted literal, NULL or a parameter, whose type follows from its context. */
  UNKNOWN("unknown", 705, 0, -2),
  /** Any type whose values only the engine decodes. */
  ENCODED("encoded", 0, 0, -1);

  private final String sqlName;
  private final int oid;
  private final int arrayOid;
  private final int binaryLength;

  SqlType(String sqlName, int oid, int arrayOid, int binaryLength) {
    this.sqlName = sqlName;
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.binaryLength = binaryLength;
  }

  public static SqlType of(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> BOOLEAN;
      case SMALLINT -> SMALLINT;
      case INTEGER -> INTEGER;
      case BIGINT -> BIGINT;
      case DECIMAL -> NUMERIC;
      case DATE -> DATE;
      case TIMESTAMPTZ -> TIMESTAMPTZ;
      case TIMESTAMP -> TIMESTAMP;
      case VARCHAR -> TEXT;
    };
  }

  /** Returns the type that has this one-word name, or null. */
  public static @Nullable SqlType findByName(String name) {
    return switch (name) {
      case "boolean", "bool" -> BOOLEAN;
      case "smallint", "int2" -> SMALLINT;
      case "integer", "int", "int4" -> INTEGER;
      case "bigint", "int8" -> BIGINT;
      case "numeric", "decimal" -> NUMERIC;
      case "text" -> TEXT;
      case "date" -> DATE;
      case "timestamp" -> TIMESTAMP;
      case "timestamptz" -> TIMESTAMPTZ;
      case "interval" -> INTERVAL;
      default -> null;
    };
  }

  /** Returns the name in {@code pg_type}, which a cast gives its result column. */
  public String getInternalName() {
    return switch (this) {
      case BOOLEAN -> "bool";
      case DOUBLE -> "float8";
      case SMALLINT, INTEGER, BIGINT -> "int" + binaryLength;
      default -> Ascii.toLowerCase(name());
    };
  }

  /** Returns PostgreSQL's identifier of the type. */
  public int oid() {
    return oid;
  }

  public int arrayOid() {
    return arrayOid;
  }

  /** Returns a negative number if the length varies. */
  public int binaryLength() {
    return binaryLength;
  }

  /** Returns the column type whose {@code long} values are those of this integer or time type. */
  public ColumnType toColumnType() {
    return switch (this) {
      case SMALLINT -> ColumnType.SMALLINT;
      case INTEGER -> ColumnType.INTEGER;
      case DATE -> ColumnType.DATE;
      case TIMESTAMP -> ColumnType.TIMESTAMP;
      case TIMESTAMPTZ -> ColumnType.TIMESTAMPTZ;
      default -> ColumnType.BIGINT;
    };
  }

  public boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  public boolean isNumeric() {
    return isInteger() || this == NUMERIC;
  }

  public boolean isTemporal() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  public boolean isComparableWith(SqlType other) {
    return this == other
        || (isNumeric() && other.isNumeric())
        || (isTemporal() && other.isTemporal());
  }

  @Override
  public String toString() {
    return sqlName;
  }
}
