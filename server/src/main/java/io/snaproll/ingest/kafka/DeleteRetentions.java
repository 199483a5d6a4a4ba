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

/**
 * How long each compacted topic keeps its tombstones and its superseded records. The consumer's
 * thread owns it.
 */
final class DeleteRetentions {
  private static final long CACHE_MILLIS = 3_000;

  /** Kafka's default, which is assumed for a user without the permission DescribeConfigs. */
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(1);

  /** The field names are part of the lake format. */
  record Compaction(long deleteRetentionMillis, long minLagMillis, boolean assumed) {
    /** Returns settings under which compaction removes what it does under either. */
    Compaction merge(Compaction other) {
      return new Compaction(
          Math.min(deleteRetentionMillis, other.deleteRetentionMillis),
          Math.min(minLagMillis, other.minLagMillis),
          assumed || other.assumed);
    }
  }

  private final Admin admin;
  private final Environment environment;
  private final Duration requestTimeout;
  private final Map<String, Optional<Compaction>> retentionsByTopic = new HashMap<>();
  private long expiryMillis = Long.MIN_VALUE;
  private long assumptionCount;

  DeleteRetentions(Admin admin, Environment environment, Duration requestTimeout) {
    this.admin = admin;
    this.environment = environment;
    this.requestTimeout = requestTimeout;
  }

  /** Returns the topic's delete.retention.ms, or nothing if it is not compacted. */
  Optional<Duration> find(String topic, KafkaPosition position) {
    return position
        .mergeCompaction(findCompaction(topic))
        .map(value -> Duration.ofMillis(value.deleteRetentionMillis));
  }

  /**
   * Returns whether compaction may have removed a record of {@code timestampMillis} or later. Half
   * of min.compaction.lag.ms is a margin for the difference between the clocks.
   */
  boolean mayBeCompactedSince(String topic, KafkaPosition position, long timestampMillis) {
    long ageMillis = Math.max(0, environment.currentTimeMillis() - timestampMillis);
    return position
        .mergeCompaction(findCompaction(topic))
        .filter(value -> ageMillis >= value.minLagMillis / 2)
        .isPresent();
  }

  /** Returns how many results were assumed, because the user lacks DescribeConfigs. */
  long getAssumptionCount() {
    return assumptionCount;
  }

  private Optional<Compaction> findCompaction(String topic) {
    if (environment.monotonicMillis() >= expiryMillis) {
      retentionsByTopic.clear();
      expiryMillis = environment.monotonicMillis() + CACHE_MILLIS;
    }
    Optional<Compaction> compaction =
        retentionsByTopic.computeIfAbsent(topic, this::fetchRetention);
    if (compaction.filter(Compaction::assumed).isPresent()) {
      assumptionCount++;
    }
    return compaction;
  }

  private Optional<Compaction> fetchRetention(String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    DescribeConfigsOptions options =
        new DescribeConfigsOptions().timeoutMs((int) requestTimeout.toMillis());
    try {
      Map<ConfigResource, Config> configs =
          Futures.getUnchecked(admin.describeConfigs(Set.of(resource), options).all());
      Config config = requireNonNull(requireNonNull(configs).get(resource));
      long minLagMillis =
          Optional.ofNullable(config.get(TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG))
              .map(lag -> Long.parseLong(lag.value()))
              .orElse(0L);
      return Optional.ofNullable(config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
          .filter(policy -> policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT))
          .map(_ -> config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG))
          .map(retention -> new Compaction(Long.parseLong(retention.value()), minLagMillis, false));
    } catch (UncheckedExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        return Optional.of(new Compaction(DEFAULT_RETENTION.toMillis(), 0, true));
      }
      throw new KafkaException(
          "cannot read the configuration of topic " + topic + ": " + e.getCause(), e);
    }
  }
}
