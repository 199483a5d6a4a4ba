package io.snaproll.sql.engine;

import com.google.common.base.Suppliers;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.RequestContext;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides some engines fairly among the owners of requests. An engine starts when a statement finds
 * none idle, and stops after an hour without one, so a node that serves only tiles has none.
 * Thread-safe.
 */
public final class EnginePool {
  private static final Logger LOG = LoggerFactory.getLogger(EnginePool.class);
  private static final long IDLE_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();
  private static final long TIMER_CHECK_INTERVAL_MILLIS = 100;

  /** Work that has an engine to itself. */
  public interface Task<T> {
    T run(PostgresEngine engine) throws IOException;
  }

  private record IdleEngine(PostgresEngine engine, long sinceMillis) {}

  private final Environment environment;
  private final Supplier<FairExecutor> executor;
  private final Deque<IdleEngine> idleEngines = new ConcurrentLinkedDeque<>();
  private final Map<RequestContext, StatementTimer> timersByWait = new ConcurrentHashMap<>();
  private final long memoryBytes;

  public EnginePool(Environment environment, String name, int engineCount) {
    this.environment = environment;
    memoryBytes = Math.clamp(environment.heapBytes() / 16, 128L << 20, 1L << 30);
    executor =
        Suppliers.memoize(
            () -> {
              Executor expiry = environment.createExecutor(name + "-expiry", 1);
              environment.repeat(IDLE_TIMEOUT_MILLIS / 4, expiry, this::stopIdleEngines);
              environment.repeat(TIMER_CHECK_INTERVAL_MILLIS, expiry, this::endOverdueWaits);
              return FairExecutor.createInBackground(environment, name, engineCount);
            });
  }

  /** The result fails as soon as {@code context} ends, or {@code timer} passes its limit. */
  public <T> CompletableFuture<T> submit(
      RequestContext context, StatementTimer timer, Task<T> task) {
    RequestContext wait = context.createChild();
    timersByWait.put(wait, timer);
    return executor
        .get()
        .submit(wait, () -> runTask(timer, task))
        .whenComplete(
            (_, _) -> {
              timersByWait.remove(wait);
              wait.close();
            });
  }

  /** A task that is queued, or blocked by its engine, cannot check its own time. */
  private void endOverdueWaits() {
    timersByWait.forEach(
        (wait, timer) -> {
          try {
            timer.checkLimit();
          } catch (SqlException e) {
            wait.cancel(e);
          }
        });
  }

  private PostgresEngine startEngine(StatementTimer timer)
      throws IOException, InterruptedException {
    timer.setStartingEngine(true);
    try {
      return PostgresEngine.start(PostgresBinaries.findDirectory(), memoryBytes);
    } finally {
      timer.setStartingEngine(false);
    }
  }

  private <T> T runTask(StatementTimer timer, Task<T> task) {
    PostgresEngine engine = null;
    boolean hasFailed = false;
    try {
      IdleEngine idle = idleEngines.pollFirst();
      engine = idle != null ? idle.engine() : startEngine(timer);
      return task.run(engine);
    } catch (IOException e) {
      hasFailed = true;
      LOG.warn("A SQL engine has failed", e);
      throw SqlState.UNAVAILABLE.createError(
          "the SQL engine has failed; send the statement again, or see the node's log");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw SqlState.UNAVAILABLE.createError("the node is stopping");
    } finally {
      if (engine != null && !hasFailed && engine.tryReset()) {
        idleEngines.addFirst(new IdleEngine(engine, environment.monotonicMillis()));
      } else if (engine != null) {
        engine.stop();
      }
    }
  }

  private void stopIdleEngines() {
    for (IdleEngine idle : List.copyOf(idleEngines)) {
      if (environment.monotonicMillis() - idle.sinceMillis() > IDLE_TIMEOUT_MILLIS
          && idleEngines.remove(idle)) {
        idle.engine().stop();
      }
    }
  }
}
