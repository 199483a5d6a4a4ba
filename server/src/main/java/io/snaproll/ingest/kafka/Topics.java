package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/** Asks the brokers for what the consumer does not expose. The consumer's thread owns it. */
final class Topics {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  record Topic(String id, int partitionCount) {}

  /** A compacted topic's delete.retention.ms; {@code assumed} if the user may not read it. */
  record DeleteRetention(long millis, boolean assumed) {}

  private static final DeleteRetention KAFKA_DEFAULT =
      new DeleteRetention(Duration.ofDays(1).toMillis(), true);

  private final Admin admin;
  private final Map<String, Optional<DeleteRetention>> retentionsByTopic = new HashMap<>();

  Topics(Admin admin) {
    this.admin = admin;
  }

  /** Omits each topic that is missing, forbidden or unreachable, and reports it. */
  Map<String, Topic> fetchTopics(Set<String> names, Consumer<KafkaException> failureHandler) {
    DescribeTopicsOptions options =
        new DescribeTopicsOptions().timeoutMs((int) REQUEST_TIMEOUT.toMillis());
    Map<String, Topic> topics = new HashMap<>();
    admin
        .describeTopics(names, options)
        .topicNameValues()
        .forEach(
            (name, future) -> {
              try {
                TopicDescription topic = requireNonNull(Futures.getUnchecked(future));
                topics.put(name, new Topic(topic.topicId().toString(), topic.partitions().size()));
              } catch (UncheckedExecutionException e) {
                failureHandler.accept(
                    new KafkaException("cannot describe topic " + name + ": " + e.getCause(), e));
              }
            });
    return topics;
  }

  /** Starts to read the offset up to which the partition's transactions have ended. */
  CompletableFuture<Long> requestEndOffset(TopicPartition partition) {
    ListOffsetsOptions options =
        new ListOffsetsOptions(IsolationLevel.READ_COMMITTED)
            .timeoutMs((int) REQUEST_TIMEOUT.toMillis());
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()), options)
        .partitionResult(partition)
        .toCompletionStage()
        .toCompletableFuture()
        .thenApply(ListOffsetsResultInfo::offset);
  }

  /** Returns nothing unless the topic is compacted. Cached until {@link #clearRetentions}. */
  Optional<DeleteRetention> findDeleteRetention(String topic) {
    return retentionsByTopic.computeIfAbsent(topic, this::fetchDeleteRetention);
  }

  void clearRetentions() {
    retentionsByTopic.clear();
  }

  private Optional<DeleteRetention> fetchDeleteRetention(String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    DescribeConfigsOptions options =
        new DescribeConfigsOptions().timeoutMs((int) REQUEST_TIMEOUT.toMillis());
    try {
      Map<ConfigResource, Config> configs =
          Futures.getUnchecked(admin.describeConfigs(Set.of(resource), options).all());
      Config config = requireNonNull(requireNonNull(configs).get(resource));
      return Optional.ofNullable(config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
          .filter(policy -> policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT))
          .map(_ -> config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG))
          .map(retention -> new DeleteRetention(Long.parseLong(retention.value()), false));
    } catch (UncheckedExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        return Optional.of(KAFKA_DEFAULT);
      }
      throw new KafkaException(
          "cannot read the configuration of topic " + topic + ": " + e.getCause(), e);
    }
  }

  /** The consumer would continue in a recreated topic at the offsets of the old one. */
  void checkUnchanged(Map<String, Topic> expected) {
    Map<String, Topic> current =
        fetchTopics(
            expected.keySet(),
            failure -> {
              throw failure;
            });
    expected.forEach(
        (name, topic) -> {
          if (!topic.equals(current.get(name))) {
            throw new KafkaException("topic " + name + " was recreated or has new partitions");
          }
        });
  }
}
