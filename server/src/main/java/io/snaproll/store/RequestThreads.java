package io.snaproll.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.snaproll.runtime.ThreadPriority;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs a request beside its caller, at the caller's priority. A thread inherits the priority of its
 * creator, so one pool for all callers, such as the carriers of virtual threads, would run live
 * requests at background priority. Thread-safe.
 */
final class RequestThreads {
  private static final Executor LIVE_EXECUTOR = createExecutor("store-live-");
  private static final Executor BACKGROUND_EXECUTOR = createExecutor("store-background-");

  private RequestThreads() {}

  static <T> CompletableFuture<T> startRequest(StoreRequest<T> request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return request.send();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        ThreadPriority.isBackgroundThread() ? BACKGROUND_EXECUTOR : LIVE_EXECUTOR);
  }

  /** Returns the result of a request, or throws its failure. */
  static <T> T awaitResult(Future<T> result) throws IOException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    }
  }

  static InterruptedIOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for the lake");
  }

  private static Executor createExecutor(String namePrefix) {
    return Executors.newCachedThreadPool(
        Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
  }
}
