package io.snaproll.spark;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import io.snaproll.tool.verify.EventSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.jspecify.annotations.Nullable;

/** The sources of one table, divided into tasks in the same way for every pass. Immutable. */
final class TableScan {
  /** Tasks shrink to reach this count, so that a table of moderate size uses every core. */
  private static final int TARGET_TASK_COUNT = 192;

  private static final int MIN_TASK_EVENT_COUNT = 500_000;

  /** Opening a file takes about as long as decoding this many rows. */
  private static final int SOURCE_COST_ROW_COUNT = 2_000;

  private final JavaSparkContext spark;
  private final String lakeUri;
  private final List<EventSource> sources;
  private final int taskEventCount;
  private final List<ScanTask> tasks;

  TableScan(
      JavaSparkContext spark, String lakeUri, List<EventSource> sources, int maxTaskEventCount) {
    this.spark = spark;
    this.lakeUri = lakeUri;
    this.sources = sources;
    taskEventCount =
        Math.clamp(
            Math.ceilDiv(countRows(sources), TARGET_TASK_COUNT),
            Math.min(MIN_TASK_EVENT_COUNT, maxTaskEventCount),
            maxTaskEventCount);
    tasks = splitSources(sources);
  }

  int getTaskEventCount() {
    return taskEventCount;
  }

  long countStoredRows() {
    return countRows(sources);
  }

  /** Returns the lowest position that each task may read. */
  long[] listTaskStarts() {
    return tasks.stream().mapToLong(t -> EventCursor.toPosition(t.firstSourceIndex())).toArray();
  }

  JavaRDD<ScanTask> distributeTasks() {
    return spark.parallelize(tasks, tasks.size());
  }

  /**
   * Only the last packed source, and one with rejected requests, can have rows that are skipped.
   */
  long countEvents() {
    List<EventSource> filtered = new ArrayList<>();
    sources.reversed().stream().filter(EventSource::isPacked).limit(1).forEach(filtered::add);
    sources.stream().filter(s -> !s.rejectedRequestIndexes().isEmpty()).forEach(filtered::add);
    List<ScanTask> countTasks = splitSources(filtered);
    return countRows(sources)
        - countRows(filtered)
        + spark
            .parallelize(countTasks, countTasks.size())
            .map(TableScan::countTaskEvents)
            .reduce(Long::sum);
  }

  private static long countTaskEvents(ScanTask task) {
    long eventCount = 0;
    for (Iterator<EventCursor> cursors = task.openCursors(List.of()); cursors.hasNext(); ) {
      for (EventCursor cursor = cursors.next(); cursor.advanceEvent(); ) {
        eventCount++;
      }
    }
    return eventCount;
  }

  /** {@code superseded} has, in the partition of each task, the positions that it skips. */
  JavaRDD<Row> readLiveRows(JavaRDD<long[]> superseded, List<Integer> columnIndexes) {
    return distributeTasks()
        .zipPartitions(
            superseded,
            (task, positions) -> new LiveRows(task.next().openCursors(columnIndexes), positions));
  }

  /** Returns at least one task. */
  private List<ScanTask> splitSources(List<EventSource> selected) {
    List<ScanTask> result = new ArrayList<>();
    int endIndex = 0;
    do {
      int startIndex = endIndex;
      for (long cost = 0; endIndex < selected.size() && cost < taskEventCount; endIndex++) {
        cost += selected.get(endIndex).rowCount() + SOURCE_COST_ROW_COUNT;
      }
      result.add(
          new ScanTask(lakeUri, startIndex, List.copyOf(selected.subList(startIndex, endIndex))));
    } while (endIndex < selected.size());
    return result;
  }

  private static long countRows(List<EventSource> selected) {
    return selected.stream().mapToLong(EventSource::rowCount).sum();
  }

  /** The events of a task that are neither superseded nor deletes. */
  private static final class LiveRows extends AbstractIterator<Row> {
    private final Iterator<EventCursor> cursors;
    private final long[] supersededPositions;
    private int supersededIndex;
    private @Nullable EventCursor cursor;

    LiveRows(Iterator<EventCursor> cursors, Iterator<long[]> positions) {
      this.cursors = cursors;
      supersededPositions = Longs.concat(Iterators.toArray(positions, long[].class));
      Arrays.sort(supersededPositions);
    }

    @Override
    protected @Nullable Row computeNext() {
      while (true) {
        if (cursor == null || !cursor.advanceEvent()) {
          if (!cursors.hasNext()) {
            return endOfData();
          }
          cursor = cursors.next();
        } else if (supersededIndex < supersededPositions.length
            && supersededPositions[supersededIndex] == cursor.getPosition()) {
          supersededIndex++;
        } else if (!cursor.isDelete()) {
          return RowFactory.create(cursor.copyValues());
        }
      }
    }
  }
}
