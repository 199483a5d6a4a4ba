package io.snaproll.bench;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** The CPU time of the generator and of each local server: so far, or over an interval. */
record CpuUsage(long elapsedNanos, long generatorNanos, Map<String, Long> serverNanos) {
  static CpuUsage readUsage(Server server) {
    return new CpuUsage(
        System.nanoTime(), readCpuNanos(ProcessHandle.current()), server.readCpuNanos());
  }

  static long readCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  CpuUsage subtractUsage(CpuUsage earlier) {
    Map<String, Long> differences = new LinkedHashMap<>(serverNanos);
    differences.replaceAll((name, nanos) -> nanos - earlier.serverNanos.getOrDefault(name, 0L));
    return new CpuUsage(
        elapsedNanos - earlier.elapsedNanos, generatorNanos - earlier.generatorNanos, differences);
  }

  /** Formats the mean busy cores, and all of their time divided by {@code unitCount}. */
  String formatCores(long unitCount, String unitName) {
    String generator =
        "generator %.1f (%.1f us per %s)"
            .formatted(
                (double) generatorNanos / elapsedNanos, generatorNanos / 1e3 / unitCount, unitName);
    if (serverNanos.isEmpty()) {
      return generator;
    }
    long totalNanos = serverNanos.values().stream().mapToLong(Long::longValue).sum();
    return serverNanos.entrySet().stream()
        .map(e -> "%s %.1f".formatted(e.getKey(), (double) e.getValue() / elapsedNanos))
        .collect(
            joining(
                ", ",
                generator + ", ",
                " (%.1f us per %s)".formatted(totalNanos / 1e3 / unitCount, unitName)));
  }
}
