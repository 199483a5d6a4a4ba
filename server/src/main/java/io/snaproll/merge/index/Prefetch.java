package io.snaproll.merge.index;

/**
 * Java has no prefetch instruction. Instead a short loop loads one word from each address that the
 * next loop needs, so that the cache misses overlap, and passes their combination to this class.
 */
public final class Prefetch {
  private static final long UNLIKELY_BITS = 0x5DEECE66DL;

  private Prefetch() {}

  /** Keeps the compiler from removing the loads that produced {@code bits}. */
  public static void consume(long bits) {
    if (bits == UNLIKELY_BITS) {
      Thread.onSpinWait();
    }
  }
}
