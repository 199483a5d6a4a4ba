package io.snaproll.ingest.kafka;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.KafkaConsumers.Mapping;
import io.snaproll.ingest.kafka.Topics.Topic;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consumes Kafka topics into the lake, each record once. Rows commit together with the cursors of
 * their partitions, and only if those are where the rows began, so the assignment merely divides
 * the work: two nodes that both read a partition cannot both commit it. After any failure the
 * uncommitted rows are dropped and reading starts again at the cursors.
 *
 * <p>One thread parses the next commit's rows while the last is in flight, and stops polling once
 * they are enough. A node announces only the topics that it can describe, and none while it cannot
 * commit, so that others get their partitions.
 */
public final class KafkaIngest implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaIngest.class);
  private static final long MAX_PENDING_BYTES = 6 << 20;
  private static final long MIN_PENDING_BYTES = 4 << 10;
  private static final long STALL_MILLIS = 10_000;

  /** Above the timeout of a commit, so that consecutive timeouts count as one stall. */
  private static final long MAX_FAILURE_INTERVAL_MILLIS = 30_000;

  private static final Duration MIN_RESUME_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_RESUME_DELAY = Duration.ofSeconds(30);
  private static final long MIN_COMMIT_INTERVAL_MILLIS = 20;
  private static final long ASSIGNMENT_INTERVAL_MILLIS = 500;
  private static final long DESCRIBE_INTERVAL_MILLIS = 3_000;
  private static final Duration BUSY_POLL_TIMEOUT = Duration.ofMillis(5);
  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

  /** Commits rows and moves cursors in one step; see {@code IngestService}. */
  public interface Sink
      extends BiFunction<List<RowBatch>, List<CursorUpdate>, CompletableFuture<Long>> {}

  private final LogFollower log;
  private final Environment environment;
  private final KafkaSettings settings;
  private final Sink sink;
  private final KafkaStatistics statistics;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Admin admin;
  private final @Nullable DeadLetters deadLetters;
  private final Partitions partitions;
  private final KafkaConsumers consumers;
  private final Topics topics;
  private final FailureLog failureLog;
  private final CountDownLatch closeRequested = new CountDownLatch(1);
  private final CountDownLatch closed = new CountDownLatch(1);
  private final List<RowBatch> pendingBatches = new ArrayList<>();
  private final BoundedDeserializer keyDeserializer = new BoundedDeserializer();
  private final BoundedDeserializer valueDeserializer = new BoundedDeserializer();
  private long pendingBytes;

  /** Shrinks while commits are refused for overload, so that none is too large to be admitted. */
  private long maxPendingBytes = MAX_PENDING_BYTES;

  private Duration resumeDelay = MIN_RESUME_DELAY;

  /** When the commit in flight began, and when the first of the consecutive failed ones did. */
  private @Nullable Long commitStartMillis;

  private @Nullable Long stallStartMillis;
  private long lastFailureMillis;
  private CompletableFuture<?> commit = CompletableFuture.completedFuture(null);
  private long nextCommitMillis = Long.MIN_VALUE;
  private long nextDescribeMillis = Long.MIN_VALUE;
  private long nextAssignmentMillis = Long.MIN_VALUE;
  private Map<String, Topic> topicsByName = Map.of();

  /** Throws IllegalArgumentException for properties that the Kafka client refuses. */
  public KafkaIngest(
      Environment environment,
      Lake lake,
      LogFollower log,
      Member self,
      KafkaSettings settings,
      Sink sink,
      KafkaConsumers consumers,
      KafkaStatistics statistics) {
    this.consumers = consumers;
    this.log = log;
    this.settings = settings;
    this.sink = sink;
    this.statistics = statistics;
    this.environment = environment;
    failureLog = new FailureLog(environment);
    Map<String, Object> properties = settings.buildClientProperties(self.nodeId());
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
    topics = new Topics(admin);
    partitions = new Partitions(environment, lake, log, settings, consumer, topics, deadLetters);
  }

  /** Takes partitions once {@code ready}, so that a node that catches up holds nothing. */
  public void start(BooleanSupplier ready) {
    environment.createExecutor("kafka", 1).execute(() -> consumeUntilClosed(ready));
  }

  private void consumeUntilClosed(BooleanSupplier ready) {
    while (closeRequested.getCount() > 0) {
      if (ready.getAsBoolean()) {
        consumeUntilStalled();
        releasePartitions();
        var _ = Uninterruptibles.awaitUninterruptibly(closeRequested, resumeDelay);
        resumeDelay = Comparators.min(resumeDelay.multipliedBy(2), MAX_RESUME_DELAY);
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
    stallStartMillis = null;
    while (closeRequested.getCount() > 0) {
      try {
        consumeOnce();
        continue;
      } catch (KafkaException e) {
        reportFailure(e);
        rewind();
        nextDescribeMillis = Long.MIN_VALUE;
        nextAssignmentMillis = Long.MIN_VALUE;
      } catch (RequestException e) {
        boolean stalled = recordRefusal(e);
        rewind();
        // Overload is the whole cluster's, so another node would not do better.
        if (stalled && e.code() != ErrorCode.OVERLOADED) {
          LOG.atWarn()
              .addKeyValue("error", e.detail())
              .log("Releasing the Kafka partitions, because this node cannot commit");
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

  private void releasePartitions() {
    consumers.announce(Set.of(), List.of());
    rewind();
    partitions.assign(Set.of(), Map.of());
    partitions.updateStatistics(statistics);
  }

  private void consumeOnce() {
    if (environment.monotonicMillis() >= nextAssignmentMillis) {
      updateAssignment();
      partitions.updateStatistics(statistics);
      nextAssignmentMillis = environment.monotonicMillis() + ASSIGNMENT_INTERVAL_MILLIS;
    }
    if (consumer.assignment().isEmpty()) {
      var _ = Uninterruptibles.awaitUninterruptibly(closeRequested, IDLE_POLL_TIMEOUT);
      return;
    }
    if (pendingBytes >= maxPendingBytes
        || (commit.isDone() && environment.monotonicMillis() >= nextCommitMillis)) {
      awaitCommit();
      partitions.openReaders(this::addBatch);
      startCommit();
    }
    keyDeserializer.startPoll(maxPendingBytes / 2);
    valueDeserializer.startPoll(maxPendingBytes / 2);
    partitions.poll(
        pendingBatches.isEmpty() ? IDLE_POLL_TIMEOUT : BUSY_POLL_TIMEOUT, this::addBatch);
  }

  private void updateAssignment() {
    if (environment.monotonicMillis() >= nextDescribeMillis) {
      topicsByName = topics.fetchTopics(settings.sourcesByTopic().keySet(), this::reportFailure);
      nextDescribeMillis = environment.monotonicMillis() + DESCRIBE_INTERVAL_MILLIS;
    }
    consumers.announce(
        topicsByName.keySet().stream().map(this::createMapping).collect(Collectors.toSet()),
        partitions.listStopPositions());
    Set<TopicPartition> owned = new HashSet<>();
    topicsByName.forEach(
        (name, topic) ->
            IntStream.range(0, topic.partitionCount())
                .filter(index -> consumers.ownsPartition(createMapping(name), index))
                .forEach(index -> owned.add(new TopicPartition(name, index))));
    Map<String, Topic> ownedTopics = new HashMap<>(topicsByName);
    ownedTopics
        .keySet()
        .retainAll(owned.stream().map(TopicPartition::topic).collect(Collectors.toSet()));
    if (!partitions.hasAssignment(owned, ownedTopics)) {
      rewind();
      partitions.assign(owned, ownedTopics);
    }
  }

  private Mapping createMapping(String topic) {
    return new Mapping(topic, settings.getSource(topic).table());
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
    Outcome.Refused conflict = log.getState().findCursorConflict(updates);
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
      resumeDelay = MIN_RESUME_DELAY;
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

  /** Releases the partitions, so that other nodes take over at once. */
  @Override
  public void close() {
    closeRequested.countDown();
    var _ = Uninterruptibles.awaitUninterruptibly(closed, CLOSE_TIMEOUT);
  }
}
