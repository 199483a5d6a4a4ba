package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Copies invalid records to a topic, at least once. The consumer's thread owns it. */
final class DeadLetters implements AutoCloseable {
  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final KafkaStatistics statistics;

  DeadLetters(Map<String, Object> properties, String topic, KafkaStatistics statistics) {
    this.topic = topic;
    this.statistics = statistics;
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Returns once the brokers have the copy, so that the cursor may pass the record. */
  void send(ConsumerRecord<byte[], byte[]> record, String reason) {
    ProducerRecord<byte[], byte[]> copy =
        new ProducerRecord<>(
            topic, null, record.key(), record.value(), List.of(record.headers().toArray()));
    Map.of(
            "error",
            reason,
            "topic",
            record.topic(),
            "partition",
            record.partition(),
            "offset",
            record.offset())
        .forEach(
            (name, value) ->
                copy.headers().add("snaproll." + name, value.toString().getBytes(UTF_8)));
    try {
      Uninterruptibles.getUninterruptibly(producer.send(copy));
    } catch (ExecutionException e) {
      // The cause's message may differ in each retry, which would withdraw a skip of this stop.
      throw new PartitionStoppedException(
          "%s; dead-letter topic %s did not take the record: %s"
              .formatted(reason, topic, requireNonNull(e.getCause()).getClass().getSimpleName()));
    }
    statistics.deadLetterCount.incrementAndGet();
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
