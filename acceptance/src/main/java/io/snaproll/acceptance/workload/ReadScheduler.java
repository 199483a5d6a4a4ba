package io.snaproll.acceptance.workload;

import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;

import io.snaproll.acceptance.harness.Endpoint;
import io.snaproll.acceptance.harness.Waiting;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Sends reads to random nodes in an open loop: one thread sets the pace and prepares each read, and
 * an executor runs it. A node with too many reads in flight gets no more, so that a paused node
 * neither exhausts sockets nor slows the reads on the others.
 */
final class ReadScheduler {
  private static final int MAX_READS_IN_FLIGHT_PER_NODE = 256;

  private final List<? extends Endpoint> nodes;
  private final List<Semaphore> permitsByNode;
  private final int readRate;
  private final RandomGenerator random;

  ReadScheduler(List<? extends Endpoint> nodes, int readRate, RandomGenerator random) {
    this.nodes = nodes;
    this.readRate = readRate;
    this.random = random;
    permitsByNode = nodes.stream().map(_ -> new Semaphore(MAX_READS_IN_FLIGHT_PER_NODE)).toList();
  }

  void sendReads(
      Function<Endpoint, Runnable> readFactory, BooleanSupplier isRunning, Executor executor) {
    long startMillis = getMonotonicMillis();
    for (long readIndex = 0; isRunning.getAsBoolean(); readIndex++) {
      long delayMillis = startMillis + readIndex * 1000 / readRate - getMonotonicMillis();
      if (delayMillis > 0) {
        Waiting.sleepMillis(delayMillis);
      }
      int nodeIndex = random.nextInt(nodes.size());
      Semaphore permits = permitsByNode.get(nodeIndex);
      if (permits.tryAcquire()) {
        Runnable read = readFactory.apply(nodes.get(nodeIndex));
        executor.execute(
            () -> {
              try {
                read.run();
              } finally {
                permits.release();
              }
            });
      }
    }
  }
}
