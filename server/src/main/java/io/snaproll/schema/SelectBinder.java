package io.snaproll.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.snaproll.schema.QuerySyntax.Output;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds the clauses of one SELECT to the rows of its FROM. One thread uses it, once. */
final class SelectBinder {
  private final QuerySyntax.Select select;
  private final Namespace names;
  private final RelationBinder queries;
  private final TermCompiler terms;

  /** The SELECT list without stars. Each output has a name, which is empty if it is unknown. */
  private final List<Expression> outputs = new ArrayList<>();

  private final List<String> outputNames = new ArrayList<>();
  private final List<Expression> filters = new ArrayList<>();
  private final List<Expression> keys = new ArrayList<>();
  private final List<Expression> aggregates = new ArrayList<>();
  private final boolean isGrouped;
  private Relation input;

  /** In a subquery without GROUP BY, the outputs that precede its hidden keys; otherwise 0. */
  private int scalarOutputCount;

  SelectBinder(QuerySyntax.Select select, Relation input, Namespace names, RelationBinder queries) {
    this.select = select;
    this.input = input;
    this.names = names;
    this.queries = queries;
    terms = queries.terms;
    select.outputs().forEach(this::addOutput);
    if (select.isDistinct()) {
      queries.bindings.addPositions("DISTINCT", outputNames);
    }
    select.groups().forEach(group -> Expressions.addIfAbsent(keys, resolveGroup(group)));
    outputs.forEach(this::addDeterminedKeys);
    if (select.having() != null && !keys.isEmpty()) {
      addDeterminedKeys(names.resolveNames(select.having()));
    }
    isGrouped =
        !keys.isEmpty()
            || select.having() != null
            || outputs.stream().anyMatch(output -> output.contains(Expressions::isAggregate));
  }

  static Relation.Select selectAll(Relation relation) {
    List<Field> fields = relation.fields();
    return new Relation.Select(
        relation,
        TermCompiler.TRUE,
        IntStream.range(0, fields.size()).mapToObj(i -> Term.ofColumn(fields, i)).toList());
  }

  static Relation removeDuplicates(Relation relation) {
    return new Relation.Group(relation, selectAll(relation).values(), List.of());
  }

  Relation bindSelect() {
    filters.addAll(Expressions.splitConditions(names.resolveNames(select.filter())));
    return finishSelect(bindClauses(keys.isEmpty()));
  }

  /** The correlated conditions of WHERE become further outputs, and keys of any GROUP BY. */
  SubqueryBinder.Subquery bindSubquery(SubqueryBinder outer) {
    Expression filter =
        select
            .filter()
            .replace(
                node ->
                    !(node instanceof Name name)
                        ? null
                        : isInputColumn(name)
                            ? names.getEntry(name).value()
                            : outer.resolveOuterName(name));
    List<Expression> correlations = new ArrayList<>();
    for (Expression condition : Expressions.splitConditions(filter)) {
      (SubqueryBinder.isCorrelated(condition) ? correlations : filters).add(condition);
    }
    boolean isScalar = isGrouped && keys.isEmpty();
    if (correlations.stream().anyMatch(SubqueryBinder::hasSubquery)) {
      throw new SchemaException(
          "a condition with both a subquery and a column of the enclosing query is not supported");
    }
    if ((isScalar || !correlations.isEmpty()) && outputs.stream().anyMatch(RankBinder::hasRank)) {
      throw new SchemaException(
          "a window function is not supported in a subquery that names a column of the enclosing"
              + " query, or that has an aggregate but no GROUP BY");
    }
    SubqueryBinder.KeyedRows rows = outer.findKeys(input, correlations);
    input = rows.relation();
    if (isScalar) {
      scalarOutputCount = outputs.size();
    }
    List<Expression> constantKeys =
        isScalar && correlations.isEmpty() ? List.of(Expressions.TRUE) : List.of();
    for (Expression key : Iterables.concat(rows.innerKeys(), constantKeys)) {
      outputs.add(key);
      outputNames.add("");
      var _ = Expressions.addIfAbsent(keys, key);
    }
    List<Expression> outerKeys = Expressions.concat(rows.outerKeys(), constantKeys);
    Relation.Select relation = bindClauses(false);
    return isScalar
        ? createScalar(relation, outerKeys)
        : new SubqueryBinder.Subquery(finishSelect(relation), outerKeys, null);
  }

