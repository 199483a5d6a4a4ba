package io.snaproll.query.coordinate;

import io.snaproll.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;

/** An environment whose clock and tasks advance only when the test says so. It has no timers. */
public class ManualEnvironment implements Environment {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Random random = new Random(1);
  private long nowMillis;

  public void advance(long millis) {
    nowMillis += millis;
  }

  public void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public long currentTimeMillis() {
    return nowMillis;
  }

  @Override
  public long monotonicMillis() {
    return nowMillis;
  }

  @Override
  public long nextRandomLong() {
    return random.nextLong();
  }

  @Override
  public int processorCount() {
    return 1;
  }

  @Override
  public Executor createExecutor(String name, int threadCount) {
    return tasks::add;
  }

  @Override
  public void schedule(long delayMillis, Executor executor, Runnable task) {
    throw new UnsupportedOperationException("a task was scheduled with delayMillis=" + delayMillis);
  }
}
