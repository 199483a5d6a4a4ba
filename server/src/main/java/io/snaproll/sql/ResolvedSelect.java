package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.Statement.OrderItem;
import io.snaproll.sql.Statement.SelectItem;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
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
 * @param isGrouped whether it has GROUP BY, DISTINCT or an aggregate
 */
record ResolvedSelect(
    List<String> names,
    List<Expression> outputs,
    List<Expression> conditions,
    boolean isGrouped,
    List<Expression> groupKeys,
    List<OrderItem> orderBy) {
  private static final int MAX_LIST_LENGTH = 256;

  static ResolvedSelect resolve(Statement.Select select, @Nullable ViewRelation relation) {
    Scope scope = new Scope(relation, select.from() == null ? "" : select.from().alias());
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

    boolean isGrouped =
        !keys.isEmpty()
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
            orderBy);
    Planner.requireTile(resolved.countNodes() <= StatementParser.MAX_NODE_COUNT);
    return resolved;
  }

  /** Returns whether it is an aggregate that the query path may compute; no tile has another. */
  static boolean isAggregate(Expression expression) {
    return expression.isCallOf(Operator.SUM)
        || expression.isCallOf(Operator.MIN)
        || expression.isCallOf(Operator.MAX);
  }

  /** Returns the expressions that are evaluated after grouping. */
  Stream<Expression> streamResultExpressions() {
    return Stream.concat(outputs.stream(), orderBy.stream().map(OrderItem::expression));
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
    private final @Nullable ViewRelation relation;
    private final List<ResultColumn> columns;
    private final String alias;
    private final List<String> names = new ArrayList<>();
    private final List<Expression> outputs = new ArrayList<>();

    Scope(@Nullable ViewRelation relation, String alias) {
      this.relation = relation;
      columns = relation == null ? List.of() : relation.columns();
      this.alias = alias;
    }

    void addOutput(SelectItem item) {
      if (item.expression() instanceof Name name && name.name() == null && relation != null) {
        checkQualifier(name);
        for (int i : relation.view().getDeclaredColumns().selectOrder()) {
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
      if (!(key instanceof Name) && !(key instanceof Call)) {
        Integer position = key instanceof NumberLiteral(String text) ? Ints.tryParse(text) : null;
        if (position == null || position < 1 || position > outputs.size()) {
          throw Planner.createNoTileError();
        }
        return outputs.get(position - 1);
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

    /** As in PostgreSQL, a cast has its own name only if it passes on no other. */
    private String chooseName(Expression output) {
      String name = output.findDefaultName(column -> columns.get(((Slot) column).index()).name());
      if (name != null) {
        return name;
      }
      if (output instanceof Call call && call.operator() == Operator.CAST) {
        return ExpressionCompiler.resolveType((TypeName) call.getOperand(1)).getInternalName();
      }
      return "?column?";
    }
  }
}
