package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.SECOND;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.DrainProgress;
import io.snaproll.cluster.Transport;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.index.KeyIndexFactory;
import io.snaproll.node.Node;
import io.snaproll.rollup.replica.RollupStorage;
import io.snaproll.store.ObjectCache;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** A host with a wall clock and disks, which runs the production {@link Node} in a process. */
final class Machine {
  private static final int PORTS_PER_MACHINE = 1_000;
  private static final long MAX_READY_STALENESS_MILLIS = 10_000;
  private static final long MAX_CAUGHT_UP_STALENESS_MILLIS = 1_000;

  private record WriteStall(String keyPrefix, Runnable action) {}

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final String nodeId;
  private final List<Member.Role> roles;
  private final String region;
  private final List<Disk> disks = new ArrayList<>();
  private Disk disk;
  private Storage storage;
  private long rollupHeapBytes = 1L << 30;
  private KeyIndexFactory indexFactory;
  private WriteStall writeStall;
  private String refusedKeyPrefix;
  private String deniedKeyPrefix;
  private int port;
  private long startMicros;
  private long clockErrorMillis;
  private long storeOutageEndMicros;
  private LongSupplier storeDelayMicros;
  private ToLongFunction<String> readDelayMicros;
  private int logListingCount;
  private SimulatedProcess process;
  private Executor eventLoop;
  private Node node;
  private boolean ready;
  private LakeState observedState;

  Machine(Simulation simulation, int index, List<Member.Role> roles, String region) {
    this.region = region;
    this.simulation = simulation;
    this.roles = roles;
    scheduler = simulation.scheduler;
    storage = simulation.storage;
    nodeId = "n" + index;
    port = (index + 1) * PORTS_PER_MACHINE;
    addDisk();
  }

  String getNodeId() {
    return nodeId;
  }

  boolean hasRole(Member.Role role) {
    return roles.contains(role);
  }

  boolean isRunning() {
    return process != null;
  }

  boolean hasNode() {
    return node != null;
  }

  boolean isReady() {
    checkReadiness();
    return ready;
  }

  boolean hasRestoredInOutage() {
    return node.hasRestoredInOutage();
  }

  boolean isReadyForRequests() {
    return node != null && node.isReadyForRequests();
  }

  Cluster getCluster() {
    return node.getCluster();
  }

  long measureRollupHeapBytes() {
    return node.getServe().estimateSizeBytes();
  }

  long getSegmentBytes() {
    return node.getServe().getDiskReserve().getSegmentBytes();
  }

  /** Returns the snapshot that the node reports to its peers, or -1. */
  long getServedSnapshotId() {
    return getCluster().peers().getServeProgress(getCluster().self()).snapshotId();
  }

  long getStartMicros() {
    return startMicros;
  }

  /** Returns how often the node has checked the log's boundary: once in each poll or append. */
  int getLogListingCount() {
    return logListingCount;
  }

  /** Checks that a node becomes ready at most 1 s stale, and stays ready at most 10 s stale. */
  void checkReadiness() {
    long maxStalenessMillis = ready ? MAX_READY_STALENESS_MILLIS : MAX_CAUGHT_UP_STALENESS_MILLIS;
    ready = node != null && node.isReady();
    if (ready) {
      scheduler.check(!isDrained(), "%s is ready although it is drained", nodeId);
      long servedId = getServedSnapshotId();
      long snapshotId = servedId >= 0 ? servedId : getCluster().state().getLatest().id();
      long stalenessMillis = simulation.history.getStalenessMillis(snapshotId);
      scheduler.check(
          stalenessMillis <= maxStalenessMillis,
          "%s is ready at snapshot %d, which is %d ms stale",
          nodeId,
          snapshotId,
          stalenessMillis);
    }
  }

  /** Starts a process unless one runs. */
  void start() {
    start(scheduler.random().nextLong(-1L << 40, 1L << 40));
  }

  void start(long monotonicOriginMillis) {
    if (process != null) {
      return;
    }
    scheduler.trace("%s starts as %s on port %d", nodeId, roles, port);
    process =
        new SimulatedProcess(
            scheduler, simulation.scenario, nodeId, monotonicOriginMillis, () -> clockErrorMillis);
    startMicros = scheduler.getNowMicros();
    eventLoop = process.createExecutor("http", 1);
    SimulatedProcess started = process;
    process.createExecutor("main", 1).execute(() -> startNode(started));
  }

