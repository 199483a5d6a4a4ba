package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.snaproll.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/** How long each compacted topic keeps its tombstones. The consumer's thread owns it. */
final class DeleteRetentions {
  private static final long CACHE_MILLIS = 3_000;

  /** Kafka's default, which is assumed for a user without the permission DescribeConfigs. */
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(1);

  private final Admin admin;
  private final Environment environment;
  private final Duration requestTimeout;
  private final Map<String, Optional<Duration>> retentionsByTopic = new HashMap<>();
  private long expiryMillis = Long.MIN_VALUE;

  DeleteRetentions(Admin admin, Environment environment, Duration requestTimeout) {
    this.admin = admin;
    this.environment = environment;
    this.requestTimeout = requestTimeout;
  }

  /** Returns the topic's delete.retention.ms, or nothing if it is not compacted. */
  Optional<Duration> find(String topic) {
    if (environment.monotonicMillis() >= expiryMillis) {
      retentionsByTopic.clear();
      expiryMillis = environment.monotonicMillis() + CACHE_MILLIS;
    }
    return retentionsByTopic.computeIfAbsent(topic, this::fetchRetention);
  }

  private Optional<Duration> fetchRetention(String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    DescribeConfigsOptions options =
        new DescribeConfigsOptions().timeoutMs((int) requestTimeout.toMillis());
    try {
      Map<ConfigResource, Config> configs =
          Futures.getUnchecked(admin.describeConfigs(Set.of(resource), options).all());
      Config config = requireNonNull(requireNonNull(configs).get(resource));
      return Optional.ofNullable(config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
          .filter(policy -> policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT))
          .map(_ -> config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG))
          .map(retention -> Duration.ofMillis(Long.parseLong(retention.value())));
    } catch (UncheckedExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        return Optional.of(DEFAULT_RETENTION);
      }
      throw new KafkaException(
          "cannot read the configuration of topic " + topic + ": " + e.getCause(), e);
    }
  }
}
