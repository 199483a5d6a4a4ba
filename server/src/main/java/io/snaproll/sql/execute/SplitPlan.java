package io.snaproll.sql.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.snaproll.sql.execute.Operator.Exchange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A plan for views that are read shard by shard. All rows of one value of the shard column are in
 * one shard, so a <em>fragment</em> that combines only such rows runs on each shard by itself, in
 * parallel and within the processor's cache. An aggregate, DISTINCT or a top N above it runs there
 * in part. The rest reads the fragments' rows, in the order of the shards. Immutable.
 */
public final class SplitPlan {
  /** Operators that can run on each shard of {@code scan}. */
  private record Fragment(Operator.Scan scan, Set<Integer> shardColumns, int columnCount) {}

  private final List<Exchange> exchanges = new ArrayList<>();
  private final IdentityHashMap<Operator, Operator> inputsByShared = new IdentityHashMap<>();
  private final Operator root;

  /** {@code sharedPlans} are all that {@code plan} reads, at any depth. */
  public SplitPlan(Operator plan, List<Operator.Shared> sharedPlans) {
    root = split(plan);
    sharedPlans.forEach(shared -> inputsByShared.put(shared, split(shared.input())));
  }

  public List<Exchange> exchanges() {
    return exchanges;
  }

  /** Returns the rows, once {@code execution} has those of each exchange. */
  public Batch execute(Execution execution) {
    execution.replaceSharedInputs(inputsByShared);
    return root.execute(execution);
  }

  /** Returns null unless the result is a range of the rows of its only exchange. */
  public Operator.@Nullable Range findStreamedRange() {
    if (root instanceof Operator.Limit(Exchange _, Operator.Range range)) {
      return range;
    }
    return root instanceof Exchange ? Operator.Range.ALL : null;
  }

  private Operator split(Operator operator) {
    if (findFragment(operator) != null) {
      return addExchange(operator, operator);
    }
    return switch (operator) {
      case Aggregate aggregate when findFragment(aggregate.input()) != null ->
          splitAggregate(aggregate);
      case Operator.Distinct(Operator input, _) when findFragment(input) != null ->
          operator.replaceInputs(_ -> addExchange(input, operator));
      case Operator.Sort(Operator input, _, Operator.Range range)
          when !range.equals(Operator.Range.ALL) && findFragment(input) != null ->
          operator.replaceInputs(_ -> addExchange(input, operator));
      default -> operator.replaceInputs(this::split);
    };
  }

  private Operator splitAggregate(Aggregate aggregate) {
    Operator input = aggregate.input();
    Fragment fragment = requireNonNull(findFragment(input));
    List<Aggregate.Call> totals = new ArrayList<>();
    boolean ignoresDuplicates = true;
    for (Aggregate.Call call : aggregate.calls()) {
      boolean isExtreme = call.kind() == Aggregate.Kind.MIN || call.kind() == Aggregate.Kind.MAX;
      ignoresDuplicates &= isExtreme || call.isDistinct();
      // No value of the shard column is in two shards.
      boolean isAdditive =
          call.fraction() == null
              && (!call.isDistinct() || fragment.shardColumns.contains(call.argument().column()));
      if (isExtreme || isAdditive) {
        totals.add(
            new Aggregate.Call(
                isExtreme ? call.kind() : Aggregate.Kind.SUM,
                call.type(),
                aggregate.keyCount() + totals.size(),
                false));
      }
    }
    if (totals.size() == aggregate.calls().size()) {
      return new Aggregate(addExchange(input, aggregate), aggregate.keyCount(), totals);
    }
    List<Integer> columns = IntStream.range(0, fragment.columnCount).boxed().toList();
    Operator part = ignoresDuplicates ? new Operator.Distinct(input, columns) : input;
    return aggregate.replaceInputs(_ -> addExchange(input, part));
  }

  /** {@code operator} is the fragment {@code input}, or reads it. */
  private Exchange addExchange(Operator input, Operator operator) {
    exchanges.add(new Exchange(requireNonNull(findFragment(input)).scan, operator));
    return exchanges.getLast();
  }

  private static @Nullable Fragment findFragment(Operator operator) {
    return switch (operator) {
      case Operator.Scan scan -> new Fragment(scan, Set.of(scan.shardColumn()), scan.columnCount());
      case Operator.Filter(Operator input, List<Scalar> conditions) ->
          hasSubquery(conditions) ? null : findFragment(input);
      case Operator.Project project -> findProjectedFragment(project);
      case Operator.Distinct(Operator input, List<Integer> keyColumns) ->
          findKeyedFragment(input, keyColumns);
      case Aggregate(Operator input, int keyCount, List<Aggregate.Call> calls) -> {
        Fragment below = findKeyedFragment(input, IntStream.range(0, keyCount).boxed().toList());
        yield below == null
            ? null
            : new Fragment(
                below.scan,
                Set.copyOf(below.shardColumns.stream().filter(index -> index < keyCount).toList()),
                keyCount + calls.size());
      }
      case Window window -> {
        Fragment below =
            findKeyedFragment(
                window.input(), window.partition().stream().map(SortKey::column).toList());
        yield below == null || hasSubquery(window.listScalars())
            ? null
            : new Fragment(
                below.scan, below.shardColumns, below.columnCount + window.calls().size());
      }
      default -> null;
    };
  }

  private static @Nullable Fragment findKeyedFragment(Operator input, List<Integer> keyColumns) {
    Fragment fragment = findFragment(input);
    return fragment != null && Iterables.any(keyColumns, fragment.shardColumns::contains)
        ? fragment
        : null;
  }

  private static @Nullable Fragment findProjectedFragment(Operator.Project project) {
    Fragment below = findFragment(project.input());
    if (below == null || hasSubquery(project.outputs())) {
      return null;
    }
    Set<Integer> shardColumns = new HashSet<>(project.keepsInput() ? below.shardColumns : Set.of());
    int columnCount = project.keepsInput() ? below.columnCount : 0;
    for (Scalar output : project.outputs()) {
      if (output instanceof Scalar.Column(_, int index) && below.shardColumns.contains(index)) {
        shardColumns.add(columnCount);
      }
      columnCount++;
    }
    return new Fragment(below.scan, shardColumns, columnCount);
  }

  private static boolean hasSubquery(List<Scalar> scalars) {
    return scalars.stream().anyMatch(Scalar::hasSubquery);
  }
}
