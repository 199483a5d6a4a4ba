package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The named view and the replacement of each lineage. A view contains a copy of each view that it
 * reads, and is right only while every copy has the query of its lineage's named view. The
 * replacements of one change switch or fail together, and those of separate changes in any order,
 * so new DDL must keep that true for every outcome. The methods need a {@link CompilerThread}.
 */
final class ViewLineages {
  private final List<DeclaredView> views;
  private final Map<Integer, DeclaredView> namedByLineageId = new HashMap<>();
  private final Map<Integer, DeclaredView> newestByLineageId = new HashMap<>();

  /** {@code views} are by ascending id. */
  ViewLineages(List<DeclaredView> views, Set<Integer> replacementIds) {
    this.views = views;
    for (DeclaredView view : views) {
      newestByLineageId.put(view.lineageId(), view);
      if (!replacementIds.contains(view.id())) {
        namedByLineageId.put(view.lineageId(), view);
      }
    }
  }

  @Nullable DeclaredView findNewest(int lineageId) {
    return newestByLineageId.get(lineageId);
  }

  /**
   * Returns a copy in {@code view}, at any depth, that differs from the named view of its lineage,
   * or with {@code isAfterSwitch} from the newest one.
   */
  @Nullable DeclaredView findObsoleteAncestor(DeclaredView view, boolean isAfterSwitch) {
    Map<Integer, DeclaredView> expected = isAfterSwitch ? newestByLineageId : namedByLineageId;
    // The inputs include the parents, and need no binding.
    return findObsoleteCopy(view, expected, false, new HashSet<>()) == null
        ? null
        : findObsoleteCopy(view, expected, true, new HashSet<>());
  }

  private static @Nullable DeclaredView findObsoleteCopy(
      DeclaredView view,
      Map<Integer, DeclaredView> expectedByLineageId,
      boolean bindsParents,
      Set<Integer> visitedIds) {
    for (DeclaredView copy : bindsParents ? view.listParents() : view.source().inputs().views()) {
      if (visitedIds.add(copy.id())) {
        DeclaredView expected = expectedByLineageId.get(copy.lineageId());
        DeclaredView obsolete =
            expected == null || expected.queryId() != copy.queryId()
                ? copy
                : findObsoleteCopy(copy, expectedByLineageId, bindsParents, visitedIds);
        if (obsolete != null) {
          return obsolete;
        }
      }
    }
    return null;
  }

  /** Returns those of the views from {@code firstViewId} on that are not independent, by id. */
  Map<Integer, ViewDependencies> describeDependencies(int firstViewId) {
    Map<Integer, ViewDependencies> dependenciesById = new TreeMap<>();
    for (DeclaredView view : Iterables.filter(views, view -> view.id() >= firstViewId)) {
      Set<Integer> ancestorIds = new TreeSet<>();
      addAncestorIds(view, ancestorIds);
      var dependencies =
          new ViewDependencies(view.lineageId(), List.copyOf(ancestorIds), followsTable(view));
      if (!dependencies.equals(ViewDependencies.ofIndependentView(view.id()))) {
        dependenciesById.put(view.id(), dependencies);
      }
    }
    return dependenciesById;
  }

  private static void addAncestorIds(DeclaredView view, Set<Integer> lineageIds) {
    for (DeclaredView parent : view.listParents()) {
      if (lineageIds.add(parent.lineageId())) {
        addAncestorIds(parent, lineageIds);
      }
    }
  }

  private boolean followsTable(DeclaredView view) {
    DeclaredView named = namedByLineageId.getOrDefault(view.lineageId(), view);
    CurrentRows rows = view.findCurrentRows();
    return rows == null
        ? named.queryId() == view.queryId() && named.definitionId() != view.definitionId()
        : !requireNonNull(named.findCurrentRows()).hasColumnsOf(rows.table());
  }

  /** Refuses a script, whose views have the ids from {@code firstViewId}, that breaks the rule. */
  void validateChange(int firstViewId) {
    for (DeclaredView view : views) {
      boolean isNamed = view.equals(namedByLineageId.get(view.lineageId()));
      if (view.definitionId() >= firstViewId) {
        requirePresentAncestors(view, isNamed);
      } else if (isNamed) {
        requireJointSwitch(view, firstViewId);
      }
    }
  }

  private void requirePresentAncestors(DeclaredView view, boolean isNamed) {
    DeclaredView ancestor = findObsoleteAncestor(view, true);
    if (ancestor != null) {
      throw new SchemaException(
          "view %s would read a definition of view %s that has failed or was replaced; apply CREATE OR REPLACE MATERIALIZED VIEW to the views that read that one, or drop them"
              .formatted(view, ancestor));
    }
    ancestor = isNamed ? findObsoleteAncestor(view, false) : null;
    if (ancestor != null) {
      throw new SchemaException(
          "the new view %s cannot read view %s, whose replacement may fail; create it in a later change, when that replacement is ready"
              .formatted(view, ancestor));
    }
  }

  /** The view stays if its replacement fails, so its parent must not switch without that. */
  private void requireJointSwitch(DeclaredView view, int firstViewId) {
    if (newestByLineageId.getOrDefault(view.lineageId(), view).id() >= firstViewId) {
      return;
    }
    for (DeclaredView input : view.source().inputs().views()) {
      DeclaredView newest = findNewest(input.lineageId());
      if (newest != null
          && newest.definitionId() >= firstViewId
          && newest.queryId() != input.queryId()
          && view.readsView(input)) {
        throw new SchemaException(
            "view %s cannot be replaced while view %s, which reads it, is being replaced; wait until that replacement is ready"
                .formatted(newest, view));
      }
    }
  }
}
