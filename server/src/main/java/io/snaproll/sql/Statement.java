package io.snaproll.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement. */
sealed interface Statement {
  /** A clause that is absent is null or empty. */
  record Select(
      boolean isDistinct,
      List<SelectItem> items,
      @Nullable Source from,
      @Nullable Expression where,
      List<Expression> groupBy,
      @Nullable Expression having,
      List<OrderItem> orderBy,
      @Nullable Expression limit,
      @Nullable Expression offset)
      implements Statement {}

  record SelectItem(Expression expression, @Nullable String alias) {}

  record Source(String schema, String name, String alias) {}

  record OrderItem(Expression expression, boolean descending, boolean nullsFirst) {}

  /** {@code value} is a quoted literal, a parameter, or NULL to clear the setting. */
  record Assign(String name, Expression value, boolean isLocal) implements Statement {}

  record Show(String name) implements Statement {}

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
