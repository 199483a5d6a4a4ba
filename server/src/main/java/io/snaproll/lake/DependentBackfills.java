package io.snaproll.lake;

import io.snaproll.schema.ViewDependencies;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides which backfills of a {@link SchemaHistory} fail together, and which replacements wait for
 * a view that they read. A change from before feature level 5 has no {@link ViewDependencies}, so
 * just its replacements fail together.
 */
final class DependentBackfills {
  private final SchemaHistory history;

  /** Those of the views that are not ready, or that wait for their switch. */
  private final List<Backfill> unfinished;

  DependentBackfills(SchemaHistory history) {
    this.history = history;
    unfinished =
        history.backfills().values().stream()
            .filter(backfill -> !backfill.isReady() || isReplacement(backfill))
            .filter(backfill -> !history.droppedViewIds().contains(backfill.viewId()))
            .toList();
  }

  /**
   * Returns the reason of each view that fails with {@code failed}, that one included, by ascending
   * id. The table keeps its new columns, so a replacement that only follows them survives the
   * failure of a new definition or of a CHECK.
   */
  Map<Integer, String> listFailures(Backfill failed, String failure) {
    Map<Integer, String> reasonsById = new TreeMap<>(Map.of(failed.viewId(), failure));
    Deque<Backfill> pending = new ArrayDeque<>(List.of(failed));
    while (!pending.isEmpty()) {
      Backfill cause = pending.remove();
      ViewDependencies causeDependencies = getDependencies(cause);
      boolean endsLineage = endsLineage(cause, reasonsById);
      for (Backfill other : unfinished) {
        ViewDependencies dependencies = getDependencies(other);
        String reason = null;
        if (switchTogether(cause, other)
            && (causeDependencies.followsTable() || !dependencies.followsTable())) {
          reason = "the backfill of " + cause.viewName() + " in the same change failed";
        } else if (endsLineage
            && dependencies.ancestorLineageIds().contains(causeDependencies.lineageId())) {
          reason = "the backfill of " + cause.viewName() + ", which it reads, failed";
        }
        if (reason != null && reasonsById.putIfAbsent(other.viewId(), reason) == null) {
          pending.add(other);
        }
      }
    }
    return reasonsById;
  }

  /** Returns whether a view that the replacement reads may still fail without it. */
  boolean waitsForAncestor(Backfill replacement) {
    List<Integer> ancestorIds = getDependencies(replacement).ancestorLineageIds();
    return unfinished.stream()
        .filter(other -> ancestorIds.contains(getDependencies(other).lineageId()))
        .filter(other -> !switchTogether(replacement, other))
        .anyMatch(other -> !isReplacement(other) || hasFailedPredecessor(other, Map.of()));
  }

  /** Returns whether the name has no view left after the failures. */
  private boolean endsLineage(Backfill failed, Map<Integer, String> reasonsById) {
    return isReplacement(failed)
        ? hasFailedPredecessor(failed, reasonsById)
        : history.replacedIdsById().entrySet().stream()
            .filter(replacement -> replacement.getValue() == failed.viewId())
            .allMatch(replacement -> reasonsById.containsKey(replacement.getKey()));
  }

  private boolean hasFailedPredecessor(Backfill replacement, Map<Integer, String> reasonsById) {
    Backfill replaced =
        history.backfills().get(history.replacedIdsById().get(replacement.viewId()));
    return replaced != null
        && (replaced.failure() != null || reasonsById.containsKey(replaced.viewId()));
  }

  private boolean switchTogether(Backfill first, Backfill second) {
    return first.schemaVersion() == second.schemaVersion()
        && isReplacement(first)
        && isReplacement(second);
  }

  private boolean isReplacement(Backfill backfill) {
    return history.replacedIdsById().containsKey(backfill.viewId());
  }

  private ViewDependencies getDependencies(Backfill backfill) {
    return history
        .changes()
        .get(backfill.schemaVersion() - 1)
        .definition()
        .dependencies()
        .getOrDefault(backfill.viewId(), ViewDependencies.ofIndependentView(backfill.viewId()));
  }
}
