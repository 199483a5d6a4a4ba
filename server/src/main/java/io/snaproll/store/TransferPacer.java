package io.snaproll.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that background requests have in flight, so that they fill the link but not its
 * queue. The window halves while most live reads are delayed, and grows while few are. Without live
 * traffic there is no bound. See journal/live-traffic-first.md. Thread-safe.
 */
final class TransferPacer {
  static final long MIN_WINDOW_BYTES = 2 << 20;

  /** The cost of a request itself. */
  private static final long MIN_REQUEST_BYTES = 16 << 10;

  private static final long INITIAL_WINDOW_BYTES = 2 * MIN_WINDOW_BYTES;
  private static final long MAX_WINDOW_BYTES = 1 << 30;
  private static final int GROWTH_DIVISOR = 8;
  private static final int MAX_GROWTH_PER_SAMPLE_DIVISOR = 4;
  private static final double MAX_DELAYED_FRACTION_FOR_GROWTH = 0.2;
  private static final double MIN_DELAYED_FRACTION_FOR_DECREASE = 0.5;
  private static final long DECREASE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long RECHECK_INTERVAL_MILLIS = 100;

  /** After this time without an admission one request starts, so a hung one blocks no other. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** After this time without a transfer, the window no longer describes the link. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Each kind has its own queue and the whole window, so a small read waits for no download. */
  enum Kind {
    SMALL_READ,
    DOWNLOAD,
    UPLOAD
  }

  private static final class RequestQueue {
    final Deque<Thread> waitingThreads = new ArrayDeque<>();
    long inFlightBytes;
    long admissionNanos;
  }

  private final LongSupplier clockNanos;
  private final LiveLatency latency;
  private final Map<Kind, RequestQueue> queues =
      Maps.toMap(EnumSet.allOf(Kind.class), _ -> new RequestQueue());
  private volatile long windowBytes = INITIAL_WINDOW_BYTES;
  private volatile boolean idle = true;
  private int runningCount;
  private long sampleCount;

  /** The window grows no further until another live read has shown its effect. */
  private long growthLimitBytes;

  private long decreaseNanos;
  private long completionNanos;

  TransferPacer(LongSupplier clockNanos, LiveLatency latency) {
    this.clockNanos = clockNanos;
    this.latency = latency;
    decreaseNanos = clockNanos.getAsLong();
    completionNanos = decreaseNanos;
  }

  /** Waits until the window has room, in the order of arrival, and sends {@code request}. */
  <T extends @Nullable Object> T sendRequest(Kind kind, long sizeBytes, StoreRequest<T> request)
      throws IOException {
    RequestQueue queue = requireNonNull(queues.get(kind));
    long costBytes = Math.max(MIN_REQUEST_BYTES, sizeBytes);
    awaitAdmission(queue, costBytes);
    try {
      return request.send();
    } finally {
      finishRequest(queue, costBytes);
    }
  }

  long getWindowBytes() {
    return latency.hasLiveTraffic() ? windowBytes : Long.MAX_VALUE;
  }

  /** Returns whether a smaller window could shorten a live read. */
  boolean canYield() {
    return !idle && windowBytes > MIN_WINDOW_BYTES;
  }

  private synchronized void awaitAdmission(RequestQueue queue, long costBytes) throws IOException {
    if (idle && clockNanos.getAsLong() - completionNanos > IDLE_TIMEOUT_NANOS) {
      windowBytes = INITIAL_WINDOW_BYTES;
    }
    Thread thread = Thread.currentThread();
    queue.waitingThreads.add(thread);
    try {
      while (!thread.equals(queue.waitingThreads.peek())
          || (queue.inFlightBytes >= getWindowBytes()
              && clockNanos.getAsLong() - queue.admissionNanos < STALL_TIMEOUT_NANOS)) {
        wait(RECHECK_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      thread.interrupt();
      throw new InterruptedIOException("interrupted while waiting to start a transfer");
    } finally {
      queue.waitingThreads.remove(thread);
      notifyAll();
    }
    queue.inFlightBytes += costBytes;
    queue.admissionNanos = clockNanos.getAsLong();
    runningCount++;
    idle = false;
  }

  private synchronized void finishRequest(RequestQueue queue, long costBytes) {
    completionNanos = clockNanos.getAsLong();
    double delayedFraction = latency.getDelayedFraction();
    if (latency.getSampleCount() != sampleCount) {
      sampleCount = latency.getSampleCount();
      growthLimitBytes =
          Math.min(MAX_WINDOW_BYTES, windowBytes + windowBytes / MAX_GROWTH_PER_SAMPLE_DIVISOR);
    }
    if (!latency.hasLiveTraffic()) {
      windowBytes = INITIAL_WINDOW_BYTES;
    } else if (delayedFraction > MIN_DELAYED_FRACTION_FOR_DECREASE
        && completionNanos - decreaseNanos >= DECREASE_INTERVAL_NANOS) {
      decreaseNanos = completionNanos;
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
    } else if (delayedFraction < MAX_DELAYED_FRACTION_FOR_GROWTH
        && !queue.waitingThreads.isEmpty()) {
      windowBytes = Math.min(growthLimitBytes, windowBytes + costBytes / GROWTH_DIVISOR);
    }
    queue.inFlightBytes -= costBytes;
    idle = --runningCount == 0;
    notifyAll();
  }
}
