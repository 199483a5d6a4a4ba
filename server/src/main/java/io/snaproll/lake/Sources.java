package io.snaproll.lake;

import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sources in the log, and the snapshots that they left incomplete. A state publishes a gap
 * before its first snapshot. Immutable.
 *
 * @param gaps in the order of their first snapshots
 */
public record Sources(List<SourceState> states, List<SourceGap> gaps) {
  public @Nullable SourceState findSource(String sourceId) {
    return states.stream()
        .filter(state -> state.sourceId().equals(sourceId))
        .findAny()
        .orElse(null);
  }

  /** Returns the sources of the current schema. */
  public List<SourceState> listDeclared() {
    return states.stream().filter(state -> state.phase() != SourceState.Phase.DROPPING).toList();
  }

  /** Returns the source that is the only writer of a table, if it has one. */
  public @Nullable SourceState findWriter(int tableId) {
    for (SourceState state : states) {
      if (state.phase() != SourceState.Phase.DROPPING
          && state.tables().tableIds().contains(tableId)) {
        return state;
      }
    }
    return null;
  }

  /** Returns why clients cannot write to {@code table}, or null if they can. */
  public @Nullable String findWriteRefusal(Table table) {
    SourceState writer = findWriter(table.id());
    if (writer != null) {
      return "table %s follows source %s, which is its only writer; change the rows in the database, or DROP SOURCE"
          .formatted(table, writer.tables().name());
    }
    SourceGap gap = gaps.isEmpty() ? null : findTableGap(table.id(), Long.MAX_VALUE);
    return gap == null ? null : gap.describeRefusal("table " + table);
  }

  public @Nullable SourceGap findGap(View view, long snapshotId) {
    return gaps.isEmpty() ? null : findGap(listTableIds(view), view.id(), snapshotId);
  }

  public @Nullable SourceGap findTableGap(int tableId, long snapshotId) {
    return findGap(List.of(tableId), Integer.MAX_VALUE, snapshotId);
  }

  /**
   * Returns the gap at whose end {@code views} have a state that their database had before {@code
   * snapshotId}. It is null if one of them reads a table of another writer, which has gone on.
   */
  public @Nullable SourceGap findCompletingGap(List<View> views, long snapshotId) {
    for (SourceGap gap : gaps) {
      if (gap.endsWithStateBefore(snapshotId)
          && !views.isEmpty()
          && views.stream().allMatch(view -> gap.tableIds().containsAll(listTableIds(view)))) {
        return gap;
      }
    }
    return null;
  }

  /** Returns the gaps of {@code views} that have not ended by {@code snapshotId}, oldest first. */
  public List<SourceGap> listPendingGaps(List<View> views, long snapshotId) {
    return gaps.stream()
        .filter(gap -> gap.endSnapshotId() > snapshotId)
        .filter(gap -> views.stream().anyMatch(view -> gap.affects(listTableIds(view), view.id())))
        .toList();
  }

  /** Returns whether {@code views} read no table outside {@code tableGaps}. */
  public static boolean coversViews(List<SourceGap> tableGaps, List<View> views) {
    return views.stream()
        .flatMap(view -> listTableIds(view).stream())
        .allMatch(id -> tableGaps.stream().anyMatch(gap -> gap.tableIds().contains(id)));
  }

  /**
   * Returns whether a replacement must wait, because it would be incomplete while the view that it
   * replaces is readable. It does not wait for a stopped source that may need its wider column: no
   * copy could end that gap.
   */
  boolean delaysSwitch(int replacedViewId, int viewId) {
    for (SourceGap gap : gaps) {
      if (!gap.hasEnded() && replacedViewId < gap.firstViewId() && gap.firstViewId() <= viewId) {
        SourceState writer = findWriter(gap.tableIds().getFirst());
        if (writer == null || !writer.hasStopped() || !writer.tables().hasViewChecks()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the first snapshot after all ended gaps of {@code view}, or 0. */
  public long findLastGapEnd(View view) {
    long endSnapshotId = 0;
    List<Integer> tableIds = gaps.isEmpty() ? List.of() : listTableIds(view);
    for (SourceGap gap : gaps) {
      if (gap.hasEnded() && gap.affects(tableIds, view.id())) {
        endSnapshotId = Math.max(endSnapshotId, gap.endSnapshotId());
      }
    }
    return endSnapshotId;
  }

  private @Nullable SourceGap findGap(List<Integer> tableIds, int viewId, long snapshotId) {
    for (SourceGap gap : gaps) {
      if (gap.contains(snapshotId) && gap.affects(tableIds, viewId)) {
        return gap;
      }
    }
    return null;
  }

  /** Returns every table on which the rows of {@code view} depend. */
  private static List<Integer> listTableIds(View view) {
    return view.tables().stream().map(Table::id).toList();
  }
}