  /** HAVING makes the value NULL, so that a key without a row stands for an empty input alone. */
  private SubqueryBinder.Subquery createScalar(
      Relation.Select relation, List<Expression> outerKeys) {
    if (!(relation.input() instanceof Relation.Group group)) {
      throw new SchemaException(
          "a subquery beside the aggregates of a subquery without GROUP BY is not supported");
    }
    List<Term> values = new ArrayList<>(relation.values());
    Expression value = values.getFirst().expression();
    if (!relation.filter().expression().equals(Expressions.TRUE)) {
      value =
          Expressions.createCall(
              Operator.CASE, relation.filter().expression(), value, new NullLiteral());
      values.set(0, terms.openRow(group.fields()).compileValue(value));
    }
    return new SubqueryBinder.Subquery(
        new Relation.Select(group, TermCompiler.TRUE, values),
        outerKeys,
        Expressions.substituteSlots(value, group.listEmptyValues()));
  }

  private Relation finishSelect(Relation relation) {
    return select.isDistinct() ? removeDuplicates(relation) : relation;
  }

  private Relation.Select bindClauses(boolean canBeEmpty) {
    SubqueryBinder subqueries = openSubqueries(addJoinKeys(), filters, UnaryOperator.identity());
    Expression filter = replaceInFilters(subqueries, filters);
    if (!isGrouped) {
      return createSelect(subqueries, filter, outputs);
    }
    List<Expression> values =
        IntStream.range(0, outputs.size())
            .mapToObj(
                i -> isKeyOutput(i) ? toKeySlot(outputs.get(i)) : replaceInputs(outputs.get(i)))
            .toList();
    List<Expression> having =
        Expressions.splitConditions(
            replaceInputs(
                names.resolveNames(requireNonNullElse(select.having(), Expressions.TRUE))));
    SubqueryBinder groupSubqueries =
        openSubqueries(createGroup(subqueries, filter, canBeEmpty), having, this::replaceInputs);
    return createSelect(groupSubqueries, replaceInFilters(groupSubqueries, having), values);
  }

  /** A hidden key is NULL over an empty input, so it cannot stand for an equal constant. */
  private boolean isKeyOutput(int outputIndex) {
    Expression output = outputs.get(outputIndex);
    return keys.contains(output)
        && (outputIndex >= scalarOutputCount
            || !Expressions.isConstant(output)
            || terms.applyFormerRule(
                "the constant %s in a subquery with HAVING and no GROUP BY"
                    .formatted(output.getSource())));
  }

  /**
   * Subqueries are joined between FROM and WHERE, so the conditions of WHERE are repeated in FROM's
   * inner join. Otherwise a recompute would store the cross product of tables joined by commas.
   */
  private Relation addJoinKeys() {
    if (!(input instanceof Relation.Join join)
        || join.type() != JoinType.INNER
        || Stream.of(
                filters,
                outputs,
                keys,
                List.of(requireNonNullElse(select.having(), Expressions.TRUE)))
            .flatMap(List::stream)
            .noneMatch(SubqueryBinder::hasSubquery)) {
      return input;
    }
    List<Expression> conditions =
        Expressions.concat(
            Expressions.splitConditions(join.condition().expression()),
            listPlainConditions(filters));
    Term condition =
        terms.openRow(join.fields()).compileCondition(Expressions.combineConditions(conditions));
    return new Relation.Join(JoinType.INNER, join.left(), join.right(), condition);
  }

  private SubqueryBinder openSubqueries(
      Relation relation, List<Expression> conditions, UnaryOperator<Expression> rewriter) {
    return new SubqueryBinder(relation, listPlainConditions(conditions), names, rewriter, queries);
  }

  private static List<Expression> listPlainConditions(List<Expression> conditions) {
    return conditions.stream().filter(condition -> !SubqueryBinder.hasSubquery(condition)).toList();
  }

  private static Expression replaceInFilters(SubqueryBinder subqueries, List<Expression> filters) {
    return Expressions.combineConditions(
        filters.stream()
            .map(subqueries::replaceInFilter)
            .filter(filter -> !filter.equals(Expressions.TRUE))
            .toList());
  }

  private Relation.Select createSelect(
      SubqueryBinder subqueries, Expression filter, List<Expression> expressions) {
    List<Expression> values = expressions.stream().map(subqueries::replaceSubqueries).toList();
    Relation relation = subqueries.getRelation();
    if (values.stream().noneMatch(RankBinder::hasRank)) {
      return createSelect(relation, filter, values);
    }
    RankBinder ranks = new RankBinder(filterRows(relation, filter), values, terms);
    List<Expression> rankedValues = values.stream().map(ranks::replaceRanks).toList();
    return createSelect(ranks.getRelation(), Expressions.TRUE, rankedValues);
  }

  private Relation filterRows(Relation rows, Expression filter) {
    return filter.equals(Expressions.TRUE)
        ? rows
        : new Relation.Select(
            rows, terms.openRow(rows.fields()).compileCondition(filter), selectAll(rows).values());
  }

