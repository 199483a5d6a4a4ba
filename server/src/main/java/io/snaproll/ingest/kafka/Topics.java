package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;

/** Asks the brokers for what the consumer does not expose. The consumer's thread owns it. */
final class Topics {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  record Topic(String id, int partitionCount) {}

  private final Admin admin;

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
