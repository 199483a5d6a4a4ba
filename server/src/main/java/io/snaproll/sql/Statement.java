package io.snaproll.sql;

import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement. */
sealed interface Statement {
  /**
   * A query, and where its rows go.
   *
   * @param tile null unless the query has the syntax of a tile
   */
  record Read(String query, @Nullable Select tile, Destination destination) implements Statement {}

  /** The receiver of a query's rows. */
  sealed interface Destination {}

  record ToClient() implements Destination {}

  /** COPY TO STDOUT. */
  record ToCopy(String options) implements Destination {}

  /**
   * EXPLAIN, which {@code prefix} spells with its options.
   *
   * @param format in lower case
   */
  record ToExplain(String prefix, String format, boolean analyzes) implements Destination {}

  /** DECLARE. */
  record ToCursor(String name, boolean isBinary, boolean isHeld) implements Destination {}

  /** An INSERT whose rows are not an {@link InsertPlan}. */
  record ToTable(EventTarget target) implements Destination {}

  /** A table and its columns, as a statement spells them; {@code columns} may be empty. */
  record TableName(String table, List<String> columns) {}

  /** {@code rows} is empty unless {@code query} is a VALUES list with the syntax of a tile. */
  record Insert(TableName name, List<List<Expression>> rows, String query) implements Statement {}

  record InsertValues(InsertPlan plan) implements Statement {}

  /** COPY FROM STDIN. Once it is prepared, it is a {@link CopyPlan}. */
  record CopyIn(TableName name, CopyOptions options) implements Statement {}

  record CopyPlan(EventTarget target, CopyOptions options) implements Statement {}

  /** A statement of the schema's language. */
  record Define(String command, String ddl) implements Statement {}

  /** FETCH, or MOVE. */
  record Fetch(String cursorName, Cursor.Direction direction, long count, boolean isMove)
      implements Statement {}

  /** Closes a cursor, or all if {@code name} is null. */
  record CloseCursor(@Nullable String name) implements Statement {}

  /**
   * BEGIN, SET TRANSACTION or SET SESSION CHARACTERISTICS. One snapshot satisfies every isolation
   * level, so only the access mode is kept.
   *
   * @param setting the one that gets {@code isReadOnly}, unless that is null
   */
  record SetMode(String command, Setting setting, @Nullable Boolean isReadOnly)
      implements Statement {}

  /** COMMIT or ROLLBACK. If {@code chains}, a transaction of the same access mode follows it. */
  record EndTransaction(boolean isCommit, boolean chains) implements Statement {}

  /** One of several statements, which is prepared when those before it have run. */
  record Deferred(String text) implements Statement {}

  /** {@code command} is SAVEPOINT, RELEASE or ROLLBACK. */
  record Savepoint(String command, String name) implements Statement {}

  /** A statement with which a pool releases objects that no session can have. */
  record Cleanup(String command) implements Statement {}

  /** A clause that is absent is null or empty. */
  record Select(
      boolean isDistinct,
      List<SelectItem> items,
      @Nullable Source from,
      @Nullable Expression where,
      List<Expression> groupBy,
      List<OrderItem> orderBy,
      @Nullable Expression limit,
      @Nullable Expression offset) {}

  record SelectItem(Expression expression, @Nullable String alias) {}

  record Source(String name, String alias) {}

  record OrderItem(Expression expression, boolean descending, boolean nullsFirst) {}

  /**
   * SET or RESET, as {@code command} says.
   *
   * @param value a quoted literal, a parameter, or NULL to reset the setting
   */
  record Assign(String command, String name, Expression value, boolean isLocal)
      implements Statement {}

  /** A SELECT of nothing but calls of set_config. */
  record SetConfig(List<ConfigCall> calls) implements Statement {}

  /** Each argument is a literal or a parameter. */
  record ConfigCall(Expression name, Expression value, Expression isLocal, String label) {}

  record Show(String name) implements Statement {}

  /** EXPLAIN MATERIALIZED VIEW. Once it is prepared, it is an {@link ExplainView}. */
  record Explain(String viewName) implements Statement {}

  record ExplainView(View view) implements Statement {}

  /** Closes a prepared statement, or all if {@code name} is null. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** A statement without operands. */
  enum Control implements Statement {
    RESET_ALL,
    DISCARD_ALL
  }
}
