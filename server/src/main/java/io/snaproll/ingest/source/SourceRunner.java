package io.snaproll.ingest.source;

import io.snaproll.lake.Command;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SourceState;
import io.snaproll.lake.SourceStep;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to own a source: acquires an epoch, does what the phase requires, and records in the
 * log why it ended. It has its own threads, because connectors block. Thread-safe.
 */
final class SourceRunner {
  private static final Logger LOG = LoggerFactory.getLogger(SourceRunner.class);

  private final Environment environment;
  private final SourceLake lake;
  private final SourceSettings settings;
  private final SourceLimits limits;
  private final Function<SourceSettings, SourceConnector> connectorFactory;
  private final SourceState observedState;
  private final AtomicLong readRowCount = new AtomicLong();
  private final ExecutorService executor;
  private final AtomicReference<@Nullable SourceConnector> connector = new AtomicReference<>();
  private volatile boolean hasFailed;

  SourceRunner(
      Environment environment,
      SourceLake lake,
      SourceSettings settings,
      SourceLimits limits,
      Function<SourceSettings, SourceConnector> connectorFactory,
      SourceState observedState) {
    this.environment = environment;
    this.lake = lake;
    this.settings = settings;
    this.limits = limits;
    this.connectorFactory = connectorFactory;
    this.observedState = observedState;
    executor =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .name("source-" + settings.sourceName() + "-", 0)
                .daemon()
                .factory());
  }

  void start() {
    executor.execute(
        () -> {
          try {
            acquireAndRun();
          } catch (CancellationException _) {
            // The epoch has ended, or the node no longer owns sources.
          } finally {
            cancel();
          }
        });
  }

  /** Returns the epoch that this runner has, or is about to acquire. */
  long getEpoch() {
    return observedState.claim().epoch() + 1;
  }

  long getReadRowCount() {
    return readRowCount.get();
  }

  boolean hasEnded() {
    return executor.isShutdown();
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Returns at once. The log refuses whatever the threads still do once another epoch begins. */
  void cancel() {
    executor.shutdownNow();
    SourceConnector opened = connector.getAndSet(null);
    if (opened != null) {
      Thread.ofVirtual().start(opened::close);
    }
  }

  private void acquireAndRun() {
    SourceStep acquire = new SourceStep.Acquire(observedState.claim().epoch(), lake.getSelf());
    Outcome outcome =
        SourceTask.awaitResult(
            lake.propose(new Command.UpdateSource(observedState.sourceId(), acquire)));
    SourceState state = lake.getState().getSources().findSource(observedState.sourceId());
    if (!(outcome instanceof Outcome.Applied)
        || state == null
        || state.claim().epoch() != getEpoch()) {
      return;
    }
    SourceTask task =
        new SourceTask(environment, lake, settings, limits, state, executor, readRowCount);
    SourceStep lastStep;
    try {
      SourceConnector opened = connectorFactory.apply(settings);
      connector.set(opened);
      runPhase(task, opened);
      lastStep = new SourceStep.FinishCleanup(getEpoch());
    } catch (IOException | SQLException | RuntimeException | Error e) {
      task.checkState();
      if (e instanceof CancellationException || hasEnded()) {
        return;
      }
      lastStep = handleFailure(state, e);
    }
    task.applyStep(lastStep);
  }

  /** Returns only after a cleanup. */
  private void runPhase(SourceTask task, SourceConnector opened) throws IOException, SQLException {
    SourceState state = task.claimedState();
    LOG.atInfo()
        .addKeyValue("source", settings.sourceName())
        .addKeyValue("phase", state.phase())
        .log("Acquired a source");
    switch (state.phase()) {
      case COPYING -> {
        new SourceCopy(task, opened).copyTables();
        streamChanges(task, opened);
      }
      case STREAMING -> streamChanges(task, opened);
      case STOPPING, STOPPED -> opened.dropResources(state.claim().generation() + 1);
      case DROPPING -> opened.dropResources(Long.MAX_VALUE);
    }
  }

  private static void streamChanges(SourceTask task, SourceConnector opened)
      throws IOException, SQLException {
    SourceState state = task.checkState();
    String position = Objects.requireNonNull(state.progress().position());
    task.readRowCount().set(0);
    try (ChangeStream stream = opened.openStream(state.claim().generation(), position);
        SourceStreamer streamer = new SourceStreamer(task, opened, stream)) {
      streamer.streamChanges();
    }
  }

  private SourceStep handleFailure(SourceState state, Throwable failure) {
    String error = settings.connection().describeFailure(failure);
    boolean isCleanup = state.hasStopped() || state.phase() == SourceState.Phase.DROPPING;
    if (failure instanceof SourceStoppedException && !isCleanup) {
      LOG.atError()
          .addKeyValue("source", settings.sourceName())
          .addKeyValue("error", error)
          .log("Stopping a source until `snaproll source resync`");
      return new SourceStep.Stop(getEpoch(), error);
    }
    if (failure instanceof CopyRequiredException && !isCleanup) {
      LOG.atInfo()
          .addKeyValue("source", settings.sourceName())
          .addKeyValue("reason", error)
          .log("Copying a source again");
      return new SourceStep.RequireCopy(getEpoch());
    }
    hasFailed = true;
    environment.recordJobFailure();
    LOG.atWarn()
        .addKeyValue("source", settings.sourceName())
        .addKeyValue("error", error)
        .log("Cannot read a source; a node will retry");
    return new SourceStep.Release(getEpoch(), error);
  }
}
