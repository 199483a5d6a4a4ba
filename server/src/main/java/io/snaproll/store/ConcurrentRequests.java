package io.snaproll.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs a bounded number of blocking requests at a time, and stops at the first failure. The threads
 * are real ones, so protocol code, which also runs under simulation, must not use it. One thread
 * submits.
 */
public final class ConcurrentRequests<T> implements AutoCloseable {
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("transfer-", 0).daemon().factory());
  private final CompletionService<T> completions = new ExecutorCompletionService<>(executor);
  private final List<Future<T>> results = new ArrayList<>();
  private final int maxRunningCount;
  private int runningCount;

  public ConcurrentRequests(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  /** Blocks while the limit is reached, and throws the failure of an earlier request. */
  public void submit(Callable<T> request) throws IOException {
    awaitRunningCount(maxRunningCount - 1);
    results.add(completions.submit(request));
    runningCount++;
  }

  /** Returns the results in the order of submission. */
  public List<T> awaitResults() throws IOException {
    awaitRunningCount(0);
    return results.stream().map(Future::resultNow).toList();
  }

  /** Interrupts the remaining requests and waits for their end. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void awaitRunningCount(int count) throws IOException {
    try {
      for (; runningCount > count; runningCount--) {
        RequestThreads.awaitResult(completions.take());
      }
    } catch (InterruptedException e) {
      throw RequestThreads.restoreInterrupt();
    }
  }
}
