package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;

import io.snaproll.lake.Command;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.simulation.SimulatedStore.Step;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Injects faults of a subset of the kinds, which each seed draws. Every fault ends by the
 * scenario's fault end. A store trigger aims a fault at one step of a write, because a fault at a
 * random time rarely hits a window of a millisecond.
 */
final class FaultInjector {
  private static final int MAX_MACHINE_COUNT = 6;
  private static final long MAX_CLOCK_ERROR_MILLIS = 3 * 86_400_000L;
  private static final List<String> DERIVED_PREFIXES =
      List.of("changelog/", "index/", "checkpoints/", "rollups/");
  private static final List<String> TRIGGER_PREFIXES =
      List.of(
          "log/",
          "log/",
          "log/",
          "data/",
          "data/",
          "manifests/",
          "boundary/",
          "changelog/",
          "index/",
          "checkpoints/",
          "rollups/");

  private enum Kind {
    CRASH,
    SHUTDOWN,
    CRASH_ALL,
    POWER_LOSS,
    PAUSE,
    PAUSE_ALL,
    PARTITION,
    STORE_OUTAGE,
    CLOCK_JUMP,
    ADD_NODE,
    DRAIN,
    SET_REPLICAS,
    DAMAGE_DERIVED_DATA,
    CORRUPT_DISK,
    STORE_TRIGGER
  }

