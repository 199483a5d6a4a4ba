package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of a view's query, whose names are not resolved. Immutable. */
sealed interface QuerySyntax extends Expression.Subquery.Query {
  /** Returns whether an output is neither a column nor has an alias. */
  default boolean hasUnnamedCall() {
    return switch (this) {
      case With with -> with.body().hasUnnamedCall();
      case Union union -> union.inputs().getFirst().hasUnnamedCall();
      case Select select ->
          select.outputs().stream()
              .anyMatch(out -> out.alias() == null && out.expression() instanceof Expression.Call);
    };
  }

  /**
   * Returns a query that selects TRUE if this one has its row. Returns null unless this one has
   * HAVING and no GROUP BY.
   */
  default @Nullable QuerySyntax findHavingTest() {
    return switch (this) {
      case With with -> {
        QuerySyntax test = with.body().findHavingTest();
        yield test == null ? null : new With(with.definitions(), test);
      }
      case Select select when select.having() != null && select.groups().isEmpty() ->
          new Select(
              false,
              List.of(new Output(Expressions.TRUE, null)),
              select.from(),
              select.filter(),
              List.of(),
              select.having());
      default -> null;
    };
  }

  /** {@code expression} may be a {@link Name} that stands for all columns. */
  record Output(Expression expression, @Nullable String alias) {}

  record Select(
      boolean isDistinct,
      List<Output> outputs,
      From from,
      Expression filter,
      List<Expression> groups,
      @Nullable Expression having)
      implements QuerySyntax {}

  record Union(boolean isDistinct, List<QuerySyntax> inputs) implements QuerySyntax {}

  record With(List<Subquery> definitions, QuerySyntax body) implements QuerySyntax {}

  /** The name of an item of FROM or WITH, and new names for its first columns. */
  record Alias(String name, List<String> columnNames) {}

  /** An item of FROM. */
  sealed interface From {}

  /** A table, a view or a definition of WITH. */
  record Reference(String name, Alias alias) implements From {}

  record Subquery(QuerySyntax query, Alias alias) implements From {}

  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  /** A comma is an inner join whose condition is TRUE, as is that of one with USING. */
  record Join(JoinKind kind, From left, From right, Expression condition, List<String> usingNames)
      implements From {}
}