  void crash() {
    if (process != null) {
      scheduler.trace("%s crashes", nodeId);
      process.kill();
      process = null;
      node = null;
    }
    if (indexFactory != null) {
      indexFactory.close();
    }
  }

  /** Announces a shutdown, as SIGTERM does before the process exits. */
  void beginShutdown() {
    if (node != null) {
      eventLoop.execute(node::beginShutdown);
    }
  }

  /** Passes the outcome to {@code callback}; null if no node runs. */
  void propose(Command command, Consumer<Outcome> callback) {
    proposeForState(_ -> command, callback);
  }

  /** Like {@link #propose}, for a command that depends on the node's state. */
  void proposeForState(Function<LakeState, Command> commandFactory, Consumer<Outcome> callback) {
    this.<Outcome>call(
        (target, _) -> {
          CompletableFuture<Outcome> outcome = new CompletableFuture<>();
          Cluster cluster = target.getCluster();
          cluster.proposer().propose(commandFactory.apply(cluster.state()), outcome::complete);
          return outcome;
        },
        (outcome, _) -> callback.accept(outcome));
  }

  void requestDrain() {
    if (node != null) {
      Cluster cluster = node.getCluster();
      Command command = new Command.DrainMember(cluster.self());
      Consumer<Outcome> callback =
          outcome -> {
            if (outcome instanceof Outcome.Refused) {
              scheduler.count(Coverage.REFUSED_DRAIN);
            }
          };
      eventLoop.execute(() -> cluster.proposer().propose(command, callback));
    }
  }

  boolean isDrained() {
    return node != null && node.getCluster().ownMembership().isDrained();
  }

  boolean isDrainComplete() {
    return isDrained()
        && DrainProgress.measure(
                node.getCluster().lake(),
                node.getCluster().log(),
                node.getCluster().peers(),
                node.getCluster().self())
            .isComplete();
  }

  void pause(long durationMicros) {
    if (process != null) {
      process.pause(durationMicros);
    }
  }

  void slowDownExecutor(String executorName, long delayMicros) {
    process.slowDownExecutor(executorName, delayMicros);
  }

  void stallExecutor(String executorName) {
    process.stallExecutor(executorName);
  }

  void stallNextWrite(String keyPrefix, long durationMicros) {
    writeStall = new WriteStall(keyPrefix, () -> process.sleep(durationMicros));
  }

  void pauseAtNextWrite(String keyPrefix, long durationMicros) {
    writeStall = new WriteStall(keyPrefix, () -> pause(durationMicros));
  }

  void refuseWrites(String keyPrefix) {
    refusedKeyPrefix = keyPrefix;
  }

  /** Unlike a refused write, a denied one never happens later. Null ends the fault. */
  void denyWrites(String keyPrefix) {
    deniedKeyPrefix = keyPrefix;
  }

  /** Applies from the next process on. */
  void setRollupHeapBytes(long rollupHeapBytes) {
    this.rollupHeapBytes = rollupHeapBytes;
  }

  /** Applies from the next process on. */
  void useReadOnlyCopy() {
    storage = new Storage(scheduler);
    simulation.storage.list("").forEach(key -> storage.put(key, simulation.storage.get(key)));
    denyWrites("");
  }

  Disk getDisk() {
    return disk;
  }

  /** Chooses the disk and the port of the next process: the same, earlier or new ones. */
  void drawRestartState() {
    switch (scheduler.random().nextInt(6)) {
      case 0 -> addDisk();
      case 1 -> disk = scheduler.drawElement(disks);
      case 2, 3 -> disk.deleteFiles(0.3);
      default -> {}
    }
    scheduler.trace("%s will use disk %d", nodeId, disks.indexOf(disk));
    if (scheduler.drawChance(0.1)) {
      port++;
    }
  }

  void corruptDisk() {
    disk.corruptFiles(scheduler.drawChance(0.5) ? 1 : 0.3);
  }

  void setClockErrorMillis(long errorMillis) {
    clockErrorMillis = errorMillis;
  }

  /** Delays each step of a store operation by a further {@code delayMicros}. */
  void slowDownStore(LongSupplier delayMicros) {
    storeDelayMicros = delayMicros;
  }

  /** Passes the key of each read to {@code delayMicros}, and delays the read by the result. */
  void interceptReads(ToLongFunction<String> delayMicros) {
    readDelayMicros = delayMicros;
  }

  void cutStore(long endMicros) {
    storeOutageEndMicros = Math.max(storeOutageEndMicros, endMicros);
  }

