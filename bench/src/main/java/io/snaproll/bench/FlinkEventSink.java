package io.snaproll.bench;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Sends the normalized workload's rows to Flink. Its upsert tables take the last row of a key, not
 * the highest version, so this class drops duplicates and superseded rows, at no cost to Flink, and
 * sends one request at a time. Thread-safe.
 */
final class FlinkEventSink implements EventSink {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ApiClient gateway;
  private final VisibilityPoller poller;
  private final ReentrantLock sendLock = new ReentrantLock(true);
  private final RowVersions versions = new RowVersions();

  FlinkEventSink(ApiClient gateway) {
    this.gateway = gateway;
    poller =
        new VisibilityPoller(POLL_INTERVAL, () -> gateway.query(0, "/visible", -1).snapshotId());
  }

  @Override
  public Request encodeEvents(EventEncoder encoder, long[] events) {
    return requestId -> {
      sendLock.lockInterruptibly();
      try {
        long[] newEvents = Arrays.stream(events).filter(versions::applyEvent).toArray();
        ApiClient.Reply reply =
            gateway.postEvents(0, Long.toString(requestId), encoder.encodeEvents(newEvents));
        return new Commit(reply.snapshotId(), reply.retryCount());
      } finally {
        sendLock.unlock();
      }
    };
  }

  @Override
  public void awaitVisibility(long requestId, long snapshotId) throws InterruptedException {
    poller.awaitVisibility(snapshotId);
  }
}
