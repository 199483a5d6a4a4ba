package io.snaproll.runtime;

import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * The clocks, randomness and threads of one node. Protocol code takes them from here and nowhere
 * else, so the same code runs under a deterministic simulation.
 *
 * <p>A task may block on the object store or the local disk, but never on another task, and it
 * holds no lock while it blocks. An exception that escapes a task stops the node.
 */
public interface Environment {
  /** Returns wall-clock time, which may jump in either direction. */
  long currentTimeMillis();

  /** Returns a monotonic time that counts suspensions, comparable only within this process. */
  long monotonicMillis();

  /** Returns the processor time that the calling thread has used. */
  default long threadCpuMillis() {
    return monotonicMillis();
  }

  /** Returns a local directory for files that do not outlive the process. */
  default Path temporaryDirectory() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Counts a failure of work that will be repeated, and that no client is told of. */
  default void recordJobFailure() {}

  default long getJobFailureCount() {
    return 0;
  }

  long nextRandomLong();

  /** Returns the number of processors that CPU-bound work may use. */
  int processorCount();

  /** Returns the size of the heap that the node's {@link MemoryAccount} divides. */
  default long heapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** Creates an executor that runs at most {@code threadCount} tasks at once, in FIFO order. */
  Executor createExecutor(String name, int threadCount);

  /** Creates an executor whose tasks yield the processors to queries and commits. */
  default Executor createBackgroundExecutor(String name, int threadCount) {
    return createExecutor(name, threadCount);
  }

  /**
   * Creates a background executor for periodic work that no request waits for. On a busy node, its
   * tasks pause in {@link Interrupts#checkNotInterrupted}.
   */
  default Executor createMaintenanceExecutor(String name, int threadCount) {
    return createBackgroundExecutor(name, threadCount);
  }

  /**
   * Creates a background executor whose tasks pause in {@link RequestContext#checkActive} on a busy
   * node.
   */
  default Executor createScanExecutor(String name, int threadCount) {
    return createBackgroundExecutor(name, threadCount);
  }

  /** Returns the processors, possibly a fraction of one, that all scans together may use now. */
  default double getScanCoreCount() {
    return Double.POSITIVE_INFINITY;
  }

  /** Charges the scans' budget for processor time on a thread that does not pause for it. */
  default void chargeScanCpuTime(long cpuMillis) {}

  /** Submits {@code task} to {@code executor} after {@code delayMillis}. */
  void schedule(long delayMillis, Executor executor, Runnable task);

  /** Runs {@code task} now, and again {@code delayMillis} after each run has ended. */
  default void repeat(long delayMillis, Executor executor, Runnable task) {
    executor.execute(
        new Runnable() {
          @Override
          public void run() {
            task.run();
            schedule(delayMillis, executor, this);
          }
        });
  }
}
