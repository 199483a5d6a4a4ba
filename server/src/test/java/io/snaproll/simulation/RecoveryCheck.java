package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;

import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.schema.View;
import io.snaproll.simulation.EventModel.Question;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Checks that the cluster recovers with no operator once the faults have stopped. */
final class RecoveryCheck {
  /** Includes the 10 s after which a lost node is replaced, and the 10 s of a stalled operation. */
  private static final long RECOVERY_TIMEOUT_MICROS = 30 * SECOND;

  private static final long ERASURE_TIMEOUT_MICROS = 180 * SECOND;
  private static final long VISIBILITY_TIMEOUT_MICROS = 10 * SECOND;
  private static final long RETRY_INTERVAL_MICROS = 250 * MILLISECOND;
  private static final double EXPIRY_CHECK_RATE = 0.1;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private long acknowledgedSnapshotId;

  RecoveryCheck(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
  }

  void run() {
    removeMachineAtRandom();
    waitUntil(
        this::isEveryNodeReady,
        this::restartDrainedMachines,
        RECOVERY_TIMEOUT_MICROS,
        "every node is ready");
    waitUntil(
        () -> simulation.history.getSchemas().listActiveBackfills().isEmpty(),
        () -> {},
        RECOVERY_TIMEOUT_MICROS,
        "every backfill ends");
    if (simulation.rebuilds.checkRebuild().hasTwoGenerations()) {
      waitUntil(
          () -> !simulation.history.getState().getFullRebuild().hasTwoGenerations(),
          () -> {},
          RECOVERY_TIMEOUT_MICROS,
          "the rebuild ends");
      simulation.rebuilds.checkRebuild();
    }
    if (simulation.history.getState().getErasures().count() > 0) {
      checkErasureEnds();
    }
    commitRequest();
    checkReadable(List.of(createRequest(acknowledgedSnapshotId, null)), RECOVERY_TIMEOUT_MICROS);

    commitRequest();
    checkReadable(List.of(createRequest(acknowledgedSnapshotId, null)), VISIBILITY_TIMEOUT_MICROS);

    List<ReadClients.Request> requests = new ArrayList<>();
    for (long heldId : simulation.history.getState().getRetention().listHeldSnapshotIds()) {
      requests.add(createRequest(0, heldId));
    }
    requests.add(createRequest(0, simulation.history.getState().getOldestRetainedSnapshotId()));
    checkReadable(requests, RECOVERY_TIMEOUT_MICROS);

    if (scheduler.drawChance(EXPIRY_CHECK_RATE)) {
      checkExpiry(acknowledgedSnapshotId - 1);
    }

    // A delayed request may have started an erasure during the recovery.
    if (simulation.history.getState().getErasures().rewritesData()) {
      checkErasureEnds();
    }

    simulation.machines.forEach(Machine::crash);
    simulation.storage.losePower(1);
    simulation.history.checkLakeContent();
    scheduler.runFor(0);
  }

  /** No event is sent meanwhile, so the cluster must make progress on an idle lake. */
  void checkErasureEnds() {
    LakeState state = simulation.history.getState();
    waitUntil(
        () -> state.getErasures().phase() == Erasures.Phase.COMPLETE,
        () -> state.listPinsBlockingErasure().forEach(simulation.holds::deletePin),
        ERASURE_TIMEOUT_MICROS,
        "the erasure completes");
    ErasureCheck erasedValues = simulation.history.erasedValues;
    Map<String, Set<String>> remaining = erasedValues.findErasedEmails();
    waitUntil(
        remaining::isEmpty,
        () -> {
          remaining.clear();
          remaining.putAll(erasedValues.findErasedEmails());
        },
        RECOVERY_TIMEOUT_MICROS,
        remaining);
  }

  /** A lost machine need not return, as long as the others have every role. */
  private void removeMachineAtRandom() {
    List<Machine> others = new ArrayList<>(simulation.machines);
    Machine lost = others.remove(scheduler.random().nextInt(others.size()));
    if (scheduler.drawChance(0.1)
        && Arrays.stream(Role.values())
            .allMatch(role -> others.stream().anyMatch(machine -> machine.hasRole(role)))) {
      lost.crash();
      simulation.machines.remove(lost);
    }
  }

  /** A drain must complete, unless the lost machine was the one that could take over a role. */
  private void restartDrainedMachines() {
    boolean hasEveryRole =
        Arrays.stream(Role.values())
            .noneMatch(role -> simulation.listMachines(role).stream().allMatch(Machine::isDrained));
    for (Machine machine : simulation.machines) {
      if (machine.isDrainComplete()) {
        scheduler.count(Coverage.COMPLETED_DRAIN);
      } else if (hasEveryRole || !machine.isDrained()) {
        continue;
      }
      machine.crash();
      machine.start();
    }
  }

