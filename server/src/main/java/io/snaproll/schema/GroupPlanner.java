package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import io.snaproll.schema.ArrangementPool.Draft;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reduces every aggregate to sums. Counts, sums and averages add the input's rows. An extreme or a
 * distinct count first passes an arrangement, from which one row for each extreme or distinct value
 * reaches accumulators of its own. The target adds the union of all these <em>parts</em>. One
 * thread uses it.
 */
final class GroupPlanner {
  private static final Expression MINUS_ONE =
      Expressions.createCall(Operator.NEGATE, new NumberLiteral("1"));

  /** An aggregate that is not additive, or the additive ones if {@code function} is SUM. */
  private record Part(Aggregate.Function function, Expression argument) {
    static final Part ADDITIVE = new Part(Aggregate.Function.SUM, Expressions.TRUE);
  }

  /** The sum of {@code addend} over the rows of {@code part}. */
  private record Accumulator(Part part, Expression addend) {}

  private final FlowPlanner planner;
  private final Relation.Group group;
  private final int rangeKeyIndex;
  private final int keyCount;
  private final Map<Part, Field> fieldsByPart = new LinkedHashMap<>();
  private final List<Accumulator> accumulators = new ArrayList<>();
  private final List<Measure> measures = new ArrayList<>();

  /** What the parts read of each input row. The keys come first. */
  private final List<Expression> inputValues;

  /**
   * @param rangeKeyIndex the time over whose ranges distinct counts must be exact, or -1. With one,
   *     the target has a further dimension: the value's previous time.
   */
  GroupPlanner(FlowPlanner planner, Relation.Group group, int rangeKeyIndex) {
    this.planner = planner;
    this.group = group;
    this.rangeKeyIndex = rangeKeyIndex;
    keyCount = group.keys().size();
    inputValues = new ArrayList<>(Term.listExpressions(group.keys()));
    for (Aggregate aggregate : group.aggregates()) {
      fieldsByPart.put(findPart(aggregate), aggregate.argument().field());
    }
    // A group exists even if all arguments are NULL in all its rows.
    if (fieldsByPart.values().stream().allMatch(Field::nullable)) {
      fieldsByPart.putIfAbsent(Part.ADDITIVE, TermCompiler.TRUE.field());
    }
    group.aggregates().forEach(this::addMeasure);
  }

  /** Returns a measure for each aggregate, with the aggregate's own type. */
  List<Measure> listMeasures() {
    return List.copyOf(measures);
  }

  /** Returns branches whose values are the keys, any previous time, and the addends. */
  List<Branch> planBranches() {
    Map<Part, Expression> arguments = new HashMap<>();
    for (Part part : fieldsByPart.keySet()) {
      if (!part.equals(Part.ADDITIVE)) {
        arguments.put(part, addInputValue(part.argument()));
      }
    }
    List<Branch> rows = planner.planRows(group.input(), List.of(), inputValues);
    List<Branch> branches = new ArrayList<>();
    fieldsByPart.forEach(
        (part, field) -> {
          if (part.equals(Part.ADDITIVE)) {
            List<Expression> values = listValues(part, Expressions.listSlots(keyCount));
            rows.forEach(branch -> branches.add(branch.select(List.of(), values)));
          } else {
            branches.addAll(planPart(part, rows, requireNonNull(arguments.get(part)), field));
          }
        });
    return branches;
  }

  private static Part findPart(Aggregate aggregate) {
    return switch (aggregate.function()) {
      case COUNT, SUM, AVG -> Part.ADDITIVE;
      case COUNT_DISTINCT, MIN, MAX ->
          new Part(aggregate.function(), aggregate.argument().expression());
    };
  }

  private void addMeasure(Aggregate aggregate) {
    Part part = findPart(aggregate);
    Term argument = aggregate.argument();
    measures.add(
        switch (aggregate.function()) {
          case COUNT -> createMeasure(aggregate, Measure.Rule.SUM, countValues(argument), -1);
          case SUM ->
              createMeasure(
                  aggregate,
                  Measure.Rule.SUM,
                  sumValues(argument.expression()),
                  aggregate.field().nullable() || rangeKeyIndex >= 0 ? countValues(argument) : -1);
          case AVG ->
              createMeasure(
                  aggregate,
                  Measure.Rule.AVERAGE,
                  sumValues(argument.expression()),
                  countValues(argument));
          case COUNT_DISTINCT ->
              createMeasure(
                  aggregate,
                  Measure.Rule.DISTINCT_COUNT,
                  addAccumulator(part, Expressions.TRUE),
                  -1);
          case MIN, MAX ->
              createMeasure(
                  aggregate,
                  part.function() == Aggregate.Function.MIN
                      ? Measure.Rule.MINIMUM
                      : Measure.Rule.MAXIMUM,
                  appendAccumulator(part, new Slot(keyCount)),
                  addAccumulator(part, Expressions.TRUE));
        });
  }

