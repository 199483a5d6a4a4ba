package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Member.Role;
import io.snaproll.schema.CheckConstraint;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.simulation.EventModel.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/**
 * Producers, and the check that the history consists of their requests: each whole, in one
 * snapshot, at most once, and in the snapshot that was acknowledged. A request's first row in each
 * table has a new key, which identifies the request; its other rows compete for a few hot keys.
 */
final class WriteClients {
  private static final long FIRST_REQUEST_KEY = 1_000;
  private static final int MAX_ATTEMPT_COUNT = 5;

  private static final class Request {
    final long id;
    final String idempotencyKey;

    /** Every attempt counts as validated by it, however late it is sent. */
    final Schema schema;

    final List<Event> events = new ArrayList<>();
    Long committedSnapshotId;
    boolean acknowledged;
    int attemptCount;
    int refusedAttemptCount;

    Request(long id, String idempotencyKey, Schema schema) {
      this.schema = schema;
      this.id = id;
      this.idempotencyKey = idempotencyKey;
    }
  }

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final List<Request> requests = new ArrayList<>();
  private final Map<String, Request> committedRequestsByKey = new HashMap<>();

  WriteClients(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
  }

  /** Sends a new request; {@code callback} gets the snapshot id of each acknowledgement. */
  void sendRequest(LongConsumer callback) {
    String idempotencyKey = scheduler.drawChance(0.6) ? "key-" + requests.size() : null;
    if (!requests.isEmpty() && scheduler.drawChance(0.05)) {
      idempotencyKey = scheduler.drawElement(requests).idempotencyKey;
    }
    sendAttempt(simulation.drawMachine(Role.INGEST), createRequest(idempotencyKey), callback);
  }

  /** Sends a new request once, without an idempotency key. */
  void sendRequestTo(Machine machine, LongConsumer callback) {
    sendAttempt(machine, createRequest(null), callback);
  }

  /** Sends one request that adds a row to each day of {@code sellerCount} sellers. */
  void sendDenseRequest(Machine machine, int sellerCount, LongConsumer callback) {
    Schema schema = simulation.history.getSchemas().getLatest();
    Request request = new Request(FIRST_REQUEST_KEY + requests.size(), null, schema);
    for (int i = 0; i < sellerCount * EventModel.DAY_COUNT; i++) {
      long id = i == 0 ? request.id : i;
      request.events.add(
          new Event(0, id, request.id, false, i % sellerCount, i / sellerCount, 100, 0));
    }
    requests.add(request);
    sendAttempt(machine, request, callback);
  }

  /** Draws a hot key, or that of a request. */
  long drawKey() {
    return scheduler.drawChance(0.5)
        ? scheduler.random().nextInt(simulation.scenario.hotKeyCount())
        : FIRST_REQUEST_KEY + scheduler.random().nextInt(requests.size() + 1);
  }

  private Request createRequest(String idempotencyKey) {
    Schema schema = simulation.history.getSchemas().getLatest();
    Request request = new Request(FIRST_REQUEST_KEY + requests.size(), idempotencyKey, schema);
    int tableMask = scheduler.drawElement(List.of(1, 1, 1, 1, 1, 2, 3, 5));
    for (int tableId = 0; tableId < schema.tables().size(); tableId++) {
      if ((tableMask & (1 << tableId)) != 0 && !schema.tables().get(tableId).isDropped()) {
        addEvents(request, tableId);
      }
    }
    requests.add(request);
    return request;
  }

  /** Checks that the {@code events} of a new snapshot are a sequence of uncommitted requests. */
  void checkCommit(long snapshotId, List<Event> events) {
    Map<Long, List<Event>> eventsByRequestId = new HashMap<>();
    long requestId = -1;
    for (Event event : events) {
      requestId = event.id() >= FIRST_REQUEST_KEY ? event.id() : requestId;
      eventsByRequestId.computeIfAbsent(requestId, _ -> new ArrayList<>()).add(event);
    }
    eventsByRequestId.forEach(
        (id, actual) ->
            checkCommit(snapshotId, requests.get((int) (id - FIRST_REQUEST_KEY)), actual));
  }

  private void checkCommit(long snapshotId, Request request, List<Event> actual) {
    scheduler.check(
        actual.equals(request.events),
        "snapshot %d holds %s, expected %s",
        snapshotId,
        actual,
        request.events);
    scheduler.check(
        request.committedSnapshotId == null,
        "request %d is in snapshots %d and %d",
        request.id,
        request.committedSnapshotId,
        snapshotId);
    scheduler.check(
        request.idempotencyKey == null
            || committedRequestsByKey.put(request.idempotencyKey, request) == null,
        "idempotency key %s was committed twice",
        request.idempotencyKey);
    request.committedSnapshotId = snapshotId;
    checkNotRefused(request);
  }

