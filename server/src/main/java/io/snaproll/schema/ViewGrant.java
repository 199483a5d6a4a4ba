package io.snaproll.schema;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a GRANT has opened of one view. Only another GRANT widens it. Immutable.
 *
 * @param filterColumn the dimension of WITH ROWS BY
 * @param sharedTableIds the tables of which one row may reach the groups of several sellers
 * @param closedDimensions those that isolate the view by its plan, and by which no token may read
 * @param fallback takes effect if the view's pending replacement fails, as in release 4
 */
record ViewGrant(
    Grant grant,
    @Nullable String filterColumn,
    Set<Integer> sharedTableIds,
    Set<String> closedDimensions,
    @Nullable ViewGrant fallback) {
  static final ViewGrant NONE = new ViewGrant(Grant.NONE, null, Set.of());

  ViewGrant(Grant grant, @Nullable String filterColumn, Set<Integer> sharedTableIds) {
    this(grant, filterColumn, sharedTableIds, Set.of(), null);
  }

  ViewGrant shareTables(Set<Integer> tableIds) {
    Set<Integer> ids = Set.copyOf(Sets.union(sharedTableIds, tableIds));
    return new ViewGrant(grant, filterColumn, ids, closedDimensions, fallback);
  }

  ViewGrant closeDimensions(Collection<String> dimensionNames) {
    Set<String> names = Set.copyOf(Sets.union(closedDimensions, Set.copyOf(dimensionNames)));
    return new ViewGrant(
        grant,
        filterColumn,
        sharedTableIds,
        names,
        fallback == null ? null : fallback.closeDimensions(dimensionNames));
  }

  ViewGrant limitTo(Grant limit) {
    return limit.includes(grant)
        ? this
        : new ViewGrant(limit, filterColumn, sharedTableIds, closedDimensions, null);
  }

  ViewGrant withFallback(@Nullable ViewGrant newFallback) {
    return new ViewGrant(grant, filterColumn, sharedTableIds, closedDimensions, newFallback);
  }
}
