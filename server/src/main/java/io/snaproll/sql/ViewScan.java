package io.snaproll.sql;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.FilterOperator;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryBuilder;
import io.snaproll.query.plan.ShapeSpec;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.engine.ColumnCondition;
import io.snaproll.sql.engine.PostgresEngine;
import io.snaproll.sql.engine.ViewUsage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one view that a statement gets. It evaluates every condition again, so the shards
 * need only return a superset: they get the conditions that the statement puts on all references to
 * the view, and combine cells over the dimensions that it does not need. One thread at a time uses
 * it.
 */
final class ViewScan {
  private final ViewRelation relation;
  private final ViewUsage usage;
  private final ListMultimap<Integer, List<DimensionCondition>> alternativesByDimension =
      ArrayListMultimap.create();

  /** The dimensions that are read only by conditions which the shards apply to every row. */
  private final Set<Integer> filterOnlyDimensions = new HashSet<>();

  /** For each summed dimension that WHERE reads, a value that satisfies its conditions. */
  private final Map<Integer, DimensionValue> substitutes = new HashMap<>();

  /** {@code values} returns a condition with the value of its constant in this execution. */
  ViewScan(
      ViewRelation relation,
      ViewUsage usage,
      UnaryOperator<ColumnCondition> values,
      Frame frame,
      WorkLimits limits) {
    this.relation = relation;
    this.usage = usage;
    for (int dimension = 0; dimension < view().dimensions().size(); dimension++) {
      addAlternatives(dimension, values, frame, limits);
    }
  }

  private void addAlternatives(
      int dimension, UnaryOperator<ColumnCondition> values, Frame frame, WorkLimits limits) {
    List<List<ColumnCondition>> alternatives = usage.listAlternatives(dimension);
    if (alternatives.isEmpty()) {
      alternativesByDimension.put(
          dimension,
          List.of(
              new DimensionCondition(
                  dimension, view().dimensions().get(dimension), Operator.IN, List.of())));
      return;
    }
    List<ColumnCondition> commonConditions = new ArrayList<>(alternatives.getFirst());
    for (List<ColumnCondition> conditions : alternatives) {
      List<DimensionCondition> converted = new ArrayList<>();
      Set<ColumnCondition> accepted = new HashSet<>();
      for (ColumnCondition condition : conditions) {
        if (DimensionCondition.tryAdd(
            DimensionCondition.tryConvert(
                values.apply(condition), view(), dimension, frame, limits),
            converted)) {
          accepted.add(condition);
        }
      }
      alternativesByDimension.put(dimension, converted);
      commonConditions.retainAll(accepted);
    }
    if (usage.isReadOnlyBy(dimension, commonConditions)) {
      filterOnlyDimensions.add(dimension);
    }
  }

  View view() {
    return relation.view();
  }

  /** Returns the query of the rows. Each of {@code builders} applies the caller's filter. */
  Query buildQuery(Supplier<QueryBuilder> builders, Frame frame) {
    List<Integer> dimensions =
        new ArrayList<>(IntStream.range(0, view().dimensions().size()).boxed().toList());
    List<Integer> measures =
        relation.selectMeasures(
            column -> usage.readsColumn(column) || view().dimensions().isEmpty());
    ShapeSpec.Columns allDimensions =
        new ShapeSpec.Columns(List.copyOf(dimensions), measures, List.of(), true);
    QueryBuilder builder = builders.get();
    for (int dimension : allDimensions.groupBy()) {
      List<List<DimensionCondition>> alternatives = alternativesByDimension.get(dimension);
      List<DimensionFilter> filters =
          alternatives.stream()
              .filter(conditions -> !conditions.isEmpty())
              .map(
                  conditions ->
                      new Pushdown(relation, allDimensions, conditions, Set.of())
                          .buildQuery(builders.get(), frame, Long.MAX_VALUE)
                          .filters()[dimension])
              .filter(Objects::nonNull)
              .toList();
      if (filters.size() == alternatives.size()) {
        addUnion(builder, dimension, filters);
      }
      if (usage.acceptsCombinedRows()
          && dimension != view().unitDimensionIndex()
          && (!usage.readsColumn(dimension) || trySubstitute(dimension, filters))) {
        dimensions.removeIf(index -> index == dimension);
      }
    }
    if (dimensions.isEmpty() && measures.isEmpty()) {
      dimensions.add(0); // A result needs a column.
    }
    builder.setUnusedDimensions(
        Sets.filter(Set.copyOf(dimensions), dimension -> !usage.readsColumn(dimension)));
    return builder.build(
        new ShapeSpec.Columns(dimensions, measures, List.of(), usage.acceptsCombinedRows()),
        Long.MAX_VALUE);
  }

