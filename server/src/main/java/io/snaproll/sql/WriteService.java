package io.snaproll.sql;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterators;
import io.snaproll.access.Caller;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.lake.Backfill;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.CheckConstraint;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SessionZone;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Checks the rows of a statement, and commits the writes of a transaction. Rows are checked again
 * at the commit, since the schema may have changed. Thread-safe.
 */
final class WriteService {
  private static final long BACKFILL_POLL_INTERVAL_MILLIS = 50;

  private final WritePath path;
  private final SchemaCatalog catalog;
  private final Environment environment;
  private final FairExecutor parseExecutor;

  WriteService(
      WritePath path, SchemaCatalog catalog, Environment environment, FairExecutor parseExecutor) {
    this.path = path;
    this.catalog = catalog;
    this.environment = environment;
    this.parseExecutor = parseExecutor;
  }

  /** Returns the rows that {@code source} adds, once they have passed every check. */
  CompletableFuture<PendingWrites.Events> encodeEvents(
      EventTarget target, SessionZone zone, Consumer<EventEncoder> source, RequestContext context) {
    return parseExecutor.submit(
        context,
        () -> {
          EventEncoder encoder = new EventEncoder(target, zone, context);
          source.accept(encoder);
          PendingWrites.Events events = encoder.finishEvents();
          var _ = parseEvents(List.of(events), context);
          return events;
        });
  }

  /** Returns the id of the snapshot. */
  CompletableFuture<Long> commitEvents(
      Caller caller, List<PendingWrites.Write> writes, RequestContext context) {
    return parseExecutor
        .submit(context, () -> parseEvents(writes, context))
        .thenCompose(
            batches ->
                path.commitEvents(caller, batches)
                    .exceptionallyCompose(WriteService::reportUnknownOutcome));
  }

  CompletableFuture<WritePath.SchemaChange> changeSchema(
      Caller caller, List<PendingWrites.Write> writes) {
    return path.changeSchema(
            caller,
            writes.stream()
                .map(write -> ((PendingWrites.Definition) write).ddl())
                .collect(joining(";\n", "", ";")))
        .exceptionallyCompose(
            failure -> {
              RequestException refusal = RequestException.from(failure);
              return failedFuture(
                  refusal.isOutcomeUnknown()
                      ? SqlState.COMPLETION_UNKNOWN.createError(refusal.detail())
                      : refusal);
            });
  }

  /**
   * Returns the first snapshot at which all views of a schema change can be read. Completing the
   * result ends the wait.
   */
  CompletableFuture<Long> waitForViews(int schemaVersion, Executor executor) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    pollBackfills(schemaVersion, executor, result);
    return result;
  }

  private void pollBackfills(int schemaVersion, Executor executor, CompletableFuture<Long> result) {
    SchemaCatalog.Versions versions = catalog.getVersions();
    boolean isReady = versions.getLatest().version() >= schemaVersion;
    long snapshotId = 0;
    if (isReady) {
      snapshotId = versions.history().changes().get(schemaVersion - 1).snapshotId();
      for (Backfill backfill : versions.history().backfills().values()) {
        if (backfill.schemaVersion() == schemaVersion && backfill.failure() != null) {
          result.completeExceptionally(
              SqlState.VIEW_FAILED.createError(
                  "the schema has changed, but %s %s has failed: %s"
                      .formatted(
                          CheckConstraint.isValidationName(backfill.viewName())
                              ? "constraint"
                              : "view",
                          backfill.viewName(),
                          backfill.failure())));
        } else if (backfill.schemaVersion() == schemaVersion && backfill.isReady()) {
          snapshotId = Math.max(snapshotId, backfill.readySnapshotId());
        }
      }
      isReady =
          versions.listActiveBackfills().stream()
              .noneMatch(backfill -> backfill.schemaVersion() == schemaVersion);
    }
    if (isReady) {
      result.complete(snapshotId);
    } else if (!result.isDone()) {
      environment.schedule(
          BACKFILL_POLL_INTERVAL_MILLIS,
          executor,
          () -> pollBackfills(schemaVersion, executor, result));
    }
  }

  private List<RowBatch> parseEvents(List<PendingWrites.Write> writes, RequestContext context) {
    Schema schema = catalog.getVersions().getLatest();
    writes.forEach(write -> checkUnchanged(((PendingWrites.Events) write).table(), schema));
    var lines =
        Iterators.transform(
            writes.iterator(),
            write -> new ByteArrayInputStream(((PendingWrites.Events) write).lines()));
    try {
      return new EventParser(schema, context)
          .parse(
              new SequenceInputStream(Iterators.asEnumeration(lines)),
              EventFormat.JSON_LINES,
              null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (RequestException e) {
      throw new RequestException(e.code(), e.detail().replaceFirst("^line ", "row "));
    }
  }

  /** After such a change, the names in the pending rows may mean other columns or another table. */
  private static void checkUnchanged(Table table, Schema schema) {
    if (schema.tables().get(table.id()).getFenceVersion() != table.getFenceVersion()) {
      throw SqlState.SERIALIZATION_FAILURE.createError(
          "table %s was altered or dropped during the transaction, which wrote nothing; repeat it"
              .formatted(table));
    }
  }

  private static CompletableFuture<Long> reportUnknownOutcome(Throwable failure) {
    RequestException refusal = RequestException.from(failure);
    return failedFuture(
        refusal.code() == ErrorCode.UNAVAILABLE
            ? SqlState.COMPLETION_UNKNOWN.createError(
                "the rows may still be committed, and it is safe to send them again: "
                    + refusal.detail())
            : refusal);
  }
}
