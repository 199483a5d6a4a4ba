package io.snaproll.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A monotonic clock that also counts the suspensions of the machine, which {@link System#nanoTime}
 * omits. So a suspension is like a pause of the process. The suspended time is read once in each
 * millisecond, because the kernel runs for longer than that around a suspension. Thread-safe.
 */
final class MonotonicClock {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int CLOCK_MONOTONIC = 1;
  private static final int CLOCK_BOOTTIME = 7;
  private static final @Nullable MethodHandle CLOCK_GETTIME = linkClockFunction();

  private final LongSupplier runningNanos;
  private final LongSupplier suspendedNanos;
  private final long startNanos;
  private final long initialSuspendedNanos;
  private final AtomicLong suspendedMillis = new AtomicLong();
  private volatile long lastReadMillis = -1;

  MonotonicClock() {
    this(System::nanoTime, MonotonicClock::readSuspendedNanos);
  }

  /** {@code suspendedNanos} may return too little, but never too much. */
  MonotonicClock(LongSupplier runningNanos, LongSupplier suspendedNanos) {
    this.runningNanos = runningNanos;
    this.suspendedNanos = suspendedNanos;
    initialSuspendedNanos = suspendedNanos.getAsLong();
    startNanos = runningNanos.getAsLong();
  }

  /** Returns the time since the creation of this clock. */
  long getMillis() {
    long runningMillis = (runningNanos.getAsLong() - startNanos) / NANOS_PER_MILLI;
    if (runningMillis > lastReadMillis) {
      long millis = (suspendedNanos.getAsLong() - initialSuspendedNanos) / NANOS_PER_MILLI;
      suspendedMillis.accumulateAndGet(millis, Math::max);
      lastReadMillis = runningMillis;
    }
    return runningMillis + suspendedMillis.get();
  }

  /** Returns the time for which Linux was suspended since its boot, and 0 on other systems. */
  static long readSuspendedNanos() {
    // A preemption between the two reads lowers the result.
    return CLOCK_GETTIME == null
        ? 0
        : readClockNanos(CLOCK_GETTIME, CLOCK_BOOTTIME)
            - readClockNanos(CLOCK_GETTIME, CLOCK_MONOTONIC);
  }

  private static long readClockNanos(MethodHandle function, int clockId) {
    long[] secondsAndNanos = new long[2];
    try {
      // It fails only for an unknown clock, and Linux has had both since 2.6.39.
      var _ = (int) function.invokeExact(clockId, MemorySegment.ofArray(secondsAndNanos));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    return secondsAndNanos[0] * 1_000 * NANOS_PER_MILLI + secondsAndNanos[1];
  }

  private static @Nullable MethodHandle linkClockFunction() {
    if (!ThreadPriority.IS_LINUX) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
        Linker.Option.critical(true));
  }
}
