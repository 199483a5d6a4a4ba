package io.snaproll.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.snaproll.schema.ViewPlan.Distribution;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the expressions of a stored plan. It makes no choice, and throws an
 * IllegalArgumentException for a plan that violates {@link ViewPlan}'s rules. One thread uses it.
 */
final class PlanBinder {
  private static final Scalar TRUE = new Scalar(new Expression.BooleanLiteral(true));

  /** An arrangement, and the columns that operators see. */
  private record Input(Arrangement arrangement, List<Field> columns) {}

  /** The rows of a source. {@code operator} is null for a scan. */
  private record Rows(Table table, Scope scope, @Nullable BoundOperator operator) {}

  private final ViewPlan plan;
  private final List<Table> tables;
  private final ZoneResolver zones;
  private final int ddlVersion;
  private final Map<Integer, Input> inputsById = new HashMap<>();
  private final Map<ViewPlan.Source, Rows> rowsBySource = new LinkedHashMap<>();
  private final List<Projection> scans = new ArrayList<>();
  private final Set<String> zoneNames = new HashSet<>();
  private boolean hasZoneColumn;
  private int textShareCount;

  /** {@code tables} includes those that the plan scans. */
  PlanBinder(ViewPlan plan, List<Table> tables, ZoneResolver zones, int ddlVersion) {
    this.plan = plan;
    this.tables = tables;
    this.zones = zones;
    this.ddlVersion = ddlVersion;
  }

  View bindView(int id, String name, String sql, Supplier<ViewDeclaration> declaration) {
    plan.arrangements().forEach(this::bindArrangement);
    ViewPlan.Output output = plan.output();
    Projection firstFlow = bindFlows(output.flows(), output.dimensions(), null);
    View.Query query =
        new View.Query(
            sql,
            declaration,
            new View.ZoneUsage(Set.copyOf(zoneNames), hasZoneColumn),
            List.copyOf(scans),
            rowsBySource.values().stream()
                .flatMap(rows -> Stream.ofNullable(rows.operator()))
                .toList(),
            new Aggregation(
                firstFlow,
                Lists.transform(output.dimensions(), Field::textType),
                Lists.transform(output.dimensions(), Field::bucketWidth),
                output.measures()),
            output.isolatingDimensions(),
            Math.max(1, textShareCount));
    View.Layout layout =
        new View.Layout(
            output.declaredDimensionCount(),
            output.shardDimensionIndex(),
            output.unitDimensionIndex(),
            output.rangeDimensionIndex(),
            firstFlow.accumulatorCount() - 1,
            output.hasDuplicates(),
            null);
    return new View(id, name, query, layout, true);
  }

  private void bindArrangement(ViewPlan.Arrangement stored) {
    int addendCount = stored.flows().getFirst().addends().size();
    checkArgument(
        stored.isGrouped() || (addendCount == 0 && stored.measures().isEmpty()),
        "the plain arrangement id=%s has addends or measures",
        stored.id());
    Arrangement arrangement =
        new Arrangement(
            stored.id(),
            stored.stage(),
            stored.keyColumnCount(),
            stored.sortOrders(),
            toColumns(stored.fields()),
            stored.isGrouped(),
            stored.measures(),
            stored.isGrouped() ? addendCount + 2 : 1,
            stored.distribution());
    var _ = bindFlows(stored.flows(), stored.fields(), arrangement);
    List<Field> columns = new ArrayList<>(stored.fields());
    for (Measure measure : stored.measures()) {
      boolean isNullable = measure.nonNullCountIndex() >= 0;
      columns.add(new Field(measure.name(), measure.type(), isNullable, TextType.TEXT, 1));
    }
    inputsById.put(stored.id(), new Input(arrangement, columns));
  }

  /** Returns the first flow. A null {@code target} stands for the shards. */
  private Projection bindFlows(
      List<ViewPlan.Flow> flows, List<Field> fields, @Nullable Arrangement target) {
    List<Projection> projections = new ArrayList<>();
    for (ViewPlan.Flow flow : flows) {
      checkArgument(
          flow.columns().size() == fields.size()
              && flow.addends().size() == flows.getFirst().addends().size(),
          "the columns or addends of %s do not fit its target",
          flow);
      Rows rows = rowsBySource.computeIfAbsent(flow.source(), this::bindSource);
      Projection projection = bindFlow(rows, flow, fields, target, projections.size());
      projections.add(projection);
      BoundOperator operator = rows.operator();
      if (operator == null) {
        scans.add(projection);
        textShareCount += fields.stream().anyMatch(field -> field.type().isVarchar()) ? 1 : 0;
      } else {
        checkArgument(
            target == null || target.stage() > operator.stage(),
            "%s is not of an earlier stage than its target",
            flow.source());
        operator.flows().add(projection);
        textShareCount += countComputedTexts(flow.columns(), fields);
      }
    }
    return projections.getFirst();
  }

  private static int countComputedTexts(List<Scalar> values, List<Field> fields) {
    int count = 0;
    for (int i = 0; i < values.size(); i++) {
      Expression node = values.get(i).expression();
      boolean isFirstCopy = node instanceof Expression.Slot && values.indexOf(values.get(i)) == i;
      count += fields.get(i).type().isVarchar() && !isFirstCopy ? 1 : 0;
    }
    return count;
  }

