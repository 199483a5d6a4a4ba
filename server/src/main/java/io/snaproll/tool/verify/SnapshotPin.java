package io.snaproll.tool.verify;

import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A pin that a background thread renews until {@link #close}. A lapsed pin cannot change a result:
 * a query then gets 410, or a file is missing. Ctrl-C releases it, and after SIGKILL it expires by
 * itself.
 */
final class SnapshotPin implements AutoCloseable {
  private static final int TTL_SECONDS = 300;
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(30);

  private record Reply(String pinId, long snapshotId) {}

  private final NodeClient client;
  private final PrintWriter log;
  private final String path;
  private final long snapshotId;
  private final Thread renewalThread;
  private final Thread cleanup = new Thread(this::releasePin, "pin-cleanup");

  /** Pins {@code requestedId}, or the newest snapshot if it is null. */
  SnapshotPin(NodeClient client, @Nullable Long requestedId, PrintWriter log)
      throws IOException, InterruptedException {
    this.client = client;
    this.log = log;
    Map<String, ?> fields =
        requestedId == null
            ? Map.of("ttl_seconds", TTL_SECONDS)
            : Map.of("ttl_seconds", TTL_SECONDS, "snapshot_id", requestedId);
    Reply reply = client.callJson("POST", "/v1/pins", fields, Reply.class);
    path = "/v1/pins/" + reply.pinId();
    snapshotId = requestedId == null ? reply.snapshotId() : requestedId;
    renewalThread = Thread.ofVirtual().name("pin-renewal").start(this::renewPeriodically);
    Runtime.getRuntime().addShutdownHook(cleanup);
  }

  long getSnapshotId() {
    return snapshotId;
  }

  private void renewPeriodically() {
    while (true) {
      try {
        Thread.sleep(RENEWAL_INTERVAL);
        client.call("PUT", path, Map.of("ttl_seconds", TTL_SECONDS));
      } catch (IOException e) {
        log.println("warning: the pin was not renewed: " + e.getMessage());
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(cleanup);
    } catch (IllegalStateException e) {
      // The JVM is shutting down, so the hook runs.
      return;
    }
    releasePin();
  }

  private void releasePin() {
    renewalThread.interrupt();
    try {
      client.call("DELETE", path, Map.of());
    } catch (IOException e) {
      log.printf("warning: the pin remains for up to %d s: %s%n", TTL_SECONDS, e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
