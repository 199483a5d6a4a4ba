package io.snaproll.schema;

import java.util.List;

/**
 * A schema change that the log derives from the end of a backfill. It names views by id, because a
 * view and its replacement have one name. The field names are part of the lake format.
 *
 * @param publishedIds replacements that take their names
 * @param retiredIds the views that they replace, which still answer at earlier snapshots
 * @param droppedIds retired views, and views that failed or were replaced before they were ready
 */
public record ViewSwitch(
    List<Integer> publishedIds, List<Integer> retiredIds, List<Integer> droppedIds) {}