  private Relation.Select createSelect(
      Relation relation, Expression filter, List<Expression> values) {
    TermCompiler.Row row = terms.openRow(relation.fields());
    return new Relation.Select(
        relation,
        row.compileCondition(filter),
        IntStream.range(0, values.size())
            .mapToObj(
                i ->
                    row.compileValue(isGrouped ? row.roundQuotient(values.get(i)) : values.get(i))
                        .withName(outputNames.get(i)))
            .toList());
  }

  private Relation createGroup(SubqueryBinder subqueries, Expression filter, boolean canBeEmpty) {
    List<Expression> keyValues = keys.stream().map(subqueries::replaceSubqueries).toList();
    List<Expression> calls = aggregates.stream().map(subqueries::replaceSubqueries).toList();
    Relation rows = subqueries.getRelation();
    TermCompiler.Row row = terms.openRow(rows.fields());
    return new Relation.Group(
        filterRows(rows, filter),
        keyValues.stream().map(row::compileValue).toList(),
        calls.stream().map(call -> bindAggregate((Call) call, row, canBeEmpty)).toList());
  }

  private void addOutput(Output output) {
    if (output.expression() instanceof Name star && star.name() == null) {
      for (Namespace.Entry entry : names.findEntries(star)) {
        outputs.add(entry.value());
        outputNames.add(entry.name());
      }
      DdlLimits.checkOutputCount(outputs.size());
    } else {
      outputs.add(names.resolveNames(output.expression()));
      String defaultName =
          output.expression().findDefaultName(column -> names.getEntry((Name) column).name());
      outputNames.add(requireNonNullElse(output.alias(), requireNonNullElse(defaultName, "")));
    }
  }

  private boolean isInputColumn(Name name) {
    boolean isInputColumn = names.hasColumn(name);
    queries.bindings.addName(name, isInputColumn);
    return isInputColumn;
  }

  /** Resolves an ordinal or an alias. As in SQL, a column hides an alias of the same name. */
  private Expression resolveGroup(Expression group) {
    if (group instanceof NumberLiteral(String text) && !text.contains(".")) {
      Integer ordinal = Ints.tryParse(text);
      if (ordinal == null || ordinal < 1 || ordinal > outputs.size()) {
        throw new SchemaException("GROUP BY " + text + " is outside the SELECT list");
      }
      return outputs.get(ordinal - 1);
    }
    if (group instanceof Name name && name.qualifier() == null && !isInputColumn(name)) {
      int index = Iterables.indexOf(outputNames, alias -> alias.equalsIgnoreCase(name.name()));
      if (index >= 0) {
        return outputs.get(index);
      }
    }
    return names.resolveNames(group);
  }

  /** As in PostgreSQL, GROUP BY of a primary key also groups by the other columns of its table. */
  private void addDeterminedKeys(Expression value) {
    if (Expressions.isAggregate(value) || keys.contains(value)) {
      return;
    }
    if (value instanceof Call call) {
      call.operands().forEach(this::addDeterminedKeys);
    } else if (Uniqueness.isDeterminedByPrimaryKey(input, value, keys)) {
      keys.add(value);
    }
  }

  /** Rewrites an expression over the input's row as one over the group's. */
  private Expression replaceInputs(Expression expression) {
    return expression.replace(
        node -> {
          if (Expressions.isAggregate(node)) {
            return new Slot(keys.size() + Expressions.addIfAbsent(aggregates, node));
          }
          if (keys.contains(node) && !Expressions.isConstant(node)) {
            return toKeySlot(node);
          }
          if (node instanceof Slot(int index)) {
            throw new SchemaException(
                "column %s is missing from GROUP BY".formatted(input.fields().get(index).name()));
          }
          return null;
        });
  }

  private Slot toKeySlot(Expression key) {
    return new Slot(keys.indexOf(key));
  }

  private Aggregate bindAggregate(Call node, TermCompiler.Row row, boolean canBeEmpty) {
    boolean isFiltered = node.operator() == Operator.FILTER;
    if (isFiltered && !Expressions.isAggregate(node.getOperand(0))) {
      throw new SchemaException("FILTER needs an aggregate, in " + node.getSource());
    }
    Call call = isFiltered ? (Call) node.getOperand(0) : node;
    Aggregate.Function function = Aggregate.Function.valueOf(call.operator().name());
    Expression value = call.operands().isEmpty() ? Expressions.TRUE : call.getOperand(0);
    if (isFiltered) {
      value =
          new Call(
              Operator.CASE,
              List.of(node.getOperand(1), value, new NullLiteral()),
              node.getSource());
    }
    return terms.createAggregate(
        function, row.compileValue(value), canBeEmpty, node.getSource().toString());
  }
}
