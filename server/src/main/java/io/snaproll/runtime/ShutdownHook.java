package io.snaproll.runtime;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns SIGTERM and SIGINT into an orderly stop on the main thread. The exit code is 0 only if that
 * stop ended in time and without an exception; otherwise the log names the threads that remain.
 */
public final class ShutdownHook {
  private static final Logger LOG = LoggerFactory.getLogger(ShutdownHook.class);

  private ShutdownHook() {}

  /** Returns at the signal, after which the caller has {@code timeout} to complete {@code stop}. */
  public static void awaitSignal(CompletableFuture<?> stop, Duration timeout)
      throws InterruptedException {
    CountDownLatch signalled = new CountDownLatch(1);
    Runnable hook =
        () -> {
          signalled.countDown();
          Runtime.getRuntime().halt(awaitStop(stop, timeout) ? 0 : 1);
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
    signalled.await();
  }

  private static boolean awaitStop(CompletableFuture<?> stop, Duration timeout) {
    try {
      stop.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      LOG.info("Stopped");
      return true;
    } catch (ExecutionException e) {
      LOG.error("The shutdown failed", e.getCause());
    } catch (TimeoutException | InterruptedException e) {
      Thread.getAllStackTraces().forEach(ShutdownHook::logIfRunningNodeCode);
    }
    return false;
  }

  private static void logIfRunningNodeCode(Thread thread, StackTraceElement[] stack) {
    if (!thread.equals(Thread.currentThread())
        && Arrays.stream(stack)
            .anyMatch(frame -> frame.getClassName().startsWith("io.snaproll."))) {
      LOG.atError()
          .addKeyValue("thread_name", thread.getName())
          .addKeyValue("stack", Arrays.toString(stack))
          .log("A thread did not stop within the shutdown timeout");
    }
  }
}
