package io.snaproll.spark;

import java.io.PrintWriter;
import java.time.Duration;
import org.apache.spark.SparkStageInfo;
import org.apache.spark.api.java.JavaSparkStatusTracker;

/** Prints the task counts of the running stages from a thread of its own, until it is closed. */
final class ProgressLog implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Thread thread;

  ProgressLog(JavaSparkStatusTracker tracker, PrintWriter log) {
    thread = Thread.ofVirtual().name("progress").start(() -> printPeriodically(tracker, log));
  }

  private static void printPeriodically(JavaSparkStatusTracker tracker, PrintWriter log) {
    while (true) {
      try {
        Thread.sleep(INTERVAL);
      } catch (InterruptedException e) {
        return;
      }
      for (int stageId : tracker.getActiveStageIds()) {
        SparkStageInfo stage = tracker.getStageInfo(stageId);
        if (stage != null) {
          log.printf(
              "%s, %,d of %,d tasks%n", stage.name(), stage.numCompletedTasks(), stage.numTasks());
        }
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
