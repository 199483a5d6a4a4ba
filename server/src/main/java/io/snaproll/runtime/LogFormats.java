package io.snaproll.runtime;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import java.io.StringWriter;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Objects;
import org.slf4j.event.KeyValuePair;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Formats a log event as exactly one line, without its terminator. Thread-safe. */
final class LogFormats {
  private static final JsonFactory JSON = new JsonFactory();
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  private LogFormats() {}

  static String formatJson(ILoggingEvent event, String nodeId) {
    StringWriter line = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), line)) {
      json.writeStartObject();
      json.writeStringProperty("time", TIME_FORMAT.format(event.getInstant()));
      json.writeStringProperty("level", event.getLevel().toString());
      json.writeStringProperty("node_id", nodeId);
      json.writeStringProperty("logger", event.getLoggerName());
      json.writeStringProperty("thread", event.getThreadName());
      json.writeStringProperty("message", event.getFormattedMessage());
      for (KeyValuePair field : listFields(event)) {
        json.writeName(field.key);
        switch (field.value) {
          case null -> json.writeNull();
          case Integer _, Long _ -> json.writeNumber(field.value.toString());
          default -> json.writeString(field.value.toString());
        }
      }
      if (event.getThrowableProxy() != null) {
        json.writeStringProperty(
            "stack_trace", ThrowableProxyUtil.asString(event.getThrowableProxy()));
      }
      json.writeEndObject();
    }
    return line.toString();
  }

  static String formatPlain(ILoggingEvent event) {
    StringBuilder line = new StringBuilder(event.getLevel() == Level.ERROR ? "error" : "warning");
    line.append(": ").append(event.getFormattedMessage());
    for (KeyValuePair field : listFields(event)) {
      line.append(' ').append(field.key).append('=').append(field.value);
    }
    IThrowableProxy failure = event.getThrowableProxy();
    if (failure != null) {
      line.append(": ").append(failure.getClassName()).append(": ").append(failure.getMessage());
    }
    return line.toString().replaceAll("\\R", " ");
  }

  private static List<KeyValuePair> listFields(ILoggingEvent event) {
    return Objects.requireNonNullElse(event.getKeyValuePairs(), List.of());
  }
}
