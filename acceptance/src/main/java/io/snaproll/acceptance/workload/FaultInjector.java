package io.snaproll.acceptance.workload;

import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;
import static java.util.stream.Collectors.toSet;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.Operation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Injects one fault at a time into a cluster, on the calling thread, and records each. */
public final class FaultInjector {
  /** The faults; journal/history-checker.md describes each. */
  public enum Kind {
    KILL,
    OLD_DISK,
    CORRUPT_DISK,
    EMPTY_DISK,
    PAUSE,
    PARTITION,
    PARTITION_INBOUND,
    PARTITION_OUTBOUND,
    KILL_ALL,
    KILL_ALL_EMPTY_DISKS
  }

  private final Cluster cluster;
  private final Consumer<Operation> recorder;
  private final SplittableRandom random;

  public FaultInjector(Cluster cluster, RecordingClient client, long seed) {
    this(cluster, client::recordOperation, seed);
  }

  /** {@code recorder} receives the start and the end of each fault. */
  public FaultInjector(Cluster cluster, Consumer<Operation> recorder, long seed) {
    this.cluster = cluster;
    this.recorder = recorder;
    random = new SplittableRandom(seed);
  }

  /**
   * Injects {@code kinds} in shuffled rounds, half of them on the leader, until {@code duration}
   * has elapsed and each kind has occurred. Each fault, and each interval before one, lasts between
   * one second and {@code maxFaultDuration}.
   */
  public void injectRandomFaults(List<Kind> kinds, Duration duration, Duration maxFaultDuration) {
    long endMillis = getMonotonicMillis() + duration.toMillis();
    List<Kind> round = new ArrayList<>(kinds);
    for (int index = 0; index < kinds.size() || getMonotonicMillis() < endMillis; index++) {
      Waiting.sleepMillis(chooseMillis(maxFaultDuration));
      if (kinds.isEmpty()) {
        continue;
      }
      if (index % kinds.size() == 0) {
        Collections.shuffle(round, random);
      }
      cluster.waitUntilReady();
      Node randomNode = cluster.getNode(random.nextInt(cluster.getNodes().size()));
      Node target = random.nextBoolean() ? cluster.findLeader().orElse(randomNode) : randomNode;
      injectFault(round.get(index % kinds.size()), target, chooseMillis(maxFaultDuration));
    }
  }

  /** Holds the fault for {@code durationMillis}, undoes it and waits until every node is ready. */
  public void injectFault(Kind kind, Node target, long durationMillis) {
    if (kind == Kind.OLD_DISK) {
      saveOldDisk(target);
    }
    boolean targetsAll = kind == Kind.KILL_ALL || kind == Kind.KILL_ALL_EMPTY_DISKS;
    List<Node> targets = targetsAll ? cluster.getNodes() : List.of(target);
    String leaderSuffix = cluster.findLeader().equals(Optional.of(target)) ? " (leader)" : "";
    String description =
        "%s %s %d ms"
            .formatted(
                kind.name().toLowerCase(Locale.ROOT),
                targetsAll ? "all" : target.getId() + leaderSuffix,
                durationMillis);
    runFault(description, targets, () -> startFault(kind, targets), durationMillis);
  }

  /** Like {@link #injectFault} for any {@code fault}, which returns the action that undoes it. */
  public void runFault(
      String description, List<Node> targets, Supplier<Runnable> fault, long durationMillis) {
    cluster.requireRunning();
    recorder.accept(
        new Operation.FaultStarted(
            description, targets.stream().map(Node::getId).collect(toSet())));
    Runnable undo = fault.get();
    Waiting.sleepMillis(durationMillis);
    long undoMillis = getMonotonicMillis();
    undo.run();
    cluster.waitUntilReady();
    recorder.accept(new Operation.FaultEnded(getMonotonicMillis() - undoMillis));
  }

  private Runnable startFault(Kind kind, List<Node> targets) {
    Node target = targets.getFirst();
    return switch (kind) {
      case KILL, KILL_ALL -> killNodes(targets, _ -> {});
      case EMPTY_DISK, KILL_ALL_EMPTY_DISKS -> killNodes(targets, Directories::deleteDirectory);
      case CORRUPT_DISK -> killNodes(targets, disk -> Directories.corruptFiles(disk, 0.5, random));
      case OLD_DISK ->
          killNodes(targets, disk -> Directories.swapDirectories(disk, getOldDisk(target)));
      case PAUSE -> {
        target.pauseProcess();
        yield target::resumeProcess;
      }
      case PARTITION, PARTITION_INBOUND, PARTITION_OUTBOUND -> {
        cluster
            .getNetwork()
            .isolateNode(
                cluster.getNodes().indexOf(target),
                /* blocksInbound= */ kind != Kind.PARTITION_OUTBOUND,
                /* blocksOutbound= */ kind != Kind.PARTITION_INBOUND);
        yield cluster.getNetwork()::healPartition;
      }
    };
  }

  private static Runnable killNodes(List<Node> targets, Consumer<Path> diskDamage) {
    targets.forEach(Node::killProcess);
    targets.forEach(node -> diskDamage.accept(node.getDataDirectory()));
    return () -> targets.forEach(Node::startProcess);
  }

  /** The first old disk is a copy taken during a pause; each later one is the previous fault's. */
  private void saveOldDisk(Node target) {
    if (!Files.exists(getOldDisk(target))) {
      runFault(
          "pause %s to copy its disk".formatted(target.getId()),
          List.of(target),
          () -> {
            target.pauseProcess();
            // SIGSTOP is asynchronous: a system call in progress still completes.
            Waiting.sleepMillis(200);
            Directories.copyDirectory(target.getDataDirectory(), getOldDisk(target));
            return target::resumeProcess;
          },
          0);
      Waiting.sleepMillis(3_000);
    }
  }

  private Path getOldDisk(Node node) {
    return cluster.getDirectory().resolve(node.getId() + ".old");
  }

  private long chooseMillis(Duration maximum) {
    return random.nextLong(1_000, Math.max(1_000, maximum.toMillis()) + 1);
  }
}
