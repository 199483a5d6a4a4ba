package io.snaproll.bench;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Disjoint sets of cores, as {@code taskset} lists: one for each node, the rest for the generator.
 */
record CpuLayout(List<String> nodeCores, String generatorCores) {
  static final int MIN_GENERATOR_CORES = 2;

  private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
  static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

  /** Divides the cores that this process may use. Empty if they are too few, or without Linux. */
  static Optional<CpuLayout> plan(int nodeCount, int coresPerNode) throws IOException {
    if (!Files.exists(PROCESS_STATUS)) {
      return Optional.empty();
    }
    return Files.readAllLines(PROCESS_STATUS).stream()
        .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
        .findFirst()
        .flatMap(
            line ->
                divide(
                    line.substring(ALLOWED_CORES_FIELD.length()).strip(), nodeCount, coresPerNode));
  }

  /** Divides a list such as {@code 0-7,16}. */
  static Optional<CpuLayout> divide(String allowedCores, int nodeCount, int coresPerNode) {
    int[] cores = parseCores(allowedCores);
    int nodeCoreCount = nodeCount * coresPerNode;
    if (cores.length < nodeCoreCount + MIN_GENERATOR_CORES) {
      return Optional.empty();
    }
    List<String> nodeCores =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> formatCores(cores, index * coresPerNode, (index + 1) * coresPerNode))
            .toList();
    return Optional.of(new CpuLayout(nodeCores, formatCores(cores, nodeCoreCount, cores.length)));
  }

  static int[] parseCores(String allowedCores) {
    return Arrays.stream(allowedCores.split(","))
        .map(range -> range.split("-"))
        .flatMapToInt(
            ends ->
                IntStream.rangeClosed(
                    Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
        .toArray();
  }

  private static String formatCores(int[] cores, int start, int end) {
    return Arrays.stream(cores, start, end).mapToObj(Integer::toString).collect(joining(","));
  }
}
