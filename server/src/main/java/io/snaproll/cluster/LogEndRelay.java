package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Passes observations of the log's end from the leader to the core and down the relays, so that the
 * store's load does not grow with the cluster. A reply gives the time of an observation on the
 * requester's own clock: the send time of a request that arrived before the observation, plus most
 * of the time between the two. That is never later than the true time, on any number of hops. So a
 * delayed message, a skewed clock or a deposed leader cannot make a snapshot look fresher than it
 * is. State belongs to the log executor.
 */
final class LogEndRelay {
  /** A requester whose replies are older polls the store itself. */
  static final long REPLY_TIMEOUT_MILLIS = 500;

  private static final long REQUEST_LIFETIME_MILLIS = 1_000;

  /** Leaves room for a monotonic clock that is slewed at the highest rate that Linux allows. */
  private static final long CREDITED_PERCENT = 80;

  record FindLogEnd(long sendMillis) implements Message {}

  record LogEndFound(long echoedIncarnation, long observedMillis, long snapshotId)
      implements Message {}

  /** Learns that the lake had no snapshot after {@code snapshotId} at a local monotonic time. */
  interface Listener {
    void onLogEnd(long snapshotId, long monotonicMillis);
  }

  private record Request(Member sender, long sendMillis, long receiveMillis) {}

  private final Environment environment;
  private final Transport transport;
  private final Deque<Request> requests = new ArrayDeque<>();
  private long lastForwardedMillis = Freshness.NEVER;

  LogEndRelay(
      Environment environment,
      Transport transport,
      Member self,
      Executor logExecutor,
      Listener listener) {
    this.environment = environment;
    this.transport = transport;
    transport.register(FindLogEnd.class, logExecutor, this::enqueue);
    transport.register(
        LogEndFound.class,
        logExecutor,
        (_, reply) -> {
          if (reply.echoedIncarnation() == self.incarnation()) {
            listener.onLogEnd(
                reply.snapshotId(),
                Math.min(reply.observedMillis(), environment.monotonicMillis()));
          }
        });
  }

  void requestLogEnd(Member source) {
    transport.send(source, new FindLogEnd(environment.monotonicMillis()));
  }

  /**
   * Shares the result of this node's store operation that began at {@code startMillis}. Each commit
   * is one, so a request is answered only once.
   */
  void answerRequests(long snapshotId, long startMillis) {
    sendReplies(snapshotId, startMillis);
    requests.removeIf(request -> request.receiveMillis() < startMillis);
  }

  /** Shares another node's observation at once, so that a hop adds no request interval. */
  void forwardObservation(long snapshotId, long observedMillis) {
    if (observedMillis > lastForwardedMillis) {
      lastForwardedMillis = observedMillis;
      sendReplies(snapshotId, observedMillis);
    }
  }

  private void sendReplies(long snapshotId, long observedMillis) {
    removeExpiredRequests(observedMillis);
    Map<Long, Request> newestByIncarnation = new LinkedHashMap<>();
    for (Request request : requests) {
      if (request.receiveMillis() < observedMillis) {
        newestByIncarnation.put(request.sender().incarnation(), request);
      }
    }
    newestByIncarnation.forEach(
        (incarnation, request) -> {
          // Both times are rounded down, so their difference can be 1 ms too large.
          long elapsedMillis = observedMillis - request.receiveMillis() - 1;
          long requesterMillis = request.sendMillis() + elapsedMillis * CREDITED_PERCENT / 100;
          transport.send(
              request.sender(), new LogEndFound(incarnation, requesterMillis, snapshotId));
        });
  }

  private void enqueue(Member sender, FindLogEnd message) {
    long nowMillis = environment.monotonicMillis();
    requests.addLast(new Request(sender, message.sendMillis(), nowMillis));
    removeExpiredRequests(nowMillis);
  }

  private void removeExpiredRequests(long nowMillis) {
    while (!requests.isEmpty()
        && nowMillis - requests.getFirst().receiveMillis() > REQUEST_LIFETIME_MILLIS) {
      requests.removeFirst();
    }
  }
}
