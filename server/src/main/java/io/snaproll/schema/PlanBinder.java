package io.snaproll.schema;

import io.snaproll.schema.plan.Scalar;
import io.snaproll.schema.plan.ViewPlan;
import io.snaproll.schema.syntax.Expression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Compiles the expressions of a stored plan. It makes no choice. One thread uses it. */
final class PlanBinder {
  /** The rows of a source. {@code inputs} is empty for a table, and else has a join's two. */
  private record Rows(Table table, Scope scope, List<Arrangement> inputs) {}

  private record ArrangedRows(Arrangement arrangement, Scope.Input columns) {}

  private final List<Table> tables;
  private final ZoneResolver zones;
  private final int ddlVersion;
  private final List<Projection> scans = new ArrayList<>();
  private final List<Join> joins = new ArrayList<>();
  private final Set<String> zoneNames = new HashSet<>();
  private boolean hasZoneColumn;
  private int textShareCount;

  /** {@code tables} includes those that the plan scans. */
  PlanBinder(List<Table> tables, ZoneResolver zones, int ddlVersion) {
    this.tables = tables;
    this.zones = zones;
    this.ddlVersion = ddlVersion;
  }

  View bindView(int id, String name, ViewPlan plan, String sql, Supplier<ViewFormula> formula) {
    Rows rows = bindSource(plan.source());
    ExpressionCompiler compiler = new ExpressionCompiler(rows.scope(), zones, ddlVersion);
    AggregationCompiler outputs = new AggregationCompiler(compiler);
    Aggregation aggregation =
        outputs.compileAggregation(
            rows.table(),
            plan.filter().expression(),
            plan.outputs().stream()
                .map(out -> new ViewStatement.Output(out.value().expression(), out.name()))
                .toList());
    addProjection(rows, aggregation.projection(), outputs.dimensionNodes, compiler);
    View.Query query =
        new View.Query(
            sql,
            formula,
            new View.ZoneUsage(Set.copyOf(zoneNames), hasZoneColumn),
            List.copyOf(scans),
            List.copyOf(joins),
            aggregation,
            plan.isolatingDimensions(),
            textShareCount);
    View.Layout layout =
        new View.Layout(
            aggregation.projection().columns().size(),
            plan.shardDimensionIndex(),
            plan.unitDimensionIndex(),
            -1,
            -1);
    return new View(id, name, query, layout, true);
  }

  private Rows bindSource(ViewPlan.Source source) {
    return switch (source) {
      case ViewPlan.Scan(int tableId) -> {
        Table table = tables.stream().filter(t -> t.id() == tableId).findFirst().orElseThrow();
        Scope scope = new Scope(List.of(Scope.Input.ofTable(table.name(), table, Set.of())));
        yield new Rows(table, scope, List.of());
      }
      case ViewPlan.Join join -> {
        ArrangedRows left = bindInput(join, join.left(), "left");
        ArrangedRows right = bindInput(join, join.right(), "right");
        Scope scope = new Scope(List.of(left.columns(), right.columns()));
        yield new Rows(
            Table.describeRows(scope), scope, List.of(left.arrangement(), right.arrangement()));
      }
    };
  }

  private ArrangedRows bindInput(ViewPlan.Join join, ViewPlan.Input input, String qualifier) {
    Rows rows = bindSource(input.source());
    ExpressionCompiler compiler = new ExpressionCompiler(rows.scope(), zones, ddlVersion);
    Evaluator filter = compiler.compileCondition(input.filter().expression()).evaluator();
    List<TypedExpression> values =
        input.columns().stream().map(value -> compiler.compileValue(value.expression())).toList();
    List<Column> columns =
        IntStream.range(0, values.size())
            .mapToObj(i -> new Column("c" + i, values.get(i).type(), values.get(i).nullable()))
            .toList();
    Arrangement arrangement =
        new Arrangement(input.arrangementId(), join.computeStage(), join.keyColumnCount(), columns);
    addProjection(
        rows,
        new Projection(
            rows.table(),
            compiler.listReadColumns(),
            filter,
            columns,
            values,
            List.of(),
            arrangement),
        input.columns().stream().map(Scalar::expression).toList(),
        compiler);
    return new ArrangedRows(
        arrangement,
        new Scope.Input(
            qualifier,
            columns,
            values.stream().map(value -> compiler.padding.findType(value.formula())).toList(),
            values.stream().map(TypedExpression::bucketWidth).toList(),
            Set.of()));
  }

  /** {@code nodes} are the expressions of the projection's columns. */
  private void addProjection(
      Rows rows, Projection projection, List<Expression> nodes, ExpressionCompiler compiler) {
    if (rows.inputs().isEmpty()) {
      scans.add(projection);
      textShareCount++;
    } else {
      joins.add(new Join(rows.inputs().getFirst(), rows.inputs().getLast(), projection));
      for (int i = 0; i < nodes.size(); i++) {
        boolean isFirstCopy =
            nodes.get(i) instanceof Expression.Slot && nodes.indexOf(nodes.get(i)) == i;
        textShareCount += projection.columns().get(i).type().isVarchar() && !isFirstCopy ? 1 : 0;
      }
    }
    zoneNames.addAll(compiler.getZoneUsage().names());
    hasZoneColumn |= compiler.getZoneUsage().hasColumn();
  }
}
