package io.snaproll.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import io.snaproll.common.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;
import tools.jackson.databind.JsonNode;

final class LogFormatsTest {
  private final LoggingEvent event =
      new LoggingEvent(
          "",
          new LoggerContext().getLogger("io.snaproll.Example"),
          Level.WARN,
          "Cannot read {}",
          new IOException("disk\nfull"),
          new Object[] {"\"a\"\nb"});

  LogFormatsTest() {
    event.setInstant(Instant.parse("2027-01-05T10:15:00Z"));
    event.setKeyValuePairs(
        List.of(new KeyValuePair("snapshot_id", 7L), new KeyValuePair("leader_id", null)));
  }

  @Test
  void jsonIsOneLineWithTypedFields() {
    String line = LogFormats.formatJson(event, "node1");
    JsonNode fields = Json.MAPPER.readTree(line);

    assertThat(line)
        .hasLineCount(1)
        .startsWith(
            "{\"time\":\"2027-01-05T10:15:00.000Z\",\"level\":\"WARN\",\"node_id\":\"node1\","
                + "\"logger\":\"io.snaproll.Example\",")
        .contains("\"snapshot_id\":7,\"leader_id\":null");
    assertThat(fields.path("message").asString()).isEqualTo("Cannot read \"a\"\nb");
    assertThat(fields.path("stack_trace").asString())
        .contains("java.io.IOException: disk\nfull", "at io.snaproll.runtime.LogFormatsTest");
  }

  @Test
  void plainTextIsOneLineWithoutAStackTrace() {
    assertThat(LogFormats.formatPlain(event))
        .isEqualTo(
            "warning: Cannot read \"a\" b snapshot_id=7 leader_id=null: java.io.IOException: disk"
                + " full");
  }
}