  private void addEvents(Request request, int tableId) {
    request.events.add(drawUpsert(request.schema, tableId, request.id, 1));
    SplittableRandom random = scheduler.random();
    for (int i = random.nextInt(5); i > 0; i--) {
      long id = random.nextInt(simulation.scenario.hotKeyCount());
      // Versions grow slowly, so that many events are stale or tie with the current row.
      long version = requests.size() / 4L + random.nextInt(4);
      request.events.add(
          scheduler.drawChance(0.15)
              ? new Event(tableId, id, version, true, 0, 0, 0, 0)
              : drawUpsert(request.schema, tableId, id, version));
    }
  }

  private Event drawUpsert(Schema schema, int tableId, long id, long version) {
    SplittableRandom random = scheduler.random();
    return new Event(
        tableId,
        id,
        version,
        false,
        random.nextInt(EventModel.SELLER_COUNT),
        random.nextInt(EventModel.DAY_COUNT),
        random.nextLong(-100_000, 1_000_000),
        drawBonus(schema, schema.tables().get(tableId)));
  }

  /** Like ingestion, it lets no view of {@code schema} overflow. */
  private long drawBonus(Schema schema, Table table) {
    if (!EventModel.hasBonus(table)) {
      return 0;
    }
    boolean fitsLargeBonus =
        schema.viewsOf(table).stream()
            .filter(view -> !CheckConstraint.isValidationName(view.name()))
            .allMatch(view -> ViewModel.of(view).bonusFactor() < SchemaClients.LARGE_BONUS);
    return fitsLargeBonus && scheduler.drawChance(0.03)
        ? SchemaClients.LARGE_BONUS
        : scheduler.random().nextInt(100);
  }

  private void sendAttempt(Machine machine, Request request, LongConsumer callback) {
    request.attemptCount++;
    machine.<Long>call(
        (node, _) ->
            node.getIngest()
                .submit(
                    simulation.erasures.addEmails(
                        EventModel.toBatches(request.schema, request.events)),
                    request.idempotencyKey,
                    request.id),
        (snapshotId, refusal) -> {
          if (refusal == null) {
            checkAcknowledgement(request, snapshotId);
            callback.accept(snapshotId);
          } else {
            checkRefusal(request, refusal);
          }
        });
    if (request.idempotencyKey != null && request.attemptCount < MAX_ATTEMPT_COUNT) {
      scheduler.schedule(
          scheduler.drawDuration(20 * MILLISECOND, 10 * SECOND),
          () -> {
            if (!request.acknowledged || scheduler.drawChance(0.1)) {
              sendAttempt(simulation.drawMachine(Role.INGEST), request, callback);
            }
          });
    }
  }

  private void checkAcknowledgement(Request request, Long snapshotId) {
    scheduler.count(
        request.acknowledged ? Coverage.REPEATED_IDEMPOTENCY_KEY : Coverage.ACKNOWLEDGED_WRITE);
    request.acknowledged = true;
    scheduler.check(
        snapshotId.equals(request.committedSnapshotId),
        "request %d was acknowledged in snapshot %d, but is durable in snapshot %d",
        request.id,
        snapshotId,
        request.committedSnapshotId);
  }

  private void checkRefusal(Request request, RequestException refusal) {
    if (refusal.code() == ErrorCode.UNAVAILABLE) {
      scheduler.count(Coverage.UNKNOWN_WRITE_OUTCOME);
      return;
    }
    request.refusedAttemptCount++;
    checkNotRefused(request);
    if (refusal.code() != ErrorCode.OVERLOADED) {
      scheduler.count(Coverage.IDEMPOTENCY_CONFLICT);
      Request owner = committedRequestsByKey.getOrDefault(request.idempotencyKey, request);
      scheduler.check(
          refusal.code() == ErrorCode.UNPROCESSABLE && owner.id != request.id,
          "request %d was refused with %s: %s",
          request.id,
          refusal.code(),
          refusal.detail());
    }
  }

  private void checkNotRefused(Request request) {
    scheduler.check(
        request.committedSnapshotId == null || request.refusedAttemptCount < request.attemptCount,
        "request %d is committed, although each attempt got a 4xx status",
        request.id);
  }
}
