package io.snaproll.schema;

import com.google.common.collect.Iterables;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.BooleanLiteral;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the subqueries in expressions over a relation with columns, by joining the relation to
 * each. Every such join finds at most one row, so it keeps the rows and appends columns. One thread
 * uses it.
 */
final class SubqueryBinder {
  /** In a correlated condition, column i of the enclosing query has this index plus i. */
  static final int OUTER_OFFSET = 1 << 24;

  /**
   * A subquery for all rows of the enclosing query at once.
   *
   * @param relation has the subquery's outputs, and then one column for each of {@code outerKeys}
   * @param outerKeys the values of an enclosing row that select its rows of {@code relation}
   * @param emptyValue set for an aggregate without GROUP BY: its output for a key without rows
   */
  record Subquery(Relation relation, List<Expression> outerKeys, @Nullable Expression emptyValue) {
    int countOutputs() {
      return relation.fields().size() - outerKeys.size();
    }
  }

  /** Rows with the columns of another relation and more, and the keys that correlate them. */
  record KeyedRows(Relation relation, List<Expression> innerKeys, List<Expression> outerKeys) {}

  private final RelationBinder queries;
  private final TermCompiler terms;
  private final Namespace names;
  private final UnaryOperator<Expression> rewriter;

  /** Conditions that every row which matters passes. */
  private final List<Expression> filters;

  private Relation relation;

  /** {@code rewriter} turns a value of {@code names} into one over {@code relation}. */
  SubqueryBinder(
      Relation relation,
      List<Expression> filters,
      Namespace names,
      UnaryOperator<Expression> rewriter,
      RelationBinder queries) {
    this.relation = relation;
    this.filters = filters;
    this.names = names;
    this.rewriter = rewriter;
    this.queries = queries;
    terms = queries.terms;
  }

  static boolean hasSubquery(Expression expression) {
    return expression.contains(Expression.Subquery.class::isInstance);
  }

  /** Returns the relation with the columns of all subqueries so far. */
  Relation getRelation() {
    return relation;
  }

  /** Resolves a name that a subquery's own tables lack, to a value from {@link #OUTER_OFFSET}. */
  Expression resolveOuterName(Name name) {
    return Expressions.shiftSlots(rewriter.apply(names.getEntry(name).value()), OUTER_OFFSET);
  }

  /** Like {@link #replaceSubqueries}, for a condition that every row must pass. */
  Expression replaceInFilter(Expression filter) {
    if (filter instanceof Call call && call.operator() == Operator.EXISTS) {
      var _ = joinDistinctKeys(JoinType.INNER, bindSubquery(call.getOperand(0)), List.of());
      return Expressions.TRUE;
    }
    if (filter instanceof Call call && call.operator() == Operator.IN_SUBQUERY) {
      return replaceMembership(call, JoinType.INNER);
    }
    return replaceSubqueries(filter);
  }

  Expression replaceSubqueries(Expression expression) {
    return expression.replace(
        node -> {
          if (node instanceof Expression.Subquery) {
            return joinValue(bindColumn(node), node);
          }
          if (node.isCallOf(Operator.EXISTS)) {
            return joinDistinctKeys(
                JoinType.LEFT, bindSubquery(((Call) node).getOperand(0)), List.of());
          }
          if (node.isCallOf(Operator.IN_ENCLOSED_SUBQUERY)
              && terms.applyFormerRule("the double parentheses of " + node.getSource())) {
            return replaceSubqueries(
                new Call(Operator.IN, ((Call) node).operands(), node.getSource()));
          }
          return node.isCallOf(Operator.IN_SUBQUERY) || node.isCallOf(Operator.IN_ENCLOSED_SUBQUERY)
              ? replaceMembership((Call) node, JoinType.LEFT)
              : null;
        });
  }

  /**
   * Returns keys by which rows of {@code inner} equal an enclosing row exactly if they pass {@code
   * conditions}. Unless all are equalities, it first joins the distinct enclosing values.
   */
  KeyedRows findKeys(Relation inner, List<Expression> conditions) {
    List<Field> fields = Expressions.concat(inner.fields(), relation.fields());
    int innerCount = inner.fields().size();
    List<Expression> innerKeys = new ArrayList<>();
    List<Expression> outerKeys = new ArrayList<>();
    for (Expression condition : conditions) {
      Expression joined = mapOuterSlots(condition, index -> innerCount + index);
      new Equalities(fields, List.of(joined))
          .listPairs().stream()
              .filter(pair -> Expressions.findSlots(pair.getFirst()).length() <= innerCount)
              .filter(pair -> Expressions.findSlots(pair.getLast()).nextSetBit(0) >= innerCount)
              .forEach(
                  pair -> {
                    innerKeys.add(adaptLiteral(pair.getFirst(), pair.getLast(), fields));
                    outerKeys.add(Expressions.shiftSlots(pair.getLast(), -innerCount));
                  });
    }
    return innerKeys.size() == conditions.size()
        ? new KeyedRows(inner, innerKeys, outerKeys)
        : joinOuterValues(inner, conditions);
  }

