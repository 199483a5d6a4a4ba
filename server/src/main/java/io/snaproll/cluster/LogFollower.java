package io.snaproll.cluster;

import com.google.common.collect.EvictingQueue;
import io.snaproll.common.RequestException;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's {@link LakeState} at the end of the log. The leader pushes each durable entry
 * to the core, each node passes it on to its subscribers, and freshness is proved along the same
 * paths by the {@link LogEndRelay}. A poll of the store fills gaps and replaces a silent leader, so
 * a node follows the log with no network at all. Entries are applied on the log executor, which
 * never blocks.
 */
public final class LogFollower {
  /**
   * The staleness of a snapshot that was superseded before this process first saw the end of the
   * log: only wall clocks could tell when. It is the largest integer that every JSON parser keeps.
   */
  public static final long UNBOUNDED_STALENESS_MILLIS = (1L << 53) - 1;

  private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long RELAYED_POLL_INTERVAL_MILLIS = 1_000;

  /** The readers that are fed share this rate of polls, which only check their access. */
  private static final long READER_POLL_SPACING_MILLIS = 250;

  /** Lets a relay replace a silent leader's evidence before all of its subscribers poll too. */
  private static final long MAX_RELAY_DELAY_MILLIS = 200;

  /** On a throttled store the appends observe the log's end, and polls leave them the requests. */
  private static final int BATCH_INTERVALS_PER_POLL = 4;

  private static final long SYNC_TIMEOUT_MILLIS = 5_000;
  private static final long EARLY_SYNC_TIMEOUT_MILLIS = 1_200;
  private static final int MAX_POLL_ENTRY_COUNT = 64;
  private static final int RECENT_ENTRY_COUNT = 512;
  private static final int MAX_BUFFERED_ENTRY_COUNT = 16_384;

  record EntryCommitted(LogEntry entry) implements Message {}

  /** Asks the sender of a later entry to fill a gap, in case the store is unreachable. */
  record ResendEntries(long firstSnapshotId, long lastSnapshotId) implements Message {}

  private record TimedSync(long startMillis, CompletableFuture<Void> result) {}

  /** Receives the outcomes of each entry, on the log executor. */
  interface OutcomeListener {
    void onOutcomes(Map<Long, Outcome> outcomes);

    /** The state was reloaded from a manifest, so some outcomes will never be reported. */
    void onEntriesSkipped();
  }

  private final Environment environment;
  private final Transport transport;
  private final CommitLog commitLog;
  private final Member self;
  private final Executor logExecutor;
  private final Executor pollExecutor;
  private final LogEndRelay relay;
  private final RelayLinks links;
  private final ObservedDelays delays;
  private final Freshness freshness = new Freshness();
  private final NavigableMap<Long, LogEntry> bufferedEntries = new TreeMap<>();
  private final Queue<LogEntry> recentEntries = EvictingQueue.create(RECENT_ENTRY_COUNT);
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final List<OutcomeListener> outcomeListeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<Boolean>> syncCallbacks = new ArrayList<>();
  private final List<Consumer<Boolean>> pollCallbacks = new ArrayList<>();
  private final Queue<TimedSync> timedSyncs = new ConcurrentLinkedQueue<>();
  private volatile LakeState state;
  private volatile long lastObservationMillis = Freshness.NEVER;
  private volatile long lastPushedSnapshotId;
  private long lastOwnObservationMillis = Freshness.NEVER;
  private long lastRelayedMillis = Freshness.NEVER;
  private Member lastPusher;
  private volatile long logClockOffsetMillis;
  private long lastEntryMillis;
  private volatile long pollStartMillis;

  /** The start of the first poll since the last one that succeeded. */
  private long firstAttemptMillis;

  private volatile boolean polling;
  private boolean pollRequested;
  private volatile boolean lastPollFailed;

  LogFollower(
      Environment environment,
      Transport transport,
      CommitLog commitLog,
      LakeState state,
      Member self,
      RelayLinks links,
      ObservedDelays delays,
      Executor logExecutor) {
    this.environment = environment;
    this.transport = transport;
    this.self = self;
    this.links = links;
    this.delays = delays;
    lastPusher = self;
    lastPushedSnapshotId = state.getLatest().id();
    this.commitLog = commitLog;
    this.state = state;
    this.logExecutor = logExecutor;
    pollExecutor = environment.createExecutor("log-poll", 1);
    lastEntryMillis = environment.monotonicMillis();
    logClockOffsetMillis = state.getLatest().logTimeMillis() - lastEntryMillis;
    relay = new LogEndRelay(environment, transport, self, logExecutor, this::recordRelayedLogEnd);
    transport.register(
        EntryCommitted.class,
        logExecutor,
        (sender, message) -> {
          lastPusher = sender;
          lastPushedSnapshotId = Math.max(lastPushedSnapshotId, message.entry().snapshotId());
          accept(message.entry());
        });
    transport.register(ResendEntries.class, logExecutor, this::resendEntries);
  }