  private record StoreTrigger(Step step, String prefix) {}

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.STORE_TRIGGER));
  private final List<StoreTrigger> storeTriggers = new ArrayList<>();

  FaultInjector(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    Arrays.stream(Kind.values()).filter(_ -> scheduler.drawChance(0.45)).forEach(kinds::add);
  }

  void injectFault() {
    Kind kind = scheduler.drawElement(kinds);
    Machine machine = drawTarget();
    scheduler.trace("fault %s, aimed at %s", kind, machine.getNodeId());
    switch (kind) {
      case CRASH -> restart(machine);
      case SHUTDOWN -> {
        machine.beginShutdown();
        scheduler.schedule(drawDuration(2 * SECOND), () -> restart(machine));
      }
      case CRASH_ALL -> simulation.machines.forEach(this::restart);
      case POWER_LOSS -> losePower();
      case PAUSE -> machine.pause(drawDuration());
      case PAUSE_ALL -> {
        long durationMicros = drawDuration();
        simulation.machines.forEach(each -> each.pause(durationMicros));
      }
      case PARTITION -> partition(machine);
      case STORE_OUTAGE -> {
        long endMicros = scheduler.getNowMicros() + drawDuration();
        (scheduler.drawChance(0.3) ? simulation.machines : List.of(machine))
            .forEach(each -> each.cutStore(endMicros));
      }
      case CLOCK_JUMP ->
          machine.setClockErrorMillis(
              scheduler.random().nextInt(-1, 2)
                  * scheduler.drawDuration(10, MAX_CLOCK_ERROR_MILLIS));
      case ADD_NODE -> {
        if (simulation.machines.size() < MAX_MACHINE_COUNT) {
          simulation.addMachine(simulation.drawRoles());
        }
      }
      case DRAIN -> machine.requestDrain();
      case SET_REPLICAS -> {
        int replicaCount = scheduler.drawElement(List.of(1, 2, LakeConfig.ALL_REPLICAS));
        machine.propose(
            new Command.SetReplicas(replicaCount),
            outcome -> {
              if (outcome instanceof Outcome.Applied) {
                scheduler.count(Coverage.REPLICA_COUNT_CHANGE);
              }
            });
      }
      case DAMAGE_DERIVED_DATA -> damageDerivedData();
      case CORRUPT_DISK -> machine.corruptDisk();
      case STORE_TRIGGER ->
          storeTriggers.add(
              new StoreTrigger(
                  scheduler.drawElement(List.of(Step.values())),
                  scheduler.drawElement(TRIGGER_PREFIXES)));
    }
  }

  /** Injects a fault if a trigger waits for this step of a store operation of {@code machine}. */
  void fireStoreTrigger(Machine machine, Step step, String key) throws IOException {
    if (getRemainingMicros() <= 0
        || !storeTriggers.removeIf(
            trigger -> trigger.step() == step && key.startsWith(trigger.prefix()))) {
      return;
    }
    scheduler.trace("fault at step %s of %s on %s", step, key, machine.getNodeId());
    switch (scheduler.random().nextInt(6)) {
      case 0 -> restart(machine);
      case 1 -> throw new IOException("timeout at step " + step + " of " + key);
      case 2 -> {
        long delayMicros = drawDuration(2 * SECOND);
        machine.pause(Math.min(getRemainingMicros(), delayMicros + MILLISECOND));
        scheduler.schedule(delayMicros, this::losePower);
      }
      default -> machine.pause(drawDuration());
    }
  }

  /** Prefers the leader, whose failures exercise the most. */
  private Machine drawTarget() {
    Member leader = simulation.history.getState().getLeader();
    return leader != null && scheduler.drawChance(0.3)
        ? simulation.machines.stream()
            .filter(machine -> machine.getNodeId().equals(leader.nodeId()))
            .findFirst()
            .orElseThrow()
        : scheduler.drawElement(simulation.machines);
  }

  private void restart(Machine machine) {
    if (machine.isRunning()) {
      machine.crash();
      machine.drawRestartState();
      scheduler.schedule(drawDuration(), machine::start);
    }
  }

  /** The store loses power alone, as a file server does, or together with every node. */
  private void losePower() {
    if (scheduler.drawChance(0.5)) {
      simulation.machines.forEach(this::restart);
    }
    simulation.storage.losePower(scheduler.drawChance(0.5) ? 1 : 0.5);
  }

  /** Cuts {@code machine} and a random group off from the others, in one or both directions. */
  private void partition(Machine machine) {
    long endMicros = scheduler.getNowMicros() + drawDuration();
    int directions = scheduler.random().nextInt(1, 4);
    double cutRate = scheduler.drawChance(0.7) ? 1 : 0.5;
    List<Machine> group =
        simulation.machines.stream()
            .filter(each -> each.equals(machine) || scheduler.drawChance(0.2))
            .toList();
    for (Machine inside : group) {
      for (Machine outside : simulation.machines) {
        if (!group.contains(outside) && scheduler.drawChance(cutRate)) {
          if ((directions & 1) != 0) {
            simulation.network.cutLink(inside.getNodeId(), outside.getNodeId(), endMicros);
          }
          if ((directions & 2) != 0) {
            simulation.network.cutLink(outside.getNodeId(), inside.getNodeId(), endMicros);
          }
        }
      }
    }
  }

  private void damageDerivedData() {
    simulation.derivedData.recordDamage();
    Storage storage = simulation.storage;
    boolean deletes = scheduler.drawChance(0.5);
    double damageRate = scheduler.drawChance(0.5) ? 1 : 0.3;
    List<String> prefixes =
        scheduler.drawChance(0.5)
            ? DERIVED_PREFIXES
            : List.of(scheduler.drawElement(DERIVED_PREFIXES));
    for (String key : prefixes.stream().flatMap(prefix -> storage.list(prefix).stream()).toList()) {
      byte[] content = storage.get(key);
      if (!scheduler.drawChance(damageRate)) {
        continue;
      }
      scheduler.trace("fault %s %s", deletes ? "deletes" : "corrupts", key);
      storage.sync(key);
      if (deletes || content.length == 0) {
        storage.delete(key);
      } else {
        content[scheduler.random().nextInt(content.length)] ^= 0x10;
        storage.put(key, content);
      }
    }
    if (scheduler.drawChance(0.5)) {
      (scheduler.drawChance(0.5) ? simulation.machines : List.of(drawTarget()))
          .forEach(this::restart);
    }
  }

  /** Half of the durations outlast the timeouts and the retention periods. */
  private long drawDuration() {
    return scheduler.drawChance(0.5)
        ? drawDuration(5 * SECOND)
        : Math.min(scheduler.random().nextLong(2 * SECOND, 25 * SECOND), drawDurationLimit());
  }

  private long drawDuration(long maxMicros) {
    return Math.min(scheduler.drawDuration(10 * MILLISECOND, maxMicros), drawDurationLimit());
  }

  /** The faults that last to the end stop at different times. */
  private long drawDurationLimit() {
    return Math.max(0, getRemainingMicros() - scheduler.random().nextLong(SECOND));
  }

  private long getRemainingMicros() {
    return simulation.scenario.faultEndMicros() - scheduler.getNowMicros();
  }
}
