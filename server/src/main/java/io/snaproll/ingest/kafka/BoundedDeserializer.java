package io.snaproll.ingest.kafka;

import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Bounds the decompressed bytes of one poll, which no consumer property does. After a deserializer
 * has thrown, the consumer returns the records so far, and begins the next poll with the same
 * record. The consumer's thread owns it.
 */
final class BoundedDeserializer implements Deserializer<byte[]> {
  private long remainingBytes;

  /** The poll ends with the record that reaches {@code maxBytes}, which must be positive. */
  void startPoll(long maxBytes) {
    remainingBytes = maxBytes;
  }

  @Override
  public byte[] deserialize(String topic, byte[] data) {
    if (remainingBytes <= 0) {
      throw new SerializationException("the poll has reached its size limit");
    }
    remainingBytes -= data.length;
    return data;
  }

  @Override
  public byte[] deserialize(String topic, Headers headers, byte[] data) {
    byte[] result = deserialize(topic, data);
    for (Header header : headers) {
      remainingBytes -= header.value() == null ? 0 : header.value().length;
    }
    return result;
  }
}
