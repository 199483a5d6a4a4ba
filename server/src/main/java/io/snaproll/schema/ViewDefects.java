package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import io.snaproll.schema.ViewDefect.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ViewDefect}s of one version of a schema. It binds only the suspect views. */
final class ViewDefects {
  private final ViewSet viewSet;
  private final List<Table> tables;
  private final ViewLineages lineages;
  private final GrantedIsolation isolation;

  private ViewDefects(ViewSet viewSet, List<Table> tables) {
    this.viewSet = viewSet;
    this.tables = tables;
    lineages = new ViewLineages(viewSet.views(), viewSet.replacementIds());
    isolation = new GrantedIsolation(tables, viewSet.views(), viewSet.grantsById());
  }

  /** Returns the first defect of each named view that has one, by view id. */
  static Map<Integer, ViewDefect> findDefects(ViewSet viewSet, List<Table> tables) {
    return CompilerThread.runCompiler(
        () -> {
          ViewDefects defects = new ViewDefects(viewSet, tables);
          Map<Integer, ViewDefect> defectsById = new HashMap<>();
          for (DeclaredView view : viewSet.listNamedViews()) {
            ViewDefect defect = defects.findDefect(view);
            if (defect != null) {
              defectsById.put(view.id(), defect);
            }
          }
          return Map.copyOf(defectsById);
        });
  }

  private @Nullable ViewDefect findDefect(DeclaredView view) {
    CurrentRows rows = view.findCurrentRows();
    if (rows != null) {
      return rows.kind() == CurrentRows.Kind.ROWS ? findDroppedColumns(view, rows.table()) : null;
    }
    DeclaredView ancestor = lineages.findObsoleteAncestor(view, false);
    if (ancestor != null) {
      return describeObsoleteAncestor(view, ancestor);
    }
    if (viewSet.suspectPlanIds().contains(view.id()) && !PlanSignature.hasOwnPlan(view)) {
      return new ViewDefect(
          view.id(),
          Kind.FOREIGN_PLAN,
          "view %1$s has the plan of another view, which an ALTER TABLE of release 0.4 gave it; apply REFRESH MATERIALIZED VIEW %1$s"
              .formatted(view),
          false);
    }
    return isolation.findLoss(view);
  }

  private @Nullable ViewDefect findDroppedColumns(DeclaredView view, Table declared) {
    List<Integer> columnIndexes = declared.listVisibleColumnIndexes();
    List<Integer> droppedIndexes =
        columnIndexes.stream().filter(tables.get(declared.id())::isColumnDropped).toList();
    if (droppedIndexes.isEmpty()) {
      return null;
    }
    boolean isTemporary = !view.equals(lineages.findNewest(view.lineageId()));
    return new ViewDefect(
        view.id(),
        Kind.DROPPED_COLUMN,
        "the current rows of table %s still have the dropped columns %s; select only other columns, or %s"
            .formatted(
                view,
                droppedIndexes.stream().map(i -> declared.columns().get(i).name()).toList(),
                isTemporary
                    ? "read a snapshot at which their replacement is ready"
                    : "apply REFRESH MATERIALIZED VIEW " + view),
        isTemporary,
        droppedIndexes.stream().map(columnIndexes::indexOf).toList());
  }

  private ViewDefect describeObsoleteAncestor(DeclaredView view, DeclaredView ancestor) {
    DeclaredView newest = lineages.findNewest(ancestor.lineageId());
    DeclaredView successor = requireNonNull(lineages.findNewest(view.lineageId()));
    boolean isTemporary = lineages.findObsoleteAncestor(successor, true) == null;
    String cause =
        isTemporary
            ? "does not have the present definition of view %s until a replacement is ready"
                .formatted(ancestor)
            : newest == null
                ? "reads view %s, which has failed; create that again, and then apply CREATE OR REPLACE MATERIALIZED VIEW to the views that read it"
                    .formatted(ancestor)
                : "reads a definition that view %s does not have; apply CREATE OR REPLACE MATERIALIZED VIEW to the views that read it"
                    .formatted(newest);
    return new ViewDefect(
        view.id(), Kind.OBSOLETE_PARENT, "view " + view + " " + cause, isTemporary);
  }
}
