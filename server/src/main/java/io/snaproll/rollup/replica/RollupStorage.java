package io.snaproll.rollup.replica;

import java.io.File;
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

  public static RollupStorage create(Path dataDirectory, long heapBytes) {
    Path directory = dataDirectory.resolve("rollups");
    return new RollupStorage(
        directory, heapBytes / HEAP_SHARE_DIVISOR, () -> measureFreeBytes(directory.toFile()));
  }

  private static long measureFreeBytes(File directory) {
    var _ = directory.mkdirs();
    return directory.getUsableSpace();
  }
}