  void start() {
    environment.repeat(POLL_INTERVAL_MILLIS, logExecutor, this::tick);
  }

  /** Returns the current state. A reload replaces the object, so callers do not keep it. */
  public LakeState getState() {
    return state;
  }

  /** Runs {@code listener} on the log executor after the state changed. It must not block. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns an upper bound of the time since {@code snapshotId} was the lake's newest. */
  public long getStalenessMillis(long snapshotId) {
    long observedMillis = freshness.getLastTimeAsNewest(snapshotId);
    return observedMillis == Freshness.NEVER
        ? UNBOUNDED_STALENESS_MILLIS
        : environment.monotonicMillis() - observedMillis;
  }

  /** Returns whether {@code snapshotId} is retained, but for less than {@code millis} more. */
  public boolean isExpiringWithin(long snapshotId, long millis) {
    LakeState current = getState();
    return snapshotId >= current.getOldestRetainedSnapshotId()
        && current.getExpiryLogTime(snapshotId)
            < toLogTimeMillis(environment.monotonicMillis()) + millis;
  }

  /** Returns whether {@code snapshotId} was seen to be the newest in the last {@code millis}. */
  public boolean wasNewestWithin(long snapshotId, long millis) {
    return environment.monotonicMillis() - freshness.getLastTimeAsNewest(snapshotId) <= millis;
  }

  /**
   * Returns the time since this node saw the log's end in the store; huge if it never did. A reader
   * whose last poll succeeded counts its upstream's observations too.
   */
  public long getLogStalenessMillis() {
    return environment.monotonicMillis() - lastObservationMillis;
  }

  /**
   * Calls back on the log executor with true once the state includes every entry committed before
   * this call, or with false if the store failed or hangs.
   */
  public void sync(Consumer<Boolean> callback) {
    logExecutor.execute(
        () -> {
          syncCallbacks.add(callback);
          poll();
        });
  }

