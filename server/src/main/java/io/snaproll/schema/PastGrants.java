package io.snaproll.schema;

import com.google.common.collect.Comparators;
import io.snaproll.schema.GrantCompiler.GrantLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes what sellers may read of the views of an earlier version. A grant belongs to a query, so
 * a REFRESH has no effect on it. While a view has that query, its grant counts. Afterwards each
 * REVOKE or narrower GRANT of its lineage or of its name narrows it for good, and it is never wider
 * than the grant of its successor.
 */
final class PastGrants {
  private PastGrants() {}

  /** Returns the grants of the first of the consecutive {@code versions}, by view id. */
  static Map<Integer, ViewGrant> computeGrants(List<ViewSet> versions) {
    List<DeclaredView> views = versions.getFirst().views();
    Map<Integer, ViewGrant> grantsByQueryId = new HashMap<>();
    for (ViewSet version : versions) {
      Map<Integer, Grant> limitsByLineageId = new HashMap<>();
      Map<String, Grant> limitsByName = new HashMap<>();
      for (GrantLimit limit : version.grantLimits()) {
        limitsByLineageId.merge(limit.lineageId(), limit.grant(), Comparators::min);
        limitsByName.merge(limit.viewName(), limit.grant(), Comparators::min);
      }
      for (DeclaredView view : views) {
        Grant limit =
            Comparators.min(
                limitsByLineageId.getOrDefault(view.lineageId(), Grant.ALL_ROWS),
                limitsByName.getOrDefault(view.name(), Grant.ALL_ROWS));
        grantsByQueryId.put(
            view.queryId(),
            grantsByQueryId.getOrDefault(view.queryId(), ViewGrant.NONE).limitTo(limit));
      }
      // A named view has a lower id than its replacement, and decides.
      for (DeclaredView view : version.views().reversed()) {
        grantsByQueryId.replace(view.queryId(), version.getGrant(view.id()));
      }
    }
    ViewSet last = versions.getLast();
    Map<Integer, ViewGrant> successorsByLineageId = new HashMap<>();
    Map<String, ViewGrant> successorsByName = new HashMap<>();
    for (DeclaredView view : last.listNamedViews()) {
      successorsByLineageId.put(view.lineageId(), last.getGrant(view.id()));
      successorsByName.put(view.name(), last.getGrant(view.id()));
    }
    Map<Integer, ViewGrant> grantsById = new HashMap<>();
    for (DeclaredView view : views) {
      ViewGrant successor =
          successorsByLineageId.getOrDefault(
              view.lineageId(), successorsByName.getOrDefault(view.name(), ViewGrant.NONE));
      ViewGrant grant = grantsByQueryId.getOrDefault(view.queryId(), ViewGrant.NONE);
      grantsById.put(
          view.id(),
          grant.limitTo(successor.grant()).closeDimensions(successor.closedDimensions()));
    }
    return grantsById;
  }
}
