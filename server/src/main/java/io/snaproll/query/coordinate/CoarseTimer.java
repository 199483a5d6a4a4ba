package io.snaproll.query.coordinate;

import io.snaproll.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Runs short tasks up to 4 ms late, with one wake-up for all that are due together. Nearly every
 * hedge timer finds its read finished, and a wake-up costs more than a tile. Thread-safe.
 */
final class CoarseTimer {
  private static final long TICK_MILLIS = 5;

  private final Environment environment;
  private final Executor executor;
  private final Map<Long, List<Runnable>> tasksByTick = new HashMap<>();

  CoarseTimer(Environment environment) {
    this.environment = environment;
    executor = environment.createExecutor("read-timer", 1);
  }

  synchronized void schedule(long delayMillis, Runnable task) {
    long nowMillis = environment.monotonicMillis();
    long tick = Math.ceilDiv(nowMillis + delayMillis, TICK_MILLIS);
    List<Runnable> tasks = tasksByTick.computeIfAbsent(tick, _ -> new ArrayList<>());
    tasks.add(task);
    if (tasks.size() == 1) {
      environment.schedule(tick * TICK_MILLIS - nowMillis, executor, () -> runTasks(tick, tasks));
    }
  }

  private void runTasks(long tick, List<Runnable> tasks) {
    synchronized (this) {
      tasksByTick.remove(tick);
    }
    tasks.forEach(Runnable::run);
  }
}
