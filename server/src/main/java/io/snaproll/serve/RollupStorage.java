package io.snaproll.serve;

import java.nio.file.Path;

/**
 * Where a node keeps its rollups.
 *
 * @param directory the local cache of segments
 * @param maxHeapBytes the heap beyond which cells are evicted to segments
 */
public record RollupStorage(Path directory, long maxHeapBytes) {
  private static final int HEAP_SHARE_DIVISOR = 3;

  public static RollupStorage create(Path dataDirectory, long heapBytes) {
    return new RollupStorage(dataDirectory.resolve("rollups"), heapBytes / HEAP_SHARE_DIVISOR);
  }
}
