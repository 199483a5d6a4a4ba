package io.snaproll.ingest.source;

import com.google.common.base.Preconditions;
import io.snaproll.ingest.source.SourceSnapshot.CopyTask;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Runs the tasks of a snapshot in parallel. */
final class SnapshotReader {
  private SnapshotReader() {}

  /** Passes all rows to {@code consumer}, from several threads, and returns their position. */
  static String readRows(
      SourceTask task, SourceSnapshot snapshot, Consumer<List<KeyedRecord>> consumer)
      throws IOException, SQLException {
    Queue<CopyTask> copyTasks = new ConcurrentLinkedQueue<>(snapshot.listTasks());
    CompletionService<Boolean> completions = new ExecutorCompletionService<>(task.executor());
    List<Future<Boolean>> threads = new ArrayList<>();
    try {
      for (int i = 0; i < task.limits().threadCount(); i++) {
        threads.add(completions.submit(() -> runTasks(task, copyTasks, consumer)));
      }
      for (int i = 0; i < threads.size(); i++) {
        SourceTask.awaitResult(completions.take());
      }
    } catch (InterruptedException _) {
      throw new CancellationException();
    } finally {
      threads.forEach(thread -> thread.cancel(true));
    }
    return snapshot.checkPosition();
  }

  private static boolean runTasks(
      SourceTask task, Queue<CopyTask> copyTasks, Consumer<List<KeyedRecord>> consumer)
      throws IOException, SQLException {
    RecordCodec codec = task.createCodec();
    PartCollector parts =
        new PartCollector(
            task.limits(),
            part -> {
              task.checkState();
              consumer.accept(part);
              task.countRows(part.size());
            });
    for (CopyTask next = copyTasks.poll(); next != null; next = copyTasks.poll()) {
      next.copyRows(
          row -> {
            KeyedRecord record = codec.encodeRow(row);
            Preconditions.checkState(record.kind() == KeyedRecord.Kind.ROW, "a copy omits a value");
            parts.addRecord(record);
          });
    }
    parts.flushPart();
    return true;
  }
}