  private Projection bindFlow(
      Rows rows,
      ViewPlan.Flow flow,
      List<Field> fields,
      @Nullable Arrangement target,
      int flowIndex) {
    ExpressionCompiler compiler = new ExpressionCompiler(rows.scope(), zones, ddlVersion);
    Evaluator filter = compiler.compileCondition(flow.filter().expression()).evaluator();
    List<TypedExpression> values = flow.columns().stream().map(v -> compile(v, compiler)).toList();
    for (int i = 0; i < values.size(); i++) {
      ColumnType type = values.get(i).type();
      checkArgument(
          values.get(i).isNullLiteral()
              || (type.scale() == fields.get(i).type().scale()
                  && type.isVarchar() == fields.get(i).type().isVarchar()),
          "a value of type %s does not fit %s",
          type,
          fields.get(i));
    }
    List<Evaluator> addends = new ArrayList<>();
    flow.addends().forEach(addend -> addends.add(compile(addend, compiler).evaluator()));
    if (target == null || target.isGrouped()) {
      addends.add(TypedExpression.NULL.evaluator());
    }
    zoneNames.addAll(compiler.getZoneUsage().names());
    hasZoneColumn |= compiler.getZoneUsage().hasColumn();
    return new Projection(
        rows.table(),
        compiler.listReadColumns(),
        filter,
        toColumns(fields),
        values,
        addends,
        target == null ? null : new Projection.Target(target, flowIndex));
  }

  private static TypedExpression compile(Scalar value, ExpressionCompiler compiler) {
    return value.expression() instanceof Expression.NullLiteral
        ? TypedExpression.NULL
        : compiler.compileValue(value.expression());
  }

  private Rows bindSource(ViewPlan.Source source) {
    return switch (source) {
      case ViewPlan.Scan(int tableId) -> {
        Table table = tables.stream().filter(t -> t.id() == tableId).findFirst().orElseThrow();
        Scope scope = Scope.ofTable(table.name(), table);
        yield new Rows(table, scope, null);
      }
      case ViewPlan.Read(int id) -> {
        Input input = getInput(id);
        checkArgument(input.arrangement().isGrouped(), "%s reads a plain arrangement", source);
        yield bindOperator(source, List.of(input), input.columns(), TRUE);
      }
      case ViewPlan.Extreme(int id, boolean _) -> {
        Input input = getOrderedInput(id);
        yield bindOperator(source, List.of(input), input.columns(), TRUE);
      }
      case ViewPlan.Lag(int id) -> {
        Input input = getOrderedInput(id);
        List<Field> columns = new ArrayList<>(input.columns());
        columns.add(makeNullable(columns.getLast()));
        yield bindOperator(source, List.of(input), columns, TRUE);
      }
      case ViewPlan.Rank rank -> {
        Input input = getInput(rank.arrangementId());
        checkArgument(!input.arrangement().isGrouped(), "%s reads a grouped arrangement", source);
        List<Field> columns = new ArrayList<>(input.columns());
        columns.add(new Field("rank", ColumnType.BIGINT, false, TextType.TEXT, 1));
        yield bindOperator(source, List.of(input), columns, TRUE);
      }
      case ViewPlan.Join join -> bindJoin(join);
    };
  }

  private Rows bindJoin(ViewPlan.Join join) {
    Input left = getInput(join.leftId());
    Input right = getInput(join.rightId());
    checkArgument(
        join.leftId() != join.rightId()
            && left.arrangement().stage() == right.arrangement().stage()
            && left.arrangement().keyColumnCount() == right.arrangement().keyColumnCount(),
        "%s needs two arrangements of one stage with equal keys",
        join);
    Distribution leftDistribution = left.arrangement().distribution();
    checkArgument(
        switch (right.arrangement().distribution()) {
          case BY_KEY -> leftDistribution == Distribution.BY_KEY;
          case SPREAD ->
              leftDistribution == Distribution.REPLICATED && join.type() == JoinType.INNER;
          case REPLICATED ->
              leftDistribution == Distribution.SPREAD && join.type() != JoinType.FULL;
        },
        "the distributions of the arrangements do not fit %s",
        join);
    List<Field> columns = new ArrayList<>();
    left.columns().forEach(c -> columns.add(join.type() == JoinType.FULL ? makeNullable(c) : c));
    right.columns().forEach(c -> columns.add(join.type() == JoinType.INNER ? c : makeNullable(c)));
    return bindOperator(join, List.of(left, right), columns, join.condition());
  }

  private Rows bindOperator(
      ViewPlan.Source source, List<Input> inputs, List<Field> fields, Scalar condition) {
    Scope scope = Scope.ofPositions(fields);
    Rows rows = new Rows(Table.describeRows(scope), scope, null);
    ViewPlan.Flow filter = new ViewPlan.Flow(source, condition, List.of(), List.of());
    return new Rows(
        rows.table(),
        scope,
        new BoundOperator(
            source,
            inputs.stream().map(Input::arrangement).toList(),
            rows.table(),
            bindFlow(rows, filter, List.of(), null, 0),
            new ArrayList<>(),
            source instanceof ViewPlan.Rank rank
                ? RankLineage.findShardKeyIndex(
                    plan, rank, inputs.getFirst().arrangement().keyColumnCount())
                : -1,
            plan.version()));
  }

  private Input getInput(int id) {
    return requireNonNull(inputsById.get(id), "an arrangement follows its reader");
  }

  private Input getOrderedInput(int id) {
    Arrangement arrangement = getInput(id).arrangement();
    checkArgument(
        !arrangement.isGrouped()
            && arrangement.fields().size() == arrangement.keyColumnCount() + 1
            && !arrangement.fields().getLast().type().isVarchar(),
        "arrangement id=%s must be plain, with one field outside its key, which is not text",
        id);
    return getInput(id);
  }

  private static Field makeNullable(Field field) {
    return Fields.withNullable(field, true);
  }

  private static List<Column> toColumns(List<Field> fields) {
    return fields.stream().map(f -> new Column(f.name(), f.type(), f.nullable())).toList();
  }
}
