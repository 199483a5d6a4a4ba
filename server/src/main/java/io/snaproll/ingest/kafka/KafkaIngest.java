package io.snaproll.ingest.kafka;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Outcome;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consumes Kafka topics into the lake, each record once. Rows commit together with the cursors of
 * their partitions, and only if those are where the rows began, so the consumer group merely
 * divides the work: two nodes that both read a partition cannot both commit it. After any failure
 * the uncommitted rows are dropped and reading starts again at the cursors.
 *
 * <p>One thread parses the next commit's rows while the last is in flight, and stops polling once
 * they are enough. A node that cannot commit leaves the group, so that others get its partitions.
 */
public final class KafkaIngest implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaIngest.class);
  private static final long MAX_PENDING_BYTES = 6 << 20;
  private static final long MIN_PENDING_BYTES = 4 << 10;
  private static final long STALL_MILLIS = 10_000;

  /** Above the timeout of a commit, so that consecutive timeouts count as one stall. */
  private static final long MAX_FAILURE_INTERVAL_MILLIS = 30_000;

  private static final Duration MIN_REJOIN_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_REJOIN_DELAY = Duration.ofSeconds(30);
  private static final long MIN_COMMIT_INTERVAL_MILLIS = 20;
  private static final long STATISTICS_INTERVAL_MILLIS = 250;
  private static final long PROBE_INTERVAL_MILLIS = 30_000;
  private static final Duration BUSY_POLL_TIMEOUT = Duration.ofMillis(5);
  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

  /** Commits rows and moves cursors in one step; see {@code IngestService}. */
  public interface Sink
      extends BiFunction<List<RowBatch>, List<CursorUpdate>, CompletableFuture<Long>> {}

  private final Cluster cluster;
  private final Environment environment;
  private final KafkaSettings settings;
  private final Sink sink;
  private final KafkaStatistics statistics;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Admin admin;
  private final @Nullable DeadLetters deadLetters;
  private final Partitions partitions;
  private final GroupMembership groupMembership;
  private final SharedGroupMonitor sharedGroupMonitor;
  private final FailureLog failureLog;
  private final CountDownLatch closeRequested = new CountDownLatch(1);
  private final CountDownLatch closed = new CountDownLatch(1);
  private final List<RowBatch> pendingBatches = new ArrayList<>();
  private final BoundedDeserializer keyDeserializer = new BoundedDeserializer();
  private final BoundedDeserializer valueDeserializer = new BoundedDeserializer();
  private long pendingBytes;

  /** Shrinks while commits are refused for overload, so that none is too large to be admitted. */
  private long maxPendingBytes = MAX_PENDING_BYTES;

  private Duration rejoinDelay = MIN_REJOIN_DELAY;

  /** When the commit in flight began, and when the first of the consecutive failed ones did. */
  private @Nullable Long commitStartMillis;

  private @Nullable Long stallStartMillis;
  private long lastFailureMillis;
  private CompletableFuture<?> commit = CompletableFuture.completedFuture(null);
  private long nextCommitMillis = Long.MIN_VALUE;
  private long nextProbeMillis = Long.MIN_VALUE;
  private long nextStatisticsMillis = Long.MIN_VALUE;

  /** Throws IllegalArgumentException for properties that the Kafka client refuses. */
  public KafkaIngest(
      Cluster cluster, KafkaSettings settings, Sink sink, KafkaStatistics statistics) {
    this.cluster = cluster;
    this.settings = settings;
    this.sink = sink;
    this.statistics = statistics;
    environment = cluster.environment();
    failureLog = new FailureLog(environment);
    Map<String, Object> properties =
        settings.buildClientProperties(cluster.lake().config().lakeId(), cluster.self().nodeId());
    groupMembership = new GroupMembership(cluster);
    properties.put(ClusterAssignor.MEMBERSHIP_PROPERTY, groupMembership);
    String deadLetterTopic = settings.deadLetterTopic();
    try {
      consumer = new KafkaConsumer<>(properties, keyDeserializer, valueDeserializer);
      admin = Admin.create(properties);
      deadLetters =
          deadLetterTopic == null ? null : new DeadLetters(properties, deadLetterTopic, statistics);
    } catch (KafkaException e) {
      throw new IllegalArgumentException(
          "--kafka-config: " + Throwables.getRootCause(e).getMessage(), e);
    }
    partitions = new Partitions(cluster, settings, consumer, admin, deadLetters);
    sharedGroupMonitor = new SharedGroupMonitor(cluster, groupMembership, admin);
  }

  /** Joins the consumer group once {@code ready}, so that a node that catches up holds nothing. */
  public void start(BooleanSupplier ready) {
    environment.createExecutor("kafka", 1).execute(() -> consumeUntilClosed(ready));
  }

  private void consumeUntilClosed(BooleanSupplier ready) {
    while (closeRequested.getCount() > 0) {
      if (ready.getAsBoolean()) {
        consumeUntilStalled();
        var _ = Uninterruptibles.awaitUninterruptibly(closeRequested, rejoinDelay);
        rejoinDelay = Comparators.min(rejoinDelay.multipliedBy(2), MAX_REJOIN_DELAY);
      } else {
        var _ = Uninterruptibles.awaitUninterruptibly(closeRequested, RETRY_INTERVAL);
      }
    }
    consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    admin.close(Duration.ZERO);
    if (deadLetters != null) {
      deadLetters.close();
    }
    closed.countDown();
  }

  private void consumeUntilStalled() {
    consumer.subscribe(settings.sourcesByTopic().keySet(), new RebalanceListener());
    stallStartMillis = null;
    while (closeRequested.getCount() > 0) {
      try {
        consumeOnce();
        continue;
      } catch (KafkaException e) {
        reportFailure(e);
        rewind();
      } catch (RequestException e) {
        boolean stalled = recordRefusal(e);
        rewind();
        // Overload is the whole cluster's, so another node would not do better.
        if (stalled && e.code() != ErrorCode.OVERLOADED) {
          leaveGroup(e);
          return;
        }
      }
      var _ = Uninterruptibles.awaitUninterruptibly(closeRequested, RETRY_INTERVAL);
    }
  }

  /** Returns whether no commit has succeeded for {@link #STALL_MILLIS}. */
  private boolean recordRefusal(RequestException refusal) {
    long nowMillis = environment.monotonicMillis();
    if (stallStartMillis == null || nowMillis - lastFailureMillis > MAX_FAILURE_INTERVAL_MILLIS) {
      stallStartMillis = commitStartMillis == null ? nowMillis : commitStartMillis;
    }
    lastFailureMillis = nowMillis;
    boolean stalled = nowMillis - stallStartMillis >= STALL_MILLIS;
    if (refusal.code() == ErrorCode.OVERLOADED) {
      maxPendingBytes = Math.max(MIN_PENDING_BYTES, maxPendingBytes / 2);
    }
    // Brief backpressure and the loss of a partition to another node are no failures.
    if (stalled
        || (refusal.code() != ErrorCode.CONFLICT && refusal.code() != ErrorCode.OVERLOADED)) {
      reportFailure(refusal);
    }
    return stalled;
  }

  private void leaveGroup(RequestException refusal) {
    LOG.atWarn()
        .addKeyValue("error", refusal.detail())
        .log("Leaving the Kafka consumer group, because this node cannot commit");
    try {
      consumer.unsubscribe();
    } catch (KafkaException e) {
      reportFailure(e);
    }
    partitions.updateStatistics(statistics);
  }

  private void consumeOnce() {
    long nowMillis = environment.monotonicMillis();
    if (pendingBytes >= maxPendingBytes || (commit.isDone() && nowMillis >= nextCommitMillis)) {
      awaitCommit();
      partitions.openReaders();
      startCommit();
    }
    keyDeserializer.startPoll(maxPendingBytes / 2);
    valueDeserializer.startPoll(maxPendingBytes / 2);
    partitions.poll(
        pendingBatches.isEmpty() ? IDLE_POLL_TIMEOUT : BUSY_POLL_TIMEOUT, this::addBatch);
    if (nowMillis >= nextStatisticsMillis) {
      nextStatisticsMillis = nowMillis + STATISTICS_INTERVAL_MILLIS;
      partitions.updateStatistics(statistics);
      sharedGroupMonitor.checkIfDue(consumer.groupMetadata(), this::reportFailure);
      if (groupMembership.requiresRebalance()) {
        consumer.enforceRebalance("the cluster has a new ingest node");
      }
    }
    if (nowMillis >= nextProbeMillis) {
      probeTopics();
      nextProbeMillis = environment.monotonicMillis() + PROBE_INTERVAL_MILLIS;
    }
  }

  /** To the consumer, an unreachable broker or a missing topic looks like an idle topic. */
  private void probeTopics() {
    try {
      settings.sourcesByTopic().keySet().forEach(partitions::fetchTopic);
    } catch (KafkaException e) {
      reportFailure(e);
    }
  }

  private void addBatch(RowBatch batch) {
    pendingBatches.add(batch);
    pendingBytes += batch.estimateSizeBytes();
  }

  private void startCommit() {
    List<CursorUpdate> updates = partitions.takeUpdates();
    if (updates.isEmpty()) {
      return;
    }
    // The sink would wait for the cursors, but they cannot come back.
    Outcome.Refused conflict = cluster.state().findCursorConflict(updates);
    if (conflict != null) {
      throw new RequestException(conflict.code(), conflict.detail());
    }
    commit = sink.apply(List.copyOf(pendingBatches), updates);
    commitStartMillis = environment.monotonicMillis();
    nextCommitMillis = commitStartMillis + MIN_COMMIT_INTERVAL_MILLIS;
    pendingBatches.clear();
    pendingBytes = 0;
  }

  private void awaitCommit() {
    try {
      commit.join();
    } catch (CompletionException e) {
      throw RequestException.from(e);
    }
    if (commitStartMillis != null) {
      commitStartMillis = null;
      stallStartMillis = null;
      rejoinDelay = MIN_REJOIN_DELAY;
      maxPendingBytes = Math.min(MAX_PENDING_BYTES, maxPendingBytes + maxPendingBytes / 4);
    }
  }

  /** Waits for the commit in flight, so that the next reader of its partitions starts after it. */
  private void rewind() {
    commit.exceptionally(_ -> null).join();
    commit = CompletableFuture.completedFuture(null);
    commitStartMillis = null;
    pendingBatches.clear();
    pendingBytes = 0;
    partitions.closeReaders();
  }

  private void reportFailure(RuntimeException failure) {
    statistics.failureCount.incrementAndGet();
    failureLog.report("ingest from Kafka", new IOException(failure.getMessage(), failure));
  }

  /** Leaves the consumer group, so that other nodes take over at once. */
  @Override
  public void close() {
    closeRequested.countDown();
    var _ = Uninterruptibles.awaitUninterruptibly(closed, CLOSE_TIMEOUT);
  }

  private final class RebalanceListener implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
      rewind();
      partitions.removeRevoked(revoked);
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
      partitions.pauseAssigned(assigned);
    }
  }
}
