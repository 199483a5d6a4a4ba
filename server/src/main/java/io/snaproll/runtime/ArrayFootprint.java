package io.snaproll.runtime;

/**
 * The heap that an array takes. ZGC gives a large array pages of 2 MiB to itself, and in a small
 * heap that starts at 512 KiB, so the array takes up to four times its size.
 */
public final class ArrayFootprint {
  private static final long GRANULE_BYTES = 2 << 20;
  private static final long HEADER_BYTES = 16;

  /** An eighth of a medium page, which is a power of two up to 1/32 of the heap and 32 MiB. */
  private static final long MAX_SHARED_OBJECT_BYTES =
      Long.highestOneBit(Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32)) / 8;

  private ArrayFootprint() {}

  public static long estimateBytes(int length, int elementBytes) {
    long sizeBytes = (long) length * elementBytes;
    return sizeBytes + HEADER_BYTES <= MAX_SHARED_OBJECT_BYTES
        ? sizeBytes
        : Math.ceilDiv(sizeBytes + HEADER_BYTES, GRANULE_BYTES) * GRANULE_BYTES;
  }
}
