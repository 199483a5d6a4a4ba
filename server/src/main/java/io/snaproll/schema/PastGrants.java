package io.snaproll.schema;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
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
      ListMultimap<Integer, GrantLimit> limitsByLineageId =
          Multimaps.index(version.grantLimits(), GrantLimit::lineageId);
      ListMultimap<String, GrantLimit> limitsByName =
          Multimaps.index(version.grantLimits(), GrantLimit::viewName);
      for (DeclaredView view : views) {
        ViewGrant grant = grantsByQueryId.getOrDefault(view.queryId(), ViewGrant.NONE);
        for (GrantLimit limit :
            Iterables.concat(
                limitsByLineageId.get(view.lineageId()), limitsByName.get(view.name()))) {
          grant = limit.narrowGrant(grant);
        }
        grantsByQueryId.put(view.queryId(), grant);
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
      if (successor.grant() == Grant.OWN_ROWS) {
        grant = grant.limitSharing(successor.sharedTableIds());
      }
      grantsById.put(
          view.id(),
          grant.limitTo(successor.grant()).closeDimensions(successor.closedDimensions()));
    }
    return grantsById;
  }
}
