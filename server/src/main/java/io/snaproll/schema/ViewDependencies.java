package io.snaproll.schema;

import java.util.List;

/**
 * What the log needs to know of a created view to decide with which others it fails and switches.
 * The field names are part of the lake format. From feature level 5.
 *
 * @param lineageId the id of the first view that this one succeeds, or its own
 * @param ancestorLineageIds those of the views that it reads, at any depth
 * @param followsTable whether it is a replacement that only gives a view its table's new columns
 */
public record ViewDependencies(
    int lineageId, List<Integer> ancestorLineageIds, boolean followsTable) {
  /** Returns the value that is not stored. */
  public static ViewDependencies ofIndependentView(int viewId) {
    return new ViewDependencies(viewId, List.of(), false);
  }
}
