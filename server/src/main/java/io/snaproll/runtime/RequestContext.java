package io.snaproll.runtime;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner, memory, deadline and cancellation of one request, or of a step of it. Closing a
 * context stops the work under it and under its children, and releases their memory. The first 16
 * KiB are not charged, so a small request never takes the account's lock. Thread-safe.
 */
public final class RequestContext implements WorkLimits, AutoCloseable {
  private static final long RESERVATION_UNIT_BYTES = 16 * 1024;
  private static final int CALLS_PER_PERIODIC_CHECK = 16;

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace.
  private static final RequestException CLOSED =
      RequestException.unavailable("the request was cancelled");

  private final Environment environment;
  private final MemoryPool pool;
  private final String owner;
  private final @Nullable RequestContext parent;

  /** Shared by all contexts of the request, and the lock of their mutable fields. */
  private final MemoryAccount.Reservation reservation;

  private final List<Consumer<RuntimeException>> cancelListeners = new ArrayList<>(0);
  private final Consumer<RuntimeException> parentListener = this::cancel;
  private long sizeBytes;
  private volatile long deadlineMillis = Long.MAX_VALUE;
  private volatile Runnable deadlineHandler = () -> {};
  private volatile @Nullable RuntimeException cancelCause;

  /** A race between threads only moves a check. */
  private int periodicCallCount;

  /** Requests with equal {@code owner}s divide one share of the memory and the threads. */
  public RequestContext(
      Environment environment, MemoryAccount account, MemoryPool pool, String owner) {
    this(environment, account.openReservation(pool, owner), pool, owner, null);
  }

  private RequestContext(
      Environment environment,
      MemoryAccount.Reservation reservation,
      MemoryPool pool,
      String owner,
      @Nullable RequestContext parent) {
    this.environment = environment;
    this.reservation = reservation;
    this.pool = pool;
    this.owner = owner;
    this.parent = parent;
  }

  /**
   * Returns the context of a step, which can end before this one and ends with it at the latest.
   */
  public RequestContext createChild() {
    RequestContext child = new RequestContext(environment, reservation, pool, owner, this);
    addCancelListener(child.parentListener);
    return child;
  }

  public String getOwner() {
    return owner;
  }

  public MemoryPool getPool() {
    return pool;
  }

  /** After {@code timeoutMillis}, {@link #checkActive} calls {@code handler}, which may throw. */
  public void setTimeout(long timeoutMillis, Runnable handler) {
    deadlineHandler = handler;
    deadlineMillis = environment.monotonicMillis() + timeoutMillis;
  }

  public void clearTimeout() {
    deadlineMillis = Long.MAX_VALUE;
  }

  @Override
  public void checkActive() {
    checkNotCancelled();
    if (parent != null) {
      parent.checkActive();
    } else {
      MaintenanceThread.pauseIfOverBudget();
    }
    if (deadlineMillis != Long.MAX_VALUE && environment.monotonicMillis() > deadlineMillis) {
      deadlineHandler.run();
    }
  }

  @Override
  public void checkActivePeriodically() {
    if (++periodicCallCount % CALLS_PER_PERIODIC_CHECK == 0) {
      checkActive();
    }
  }

  @Override
  public void reserve(long byteCount) {
    synchronized (reservation) {
      checkNotCancelled();
      addBytes(byteCount);
    }
  }

  @Override
  public void release(long byteCount) {
    synchronized (reservation) {
      addBytes(-Math.min(byteCount, sizeBytes));
    }
  }

  @Override
  public long getMaxBytes() {
    return reservation.getMaxSizeBytes();
  }

  /**
   * {@code listener} gets the cause in the thread that ends the context, or now if it has ended.
   */
  public void addCancelListener(Consumer<RuntimeException> listener) {
    synchronized (reservation) {
      if (cancelCause == null) {
        cancelListeners.add(listener);
        return;
      }
    }
    listener.accept(requireNonNull(cancelCause));
  }

  public void removeCancelListener(Consumer<RuntimeException> listener) {
    synchronized (reservation) {
      cancelListeners.remove(listener);
    }
  }

  /** Ends the context, unless it has ended; work under it then fails with {@code cause}. */
  public void cancel(RuntimeException cause) {
    List<Consumer<RuntimeException>> listeners;
    synchronized (reservation) {
      if (cancelCause != null) {
        return;
      }
      addBytes(-sizeBytes);
      cancelCause = cause;
      listeners = List.copyOf(cancelListeners);
      cancelListeners.clear();
    }
    if (parent != null) {
      parent.removeCancelListener(parentListener);
    }
    listeners.forEach(listener -> listener.accept(cause));
  }

  /** Returns whether {@code refusal} says only that its context was closed. */
  public static boolean isCancellation(RequestException refusal) {
    return CLOSED.equals(refusal);
  }

  @Override
  public void close() {
    cancel(CLOSED);
  }

  private void checkNotCancelled() {
    RuntimeException cause = cancelCause;
    if (cause != null) {
      throw cause;
    }
  }

  /** A context that has ended has already released the bytes of its children. */
  private void addBytes(long byteCount) {
    if (cancelCause != null) {
      return;
    }
    long unitCount =
        (sizeBytes + byteCount) / RESERVATION_UNIT_BYTES - sizeBytes / RESERVATION_UNIT_BYTES;
    if (parent != null) {
      parent.addBytes(byteCount);
    } else if (unitCount > 0) {
      reservation.reserve(unitCount * RESERVATION_UNIT_BYTES);
    } else if (unitCount < 0) {
      reservation.release(-unitCount * RESERVATION_UNIT_BYTES);
    }
    sizeBytes += byteCount;
  }
}
