package io.snaproll.schema;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The uncompiled views of one {@link Schema}. Immutable.
 *
 * @param views by ascending id
 * @param replacementIds the views that do not have their names yet; see {@link ViewStatements}
 * @param retiredViews replaced views, which {@code views} lacks. They are maintained for as long as
 *     a snapshot at which they had their names is retained.
 * @param firstRowViewIdsByTableId the views of a table's current rows below this id are
 *     <em>discarded</em>: an erasure has removed them from all snapshots
 * @param grantLimits those of the script that led to this version
 * @param suspectPlanIds the views that release 4 may have planned under another id
 */
record ViewSet(
    List<DeclaredView> views,
    Set<Integer> replacementIds,
    List<DeclaredView> retiredViews,
    Map<Integer, ViewGrant> grantsById,
    List<GrantCompiler.GrantLimit> grantLimits,
    Map<Integer, Integer> firstRowViewIdsByTableId,
    Set<Integer> suspectPlanIds,
    int nextViewId) {
  static final ViewSet EMPTY =
      new ViewSet(List.of(), Set.of(), List.of(), Map.of(), List.of(), Map.of(), Set.of(), 0);

  /** Returns {@code views} and {@code retiredViews}, by ascending id. */
  List<DeclaredView> listMaintainedViews() {
    return Stream.concat(views.stream(), retiredViews.stream())
        .sorted(Comparator.comparingInt(DeclaredView::id))
        .toList();
  }

  List<DeclaredView> listNamedViews() {
    return views.stream().filter(view -> !replacementIds.contains(view.id())).toList();
  }

  boolean hasDiscarded(DeclaredView view) {
    CurrentRows rows = view.findCurrentRows();
    return rows != null && view.id() < firstRowViewIdsByTableId.getOrDefault(rows.table().id(), 0);
  }

  ViewSet withGrants(Map<Integer, ViewGrant> grants) {
    return new ViewSet(
        views,
        replacementIds,
        retiredViews,
        grants,
        grantLimits,
        firstRowViewIdsByTableId,
        suspectPlanIds,
        nextViewId);
  }

  ViewSet removeViews(Predicate<DeclaredView> isRemoved) {
    return new ViewSet(
        views.stream().filter(isRemoved.negate()).toList(),
        replacementIds,
        retiredViews.stream().filter(isRemoved.negate()).toList(),
        grantsById,
        grantLimits,
        firstRowViewIdsByTableId,
        suspectPlanIds,
        nextViewId);
  }

  /** Returns whether each id means the same view in both sets. */
  boolean hasSameIds(ViewSet other) {
    return nextViewId == other.nextViewId
        && replacementIds.equals(other.replacementIds)
        && grantsById.equals(other.grantsById)
        && describeViews().equals(other.describeViews());
  }

  private List<?> describeViews() {
    return views.stream()
        .map(view -> List.of(view.ids(), view.name(), view.source().sql()))
        .toList();
  }

  ViewGrant getGrant(int viewId) {
    return grantsById.getOrDefault(viewId, ViewGrant.NONE);
  }
}
