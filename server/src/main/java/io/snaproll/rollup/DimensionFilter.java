package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values of one dimension that a query selects. Immutable. */
public sealed interface DimensionFilter {
  boolean matches(DimensionValue value);

  /** Matches the listed values, which are distinct and in ascending order. */
  record ValueList(DimensionValue[] values) implements DimensionFilter {
    @Override
    public boolean matches(DimensionValue value) {
      return Arrays.binarySearch(values, value) >= 0;
    }
  }

  /** Matches the values between the bounds, and never NULL. A null bound is absent. */
  record Range(@Nullable Bound lower, @Nullable Bound upper) implements DimensionFilter {
    @Override
    public boolean matches(DimensionValue value) {
      return !value.isNull()
          && (lower == null || value.compareTo(lower.value) >= (lower.inclusive ? 0 : 1))
          && (upper == null || upper.value.compareTo(value) >= (upper.inclusive ? 0 : 1));
    }
  }

  /** Matches NULL and the values of {@code range}. Only a hidden dimension has this filter. */
  record NullOr(Range range) implements DimensionFilter {
    @Override
    public boolean matches(DimensionValue value) {
      return value.isNull() || range.matches(value);
    }
  }

  /** Matches the values whose shard hash is in a closed, unsigned interval. No query has it. */
  record HashRange(long firstHash, long lastHash) implements DimensionFilter {
    @Override
    public boolean matches(DimensionValue value) {
      return Long.compareUnsigned(value.computeShardHash() - firstHash, lastHash - firstHash) <= 0;
    }
  }

  /** One end of a {@link Range}. */
  record Bound(DimensionValue value, boolean inclusive) {}
}
