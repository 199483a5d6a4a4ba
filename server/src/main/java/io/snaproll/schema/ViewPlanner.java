package io.snaproll.schema;

import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Plans the cells of a view. If its measures are plain aggregates, the shards add their parts.
 * Otherwise the operators compute the view's rows, and each is one cell. One thread uses it, once.
 */
final class ViewPlanner {
  private static final Term CONSTANT_KEY =
      new Term(
          Expressions.ZERO,
          new Formula.Constant(ColumnType.INTEGER, 0L),
          new Field("_constant", ColumnType.INTEGER, false, TextType.TEXT, 1));

  private final FlowPlanner planner;
  private final ViewDeclaration view;
  private final ViewOutputs outputs;
  private final BitSet amounts;
  private final FlatSelect select;
  private final List<Field> dimensions = new ArrayList<>();
  private final List<Measure> measures = new ArrayList<>();
  private int rangeDimensionIndex = -1;

  private ViewPlanner(ViewDeclaration view, FlowPlanner planner) {
    this.planner = planner;
    this.view = view;
    outputs = new ViewOutputs(view.relation());
    amounts = outputs.findAmounts();
    select = FlatSelect.flatten(view.relation());
    outputs.dimensionIndexes().forEach(index -> dimensions.add(outputs.getField(index)));
  }

  /** Returns the output that {@link ArrangementPool#createPlan} completes. */
  static ViewPlan.Output planView(
      ViewDeclaration view, List<Table> tables, ArrangementPool pool, TermCompiler terms) {
    JoinOptions options = new JoinOptions(view);
    ViewPlan.Output output =
        new ViewPlanner(view, new FlowPlanner(pool, terms, options)).planOutput(tables);
    options.checkReplicatedTables();
    return output;
  }

  private ViewPlan.Output planOutput(List<Table> tables) {
    for (int i = 0; i < select.values().size(); i++) {
      if (outputs.getField(i).name().isEmpty()) {
        throw new SchemaException("output %d needs a name; add AS name".formatted(i + 1));
      }
    }
    List<String> names = dimensions.stream().map(Field::name).toList();
    ViewStatement.validateNames(
        names, view.relation().fields().stream().map(Field::name).toList(), true);
    int shardIndex =
        Math.max(0, ViewStatement.resolveOption(view.options(), ViewStatement.SHARD_OPTION, names));
    int unitIndex = outputs.dimensionIndexes().indexOf(new UnitLineage(view).getUnitColumnIndex());
    List<Expression> dimensionSlots =
        outputs.dimensionIndexes().stream().<Expression>map(Slot::new).toList();
    boolean hasDuplicates = !Uniqueness.isUnique(view.relation(), dimensionSlots, List.of());
    if (hasDuplicates && !outputs.measureIndexes().isEmpty()) {
      throw new SchemaException(
          "two rows of the view can have the same dimensions "
              + names
              + "; list each expression of GROUP BY in SELECT, or aggregate the rows again");
    }
    if (names.isEmpty()) {
      dimensions.add(CONSTANT_KEY.field());
    }
    List<Branch> branches =
        !hasDuplicates && hasPlainAggregates() ? planAggregates(shardIndex) : planRows();
    return new ViewPlan.Output(
        List.copyOf(dimensions),
        names.size(),
        List.copyOf(measures),
        branches.stream().map(branch -> branch.toFlow(dimensions.size())).toList(),
        shardIndex,
        unitIndex,
        rangeDimensionIndex,
        hasDuplicates,
        IntStream.range(0, names.size())
            .filter(
                i ->
                    SellerIsolation.isIsolating(
                        view.relation(), names.get(i), dimensionSlots.get(i), tables))
            .mapToObj(names::get)
            .toList());
  }

  private boolean hasPlainAggregates() {
    return select.base() instanceof Relation.Group group
        && select.filters().isEmpty()
        && group.keys().isEmpty() == outputs.dimensionIndexes().isEmpty()
        && outputs.measureIndexes().stream().allMatch(i -> select.values().get(i) instanceof Slot)
        && outputs.dimensionIndexes().stream()
            .allMatch(
                i -> Expressions.findSlots(select.values().get(i)).length() <= group.keys().size());
  }

  private List<Branch> planAggregates(int shardIndex) {
    Relation.Group group = (Relation.Group) select.base();
    List<Expression> groupKeys = Term.listExpressions(group.keys());
    TermCompiler.Row row = planner.terms.openRow(group.input().fields());
    List<Term> keys =
        outputs.dimensionIndexes().stream()
            .map(
                i ->
                    row.compileValue(
                        Expressions.substituteSlots(select.values().get(i), groupKeys)))
            .toList();
    List<Aggregate> aggregates =
        outputs.measureIndexes().stream()
            .map(
                i ->
                    group
                        .aggregates()
                        .get(((Slot) select.values().get(i)).index() - groupKeys.size()))
            .toList();
    if (aggregates.stream().anyMatch(a -> a.function() == Aggregate.Function.COUNT_DISTINCT)) {
      addPreviousTime(shardIndex);
    }
    GroupPlanner groups =
        new GroupPlanner(
            planner,
            new Relation.Group(
                group.input(), keys.isEmpty() ? List.of(CONSTANT_KEY) : keys, aggregates),
            rangeDimensionIndex);
    for (Measure measure : groups.listMeasures()) {
      addMeasure(measure.rule(), measure.accumulatorIndex(), measure.nonNullCountIndex());
    }
    return groups.planBranches();
  }

