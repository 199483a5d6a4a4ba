package io.snaproll.ingest.source;

import com.google.common.base.Throwables;
import io.snaproll.lake.Command;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SourceState;
import io.snaproll.lake.SourceStep;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the threads of one epoch of a source share. An interrupt, or the loss of the epoch, ends any
 * of them with a {@link CancellationException}.
 *
 * @param claimedState the state at the start of the epoch
 * @param readRowCount the progress that the log shows
 */
record SourceTask(
    Environment environment,
    SourceLake lake,
    SourceSettings settings,
    SourceLimits limits,
    SourceState claimedState,
    ExecutorService executor,
    AtomicLong readRowCount) {
  private static final long RETRY_DELAY_MILLIS = 50;

  /** Waits for {@code future}, and throws its failure. */
  static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException _) {
      throw new CancellationException();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfUnchecked(cause);
      throw new UncheckedIOException(cause instanceof IOException io ? io : new IOException(cause));
    }
  }

  long getEpoch() {
    return claimedState.claim().epoch();
  }

  /** Returns the current state, unless the epoch has ended. */
  SourceState checkState() {
    SourceState state = lake.getState().getSources().findSource(claimedState.sourceId());
    if (state == null
        || state.claim().epoch() != getEpoch()
        || Thread.currentThread().isInterrupted()) {
      throw new CancellationException();
    }
    return state;
  }

  void pauseBeforeRetry() {
    checkState();
    try {
      Thread.sleep(RETRY_DELAY_MILLIS);
    } catch (InterruptedException _) {
      throw new CancellationException();
    }
  }

  /** Proposes a step that can be repeated, until it is applied or the epoch has ended. */
  void applyStep(SourceStep step) {
    Command command = new Command.UpdateSource(claimedState.sourceId(), step);
    while (!(awaitResult(lake.propose(command)) instanceof Outcome.Applied)) {
      pauseBeforeRetry();
    }
  }

  <T> Future<T> startThread(Callable<T> callable) {
    return executor.submit(callable);
  }

  void countRows(long rowCount) {
    readRowCount.addAndGet(rowCount);
  }

  RecordCodec createCodec() {
    return new RecordCodec(settings.tables());
  }

  KeyPartitions createPartitions() {
    return new KeyPartitions(environment.temporaryDirectory(), limits.bufferBytes());
  }

  RecordBuffer createBuffer() {
    return new RecordBuffer(environment.temporaryDirectory(), limits.bufferBytes());
  }
}
