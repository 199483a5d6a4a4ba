package io.snaproll.bench;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The counters of one process, its threads and its cores in Linux's {@code /proc}: so far, or over
 * an interval. {@code coreTicks} has the columns of {@code /proc/stat}, summed over the cores that
 * the process may use.
 */
record ProcessTimes(
    long userTicks,
    long kernelTicks,
    long[] coreTicks,
    long diskReadBytes,
    long diskWriteBytes,
    Map<Long, ThreadTimes> threadsById) {
  static final long NANOS_PER_TICK = 10_000_000;
  static final int IDLE_COLUMN = 3;
  static final int IO_WAIT_COLUMN = 4;
  static final int STEAL_COLUMN = 7;

  /** {@code queuedNanos} is the time for which the thread was runnable and had no core. */
  record ThreadTimes(String groupName, long runNanos, long queuedNanos) {}

  static ProcessTimes readTimes(ProcessHandle process) throws IOException {
    Path directory = Path.of("/proc", Long.toString(process.pid()));
    String stat = Files.readString(directory.resolve("stat"));
    // The fields after the name start with the third; utime and stime are the 14th and 15th.
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    List<String> io = Files.readAllLines(directory.resolve("io"));
    List<String> status = Files.readAllLines(directory.resolve("status"));
    return new ProcessTimes(
        Long.parseLong(fields[11]),
        Long.parseLong(fields[12]),
        readCoreTicks(CpuLayout.parseCores(findField(status, CpuLayout.ALLOWED_CORES_FIELD))),
        Long.parseLong(findField(io, "read_bytes:")),
        Long.parseLong(findField(io, "write_bytes:")),
        readThreads(directory.resolve("task")));
  }

  private static String findField(List<String> lines, String prefix) {
    String line = lines.stream().filter(text -> text.startsWith(prefix)).findFirst().orElseThrow();
    return line.substring(prefix.length()).strip();
  }

  private static long[] readCoreTicks(int[] cores) throws IOException {
    Set<String> names =
        Arrays.stream(cores).mapToObj(core -> "cpu" + core).collect(Collectors.toSet());
    long[] ticks = new long[STEAL_COLUMN + 1];
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      String[] fields = line.split(" ", -1);
      if (names.contains(fields[0])) {
        Arrays.setAll(ticks, column -> ticks[column] + Long.parseLong(fields[column + 1]));
      }
    }
    return ticks;
  }

  private static Map<Long, ThreadTimes> readThreads(Path taskDirectory) throws IOException {
    Map<Long, ThreadTimes> threads = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(taskDirectory)) {
      for (Path task : tasks) {
        try {
          String[] fields = Files.readString(task.resolve("schedstat")).split(" ", -1);
          threads.put(
              Long.valueOf(task.getFileName().toString()),
              new ThreadTimes(
                  toGroupName(Files.readString(task.resolve("comm"))),
                  Long.parseLong(fields[0]),
                  Long.parseLong(fields[1])));
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return threads;
  }

  /** Removes the number from a thread's name, of which Linux keeps 15 bytes. */
  static String toGroupName(String threadName) {
    return threadName.strip().replaceFirst("(\\[.*|[-#0-9 ]+)$", "");
  }

  ProcessTimes subtractTimes(ProcessTimes earlier) {
    long[] ticks = new long[coreTicks.length];
    Arrays.setAll(ticks, column -> coreTicks[column] - earlier.coreTicks[column]);
    Map<Long, ThreadTimes> threads = new HashMap<>(threadsById);
    threads.replaceAll(
        (id, times) -> {
          ThreadTimes start = earlier.threadsById.getOrDefault(id, new ThreadTimes("", 0, 0));
          return new ThreadTimes(
              times.groupName(),
              times.runNanos() - start.runNanos(),
              times.queuedNanos() - start.queuedNanos());
        });
    return new ProcessTimes(
        userTicks - earlier.userTicks,
        kernelTicks - earlier.kernelTicks,
        ticks,
        diskReadBytes - earlier.diskReadBytes,
        diskWriteBytes - earlier.diskWriteBytes,
        threads);
  }

  long getCpuNanos() {
    return (userTicks + kernelTicks) * NANOS_PER_TICK;
  }
}
