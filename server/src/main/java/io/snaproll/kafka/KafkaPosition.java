package io.snaproll.kafka;

import io.snaproll.common.Json;

/**
 * The position of a partition's cursor, which the lake stores as JSON.
 *
 * @param topicId tells a recreated topic from the one that {@code offset} belongs to
 * @param offset every record before it is in the lake, in the dead-letter topic or was skipped
 * @param skipRequested an operator has accepted the loss of whatever stops the partition here
 */
public record KafkaPosition(
    String topicId, long offset, SourceVersions versions, boolean skipRequested) {

  public static String formatCursorName(String table, String topic, long partition) {
    return "kafka/" + table + "/" + topic + "/" + partition;
  }

  public static KafkaPosition decode(String text) {
    return Json.MAPPER.readValue(text, KafkaPosition.class);
  }

  public String encode() {
    return Json.MAPPER.writeValueAsString(this);
  }

  public KafkaPosition requestSkip() {
    return new KafkaPosition(topicId, offset, versions, true);
  }

  KafkaPosition advance(long nextOffset, SourceVersions nextVersions) {
    return new KafkaPosition(topicId, nextOffset, nextVersions, false);
  }
}
