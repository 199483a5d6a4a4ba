package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import io.snaproll.ingest.parse.ParseOptions;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node consumes, and how it connects.
 *
 * @param properties the operator's client properties, which may hold passwords
 */
public record KafkaSettings(
    Map<String, String> properties,
    Map<String, Source> sourcesByTopic,
    @Nullable String deadLetterTopic) {
  /** What a topic's records are, and where their rows' versions come from. */
  public enum Format {
    /** Each record is one row, which its {@link RowDecoder} gives as JSON. */
    JSON,
    DEBEZIUM,
    DEBEZIUM_WITH_OFFSET_VERSIONS
  }

  /** The table of a topic's records. */
  public record Source(String table, Format format, ParseOptions options, RowDecoder decoder) {
    Source(String table, Format format, ParseOptions options) {
      this(table, format, options, RowDecoder.FLAT_JSON);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(KafkaSettings.class);

  private static final Map<String, String> REQUIRED_PROPERTIES =
      Map.of(
          "enable.auto.commit", "false",
          "auto.offset.reset", "none",
          "isolation.level", "read_committed",
          "allow.auto.create.topics", "false",
          "enable.metrics.push", "false",
          "acks", "all");

  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          "max.poll.records", "5000",
          "fetch.max.bytes", "16777216",
          "receive.buffer.bytes", "-1",
          "max.block.ms", "5000",
          "linger.ms", "0");

  public KafkaSettings {
    if (properties.getOrDefault("bootstrap.servers", "").isBlank()) {
      throw new IllegalArgumentException("--kafka-config lacks the property bootstrap.servers");
    }
    REQUIRED_PROPERTIES.forEach(
        (name, value) -> {
          if (!properties.getOrDefault(name, value).strip().equals(value)) {
            throw new IllegalArgumentException(
                "--kafka-config has %s=%s; snaproll needs %s"
                    .formatted(name, properties.get(name), value));
          }
        });
    if (deadLetterTopic != null && sourcesByTopic.containsKey(deadLetterTopic)) {
      throw new IllegalArgumentException(
          "--kafka-dead-letter-topic " + deadLetterTopic + " is also consumed");
    }
  }

  Source getSource(String topic) {
    return requireNonNull(sourcesByTopic.get(topic));
  }

  /** Returns the properties of the consumer, the producer and the admin client alike. */
  Map<String, Object> buildClientProperties(String nodeId) {
    Map<String, Object> all = new HashMap<>(DEFAULT_PROPERTIES);
    all.put("client.id", "snaproll-" + nodeId);
    properties.forEach(
        (name, value) -> {
          if (name.startsWith("group.")) {
            LOG.atWarn()
                .addKeyValue("property", name)
                .log("Ignoring a property of --kafka-config, because nodes join no consumer group");
          } else if (!name.startsWith("schema.registry.") && !name.startsWith("basic.auth.")) {
            all.put(name, value);
          }
        });
    all.putAll(REQUIRED_PROPERTIES);
    return all;
  }

  /** Omits the properties, which must not reach a log. */
  @Override
  public String toString() {
    return sourcesByTopic.toString();
  }
}
