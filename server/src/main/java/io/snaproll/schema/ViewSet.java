package io.snaproll.schema;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The uncompiled views of one {@link Schema}. Immutable.
 *
 * @param views by ascending id
 * @param replacementIds the views that do not have their names yet; see {@link ViewStatements}
 */
record ViewSet(
    List<DeclaredView> views,
    Set<Integer> replacementIds,
    Map<Integer, GrantCompiler.ViewGrant> grantsById,
    int nextViewId) {
  static final ViewSet EMPTY = new ViewSet(List.of(), Set.of(), Map.of(), 0);

  List<DeclaredView> listNamedViews() {
    return views.stream().filter(view -> !replacementIds.contains(view.id())).toList();
  }

  Grant getGrant(int viewId) {
    GrantCompiler.ViewGrant grant = grantsById.get(viewId);
    return grant == null ? Grant.NONE : grant.grant();
  }
}
