package io.snaproll.ingest.kafka;

import com.google.common.collect.Lists;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.core.JacksonException;

/**
 * The parsed keys and values of a partition's records. Parsing is half of the work of decoding and
 * needs no state, so other threads do it ahead of the consumer's thread, which owns this object.
 */
final class RecordMessages {
  private static final int TASK_RECORD_COUNT = 250;

  private final ConnectJsonReader keyReader = new ConnectJsonReader();
  private final ConnectJsonReader valueReader = new ConnectJsonReader();
  private final Executor executor;
  private Map<Object, Message> messagesByJson = Map.of();

  RecordMessages(Executor executor) {
    this.executor = executor;
  }

  Message readKey(byte[] json) {
    Message message = messagesByJson.get(json);
    return message == null ? keyReader.readMessage(json) : message;
  }

  Message readValue(byte[] json) {
    Message message = messagesByJson.get(json);
    return message == null ? valueReader.readMessage(json) : message;
  }

  /** Runs {@code action} on each record in order, while later records are parsed. */
  void visitRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      Consumer<ConsumerRecord<byte[], byte[]>> action) {
    List<List<ConsumerRecord<byte[], byte[]>>> slices = Lists.partition(records, TASK_RECORD_COUNT);
    List<CompletableFuture<Map<Object, Message>>> tasks =
        slices.stream()
            .skip(1)
            .map(slice -> CompletableFuture.supplyAsync(() -> parseRecords(slice), executor))
            .toList();
    try {
      for (int i = 0; i < slices.size(); i++) {
        messagesByJson = i == 0 ? Map.of() : tasks.get(i - 1).join();
        slices.get(i).forEach(action);
      }
    } finally {
      messagesByJson = Map.of();
    }
  }

  private static Map<Object, Message> parseRecords(List<ConsumerRecord<byte[], byte[]>> records) {
    ConnectJsonReader keys = new ConnectJsonReader();
    ConnectJsonReader values = new ConnectJsonReader();
    IdentityHashMap<Object, Message> messages = new IdentityHashMap<>(2 * records.size());
    try {
      for (ConsumerRecord<byte[], byte[]> record : records) {
        if (record.value() != null) {
          messages.put(record.value(), values.readMessage(record.value()));
        }
        if (record.key() != null) {
          messages.put(record.key(), keys.readMessage(record.key()));
        }
      }
    } catch (JacksonException _) {
      // The consumer's thread parses the rest, and reports the error at its record.
    }
    return messages;
  }
}