  private Measure createMeasure(
      Aggregate aggregate, Measure.Rule rule, int accumulatorIndex, int nonNullCountIndex) {
    return new Measure(
        "m" + measures.size(),
        aggregate.field().type(),
        rule,
        accumulatorIndex,
        nonNullCountIndex,
        aggregate.isCount());
  }

  /** Accumulator 0 counts the rows of all parts. */
  private int countValues(Term value) {
    Expression expression = value.expression();
    if (value.field().nullable()) {
      return sumValues(Expressions.createNotNull(expression));
    }
    return fieldsByPart.size() == 1 ? 0 : addAccumulator(Part.ADDITIVE, Expressions.TRUE);
  }

  private int sumValues(Expression value) {
    return addAccumulator(Part.ADDITIVE, addInputValue(value));
  }

  private Expression addInputValue(Expression value) {
    return new Slot(Expressions.addIfAbsent(inputValues, value));
  }

  private int addAccumulator(Part part, Expression addend) {
    return 1 + Expressions.addIfAbsent(accumulators, new Accumulator(part, addend));
  }

  /** A query combines an extreme in place, so no other measure may share it. */
  private int appendAccumulator(Part part, Expression addend) {
    accumulators.add(new Accumulator(part, addend));
    return accumulators.size();
  }

  private List<Branch> planPart(Part part, List<Branch> rows, Expression argument, Field field) {
    List<Expression> filters =
        field.nullable() ? List.of(Expressions.createNotNull(argument)) : List.of();
    List<Expression> columns = new ArrayList<>(Expressions.listSlots(keyCount));
    List<Field> fields = new ArrayList<>(Term.listFields(group.keys()));
    columns.add(argument);
    fields.add(Fields.withNullable(field, false));
    boolean isDistinct = part.function() == Aggregate.Function.COUNT_DISTINCT;
    boolean hasRange = isDistinct && rangeKeyIndex >= 0;
    if (hasRange) {
      Collections.swap(columns, rangeKeyIndex, keyCount);
      Collections.swap(fields, rangeKeyIndex, keyCount);
    }
    boolean isGrouped = isDistinct && !hasRange;
    int id =
        planner.pool.addDraft(
            new Draft(
                isGrouped ? keyCount + 1 : keyCount,
                List.of(),
                fields.size(),
                fields,
                isGrouped,
                List.of(),
                rows.stream().map(branch -> branch.select(filters, columns)).toList()));
    if (hasRange) {
      return planRangeCounts(part, new ViewPlan.Lag(id));
    }
    ViewPlan.Source source =
        isDistinct
            ? new ViewPlan.Read(id)
            : new ViewPlan.Extreme(id, part.function() == Aggregate.Function.MAX);
    return List.of(
        new Branch(source, List.of(), listValues(part, Expressions.listSlots(keyCount))));
  }

  /** A value counts at each of its times, and is subtracted again in a cell of the previous one. */
  private List<Branch> planRangeCounts(Part part, ViewPlan.Lag source) {
    List<Expression> keys = new ArrayList<>(Expressions.listSlots(keyCount));
    keys.set(rangeKeyIndex, new Slot(keyCount));
    Expression previousTime = new Slot(keyCount + 1);
    List<Expression> repeatValues = new ArrayList<>(keys);
    repeatValues.add(previousTime);
    for (Accumulator accumulator : accumulators) {
      repeatValues.add(accumulator.part().equals(part) ? MINUS_ONE : Expressions.ZERO);
    }
    return List.of(
        new Branch(source, List.of(), listValues(part, keys)),
        new Branch(source, List.of(Expressions.createNotNull(previousTime)), repeatValues));
  }

  private List<Expression> listValues(Part part, List<Expression> keys) {
    List<Expression> values = new ArrayList<>(keys);
    if (rangeKeyIndex >= 0) {
      ColumnType type = group.keys().get(rangeKeyIndex).field().type();
      values.add(Expressions.createCast(new NullLiteral(), type));
    }
    for (Accumulator accumulator : accumulators) {
      values.add(accumulator.part().equals(part) ? accumulator.addend() : Expressions.ZERO);
    }
    return values;
  }
}
