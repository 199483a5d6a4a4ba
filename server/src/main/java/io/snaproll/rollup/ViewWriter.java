package io.snaproll.rollup;

import io.snaproll.change.ChangeReader;
import org.jspecify.annotations.Nullable;

/** Routes the changes of a view to its table of groups and its tables of totals. Writer only. */
final class ViewWriter {
  private final TableWriter groups;
  private final TableWriter totals;
  private final SeriesMapping totalsMapping;
  private final SeriesMapping combinedMapping;

  ViewWriter(TableWriter groups, TableWriter totals) {
    this.groups = groups;
    this.totals = totals;
    totalsMapping = new SeriesMapping(groups);
    combinedMapping = new SeriesMapping(totals);
  }

  SeriesDictionary getDictionary() {
    return groups.table().dictionary();
  }

  void addChange(ChangeReader change) {
    groups.addChange(change);
  }

  /** Adds the collected changes to this shard's totals, and to those of {@code combined}. */
  void sumChanges(@Nullable ViewWriter combined) {
    groups.copyChanges(totalsMapping, totals);
    if (combined != null) {
      totals.copyChanges(combinedMapping, combined.totals);
    }
  }
}