  /** Adds conditions that admit at least the values that any of {@code filters} admits. */
  private static void addUnion(QueryBuilder builder, int dimension, List<DimensionFilter> filters) {
    TreeSet<DimensionValue> values = new TreeSet<>();
    boolean hasLowerBound = true;
    boolean hasUpperBound = true;
    for (DimensionFilter filter : filters) {
      values.addAll(listValues(filter));
      hasLowerBound &= !(filter instanceof DimensionFilter.Range range) || range.lower() != null;
      hasUpperBound &= !(filter instanceof DimensionFilter.Range range) || range.upper() != null;
    }
    Predicate<DimensionValue> isAdmitted =
        value -> filters.stream().anyMatch(filter -> filter.matches(value));
    if (filters.stream().allMatch(DimensionFilter.ValueList.class::isInstance)) {
      values.forEach(
          value ->
              builder.addCondition(
                  dimension,
                  value.isNull() ? FilterOperator.IS_NULL : FilterOperator.EQUAL,
                  value.isNull() ? DimensionValue.ofNumber(1) : value));
    } else if (!values.isEmpty() && !values.last().isNull()) {
      if (hasLowerBound) {
        builder.addCondition(
            dimension,
            isAdmitted.test(values.first()) ? FilterOperator.AT_LEAST : FilterOperator.ABOVE,
            values.first());
      }
      if (hasUpperBound) {
        builder.addCondition(
            dimension,
            isAdmitted.test(values.last()) ? FilterOperator.AT_MOST : FilterOperator.BELOW,
            values.last());
      }
    }
  }

  /** Returns a filter's listed values or its bounds. */
  private static List<DimensionValue> listValues(DimensionFilter filter) {
    return switch (filter) {
      case DimensionFilter.ValueList list -> List.of(list.values());
      case DimensionFilter.Range range ->
          Stream.concat(Stream.ofNullable(range.lower()), Stream.ofNullable(range.upper()))
              .map(DimensionFilter.Bound::value)
              .toList();
      case DimensionFilter.NullOr _, DimensionFilter.HashRange _ ->
          throw new IllegalArgumentException("filter=" + filter + " is internal");
    };
  }

  /** With equal filters that have a value or a bound, {@link #addUnion} admits no other rows. */
  private boolean trySubstitute(int dimension, List<DimensionFilter> filters) {
    if (!filters.isEmpty() && filterOnlyDimensions.contains(dimension)) {
      ColumnType type = view().dimensions().get(dimension).type();
      listValues(filters.getFirst()).stream()
          .flatMap(value -> listNeighbors(value, type))
          .filter(filters.getFirst()::matches)
          .findFirst()
          .ifPresent(value -> substitutes.put(dimension, value));
    }
    return substitutes.containsKey(dimension);
  }

  /** Returns {@code value} and the adjacent ones, of which one satisfies an exclusive bound. */
  private static Stream<DimensionValue> listNeighbors(DimensionValue value, ColumnType type) {
    return value.isNull() || (!type.isNumeric() && !type.isTemporal())
        ? Stream.of(value)
        : LongStream.of(0, 1, -1)
            .map(offset -> LongMath.saturatedAdd(value.number(), offset))
            .filter(type::canHold)
            .mapToObj(DimensionValue::ofNumber);
  }

  /** Follows {@link #buildQuery}. */
  ViewColumnReader createColumnReader(boolean isTile) {
    return new ViewColumnReader(relation, usage, substitutes, isTile);
  }

  void writeRows(QueryResult result, PostgresEngine engine, WorkLimits limits) throws IOException {
    try (ViewFileWriter writer = new ViewFileWriter(engine, view(), usage, substitutes)) {
      Supplier<@Nullable ResultRows> batches = result.openBatches();
      for (ResultRows rows = batches.get(); rows != null; rows = batches.get()) {
        writer.writeRows(rows, limits);
      }
    }
  }
}
