package io.snaproll.access;

import io.snaproll.common.RequestException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Writes administrative actions to the node's log, whatever its level. An action has one line
 * before it starts, so none takes effect unrecorded, and one with its outcome. Thread-safe.
 */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger("audit");

  private AuditLog() {}

  /** {@code outcomeFormatter} describes a result; a failure is described by its error code. */
  public static <T> CompletableFuture<T> runAction(
      Caller caller,
      String action,
      String input,
      Supplier<CompletableFuture<T>> task,
      Function<T, String> outcomeFormatter) {
    String id = UUID.randomUUID().toString();
    beginLine(id, caller, action).addKeyValue("input", input).log("Audit: requested");
    return CompletableFuture.completedFuture(task)
        .thenCompose(Supplier::get)
        .whenComplete(
            (result, failure) ->
                beginLine(id, caller, action)
                    .addKeyValue(
                        "outcome",
                        failure == null
                            ? outcomeFormatter.apply(result)
                            : RequestException.from(failure).code().wireName())
                    .log("Audit: finished"));
  }

  private static LoggingEventBuilder beginLine(String id, Caller caller, String action) {
    return LOG.atInfo()
        .addKeyValue("audit_id", id)
        .addKeyValue("role", caller.role().wireName())
        .addKeyValue("subject", caller.subject())
        .addKeyValue("action", action);
  }
}
