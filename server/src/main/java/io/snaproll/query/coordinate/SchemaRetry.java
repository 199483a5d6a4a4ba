package io.snaproll.query.coordinate;

import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.SchemaCatalog;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Lets a node refuse a read for its view or columns only by a schema that is as new as the request.
 * A node whose log lags would otherwise answer 404 or 400 for a query that the same session has
 * sent to another node, and clients retry neither. Thread-safe.
 */
public final class SchemaRetry {
  private final LogFollower log;
  private final SchemaCatalog catalog;

  public SchemaRetry(LogFollower log, SchemaCatalog catalog) {
    this.log = log;
    this.catalog = catalog;
  }

  /**
   * Runs {@code parseAndRead}. If the schema may have caused its refusal, this node applies every
   * earlier commit, and runs it again on {@code executor} for as long as the schema has changed.
   */
  public <T> CompletableFuture<T> run(
      Executor executor, Supplier<CompletableFuture<T>> parseAndRead) {
    int version = getSchemaVersion();
    CompletableFuture<T> result;
    try {
      result = parseAndRead.get();
    } catch (RequestException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        // A tag that is not found may be among the missing commits too.
        return retryAfterSync(executor, () -> runWhileChanging(executor, parseAndRead));
      }
      if (!mayDependOnDefinition(e)) {
        throw e;
      }
      result = CompletableFuture.failedFuture(e);
    }
    if (result.state() == Future.State.SUCCESS) {
      return result;
    }
    return result.exceptionallyCompose(
        failure ->
            mayDependOnDefinition(RequestException.from(failure))
                ? log.confirmState()
                    .thenCompose(_ -> retryIfChanged(version, failure, executor, parseAndRead))
                : retryIfChanged(version, failure, executor, parseAndRead));
  }

  private <T> CompletableFuture<T> runWhileChanging(
      Executor executor, Supplier<CompletableFuture<T>> parseAndRead) {
    int version = getSchemaVersion();
    return CompletableFuture.completedFuture(parseAndRead)
        .thenCompose(Supplier::get)
        .exceptionallyCompose(failure -> retryIfChanged(version, failure, executor, parseAndRead));
  }

  private <T> CompletableFuture<T> retryIfChanged(
      int version,
      Throwable failure,
      Executor executor,
      Supplier<CompletableFuture<T>> parseAndRead) {
    RequestException refusal = RequestException.from(failure);
    return getSchemaVersion() > version
            && (refusal.code() == ErrorCode.NOT_FOUND || mayDependOnDefinition(refusal))
        ? retryAfterSync(executor, () -> runWhileChanging(executor, parseAndRead))
        : CompletableFuture.failedFuture(failure);
  }

  private static boolean mayDependOnDefinition(RequestException refusal) {
    return refusal.code() == ErrorCode.INVALID_REQUEST;
  }

  /** Runs {@code request} on {@code executor} once this node has applied every earlier commit. */
  public <T> CompletableFuture<T> retryAfterSync(
      Executor executor, Supplier<CompletableFuture<T>> request) {
    CompletableFuture<Boolean> sync = new CompletableFuture<>();
    log.sync(sync::complete);
    return sync.thenComposeAsync(
        succeeded -> {
          if (!succeeded) {
            throw RequestException.unavailable(
                "this node does not know the view or column, and cannot read the current schema"
                    + " because the lake is unreachable; retry");
          }
          return request.get();
        },
        executor);
  }

  private int getSchemaVersion() {
    return catalog.getVersions().getLatest().version();
  }
}
