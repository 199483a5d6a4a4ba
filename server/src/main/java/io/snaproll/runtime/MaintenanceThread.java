package io.snaproll.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** The state of a thread that a {@link MaintenanceBudget} paces. Only that thread uses it. */
final class MaintenanceThread {
  /** Reading a thread's processor time is a system call, and each pause a context switch. */
  private static final long MIN_CHARGE_INTERVAL_NANOS = 2_000_000;

  private static final ThreadLocal<MaintenanceThread> CURRENT = new ThreadLocal<>();

  private final MaintenanceBudget budget;
  private long chargeNanos = System.nanoTime();
  private long chargedCpuNanos;

  private MaintenanceThread(MaintenanceBudget budget) {
    this.budget = budget;
  }

  /** The processor time that {@code ignoredCpuNanos} counts is regarded as idle. */
  static MaintenanceBudget createProcessBudget(
      MaintenanceBudget.Policy policy, int processorCount, LongSupplier ignoredCpuNanos) {
    return new MaintenanceBudget(
        policy,
        processorCount,
        System::nanoTime,
        () ->
            ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                    .getProcessCpuTime()
                - ignoredCpuNanos.getAsLong());
  }

  static void attachBudget(MaintenanceBudget budget) {
    if (CURRENT.get() == null) {
      CURRENT.set(new MaintenanceThread(budget));
    }
  }

  /** Does nothing on other threads. An interrupt ends the pause. */
  static void pauseIfOverBudget() {
    MaintenanceThread thread = CURRENT.get();
    if (thread != null && System.nanoTime() - thread.chargeNanos >= MIN_CHARGE_INTERVAL_NANOS) {
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      LockSupport.parkNanos(thread.budget.chargeCpuTime(cpuNanos - thread.chargedCpuNanos));
      thread.chargedCpuNanos = cpuNanos;
      thread.chargeNanos = System.nanoTime();
    }
  }
}
