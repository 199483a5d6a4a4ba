package io.snaproll.cluster;

import com.google.common.reflect.Reflection;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.runtime.ThreadPriority;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.UUID;
import java.util.concurrent.Executor;

/**
 * Tells whether the lake takes the writes of this process, which reads of the log cannot show.
 *
 * <p>Any failed write starts an outage. A node that then gives up its duties has nothing left to
 * write, so it writes probes until the outage ends. A probe does not prove that the log is
 * writable, so it ends no outage in which appends keep failing. Thread-safe.
 */
final class LakeWriteMonitor {
  private static final long PROBE_INTERVAL_MILLIS = 250;

  /** Leaves time for a failover within 2 s, and ignores failures that a retry overcomes. */
  private static final long FAILURE_TIMEOUT_MILLIS = 1_500;

  /** Above the interval in which a proposer repeats its proposal. */
  private static final long APPEND_RETRY_WINDOW_MILLIS = 2_000;

  private static final long APPEND_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_TIMED_WRITE_BYTES = 128 << 10;
  private static final long NONE = Long.MAX_VALUE;

  private final Environment environment;
  private final ObjectStore store;
  private final ObservedDelays delays;
  private final String probeKey;
  private final Executor probeExecutor;
  private final FailureLog failureLog;
  private long outageStartMillis = NONE;
  private long lastAppendFailureMillis = Freshness.NEVER;
  private boolean isProbing;
  private volatile long appendDeadlineMillis = NONE;
  private volatile boolean isFailing;

  LakeWriteMonitor(Environment environment, ObjectStore store, ObservedDelays delays, Member self) {
    this.environment = environment;
    this.store = store;
    this.delays = delays;
    probeKey = "tmp/probe-" + new UUID(self.incarnation(), 0);
    probeExecutor = environment.createExecutor("write-probe", 1);
    failureLog = new FailureLog(environment);
  }

  /**
   * Returns the store, wrapped so that failed writes and the durations of small ones are recorded.
   */
  ObjectStore createMonitoredStore() {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          try {
            if (!isTimedWrite(method, arguments)) {
              return method.invoke(store, arguments);
            }
            long startMillis = environment.monotonicMillis();
            Object result = method.invoke(store, arguments);
            delays.recordRoundTrip(environment.monotonicMillis() - startMillis);
            return result;
          } catch (InvocationTargetException e) {
            if (e.getCause() instanceof IOException && method.getName().startsWith("put")) {
              recordFailure();
            }
            throw e.getCause();
          }
        });
  }

  /** Returns false while writes keep failing, or an append hangs. */
  boolean isWritable() {
    long deadlineMillis = appendDeadlineMillis;
    return !isFailing && (deadlineMillis == NONE || environment.monotonicMillis() < deadlineMillis);
  }

  /** At most one append is in flight. */
  void recordAppendStart() {
    appendDeadlineMillis = environment.monotonicMillis() + APPEND_TIMEOUT_MILLIS;
  }

  /** An append that lost its snapshot id to another node has not failed. */
  void recordAppendEnd(boolean hasFailed) {
    long nowMillis = environment.monotonicMillis();
    synchronized (this) {
      lastAppendFailureMillis = hasFailed ? nowMillis : Freshness.NEVER;
      updateOutage(hasFailed, nowMillis);
    }
    appendDeadlineMillis = NONE;
  }

  /** Returns whether the write takes as long as an append of a log entry would. */
  private static boolean isTimedWrite(Method method, Object[] arguments) {
    return method.getName().startsWith("put")
        && arguments.length > 1
        && arguments[1] instanceof byte[] content
        && content.length <= MAX_TIMED_WRITE_BYTES
        && !ThreadPriority.isBackgroundThread();
  }

  private void recordFailure() {
    long nowMillis = environment.monotonicMillis();
    synchronized (this) {
      // Only probes and appends prolong an outage, because another write can fail for its own key.
      if (outageStartMillis == NONE) {
        updateOutage(true, nowMillis);
      }
    }
  }

  private void updateOutage(boolean hasFailed, long nowMillis) {
    outageStartMillis = hasFailed ? Math.min(outageStartMillis, nowMillis) : NONE;
    isFailing = hasFailed && nowMillis - outageStartMillis >= FAILURE_TIMEOUT_MILLIS;
    if (hasFailed) {
      scheduleProbe();
    }
  }

  private void scheduleProbe() {
    if (!isProbing) {
      isProbing = true;
      environment.schedule(PROBE_INTERVAL_MILLIS, probeExecutor, this::runProbe);
    }
  }

  private void runProbe() {
    boolean hasFailed = !tryWriteProbe();
    long nowMillis = environment.monotonicMillis();
    synchronized (this) {
      isProbing = false;
      if (hasFailed || nowMillis - lastAppendFailureMillis >= APPEND_RETRY_WINDOW_MILLIS) {
        updateOutage(hasFailed, nowMillis);
      } else {
        scheduleProbe();
      }
    }
  }

  private boolean tryWriteProbe() {
    try {
      // A full file system can still create an empty file.
      store.put(probeKey, new byte[1]);
      store.delete(probeKey);
      return true;
    } catch (IOException e) {
      failureLog.report("write to the lake", e);
      return false;
    }
  }
}
