package io.snaproll.spark;

import io.snaproll.store.ObjectStore;
import io.snaproll.store.ObjectStores;
import io.snaproll.tool.verify.EventSource;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Consecutive sources of a table, which one Spark task reads. Immutable. */
record ScanTask(String lakeUri, int firstSourceIndex, List<EventSource> sources)
    implements Serializable {
  private static final int PREFETCHED_SOURCE_COUNT = 2;
  private static final Map<String, ObjectStore> STORES_BY_URI = new ConcurrentHashMap<>();

  /** Returns a cursor for each source. The next one downloads while the caller decodes. */
  Iterator<EventCursor> openCursors(List<Integer> columnIndexes) {
    ObjectStore store = STORES_BY_URI.computeIfAbsent(lakeUri, ObjectStores::open);
    return IntStream.range(0, sources.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                PREFETCHED_SOURCE_COUNT,
                i -> new EventCursor(store, sources.get(i), firstSourceIndex + i, columnIndexes)))
        .iterator();
  }
}
