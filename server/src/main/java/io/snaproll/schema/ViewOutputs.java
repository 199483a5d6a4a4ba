package io.snaproll.schema;

import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Classifies the columns of a view by their lineage. A number or a time that depends on an
 * aggregate, with no later GROUP BY, is a measure. Every other column is a dimension, and so is a
 * rank. Immutable.
 */
final class ViewOutputs {
  /** What a column may depend on. */
  private enum Origin {
    AGGREGATE,
    /** A number of a table, through anything but a count. */
    NUMBER,
    /** Such a number that may be an amount, by its column's type and name. */
    VALUE
  }

  /**
   * The names of ids, quantities, codes and calendar fields. Any other may be that of an amount.
   */
  private static final Pattern UNITLESS_NAME =
      Pattern.compile(
          "(?i:(?!(.*_)?per_)(.*_)?(quantity|qty|count|code|status|type|rating))"
              + "|(?i:(fiscal_)?(year|quarter|month|week|day|hour))"
              + "|(?i:(.*_)?id)|.*[a-z]I[dD]");

  private final Relation relation;
  private final List<Field> fields;
  private final List<Integer> dimensionIndexes = new ArrayList<>();
  private final List<Integer> measureIndexes = new ArrayList<>();

  ViewOutputs(Relation relation) {
    this.relation = relation;
    fields = relation.fields();
    BitSet aggregates = findDerivedColumns(relation, Origin.AGGREGATE);
    for (int i = 0; i < fields.size(); i++) {
      ColumnType type = fields.get(i).type();
      boolean isMeasure = aggregates.get(i) && (type.isNumeric() || type.isTemporal());
      (isMeasure ? measureIndexes : dimensionIndexes).add(i);
    }
  }

  Field getField(int index) {
    return fields.get(index);
  }

  List<Integer> dimensionIndexes() {
    return dimensionIndexes;
  }

  List<Integer> measureIndexes() {
    return measureIndexes;
  }

  /** Returns the measures that have the view's unit: all but counts and times. */
  BitSet findAmounts() {
    BitSet amounts = findDerivedColumns(relation, Origin.NUMBER);
    dimensionIndexes.forEach(amounts::clear);
    return amounts;
  }

  /** Returns the dimensions to which a {@code unit_column} applies: those that may be amounts. */
  BitSet findDimensionAmounts() {
    BitSet amounts = findDerivedColumns(relation, Origin.VALUE);
    measureIndexes.forEach(amounts::clear);
    dimensionIndexes.stream()
        .filter(index -> UNITLESS_NAME.matcher(fields.get(index).name()).matches())
        .forEach(amounts::clear);
    return amounts;
  }

  /** Returns how the view's rows combine in a measure, if each is one cell. */
  Measure.Rule findRule(int index) {
    return findRule(relation, new Slot(index));
  }

  private static BitSet findDerivedColumns(Relation relation, Origin origin) {
    boolean findsAmounts = origin != Origin.AGGREGATE;
    List<BitSet> inputs =
        relation.inputs().stream().map(input -> findDerivedColumns(input, origin)).toList();
    BitSet result = new BitSet();
    switch (relation) {
      case Relation.TableRows(Table table, List<Field> fields) -> {
        for (int i = 0; findsAmounts && i < fields.size(); i++) {
          result.set(i, origin == Origin.NUMBER || !isUnitless(table, i));
        }
      }
      case Relation.Select select -> {
        for (int i = 0; i < select.values().size(); i++) {
          result.set(i, readsAny(select.values().get(i), inputs.getFirst(), findsAmounts));
        }
      }
      case Relation.Join join -> {
        int offset = join.left().fields().size();
        result.or(inputs.getFirst());
        inputs.getLast().stream().forEach(index -> result.set(offset + index));
      }
      case Relation.Union _, Relation.Rank _ -> inputs.forEach(result::or);
      case Relation.Group group -> {
        int index = 0;
        for (Relation.Term key : group.keys()) {
          // DISTINCT has no aggregate of its own, and keeps those of its input.
          boolean isKept = group.aggregates().isEmpty() || findsAmounts;
          result.set(index++, isKept && readsAny(key, inputs.getFirst(), findsAmounts));
        }
        for (Aggregate aggregate : group.aggregates()) {
          result.set(
              index++,
              !findsAmounts
                  || (!aggregate.isCount()
                      && readsAny(aggregate.argument(), inputs.getFirst(), true)));
        }
      }
    }
    return result;
  }

