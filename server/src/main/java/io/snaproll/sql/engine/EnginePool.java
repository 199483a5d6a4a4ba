package io.snaproll.sql.engine;

import com.google.common.base.Suppliers;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.RequestContext;
import io.snaproll.sql.error.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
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

  /** Work that has an engine to itself. */
  public interface Task<T> {
    T run(PostgresEngine engine) throws IOException;
  }

  private record IdleEngine(PostgresEngine engine, long sinceMillis) {}

  private final Environment environment;
  private final Supplier<FairExecutor> executor;
  private final Deque<IdleEngine> idleEngines = new ConcurrentLinkedDeque<>();
  private final long memoryBytes;

  public EnginePool(Environment environment, String name, int engineCount) {
    this.environment = environment;
    memoryBytes = Math.clamp(environment.heapBytes() / 16, 128L << 20, 1L << 30);
    executor =
        Suppliers.memoize(
            () -> {
              environment.repeat(
                  IDLE_TIMEOUT_MILLIS / 4,
                  environment.createBackgroundExecutor(name + "-expiry", 1),
                  this::stopIdleEngines);
              return FairExecutor.createInBackground(environment, name, engineCount);
            });
  }

  /** The result fails as soon as {@code context} ends. */
  public <T> CompletableFuture<T> submit(RequestContext context, Task<T> task) {
    return executor.get().submit(context, () -> runTask(task));
  }

  private <T> T runTask(Task<T> task) {
    PostgresEngine engine = null;
    boolean hasFailed = false;
    try {
      IdleEngine idle = idleEngines.pollFirst();
      engine =
          idle != null
              ? idle.engine()
              : PostgresEngine.start(PostgresBinaries.findDirectory(), memoryBytes);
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
