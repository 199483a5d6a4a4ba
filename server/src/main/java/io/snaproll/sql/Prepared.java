package io.snaproll.sql;

import io.snaproll.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that has been checked against one catalog. Immutable, and shared by its callers. */
public final class Prepared {
  final Statement statement;
  final Schema schema;
  final @Nullable Plan plan;
  private final List<ParameterType> parameterTypes;
  private final List<ResultColumn> columns;

  Prepared(Statement statement, Catalog catalog, List<ParameterType> declaredTypes) {
    this.statement = statement;
    schema = catalog.schema();
    List<ParameterType> types = new ArrayList<>(declaredTypes);
    plan =
        statement instanceof Statement.Select select
            ? Planner.createPlan(select, catalog, types)
            : null;
    if (statement instanceof Statement.Assign assign) {
      var _ = new ExpressionCompiler(List.of(), types).compileValue(assign.value());
    }
    types.replaceAll(
        type -> type.type() == SqlType.UNKNOWN ? new ParameterType(SqlType.TEXT, false) : type);
    parameterTypes = List.copyOf(types);
    columns =
        plan != null
            ? plan.columns()
            : statement instanceof Statement.Show(String name)
                ? List.of(new ResultColumn(name, SqlType.TEXT))
                : List.of();
  }

  public List<ParameterType> parameterTypes() {
    return parameterTypes;
  }

  /** Returns no columns if the statement returns no rows. */
  public List<ResultColumn> columns() {
    return columns;
  }

  public boolean isSelect() {
    return plan != null;
  }
}
