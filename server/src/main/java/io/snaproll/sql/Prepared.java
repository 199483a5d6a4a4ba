package io.snaproll.sql;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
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
  private final long sizeBytes;

  Prepared(
      Statement statement,
      Catalog catalog,
      @Nullable Plan plan,
      List<ParameterType> types,
      List<ResultColumn> columns) {
    // The syntax tree is many times the size of the text.
    this.statement =
        statement instanceof Statement.Read read
            ? new Statement.Read(read.query(), null, read.copyOptions())
            : statement;
    this.plan = plan;
    this.columns = columns;
    schema = catalog.schema();
    parameterTypes =
        types.stream()
            .map(
                type ->
                    type.type() == SqlType.UNKNOWN ? new ParameterType(SqlType.TEXT, false) : type)
            .toList();
    // A record's text includes each string that it holds.
    String text = this.statement.toString();
    sizeBytes =
        SqlMemory.estimateDescriptionBytes(text.length(), columns.size(), types.size())
            + (plan == null ? 0 : SqlMemory.estimatePlanBytes(text));
  }

  /** Returns null for a query that the engine must answer or refuse. */
  static @Nullable Prepared tryCreate(
      Statement statement, Catalog catalog, List<ParameterType> declaredTypes) {
    if (statement instanceof Statement.Read read) {
      return tryCreateTile(read, catalog, declaredTypes, false);
    }
    List<ParameterType> types = new ArrayList<>(declaredTypes);
    ExpressionCompiler compiler = new ExpressionCompiler(List.of(), types, false);
    List<ResultColumn> columns = new ArrayList<>();
    switch (statement) {
      case Statement.Assign assign -> {
        var _ = compiler.compileValue(assign.value());
      }
      case Statement.SetConfig(List<Statement.ConfigCall> calls) -> {
        for (Statement.ConfigCall call : calls) {
          var _ = compiler.compileAs(call.name(), SqlType.TEXT);
          var _ = compiler.compileAs(call.value(), SqlType.TEXT);
          var _ = compiler.compileAs(call.isLocal(), SqlType.BOOLEAN);
          columns.add(new ResultColumn(call.label(), SqlType.TEXT));
        }
      }
      case Statement.Show(String name) ->
          columns.add(new ResultColumn(Setting.formatLabel(name), SqlType.TEXT));
      case Statement.Explain(String viewName) -> {
        List<String> lines = catalog.schema().explainView(catalog.getRelation(viewName).view());
        columns.add(new ResultColumn("QUERY PLAN", SqlType.TEXT));
        return new Prepared(new Statement.PlanText(lines), catalog, null, types, columns);
      }
      default -> {}
    }
    return new Prepared(statement, catalog, null, types, columns);
  }

  /** {@link Planner#createPlan} describes {@code typesByWhere}. */
  static @Nullable Prepared tryCreateTile(
      Statement.Read read,
      Catalog catalog,
      List<ParameterType> declaredTypes,
      boolean typesByWhere) {
    List<ParameterType> types = new ArrayList<>(declaredTypes);
    try {
      Plan plan =
          read.tile() == null
              ? null
              : Planner.createPlan(read.tile(), catalog, types, typesByWhere);
      return plan == null ? null : new Prepared(read, catalog, plan, types, plan.columns());
    } catch (SqlException e) {
      return null;
    }
  }

  /** Returns an upper bound of the heap that it takes. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the text to prepare when it is this statement's turn, or null if it is prepared. */
  public @Nullable String findDeferredText() {
    return statement instanceof Statement.Deferred(String text) ? text : null;
  }

  public List<ParameterType> parameterTypes() {
    return parameterTypes;
  }

  /** Returns no columns if the statement returns no rows, or copies them. */
  public List<ResultColumn> columns() {
    return isCopy() ? List.of() : columns;
  }

  /** Returns whether a result with {@code otherColumns} is the one that the client expects. */
  boolean hasColumns(List<ResultColumn> otherColumns) {
    return columns.size() == otherColumns.size()
        && Streams.zip(
                columns.stream(),
                otherColumns.stream(),
                (column, other) ->
                    column.field().typeOid() == other.field().typeOid()
                        && Ascii.equalsIgnoreCase(column.name(), other.name()))
            .allMatch(Boolean::booleanValue);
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
