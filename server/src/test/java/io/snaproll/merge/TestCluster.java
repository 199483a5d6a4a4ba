package io.snaproll.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Message;
import io.snaproll.cluster.MessageDispatcher;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.merge.index.MemoryKeyIndexFactory;
import io.snaproll.runtime.Environment;
import io.snaproll.store.InterceptedStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Real cluster and merge code on one thread, with a virtual clock and a seeded task order. */
final class TestCluster {
  private static final long TIMEOUT_MILLIS = 120_000;

  private record Task(long dueMillis, long sequence, Node node, Runnable body) {}

  final Random random;
  final Map<String, Node> nodes = new TreeMap<>();
  double messageLossProbability;
  long backgroundDelayMillis;
  long maxBucketBytes = Long.MAX_VALUE;
  final Map<String, Long> delayMillisByExecutorName = new HashMap<>();
  final Map<String, Long> heapBytesByNodeId = new HashMap<>();
  InterceptedStore.Interceptor mergeStoreInterceptor = (_, _) -> {};

  Consumer<Message> messageListener = _ -> {};
  private final Lake lake;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
  private long nowMillis;
  private long taskCount;

  TestCluster(Lake lake, long seed) {
    this.lake = lake;
    random = new Random(seed);
  }

  /** Starts a node without the merge role, whose store never fails. */
  Node startServeNode(String nodeId) throws IOException {
    Node node = new Node(nodeId, Member.Role.SERVE, lake);
    node.cluster.start();
    return node;
  }

  Node startMergeNode(String nodeId, MemoryKeyIndexFactory.Disk disk) throws IOException {
    InterceptedStore store =
        new InterceptedStore(
            lake.store(),
            (operation, key) -> {
              if (key.matches("(data|changelog|index)/.*")) {
                mergeStoreInterceptor.intercept(operation, key);
              }
            });
    Lake faultyLake = new Lake(store, lake.config(), lake.schema());
    Node node = new Node(nodeId, Member.Role.MERGE, faultyLake);
    node.merge =
        new MergeService(
            node.cluster,
            node.feed,
            new MemoryKeyIndexFactory(disk, faultyLake),
            3_000,
            maxBucketBytes);
    node.merge.start();
    node.cluster.start();
    return node;
  }

  void kill(String nodeId) {
    Node node = nodes.remove(nodeId);
    if (node != null) {
      node.alive = false;
    }
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    waitUntil(() -> nowMillis >= endMillis, millis + TIMEOUT_MILLIS);
  }

  void waitUntil(BooleanSupplier condition) {
    waitUntil(condition, TIMEOUT_MILLIS);
  }

  void waitUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = nowMillis + timeoutMillis;
    while (!condition.getAsBoolean() && nowMillis < deadlineMillis) {
      Task task = tasks.remove();
      nowMillis = task.dueMillis();
      if (task.node().alive) {
        task.body().run();
      }
    }
    assertThat(condition.getAsBoolean()).as("condition after %d ms", timeoutMillis).isTrue();
  }

  /** One process; it is its own environment and transport. */
  final class Node implements Environment, Transport {
    final Cluster cluster;
    final ChangeFeed feed;
    @Nullable MergeService merge;
    private final MessageDispatcher dispatcher = new MessageDispatcher();
    private final Member self;
    private boolean alive = true;

    private Node(String nodeId, Member.Role role, Lake nodeLake) throws IOException {
      kill(nodeId);
      // In a region of its own, each serving node reads from the merge nodes.
      String region = role == Member.Role.SERVE ? nodeId : Member.DEFAULT_REGION;
      self = new Member(nodeId, random.nextLong(), nodeId, 1, List.of(role), false, region);
      cluster = new Cluster(this, this, nodeLake, self);
      feed =
          new ChangeFeed(
              cluster.environment(),
              cluster.lake(),
              cluster.log(),
              cluster.transport(),
              cluster.peers(),
              cluster.self(),
              cluster.ownMembership(),
              cluster.bucketOwners(),
              cluster.relayLinks());
      nodes.put(nodeId, this);
    }

    boolean isCaughtUp() {
      return merge != null && merge.isCaughtUp();
    }

    long getMergedSnapshotId(int bucketId) {
      return cluster.peers().getMergeProgress(self).getSnapshotId(bucketId);
    }

    @Override
    public long currentTimeMillis() {
      return nowMillis;
    }

    @Override
    public long monotonicMillis() {
      return nowMillis;
    }

    @Override
    public long nextRandomLong() {
      return random.nextLong();
    }

    @Override
    public long heapBytes() {
      return heapBytesByNodeId.getOrDefault(self.nodeId(), 4L << 30);
    }

    @Override
    public int processorCount() {
      return 4;
    }

    @Override
    public Executor createExecutor(String name, int threadCount) {
      return task -> enqueue(threadCount == 1 ? 0 : drawDelayMillis(), task);
    }

    @Override
    public Executor createBackgroundExecutor(String name, int threadCount) {
      return task ->
          enqueue(
              delayMillisByExecutorName.getOrDefault(name, backgroundDelayMillis)
                  + (threadCount == 1 ? 0 : drawDelayMillis()),
              task);
    }

    @Override
    public void schedule(long delayMillis, Executor executor, Runnable task) {
      enqueue(delayMillis, () -> executor.execute(task));
    }

    @Override
    public void send(Member recipient, Message message) {
      messageListener.accept(message);
      Node target = nodes.get(recipient.nodeId());
      if (target != null && random.nextDouble() >= messageLossProbability) {
        ByteArrayOutputStream wire = new ByteArrayOutputStream();
        MessageDispatcher.encode(message, wire);
        target.enqueue(
            drawDelayMillis(),
            () ->
                target.dispatcher.dispatchEncoded(
                    self, new ByteArrayInputStream(wire.toByteArray())));
      }
    }

    @Override
    public <M extends Message> void register(
        Class<M> type, Executor executor, BiConsumer<Member, M> handler) {
      dispatcher.register(type, executor, handler);
    }

    /** Faulty runs have a long tail, which reorders messages and blocking tasks. */
    private long drawDelayMillis() {
      return random.nextInt(random.nextDouble() < messageLossProbability ? 900 : 4);
    }

    private void enqueue(long delayMillis, Runnable body) {
      tasks.add(new Task(nowMillis + delayMillis, taskCount++, this, body));
    }
  }
}
