package io.snaproll.simulation;

import io.snaproll.lake.Member;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.SizeThresholds;
import io.snaproll.simulation.MechanismOverlaps.Mechanism;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One run: a cluster of production nodes under load and faults, followed by its recovery. It uses
 * only the calling thread and shares no mutable state, so runs can be parallel.
 */
final class Simulation implements AutoCloseable {
  private static final double READER_SCENARIO_RATE = 0.2;
  private static final long HOLD_INTERVAL_MICROS = 2 * Scheduler.SECOND;
  private static final long SCHEMA_CHANGE_INTERVAL_MICROS = 2 * Scheduler.SECOND;
  private static final long REBUILD_INTERVAL_MICROS = 3 * Scheduler.SECOND;
  private static final long ERASURE_INTERVAL_MICROS = 3 * Scheduler.SECOND;

  /** The outcome of a run without a violation. */
  record Result(
      long traceHash,
      long simulatedMicros,
      Map<Coverage, Long> coverageCounts,
      Set<Set<Mechanism>> overlappingPairs) {}

  final Scheduler scheduler;
  final Scenario scenario;
  final Storage storage;
  final SimulatedNetwork network;
  final History history;
  final DerivedDataCheck derivedData;
  final WriteClients writes;
  final ReadClients reads;
  final HoldClients holds;
  final SchemaClients schemas;
  final ErasureClients erasures;
  final RebuildClients rebuilds;
  final FaultInjector faults;
  final List<Machine> machines = new ArrayList<>();
  private final List<Disk> disks = new ArrayList<>();
  private SizeThresholds thresholds = SizeThresholds.DEFAULT;

  Simulation(Scheduler scheduler, Scenario scenario) {
    this.scheduler = scheduler;
    this.scenario = scenario;
    storage = new Storage(scheduler);
    network = new SimulatedNetwork(scheduler, scenario);
    writes = new WriteClients(this);
    reads = new ReadClients(this);
    holds = new HoldClients(this);
    schemas = new SchemaClients(this);
    erasures = new ErasureClients(this);
    rebuilds = new RebuildClients(this);
    faults = new FaultInjector(this);
    history = new History(scheduler, scenario, storage, writes::checkCommit);
    derivedData = new DerivedDataCheck(scheduler, history, storage, machines);
    storage.addListener(history);
    storage.addListener(derivedData);
  }

  /** Runs {@code seed}, and throws an AssertionError at the first violation. */
  static Result run(long seed, boolean printsTrace) {
    Scheduler scheduler = new Scheduler(seed, printsTrace);
    try (Simulation simulation = new Simulation(scheduler, Scenario.draw(scheduler))) {
      return simulation.run();
    }
  }

  /**
   * Like {@link #run(long, boolean)}, with erasures, whose phases need the faults to last longer.
   */
  static Result runWithErasures(long seed, boolean printsTrace) {
    Scheduler scheduler = new Scheduler(seed, printsTrace);
    try (Simulation simulation =
        new Simulation(scheduler, Scenario.draw(scheduler).scaleForErasures())) {
      simulation.startErasures();
      return simulation.run();
    }
  }

  /**
   * Like {@link #run(long, boolean)}, with views of every kind and small thresholds. A third of the
   * runs get their first operator buckets from a schema change, and a quarter have erasures.
   */
  static Result runWithJoins(long seed, boolean printsTrace) {
    return runWithJoins(new Scheduler(seed, printsTrace), false, false);
  }

  /** Like {@link #runWithJoins(long, boolean)}, with full rebuilds. */
  static Result runWithRebuilds(long seed, boolean printsTrace) {
    return runWithJoins(new Scheduler(seed, printsTrace), true, false);
  }

  /** Like {@link #runWithJoins(long, boolean)}, with {@link EventModel#drawSchema}. */
  static Result runWithDrawnSchema(long seed, boolean printsTrace) {
    return runWithJoins(new Scheduler(seed, printsTrace), seed % 4 == 0, true);
  }

  private static Result runWithJoins(
      Scheduler scheduler, boolean hasRebuilds, boolean drawsSchema) {
    boolean startsWithJoins = scheduler.drawChance(0.67);
    boolean hasErasures = scheduler.drawChance(0.25);
    int budget = scheduler.drawElement(List.of(0, 4, 16));
    Scenario scenario =
        Scenario.draw(
            scheduler,
            drawsSchema
                ? EventModel.drawSchema(scheduler, budget)
                : startsWithJoins
                    ? EventModel.drawDefinition(scheduler, budget)
                    : EventModel.DEFINITION);
    try (Simulation simulation =
        new Simulation(scheduler, hasErasures ? scenario.scaleForErasures() : scenario)) {
      simulation.schemas.enableJoins(budget);
      if (drawsSchema) {
        simulation.schemas.enableDrawnQueries();
      }
      simulation.reads.enableDayRanges();
      simulation.thresholds = drawThresholds(scheduler, budget > 0);
      if (!startsWithJoins) {
        simulation.repeatDuringFaults(
            SCHEMA_CHANGE_INTERVAL_MICROS, simulation.schemas::sendChange);
      }
      if (hasErasures) {
        simulation.startErasures();
      }
      if (hasRebuilds) {
        simulation.repeatDuringFaults(REBUILD_INTERVAL_MICROS, simulation.rebuilds::sendRequest);
      }
      return simulation.run();
    }
  }

