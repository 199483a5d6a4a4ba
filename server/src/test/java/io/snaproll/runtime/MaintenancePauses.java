package io.snaproll.runtime;

/** Lets a test run code wherever a maintenance thread may pause. */
public final class MaintenancePauses {
  private MaintenancePauses() {}

  /** Makes the current thread a maintenance thread, for the rest of its life. */
  public static void attachListener(Runnable listener) {
    MaintenanceThread.attachBudget(
        new MaintenanceBudget(
            MaintenanceBudget.Policy.MAINTENANCE,
            Integer.MAX_VALUE,
            () -> {
              listener.run();
              return System.nanoTime();
            },
            () -> 0));
  }
}
