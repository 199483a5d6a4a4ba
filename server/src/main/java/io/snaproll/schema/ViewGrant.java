package io.snaproll.schema;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a GRANT has opened of one view. Only another GRANT widens it. Immutable.
 *
 * @param filterColumn the dimension of WITH ROWS BY
 * @param sharedTableIds the tables of which one row may reach the groups of several sellers
 * @param requiredTableIds by dimension, the tables that must be shared to open it in the view's
 *     query. It omits those that had only exchange rates when the query got the grant.
 * @param closedDimensions those that isolate the view by its plan, and by which no token may read
 * @param fallback takes effect if the view's pending replacement fails, as in release 4
 */
record ViewGrant(
    Grant grant,
    @Nullable String filterColumn,
    Set<Integer> sharedTableIds,
    Map<String, Set<Integer>> requiredTableIds,
    Set<String> closedDimensions,
    @Nullable ViewGrant fallback) {
  static final ViewGrant NONE = new ViewGrant(Grant.NONE, null, Set.of());

  ViewGrant(Grant grant, @Nullable String filterColumn, Set<Integer> sharedTableIds) {
    this(grant, filterColumn, sharedTableIds, Map.of(), Set.of(), null);
  }

  ViewGrant shareTables(Set<Integer> tableIds) {
    Set<Integer> ids = Set.copyOf(Sets.union(sharedTableIds, tableIds));
    return new ViewGrant(grant, filterColumn, ids, requiredTableIds, closedDimensions, fallback);
  }

  ViewGrant requireTables(String dimensionName, Set<Integer> tableIds) {
    Map<String, Set<Integer>> ids = new HashMap<>(requiredTableIds);
    ids.put(dimensionName, Set.copyOf(tableIds));
    return new ViewGrant(
        grant, filterColumn, sharedTableIds, Map.copyOf(ids), closedDimensions, fallback);
  }

  /** Returns the grant for another query, whose required tables are not known yet. */
  ViewGrant clearRequiredTables() {
    return new ViewGrant(grant, filterColumn, sharedTableIds, Map.of(), closedDimensions, fallback);
  }

  /** Shares no table outside {@code tableIds}, and closes the dimensions that require one. */
  ViewGrant limitSharing(Set<Integer> tableIds) {
    Set<Integer> ids = Set.copyOf(Sets.intersection(sharedTableIds, tableIds));
    return new ViewGrant(grant, filterColumn, ids, requiredTableIds, closedDimensions, fallback)
        .closeDimensions(
            Maps.filterValues(requiredTableIds, required -> !ids.containsAll(required)).keySet());
  }

  ViewGrant closeDimensions(Collection<String> dimensionNames) {
    Set<String> names = Set.copyOf(Sets.union(closedDimensions, Set.copyOf(dimensionNames)));
    return new ViewGrant(
        grant,
        filterColumn,
        sharedTableIds,
        requiredTableIds,
        names,
        fallback == null ? null : fallback.closeDimensions(dimensionNames));
  }

  ViewGrant limitTo(Grant limit) {
    return limit.includes(grant)
        ? this
        : new ViewGrant(
            limit, filterColumn, sharedTableIds, requiredTableIds, closedDimensions, null);
  }

  ViewGrant withFallback(@Nullable ViewGrant newFallback) {
    return new ViewGrant(
        grant, filterColumn, sharedTableIds, requiredTableIds, closedDimensions, newFallback);
  }
}
