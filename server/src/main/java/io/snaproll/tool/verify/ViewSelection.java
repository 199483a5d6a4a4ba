package io.snaproll.tool.verify;

import io.snaproll.lake.Lake;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewAudit;
import io.snaproll.schema.ViewDefect;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The views that one run of {@link Verifier} compares, and all that the schema alone says against
 * them. Every requested view of the snapshot is compared, or has a defect or an omission.
 */
final class ViewSelection {
  /** Each has the declaration of its {@link ViewAudit}. */
  final List<View> views = new ArrayList<>();

  /** Each counts as one difference. */
  final List<String> defects = new ArrayList<>();

  final List<String> omissions = new ArrayList<>();
  final List<String> warnings = new ArrayList<>();
  final boolean coversLatestSchema;

  /** Without {@code viewNames} it selects every view. */
  ViewSelection(
      Lake lake, SnapshotSql snapshot, long snapshotId, List<String> viewNames, PrintWriter log)
      throws IOException {
    Schema schema =
        snapshot.isHeld()
            ? snapshot.getSchema()
            : snapshot.getSchema().withoutDiscardedViews(lake.schema());
    List<View> readableViews = snapshot.listReadableViews();
    List<String> readableNames = readableViews.stream().map(View::name).toList();
    for (String name : viewNames) {
      if (!readableNames.contains(name)) {
        throw new IOException(
            "view=%s is not ready at snapshot %d; the ready views are %s"
                .formatted(name, snapshotId, readableNames));
      }
    }
    if (readableViews.isEmpty()) {
      throw new IOException("no view can be compared at snapshot " + snapshotId);
    }
    for (View view : readableViews) {
      if (viewNames.isEmpty() || viewNames.contains(view.name())) {
        addView(schema, view);
      }
    }
    for (View view : viewNames.isEmpty() ? schema.namedViews() : List.<View>of()) {
      if (!readableNames.contains(view.name())) {
        omissions.add(
            "%s: not compared: it was not ready at snapshot %d".formatted(view, snapshotId));
      }
    }
    List<View> laterViews =
        lake.schema().namedViews().stream()
            .filter(view -> schema.namedViews().stream().noneMatch(old -> old.id() == view.id()))
            .toList();
    for (View view : laterViews) {
      if (viewNames.isEmpty() && schema.findView(view.name()).isEmpty()) {
        log.printf("%s: skipped, because it did not exist at snapshot %d%n", view, snapshotId);
      }
    }
    coversLatestSchema = laterViews.isEmpty();
  }

  private void addView(Schema schema, View view) {
    ViewDefect defect = schema.findAnyDefect(view.id());
    // Current rows with a dropped column have no wrong value: only reads of that column are
    // refused.
    if (defect != null
        && (defect.isTemporary() || defect.kind() == ViewDefect.Kind.DROPPED_COLUMN)) {
      omissions.add("%s: not compared: %s".formatted(view, defect.message()));
    } else if (defect != null) {
      defects.add("%s: %s".formatted(view, defect.message()));
    }
    if (schema.findDefect(view) != null) {
      return; // The cluster refuses to read it.
    }
    ViewAudit audit = ViewAudit.auditView(schema, view);
    views.add(audit.view());
    for (String rule : audit.warnings()) {
      warnings.add(
          "%s: computes %s unlike PostgreSQL; apply its text with CREATE OR REPLACE at feature_level=5"
              .formatted(view, rule));
    }
    if (!audit.violations().isEmpty()) {
      omissions.add(
          "%s: not compared with its text, and must be replaced: %s"
              .formatted(view, String.join(". ", audit.violations())));
    }
  }
}
