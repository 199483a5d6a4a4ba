package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;

import io.snaproll.runtime.Environment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The threads and clocks of one run of a node. Each task is a coroutine, which is suspended in each
 * store operation and, at random, when it reads a clock or submits a task. A paused process runs
 * nothing while its clocks go on; a killed one never runs again.
 */
final class SimulatedProcess implements Environment {
  private static final int MAX_DISPATCH_DELAY_MICROS = 100;

  private record Task(String executorName, Coroutine coroutine) {}

  private final Scheduler scheduler;
  private final Scenario scenario;
  private final String name;
  private final LongSupplier clockErrorMillis;
  private final long monotonicOriginMillis;
  private final Map<String, Long> delayMicrosByExecutorName = new HashMap<>();
  private final Set<String> stalledExecutorNames = new HashSet<>();
  private Task runningTask;
  private long pauseEndMicros;
  private long jobFailureCount;
  private boolean killed;

  SimulatedProcess(
      Scheduler scheduler,
      Scenario scenario,
      String name,
      long monotonicOriginMillis,
      LongSupplier clockErrorMillis) {
    this.scheduler = scheduler;
    this.scenario = scenario;
    this.name = name;
    this.clockErrorMillis = clockErrorMillis;
    this.monotonicOriginMillis = monotonicOriginMillis;
  }

  @Override
  public long currentTimeMillis() {
    return scenario.startTimeMillis()
        + scheduler.getNowMicros() / MILLISECOND
        + clockErrorMillis.getAsLong();
  }

  @Override
  public long monotonicMillis() {
    preemptIfDue();
    return monotonicOriginMillis + scheduler.getNowMicros() / MILLISECOND;
  }

  @Override
  public long nextRandomLong() {
    return scheduler.random().nextLong();
  }

  @Override
  public int processorCount() {
    return scenario.processorCount();
  }

  @Override
  public Executor createExecutor(String executorName, int threadCount) {
    return new ThreadPool(executorName, threadCount);
  }

  @Override
  public void schedule(long delayMillis, Executor executor, Runnable task) {
    scheduleUnlessStopped(delayMillis * MILLISECOND, () -> executor.execute(task));
  }

  @Override
  public void recordJobFailure() {
    jobFailureCount++;
  }

  @Override
  public long getJobFailureCount() {
    return jobFailureCount;
  }

  String getName() {
    return name;
  }

  /** Suspends the calling task, which belongs to this process. */
  void sleep(long durationMicros) {
    Task task = runningTask;
    scheduleUnlessStopped(durationMicros, () -> run(task));
    Coroutine.suspend();
  }

  void pause(long durationMicros) {
    scheduler.trace("%s pauses for %d ms", name, durationMicros / MILLISECOND);
    pauseEndMicros = Math.max(pauseEndMicros, scheduler.getNowMicros() + durationMicros);
  }

  /** Suspends the executor's tasks whenever they read a clock or submit a task. */
  void slowDownExecutor(String executorName, long delayMicros) {
    delayMicrosByExecutorName.put(executorName, delayMicros);
  }

  /** Starts no further task of the executor. */
  void stallExecutor(String executorName) {
    stalledExecutorNames.add(executorName);
  }

  void kill() {
    killed = true;
  }

  private void preemptIfDue() {
    if (runningTask == null) {
      return;
    }
    Long delayMicros = delayMicrosByExecutorName.get(runningTask.executorName());
    if (delayMicros != null && !Coroutine.mayHoldLock()) {
      sleep(delayMicros);
    } else if (scheduler.drawChance(scenario.getFaultRate(scenario.preemptionRate(), scheduler))
        && !Coroutine.mayHoldLock()) {
      scheduler.count(Coverage.PREEMPTION);
      sleep(scheduler.drawDuration(100, 3 * SECOND));
    }
  }

  private void scheduleUnlessStopped(long delayMicros, Runnable action) {
    scheduler.schedule(
        delayMicros,
        () -> {
          if (killed) {
            return;
          }
          long remainingPauseMicros = pauseEndMicros - scheduler.getNowMicros();
          if (remainingPauseMicros > 0) {
            scheduleUnlessStopped(remainingPauseMicros + drawDispatchDelay(), action);
          } else {
            action.run();
          }
        });
  }

  private long drawDispatchDelay() {
    return scheduler.random().nextInt(1, MAX_DISPATCH_DELAY_MICROS);
  }

  private void run(Task task) {
    runningTask = task;
    scheduler.overlaps.recordTask(task.executorName());
    task.coroutine().resume();
    runningTask = null;
  }

  private final class ThreadPool implements Executor {
    private final String executorName;
    private final Queue<Runnable> queuedTasks = new ArrayDeque<>();
    private int idleThreadCount;

    ThreadPool(String executorName, int threadCount) {
      this.executorName = executorName;
      idleThreadCount = threadCount;
    }

    @Override
    public void execute(Runnable task) {
      if (runningTask != null) {
        scheduler.overlaps.recordSubmission(runningTask.executorName(), executorName);
      }
      queuedTasks.add(task);
      startNextTask();
      preemptIfDue();
    }

    private void startNextTask() {
      if (idleThreadCount > 0
          && !queuedTasks.isEmpty()
          && !stalledExecutorNames.contains(executorName)) {
        idleThreadCount--;
        Runnable task = queuedTasks.remove();
        scheduleUnlessStopped(
            drawDispatchDelay(),
            () -> run(new Task(executorName, new Coroutine(() -> runTask(task)))));
      }
    }

    private void runTask(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        scheduler.fail("a task on executor %s of %s threw %s".formatted(executorName, name, e), e);
      }
      idleThreadCount++;
      startNextTask();
    }
  }
}
