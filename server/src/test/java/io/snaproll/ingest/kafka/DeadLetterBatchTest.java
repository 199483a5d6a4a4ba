package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The copies of one fetch are in flight together, and the cursor passes only confirmed ones. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DeadLetterBatchTest {
  private static final Schema SCHEMA =
      RowFixture.createSchema("id INT PRIMARY KEY, v INT NOT NULL");

  /** Those with an odd offset are invalid. */
  private static final List<ConsumerRecord<byte[], byte[]>> RECORDS =
      IntStream.range(0, 100).mapToObj(DeadLetterBatchTest::createRecord).toList();

  private final Semaphore sentCopies = new Semaphore(0);
  private final MockProducer<byte[], byte[]> producer =
      new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public synchronized Future<RecordMetadata> send(
            ProducerRecord<byte[], byte[]> record, Callback callback) {
          Future<RecordMetadata> result = super.send(record, callback);
          sentCopies.release();
          return result;
        }
      };
  private final PartitionReader reader =
      RowFixture.createReader(
          RowDecoder.FLAT_JSON,
          ValueFormat.UNSPECIFIED,
          SCHEMA,
          new DeadLetters(producer, "dead", new KafkaStatistics()));
  private final List<RowBatch> batches = new ArrayList<>();

  @Test
  void lateCopiesStopThePartitionUntilTheyAreConfirmed() throws InterruptedException {
    assertStop("TimeoutException", 1);
    sentCopies.acquire(50);
    producer.completeNext();
    producer.completeNext();
    producer.errorNext(new RecordTooLargeException());
    producer.flush();
    assertStop("RecordTooLargeException", 5);

    assertStop("TimeoutException", 5);
    sentCopies.acquire(48);
    producer.flush();
    reader.readRecords(RECORDS, SCHEMA, batches::add);

    assertThat(reader.getPosition().getOffset()).isEqualTo(100);
    assertThat(RowFixture.formatRows(batches)).hasSize(50).doesNotHaveDuplicates();
    assertThat(producer.history()).hasSize(98);
  }

  private void assertStop(String cause, long offset) {
    assertThatThrownBy(() -> reader.readRecords(RECORDS, SCHEMA, batches::add))
        .isInstanceOf(PartitionStoppedException.class)
        .hasMessageEndingWith(cause);
    assertThat(reader.getPosition().getOffset()).isEqualTo(offset);
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(int offset) {
    String value = "{\"id\":%d%s}".formatted(offset, offset % 2 == 0 ? ",\"v\":1" : "");
    return new ConsumerRecord<>("topic", 0, offset, null, value.getBytes(UTF_8));
  }
}