  /** Like {@link #sync}, but the result fails with UNAVAILABLE. Its callbacks must not block. */
  public CompletableFuture<Void> syncOrFail() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    sync(
        succeeded -> {
          if (succeeded) {
            result.complete(null);
          } else {
            result.completeExceptionally(createSyncFailure());
          }
        });
    return result;
  }

  /**
   * Like {@link #syncOrFail}, for a read that no snapshot id describes. It waits about 1.2 s for a
   * store that hangs. Its callbacks must not block.
   */
  public CompletableFuture<Void> confirmState() {
    if (isPollHanging(Peers.LAKE_TIMEOUT_MILLIS)) {
      return CompletableFuture.failedFuture(createSyncFailure());
    }
    TimedSync sync = new TimedSync(environment.monotonicMillis(), syncOrFail());
    timedSyncs.add(sync);
    return sync.result();
  }

  /** Completes once the state includes a committed snapshot, or fails as {@link #confirmState}. */
  public CompletableFuture<Void> awaitSnapshot(long snapshotId) {
    return state.getLatest().id() >= snapshotId
        ? CompletableFuture.completedFuture(null)
        : confirmState();
  }

  private void expireTimedSyncs(long nowMillis) {
    boolean isHanging = isPollHanging(EARLY_SYNC_TIMEOUT_MILLIS);
    timedSyncs.removeIf(
        sync -> {
          if (isHanging && nowMillis - sync.startMillis() >= EARLY_SYNC_TIMEOUT_MILLIS) {
            sync.result().completeExceptionally(createSyncFailure());
          }
          return sync.result().isDone();
        });
  }

  private static RequestException createSyncFailure() {
    return RequestException.unavailable(
        "the lake is unreachable, so this node's state may be outdated; retry");
  }

  /** Returns whether the last poll failed, or the running one has taken {@code timeoutMillis}. */
  boolean isPollFailing(long timeoutMillis) {
    return lastPollFailed || isPollHanging(timeoutMillis);
  }

  private boolean isPollHanging(long timeoutMillis) {
    return polling && environment.monotonicMillis() - pollStartMillis >= timeoutMillis;
  }

  void addOutcomeListener(OutcomeListener listener) {
    outcomeListeners.add(listener);
  }

  /** Returns the log time at a monotonic time of this node; see {@link LogEntry}. */
  public long toLogTimeMillis(long monotonicMillis) {
    return monotonicMillis + logClockOffsetMillis;
  }

  /** Returns how many of the newest entries this node found only by polling the store. */
  long countUnpushedEntries() {
    return state.getLatest().id() - lastPushedSnapshotId;
  }

  /** Returns for how long this node has seen the log not grow. */
  long getLogIdleMillis() {
    return freshness.getLastTimeAsNewest(Long.MAX_VALUE) - lastEntryMillis;
  }

  /** Accepts an entry that this node appended, in a write that began at {@code startMillis}. */
  void acceptOwn(LogEntry entry, long startMillis) {
    recordLogEnd(entry.snapshotId() - 1, startMillis);
    lastPushedSnapshotId = entry.snapshotId();
    accept(entry);
  }

  /** Starts a poll, or another one after the running one. */
  void poll() {
    if (polling) {
      pollRequested = true;
      return;
    }
    polling = true;
    pollRequested = false;
    pollCallbacks.addAll(syncCallbacks);
    syncCallbacks.clear();
    long nextId = state.getLatest().id() + 1;
    long gapSize = bufferedEntries.isEmpty() ? Long.MAX_VALUE : bufferedEntries.firstKey() - nextId;
    int maxCount = (int) Math.min(gapSize, MAX_POLL_ENTRY_COUNT);
    long startMillis = environment.monotonicMillis();
    pollStartMillis = startMillis;
    if (!lastPollFailed) {
      firstAttemptMillis = startMillis;
    }
    pollExecutor.execute(
        () -> {
          Runnable completion = readStore(nextId, maxCount, startMillis);
          logExecutor.execute(
              () -> {
                completion.run();
                polling = false;
                if (pollRequested) {
                  poll();
                }
              });
        });
  }

  private void tick() {
    Member upstream = links.findUpstream();
    Member source = upstream == null ? state.getLeader() : upstream;
    long nowMillis = environment.monotonicMillis();
    expireTimedSyncs(nowMillis);
    long intervalMillis = POLL_INTERVAL_MILLIS / 2;
    if (source != null && !source.equals(self)) {
      relay.requestLogEnd(source);
      long relayDelayMillis = links.findRelay() == null ? 0 : MAX_RELAY_DELAY_MILLIS;
      if (nowMillis - lastRelayedMillis < LogEndRelay.REPLY_TIMEOUT_MILLIS + relayDelayMillis) {
        intervalMillis = getRelayedPollIntervalMillis();
      }
    }
    intervalMillis =
        Math.max(intervalMillis, BATCH_INTERVALS_PER_POLL * commitLog.getBatchIntervalMillis());
    if (!bufferedEntries.isEmpty()) {
      transport.send(lastPusher, new ResendEntries(state.getLatest().id() + 1, getGapEndId()));
    }
    if (!polling && nowMillis - lastOwnObservationMillis >= intervalMillis) {
      poll();
    } else if (polling && nowMillis - pollStartMillis >= SYNC_TIMEOUT_MILLIS) {
      completeAll(pollCallbacks, false);
      completeAll(syncCallbacks, false);
    }
  }

  private long getGapEndId() {
    return bufferedEntries.isEmpty() ? Long.MAX_VALUE : bufferedEntries.firstKey() - 1;
  }

  private long getRelayedPollIntervalMillis() {
    return links.findUpstream() == null || lastPollFailed
        ? RELAYED_POLL_INTERVAL_MILLIS
        : Math.max(
            RELAYED_POLL_INTERVAL_MILLIS,
            READER_POLL_SPACING_MILLIS * state.getMembership().members().size());
  }

  private void resendEntries(Member sender, ResendEntries request) {
    for (LogEntry entry : recentEntries) {
      if (entry.snapshotId() >= request.firstSnapshotId()
          && entry.snapshotId() <= request.lastSnapshotId()) {
        transport.send(sender, new EntryCommitted(entry));
      }
    }
  }

  private void recordLogEnd(long snapshotId, long startMillis) {
    lastObservationMillis = Math.max(lastObservationMillis, startMillis);
    lastOwnObservationMillis = Math.max(lastOwnObservationMillis, startMillis);
    freshness.record(snapshotId, startMillis);
    relay.answerRequests(snapshotId, startMillis);
  }

  /** An end that this node lacks means that a push was lost, or that it is not a member yet. */
  private void recordRelayedLogEnd(long snapshotId, long monotonicMillis) {
    Member upstream = links.findUpstream();
    if (snapshotId <= state.getLatest().id()) {
      lastRelayedMillis = Math.max(lastRelayedMillis, monotonicMillis);
      freshness.record(snapshotId, monotonicMillis);
      relay.forwardObservation(snapshotId, monotonicMillis);
      if (upstream != null && !lastPollFailed) {
        // A poll that hangs stops this clock, as one that fails does.
        long accessMillis = polling ? Math.min(pollStartMillis, monotonicMillis) : monotonicMillis;
        lastObservationMillis = Math.max(lastObservationMillis, accessMillis);
      }
    } else if (upstream != null) {
      transport.send(
          upstream,
          new ResendEntries(state.getLatest().id() + 1, Math.min(snapshotId, getGapEndId())));
    } else if (!polling) {
      poll();
    }
  }

  /** Runs on the poll executor and returns the step that continues on the log executor. */
  private Runnable readStore(long nextId, int maxCount, long startMillis) {
    try {
      CommitLog.Entries batch = commitLog.read(nextId, maxCount);
      if (batch == null) {
        LakeState loaded = commitLog.loadLaterManifestState(state.getLatest());
        return () -> {
          replaceState(loaded);
          pollRequested = true;
        };
      }
      return () -> {
        lastPollFailed = false;
        delays.recordRoundTrip(environment.monotonicMillis() - firstAttemptMillis);
        batch.entries().forEach(this::accept);
        if (batch.reachedEnd()) {
          recordLogEnd(nextId - 1 + batch.entries().size(), startMillis);
          listeners.forEach(Runnable::run);
          completeAll(pollCallbacks, true);
        } else {
          pollRequested = true;
        }
      };
    } catch (IOException e) {
      return () -> {
        if (!lastPollFailed) {
          LOG.atWarn()
              .addKeyValue("snapshot_id", nextId)
              .addKeyValue("error", e)
              .log("Cannot read a log entry");
        }
        lastPollFailed = true;
        completeAll(pollCallbacks, false);
      };
    }
  }

  private static void completeAll(List<Consumer<Boolean>> callbacks, boolean succeeded) {
    callbacks.forEach(callback -> callback.accept(succeeded));
    callbacks.clear();
  }

  private void replaceState(LakeState loaded) {
    if (loaded.getLatest().id() > state.getLatest().id()) {
      LOG.atInfo()
          .addKeyValue("snapshot_id", loaded.getLatest().id())
          .log("Skipping expired log entries");
      state = loaded;
      outcomeListeners.forEach(OutcomeListener::onEntriesSkipped);
      onAdvanced();
      applyBufferedEntries();
    }
  }

  private void accept(LogEntry entry) {
    bufferedEntries.put(entry.snapshotId(), entry);
    if (bufferedEntries.size() > MAX_BUFFERED_ENTRY_COUNT) {
      bufferedEntries.pollFirstEntry();
    }
    applyBufferedEntries();
    if (!bufferedEntries.isEmpty() && !lastPollFailed && links.findUpstream() == null) {
      poll();
    }
  }

  private void applyBufferedEntries() {
    bufferedEntries.headMap(state.getLatest().id(), true).clear();
    LogEntry next;
    while ((next = bufferedEntries.remove(state.getLatest().id() + 1)) != null) {
      for (Member subscriber : links.listSubscribers()) {
        transport.send(subscriber, new EntryCommitted(next));
      }
      Map<Long, Outcome> outcomes = state.apply(next);
      recentEntries.add(next);
      onAdvanced();
      outcomeListeners.forEach(listener -> listener.onOutcomes(outcomes));
    }
  }

  /**
   * Restarts the log clock from the new entry's log time. Only its writer also counts the duration
   * of the write, up to the delay that the expiry of snapshots adds for it.
   */
  private void onAdvanced() {
    lastEntryMillis = environment.monotonicMillis();
    long entryOffsetMillis = state.getLatest().logTimeMillis() - lastEntryMillis;
    long appendDelayMillis = self.equals(state.getLeader()) ? state.getMaxAppendDelayMillis() : 0;
    logClockOffsetMillis =
        Math.clamp(logClockOffsetMillis, entryOffsetMillis, entryOffsetMillis + appendDelayMillis);
    listeners.forEach(Runnable::run);
  }
}
