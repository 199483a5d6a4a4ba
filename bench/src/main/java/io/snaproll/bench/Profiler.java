package io.snaproll.bench;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.snaproll.bench.ProcessTimes.ThreadTimes;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Reports where the servers' time went in one interval: what their cores did, and which threads
 * ran. A tile's cost is what remains after that of the events, which the last interval without
 * tiles gives. Used by the main thread.
 */
final class Profiler {
  private static final double MIN_LISTED_CPU_SHARE = 0.005;

  private final Supplier<Map<String, ProcessHandle>> processes;
  private Map<String, ProcessTimes> timesByServer = Map.of();
  private long startNanos;
  private long elapsedNanos;
  private double nanosPerEvent;

  /** Without processes, nothing is reported. */
  Profiler(Supplier<Map<String, ProcessHandle>> processes) {
    this.processes = processes;
  }

  void startInterval() {
    startNanos = System.nanoTime();
    timesByServer = readTimes();
  }

  void endInterval() {
    elapsedNanos = System.nanoTime() - startNanos;
    Map<String, ProcessTimes> initialTimes = timesByServer;
    timesByServer = readTimes();
    timesByServer.replaceAll(
        (name, times) -> times.subtractTimes(requireNonNull(initialTimes.get(name))));
  }

  private Map<String, ProcessTimes> readTimes() {
    Map<String, ProcessTimes> times = new LinkedHashMap<>();
    try {
      for (var process : processes.get().entrySet()) {
        times.put(process.getKey(), ProcessTimes.readTimes(process.getValue()));
      }
    } catch (IOException e) {
      throw new RunFailedException("--profile cannot read /proc: " + e);
    }
    return times;
  }

  void printReport(long eventCount, long tileCount, PrintWriter out) {
    if (timesByServer.isEmpty()) {
      return;
    }
    long cpuNanos = timesByServer.values().stream().mapToLong(ProcessTimes::getCpuNanos).sum();
    if (tileCount == 0) {
      nanosPerEvent = (double) cpuNanos / Math.max(1, eventCount);
    } else {
      out.printf(
          "  CPU     %.1f us per tile, after %.1f us per event as measured without tiles%n",
          (cpuNanos - nanosPerEvent * eventCount) / 1e3 / tileCount, nanosPerEvent / 1e3);
    }
    printCores(out);
    printThreadGroups(
        cpuNanos, tileCount == 0 ? eventCount : tileCount, tileCount == 0 ? "event" : "tile", out);
  }

  /** Disk wait is idle time during which a thread that last ran on the core waited for the disk. */
  private void printCores(PrintWriter out) {
    out.println(
        "  percent of core time     user  kernel  others   steal  disk wait  idle   MB/s read "
            + " written");
    timesByServer.forEach(
        (name, times) -> {
          long[] ticks = times.coreTicks();
          double ticksPerPercent = Arrays.stream(ticks).sum() / 100.0;
          double userPercent = times.userTicks() / ticksPerPercent;
          double kernelPercent = times.kernelTicks() / ticksPerPercent;
          double stealPercent = ticks[ProcessTimes.STEAL_COLUMN] / ticksPerPercent;
          double diskPercent = ticks[ProcessTimes.IO_WAIT_COLUMN] / ticksPerPercent;
          double idlePercent = ticks[ProcessTimes.IDLE_COLUMN] / ticksPerPercent;
          out.printf(
              "  %-21s %7.0f %7.0f %7.0f %7.0f %10.0f %5.0f %11.1f %8.1f%n",
              name,
              userPercent,
              kernelPercent,
              Math.max(
                  0, 100 - userPercent - kernelPercent - stealPercent - diskPercent - idlePercent),
              stealPercent,
              diskPercent,
              idlePercent,
              times.diskReadBytes() * 1e3 / elapsedNanos,
              times.diskWriteBytes() * 1e3 / elapsedNanos);
        });
  }

  private void printThreadGroups(long cpuNanos, long unitCount, String unitName, PrintWriter out) {
    List<List<ThreadTimes>> groups =
        timesByServer.values().stream()
            .flatMap(times -> times.threadsById().values().stream())
            .collect(groupingBy(ThreadTimes::groupName))
            .values()
            .stream()
            .filter(threads -> sumRunNanos(threads) >= MIN_LISTED_CPU_SHARE * cpuNanos)
            .sorted(Comparator.comparingLong(threads -> -sumRunNanos(threads)))
            .toList();
    out.printf(
        "  %-21s %7s %13s %15s %18s%n",
        "thread group", "cores", "us per " + unitName, "busiest thread", "queued for a core");
    String rowFormat = "  %-21s %7.2f %13.2f";
    long unlistedNanos = cpuNanos;
    for (List<ThreadTimes> threads : groups) {
      long runNanos = sumRunNanos(threads);
      unlistedNanos -= runNanos;
      out.printf(
          rowFormat + " %15.2f %18.2f%n",
          threads.getFirst().groupName(),
          (double) runNanos / elapsedNanos,
          runNanos / 1e3 / unitCount,
          (double) threads.stream().mapToLong(ThreadTimes::runNanos).max().orElseThrow()
              / elapsedNanos,
          (double) threads.stream().mapToLong(ThreadTimes::queuedNanos).sum() / elapsedNanos);
    }
    unlistedNanos = Math.max(0, unlistedNanos);
    out.printf(
        rowFormat + "%n",
        "other and ended",
        (double) unlistedNanos / elapsedNanos,
        unlistedNanos / 1e3 / unitCount);
  }

  private static long sumRunNanos(List<ThreadTimes> threads) {
    return threads.stream().mapToLong(ThreadTimes::runNanos).sum();
  }
}
