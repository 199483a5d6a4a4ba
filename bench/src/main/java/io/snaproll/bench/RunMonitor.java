package io.snaproll.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries the first failure of any background thread to the main thread. Every wait goes through
 * this class, so a wrong answer or a dead node ends the run at once. Thread-safe.
 */
final class RunMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Work for a background thread. */
  interface Task {
    void run() throws InterruptedException;
  }

  private final AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();

  void reportFailure(String message) {
    reportFailure(new RunFailedException(message));
  }

  void reportFailure(RuntimeException failure) {
    firstFailure.compareAndSet(null, failure);
  }

  void throwIfFailed() {
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  /** Wraps {@code task} so that an exception fails the run and an interrupt only ends the task. */
  Runnable supervise(Task task) {
    return () -> {
      try {
        task.run();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (RuntimeException e) {
        reportFailure(e);
      }
    };
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      boolean isMet = condition.getAsBoolean();
      throwIfFailed();
      if (isMet || System.nanoTime() - startNanos >= timeout.toNanos()) {
        return isMet;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  void requireWithin(Duration timeout, String expectation, BooleanSupplier condition)
      throws InterruptedException {
    if (!waitUntil(condition, timeout)) {
      throw new RunFailedException(
          "timed out after %d s waiting until %s".formatted(timeout.toSeconds(), expectation));
    }
  }

  void sleepUntil(Instant time) throws InterruptedException {
    sleep(Duration.between(Instant.now(), time));
  }

  void sleep(Duration duration) throws InterruptedException {
    waitUntil(() -> false, duration);
  }
}
