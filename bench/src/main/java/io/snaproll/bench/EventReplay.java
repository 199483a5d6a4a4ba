package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Generates the events of one recording again, and applies them to a model in snapshot order. Only
 * requests that were committed out of order are held in memory. Not thread-safe.
 */
final class EventReplay {
  private final AnswerModel model;
  private final EventSequence generator;
  private final Queue<Recording.Request> requests;
  private final Queue<Recording.Acknowledgement> acknowledgements;
  private final Map<Long, long[]> eventsByRequestId = new HashMap<>();
  private final int historyEventCount;
  private long generatedEventCount;
  private long lastSnapshotId;

  EventReplay(
      Recording.EventSource source,
      List<Recording.Request> requests,
      List<Recording.Acknowledgement> acknowledgements,
      Marketplace marketplace,
      AnswerModel model) {
    this.model = model;
    this.requests = new ArrayDeque<>(requests);
    this.acknowledgements =
        new PriorityQueue<>(Comparator.comparingLong(Recording.Acknowledgement::snapshotId));
    this.acknowledgements.addAll(acknowledgements);
    generator = source.createGenerator(marketplace);
    historyEventCount = source.countHistoryEvents(marketplace);
  }

  /** Applies the requests up to {@code snapshotId}. */
  void advanceTo(long snapshotId) {
    while (!acknowledgements.isEmpty() && acknowledgements.element().snapshotId() <= snapshotId) {
      Recording.Acknowledgement commit = acknowledgements.remove();
      while (!eventsByRequestId.containsKey(commit.requestId())) {
        generateRequest(requests.remove());
      }
      model.applyEvents(requireNonNull(eventsByRequestId.remove(commit.requestId())));
      lastSnapshotId = commit.snapshotId();
    }
  }

  /** The snapshot of the last request applied. */
  long getLastSnapshotId() {
    return lastSnapshotId;
  }

  private void generateRequest(Recording.Request request) {
    eventsByRequestId.put(
        request.requestId(),
        generatedEventCount < historyEventCount
            ? generator.generateHistoryEvents(request.eventCount())
            : generator.generateLiveEvents(request.eventCount()));
    generatedEventCount += request.eventCount();
  }
}
