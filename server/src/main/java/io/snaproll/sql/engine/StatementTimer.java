package io.snaproll.sql.engine;

import io.snaproll.runtime.Environment;
import io.snaproll.sql.error.SqlState;

/**
 * The time that the node has spent on one statement, from its preparation to its result. It runs
 * from its creation, and is stopped while the node waits for the client. Thread-safe.
 */
public final class StatementTimer {
  private final Environment environment;
  private final long limitMillis;
  private long earlierMillis;
  private long startMillis;
  private boolean isRunning;
  private long engineStartMillis;
  private boolean isStartingEngine;

  public StatementTimer(Environment environment, long limitMillis) {
    this.environment = environment;
    this.limitMillis = limitMillis;
    resume();
  }

  public synchronized void resume() {
    if (!isRunning) {
      startMillis = environment.monotonicMillis();
      isRunning = true;
    }
  }

  public synchronized void stop() {
    earlierMillis = getElapsedMillis();
    isRunning = false;
  }

  public synchronized long getElapsedMillis() {
    return earlierMillis + (isRunning ? environment.monotonicMillis() - startMillis : 0);
  }

  /** The start of an engine has a timeout of its own, and does not count towards the limit. */
  synchronized void setStartingEngine(boolean isStarting) {
    engineStartMillis += isStarting ? -getElapsedMillis() : getElapsedMillis();
    isStartingEngine = isStarting;
  }

  /** Throws if the statement has used up its caller's limit. */
  public synchronized void checkLimit() {
    if (!isStartingEngine && getElapsedMillis() - engineStartMillis > limitMillis) {
      throw SqlState.QUERY_CANCELED.createError(
          "evaluating the statement takes more than " + limitMillis + " ms");
    }
  }
}
