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
 * Lets a node deny that a view exists only from a schema that is as new as the request. A node
 * whose log lags would otherwise answer 404 for a view that the same session has read on another
 * node, and clients do not retry a 404. Thread-safe.
 */
public final class SchemaRetry {
  private final LogFollower log;
  private final SchemaCatalog catalog;

  public SchemaRetry(LogFollower log, SchemaCatalog catalog) {
    this.log = log;
    this.catalog = catalog;
  }

  /**
   * Runs {@code parseAndRead}, and once more on {@code executor} if it throws NOT_FOUND, or if its
   * read fails with NOT_FOUND because the schema changed meanwhile.
   */
  public <T> CompletableFuture<T> run(
      Executor executor, Supplier<CompletableFuture<T>> parseAndRead) {
    int version = getSchemaVersion();
    CompletableFuture<T> result;
    try {
      result = parseAndRead.get();
    } catch (RequestException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return retryAfterSync(executor, parseAndRead);
    }
    if (result.state() == Future.State.SUCCESS) {
      return result;
    }
    return result.exceptionallyCompose(
        failure ->
            getSchemaVersion() > version
                    && RequestException.from(failure).code() == ErrorCode.NOT_FOUND
                ? retryAfterSync(executor, parseAndRead)
                : CompletableFuture.failedFuture(failure));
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
