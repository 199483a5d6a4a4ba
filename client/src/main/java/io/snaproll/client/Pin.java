package io.snaproll.client;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps one snapshot queryable until it is closed. A virtual thread renews it three times in each
 * lifetime, so it ends soon after this process does. Thread-safe.
 */
public final class Pin implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Pin.class.getName());
  private static final int RENEWALS_PER_LIFETIME = 3;

  record PinBody(String pinId, long snapshotId) {}

  private final Nodes nodes;
  private final PinBody pin;
  private final Thread renewer;
  private final AtomicBoolean closed = new AtomicBoolean();

  private Pin(Nodes nodes, PinBody pin, Duration lifetime) {
    this.nodes = nodes;
    this.pin = pin;
    renewer = Thread.ofVirtual().name("snaproll-pin").unstarted(() -> renewUntilClosed(lifetime));
  }

  static Pin create(Nodes nodes, Map<String, Long> request, Duration lifetime) {
    byte[] body =
        nodes.send(
            new Nodes.Request(
                "POST",
                "/v1/pins",
                Json.MAPPER.writeValueAsBytes(request),
                UUID.randomUUID().toString()));
    Pin pin = new Pin(nodes, Json.MAPPER.readValue(body, PinBody.class), lifetime);
    pin.renewer.start();
    return pin;
  }

  public long snapshotId() {
    return pin.snapshotId();
  }

  /** Answers {@code queries} at the pinned snapshot, or throws {@code snapshot_expired}. */
  public Answer query(Query... queries) {
    return PageReader.readPage(nodes, "snapshot", pin.snapshotId(), queries);
  }

  /** Releases the snapshot. If no node answers, the pin ends with its lifetime. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      renewer.interrupt();
      trySend("DELETE", Map.of());
    }
  }

  private void renewUntilClosed(Duration lifetime) {
    try {
      do {
        Thread.sleep(lifetime.dividedBy(RENEWALS_PER_LIFETIME));
      } while (trySend("PUT", Map.of("ttl_seconds", lifetime.toSeconds())));
    } catch (InterruptedException e) {
      LOG.log(Level.DEBUG, "Pin {0} is closed", pin.pinId());
    }
  }

  /** Returns false if the pin no longer exists. */
  private boolean trySend(String method, Map<String, Long> body) {
    try {
      nodes.send(Nodes.Request.ofJson(method, "/v1/pins/" + pin.pinId(), body));
      return true;
    } catch (RuntimeException e) {
      LOG.log(
          closed.get() ? Level.DEBUG : Level.WARNING,
          "{0} of pin {1} failed: {2}",
          method,
          pin.pinId(),
          e);
      return !(e instanceof SnaprollException refusal && refusal.code().equals("not_found"));
    }
  }
}
