package io.snaproll.sql;

import io.snaproll.schema.Schema;
import io.snaproll.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that has been checked against one catalog. Immutable, and shared by its callers. */
public final class Prepared {
  final Statement statement;
  final Schema schema;

  /** Is null unless the statement is a tile. */
  final @Nullable Plan plan;

  private final List<ParameterType> parameterTypes;
  private final List<ResultColumn> columns;

  Prepared(
      Statement statement,
      Catalog catalog,
      @Nullable Plan plan,
      List<ParameterType> types,
      List<ResultColumn> columns) {
    this.statement = statement;
    this.plan = plan;
    this.columns = columns;
    schema = catalog.schema();
    parameterTypes =
        types.stream()
            .map(
                type ->
                    type.type() == SqlType.UNKNOWN ? new ParameterType(SqlType.TEXT, false) : type)
            .toList();
  }

  /** Returns null for a query that the engine must answer or refuse. */
  static @Nullable Prepared tryCreate(
      Statement statement, Catalog catalog, List<ParameterType> declaredTypes) {
    List<ParameterType> types = new ArrayList<>(declaredTypes);
    if (statement instanceof Statement.Read read) {
      try {
        Plan plan = read.tile() == null ? null : Planner.createPlan(read.tile(), catalog, types);
        return plan == null ? null : new Prepared(statement, catalog, plan, types, plan.columns());
      } catch (SqlException e) {
        return null;
      }
    }
    if (statement instanceof Statement.Assign assign) {
      var _ = new ExpressionCompiler(List.of(), types).compileValue(assign.value());
    }
    List<ResultColumn> columns =
        statement instanceof Statement.Show(String name)
            ? List.of(new ResultColumn(name, SqlType.TEXT))
            : List.of();
    return new Prepared(statement, catalog, null, types, columns);
  }

  public List<ParameterType> parameterTypes() {
    return parameterTypes;
  }

  /** Returns no columns if the statement returns no rows, or copies them. */
  public List<ResultColumn> columns() {
    return isCopy() ? List.of() : columns;
  }

  public int getCopiedColumnCount() {
    return columns.size();
  }

  public boolean isSelect() {
    return statement instanceof Statement.Read;
  }

  public boolean isCopy() {
    return statement instanceof Statement.Read read && read.copyOptions() != null;
  }
}