  /**
   * Runs {@code request} on the node's event loop, and passes its result or its refusal to {@code
   * callback} outside the process. A crash or a pause leaves the caller without a reply.
   */
  <T> void call(
      BiFunction<Node, Executor, CompletableFuture<T>> request,
      BiConsumer<T, RequestException> callback) {
    if (node == null) {
      scheduler.schedule(1, () -> callback.accept(null, RequestException.unavailable("no node")));
      return;
    }
    Node target = node;
    Executor executor = eventLoop;
    var _ =
        CompletableFuture.completedFuture(target)
            .thenComposeAsync(_ -> request.apply(target, executor), executor)
            .whenComplete(
                (result, failure) ->
                    scheduler.schedule(1, () -> callback.accept(result, toRefusal(failure))));
  }

  private void addDisk() {
    disk = simulation.createDisk();
    disks.add(disk);
  }

  private RequestException toRefusal(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    RequestException refusal = cause == null ? null : RequestException.from(cause);
    if (refusal != null && refusal.code() == ErrorCode.INTERNAL) {
      scheduler.fail("a request to " + nodeId + " threw " + cause, cause);
    }
    return refusal;
  }

  /** Under random faults, half of the processes have so little heap that they evict shards. */
  private RollupStorage chooseRollupStorage(Member self) {
    boolean evicts = simulation.scenario.faultEndMicros() > 0 && self.incarnation() % 2 == 0;
    long shardHeapBytes = 3_000L + Math.floorMod(self.incarnation(), 20_000);
    return new RollupStorage(
        disk.getDirectory().resolve("rollups"),
        evicts ? shardHeapBytes * simulation.scenario.config().shardCount() : rollupHeapBytes,
        disk::getFreeBytes);
  }

  private void startNode(SimulatedProcess started) {
    Scenario scenario = simulation.scenario;
    Member self = new Member(nodeId, started.nextRandomLong(), nodeId, port, roles, false, region);
    SimulatedStore store =
        new SimulatedStore(scheduler, scenario, storage, started, this::interceptStore);
    Lake lake =
        new Lake(
            store,
            scenario.config(),
            new SchemaCatalog(EventModel.getSchema(scenario.config())),
            new ObjectCache(0),
            simulation.getThresholds());
    Transport transport = simulation.network.connect(self, started);
    try {
      Cluster cluster = new Cluster(started, transport, lake, self);
      observedState = cluster.state();
      observeState(cluster);
      cluster.log().addListener(() -> observeState(cluster));
      indexFactory = new SimulatedKeyIndexFactory(scheduler, disk, lake);
      Node created =
          new Node(cluster, indexFactory, chooseRollupStorage(self), scenario.schedule());
      created.start();
      node = created;
    } catch (CorruptDataException e) {
      scheduler.fail(nodeId + " cannot start: " + e.getMessage(), e);
    } catch (IOException e) {
      crash();
      scheduler.schedule(SECOND / 2, this::start);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void observeState(Cluster cluster) {
    if (cluster.state() != observedState) {
      scheduler.count(Coverage.MANIFEST_RELOAD);
      observedState = cluster.state();
    }
    simulation.history.checkSnapshot(nodeId, observedState.getLatest());
  }

  private void interceptStore(SimulatedStore.Step step, String key) throws IOException {
    logListingCount += key.equals("boundary/") ? 1 : 0;
    if (storeDelayMicros != null) {
      process.sleep(storeDelayMicros.getAsLong());
    }
    if (readDelayMicros != null && step == SimulatedStore.Step.READ) {
      process.sleep(readDelayMicros.applyAsLong(key));
    }
    WriteStall stall = writeStall;
    if (stall != null && step == SimulatedStore.Step.WRITE && key.startsWith(stall.keyPrefix())) {
      writeStall = null;
      stall.action().run();
    }
    if (refusedKeyPrefix != null
        && step == SimulatedStore.Step.WRITE
        && key.startsWith(refusedKeyPrefix)) {
      throw new IOException("the store refuses " + key);
    }
    if (deniedKeyPrefix != null
        && step == SimulatedStore.Step.WRITE
        && key.startsWith(deniedKeyPrefix)) {
      throw new AccessDeniedException(key);
    }
    simulation.faults.fireStoreTrigger(this, step, key);
    if (scheduler.getNowMicros() < storeOutageEndMicros) {
      throw new IOException("the store is unreachable from " + nodeId);
    }
  }
}
