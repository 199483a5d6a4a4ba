package io.snaproll.ingest.source.postgres;

import io.snaproll.ingest.source.SourceColumn.Kind;
import java.util.Set;
import org.postgresql.core.Oid;

/** PostgreSQL's types whose text depends only on the value and the settings of {@link Sessions}. */
final class ColumnKinds {
  private static final Set<Integer> NUMBER_OIDS = Set.of(Oid.INT2, Oid.INT4, Oid.INT8, Oid.NUMERIC);

  private ColumnKinds() {}

  /** Returns one OID for all exact numbers, and {@code typeOid} for any other type. */
  static int getFamilyOid(int typeOid) {
    return NUMBER_OIDS.contains(typeOid) ? Oid.NUMERIC : typeOid;
  }

  /** {@code typeName} is the {@code typname} of a base type. */
  static Kind findKind(String typeName) {
    return switch (typeName) {
      case "bool" -> Kind.BOOLEAN;
      case "int2", "int4", "int8" -> Kind.INTEGER;
      case "numeric" -> Kind.DECIMAL;
      case "date" -> Kind.DATE;
      case "timestamp", "timestamptz" -> Kind.TIMESTAMP;
      case "text", "varchar", "bpchar", "name", "citext", "uuid", "json", "jsonb", "xml" ->
          Kind.TEXT;
      case "time", "timetz", "interval", "inet", "cidr", "macaddr", "bytea", "bit", "varbit" ->
          Kind.TEXT;
      // A binary fraction is not the decimal number that its text shows.
      case "float4", "float8" -> Kind.TEXT;
      default -> Kind.UNSUPPORTED;
    };
  }
}