  private void checkExpiry(long snapshotId) {
    waitUntil(
        () -> simulation.history.getState().getOldestRetainedSnapshotId() > snapshotId,
        () -> {},
        2 * simulation.scenario.config().snapshotRetentionMillis() * MILLISECOND + SECOND,
        "snapshot " + snapshotId + " expires");
  }

  private boolean isEveryNodeReady() {
    return simulation.machines.stream().allMatch(Machine::isReady);
  }

  private void commitRequest() {
    long previousId = simulation.history.getLatestSnapshotId();
    waitUntil(
        () -> acknowledgedSnapshotId > previousId,
        () ->
            simulation.writes.sendRequest(
                snapshotId ->
                    acknowledgedSnapshotId = Math.max(acknowledgedSnapshotId, snapshotId)),
        RECOVERY_TIMEOUT_MICROS,
        "a request is acknowledged");
  }

  /** Repeats each request on each serving node until it gets an answer or a legitimate 410. */
  private void checkReadable(List<ReadClients.Request> requests, long timeoutMicros) {
    record Probe(Machine machine, ReadClients.Request request) {
      @Override
      public String toString() {
        return machine.getNodeId() + " " + request.formatQueries().getFirst();
      }
    }
    List<Probe> unanswered = new ArrayList<>();
    for (Machine machine : simulation.listMachines(Role.SERVE)) {
      requests.stream()
          .filter(request -> !request.questions().isEmpty())
          .forEach(request -> unanswered.add(new Probe(machine, request)));
    }
    Runnable sendProbes =
        () -> {
          for (Probe probe : List.copyOf(unanswered)) {
            simulation.reads.send(
                probe.machine(),
                probe.request(),
                (_, refusal) -> {
                  if (refusal == null
                      || refusal.code() == ErrorCode.SNAPSHOT_EXPIRED
                      || isOutdated(probe.request())) {
                    unanswered.remove(probe);
                  } else if (refusal.code() == ErrorCode.VIEW_RESTATING
                      && probe.request().snapshotId() != null
                      && unanswered.remove(probe)) {
                    removeView(probe.request(), RestatementCheck.parseViewName(refusal.detail()))
                        .ifPresent(rest -> unanswered.add(new Probe(probe.machine(), rest)));
                  }
                });
          }
        };
    waitUntil(unanswered::isEmpty, sendProbes, timeoutMicros, unanswered);
  }

  /** A view is never readable at a snapshot within its restatement, but the others must be. */
  private static Optional<ReadClients.Request> removeView(
      ReadClients.Request request, String viewName) {
    List<Question> rest =
        request.questions().stream()
            .filter(question -> !question.viewName().equals(viewName))
            .toList();
    return rest.isEmpty()
        ? Optional.empty()
        : Optional.of(new ReadClients.Request(rest, 0, request.snapshotId(), null, null));
  }

  private ReadClients.Request createRequest(long minSnapshotId, Long snapshotId) {
    List<Question> fullViews =
        listReadableViews(minSnapshotId, snapshotId).stream()
            .filter(view -> ViewModel.of(view).input() != ViewInput.OVERFLOWING)
            .map(view -> new Question(view.name(), null, true, true))
            .toList();
    return new ReadClients.Request(fullViews, minSnapshotId, snapshotId, null, null);
  }

  /** A schema change that was delayed may drop a view after its probe was made. */
  private boolean isOutdated(ReadClients.Request request) {
    List<String> names =
        listReadableViews(request.minSnapshotId(), request.snapshotId()).stream()
            .map(View::name)
            .toList();
    return !names.containsAll(request.questions().stream().map(Question::viewName).toList());
  }

  private List<View> listReadableViews(long minSnapshotId, Long snapshotId) {
    SchemaCatalog.Versions versions = simulation.history.getSchemas();
    if (snapshotId == null) {
      return versions.listReadyViews(versions.getLatest(), minSnapshotId);
    }
    boolean isHeld = simulation.history.getState().isHeld(snapshotId);
    return versions.listReadyViews(
        isHeld ? versions.findSchema(snapshotId) : versions.getLatest(), snapshotId);
  }

  private void waitUntil(
      BooleanSupplier condition, Runnable attempt, long timeoutMicros, Object description) {
    for (long waited = 0; waited < timeoutMicros; waited += RETRY_INTERVAL_MICROS) {
      attempt.run();
      if (scheduler.runUntil(condition, RETRY_INTERVAL_MICROS)) {
        return;
      }
    }
    scheduler.check(
        false, "without faults, timeout after %d s: %s", timeoutMicros / SECOND, description);
    scheduler.runFor(0);
  }
}
