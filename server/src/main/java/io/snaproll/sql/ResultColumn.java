package io.snaproll.sql;

import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.value.SqlType;
import java.util.stream.Stream;

/** A column of a view or a result. {@code type} is ENCODED if only the engine knows it. */
public record ResultColumn(SqlType type, EngineConnection.Field field) {
  ResultColumn(String name, SqlType type) {
    this(type, new EngineConnection.Field(name, type.oid(), type.binaryLength(), -1));
  }

  ResultColumn(EngineConnection.Field field) {
    this(
        Stream.of(SqlType.values())
            .filter(type -> type.oid() == field.typeOid())
            .findAny()
            .orElse(SqlType.ENCODED),
        field);
  }

  static ResultColumn ofVarchar(String name) {
    return new ResultColumn(
        SqlType.TEXT, new EngineConnection.Field(name, ParameterType.VARCHAR.oid(), -1, -1));
  }

  boolean isVarchar() {
    return field.typeOid() == ParameterType.VARCHAR.oid();
  }

  public String name() {
    return field.name();
  }
}
