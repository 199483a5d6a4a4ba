package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

final class DeadLettersTest {
  /** A skip ends only a stop whose reason is unchanged. */
  @Test
  void timeoutsOfDifferentDurationsHaveOneStopReason() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      assertThat(catchStop(socket, 1))
          .isInstanceOf(PartitionStoppedException.class)
          .hasMessageContaining("TimeoutException")
          .hasMessage(catchStop(socket, 2).getMessage());
    }
  }

  private static Throwable catchStop(ServerSocket socket, int timeoutMillis) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            "127.0.0.1:" + socket.getLocalPort(),
            "enable.idempotence",
            "false",
            "enable.metrics.push",
            "false",
            "max.block.ms",
            timeoutMillis);
    try (DeadLetters deadLetters = new DeadLetters(properties, "dead", new KafkaStatistics())) {
      return catchThrowable(
          () ->
              deadLetters.send(
                  new DeadLetters.Letter(
                      new ConsumerRecord<>("topic", 0, 0, null, null), "invalid"),
                  List::of));
    }
  }
}
