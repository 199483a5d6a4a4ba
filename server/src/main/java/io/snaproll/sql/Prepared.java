package io.snaproll.sql;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import io.snaproll.change.DimensionValue;
import io.snaproll.schema.Schema;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.value.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that has been checked against one catalog. Immutable, and shared by its callers. */
public final class Prepared {
  /** A MOVE that may also name a portal. */
  public record ForwardMove(String name, int rowCount) {}

  /** A {@link QueryTemplate}, and the values of a query's literals. */
  record Instance(Prepared template, List<@Nullable Object> parameters) {}

  /** What a caller has passed to {@link SqlService#prepare}. */
  record Source(String text, List<ParameterType> declaredTypes) {}

  private static final Map<String, Integer> PLAN_OIDS_BY_FORMAT = Map.of("json", 114, "xml", 142);

  final Statement statement;
  final Schema schema;

  /** Is null unless the statement is a tile. */
  final @Nullable Plan plan;

  /** Is null unless a template answers the query. */
  final @Nullable Instance instance;

  /** Is null unless the statement is a query that can be prepared again. */
  final @Nullable Source source;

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
            ? new Statement.Read(read.query(), null, read.destination())
            : statement;
    this.plan = plan;
    instance = null;
    source = null;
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
            + (plan == null && !(statement instanceof Statement.InsertValues)
                ? 0
                : SqlMemory.estimatePlanBytes(text));
  }

  /** Creates a query without parameters that {@code instance} answers. */
  Prepared(Instance instance) {
    Prepared template = instance.template;
    this.instance = instance;
    source = null;
    statement = template.statement;
    schema = template.schema;
    plan = null;
    parameterTypes = List.of();
    columns = template.columns;
    sizeBytes =
        template.sizeBytes
            + SqlMemory.estimateDecodedBytes(
                instance.parameters.stream().mapToInt(Prepared::countBytes).sum());
  }

  Prepared(Prepared query, Source source) {
    this.source = source;
    statement = query.statement;
    schema = query.schema;
    plan = query.plan;
    instance = query.instance;
    parameterTypes = query.parameterTypes;
    columns = query.columns;
    sizeBytes = query.sizeBytes + (long) Character.BYTES * source.text().length();
  }

  /** Returns null for a query that the engine must answer or refuse. */
  static @Nullable Prepared tryCreate(
      Statement statement, Catalog catalog, List<ParameterType> declaredTypes) {
    if (statement instanceof Statement.Read read) {
      return read.destination() instanceof Statement.ToExplain
          ? null
          : tryCreateTile(read, catalog, declaredTypes, false);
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
          columns.add(new ResultColumn(Setting.getByName(name).sqlName, SqlType.TEXT));
      case Statement.Explain(String viewName) -> {
        Statement resolved = new Statement.ExplainView(catalog.getRelation(viewName).view());
        columns.add(new ResultColumn("QUERY PLAN", SqlType.TEXT));
        return new Prepared(resolved, catalog, null, types, columns);
      }
      case Statement.Insert insert -> {
        InsertPlan plan = InsertPlan.tryCreate(insert, catalog.schema(), types);
        return plan == null
            ? null
            : new Prepared(new Statement.InsertValues(plan), catalog, null, types, columns);
      }
      case Statement.CopyIn(Statement.TableName name, CopyOptions options) -> {
        EventTarget target = EventTarget.resolve(name, catalog.schema());
        options.checkColumns(target);
        return new Prepared(new Statement.CopyPlan(target, options), catalog, null, types, columns);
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

  /** Returns the columns of the client's rows. Those of a FETCH are its cursor's. */
  public List<ResultColumn> columns() {
    return switch (findDestination()) {
      case null -> columns;
      case Statement.ToClient _ -> columns;
      case Statement.ToExplain explain ->
          List.of(
              new ResultColumn(
                  new EngineConnection.Field(
                      "QUERY PLAN",
                      PLAN_OIDS_BY_FORMAT.getOrDefault(explain.format(), SqlType.TEXT.oid()),
                      -1,
                      -1)));
      default -> List.of();
    };
  }

  /** Returns the columns of the query, wherever its rows go. */
  public List<ResultColumn> getQueryColumns() {
    return columns;
  }

  Statement.@Nullable Destination findDestination() {
    return statement instanceof Statement.Read read ? read.destination() : null;
  }

  /** Returns null unless the statement is a FETCH. */
  public @Nullable String findFetchedCursorName() {
    return statement instanceof Statement.Fetch fetch && !fetch.isMove()
        ? fetch.cursorName()
        : null;
  }

  /** Returns null unless the statement is a MOVE FORWARD. */
  public @Nullable ForwardMove findForwardMove() {
    return statement instanceof Statement.Fetch fetch
            && fetch.isMove()
            && fetch.direction() == Cursor.Direction.FORWARD
            && fetch.count() > 0
        ? new ForwardMove(fetch.cursorName(), (int) fetch.count())
        : null;
  }

  /** Returns null unless the statement is a COPY FROM STDIN. */
  public @Nullable CopyOptions findCopyInOptions() {
    return statement instanceof Statement.CopyPlan copy ? copy.options() : null;
  }

  /** Returns whether the client gets the rows of a query, as the statement's own. */
  public boolean returnsQueryRows() {
    return findDestination() instanceof Statement.ToClient
        || findDestination() instanceof Statement.ToExplain;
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
    return statement instanceof Statement.CopyPlan copy
        ? copy.target().columns().size()
        : columns.size();
  }

  /** Returns whether the session's zone can change the meaning of a parameter. */
  public boolean readsParametersInZone() {
    return isSelect() || statement instanceof Statement.InsertValues;
  }

  public boolean isInsert() {
    return statement instanceof Statement.InsertValues
        || findDestination() instanceof Statement.ToTable;
  }

  public boolean isSelect() {
    return statement instanceof Statement.Read;
  }

  boolean isExplain() {
    return findDestination() instanceof Statement.ToExplain;
  }

  public boolean isCopy() {
    return findDestination() instanceof Statement.ToCopy;
  }

  private static int countBytes(@Nullable Object literal) {
    return literal instanceof DimensionValue text ? 1 + text.countTextBytes() : 1;
  }
}