  /** Prefers the view's time dimension, which is not its shard dimension. */
  private void addPreviousTime(int shardIndex) {
    rangeDimensionIndex =
        IntStream.range(0, dimensions.size())
            .filter(i -> dimensions.get(i).type().isTemporal())
            .boxed()
            .min(Comparator.comparing(i -> i == shardIndex))
            .orElse(-1);
    if (rangeDimensionIndex >= 0) {
      Field time = dimensions.get(rangeDimensionIndex);
      dimensions.add(Fields.withName(Fields.withNullable(time, true), "_previous"));
    }
  }

  private List<Branch> planRows() {
    AverageParts averages = new AverageParts(select, planner.terms);
    FlatSelect rows = averages.getSelect();
    List<Expression> values = new ArrayList<>();
    outputs.dimensionIndexes().forEach(index -> values.add(rows.values().get(index)));
    if (values.isEmpty()) {
      values.add(CONSTANT_KEY.expression());
    }
    List<Expression> addends = new ArrayList<>();
    for (int index : outputs.measureIndexes()) {
      Expression value = rows.values().get(index);
      addRowMeasure(index, value, averages.findParts(value), addends);
    }
    values.addAll(addends);
    if (!(rows.base() instanceof Relation.Group group) || !group.keys().isEmpty()) {
      requireDimension();
      return planner.planRows(rows.base(), rows.filters(), values);
    }
    requireEmptyRow(group);
    return planner.planRows(
        JoinChain.addConstantKey(group, CONSTANT_KEY),
        List.of(),
        values.stream().map(value -> Expressions.shiftSlots(value, 1)).toList());
  }

  private void addRowMeasure(
      int index, Expression value, List<Expression> averageParts, List<Expression> addends) {
    if (!averageParts.isEmpty()) {
      addends.addAll(averageParts);
      addMeasure(Measure.Rule.AVERAGE, addends.size() - 1, addends.size());
      return;
    }
    addends.add(value);
    int accumulatorIndex = addends.size();
    boolean isNullable = outputs.getField(index).nullable();
    if (isNullable) {
      addends.add(Expressions.createNotNull(value));
    }
    Measure.Rule rule = outputs.findRule(index);
    boolean needsCount = rule == Measure.Rule.MINIMUM || rule == Measure.Rule.MAXIMUM;
    addMeasure(rule, accumulatorIndex, isNullable ? addends.size() : needsCount ? 0 : -1);
  }

  /** A view without a dimension always answers one row. */
  private void requireDimension() {
    if (outputs.dimensionIndexes().isEmpty()) {
      throw new SchemaException(
          "a view without a dimension is supported only as aggregates without GROUP BY");
    }
  }

  /** Requires that accumulators of 0 give the row that the view has while its input is empty. */
  private void requireEmptyRow(Relation.Group group) {
    if (!select.filters().isEmpty() || !outputs.dimensionIndexes().isEmpty()) {
      throw new SchemaException(
          "HAVING, a constant, a text or a boolean is not supported in a view without GROUP BY");
    }
    List<Expression> emptyValues = group.listEmptyValues();
    TermCompiler.Row row = planner.terms.openRow(List.of());
    for (int i = 0; i < measures.size(); i++) {
      Expression value = select.values().get(outputs.measureIndexes().get(i));
      Long emptyValue = row.evaluateConstant(Expressions.substituteSlots(value, emptyValues));
      Long storedValue = measures.get(i).nonNullCountIndex() < 0 ? Long.valueOf(0) : null;
      if (!Objects.equals(emptyValue, storedValue)) {
        throw new SchemaException(
            "%s is not supported without GROUP BY: over no rows, a measure must be NULL, or be 0 and never NULL"
                .formatted(value.getSource()));
      }
    }
  }

  private void addMeasure(Measure.Rule rule, int accumulatorIndex, int nonNullCountIndex) {
    int index = outputs.measureIndexes().get(measures.size());
    Field field = outputs.getField(index);
    ColumnType type = field.type();
    if (type.isNumeric()) {
      type =
          type.scale() == 0
              ? ColumnType.BIGINT
              : ColumnType.decimal(TypeRules.MAX_PRECISION, type.scale());
    }
    boolean isCount = type.isNumeric() && !amounts.get(index);
    measures.add(
        new Measure(field.name(), type, rule, accumulatorIndex, nonNullCountIndex, isCount));
  }
}
