package io.snaproll.simulation;

import com.google.common.base.Throwables;
import io.snaproll.simulation.MechanismOverlaps.Mechanism;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds on every processor and sums up the results. Thread-safe. */
final class SeedRunner {
  static final String SEEDS_PROPERTY = "snaproll.simulation.seeds";

  private static final int MAX_FAILURE_COUNT = 10;
  private static final int PROGRESS_INTERVAL_SEED_COUNT = 1_000;

  interface Workload {
    Simulation.Result runSeed(long seed, boolean printsTrace);
  }

  private final String testName;
  private final Workload workload;
  private final long startNanos = System.nanoTime();
  private final NavigableMap<Long, Throwable> failuresBySeed = new TreeMap<>();
  private final Map<Coverage, Long> totalCounts = new EnumMap<>(Coverage.class);
  private final Map<Coverage, Long> seedCounts = new EnumMap<>(Coverage.class);
  private final Map<Set<Mechanism>, Long> seedCountsByPair = new HashMap<>();
  private long passedSeedCount;
  private long simulatedMicros;
  private long combinedTraceHash;

  private SeedRunner(String testName, Workload workload) {
    this.testName = testName;
    this.workload = workload;
  }

  /**
   * Runs {@code range}, which is FIRST..LAST or one seed. One seed prints its trace and the nodes'
   * logs to standard error; a range discards them.
   */
  static SeedRunner run(String testName, Workload workload, String range) {
    String[] bounds = range.split("\\.\\.", -1);
    AtomicLong nextSeed = new AtomicLong(Long.parseLong(bounds[0]));
    long lastSeed = Long.parseLong(bounds[bounds.length - 1]);
    boolean printsTrace = bounds.length == 1;
    SeedRunner runner = new SeedRunner(testName, workload);
    PrintStream standardError = System.err;
    System.setErr(printsTrace ? standardError : new PrintStream(OutputStream.nullOutputStream()));
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
        executor.execute(() -> runner.runSeeds(nextSeed, lastSeed, printsTrace));
      }
    } finally {
      System.setErr(standardError);
    }
    System.out.println(runner.formatSummary());
    return runner;
  }

  /** Returns each failure with the command that replays it; empty if every seed passed. */
  synchronized String formatFailures() {
    StringBuilder text = new StringBuilder();
    failuresBySeed.forEach(
        (seed, failure) ->
            text.append("seed %d failed %s%n".formatted(seed, failure.getMessage()))
                .append(
                    "  replay: ./mvnw -pl server test -Dtest='SimulationTest#%s'"
                        .formatted(testName))
                .append(" -D%s=%d%n".formatted(SEEDS_PROPERTY, seed)));
    if (!failuresBySeed.isEmpty()) {
      text.append(Throwables.getStackTraceAsString(failuresBySeed.firstEntry().getValue()));
    }
    return text.toString();
  }

  /** Returns how many seeds reached each path; an unreached one is absent. */
  synchronized Map<Coverage, Long> getSeedCounts() {
    return seedCounts;
  }

  /** Returns the pairs of mechanisms that some seed ran at once. */
  synchronized Set<Set<Mechanism>> getOverlappingPairs() {
    return seedCountsByPair.keySet();
  }

  private void runSeeds(AtomicLong nextSeed, long lastSeed, boolean printsTrace) {
    long seed;
    while (!hasEnoughFailures() && (seed = nextSeed.getAndIncrement()) <= lastSeed) {
      try {
        addResult(workload.runSeed(seed, printsTrace));
      } catch (RuntimeException | Error e) {
        addFailure(seed, e);
      }
    }
  }

  private synchronized boolean hasEnoughFailures() {
    return failuresBySeed.size() >= MAX_FAILURE_COUNT;
  }

  private synchronized void addFailure(long seed, Throwable failure) {
    failuresBySeed.put(seed, failure);
    System.out.printf("seed %d failed %s%n", seed, failure.getMessage());
  }

  private synchronized void addResult(Simulation.Result result) {
    simulatedMicros += result.simulatedMicros();
    combinedTraceHash += result.traceHash();
    result.coverageCounts().forEach((path, count) -> totalCounts.merge(path, count, Long::sum));
    result.coverageCounts().keySet().forEach(path -> seedCounts.merge(path, 1L, Long::sum));
    result.overlappingPairs().forEach(pair -> seedCountsByPair.merge(pair, 1L, Long::sum));
    if (++passedSeedCount % PROGRESS_INTERVAL_SEED_COUNT == 0) {
      System.out.println(formatProgress());
    }
  }

  private String formatProgress() {
    return "%d seeds passed, %d failed, %.1f seeds/s, %d simulated seconds"
        .formatted(
            passedSeedCount,
            failuresBySeed.size(),
            (passedSeedCount + failuresBySeed.size()) * 1e9 / (System.nanoTime() - startNanos),
            simulatedMicros / Scheduler.SECOND);
  }

  private synchronized String formatSummary() {
    StringBuilder text = new StringBuilder(formatProgress());
    text.append(", trace hash %016x%n".formatted(combinedTraceHash));
    for (Coverage path : Coverage.values()) {
      text.append(
          "  %-32s %10d times in %6d seeds%n"
              .formatted(
                  path, totalCounts.getOrDefault(path, 0L), seedCounts.getOrDefault(path, 0L)));
    }
    for (Set<Mechanism> pair : MechanismOverlaps.listAllPairs()) {
      text.append(
          "  %-32s at once in %6d seeds%n"
              .formatted(pair, seedCountsByPair.getOrDefault(pair, 0L)));
    }
    return text.toString();
  }
}
