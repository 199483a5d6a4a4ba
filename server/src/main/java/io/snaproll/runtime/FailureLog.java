package io.snaproll.runtime;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts failures that will be retried, and logs at most one in each interval. Thread-safe. */
public final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
  private static final long INTERVAL_MILLIS = 10_000;

  private final Environment environment;
  private long nextReportMillis = Long.MIN_VALUE;

  public FailureLog(Environment environment) {
    this.environment = environment;
  }

  public synchronized void report(String operation, IOException failure) {
    environment.recordJobFailure();
    if (environment.monotonicMillis() >= nextReportMillis) {
      nextReportMillis = environment.monotonicMillis() + INTERVAL_MILLIS;
      LOG.atWarn().addKeyValue("error", failure).log("Cannot {}", operation);
    }
  }
}
