package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.Expression.Call;
import io.snaproll.sql.Expression.Literal;
import io.snaproll.sql.Expression.Name;
import io.snaproll.sql.Expression.Slot;
import io.snaproll.sql.Statement.OrderItem;
import io.snaproll.sql.Statement.SelectItem;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT whose names, aliases and ordinals have become expressions over the slots of its
 * relation.
 *
 * @param conditions the operands of WHERE's outermost ANDs
 * @param isGrouped whether it has GROUP BY, DISTINCT, HAVING or an aggregate
 */
record ResolvedSelect(
    List<String> names,
    List<Expression> outputs,
    List<Expression> conditions,
    boolean isGrouped,
    List<Expression> groupKeys,
    @Nullable Expression having,
    List<OrderItem> orderBy) {
  private static final int MAX_LIST_LENGTH = 256;

  static ResolvedSelect resolve(Statement.Select select, Relation relation) {
    Scope scope = new Scope(relation.columns(), select.from() == null ? "" : select.from().alias());
    checkLength(select.groupBy().size() + select.orderBy().size());
    select.items().forEach(scope::addOutput);
    List<Expression> conditions = new ArrayList<>();
    if (select.where() != null) {
      addConditions(scope.resolve(select.where()), conditions);
    }
    List<Expression> keys =
        select.groupBy().stream().map(key -> scope.resolveKey(key, false)).toList();
    List<OrderItem> orderBy =
        select.orderBy().stream()
            .map(
                item ->
                    new OrderItem(
                        scope.resolveKey(item.expression(), true),
                        item.descending(),
                        item.nullsFirst()))
            .toList();
    Expression having = select.having() == null ? null : scope.resolve(select.having());
    boolean isGrouped =
        !keys.isEmpty()
            || having != null
            || Stream.concat(scope.outputs.stream(), orderBy.stream().map(OrderItem::expression))
                .anyMatch(expression -> expression.contains(ResolvedSelect::isAggregate));
    if (select.isDistinct() && isGrouped) {
      throw SqlException.unsupported("SELECT DISTINCT with GROUP BY or an aggregate");
    }
    ResolvedSelect resolved =
        new ResolvedSelect(
            scope.names,
            scope.outputs,
            conditions,
            isGrouped || select.isDistinct(),
            select.isDistinct() ? scope.outputs : keys,
            having,
            orderBy);
    Expression.checkComplexity(0, resolved.countNodes());
    return resolved;
  }

  static boolean isAggregate(Expression expression) {
    return expression instanceof Call call && call.operator().isAggregate();
  }

  /** Returns the expressions that are evaluated after grouping. */
  Stream<Expression> streamResultExpressions() {
    return Stream.of(
            outputs.stream(),
            Stream.ofNullable(having),
            orderBy.stream().map(OrderItem::expression))
        .flatMap(stream -> stream);
  }

  private long countNodes() {
    return Stream.of(streamResultExpressions(), conditions.stream(), groupKeys.stream())
        .flatMap(stream -> stream)
        .mapToLong(Expression::nodeCount)
        .sum();
  }

  private static void addConditions(Expression condition, List<Expression> conditions) {
    if (condition instanceof Call call && call.operator() == Operator.AND) {
      call.operands().forEach(operand -> addConditions(operand, conditions));
    } else {
      conditions.add(condition);
    }
  }

  private static void checkLength(int length) {
    if (length > MAX_LIST_LENGTH) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the select list, or GROUP BY and ORDER BY, have more than "
              + MAX_LIST_LENGTH
              + " entries");
    }
  }

  /** The columns of the relation, and those of the select list so far. */
  private static final class Scope {
    private final List<ResultColumn> columns;
    private final String alias;
    private final List<String> names = new ArrayList<>();
    private final List<Expression> outputs = new ArrayList<>();

    Scope(List<ResultColumn> columns, String alias) {
      this.columns = columns;
      this.alias = alias;
    }

    void addOutput(SelectItem item) {
      if (item.expression() instanceof Name name && name.name() == null && !columns.isEmpty()) {
        checkQualifier(name);
        for (int i = 0; i < columns.size(); i++) {
          names.add(columns.get(i).name());
          outputs.add(new Slot(i));
        }
      } else {
        outputs.add(resolve(item.expression()));
        names.add(item.alias() != null ? item.alias() : chooseName(outputs.getLast()));
      }
      checkLength(outputs.size());
    }

    Expression resolve(Expression expression) {
      return expression.replace(node -> node instanceof Name name ? resolveName(name) : null);
    }

    /** As in PostgreSQL, ORDER BY prefers the select list's names, and GROUP BY the relation's. */
    Expression resolveKey(Expression key, boolean prefersOutputs) {
      if (key instanceof Literal literal) {
        if (!(literal.value() instanceof Long position)
            || position < 1
            || position > outputs.size()) {
          throw SqlState.INVALID_COLUMN_REFERENCE.createError(
              "position %s is not in the select list".formatted(literal.value()));
        }
        return outputs.get(position.intValue() - 1);
      }
      if (key instanceof Name(String qualifier, String name)
          && qualifier == null
          && name != null
          && (prefersOutputs || findColumn(name) < 0)) {
        // A name in another case is matched only where PostgreSQL would find none.
        boolean needsSameCase = names.contains(name) || findColumn(name) >= 0;
        List<Expression> matches =
            IntStream.range(0, names.size())
                .filter(
                    i ->
                        needsSameCase
                            ? names.get(i).equals(name)
                            : Ascii.equalsIgnoreCase(names.get(i), name))
                .mapToObj(outputs::get)
                .distinct()
                .toList();
        if (matches.size() > 1) {
          throw SqlState.AMBIGUOUS_COLUMN.createError(
              "the select list has several columns " + name);
        }
        if (!matches.isEmpty()) {
          return matches.getFirst();
        }
      }
      return resolve(key);
    }

    private Slot resolveName(Name name) {
      checkQualifier(name);
      int index = name.name() == null ? -1 : findColumn(name.name());
      if (index < 0) {
        throw SqlState.UNDEFINED_COLUMN.createError(
            "column %s does not exist; the columns are %s"
                .formatted(
                    ValueText.quote(requireNonNullElse(name.name(), "*")),
                    Lists.transform(columns, ResultColumn::name)));
      }
      return new Slot(index);
    }

    private void checkQualifier(Name name) {
      if (name.qualifier() != null && !Ascii.equalsIgnoreCase(name.qualifier(), alias)) {
        throw SqlState.UNDEFINED_TABLE.createError(
            ValueText.quote(name.qualifier()) + " is not in FROM");
      }
    }

    private int findColumn(String name) {
      return Iterables.indexOf(columns, column -> Ascii.equalsIgnoreCase(column.name(), name));
    }

    /** As in PostgreSQL, a cast or a CASE has its own name only if it passes on no other. */
    private String chooseName(Expression output) {
      String name = findName(output);
      if (name != null) {
        return name;
      }
      if (output instanceof Call call && call.operator() == Operator.CAST) {
        return String.valueOf(((Literal) call.getOperand(1)).value());
      }
      return output.isCallOf(Operator.CASE) ? "case" : "?column?";
    }

    private @Nullable String findName(Expression output) {
      if (!(output instanceof Call call)) {
        return output instanceof Slot(int index) ? columns.get(index).name() : null;
      }
      return switch (call.operator()) {
        case CAST -> findName(call.getOperand(0));
        case CASE -> findName(call.operands().getLast());
        case COUNT_DISTINCT -> "count";
        default -> call.operator().isFunction() ? call.operator().getFunctionName() : null;
      };
    }
  }
}
