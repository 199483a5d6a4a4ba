package io.snaproll.node.process;

import com.google.common.io.MoreFiles;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Touches the memory into which the heap will grow next. ZGC leaves that to the threads that
 * allocate, and a hypervisor may supply only 150 MB a second, which stalls the event loops
 * (journal/tile-profile.md). On Linux the heap is a file in memory, which ZGC uses from its start.
 * This class only reads that file, so it cannot change an object. A background thread owns it.
 */
final class HeapPrefaulter {
  /** A smaller heap belongs to a starting or lightly loaded node, and takes no extra memory. */
  private static final long MIN_COMMITTED_BYTES = 1L << 30;

  private static final Logger LOG = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
  private static final Path HEAP_FILE_NAME = Path.of("/memfd:java_heap (deleted)");
  private static final long MAX_HEADROOM_BYTES = 2L << 30;
  private static final long STEP_BYTES = 4 << 20;
  private static final long CHECK_INTERVAL_MILLIS = 500;

  private final Environment environment;
  private final Executor executor;
  private final long minCommittedBytes;
  private @Nullable Path heapFile;
  private long touchedBytes;

  private HeapPrefaulter(Environment environment, long minCommittedBytes) {
    this.minCommittedBytes = minCommittedBytes;
    this.environment = environment;
    executor = environment.createBackgroundExecutor("heap-prefault", 1);
  }

  /** Does nothing for a small maximum heap, another collector or another operating system. */
  static void start(Environment environment) {
    start(environment, MIN_COMMITTED_BYTES);
  }

  static void start(Environment environment, long minCommittedBytes) {
    if (environment.heapBytes() > minCommittedBytes && Files.isDirectory(DESCRIPTOR_DIRECTORY)) {
      HeapPrefaulter prefaulter = new HeapPrefaulter(environment, minCommittedBytes);
      environment.schedule(CHECK_INTERVAL_MILLIS, prefaulter.executor, prefaulter::runStep);
    }
  }

  /** Returns the offset in the heap's file up to which memory is touched. */
  private long computeTargetBytes(long committedBytes) {
    long headroomBytes = Math.min(committedBytes / 2, MAX_HEADROOM_BYTES);
    return committedBytes < minCommittedBytes
        ? committedBytes
        : Math.min(environment.heapBytes(), committedBytes + headroomBytes);
  }

  private void runStep() {
    long committedBytes = Runtime.getRuntime().totalMemory();
    long offset = Math.max(touchedBytes, committedBytes);
    long length = Math.min(STEP_BYTES, computeTargetBytes(committedBytes) - offset);
    if (length <= 0) {
      environment.schedule(CHECK_INTERVAL_MILLIS, executor, this::runStep);
      return;
    }
    try {
      heapFile = heapFile != null ? heapFile : findHeapFile();
      if (heapFile != null) {
        touchRange(heapFile, offset, length);
        touchedBytes = offset + length;
        executor.execute(this::runStep);
      }
    } catch (IOException e) {
      LOG.atInfo().addKeyValue("error", e.toString()).log("Cannot touch the heap in advance");
    }
  }

  private static void touchRange(Path file, long offset, long length) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena).load();
    }
  }

  /** Also returns null with several NUMA nodes, among which ZGC divides the file. */
  static @Nullable Path findHeapFile() throws IOException {
    if (Boolean.parseBoolean(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("UseNUMA")
            .getValue())) {
      return null;
    }
    for (Path descriptor : MoreFiles.listFiles(DESCRIPTOR_DIRECTORY)) {
      try {
        if (Files.readSymbolicLink(descriptor).equals(HEAP_FILE_NAME)) {
          return descriptor;
        }
      } catch (NoSuchFileException _) {
        // The descriptor was closed after the listing.
      }
    }
    return null;
  }
}
