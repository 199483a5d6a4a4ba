package io.snaproll.bench;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Sends the history, then live events on a fixed schedule or in a closed loop. Each scheduled
 * request has its own thread, so a slow one never delays the next. A request is retried until
 * acknowledged; a probed one is finished only once its snapshot is visible.
 */
final class EventStream implements AutoCloseable {
  private static final int HISTORY_EVENTS_PER_REQUEST = 50_000;
  private static final int MAX_BACKLOG_SECONDS = 10;
  private static final int MAX_UNFINISHED_REQUESTS = 2000;
  private static final int MAX_PROBES_PER_SECOND = 50;
  private static final Duration FINISH_TIMEOUT = ApiClient.RETRY_TIMEOUT.plusMinutes(3);
  private static final Duration HISTORY_PROGRESS_INTERVAL = Duration.ofSeconds(30);

  private record ExtraRequest(int eventCount, long dueNanos) {}

  private final Queue<ExtraRequest> extraRequests = new ConcurrentLinkedQueue<>();
  private final EventSink sink;
  private final EventEncoder encoder;
  private final EventSequence generator;
  private final CommitListener listener;
  private final RunMonitor monitor;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("events-", 0).daemon().factory());
  private final ConcurrentSkipListMap<Long, Long> dueNanosByUnfinishedRequest =
      new ConcurrentSkipListMap<>();
  private final SnapshotProgress commitProgress = new SnapshotProgress(System.nanoTime());
  private final SnapshotProgress visibilityProgress = new SnapshotProgress(System.nanoTime());
  private EventStats stats = new EventStats();
  private long acknowledgedEventCount;
  private volatile ObjLongConsumer<long[]> commitObserver = (_, _) -> {};
  private volatile int rateMultiplier = 1;
  private volatile boolean isStopRequested;
  private volatile boolean isScheduling;

  EventStream(
      EventSink sink,
      EventEncoder encoder,
      EventSequence generator,
      CommitListener listener,
      RunMonitor monitor) {
    this.sink = sink;
    this.encoder = encoder;
    this.generator = generator;
    this.listener = listener;
    this.monitor = monitor;
  }

  /** Sends {@code eventCount} events of history, and returns a report once they are visible. */
  String loadHistory(int eventCount, int maxUnfinished, PrintWriter progressOut)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long progressNanos = startNanos;
    for (int remaining = eventCount; remaining > 0; remaining -= HISTORY_EVENTS_PER_REQUEST) {
      awaitUnfinishedAtMost(maxUnfinished - 1);
      long[] events =
          generator.generateHistoryEvents(Math.min(remaining, HISTORY_EVENTS_PER_REQUEST));
      startRequest(events, System.nanoTime(), true);
      long intervalNanos = System.nanoTime() - progressNanos;
      if (intervalNanos > HISTORY_PROGRESS_INTERVAL.toNanos()) {
        progressNanos += intervalNanos;
        progressOut.printf(
            "loading: %,d of %,d events, %,.0f events/s%n",
            getAcknowledgedEventCount(),
            eventCount,
            takeStats().acknowledgedEventCount * 1e9 / intervalNanos);
      }
    }
    awaitUnfinishedAtMost(0);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return "history: %,d events loaded in %.1f s (%,.0f events/s)"
        .formatted(eventCount, seconds, eventCount / seconds);
  }

  void start(int eventRate, int requestRate) {
    isStopRequested = false;
    isScheduling = true;
    executor.execute(monitor.supervise(() -> scheduleRequests(eventRate, requestRate)));
  }

  /** Multiplies the request rate, and with it the event rate, of the running schedule. */
  void setRateMultiplier(int multiplier) {
    rateMultiplier = multiplier;
  }

  synchronized boolean hasCommittedSince(long timeNanos) {
    return commitProgress.hasIncreasedSince(timeNanos);
  }

  /** All events so far, the history included. */
  synchronized long getAcknowledgedEventCount() {
    return acknowledgedEventCount;
  }

  synchronized long getAcknowledgedSnapshotId() {
    return commitProgress.getSnapshotId();
  }

  /**
   * Keeps {@code writerCount} requests in flight for {@code duration}, and returns once all of them
   * are visible.
   */
  void runClosedLoop(int eventsPerRequest, int writerCount, Duration duration)
      throws InterruptedException {
    long stopNanos = System.nanoTime() + duration.toNanos();
    CountDownLatch activeWriters = new CountDownLatch(writerCount);
    RunMonitor.Task writer =
        () -> {
          while (System.nanoTime() - stopNanos < 0) {
            long[] events = generator.generateLiveEvents(eventsPerRequest);
            sendRequest(events, sink.encodeEvents(encoder, events), false);
          }
          activeWriters.countDown();
        };
    for (int index = 0; index < writerCount; index++) {
      executor.execute(monitor.supervise(writer));
    }
    monitor.requireWithin(
        duration.plus(FINISH_TIMEOUT), "the writers stop", () -> activeWriters.getCount() == 0);
    sink.awaitVisibility(0, getAcknowledgedSnapshotId());
  }

  /** Encodes one extra request. The task sends it and returns once it is visible. */
  RunMonitor.Task prepareRequest(int eventCount) {
    long[] events = generator.generateLiveEvents(eventCount);
    EventSink.Request request = sink.encodeEvents(encoder, events);
    return () -> sendRequest(events, request, true);
  }

  /** Adds a request to the running schedule, which encodes it now and sends it when due. */
  void scheduleRequest(int eventCount, long dueNanos) {
    extraRequests.add(new ExtraRequest(eventCount, dueNanos));
  }

  /** Stops the schedule and returns once every request that was sent is finished. */
  void stop() throws InterruptedException {
    isStopRequested = true;
    monitor.requireWithin(FINISH_TIMEOUT, "the event stream stops", () -> !isScheduling);
    awaitUnfinishedAtMost(0);
  }

  /** {@code observer} gets the events and the snapshot of each later acknowledgement. */
  void setCommitObserver(ObjLongConsumer<long[]> observer) {
    commitObserver = observer;
  }

  /** The age of the oldest unfinished request. */
  Duration getBacklog() {
    var oldest = dueNanosByUnfinishedRequest.firstEntry();
    return Duration.ofNanos(oldest == null ? 0 : System.nanoTime() - oldest.getValue());
  }

  /** Returns the statistics since the previous call. */
  synchronized EventStats takeStats() {
    EventStats taken = stats;
    taken.longestCommitGapNanos = commitProgress.takeLongestGapNanos(System.nanoTime());
    taken.longestVisibilityGapNanos = visibilityProgress.takeLongestGapNanos(System.nanoTime());
    stats = new EventStats();
    return taken;
  }

  private synchronized void updateStats(Consumer<EventStats> update) {
    update.accept(stats);
  }

  private void awaitUnfinishedAtMost(int requestCount) throws InterruptedException {
    monitor.requireWithin(
        FINISH_TIMEOUT,
        "event requests finish",
        () -> dueNanosByUnfinishedRequest.size() <= requestCount);
  }

  private void scheduleRequests(int eventRate, int requestRate) throws InterruptedException {
    int requestsPerProbe = Math.ceilDiv(requestRate, MAX_PROBES_PER_SECOND);
    long startNanos = System.nanoTime();
    for (long tick = 0; !isStopRequested; tick++) {
      long dueNanos = startNanos + tick * 1_000_000_000 / requestRate;
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      ExtraRequest extra = extraRequests.poll();
      if (extra != null) {
        startRequest(generator.generateLiveEvents(extra.eventCount()), extra.dueNanos(), true);
      }
      int requestCount = rateMultiplier;
      long maxUnfinished =
          Math.min(
              MAX_UNFINISHED_REQUESTS, (long) MAX_BACKLOG_SECONDS * requestRate * requestCount);
      int eventCount =
          (int) ((tick + 1) * eventRate / requestRate - tick * eventRate / requestRate);
      for (int index = 0; index < requestCount; index++) {
        if (dueNanosByUnfinishedRequest.size() >= maxUnfinished) {
          updateStats(current -> current.skippedRequestCount++);
        } else {
          boolean isProbed = index == 0 && tick % requestsPerProbe == 0;
          startRequest(generator.generateLiveEvents(eventCount), dueNanos, isProbed);
        }
      }
    }
    isScheduling = false;
  }

  private void startRequest(long[] events, long dueNanos, boolean isProbed) {
    long requestId = registerRequest(events, dueNanos);
    executor.execute(
        monitor.supervise(
            () ->
                runRequest(
                    requestId, events, sink.encodeEvents(encoder, events), dueNanos, isProbed)));
  }

  private void sendRequest(long[] events, EventSink.Request request, boolean isProbed)
      throws InterruptedException {
    long nowNanos = System.nanoTime();
    runRequest(registerRequest(events, nowNanos), events, request, nowNanos, isProbed);
  }

  private long registerRequest(long[] events, long dueNanos) {
    long requestId = listener.registerRequest(events);
    dueNanosByUnfinishedRequest.put(requestId, dueNanos);
    return requestId;
  }

  private void runRequest(
      long requestId, long[] events, EventSink.Request request, long dueNanos, boolean isProbed)
      throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
    EventSink.Commit commit = request.commitEvents(requestId);
    listener.acknowledgeRequest(requestId, commit.snapshotId());
    commitObserver.accept(events, commit.snapshotId());
    updateStats(
        current -> {
          current.acknowledgement.recordNanos(System.nanoTime() - dueNanos);
          current.acknowledgedEventCount += events.length;
          acknowledgedEventCount += events.length;
          current.retryCount += commit.retryCount();
          current.snapshotIds.add(commit.snapshotId());
          commitProgress.recordSnapshot(commit.snapshotId(), System.nanoTime());
        });
    if (isProbed) {
      sink.awaitVisibility(requestId, commit.snapshotId());
      updateStats(
          current -> {
            current.visibility.recordNanos(System.nanoTime() - dueNanos);
            visibilityProgress.recordSnapshot(commit.snapshotId(), System.nanoTime());
          });
    }
    dueNanosByUnfinishedRequest.remove(requestId);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
