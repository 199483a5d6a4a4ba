package io.snaproll.ingest.kafka;

import com.google.common.base.Throwables;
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
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Consumes Kafka topics into the lake, each record once. Rows commit together with the cursors of
 * their partitions, and only if those are where the rows began, so the consumer group merely
 * divides the work: two nodes that both read a partition cannot both commit it. After any failure
 * the uncommitted rows are dropped and reading starts again at the cursors.
 *
 * <p>One thread parses the next commit's rows while the last is in flight, and stops polling once
 * they are enough.
 */
public final class KafkaIngest implements AutoCloseable {
  private static final long MAX_PENDING_BYTES = 6 << 20;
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
  private final FailureLog failureLog;
  private final CountDownLatch closeRequested = new CountDownLatch(1);
  private final CountDownLatch closed = new CountDownLatch(1);
  private final List<RowBatch> pendingBatches = new ArrayList<>();
  private long pendingBytes;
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
    String deadLetterTopic = settings.deadLetterTopic();
    try {
      consumer =
          new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      admin = Admin.create(properties);
      deadLetters =
          deadLetterTopic == null ? null : new DeadLetters(properties, deadLetterTopic, statistics);
    } catch (KafkaException e) {
      throw new IllegalArgumentException(
          "--kafka-config: " + Throwables.getRootCause(e).getMessage(), e);
    }
    partitions = new Partitions(cluster, settings, consumer, admin, deadLetters);
  }

  /** Joins the consumer group once {@code ready}, so that a node that catches up holds nothing. */
  public void start(BooleanSupplier ready) {
    environment.createExecutor("kafka", 1).execute(() -> consumeUntilClosed(ready));
  }

  private void consumeUntilClosed(BooleanSupplier ready) {
    while (!ready.getAsBoolean() && closeRequested.getCount() > 0) {
      var _ = Uninterruptibles.awaitUninterruptibly(closeRequested, RETRY_INTERVAL);
    }
    consumer.subscribe(settings.sourcesByTopic().keySet(), new RebalanceListener());
    while (closeRequested.getCount() > 0) {
      try {
        consumeOnce();
      } catch (KafkaException | RequestException e) {
        reportFailure(e);
        rewind();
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

  private void consumeOnce() {
    long nowMillis = environment.monotonicMillis();
    if (pendingBytes >= MAX_PENDING_BYTES || (commit.isDone() && nowMillis >= nextCommitMillis)) {
      awaitCommit();
      partitions.openReaders();
      startCommit();
    }
    partitions.poll(
        pendingBatches.isEmpty() ? IDLE_POLL_TIMEOUT : BUSY_POLL_TIMEOUT, this::addBatch);
    if (nowMillis >= nextStatisticsMillis) {
      nextStatisticsMillis = nowMillis + STATISTICS_INTERVAL_MILLIS;
      partitions.updateStatistics(statistics);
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
    nextCommitMillis = environment.monotonicMillis() + MIN_COMMIT_INTERVAL_MILLIS;
    pendingBatches.clear();
    pendingBytes = 0;
  }

  private void awaitCommit() {
    try {
      commit.join();
    } catch (CompletionException e) {
      throw RequestException.from(e);
    }
  }

  /** Waits for the commit in flight, so that the next reader of its partitions starts after it. */
  private void rewind() {
    commit.exceptionally(_ -> null).join();
    commit = CompletableFuture.completedFuture(null);
    pendingBatches.clear();
    pendingBytes = 0;
    partitions.closeReaders();
  }

  /** Backpressure and the loss of a partition to another node are no failures. */
  private void reportFailure(RuntimeException failure) {
    if (!(failure instanceof RequestException refusal)
        || (refusal.code() != ErrorCode.CONFLICT && refusal.code() != ErrorCode.OVERLOADED)) {
      statistics.failureCount.incrementAndGet();
      failureLog.report("ingest from Kafka", new IOException(failure.getMessage(), failure));
    }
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
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
      partitions.pauseAssigned(assigned);
    }
  }
}
