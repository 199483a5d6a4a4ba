package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * Shares the leader's observations of the log's end, so that the store's load does not grow with
 * the cluster. A request is answered only from a store operation that began after it arrived, and
 * the reply echoes the requester's own clock. So a delayed message, a skewed clock or a deposed
 * leader cannot make a snapshot look fresher than it is. State belongs to the log executor.
 */
final class LogEndRelay {
  /** A requester whose replies are older polls the store itself. */
  static final long REPLY_TIMEOUT_MILLIS = 500;

  record FindLogEnd(long sendMillis) implements Message {}

  record LogEndFound(long echoedIncarnation, long echoedMillis, long snapshotId)
      implements Message {}

  /** Learns that the lake had no snapshot after {@code snapshotId} at a local monotonic time. */
  interface Listener {
    void onLogEnd(long snapshotId, long monotonicMillis);
  }

  private record Request(Member sender, long sendMillis, long receiveMillis) {}

  private final Environment environment;
  private final Transport transport;
  private final Deque<Request> requests = new ArrayDeque<>();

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
            listener.onLogEnd(reply.snapshotId(), reply.echoedMillis());
          }
        });
  }

  void requestLogEnd(Member leader) {
    transport.send(leader, new FindLogEnd(environment.monotonicMillis()));
  }

  /** Shares the result of this node's store operation that began at {@code startMillis}. */
  void answerRequests(long snapshotId, long startMillis) {
    while (!requests.isEmpty() && requests.getFirst().receiveMillis() < startMillis) {
      Request request = requests.removeFirst();
      transport.send(
          request.sender(),
          new LogEndFound(request.sender().incarnation(), request.sendMillis(), snapshotId));
    }
  }

  private void enqueue(Member sender, FindLogEnd message) {
    long nowMillis = environment.monotonicMillis();
    requests.addLast(new Request(sender, message.sendMillis(), nowMillis));
    while (nowMillis - requests.getFirst().receiveMillis() > REPLY_TIMEOUT_MILLIS) {
      requests.removeFirst();
    }
  }
}
