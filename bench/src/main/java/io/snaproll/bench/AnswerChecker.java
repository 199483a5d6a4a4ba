package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * Compares sampled answers with the model at exactly the snapshot that each one names.
 *
 * <p>Snapshot order differs from send order, and a request's snapshot is known only from its
 * acknowledgement. But a request sent after snapshot S was observed cannot be part of S. So once
 * all requests sent before that observation are acknowledged, everything up to S is known, and
 * requests and samples up to S are processed in snapshot order. The model only moves forward, so it
 * trails the observations by {@link #MAX_ANSWER_AGE} to leave room for stale answers.
 *
 * <p>The queues are guarded by this object's lock; the model belongs to the checker's thread.
 */
final class AnswerChecker implements CommitListener, AutoCloseable {
  static final Duration MAX_ANSWER_AGE = Duration.ofSeconds(20);

  /** Keeps every digit of a decimal. */
  static final ObjectReader ANSWER_READER =
      ApiClient.JSON.readerFor(Map.class).with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private static final int MAX_QUEUED_SAMPLES = 50_000;
  private static final Duration CATCH_UP_TIMEOUT = ApiClient.RETRY_TIMEOUT.plusMinutes(1);

  private sealed interface Entry {
    long snapshotId();
  }

  private record Commit(long snapshotId, long[] events) implements Entry {}

  private record Sample(long snapshotId, Tile tile, byte[] body) implements Entry {}

  private record Observation(long snapshotId, long sentRequestCount, long timeNanos) {}

  private record PendingRequest(long[] events, long snapshotIdBeforeSend) {}

  private final AnswerModel model;
  private final RunMonitor monitor;
  private final Thread thread;
  private final LongAdder staleSampleCount = new LongAdder();
  private final Map<TileType, LongAdder> checkedCounts = new TreeMap<>();

  private final TreeMap<Long, PendingRequest> pendingRequests = new TreeMap<>();
  private final ArrayDeque<Observation> observations = new ArrayDeque<>();
  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::snapshotId)
              .thenComparing(entry -> entry instanceof Sample));
  private long sentRequestCount;
  private int queuedSampleCount;
  private long observedSnapshotId = -1;
  private long completeSnapshotId = -1;
  private long modelSnapshotId = -1;
  private long catchUpSnapshotId = -1;
  private boolean isIdle;

  AnswerChecker(AnswerModel model, RunMonitor monitor) {
    this.model = model;
    this.monitor = monitor;
    TileType.ALL.forEach(type -> checkedCounts.put(type, new LongAdder()));
    thread = Thread.ofPlatform().name("checker").daemon().unstarted(monitor.supervise(this::run));
    thread.start();
  }

  @Override
  public synchronized long registerRequest(long[] events) {
    pendingRequests.put(sentRequestCount, new PendingRequest(events, observedSnapshotId));
    return sentRequestCount++;
  }

  @Override
  public synchronized void acknowledgeRequest(long requestId, long snapshotId) {
    PendingRequest request = requireNonNull(pendingRequests.remove(requestId));
    if (snapshotId <= request.snapshotIdBeforeSend()) {
      throw new RunFailedException(
          "a request was acknowledged at snapshot_id=%d, but snapshot %d existed before it was sent"
              .formatted(snapshotId, request.snapshotIdBeforeSend()));
    }
    enqueueEntry(new Commit(snapshotId, request.events()));
  }

  /** Queues the JSON {@code body} of an answer whose header named {@code snapshotId}. */
  synchronized void submitSample(Tile tile, long snapshotId, byte[] body) {
    if (snapshotId < modelSnapshotId) {
      staleSampleCount.increment();
    } else if (queuedSampleCount < MAX_QUEUED_SAMPLES) {
      queuedSampleCount++;
      enqueueEntry(new Sample(snapshotId, tile, body));
    }
  }

  /**
   * Waits until the model has reached the highest snapshot observed so far and has checked every
   * sample up to it. Returns that snapshot: answers older than it can no longer be checked.
   */
  long catchUp() throws InterruptedException {
    long snapshotId;
    synchronized (this) {
      snapshotId = observedSnapshotId;
      catchUpSnapshotId = snapshotId;
      isIdle = false;
    }
    monitor.requireWithin(
        CATCH_UP_TIMEOUT,
        "every request up to snapshot " + snapshotId + " is acknowledged",
        () -> hasProcessed(snapshotId));
    return snapshotId;
  }

  /** The number of samples of this type that matched the model. */
  long getCheckedCount(TileType type) {
    return requireNonNull(checkedCounts.get(type)).sum();
  }

  /** The number of samples that named a snapshot which the model had already passed. */
  long getStaleSampleCount() {
    return staleSampleCount.sum();
  }

  String formatCounts() {
    return "%,d answers equal the model, %,d were too stale to check"
        .formatted(
            TileType.ALL.stream().mapToLong(this::getCheckedCount).sum(), getStaleSampleCount());
  }

  private synchronized boolean hasProcessed(long snapshotId) {
    return isIdle && completeSnapshotId >= snapshotId;
  }

  private void enqueueEntry(Entry entry) {
    entries.add(entry);
    if (entry.snapshotId() > observedSnapshotId) {
      observedSnapshotId = entry.snapshotId();
      observations.add(new Observation(observedSnapshotId, sentRequestCount, System.nanoTime()));
    }
  }

  private synchronized @Nullable Entry pollEntry() {
    long firstPendingId = pendingRequests.isEmpty() ? sentRequestCount : pendingRequests.firstKey();
    long cutoffNanos = System.nanoTime() - MAX_ANSWER_AGE.toNanos();
    for (Observation next; (next = observations.peek()) != null; observations.remove()) {
      boolean isDue = next.timeNanos() - cutoffNanos <= 0 || next.snapshotId() <= catchUpSnapshotId;
      if (!isDue || next.sentRequestCount() > firstPendingId) {
        break;
      }
      completeSnapshotId = next.snapshotId();
    }
    Entry entry = entries.peek();
    if (entry == null || entry.snapshotId() > completeSnapshotId) {
      isIdle = true;
      return null;
    }
    isIdle = false;
    modelSnapshotId = entry.snapshotId();
    if (entry instanceof Sample) {
      queuedSampleCount--;
    }
    return entries.remove();
  }

  private void run() throws InterruptedException {
    while (!Thread.interrupted()) {
      switch (pollEntry()) {
        case null -> Thread.sleep(10);
        case Sample sample -> checkSample(sample);
        case Commit commit -> model.applyEvents(commit.events());
      }
    }
  }

  private void checkSample(Sample sample) {
    requireCorrectAnswer(model, sample.tile(), sample.snapshotId(), sample.body());
    requireNonNull(checkedCounts.get(sample.tile().type())).increment();
  }

  /** Fails the run unless {@code body} is the answer of the model, which is at that snapshot. */
  static void requireCorrectAnswer(AnswerModel model, Tile tile, long snapshotId, byte[] body) {
    String query = tile.formatTarget() + " at snapshot " + snapshotId;
    Map<?, ?> answer;
    try {
      answer = ANSWER_READER.readValue(body);
    } catch (JacksonException e) {
      throw new RunFailedException("invalid JSON for " + query + ": " + e.getOriginalMessage());
    }
    requireEqual(query, "snapshot_id", snapshotId, answer.get("snapshot_id"));
    requireEqual(query, "columns", model.getColumnNames(tile), answer.get("columns"));
    if (!(answer.get("rows") instanceof List<?> rows)) {
      throw new RunFailedException("the answer to " + query + " has no rows array");
    }
    requireEqualRows(query, model.computeRows(tile), rows);
  }

  /** Fails the run with the first row that differs. */
  static void requireEqualRows(String query, List<?> expectedRows, List<?> actualRows) {
    if (expectedRows.equals(actualRows)) {
      return;
    }
    for (int index = 0; index < Math.max(expectedRows.size(), actualRows.size()); index++) {
      requireEqual(
          query,
          "row " + index,
          index < expectedRows.size() ? expectedRows.get(index) : "no row",
          index < actualRows.size() ? actualRows.get(index) : "no row");
    }
  }

  private static void requireEqual(
      String query, String field, Object expected, @Nullable Object actual) {
    if (!expected.equals(actual)) {
      throw new RunFailedException(
          "wrong answer to %s, %s:%n  expected %s%n  actual   %s"
              .formatted(query, field, expected, actual));
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
