package io.snaproll.rollup;

import io.snaproll.change.ChangeReader;
import org.jspecify.annotations.Nullable;

/** Routes each change of a view to its table of groups and its tables of totals. Writer only. */
final class ViewWriter {
  private final TableWriter groups;
  private final TableWriter totals;
  private final SeriesMapping totalsMapping;
  private final SeriesMapping combinedMapping;
  private final long[] addends;

  ViewWriter(TableWriter groups, TableWriter totals) {
    this.groups = groups;
    this.totals = totals;
    totalsMapping = new SeriesMapping(groups);
    combinedMapping = new SeriesMapping(totals);
    addends = new long[groups.table().layout().accumulatorCount()];
  }

  /** Adds a change to this shard, and to the totals of {@code combined} if there is one. */
  void addChange(ChangeReader change, @Nullable ViewWriter combined) {
    int keyLength = change.readSeriesKey();
    int seriesIndex =
        groups.table().dictionary().intern(change.array(), change.seriesKeyOffset(), keyLength);
    long time = change.readTime();
    change.readAddends(addends);
    groups.addChange(seriesIndex, time, addends, change.isRetraction());
    int totalsIndex = totalsMapping.mapSeries(seriesIndex, totals);
    totals.addChange(totalsIndex, time, addends, change.isRetraction());
    if (combined != null) {
      int combinedIndex = combinedMapping.mapSeries(totalsIndex, combined.totals);
      combined.totals.addChange(combinedIndex, time, addends, change.isRetraction());
    }
  }
}
