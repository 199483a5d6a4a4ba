package io.snaproll.schema;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The uncompiled views of one {@link Schema}. Immutable.
 *
 * @param views by ascending id
 * @param replacementIds the views that do not have their names yet; see {@link ViewStatements}
 * @param firstRowViewIdsByTableId the views of a table's current rows below this id are
 *     <em>discarded</em>: an erasure has removed them from all snapshots
 */
record ViewSet(
    List<DeclaredView> views,
    Set<Integer> replacementIds,
    Map<Integer, GrantCompiler.ViewGrant> grantsById,
    Map<Integer, Integer> firstRowViewIdsByTableId,
    int nextViewId) {
  static final ViewSet EMPTY = new ViewSet(List.of(), Set.of(), Map.of(), Map.of(), 0);

  List<DeclaredView> listNamedViews() {
    return views.stream().filter(view -> !replacementIds.contains(view.id())).toList();
  }

  boolean hasDiscarded(DeclaredView view) {
    CurrentRows rows = view.findCurrentRows();
    return rows != null && view.id() < firstRowViewIdsByTableId.getOrDefault(rows.table().id(), 0);
  }

  ViewSet withContent(List<DeclaredView> newViews, Map<Integer, GrantCompiler.ViewGrant> grants) {
    return new ViewSet(newViews, replacementIds, grants, firstRowViewIdsByTableId, nextViewId);
  }

  Grant getGrant(int viewId) {
    GrantCompiler.ViewGrant grant = grantsById.get(viewId);
    return grant == null ? Grant.NONE : grant.grant();
  }
}