  /** Each threshold is so small in half of the runs that a few rows reach it. */
  private static SizeThresholds drawThresholds(Scheduler scheduler, boolean needsLargeKeys) {
    SizeThresholds usual = SizeThresholds.DEFAULT;
    return new SizeThresholds(
        drawSize(scheduler, 16, 400, usual.chunkBytes()),
        drawSize(scheduler, 1, 400, usual.batchBytes()),
        needsLargeKeys
            ? scheduler.random().nextInt(1, 20)
            : (int) drawSize(scheduler, 1, 40, usual.pageBytes()),
        drawSize(scheduler, 1, 2_000, usual.yieldBytes()),
        drawSize(scheduler, 200, 4_000, usual.replicaBytes()),
        drawSize(scheduler, 200, 4_000, usual.subscriptionBytes()));
  }

  private static long drawSize(Scheduler scheduler, long minBytes, long maxBytes, long usualBytes) {
    return scheduler.drawChance(0.5) ? scheduler.random().nextLong(minBytes, maxBytes) : usualBytes;
  }

  SizeThresholds getThresholds() {
    return thresholds;
  }

  private void startErasures() {
    scheduler.schedule(Scheduler.SECOND, erasures::sendRequest);
    repeatDuringFaults(ERASURE_INTERVAL_MICROS, erasures::sendRequest);
  }

  /** Closes and deletes the files of the key indexes. */
  @Override
  public void close() {
    machines.forEach(Machine::crash);
    disks.forEach(Disk::close);
  }

  Disk createDisk() {
    disks.add(new Disk(scheduler));
    return disks.getLast();
  }

  void addMachine(List<Role> roles) {
    addMachine(roles, Member.DEFAULT_REGION);
  }

  void addMachine(List<Role> roles, String region) {
    machines.add(new Machine(this, machines.size(), roles, region));
    machines.getLast().start();
  }

  List<Role> drawRoles() {
    int mask = scenario.mixesRoles() ? scheduler.random().nextInt(1, 8) : 7;
    return Arrays.stream(Role.values())
        .filter(role -> (mask & (1 << List.of(Role.values()).indexOf(role))) != 0)
        .toList();
  }

  List<Machine> listMachines(Role role) {
    return machines.stream().filter(machine -> machine.hasRole(role)).toList();
  }

  Machine drawMachine(Role role) {
    return scheduler.drawElement(listMachines(role));
  }

  private Result run() {
    scheduler.trace("%s", scenario);
    while (machines.size() < scenario.nodeCount() - 1) {
      addMachine(drawRoles());
    }
    List<Role> drawnRoles = drawRoles();
    addMachine(
        Arrays.stream(Role.values())
            .filter(role -> drawnRoles.contains(role) || listMachines(role).isEmpty())
            .toList());
    if (scheduler.drawChance(READER_SCENARIO_RATE)) {
      for (int count = scheduler.random().nextInt(2, 6); count > 0; count--) {
        addMachine(
            List.of(Role.SERVE), scheduler.drawChance(0.7) ? "remote" : Member.DEFAULT_REGION);
      }
    }
    repeatDuringFaults(scenario.writeIntervalMicros(), this::sendWrites);
    repeatDuringFaults(scenario.readIntervalMicros(), reads::sendRequests);
    repeatDuringFaults(HOLD_INTERVAL_MICROS, holds::sendRequest);
    // A changing schema turns some reads and retries into refusals, so half of the runs keep
    // theirs.
    if (scheduler.drawChance(0.5)) {
      repeatDuringFaults(SCHEMA_CHANGE_INTERVAL_MICROS, schemas::sendChange);
    }
    if (scheduler.drawChance(0.25)) {
      repeatDuringFaults(SCHEMA_CHANGE_INTERVAL_MICROS, schemas::sendSplitStep);
    }
    repeatDuringFaults(scenario.faultIntervalMicros(), faults::injectFault);
    scheduler.runFor(scenario.faultEndMicros());
    scheduler.trace("the faults end");
    new RecoveryCheck(this).run();
    return new Result(
        scheduler.getTraceHash(),
        scheduler.getNowMicros(),
        scheduler.getCoverageCounts(),
        scheduler.overlaps.getPairs());
  }

  /** Bursts make requests share a file and a log entry. */
  private void sendWrites() {
    for (int i = scheduler.drawChance(0.1) ? 4 : 1; i > 0; i--) {
      writes.sendRequest(reads::observeWrite);
    }
  }

  private void repeatDuringFaults(long meanIntervalMicros, Runnable action) {
    long delayMicros = scheduler.random().nextLong(2 * meanIntervalMicros);
    if (scheduler.getNowMicros() + delayMicros < scenario.faultEndMicros()) {
      scheduler.schedule(
          delayMicros,
          () -> {
            action.run();
            repeatDuringFaults(meanIntervalMicros, action);
          });
    }
  }
}
