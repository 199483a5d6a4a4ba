package io.snaproll.acceptance.workload;

import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;

import io.snaproll.acceptance.harness.Endpoint;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.Operation;
import io.snaproll.acceptance.history.Read;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * A client that pins or tags a snapshot, reads it from random nodes until well past its retention,
 * releases it and starts over. Holders 0 and 1 keep their first tag and pin for the whole run. The
 * others often ask for a snapshot that is about to expire: the request may fail, but if it succeeds
 * the snapshot must stay.
 */
final class SnapshotHolder extends RandomReader {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final long READ_INTERVAL_MILLIS = 100;
  private static final int READS_PER_RENEWAL = 50;
  private static final int PIN_TTL_SECONDS = 600;

  private final List<? extends Endpoint> nodes;
  private final int holderIndex;
  private final BooleanSupplier isRunning;
  private final Set<String> receivedPinIds = new HashSet<>();

  SnapshotHolder(
      Context context, int holderIndex, SplittableRandom random, BooleanSupplier isRunning) {
    super(context, random);
    this.holderIndex = holderIndex;
    this.isRunning = isRunning;
    nodes = context.deployment().getNodes("serve");
  }

  void holdSnapshots() {
    boolean isPermanent = holderIndex < 2;
    for (int holdIndex = 0; isRunning.getAsBoolean(); holdIndex++) {
      sleepWhileRunning(1_000);
      long snapshotId = client.getHighestAcknowledgedSnapshotId();
      if (snapshotId == 0) {
        continue;
      }
      boolean racesExpiry = !isPermanent && random.nextBoolean();
      if (racesExpiry) {
        sleepWhileRunning(random.nextLong(retentionMillis, 2 * retentionMillis));
      }
      long durationMillis =
          isPermanent
              ? Integer.MAX_VALUE
              : random.nextLong(2 * retentionMillis, 4 * retentionMillis);
      if (holderIndex % 2 == 0) {
        holdTag("holder-%d-%d".formatted(holderIndex, holdIndex), snapshotId, durationMillis);
      } else {
        holdPin(snapshotId, racesExpiry, durationMillis);
      }
    }
  }

  /** Waits for a pin request in flight. */
  synchronized boolean hasReceivedPin(String pinId) {
    return receivedPinIds.contains(pinId);
  }

  private void holdTag(String name, long snapshotId, long durationMillis) {
    String path = "/v1/tags/" + name;
    String json = "{\"snapshot_id\":%d}".formatted(snapshotId);
    if (sendRequest("PUT", path, json, Set.of(200, 201, 410)).status() / 100 == 2) {
      client.recordOperation(new Operation.HoldGranted(snapshotId, snapshotId, snapshotId));
      readSnapshot(
          Read.Exactly.ofTag(snapshotId, name),
          durationMillis,
          () -> sendRequest("PUT", path, json, Set.of(200)));
      releaseHold(path, snapshotId);
    }
  }

  /** Pins exactly {@code knownSnapshotId}, or else the newest snapshot, which cannot be older. */
  private void holdPin(long knownSnapshotId, boolean isExact, long durationMillis) {
    String ttlField = "\"ttl_seconds\":" + PIN_TTL_SECONDS;
    String snapshotField = isExact ? ",\"snapshot_id\":" + knownSnapshotId : "";
    Set<Integer> allowedStatuses = isExact ? Set.of(201, 410) : Set.of(201);
    Response response = createPin("{" + ttlField + snapshotField + "}", allowedStatuses);
    if (response.status() == 201) {
      long snapshotId = response.getSnapshotId();
      String path = "/v1/pins/" + response.getField("pin_id").asString();
      client.recordOperation(
          new Operation.HoldGranted(
              snapshotId, knownSnapshotId, isExact ? knownSnapshotId : Long.MAX_VALUE));
      readSnapshot(
          Read.Exactly.ofPin(snapshotId),
          durationMillis,
          () -> sendRequest("PUT", path, "{" + ttlField + "}", Set.of(200)));
      releaseHold(path, snapshotId);
    }
  }

  private synchronized Response createPin(String json, Set<Integer> allowedStatuses) {
    Response response = sendRequest("POST", "/v1/pins", json, allowedStatuses);
    if (response.status() == 201) {
      receivedPinIds.add(response.getField("pin_id").asString());
    }
    return response;
  }

  private void readSnapshot(Read.Exactly selector, long durationMillis, Runnable renewal) {
    long endMillis = getMonotonicMillis() + durationMillis;
    for (int readCount = 1;
        isRunning.getAsBoolean() && getMonotonicMillis() < endMillis;
        readCount++) {
      client.readTiles(chooseNode(), List.of(generator.generateTile()), selector);
      if (readCount % READS_PER_RENEWAL == 0) {
        renewal.run();
      }
      Waiting.sleepMillis(READ_INTERVAL_MILLIS);
    }
    // Refusals alone would break no check, so at the end of the run every node must answer.
    if (!isRunning.getAsBoolean() && !client.isAborted()) {
      nodes.forEach(node -> client.waitUntilAnswered(node, generator.generateTile(), selector));
    }
  }

  private void releaseHold(String path, long snapshotId) {
    client.recordOperation(new Operation.HoldReleased(snapshotId));
    // 404 follows an attempt whose outcome was unknown.
    sendRequest("DELETE", path, "", Set.of(204, 404));
  }

  private Response sendRequest(
      String method, String path, String json, Set<Integer> allowedStatuses) {
    long deadlineMillis = getMonotonicMillis() + PIN_TTL_SECONDS * 1000L;
    while (true) {
      Endpoint node = chooseNode();
      Response response = node.getClient().sendJson(method, path, json, REQUEST_TIMEOUT);
      // An expired snapshot cannot be tagged while an erasure rewrites the data.
      boolean awaitsErasure =
          method.equals("PUT")
              && allowedStatuses.contains(410)
              && response.status() == 409
              && response.body().contains("GET /v1/erasure");
      if (!(awaitsErasure || Response.isRetryable(response.status()))
          || client.isAborted()
          || getMonotonicMillis() > deadlineMillis) {
        if (!allowedStatuses.contains(response.status())) {
          String request = "%s %s %s on node=%s".formatted(method, path, json, node.getId());
          client.recordOperation(
              new Operation.RequestRejected(request, response.status(), response.body()));
        }
        return response;
      }
      Waiting.sleepMillis(READ_INTERVAL_MILLIS);
    }
  }

  private void sleepWhileRunning(long durationMillis) {
    long endMillis = getMonotonicMillis() + durationMillis;
    while (isRunning.getAsBoolean() && getMonotonicMillis() < endMillis) {
      Waiting.sleepMillis(READ_INTERVAL_MILLIS);
    }
  }

  private Endpoint chooseNode() {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
