package io.snaproll.query.push;

import io.snaproll.change.ChangeReader;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pages that change records may affect, by view and by the value of its shard dimension.
 * A query that does not list such values depends on the whole view. It may report a page that is
 * unaffected, and never misses one. Owned by the thread of its {@link PageRefresher}.
 */
final class PageIndex {
  private static final class PageSet {
    final Set<SharedPage> pages = new LinkedHashSet<>(2);

    /** Many records of a snapshot have the same key, and only the first needs to report it. */
    long reportedSnapshotId = -1;

    void addPage(SharedPage page) {
      pages.add(page);
      reportedSnapshotId = -1;
    }

    void reportPages(long snapshotId, Consumer<SharedPage> consumer) {
      if (reportedSnapshotId != snapshotId) {
        reportedSnapshotId = snapshotId;
        pages.forEach(consumer);
      }
    }
  }

  /**
   * @param keyPosition the position of the shard dimension in a series key, or -1 if it is absent
   */
  private record ViewPages(
      int keyPosition, PageSet all, PageSet unfiltered, Map<DimensionValue, PageSet> byValue) {
    ViewPages(View view) {
      this(findKeyPosition(view), new PageSet(), new PageSet(), new HashMap<>());
    }
  }

  private final int shardCount;
  private final Int2ObjectMap<ViewPages> pagesByViewId = new Int2ObjectOpenHashMap<>();

  PageIndex(int shardCount) {
    this.shardCount = shardCount;
  }

  void addPage(SharedPage page) {
    for (Query query : page.queries) {
      ViewPages pages =
          pagesByViewId.computeIfAbsent(query.view().id(), _ -> new ViewPages(query.view()));
      pages.all.addPage(page);
      DimensionValue[] values = findShardValues(query);
      if (values == null) {
        pages.unfiltered.addPage(page);
        continue;
      }
      for (DimensionValue value : values) {
        pages.byValue.computeIfAbsent(value, _ -> new PageSet()).addPage(page);
      }
    }
  }

  void removePage(SharedPage page) {
    List<Integer> emptyViewIds = new ArrayList<>();
    for (Query query : page.queries) {
      ViewPages pages = pagesByViewId.get(query.view().id());
      pages.all.pages.remove(page);
      pages.unfiltered.pages.remove(page);
      DimensionValue[] values = findShardValues(query);
      for (int i = 0; values != null && i < values.length; i++) {
        pages.byValue.computeIfPresent(
            values[i], (_, set) -> set.pages.remove(page) && set.pages.isEmpty() ? null : set);
      }
      if (pages.all.pages.isEmpty()) {
        emptyViewIds.add(query.view().id());
      }
    }
    pagesByViewId.keySet().removeAll(emptyViewIds);
  }

  /** Passes each page that {@code changes} may affect, unless it was passed for this snapshot. */
  void findPages(long snapshotId, byte[] changes, Consumer<SharedPage> consumer) {
    ByteReader keyReader = new ByteReader(changes);
    for (ChangeReader reader = new ChangeReader(changes); reader.nextRecord(); ) {
      ViewPages pages = reader.shardId() < shardCount ? pagesByViewId.get(reader.viewId()) : null;
      if (pages == null) {
        continue;
      }
      // An empty key counts an error, which refuses every read of the view.
      if (reader.readSeriesKey() == 0 || pages.keyPosition < 0) {
        pages.all.reportPages(snapshotId, consumer);
        continue;
      }
      pages.unfiltered.reportPages(snapshotId, consumer);
      keyReader.seek(reader.seriesKeyOffset());
      for (int i = 0; i < pages.keyPosition; i++) {
        var _ = DimensionValue.read(keyReader);
      }
      PageSet filtered = pages.byValue.get(DimensionValue.read(keyReader));
      if (filtered != null) {
        filtered.reportPages(snapshotId, consumer);
      }
    }
  }

  /** Returns the number of entries that {@link #addPage} creates for {@code query}. */
  static int countEntries(Query query) {
    DimensionValue[] values = findShardValues(query);
    return 1 + (values == null ? 1 : values.length);
  }

  private static DimensionValue @Nullable [] findShardValues(Query query) {
    return query.filters()[query.view().shardDimensionIndex()]
            instanceof DimensionFilter.ValueList list
        ? list.values()
        : null;
  }

  private static int findKeyPosition(View view) {
    int shardIndex = view.shardDimensionIndex();
    int timeIndex = view.timeDimensionIndex();
    if (view.dimensions().isEmpty() || shardIndex == timeIndex) {
      return -1;
    }
    return timeIndex >= 0 && timeIndex < shardIndex ? shardIndex - 1 : shardIndex;
  }
}
