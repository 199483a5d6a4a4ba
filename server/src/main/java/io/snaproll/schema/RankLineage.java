package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import io.snaproll.schema.syntax.Expression.Slot;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the rows which a rank omits from a partition change only the cells of one shard
 * value. A column is <em>confined</em> if each row that the omission adds, removes or changes has
 * that partition's value of one key column in it. Shards store counts that depend on the result, so
 * these rules belong to {@link ViewPlan#version}. One thread uses it.
 */
final class RankLineage {
  private final ViewPlan.Rank rank;
  private final int keyColumnIndex;
  private final Map<Integer, ViewPlan.Arrangement> arrangementsById = new HashMap<>();

  /** The confined fields of each arrangement that depends on the rank. */
  private final Map<Integer, BitSet> confinedFieldsById = new HashMap<>();

  private RankLineage(ViewPlan.Rank rank, int keyColumnIndex) {
    this.rank = rank;
    this.keyColumnIndex = keyColumnIndex;
  }

  /** Returns the key column of {@code rank} that confines the shard dimension, or -1. */
  static int findShardKeyIndex(ViewPlan plan, ViewPlan.Rank rank, int keyColumnCount) {
    return IntStream.range(0, keyColumnCount)
        .filter(index -> new RankLineage(rank, index).confinesShardDimension(plan))
        .findFirst()
        .orElse(-1);
  }

  private boolean confinesShardDimension(ViewPlan plan) {
    for (ViewPlan.Arrangement arrangement : plan.arrangements()) {
      arrangementsById.put(arrangement.id(), arrangement);
      BitSet fields = traceFlows(arrangement.flows());
      if (fields != null) {
        confinedFieldsById.put(arrangement.id(), fields);
      }
    }
    BitSet dimensions = traceFlows(plan.output().flows());
    return dimensions != null && dimensions.get(plan.output().shardDimensionIndex());
  }

  /** Returns the confined columns of the flows' target, or null if it is independent. */
  private @Nullable BitSet traceFlows(List<ViewPlan.Flow> flows) {
    BitSet common = null;
    for (ViewPlan.Flow flow : flows) {
      BitSet inputs = traceSource(flow.source());
      if (inputs == null) {
        continue;
      }
      BitSet columns = new BitSet();
      for (int i = 0; i < flow.columns().size(); i++) {
        columns.set(
            i,
            flow.columns().get(i).expression() instanceof Slot(int index)
                && inputs.get(index)
                && (common == null || common.get(i)));
      }
      common = columns;
    }
    return common;
  }

  private @Nullable BitSet traceSource(ViewPlan.Source source) {
    if (source.equals(rank)) {
      BitSet columns = new BitSet();
      columns.set(keyColumnIndex);
      return columns;
    }
    return switch (source) {
      case ViewPlan.Scan _ -> null;
      case ViewPlan.Read(int id) -> confinedFieldsById.get(id);
      case ViewPlan.Extreme(int id, boolean _) -> findConfinedKeys(id);
      case ViewPlan.Lag(int id) -> findConfinedKeys(id);
      case ViewPlan.Rank other -> findConfinedKeys(other.arrangementId());
      case ViewPlan.Join join -> traceJoin(join);
    };
  }

  /** One row can change the result for every other row of its key. */
  private @Nullable BitSet findConfinedKeys(int arrangementId) {
    BitSet fields = confinedFieldsById.get(arrangementId);
    return fields == null ? null : fields.get(0, getArrangement(arrangementId).keyColumnCount());
  }

  /** A changed row also decides whether the other side's rows of its key are padded with NULL. */
  private @Nullable BitSet traceJoin(ViewPlan.Join join) {
    BitSet left = confinedFieldsById.get(join.leftId());
    BitSet right = confinedFieldsById.get(join.rightId());
    if (left == null && right == null) {
      return null;
    }
    BitSet columns = new BitSet();
    ViewPlan.Arrangement leftInput = getArrangement(join.leftId());
    int keyCount = leftInput.keyColumnCount();
    int rightOffset = leftInput.fields().size() + leftInput.measures().size();
    if (join.type() != ViewPlan.JoinType.FULL) {
      addConfinedColumns(left, right, keyCount, 0, columns);
    }
    if (join.type() == ViewPlan.JoinType.INNER) {
      addConfinedColumns(right, left, keyCount, rightOffset, columns);
    }
    return columns;
  }

  private static void addConfinedColumns(
      @Nullable BitSet own, @Nullable BitSet other, int keyCount, int offset, BitSet columns) {
    BitSet fields = other == null ? own : other.get(0, keyCount);
    if (fields != null) {
      fields.stream().filter(i -> own == null || own.get(i)).forEach(i -> columns.set(offset + i));
    }
  }

  private ViewPlan.Arrangement getArrangement(int id) {
    return requireNonNull(arrangementsById.get(id));
  }
}