  /** As a key, a literal is a column, which no longer takes the type of the other operand. */
  private Expression adaptLiteral(Expression key, Expression other, List<Field> fields) {
    if (key instanceof StringLiteral(String text)
        && text.endsWith(" ")
        && other instanceof Slot(int index)
        && fields.get(index).textType().isChar()
        && !terms.applyFormerRule(
            "the comparison of %s with a CHAR(n) of the enclosing query"
                .formatted(key.getSource()))) {
      terms.markUnportable(); // DuckDB compares the padding.
      return new StringLiteral(TextFunctions.trimPadding(text));
    }
    return key;
  }

  private KeyedRows joinOuterValues(Relation inner, List<Expression> conditions) {
    int innerCount = inner.fields().size();
    List<Integer> outerIndexes = new ArrayList<>();
    Expression condition =
        mapOuterSlots(
            Expressions.combineConditions(conditions),
            index -> innerCount + Expressions.addIfAbsent(outerIndexes, index));
    Relation values = findDistinctValues(outerIndexes);
    List<Expression> innerKeys = new ArrayList<>();
    List<Expression> outerKeys = new ArrayList<>();
    for (int i = 0; i < outerIndexes.size(); i++) {
      Field field = relation.fields().get(outerIndexes.get(i));
      innerKeys.addAll(listNullSafeKeys(new Slot(innerCount + i), field));
      outerKeys.addAll(listNullSafeKeys(new Slot(outerIndexes.get(i)), field));
    }
    return new KeyedRows(
        createJoin(JoinType.INNER, inner, values, condition), innerKeys, outerKeys);
  }

  /** Returns at least the distinct values of those columns, from one table if it has them all. */
  private Relation findDistinctValues(List<Integer> columnIndexes) {
    Relation source = relation;
    int offset = 0;
    while (source instanceof Relation.Join join && join.type() != JoinType.FULL) {
      int rightOffset = offset + join.left().fields().size();
      if (Collections.max(columnIndexes) < rightOffset) {
        source = join.left();
      } else if (Collections.min(columnIndexes) >= rightOffset && join.type() == JoinType.INNER) {
        source = join.right();
        offset = rightOffset;
      } else {
        break;
      }
    }
    boolean isWhole = source instanceof Relation.Join;
    List<Field> fields = (isWhole ? relation : source).fields();
    int firstIndex = isWhole ? 0 : offset;
    return SelectBinder.removeDuplicates(
        new Relation.Select(
            isWhole ? relation : source,
            isWhole
                ? terms.openRow(fields).compileCondition(Expressions.combineConditions(filters))
                : TermCompiler.TRUE,
            columnIndexes.stream().map(i -> Term.ofColumn(fields, i - firstIndex)).toList()));
  }

  /** Returns values that are never NULL, and are equal exactly if two values are not distinct. */
  private static List<Expression> listNullSafeKeys(Expression value, Field field) {
    if (!field.nullable()) {
      return List.of(value);
    }
    return List.of(
        Expressions.createCall(Operator.IS_NULL, value),
        Expressions.createCall(Operator.COALESCE, value, Expressions.createAnyValue(field.type())));
  }

  private static Expression mapOuterSlots(Expression expression, IntUnaryOperator mapper) {
    return expression.replace(
        node ->
            node instanceof Slot(int index) && index >= OUTER_OFFSET
                ? new Slot(mapper.applyAsInt(index - OUTER_OFFSET))
                : null);
  }

  private Subquery bindSubquery(Expression node) {
    return queries.bindSubquery(getQuery(node), this);
  }

  private static QuerySyntax getQuery(Expression subquery) {
    return (QuerySyntax) ((Expression.Subquery) subquery).query();
  }

  private Subquery bindColumn(Expression node) {
    Subquery subquery = bindSubquery(node);
    if (subquery.countOutputs() != 1) {
      throw new SchemaException("the subquery " + node.getSource() + " must have one column");
    }
    if (!subquery.outerKeys().isEmpty() && getQuery(node).findHavingTest() != null) {
      terms.markUnportable(); // DuckDB can return NULL for an enclosing row without a match.
    }
    return subquery;
  }

  /** An inner join removes the rows for which IN is false or NULL. */
  private Expression replaceMembership(Call call, JoinType type) {
    Expression value = replaceSubqueries(call.getOperand(0));
    Subquery subquery = bindColumn(call.getOperand(1));
    if (subquery.emptyValue() != null) {
      Expression isEqual = Expressions.createCall(Operator.EQUAL, value, joinValue(subquery, call));
      return type == JoinType.INNER ? isEqual : addHavingTest(isEqual, call);
    }
    Expression isEqual =
        new Call(
            Operator.EQUAL,
            List.of(new Slot(0), Expressions.shiftSlots(value, OUTER_OFFSET)),
            call.getSource());
    boolean canBeNull = terms.openRow(relation.fields()).compileValue(value).field().nullable();
    Expression hasMatch = joinDistinctKeys(type, subquery, List.of(isEqual));
    List<Expression> unknownCases = new ArrayList<>();
    if (type == JoinType.LEFT && subquery.relation().fields().getFirst().nullable()) {
      Expression isNull = Expressions.createCall(Operator.IS_NULL, new Slot(0));
      unknownCases.add(joinDistinctKeys(type, subquery, List.of(isNull)));
    }
    if (type == JoinType.LEFT && canBeNull) {
      unknownCases.add(
          Expressions.createCall(
              Operator.AND,
              Expressions.createCall(Operator.IS_NULL, value),
              joinDistinctKeys(type, subquery, List.of())));
    }
    if (unknownCases.isEmpty()) {
      return hasMatch;
    }
    return Expressions.createCall(
        Operator.CASE,
        hasMatch,
        Expressions.TRUE,
        new Call(Operator.OR, unknownCases, call.getSource()),
        new NullLiteral(),
        new BooleanLiteral(false));
  }