  private static boolean isUnitless(Table table, int columnIndex) {
    return table.keyColumnIndexes().contains(columnIndex)
        || table.versionColumnIndex() == columnIndex
        || table.columns().get(columnIndex).type().isTemporal()
        || UNITLESS_NAME.matcher(table.columns().get(columnIndex).name()).matches();
  }

  private static boolean readsAny(Relation.Term term, BitSet columns, boolean findsAmounts) {
    boolean reads = Expressions.findSlots(term.expression()).intersects(columns);
    return findsAmounts
        ? reads && term.field().type().isNumeric() && !Formula.isZeroOrOne(term.formula())
        : reads;
  }

  private static Measure.Rule findRule(Relation relation, Expression expression) {
    FlatSelect select = FlatSelect.flatten(relation, List.of(), List.of(expression));
    Expression value = select.values().getFirst();
    if (!(value instanceof Slot(int index))) {
      return isLinear(select.base(), value) ? Measure.Rule.SUM : Measure.Rule.NONE;
    }
    return switch (select.base()) {
      case Relation.Group group when index >= group.keys().size() ->
          switch (group.aggregates().get(index - group.keys().size()).function()) {
            case COUNT, SUM -> Measure.Rule.SUM;
            case MIN -> Measure.Rule.MINIMUM;
            case MAX -> Measure.Rule.MAXIMUM;
            case AVG, COUNT_DISTINCT -> Measure.Rule.NONE;
          };
      case Relation.Union union -> {
        Set<Measure.Rule> rules =
            union.inputs().stream()
                .map(input -> findRule(input, value))
                .collect(Collectors.toSet());
        yield rules.size() == 1 ? rules.iterator().next() : Measure.Rule.NONE;
      }
      case Relation.Rank rank when index < rank.input().fields().size() ->
          findRule(rank.input(), value);
      case Relation.Join join -> findJoinedRule(join, value);
      default -> Measure.Rule.NONE;
    };
  }

  /** A join that repeats a row would count it twice. */
  private static Measure.Rule findJoinedRule(Relation.Join join, Expression slot) {
    JoinGraph graph = JoinGraph.ofSides(join);
    long mask = graph.findMask(slot);
    int index = Long.numberOfTrailingZeros(mask);
    Set<Expression> keys =
        new Equalities(join.fields(), graph.conditions)
            .findDeterminedValues(List.of(), value -> (graph.findMask(value) & ~mask) == 0);
    return Uniqueness.isUnique(
            graph.inputs.get(1 - index), graph.localize(keys, 1 - index), List.of())
        ? findRule(graph.inputs.get(index), graph.localize(List.of(slot), index).getFirst())
        : Measure.Rule.NONE;
  }

  /** Returns whether the sum of {@code value} over groups is its value over their union. */
  private static boolean isLinear(Relation base, Expression value) {
    if (!(value instanceof Call call)) {
      return value instanceof Slot && findRule(base, value) == Measure.Rule.SUM;
    }
    Expression first = call.getOperand(0);
    Expression last = call.operands().getLast();
    return switch (call.operator()) {
      case NEGATE, CAST -> isLinear(base, first);
      case COALESCE ->
          call.operands().size() == 2 && last.equals(Expressions.ZERO) && isLinear(base, first);
      case ADD, SUBTRACT ->
          call.operands().stream()
              .allMatch(operand -> isLinear(base, operand) && !canBeNull(base, operand));
      case MULTIPLY ->
          (last instanceof NumberLiteral && isLinear(base, first))
              || (first instanceof NumberLiteral && isLinear(base, last));
      // Only a quotient of integers is truncated.
      case DIVIDE ->
          last instanceof NumberLiteral(String text)
              && (text.contains(".")
                  || (first instanceof Slot(int i) && !base.fields().get(i).type().isInteger()))
              && isLinear(base, first);
      default -> false;
    };
  }

  private static boolean canBeNull(Relation base, Expression linearValue) {
    return linearValue instanceof Call call
        ? call.operator() != Operator.COALESCE
            && call.operands().stream().anyMatch(operand -> canBeNull(base, operand))
        : linearValue instanceof Slot(int index) && base.fields().get(index).nullable();
  }
}
