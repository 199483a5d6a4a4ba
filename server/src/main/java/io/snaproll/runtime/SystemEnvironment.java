package io.snaproll.runtime;

import io.snaproll.runtime.MaintenanceBudget.Policy;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The real clocks and daemon threads of a process. */
public final class SystemEnvironment implements Environment, AutoCloseable {
  private final MonotonicClock clock = new MonotonicClock();
  private final SecureRandom random = new SecureRandom();
  private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
  private final Consumer<Throwable> failureHandler;
  private final ScheduledExecutorService timer;
  private final MaintenanceBudget scanBudget =
      MaintenanceThread.createProcessBudget(
          Policy.createForScans(processorCount()), processorCount(), () -> 0);

  /** Maintenance precedes scans, so their time does not reduce its budget. */
  private final MaintenanceBudget maintenanceBudget =
      MaintenanceThread.createProcessBudget(
          Policy.MAINTENANCE, processorCount(), scanBudget::getChargedNanos);

  private final @Nullable Path temporaryDirectory;
  private final LongAdder jobFailureCount = new LongAdder();
  private volatile boolean closed;

  /** Creates an environment that passes any exception of a task to {@code failureHandler}. */
  public SystemEnvironment(Consumer<Throwable> failureHandler) {
    this(failureHandler, null);
  }

  public SystemEnvironment(Consumer<Throwable> failureHandler, @Nullable Path temporaryDirectory) {
    this.temporaryDirectory = temporaryDirectory;
    this.failureHandler = failureHandler;
    timer = Executors.newSingleThreadScheduledExecutor(createThreadFactory("timer"));
    executors.add(timer);
  }

  @Override
  public void recordJobFailure() {
    jobFailureCount.increment();
  }

  @Override
  public long getJobFailureCount() {
    return jobFailureCount.sum();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long monotonicMillis() {
    return clock.getMillis();
  }

  @Override
  public long threadCpuMillis() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }

  @Override
  public Path temporaryDirectory() {
    return temporaryDirectory == null ? Environment.super.temporaryDirectory() : temporaryDirectory;
  }

  @Override
  public long nextRandomLong() {
    return random.nextLong();
  }

  @Override
  public int processorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public Executor createExecutor(String name, int threadCount) {
    ThreadPoolExecutor pool = createPool(threadCount, createThreadFactory(name));
    // A thread started on demand would inherit its submitter's priority.
    pool.prestartAllCoreThreads();
    return registerPool(pool);
  }

  @Override
  public Executor createBackgroundExecutor(String name, int threadCount) {
    ThreadFactory factory = createThreadFactory(name);
    return registerPool(
        createPool(
            threadCount,
            worker ->
                factory.newThread(
                    () -> {
                      ThreadPriority.lowerCurrentThread();
                      worker.run();
                    })));
  }

  @Override
  public Executor createMaintenanceExecutor(String name, int threadCount) {
    return createPacedExecutor(name, threadCount, maintenanceBudget);
  }

  @Override
  public Executor createScanExecutor(String name, int threadCount) {
    Executor executor = createPacedExecutor(name, threadCount, scanBudget);
    // A task may be too short to check its context, as are the chunks of a response.
    return task ->
        executor.execute(
            () -> {
              MaintenanceThread.pauseIfOverBudget();
              task.run();
            });
  }

  @Override
  public double getScanCoreCount() {
    return scanBudget.getCoreCount();
  }

  @Override
  public void chargeScanCpuTime(long cpuMillis) {
    scanBudget.chargeCpuTime(TimeUnit.MILLISECONDS.toNanos(cpuMillis));
  }

  private Executor createPacedExecutor(String name, int threadCount, MaintenanceBudget budget) {
    Executor executor = createBackgroundExecutor(name, threadCount);
    return task ->
        executor.execute(
            () -> {
              MaintenanceThread.attachBudget(budget);
              task.run();
            });
  }

  @Override
  public void schedule(long delayMillis, Executor executor, Runnable task) {
    submitUnlessClosed(
        () -> {
          var _ = timer.schedule(() -> executor.execute(task), delayMillis, TimeUnit.MILLISECONDS);
        });
  }

  /** Discards queued tasks and waits for the running ones. */
  @Override
  public void close() {
    closed = true;
    executors.forEach(ExecutorService::shutdownNow);
    executors.forEach(ExecutorService::close);
  }

  private static ThreadPoolExecutor createPool(int threadCount, ThreadFactory factory) {
    return new ThreadPoolExecutor(
        threadCount, threadCount, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
  }

  private Executor registerPool(ThreadPoolExecutor pool) {
    executors.add(pool);
    return task -> submitUnlessClosed(() -> pool.execute(task));
  }

  private void submitUnlessClosed(Runnable submission) {
    try {
      submission.run();
    } catch (RejectedExecutionException e) {
      if (!closed) {
        throw e;
      }
    }
  }

  private ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform()
        .name(name + "-", 0)
        .daemon()
        .uncaughtExceptionHandler(
            (_, failure) -> {
              if (!closed) {
                failureHandler.accept(failure);
              }
            })
        .factory();
  }
}
