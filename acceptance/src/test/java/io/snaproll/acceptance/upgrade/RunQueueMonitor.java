package io.snaproll.acceptance.upgrade;

import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Samples how long the threads between a commit and its visibility were runnable without a
 * processor, as Linux counts it. A thread that waits for a peer, a lock or a timeout is not
 * runnable, so a slow failover adds nothing. Without {@code /proc} the delay is 0. Thread-safe.
 */
final class RunQueueMonitor implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 200;

  /** Group 1 is the stage. A snapshot passes through the stages one after another. */
  private static final Pattern THREAD_NAME =
      Pattern.compile("(log|cluster-io|merge|merge-live|change-send|apply|apply-shared)[-0-9]+");

  private record StageThread(String stage, Path taskDirectory) {}

  private record Sample(long timeMillis, Map<StageThread, Long> delayNanosByThread) {}

  private final List<Sample> samples = new ArrayList<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  RunQueueMonitor(List<Node> nodes) {
    var _ =
        executor.scheduleAtFixedRate(
            () -> takeSample(nodes), 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Adds up the delay of each stage's most delayed thread, between the enclosing samples. */
  synchronized long measureDelayMillis(long startMillis, long endMillis) {
    Sample first = samples.getFirst();
    Sample last = first;
    for (Sample sample : samples) {
      first = sample.timeMillis <= startMillis ? sample : first;
      last = last.timeMillis < endMillis ? sample : last;
    }
    Map<String, Long> delayNanosByStage = new HashMap<>();
    for (Map.Entry<StageThread, Long> entry : last.delayNanosByThread.entrySet()) {
      long startNanos = first.delayNanosByThread.getOrDefault(entry.getKey(), entry.getValue());
      delayNanosByStage.merge(entry.getKey().stage, entry.getValue() - startNanos, Math::max);
    }
    return TimeUnit.NANOSECONDS.toMillis(
        delayNanosByStage.values().stream().mapToLong(Long::longValue).sum());
  }

  private void takeSample(List<Node> nodes) {
    Map<StageThread, Long> delayNanosByThread = new HashMap<>();
    for (Node node : nodes) {
      try (Stream<Path> tasks = Files.list(Path.of("/proc/" + node.getProcessId() + "/task"))) {
        tasks.forEach(task -> readDelay(task, delayNanosByThread));
      } catch (IOException | UncheckedIOException _) {
        // The process has exited.
      }
    }
    synchronized (this) {
      samples.add(new Sample(Waiting.getMonotonicMillis(), delayNanosByThread));
    }
  }

  private static void readDelay(Path taskDirectory, Map<StageThread, Long> delayNanosByThread) {
    try {
      Matcher name = THREAD_NAME.matcher(Files.readString(taskDirectory.resolve("comm")).strip());
      if (name.matches()) {
        String[] counters = Files.readString(taskDirectory.resolve("schedstat")).split(" ", -1);
        delayNanosByThread.put(
            new StageThread(name.group(1), taskDirectory), Long.parseLong(counters[1]));
      }
    } catch (IOException _) {
      // The thread has exited.
    }
  }

  @Override
  public void close() {
    executor.close();
  }
}
