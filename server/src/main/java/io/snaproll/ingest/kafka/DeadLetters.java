package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.ingest.kafka.KafkaPosition.RecordDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Copies invalid records to a topic, at least once. The consumer's thread owns it, and serves other
 * topics too. So the invalid records of a fetch are sent together, by another thread, and a late
 * copy stops its partition until a retry finds it confirmed.
 */
final class DeadLetters implements AutoCloseable {
  /** Below the silence after which other nodes take this one's partitions. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);

  record Letter(ConsumerRecord<byte[], byte[]> record, String reason) {}

  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final KafkaStatistics statistics;

  /** The copies that were last started for each partition. */
  private final Map<TopicPartition, Map<RecordDigest, CompletableFuture<?>>> copiesByPartition =
      new HashMap<>();

  /** Whether the last copy has timed out, so that the consumer's thread waits for no other. */
  private boolean isLate;

  DeadLetters(Map<String, Object> properties, String topic, KafkaStatistics statistics) {
    this(
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer()),
        topic,
        statistics);
  }

  DeadLetters(Producer<byte[], byte[]> producer, String topic, KafkaStatistics statistics) {
    this.producer = producer;
    this.topic = topic;
    this.statistics = statistics;
  }

  /**
   * Returns once the brokers have the copy, so that the cursor may pass the record.
   *
   * @param laterLetters the invalid records that follow it in its fetch
   */
  void send(Letter letter, Supplier<List<Letter>> laterLetters) {
    TopicPartition partition = new TopicPartition(letter.record.topic(), letter.record.partition());
    RecordDigest digest = RecordDigest.compute(letter.record);
    CompletableFuture<?> copy = copiesByPartition.getOrDefault(partition, Map.of()).get(digest);
    if (copy == null || copy.isCancelled()) {
      List<Letter> letters = Stream.concat(Stream.of(letter), laterLetters.get().stream()).toList();
      Map<RecordDigest, CompletableFuture<?>> copies = startCopies(letters);
      copiesByPartition.put(partition, copies);
      copy = requireNonNull(copies.get(digest));
    }
    try {
      Uninterruptibles.getUninterruptibly(copy, isLate ? Duration.ZERO : WAIT_TIMEOUT);
    } catch (TimeoutException e) {
      isLate = true;
      throw createStop(letter, e);
    } catch (ExecutionException | CancellationException e) {
      copiesByPartition.remove(partition);
      isLate = e.getCause() instanceof RetriableException;
      throw createStop(letter, requireNonNullElse(e.getCause(), e));
    }
    isLate = false;
    statistics.deadLetterCount.incrementAndGet();
  }

  /** The cause's message may differ in each retry, which would withdraw a skip of this stop. */
  private PartitionStoppedException createStop(Letter letter, Throwable cause) {
    return new PartitionStoppedException(
        "%s; dead-letter topic %s did not take the record: %s"
            .formatted(letter.reason, topic, cause.getClass().getSimpleName()));
  }

  private Map<RecordDigest, CompletableFuture<?>> startCopies(List<Letter> letters) {
    List<CompletableFuture<?>> copies = new ArrayList<>();
    Map<RecordDigest, CompletableFuture<?>> copiesByDigest = new HashMap<>();
    for (Letter letter : letters) {
      copies.add(new CompletableFuture<>());
      copiesByDigest.put(RecordDigest.compute(letter.record), copies.getLast());
    }
    Thread.startVirtualThread(() -> produceCopies(letters, copies));
    return copiesByDigest;
  }

  /** The producer blocks while it lacks the topic's metadata, so a failure cancels the rest. */
  private void produceCopies(List<Letter> letters, List<CompletableFuture<?>> copies) {
    for (int i = 0; i < letters.size(); i++) {
      CompletableFuture<?> copy = copies.get(i);
      if (i > 0 && copies.get(i - 1).isCompletedExceptionally()) {
        copy.cancel(false);
        continue;
      }
      try {
        var _ =
            producer.send(
                createCopy(letters.get(i)),
                (_, failure) -> {
                  var _ =
                      failure == null ? copy.complete(null) : copy.completeExceptionally(failure);
                });
      } catch (RuntimeException e) {
        copy.completeExceptionally(e);
      }
    }
  }

  private ProducerRecord<byte[], byte[]> createCopy(Letter letter) {
    ConsumerRecord<byte[], byte[]> record = letter.record;
    ProducerRecord<byte[], byte[]> copy =
        new ProducerRecord<>(
            topic, null, record.key(), record.value(), List.of(record.headers().toArray()));
    Map.of(
            "error",
            letter.reason,
            "topic",
            record.topic(),
            "partition",
            record.partition(),
            "offset",
            record.offset())
        .forEach(
            (name, value) ->
                copy.headers().add("snaproll." + name, value.toString().getBytes(UTF_8)));
    return copy;
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
