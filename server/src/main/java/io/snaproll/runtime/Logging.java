package io.snaproll.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Configures Logback, which finds this class as a service; an XML file would slow the start of each
 * process. Everything goes to stderr, synchronously, so the line before a halt is never lost.
 * Libraries log only warnings and errors, because their debug output includes credentials.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String LEVEL_PROPERTY = "snaproll.log.level";

  /** Prints warnings and errors as plain lines, for commands that a person runs. */
  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    setFormat(loggerContext, LogFormats::formatPlain);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Switches this process to JSON lines, at the level in the property {@value LEVEL_PROPERTY}. */
  public static void configureForNode(String nodeId) {
    String levelName = System.getProperty(LEVEL_PROPERTY, "info");
    if (!levelName.matches("debug|info|warn|error")) {
      throw new IllegalArgumentException(
          LEVEL_PROPERTY + "=" + levelName + " is not debug, info, warn or error");
    }
    LoggerContext loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
    loggerContext.getLogger("io.snaproll").setLevel(Level.toLevel(levelName));
    loggerContext.getLogger("audit").setLevel(Level.INFO);
    // It logs only the exception with which Kafka ingest ends a poll that is large enough.
    loggerContext
        .getLogger("org.apache.kafka.clients.consumer.internals.CompletedFetch")
        .setLevel(Level.OFF);
    setFormat(loggerContext, event -> LogFormats.formatJson(event, nodeId));
  }

  private static void setFormat(
      LoggerContext loggerContext, Function<ILoggingEvent, String> format) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setCharset(UTF_8);
    encoder.setLayout(
        new LayoutBase<>() {
          @Override
          public String doLayout(ILoggingEvent event) {
            return format.apply(event) + "\n";
          }
        });
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }
}
