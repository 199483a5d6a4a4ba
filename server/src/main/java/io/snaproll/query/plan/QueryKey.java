package io.snaproll.query.plan;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.DimensionFilter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What decides the result of a query at one snapshot, whichever protocol and text it came from. A
 * seller's row filter is among its filters, so a cache need not know the caller. Immutable.
 */
public final class QueryKey {
  private static final int VALUE_BYTES = 64;

  /** Belongs to one view of one schema version, and is compared by identity. */
  private final ResultShape shape;

  private final @Nullable DimensionFilter[] filters;
  private final long limit;
  private final boolean keepsRows;
  private final int hash;

  QueryKey(ResultShape shape, @Nullable DimensionFilter[] filters, long limit, boolean keepsRows) {
    this.shape = shape;
    this.filters = filters;
    this.limit = limit;
    this.keepsRows = keepsRows;
    int mixed = shape.jsonHeader().length + Long.hashCode(limit);
    for (DimensionFilter filter : filters) {
      mixed = HashCommon.mix(mixed) + hashFilter(filter);
    }
    hash = HashCommon.mix(mixed);
  }

  /** Estimates the heap that the key and its query occupy. */
  public long estimateSizeBytes() {
    long sizeBytes = 0;
    for (DimensionFilter filter : filters) {
      if (filter instanceof DimensionFilter.ValueList(DimensionValue[] values)) {
        for (DimensionValue value : values) {
          sizeBytes += VALUE_BYTES + 2L * value.countTextBytes();
        }
      } else if (filter instanceof DimensionFilter.Range range) {
        sizeBytes += estimateBoundBytes(range.lower()) + estimateBoundBytes(range.upper());
      }
    }
    return sizeBytes;
  }

  boolean keepsRows() {
    return keepsRows;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(Object object) {
    if (!(object instanceof QueryKey other)
        || hash != other.hash
        || shape != other.shape
        || limit != other.limit
        || keepsRows != other.keepsRows) {
      return false;
    }
    for (int i = 0; i < filters.length; i++) {
      if (!areEqual(filters[i], other.filters[i])) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int hashCode() {
    return hash;
  }

  private static boolean areEqual(@Nullable DimensionFilter left, @Nullable DimensionFilter right) {
    return (left instanceof DimensionFilter.ValueList leftList
            && right instanceof DimensionFilter.ValueList rightList)
        ? Arrays.equals(leftList.values(), rightList.values())
        : Objects.equals(left, right);
  }

  private static int hashFilter(@Nullable DimensionFilter filter) {
    if (filter instanceof DimensionFilter.Range range) {
      return HashCommon.mix(hashBound(range.lower())) + hashBound(range.upper());
    }
    return filter instanceof DimensionFilter.ValueList list ? Arrays.hashCode(list.values()) : 0;
  }

  private static int hashBound(DimensionFilter.@Nullable Bound bound) {
    return bound == null ? 1 : bound.value().hashCode();
  }

  private static long estimateBoundBytes(DimensionFilter.@Nullable Bound bound) {
    return bound == null ? 0 : VALUE_BYTES + 2L * bound.value().countTextBytes();
  }
}