  /** Where HAVING removes the only row of a subquery, IN is false although its value is NULL. */
  private Expression addHavingTest(Expression isEqual, Call membership) {
    QuerySyntax test = getQuery(membership.getOperand(1)).findHavingTest();
    if (test == null
        || terms.applyFormerRule("HAVING without GROUP BY in " + membership.getSource())) {
      return isEqual;
    }
    Expression hasRow = joinValue(queries.bindSubquery(test, this), membership);
    return new Call(
        Operator.AND,
        List.of(Expressions.createCall(Operator.IS_TRUE, hasRow), isEqual),
        membership.getSource());
  }

  /** Returns whether the subquery has a row that passes {@code conditions}. */
  private Expression joinDistinctKeys(
      JoinType type, Subquery subquery, List<Expression> conditions) {
    if (subquery.emptyValue() != null) {
      throw new SchemaException("EXISTS of an aggregate without GROUP BY is not supported");
    }
    List<Expression> correlations = new ArrayList<>();
    List<Expression> localConditions = new ArrayList<>();
    for (Expression condition :
        Iterables.concat(conditions, listKeyConditions(subquery, 0, OUTER_OFFSET))) {
      (isCorrelated(condition) ? correlations : localConditions).add(condition);
    }
    KeyedRows rows = findKeys(subquery.relation(), correlations);
    TermCompiler.Row row = terms.openRow(rows.relation().fields());
    List<Term> keys = rows.innerKeys().stream().map(row::compileValue).toList();
    Relation distinctKeys =
        SelectBinder.removeDuplicates(
            new Relation.Select(
                rows.relation(),
                row.compileCondition(Expressions.combineConditions(localConditions)),
                keys.isEmpty() ? List.of(TermCompiler.TRUE) : keys));
    int offset = relation.fields().size();
    List<Expression> equalities = listEqualities(offset, rows.outerKeys());
    relation = createJoin(type, relation, distinctKeys, Expressions.combineConditions(equalities));
    return type == JoinType.INNER ? Expressions.TRUE : Expressions.createNotNull(new Slot(offset));
  }

  static boolean isCorrelated(Expression condition) {
    return condition.contains(node -> node instanceof Slot(int index) && index >= OUTER_OFFSET);
  }

  /** Returns the value of a subquery that has at most one row. */
  private Expression joinValue(Subquery subquery, Expression node) {
    int offset = relation.fields().size();
    List<Expression> keySlots = Expressions.listSlots(1 + subquery.outerKeys().size());
    if (!Uniqueness.isUnique(
        subquery.relation(), keySlots.subList(1, keySlots.size()), List.of())) {
      throw new SchemaException(
          "the subquery %s can have several rows; aggregate them, or select one by its primary key"
              .formatted(node.getSource()));
    }
    Expression condition = Expressions.combineConditions(listKeyConditions(subquery, offset, 0));
    relation = createJoin(JoinType.LEFT, relation, subquery.relation(), condition);
    Expression emptyValue = subquery.emptyValue();
    if (emptyValue == null || terms.openRow(List.of()).evaluateConstant(emptyValue) == null) {
      return new Slot(offset);
    }
    Expression hasRows = Expressions.createNotNull(new Slot(offset + 1));
    return subquery.relation().fields().getFirst().nullable()
        ? new Call(Operator.CASE, List.of(hasRows, new Slot(offset), emptyValue), node.getSource())
        : new Call(Operator.COALESCE, List.of(new Slot(offset), emptyValue), node.getSource());
  }

  private static List<Expression> listKeyConditions(
      Subquery subquery, int innerOffset, int outerOffset) {
    return listEqualities(
        innerOffset + subquery.countOutputs(),
        subquery.outerKeys().stream()
            .map(key -> Expressions.shiftSlots(key, outerOffset))
            .toList());
  }

  private static List<Expression> listEqualities(int firstIndex, List<Expression> values) {
    return IntStream.range(0, values.size())
        .<Expression>mapToObj(
            i -> Expressions.createCall(Operator.EQUAL, values.get(i), new Slot(firstIndex + i)))
        .toList();
  }

  private Relation createJoin(JoinType type, Relation left, Relation right, Expression condition) {
    Term term =
        terms
            .openRow(Expressions.concat(left.fields(), right.fields()))
            .compileCondition(condition);
    return DdlLimits.checkRelation(new Relation.Join(type, left, right, term));
  }
}
