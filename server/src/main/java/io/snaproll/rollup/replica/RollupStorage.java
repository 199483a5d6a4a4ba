package io.snaproll.rollup.replica;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Where a node keeps its rollups.
 *
 * @param directory the local cache of segments
 * @param maxHeapBytes the heap beyond which cells are evicted to segments
 * @param freeDiskBytes measures the disk of {@code directory}
 */
public record RollupStorage(Path directory, long maxHeapBytes, LongSupplier freeDiskBytes) {
  private static final int HEAP_SHARE_DIVISOR = 3;

  /** Below this size, what any node takes leaves the rollups less than their usual share. */
  private static final long FULL_SHARE_HEAP_BYTES = 512L << 20;

  private static final String PROBE_FILE_NAME = "write-probe";

  public static RollupStorage create(Path dataDirectory, long heapBytes) {
    Path directory = dataDirectory.resolve("rollups");
    long shortfallBytes = Math.max(0, FULL_SHARE_HEAP_BYTES - heapBytes);
    return new RollupStorage(
        directory,
        (heapBytes - shortfallBytes / 4) / HEAP_SHARE_DIVISOR,
        () -> measureFreeBytes(directory));
  }

  /** A disk that is read-only, failing, or out of inodes or quota has no usable space either. */
  private static long measureFreeBytes(Path directory) {
    try {
      Files.createDirectories(directory);
      Files.write(directory.resolve(PROBE_FILE_NAME), new byte[1], CREATE, WRITE, DELETE_ON_CLOSE);
      return directory.toFile().getUsableSpace();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Deletes the local segments, for a node that does not serve. */
  public void deleteSegments() throws IOException {
    if (Files.isDirectory(directory)) {
      for (Path file : MoreFiles.listFiles(directory)) {
        if (SegmentCache.FILE_NAME.matcher(file.getFileName().toString()).matches()) {
          Files.delete(file);
        }
      }
    }
  }
}
