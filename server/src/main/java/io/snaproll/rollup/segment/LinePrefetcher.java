package io.snaproll.rollup.segment;

/**
 * Loads lines of segments into the CPU caches, for the checked reads that follow. Its loop is short
 * and does not depend on what it loads, so the cache misses of all layers and pages overlap. One
 * thread owns it.
 */
public final class LinePrefetcher {
  private static final int CAPACITY = 32;

  /** The processor follows a longer sequential read by itself. */
  private static final int MAX_RANGE_LINE_COUNT = 8;

  private final SegmentFile[] files = new SegmentFile[CAPACITY];
  private final long[] lines = new long[CAPACITY];
  private int size;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  /** Adds the bytes from {@code start} up to {@code end}, of which there is at least one. */
  void addRange(SegmentFile file, long start, long end) {
    long firstLine = start / Lines.CONTENT_BYTES;
    long lastLine = Math.min((end - 1) / Lines.CONTENT_BYTES, firstLine + MAX_RANGE_LINE_COUNT - 1);
    file.checkResident(firstLine, lastLine);
    for (long line = firstLine; line <= lastLine; line++) {
      if (size == CAPACITY) {
        loadLines();
      }
      files[size] = file;
      lines[size++] = line;
    }
  }

  /** Ignores a line that the kernel cannot supply, which its checked read reports. */
  public void loadLines() {
    int count = size;
    size = 0;
    try {
      long bits = 0;
      for (int i = 0; i < count; i++) {
        bits |= files[i].getWord(lines[i], 0);
      }
      prefetchedBits = bits;
      // Compiled code throws for a fault only at a later safepoint, as a native call has one.
      var _ = count > 0 && Thread.holdsLock(LinePrefetcher.class);
    } catch (InternalError e) {
      for (int i = 0; i < count; i++) {
        files[i].forgetExtents();
      }
    }
  }
}
