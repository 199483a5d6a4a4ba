package io.snaproll.runtime;

import java.io.InterruptedIOException;

/**
 * Ends long tasks when the node stops. A background thread may get 1% of a saturated processor, so
 * a fraction of a second of work without a check can outlast the shutdown timeout.
 */
public final class Interrupts {
  private Interrupts() {}

  /** A maintenance thread may first pause for its budget, so the caller holds no lock. */
  public static void checkNotInterrupted() throws InterruptedIOException {
    MaintenanceThread.pauseIfOverBudget();
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException(
          "thread=" + Thread.currentThread().getName() + " was interrupted");
    }
  }
}
