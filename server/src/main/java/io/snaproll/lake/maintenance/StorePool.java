package io.snaproll.lake.maintenance;

import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs many store operations in parallel, to hide the store's latency. A call queues at most one
 * task for each thread, so concurrent calls take turns. Any thread may call.
 */
final class StorePool {
  private static final int THREAD_COUNT = 16;

  interface Operation<T> {
    void apply(T item) throws IOException;
  }

  private final Executor executor;

  StorePool(Environment environment, String name) {
    executor = environment.createMaintenanceExecutor(name, THREAD_COUNT);
  }

  /** Completes when no operation is running. A worker stops at its first failure. */
  <T> CompletableFuture<Void> forEach(List<T> items, Operation<T> operation) {
    AtomicInteger nextIndex = new AtomicInteger();
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    for (int i = 0; i < Math.min(THREAD_COUNT, items.size()); i++) {
      CompletableFuture<Void> worker = new CompletableFuture<>();
      workers.add(worker);
      executor.execute(() -> runNext(items, operation, nextIndex, worker));
    }
    return CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new));
  }

  private <T> void runNext(
      List<T> items,
      Operation<T> operation,
      AtomicInteger nextIndex,
      CompletableFuture<Void> worker) {
    int index = nextIndex.getAndIncrement();
    if (index >= items.size()) {
      worker.complete(null);
      return;
    }
    try {
      operation.apply(items.get(index));
      executor.execute(() -> runNext(items, operation, nextIndex, worker));
    } catch (IOException e) {
      worker.completeExceptionally(e);
    }
  }
}
