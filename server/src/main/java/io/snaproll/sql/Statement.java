package io.snaproll.sql;

import io.snaproll.schema.syntax.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement. */
sealed interface Statement {
  /**
   * A query, or COPY of one TO STDOUT with {@code copyOptions}.
   *
   * @param tile null unless the query has the syntax of a tile
   */
  record Read(String query, @Nullable Select tile, @Nullable String copyOptions)
      implements Statement {}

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

  /** EXPLAIN MATERIALIZED VIEW. Once it is prepared, it is a {@link PlanText}. */
  record Explain(String viewName) implements Statement {}

  record PlanText(List<String> lines) implements Statement {}

  /** Closes a prepared statement, or all if {@code name} is null. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** A statement without operands. */
  enum Control implements Statement {
    BEGIN,
    COMMIT,
    ROLLBACK,
    /** Asks for transaction modes, which every transaction has already. */
    SET_TRANSACTION,
    RESET_ALL,
    DISCARD_ALL
  }
}
