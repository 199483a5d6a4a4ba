package io.snaproll.acceptance.history;

import static com.google.common.util.concurrent.Uninterruptibles.putUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.takeUninterruptibly;

import io.snaproll.acceptance.harness.Waiting;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Puts the operations of all client threads into one order and feeds them to the checker on a
 * thread of its own. The queue is bounded: a checker that falls behind slows the clients down.
 */
public final class Recorder {
  private static final int QUEUE_CAPACITY = 50_000;

  /** The outcome of a history. */
  public record Report(Violations violations, HistoryStatistics statistics) {
    @Override
    public String toString() {
      return statistics + "\n" + violations;
    }
  }

  /** A null {@code operation} ends the history. */
  private record Entry(long timeMillis, @Nullable Operation operation) {}

  private final BlockingQueue<Entry> queue = new LinkedBlockingQueue<>(QUEUE_CAPACITY);
  private final CompletableFuture<Report> report;

  public Recorder(HistoryChecker checker, ProgressLog progressLog) {
    report =
        CompletableFuture.supplyAsync(
            () -> checkEntries(checker, progressLog),
            task -> Thread.ofPlatform().name("history-checker").daemon().start(task));
  }

  public void recordOperation(Operation operation) {
    if (!report.isDone()) {
      putUninterruptibly(queue, new Entry(Waiting.getMonotonicMillis(), operation));
    }
  }

  /** Ends the history, if it has not ended, and waits for the checker. */
  public Report finishHistory() {
    if (!report.isDone()) {
      putUninterruptibly(queue, new Entry(Waiting.getMonotonicMillis(), null));
    }
    return report.join();
  }

  private Report checkEntries(HistoryChecker checker, ProgressLog progressLog) {
    HistoryStatistics statistics = new HistoryStatistics();
    while (true) {
      Entry entry = takeUninterruptibly(queue);
      if (entry.operation == null) {
        return new Report(checker.finishHistory(entry.timeMillis), statistics);
      }
      checker.checkOperation(entry.timeMillis, entry.operation);
      statistics.addOperation(entry.timeMillis, entry.operation);
      progressLog.addOperation(entry.timeMillis, entry.operation);
    }
  }
}
