package io.snaproll.runtime;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns SIGTERM and SIGINT into an orderly stop on the main thread. The exit code is 0 only if that
 * stop ended in time and without an exception; otherwise the log names the threads that remain.
 *
 * <p>The JVM's own shutdown begins only after that stop. During it, the hooks of libraries would
 * end their thread pools, and a library that is loaded then could not register its hook.
 */
public final class ShutdownHook {
  private static final Logger LOG = LoggerFactory.getLogger(ShutdownHook.class);

  private ShutdownHook() {}

  /** Returns at the signal, after which the caller has {@code timeout} to complete {@code stop}. */
  public static void awaitSignal(CompletableFuture<?> stop, Duration timeout)
      throws InterruptedException {
    CountDownLatch signalled = new CountDownLatch(1);
    handleSignals(signalled::countDown);
    signalled.await();
    var _ =
        stop.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete((_, failure) -> reportStop(failure));
  }

  /** javac warns of any direct use of sun.misc.Signal, and no option suppresses that. */
  private static void handleSignals(Runnable action) {
    try {
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      MethodHandle run =
          MethodHandles.publicLookup()
              .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
              .bindTo(action);
      Object handler =
          MethodHandleProxies.asInterfaceInstance(
              handlerType, MethodHandles.dropArguments(run, 0, signalType));
      for (String name : List.of("TERM", "INT", "HUP")) {
        signalType
            .getMethod("handle", signalType, handlerType)
            .invoke(null, signalType.getConstructor(String.class).newInstance(name), handler);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", e);
    }
  }

  private static void reportStop(@Nullable Throwable failure) {
    if (failure == null) {
      LOG.info("Stopped");
      return;
    }
    if (failure instanceof TimeoutException) {
      Thread.getAllStackTraces().forEach(ShutdownHook::logIfRunningNodeCode);
    } else {
      LOG.error("The shutdown failed", failure);
    }
    Runtime.getRuntime().halt(1);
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
