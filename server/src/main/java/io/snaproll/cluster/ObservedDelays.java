package io.snaproll.cluster;

import java.util.function.LongSupplier;

/**
 * The longest delays that this process has recently had itself. A successor that has the leader's
 * delays would lead no better, so the {@link FailoverMonitor} extends its timeouts by them. A node
 * without such delays extends nothing. See journal/leadership-under-overload.md. Thread-safe.
 */
final class ObservedDelays {
  /** A delay counts for one to two windows. */
  private static final long WINDOW_MILLIS = 10_000;

  private static final int EXTENSION_FACTOR = 4;

  /** A silent leader may have ended, so its timeout grows least. */
  private static final long MAX_STALL_EXTENSION_MILLIS = 4_000;

  private static final long MAX_EXTENSION_MILLIS = 20_000;

  private static final class WindowedMaximum {
    private long windowIndex = Long.MIN_VALUE;
    private long currentMillis;
    private long previousMillis;

    /** Adds {@code delayMillis}, and returns the maximum of this window and the previous one. */
    long update(long delayMillis, long nowMillis) {
      long index = Math.floorDiv(nowMillis, WINDOW_MILLIS);
      if (index > windowIndex) {
        previousMillis = index == windowIndex + 1 ? currentMillis : 0;
        currentMillis = 0;
        windowIndex = index;
      }
      currentMillis = Math.max(currentMillis, delayMillis);
      return Math.max(currentMillis, previousMillis);
    }
  }

  private final LongSupplier clockMillis;
  private final WindowedMaximum stalls = new WindowedMaximum();
  private final WindowedMaximum delays = new WindowedMaximum();

  ObservedDelays(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /** Records for how long this process did not run a task that was due. */
  void recordStall(long delayMillis) {
    update(stalls, delayMillis);
    update(delays, delayMillis);
  }

  /** Records the time until a small request to the store or to a follower succeeded. */
  void recordRoundTrip(long delayMillis) {
    update(delays, delayMillis);
  }

  /** Returns the extension for a peer that is silent, which only a stall can explain. */
  long getStallExtensionMillis() {
    return toExtensionMillis(update(stalls, 0), MAX_STALL_EXTENSION_MILLIS);
  }

  /** Returns the extension for a peer that answers, but late or without access to the lake. */
  long getExtensionMillis() {
    return toExtensionMillis(update(delays, 0), MAX_EXTENSION_MILLIS);
  }

  private long update(WindowedMaximum maximum, long delayMillis) {
    long nowMillis = clockMillis.getAsLong();
    synchronized (this) {
      return maximum.update(delayMillis, nowMillis);
    }
  }

  private static long toExtensionMillis(long delayMillis, long maxMillis) {
    return Math.clamp(
        EXTENSION_FACTOR * (delayMillis - Peers.RESPONSE_TIMEOUT_MILLIS), 0, maxMillis);
  }
}
